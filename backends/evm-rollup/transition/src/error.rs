//! Why blocks have no next state.

use alloc::string::{String, ToString};

use alloy_primitives::B256;
use revm::context::{DBErrorMarker, result::EVMError};

use crate::Entry;

/// The witness is incomplete, or a block is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing in the witness has this hash.
    #[error("the witness lacks the preimage of {0}")]
    MissingPreimage(B256),
    /// A block, a transaction, the witness or one of its items does not parse.
    #[error("malformed input: {0}")]
    Malformed(#[from] alloy_rlp::Error),
    /// A block breaks this rule.
    #[error("invalid block: {0}")]
    InvalidBlock(&'static str),
    /// The EVM refuses a transaction, for its nonce or its sender's balance, say.
    #[error("invalid transaction: {0}")]
    InvalidTransaction(String),
    /// A block lists a null entry that has a value.
    #[error("invalid block: {0:?} is listed as null, and is not")]
    NotNull(Entry),
}

impl DBErrorMarker for Error {}

impl From<EVMError<Self>> for Error {
    fn from(error: EVMError<Self>) -> Self {
        match error {
            EVMError::Database(error) => error,
            other => Self::InvalidTransaction(other.to_string()),
        }
    }
}
