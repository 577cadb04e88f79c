//! The encoding of every message between replicas: a version byte, then postcard.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::refusal::{Answer, Refusal};
use crate::MAX_MESSAGE_BYTES;

const VERSION: u8 = 1;

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_extend(message, vec![VERSION]).expect("our messages serialise").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Answer<T> {
    decode_start(bytes).map(|(message, _)| message)
}

/// Also gives what follows the message.
pub(super) fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Answer<(T, &[u8])> {
    match bytes.split_first().filter(|_| bytes.len() <= MAX_MESSAGE_BYTES) {
        Some((&VERSION, message)) => {
            postcard::take_from_bytes(message).map_err(|_| Refusal::Malformed)
        }
        _ => Err(Refusal::Malformed),
    }
}
