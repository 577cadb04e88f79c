//! What an error says about the bytes on a disk.

use std::error::Error;
use std::fmt::Display;
use std::io::{self, ErrorKind};

/// The three meanings of a store's error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// The disk answered, and the bytes are wrong, cut short or absent.
    Damage,
    /// Another version wrote the bytes.
    UnknownFormat,
    /// The call failed, and the bytes may be sound. A dead sector gives `EIO`, but so does a network
    /// disk whose path is down.
    Failure,
}

impl Trouble {
    /// The meaning of `error`.
    pub fn of(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound => Self::Damage,
            // The kernel's "not supported" is about a call, and not about a format.
            ErrorKind::Unsupported if error.raw_os_error().is_none() => Self::UnknownFormat,
            _ => Self::Failure,
        }
    }
}

/// Whether `error` means [`Trouble::Damage`]. No other error allows a store to give up any bytes.
pub fn is_damage(error: &io::Error) -> bool {
    Trouble::of(error) == Trouble::Damage
}

/// An error that means [`Trouble::Damage`].
pub fn damaged(cause: impl Into<Box<dyn Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}

/// An error that means [`Trouble::UnknownFormat`], about the file or store that is `named`.
pub fn unknown_format(named: impl Display) -> io::Error {
    let message = format!("{named} is in a format that this version does not know");
    io::Error::new(ErrorKind::Unsupported, message)
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_call_that_fails_says_nothing_about_the_bytes() {
        for errno in [Errno::IO, Errno::BADMSG, Errno::MFILE, Errno::NOSPC, Errno::NOSYS] {
            assert_eq!(Trouble::of(&errno.into()), Trouble::Failure, "{errno}");
        }
        assert_eq!(Trouble::of(&damaged("a checksum")), Trouble::Damage);
        assert_eq!(Trouble::of(&unknown_format("a file")), Trouble::UnknownFormat);
    }
}
