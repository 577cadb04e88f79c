//! The name of something that history calls for, and the archive keeps for good.

use std::fmt;

use coppice_market::Blob;
use coppice_proof::BatchId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Keepsake {
    FinalProof(BatchId),
    Forgery(Blob),
}

impl fmt::Display for Keepsake {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Keepsake::FinalProof(batch) => write!(formatter, "the final proof of {batch}"),
            Keepsake::Forgery(proof) => write!(formatter, "the forgery {}", proof.digest),
        }
    }
}
