//! What goes with a batch's submission, and how far that has come.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{
    Admission, BatchContents, Blob, LeaseTime, QuoteQuery, Rewind, Submission, Timestamp,
};
use coppice_proof::{BatchId, Label, RollupName, State, Transactions, Tree};
use tokio::sync::watch;

/// What an operator may choose for one batch. To give each of the stand-in's leaves its own work,
/// see [`Transactions::with_leaf_work`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchOptions {
    /// An earlier final state from which it starts.
    pub rewind: Option<Rewind>,
    /// The state from which the caller expects it to start. Any other start is refused with
    /// [`WrongStart`](coppice_market::RefusalCode::WrongStart). A network of release 0.1.0 cannot check that, and refuses the
    /// batch as malformed.
    pub start: Option<State>,
    /// Its tree, of any number of leaves from 1 to 1,024. The batch pays for that tree alone. If absent
    /// it is the full tree of the rollup's depth.
    pub tree: Option<Tree>,
    /// The most that it may take from the balance: its escrow and its handling fee together. If it needs
    /// more it is refused with [`FeeTooHigh`](coppice_market::RefusalCode::FeeTooHigh), and pays nothing.
    pub max_fee: Option<coppice_market::Amount>,
    /// What to call it, such as its range of blocks. It comes back in every [`BatchRecord`].
    pub label: Option<Label>,
}

impl BatchOptions {
    /// What to ask a quote for, if a batch of so many `data_bytes` is to be submitted with these.
    pub fn query(self, rollup: RollupName, data_bytes: u64) -> QuoteQuery {
        let Self { rewind, start, tree, max_fee, label: _ } = self;
        QuoteQuery { rewind, start, tree, max_fee, ..QuoteQuery::new(rollup, data_bytes) }
    }

    /// What is signed for a `batch` that has these options and this `data`.
    pub fn submission(self, batch: BatchId, data: Blob, sealed_at: Timestamp) -> Submission {
        let Self { rewind, start, tree, max_fee, label } = self;
        Submission { batch, data, sealed_at, rewind, start, tree, max_fee, label }
    }
}

/// What goes with a submission, or with the upload of a program.
#[derive(Clone, Copy)]
pub(crate) struct Payload<'a> {
    pub(crate) data: &'a Bytes,
    pub(crate) contents: &'a BatchContents,
    pub(crate) head_start: Option<HeadStart<'a>>,
    /// Hears one coordinator's word that the batch is admitted, before a majority has confirmed it.
    pub(crate) when_told: &'a (dyn Fn(&Admission) + Sync),
    /// Is told when the batch has left, so that the next may follow.
    pub(crate) passage: Option<&'a watch::Sender<Passage>>,
}

impl<'a> Payload<'a> {
    pub(crate) fn new(data: &'a Bytes, contents: &'a BatchContents) -> Self {
        Self { data, contents, head_start: None, when_told: &|_| {}, passage: None }
    }
}

/// What the batch behind one knows of it.
#[derive(Debug, Default)]
pub(crate) struct Passage {
    /// The batch as it will be signed.
    pub(crate) outline: Option<Arc<(Submission, Transactions)>>,
    /// Whether a connection has taken its last byte.
    pub(crate) has_left: bool,
    pub(crate) is_accepted: bool,
    /// Whether its call has ended, in any way.
    pub(crate) is_over: bool,
}

/// What a majority has shown at a look. A signature lasts for a minute from then, and a batch's only
/// while the terms stay as they were.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen {
    pub(crate) lease_time: LeaseTime,
    /// The account's next nonce.
    pub(crate) nonce: u64,
}

/// For a batch whose look was taken ahead of time, and which is therefore no repeat of an accepted one.
#[derive(Clone, Copy)]
pub(crate) struct HeadStart<'a> {
    pub(crate) seen: Seen,
    /// What an [early](crate::pipeline) batch is signed with.
    pub(crate) early_start: Option<State>,
    /// Is told when the batch has left, and when one coordinator says that it is admitted.
    pub(crate) stage: &'a watch::Sender<Acceptance>,
}

/// Who has said that a batch is accepted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Acceptance {
    Unknown,
    /// Nobody has, but the batch's last byte has left, and it is no repeat. So all of its witnesses are missing.
    Sent,
    /// The same, and one coordinator has.
    Told,
    Agreed,
}
