//! What a rollup registers about the way its batches are proved.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Blob, Depth, SystemName, Tree, text};

/// A rollup's choice of proof system and tree.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Profile {
    /// The proof system.
    pub system: SystemName,
    /// The depth of a batch's tree. A batch that chooses no tree has the full one of its rollup's depth.
    pub depth: Depth,
    /// Whatever else that proof system wants to know.
    pub settings: Settings,
}

impl Profile {
    /// The profile of a batch that has this `tree`.
    #[must_use]
    pub fn for_tree(&self, tree: Tree) -> Self {
        Self { depth: tree.depth(), ..self.clone() }
    }
}

/// What settings that name a program start with. The program's digest and size follow.
const PROGRAM_MARKER: &[u8] = b"coppice program\0";

/// Bytes that only the proof system understands, after the name of the rollup's program if it has
/// one. Every task holds them, so every proof is bound to that program. Cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Settings(Arc<[u8]>);

/// Settings that are too long to travel with every task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a proof system's settings take at most {} bytes", Settings::MAX_BYTES)]
pub struct SettingsTooLong;

impl Settings {
    /// The longest that settings may be.
    pub const MAX_BYTES: usize = 256;

    /// Wraps a proof system's own encoding.
    pub fn new(bytes: &[u8]) -> Result<Self, SettingsTooLong> {
        if bytes.len() > Self::MAX_BYTES { Err(SettingsTooLong) } else { Ok(Self(bytes.into())) }
    }

    /// Names a rollup's `program`. The proof system's `own` bytes are usually the program's key.
    pub fn with_program(program: Blob, own: &[u8]) -> Result<Self, SettingsTooLong> {
        Self::new(&[PROGRAM_MARKER, &program.encode(), own].concat())
    }

    /// The rollup's program, if it has one.
    pub fn program(&self) -> Option<Blob> {
        self.split().map(|(program, _)| program)
    }

    /// The proof system's own bytes, without the name of the program.
    pub fn own(&self) -> &[u8] {
        self.split().map_or(&self.0, |(_, own)| own)
    }

    fn split(&self) -> Option<(Blob, &[u8])> {
        Blob::decode(self.0.strip_prefix(PROGRAM_MARKER)?)
    }

    /// The whole encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Settings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        text::write_hex(&self.0, formatter)
    }
}

impl Serialize for Settings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&format_args!("{self:?}"))
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Settings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = if deserializer.is_human_readable() {
            text::read_hex(&String::deserialize(deserializer)?)
                .ok_or_else(|| D::Error::custom("expected 0x and hexadecimal digits"))?
        } else {
            Vec::deserialize(deserializer)?
        };
        Self::new(&bytes).map_err(D::Error::custom)
    }
}
