//! The switchboard's end of one work stream: the letters and the inputs that wait for its machine.
//!
//! A machine need not read either. So all that waits counts against the memory of the stream's connection, and
//! the port closes whoever holds most.

use std::collections::VecDeque;
use std::sync::Arc;

use coppice_admission::{Hold, Visitor};
use coppice_market::{Assignment, Child, Inputs, Signed, SpanJob};
use coppice_proof::{Address, Digest, JobId};
use coppice_protocol::{Hello, Notice, Welcome};
use tokio::sync::mpsc;

use super::pushes::PushQueue;

/// How many notices a line remembers. The inputs of an older one are pushed again with its offer.
const MAX_NOTICED: usize = 64;

/// A notice, and for an offer where the inputs of its row are. So passing it on needs no look at the
/// market, which by then is busy with the next entry.
#[derive(Default)]
pub struct Letter {
    /// Nothing, if it only brings credit.
    pub notice: Option<Notice>,
    pub(crate) row: Vec<(JobId, Inputs)>,
    /// How many of a lease's bytes the prover may now move without being slowed, or now has to pay for.
    pub credit: i64,
    /// Whether the offer's inputs are in the machine's [`PushQueue`].
    pub(crate) is_pushed: bool,
    /// Whether to tell the machine that batches may be tight.
    pub(crate) has_short_window: bool,
    /// Its memory, which counts against its line's connection until the letter is taken.
    pub(crate) _hold: Option<Hold>,
}

impl Letter {
    /// How many slots its offer holds, or one.
    pub(crate) fn slots(&self) -> u32 {
        if let Some(Notice::Offered(offer)) = &self.notice { offer.slots() } else { 1 }
    }

    fn footprint(&self) -> usize {
        let notice = match &self.notice {
            Some(Notice::Offered(offer)) => footprint_of(offer),
            Some(Notice::Welcome(Welcome { prover: Some(view), .. })) => {
                let owed = view.owed.iter().map(|it| &it.assignment);
                view.assignments.iter().chain(owed).map(footprint_of).sum()
            }
            Some(Notice::Ended(record)) => size_of_val(&**record),
            _ => 0,
        };
        size_of::<Letter>() + notice + footprint_of_row(&self.row)
    }

    pub(super) fn of_credit(credit: i64) -> Letter {
        Letter { credit, ..Letter::default() }
    }

    pub(super) fn of_short_window() -> Letter {
        Letter { has_short_window: true, ..Letter::default() }
    }
}

impl From<Notice> for Letter {
    fn from(notice: Notice) -> Letter {
        Letter { notice: Some(notice), ..Letter::default() }
    }
}

/// A line, and what its hello said.
pub(super) struct Jack {
    pub(super) signer: Address,
    pub(super) serial: u64,
    pub(super) instance: u64,
    /// The stream's connection. One that was opened inside this process has none.
    visitor: Option<Arc<Visitor>>,
    letters: mpsc::Sender<Letter>,
    /// Set once its machine has asked for its inputs to be pushed.
    pushes: Option<Arc<PushQueue>>,
    /// The digests of the inputs that its latest notices have brought.
    noticed: VecDeque<Option<Digest>>,
}

impl Jack {
    /// A line with room for a `backlog` of so many letters, and its other end.
    pub(super) fn open(
        hello: &Signed<Hello>,
        visitor: Option<Arc<Visitor>>,
        backlog: usize,
    ) -> (Jack, mpsc::Receiver<Letter>) {
        let (signer, Hello { serial, instance, .. }) = (hello.signer, hello.request);
        let ((letters, other_end), noticed) = (mpsc::channel(backlog), VecDeque::new());
        (Jack { signer, serial, instance, visitor, letters, pushes: None, noticed }, other_end)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.letters.is_closed()
    }

    /// Says whether the line is open, and had room.
    #[must_use]
    pub(super) fn send(&self, letter: Letter) -> bool {
        self.letters.try_send(Letter { _hold: self.hold(letter.footprint()), ..letter }).is_ok()
    }

    /// Inputs are pushed from the first call on.
    pub(super) fn pushes(&mut self) -> Arc<PushQueue> {
        self.pushes.get_or_insert_default().clone()
    }

    pub(super) fn takes_pushes(&self) -> bool {
        self.pushes.is_some()
    }

    /// Says whether the machine gets the inputs of an offer's `row` unasked, now or with its notice.
    /// Inputs wait for no confirmation, so those of leaves bring the offer as a notice.
    pub(super) fn push(&mut self, offer: &Assignment, row: &[(JobId, Inputs)]) -> bool {
        let noticed = self.noticed.iter().position(|it| *it == offer.input_digest);
        noticed.and_then(|place| self.noticed.remove(place)).is_some()
            || self.queue(row, Some(offer).filter(|it| is_first_of_leaves(it)))
    }

    pub(super) fn give_notice(&mut self, notice: &Assignment, row: &[(JobId, Inputs)]) {
        if !self.noticed.contains(&notice.input_digest) && self.queue(row, Some(notice)) {
            self.noticed.truncate(MAX_NOTICED - 1);
            self.noticed.push_front(notice.input_digest);
        }
    }

    fn queue(&self, row: &[(JobId, Inputs)], notice: Option<&Assignment>) -> bool {
        let hold = || self.hold(footprint_of_row(row) + notice.map_or(0, footprint_of));
        self.pushes.as_ref().is_some_and(|queue| queue.add(row, notice, hold()))
    }

    /// Twice the `bytes`, for what allocations and queues round them up by.
    fn hold(&self, bytes: usize) -> Option<Hold> {
        self.visitor.as_ref().map(|visitor| visitor.hold(2 * bytes as u64))
    }
}

impl Drop for Jack {
    fn drop(&mut self) {
        self.pushes.iter().for_each(|queue| queue.close());
    }
}

/// Only a first offer has a notice.
pub(super) fn is_first_of_leaves(offer: &Assignment) -> bool {
    offer.job_span().row_level() == 0 && offer.lease.attempt == 0
}

fn footprint_of(offer: &Assignment) -> usize {
    size_of::<Assignment>()
        + offer.span.as_ref().map_or(0, |it| it.jobs.len()) * size_of::<SpanJob>()
}

fn footprint_of_row(row: &[(JobId, Inputs)]) -> usize {
    let merges = row.iter().filter(|(_, inputs)| matches!(inputs, Inputs::Merge(_)));
    size_of_val(row) + merges.count() * size_of::<[Child; 2]>()
}
