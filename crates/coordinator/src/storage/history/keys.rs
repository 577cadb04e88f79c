//! Every kind of row in the table.

use std::ops::Range;

use coppice_market::LeaseId;
use coppice_proof::{Address, BatchId, Epoch, RollupName, Sequence};
use coppice_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::storage::keepsake::Keepsake;

/// What a reader can ask about. The first three are series, numbered by serial or cursor, and so are
/// those that say so. Each of the others is in one chapter, at position 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::storage) enum Topic {
    Ledger,
    Account(Address),
    Rollup(RollupName),
    Order(Address, u64),
    Lease(LeaseId),
    Slash(LeaseId),
    /// A final batch's accepted proofs, and then the event that made it final.
    Finality(RollupName, Sequence),
    /// The first ledger entry of each slash, of every prover or of one. A series, by serial.
    Slashes(Option<Address>),
    /// The events of the batches that were abandoned at the end of this epoch.
    EndOfEpoch(RollupName, Epoch),
    /// The same events, for the batches that had this number. A series, by the batch's epoch.
    Abandoned(RollupName, Sequence),
    /// An abandoned batch, as it stood when its last lease had ended.
    Unfinished(BatchId),
}

/// A row's key. The order of these variants, and of [`Topic`]'s, is part of the format.
#[derive(Serialize, Deserialize)]
pub(in crate::storage) enum Key {
    /// The format's version, and the [`super::Coverage`].
    Coverage,
    /// The records of the chapter with this number.
    Chapter(#[serde(with = "postcard::fixint::be")] u64),
    /// The number of the chapter whose last record on a topic has this position.
    Pointer(Topic, #[serde(with = "postcard::fixint::be")] u64),
    /// Nothing. The row is there until this node and a majority are known to hold the keepsake.
    Pending(Keepsake),
    /// The keepsake's digest, written once its bytes have been synced.
    Held(Keepsake),
    /// The keepsake's bytes.
    Kept(Keepsake),
}

impl Key {
    /// Holds every [`Key::Pending`], which is the variant numbered 3.
    pub(in crate::storage) fn all_pending() -> Range<Vec<u8>> {
        vec![3]..vec![4]
    }

    pub(in crate::storage) fn encode(&self) -> Vec<u8> {
        codec::encode(self).into()
    }
}
