//! The compact encoding of all that coordinators log, save and say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Most keys and records of history fit in this, so their buffer never grows.
const FIRST_CAPACITY_BYTES: usize = 128;

/// Encodes `value`.
pub fn encode(value: &impl Serialize) -> Bytes {
    encode_after(&[], value)
}

/// Encodes `value` after a `prefix` that says what it is.
pub fn encode_after(prefix: &[u8], value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(FIRST_CAPACITY_BYTES);
    bytes.extend_from_slice(prefix);
    coppice_proof::encode_onto(bytes, value).into()
}

/// The inverse of [`encode`]. Damage or trailing bytes give nothing.
pub fn decode<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(encoded).ok()?;
    rest.is_empty().then_some(value)
}

/// The inverse of [`encode_after`]. Another prefix gives nothing.
pub fn decode_after<'a, T: Deserialize<'a>>(prefix: &[u8], encoded: &'a [u8]) -> Option<T> {
    decode(encoded.strip_prefix(prefix)?)
}
