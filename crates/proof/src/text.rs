//! Values as people write them. Bytes are `0x` and hexadecimal digits.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, de::Error};

pub(crate) fn write_hex(bytes: &[u8], formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    formatter.pad(&format!("0x{}", hex::encode(bytes)))
}

pub(crate) fn read_hex(text: &str) -> Option<Vec<u8>> {
    hex::decode(text.strip_prefix("0x").unwrap_or(text)).ok()
}

/// Deserializes a value from the text that a person would type for it.
pub(crate) fn parse<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: FromStr<Err: fmt::Display>,
{
    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
}
