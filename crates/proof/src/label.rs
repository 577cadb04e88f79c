//! An operator's own words on a batch.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::text;

/// Text that cannot be a label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a label is 1 to {} characters of printable ASCII", Label::MAX_BYTES)]
pub struct InvalidLabel;

/// What an operator calls a batch, such as its range of blocks. It is signed with the batch and kept in
/// its record. No proof or certificate covers it.
///
/// It is printable ASCII, so it is safe on a terminal. It is held inline and padded with zeroes, so it copies freely.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label([u8; Label::MAX_BYTES]);

impl Label {
    /// Enough for a block's number and its hash. History holds labels, so this may never shrink.
    pub const MAX_BYTES: usize = 80;

    /// The label as it was written.
    pub fn as_str(&self) -> &str {
        let length = self.0.iter().position(|&byte| byte == 0).unwrap_or(Self::MAX_BYTES);
        str::from_utf8(&self.0[..length]).expect("a label is ASCII")
    }
}

impl FromStr for Label {
    type Err = InvalidLabel;

    fn from_str(text: &str) -> Result<Self, InvalidLabel> {
        let is_printable = text.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        if !(1..=Self::MAX_BYTES).contains(&text.len()) || !is_printable {
            return Err(InvalidLabel);
        }
        let mut bytes = [0; Self::MAX_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl Serialize for Label {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Label {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        text::parse(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_short_printable_ascii() {
        for text in ["blocks 7/9 <b>", &"~".repeat(Label::MAX_BYTES)] {
            assert_eq!(text.parse::<Label>().unwrap().as_str(), text);
        }
        for text in ["", "a\nb", "a\0", "\x1b[2J", "é", &"a".repeat(Label::MAX_BYTES + 1)] {
            assert_eq!(text.parse::<Label>(), Err(InvalidLabel), "{text:?}");
        }
    }
}
