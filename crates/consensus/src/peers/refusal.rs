//! Why a replica does not answer a request. Refusals travel between releases, so only append.

use serde::{Deserialize, Serialize};

pub(crate) type Answer<T> = Result<T, Refusal>;

/// Why a request got no answer. The sender's remedy is always the same: try again later.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the peer did not answer")]
    Unreachable,
    #[error("the message was malformed, or of another version")]
    Malformed,
    #[error("the peer is not through its boot gate")]
    Gated,
    #[error("the peer is not the leader")]
    NotLeader,
    #[error("the peer lacks what was sent before")]
    OutOfOrder,
    #[error("another candidate is being elected")]
    Electing,
    #[error("the peer has stopped")]
    Stopped,
    #[error("the peer has committed another history")]
    Fork,
    #[error("the peer does not know this node as a voter")]
    NotVoter,
    #[error("the term is too far ahead of the peer's")]
    TooFarAhead,
    #[error("this node or the peer has been started again elsewhere")]
    Superseded,
    #[error("a majority complains of this node")]
    Shunned,
    #[error("the peer knows of no agreement to this membership")]
    NotAgreed,
}
