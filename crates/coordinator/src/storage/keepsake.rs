//! The name of something that history calls for, and the archive keeps for good.

use coppice_market::Blob;
use coppice_proof::BatchId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Keepsake {
    FinalProof(BatchId),
    Forgery(Blob),
    Program(Blob),
}
