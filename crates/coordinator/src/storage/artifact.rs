//! The name of something that history calls for, and the archive keeps for good.

use std::fmt;

use coppice_market::Blob;
use coppice_proof::BatchId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Artifact {
    FinalProof(BatchId),
    Forgery(Blob),
}

impl fmt::Display for Artifact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Artifact::FinalProof(batch) => write!(formatter, "the final proof of {batch}"),
            Artifact::Forgery(proof) => write!(formatter, "the forgery {}", proof.digest),
        }
    }
}
