//! Short names that are their own ids.
//!
//! They are held inline and padded with zeroes, so they copy freely and compare as two integers.

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Checksum, text};

const CAPACITY: usize = 32;

/// Text that cannot be a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a name is 1 to {CAPACITY} bytes long, without control characters or '/'")]
pub struct InvalidName;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Name([u8; CAPACITY]);

impl Name {
    fn new(text: &str) -> Result<Self, InvalidName> {
        // These two ranges set the direction of text, and so can make one name read as another.
        let forbidden = |character: char| {
            character.is_control()
                || matches!(character, '/' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        if text.is_empty() || text.len() > CAPACITY || text.contains(forbidden) {
            return Err(InvalidName);
        }
        let mut bytes = [0; CAPACITY];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }

    fn as_str(&self) -> &str {
        let length = self.0.iter().position(|&byte| byte == 0).unwrap_or(CAPACITY);
        str::from_utf8(&self.0[..length]).expect("a name is made from a string")
    }

    /// Big-endian integers order as their bytes do, so names stay alphabetical.
    #[inline]
    fn as_integers(&self) -> (u128, u128) {
        let (halves, _) = self.0.as_chunks();
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_integers().cmp(&other.as_integers())
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(Name);

        impl $name {
            /// The name as it was written.
            pub fn as_str(&self) -> &str {
                self.0.as_str()
            }
        }

        impl FromStr for $name {
            type Err = InvalidName;

            fn from_str(text: &str) -> Result<Self, InvalidName> {
                Name::new(text).map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(self.as_str(), formatter)
            }
        }

        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match Checksum::is::<S>() {
                    true => serializer.serialize_bytes(&self.0.0),
                    false => serializer.serialize_str(self.as_str()),
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                text::parse(deserializer)
            }
        }
    };
}

name! {
    /// A rollup's name, which is also its id.
    RollupName
}

name! {
    /// What a prover calls one of its machines.
    MachineName
}

name! {
    /// A proof system's name, by which a rollup chooses it.
    SystemName
}
