//! Every kind of row in the table.

use std::ops::Range;

use coppice_market::{Blob, LeaseId};
use coppice_proof::{Address, BatchId, Epoch, JobId, RollupName, Sequence};
use coppice_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::storage::artifact::Artifact;

/// What a reader can ask about. The first three are series, numbered by serial or cursor, and so are
/// those that say so. Each of the others is in one page, at position 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::storage) enum Topic {
    Ledger,
    Account(Address),
    Rollup(RollupName),
    Order(Address, u64),
    Lease(LeaseId),
    Slash(LeaseId),
    /// The event that made a batch final.
    Finality(RollupName, Sequence),
    /// The first ledger entry of each slash, of every prover or of one. A series, by serial.
    Slashes(Option<Address>),
    /// What the abandon that ended this epoch did.
    EndOfEpoch(RollupName, Epoch),
    /// The events that abandoned the batches with this number. A series, by the batch's epoch.
    Abandoned(RollupName, Sequence),
    /// An abandoned batch, as it stood when its last lease had ended.
    Unfinished(BatchId),
    /// A final batch's accepted proofs.
    Proofs(BatchId),
    /// The verdicts that are filed under this lease.
    Verdicts(LeaseId),
    /// The records of a job beyond its paid attempts. A series, by attempt, which may have gaps.
    LaterLeases(JobId),
}

impl Topic {
    /// Whether its positions count up from 0, with none left out.
    pub(super) fn is_dense(self) -> bool {
        matches!(self, Topic::Ledger | Topic::Rollup(_))
    }
}

/// A row's key. The order of these variants, and of [`Topic`]'s, is part of the format.
#[derive(Serialize, Deserialize)]
pub(in crate::storage) enum Key {
    /// The format's version, and the [`super::Coverage`].
    Coverage,
    /// The records of the page with this number.
    Page(#[serde(with = "postcard::fixint::be")] u64),
    /// A pointer to the page whose last record on a topic has this position.
    Pointer(Topic, #[serde(with = "postcard::fixint::be")] u64),
    /// Nothing. The row is there until this node and a majority are known to hold the artifact.
    Pending(Artifact),
    /// The artifact's digest, written once its bytes have been synced.
    Held(Artifact),
    /// The artifact's bytes.
    Kept(Artifact),
    /// The link that [ends](super::Link::end) at this number, if a gap opened after it.
    Edge(u64),
    /// The artifact's digest, written with its bytes. [`Key::Held`] takes its place.
    Shelved(Artifact),
    /// Nothing. The row says that the same [`Key::Pointer`] exists. Release 0.1 wrote none.
    Mirror(Topic, #[serde(with = "postcard::fixint::be")] u64),
    /// A key before which every pointer has its mirror.
    Backfilled,
    /// The signed catalog of what is in the history store.
    Catalog,
    /// Nothing. The page with this number calls for the forgery, as others may.
    Caller(Blob, #[serde(with = "postcard::fixint::be")] u64),
    /// The number of the page with which [the stocktaking](super::stocktaking) goes on.
    Stocktaking,
    /// The digest of the history store's place, if all that the catalog names was seen there, and is not in doubt.
    Inventoried,
    /// The edges that [the chain has yet to vouch for](super::lineage), if there are any.
    Unchecked,
}

impl Key {
    /// Holds every [`Key::Pointer`], which is the variant numbered 2.
    pub(super) fn all_pointers() -> Range<Vec<u8>> {
        vec![2]..vec![3]
    }

    /// The [`Key::Mirror`], which is the variant numbered 8, of an encoded `pointer`.
    pub(super) fn mirror_of(pointer: &[u8]) -> Vec<u8> {
        [&[8], &pointer[1..]].concat()
    }

    /// Holds every [`Key::Pending`], which is the variant numbered 3.
    pub(in crate::storage) fn all_pending() -> Range<Vec<u8>> {
        vec![3]..vec![4]
    }

    pub(in crate::storage) fn encode(&self) -> Vec<u8> {
        codec::encode(self).into()
    }
}

/// Asks for the first few pages that have records on `topic` at position `from` or later.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::storage) struct Search {
    pub(super) topic: Topic,
    pub(super) from: u64,
    pub(super) pages: usize,
}
