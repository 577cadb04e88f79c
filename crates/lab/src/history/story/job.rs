//! What provers and auditors know of one job.
//!
//! A lease is in the story of its top. Two spans overlap only if one contains the other's top, so
//! every overlap shows in one story: between its own leases, and those [above](JobStory::above).

use std::ops::Range;
use std::time::Duration;

use coppice_market::LeaseId;
use coppice_proof::{Address, JobId, Position};

use super::lease::{LeaseStory, SentAhead};
use crate::adversary::Conduct;
use crate::history::{Extent, Step};

/// Every offer of one job.
pub(crate) struct JobStory {
    pub(crate) id: JobId,
    /// The job was rewarded and its story forgotten. This one holds only what was heard later.
    pub(crate) reopened: bool,
    /// One for each lease and prover. Two provers under one lease would make two.
    pub(crate) leases: Vec<LeaseStory>,
    /// The leases of higher jobs that cover this one. Set when the story is handed over.
    pub(crate) above: Vec<LeaseStory>,
    /// The jobs in its rewarded span for which lower leases were rewarded. Set at the same time.
    pub(crate) paid_below: Vec<Position>,
    /// The inputs of its rewarded crown for which nobody was rewarded. Set at the same time.
    pub(crate) unproved_inputs: Vec<Position>,
    head_starts: Vec<HeadStart>,
    sent_ahead: Vec<SentAhead>,
    pub(super) last_heard: Duration,
}

/// Proving that was done on a notice, before any offer.
struct HeadStart {
    prover: Address,
    extent: Extent,
    /// At speed 1, if it was done in good faith.
    honest_work: Option<Duration>,
    proving: Range<Duration>,
}

impl JobStory {
    pub(super) fn new(id: JobId, reopened: bool) -> Self {
        Self {
            id,
            reopened,
            leases: Vec::with_capacity(1),
            above: Vec::new(),
            paid_below: Vec::new(),
            unproved_inputs: Vec::new(),
            head_starts: Vec::new(),
            sent_ahead: Vec::new(),
            last_heard: Duration::ZERO,
        }
    }

    /// Takes in what `prover` did on a notice. A proof counts for the first offer, if that is its prover's.
    pub(super) fn absorb_ahead(&mut self, at: Duration, prover: Address, machine: u16, step: Step) {
        match step {
            Step::WorkedAhead { conduct, work, took, extent } => {
                let honest_work = (conduct == Conduct::Honest).then_some(work);
                let proving = at.saturating_sub(took)..at;
                self.head_starts.push(HeadStart { prover, extent, honest_work, proving });
            }
            Step::DeliveringAhead { valid } => {
                let head_start = self.head_starts.iter().rfind(|it| it.prover == prover);
                let extent = head_start.map_or(Extent::SINGLE, |it| it.extent);
                let sent = SentAhead { prover, machine, at, valid, extent };
                self.sent_ahead.push(sent);
                self.leases.iter_mut().for_each(|it| it.absorb_sent_ahead(sent));
            }
            _ => {}
        }
    }

    /// All the honest proving under its own leases and notices.
    pub(crate) fn honest_work(&self) -> Duration {
        let ahead = self.head_starts.iter().filter_map(|it| it.honest_work);
        self.leases.iter().map(|lease| lease.honest_work).chain(ahead).sum()
    }

    /// The part of that which went into the proof that won.
    pub(crate) fn winning_work(&self) -> Duration {
        let winners = self.leases.iter().filter(|lease| lease.won_at().is_some());
        let ahead = self.winning_head_start().and_then(|it| it.honest_work);
        winners.map(|lease| lease.honest_work).chain(ahead).sum()
    }

    /// When the proof that won was made.
    pub(crate) fn winning_proving(&self) -> Option<Range<Duration>> {
        let ahead = || Some(self.winning_head_start()?.proving.clone());
        self.first_win()?.1.proving.clone().or_else(ahead)
    }

    /// A winner that did no work under its offer had done it all in its last head start.
    fn winning_head_start(&self) -> Option<&HeadStart> {
        let (_, winner) = self.first_win().filter(|(_, lease)| lease.proving.is_none())?;
        self.head_starts.iter().rfind(|it| it.prover == winner.prover && it.honest_work.is_some())
    }

    pub(super) fn lease(&mut self, id: LeaseId, prover: Address) -> &mut LeaseStory {
        let is_it = |lease: &LeaseStory| lease.id.attempt == id.attempt && lease.prover == prover;
        let index = self.leases.iter().position(is_it).unwrap_or_else(|| {
            let mut lease = LeaseStory::new(id, prover);
            self.sent_ahead.iter().for_each(|&sent| lease.absorb_sent_ahead(sent));
            self.leases.push(lease);
            self.leases.len() - 1
        });
        &mut self.leases[index]
    }

    /// The first of its own leases known to have won, and when that became known.
    pub(crate) fn first_win(&self) -> Option<(Duration, &LeaseStory)> {
        first_win(self.leases.iter())
    }

    /// The first of its own leases for which the ledger has a reward.
    pub(crate) fn rewarded(&self) -> Option<&LeaseStory> {
        self.leases.iter().find(|lease| !lease.rewards.is_empty())
    }

    /// Its own leases, and those above that cover it.
    pub(crate) fn covering(&self) -> impl Iterator<Item = &LeaseStory> + Clone {
        self.leases.iter().chain(&self.above)
    }

    /// A lease that covers the job, and was granted after a proof of it was acknowledged.
    pub(crate) fn redone_by(&self) -> Option<&LeaseStory> {
        let dated = |(at, winner): (Duration, &LeaseStory)| (at, winner.won_before);
        let (any_win, own_win) = (first_win(self.covering()), self.first_win());
        let own = self.leases.iter().map(|it| match self.reopened || it.covers_forgotten {
            true => (it, Some((Duration::ZERO, None))),
            false => (it, any_win.map(dated)),
        });
        // Two leases above are held against each other in the lower one's story.
        let mut wins = own.chain(self.above.iter().map(|it| (it, own_win.map(dated))));
        wins.find(|(lease, win)| win.is_some_and(|(at, clock)| lease.follows(at, clock)))
            .map(|(lease, _)| lease)
    }

    /// Whether it has been paid for, and the ledger and the provers agree on each lease that covers it.
    pub(super) fn is_settled(&self) -> bool {
        (self.reopened || self.covering().any(|lease| !lease.rewards.is_empty()))
            && self.covering().all(LeaseStory::is_settled)
    }
}

fn first_win<'a>(
    leases: impl Iterator<Item = &'a LeaseStory>,
) -> Option<(Duration, &'a LeaseStory)> {
    leases.filter_map(|lease| Some((lease.won_at()?, lease))).min_by_key(|&(at, _)| at)
}
