//! The protocol's messages, and how they are framed.

mod convert;

use std::io::{self, Read, Write};

use bytes::Bytes;
use prost::Message;

pub(crate) use self::convert::{fixed, name};
pub use self::generated::*;

#[allow(missing_docs, clippy::large_enum_variant, reason = "the schema documents and shapes these")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/coppice.backend.v1.rs"));
}

/// The version of the protocol.
pub const VERSION: u32 = 1;

/// The latest revision of that version. Each adds calls that an older backend is never sent.
pub const REVISION: u32 = 1;

/// The largest message, either way.
pub const MAX_MESSAGE_BYTES: u32 = 256 << 20;

/// Writes one message.
pub fn write(output: &mut impl Write, message: &impl Message) -> io::Result<()> {
    let length = within_limit(message.encoded_len().try_into().unwrap_or(u32::MAX))?;
    let mut frame = Vec::with_capacity(size_of::<u32>() + length as usize);
    frame.extend(length.to_be_bytes());
    message.encode(&mut frame)?;
    output.write_all(&frame)?;
    output.flush()
}

/// Reads one message. The end of the input is [`io::ErrorKind::UnexpectedEof`].
pub fn read<M: Message + Default>(input: &mut impl Read) -> io::Result<M> {
    let mut prefix = [0; size_of::<u32>()];
    input.read_exact(&mut prefix)?;
    let length = within_limit(u32::from_be_bytes(prefix))?;
    // Memory is spent on bytes that have arrived, not on a promise of them.
    let mut body = Vec::with_capacity(length.min(1 << 20) as usize);
    if input.take(length.into()).read_to_end(&mut body)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(M::decode(Bytes::from(body))?)
}

fn within_limit(length: u32) -> io::Result<u32> {
    if length <= MAX_MESSAGE_BYTES {
        return Ok(length);
    }
    let reason = format!("a message of {length} bytes is over the limit of {MAX_MESSAGE_BYTES}");
    Err(io::Error::new(io::ErrorKind::InvalidData, reason))
}

/// A backend's own words, made fit for one line of a log.
pub(crate) fn printable(text: &str) -> String {
    const LONGEST: usize = 400;
    text.chars().take(LONGEST).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

impl call::Kind {
    /// Whether the call proves, or loads or runs a guest program.
    pub(crate) fn is_job(&self) -> bool {
        matches!(
            self,
            Self::ProveLeaf(_) | Self::Merge(_) | Self::ExecuteLeaf(_) | Self::ProgramKey(_)
        )
    }
}
