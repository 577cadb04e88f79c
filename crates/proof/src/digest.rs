//! Hashes and addresses: hexadecimal in text formats, raw in binary ones.

use std::{fmt, str::FromStr};

use derive_more::{Display, FromStr};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Checksum, text};

/// Text that does not spell a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 0x and {digits} hexadecimal digits")]
pub struct InvalidHex {
    digits: usize,
}

macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash, derive_more::From)]
        pub struct $name(pub [u8; $length]);

        /// The order of the bytes. The first eight nearly always decide it, and comparing them as
        /// one integer saves a call to `memcmp` at every step through the market's maps.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let head = |bytes: &[u8]| bytes.first_chunk().copied().map(u64::from_be_bytes);
                head(&self.0).cmp(&head(&other.0)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $name {
            /// All zeroes.
            pub const ZERO: Self = Self([0; $length]);

            /// The raw bytes.
            pub const fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = std::array::TryFromSliceError;

            fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
                bytes.try_into().map(Self)
            }
        }

        impl From<$name> for bytes::Bytes {
            fn from(value: $name) -> Self {
                Self::copy_from_slice(&value.0)
            }
        }

        /// `0x` and lower-case digits.
        impl fmt::LowerHex for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                text::write_hex(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if Checksum::is::<S>() {
                    serializer.serialize_bytes(&self.0)
                } else if serializer.is_human_readable() {
                    serializer.collect_str(&format_args!("{self:x}"))
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    text::parse(deserializer)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

fixed_bytes! {
    /// A BLAKE3 hash.
    Digest, 32
}

fixed_bytes! {
    /// An account: the Ethereum address of its key. It is displayed with its EIP-55 checksum.
    Address, 20
}

impl FromStr for Digest {
    type Err = InvalidHex;

    fn from_str(text: &str) -> Result<Self, InvalidHex> {
        let bytes = text::read_hex(text).and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or(InvalidHex { digits: 2 * size_of::<Self>() })
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::LowerHex::fmt(self, formatter)
    }
}

impl Digest {
    /// Hashes raw bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// What a merge knows its child by. The proof system derives it from a valid proof.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct ProofId(pub Digest);

/// The commitment to a rollup's state between two transactions.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct State(pub Digest);
