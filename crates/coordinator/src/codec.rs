//! The compact encoding of all that coordinators log, save and say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Encodes `value` after a `prefix` that says what it is.
pub(crate) fn encode(prefix: &[u8], value: &impl Serialize) -> Bytes {
    let encoded = postcard::to_io(value, prefix.to_vec());
    encoded.expect("our types have a postcard form").into()
}

/// The inverse of [`encode`]. Another prefix, damage or trailing bytes give nothing.
pub(crate) fn decode<'a, T: Deserialize<'a>>(prefix: &[u8], encoded: &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(encoded.strip_prefix(prefix)?).ok()?;
    rest.is_empty().then_some(value)
}
