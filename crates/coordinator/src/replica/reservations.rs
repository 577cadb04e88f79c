//! Disk space for the batches that this node has voted for, and that the log has not yet accepted.
//!
//! A vote reserves all that its batch would ever store. `capacity` is the space that is neither
//! used nor reserved by accepted batches, so uncommitted ones do not lower it. Each rule holds for
//! both sums of a [`Footprint`]: on all this coordinator's disks together, and on its own disk alone.
//!
//! | a batch of `bytes` gets a vote if | so that |
//! |---|---|
//! | its operator's open batches + 2 × `bytes` ≤ `capacity` | no operator takes the last space |
//! | its operator's other uncommitted ones are none, or with it ≤ `capacity` / 4 | one account leaves room |
//! | all uncommitted ones, with it, ≤ `capacity` / 2 | many accounts leave room |
//!
//! An [early](super::early_batches) batch counts its operator's uncommitted ones as open, and has neither credit nor
//! a pass. It does not count against the batches ahead of it, for which it waits.
//!
//! The first rule is the dynamic threshold of shared-memory switches (Choudhury and Hahne, 1998).
//! Names are cheap, so many accounts may reach the last limit together. The other half of `capacity`
//! is therefore for accounts with *credit*, which only a batch that was paid for gives, and a batch
//! that was not takes away.
//!
//! A new rollup has no credit, but it has paid to register. That buys its operator one *pass* to the
//! first half of that other half. A pass is spent only on a second try, which a gateway makes once it has
//! seen that a majority would then vote. So to take that space with batches that miss the log costs
//! a registration fee for each, every time.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::{Blob, Footprint, LeaseTime};
use coppice_proof::{Address, BatchId, Digest, State};

/// An account's credit is so many times its largest accepted batch, as in TCP's slow start.
const CREDIT_FACTOR: u64 = 2;

#[derive(Default)]
pub(crate) struct Reservations {
    /// By the digest of the request.
    votes: BTreeMap<Digest, Reservation>,
    credits: BTreeMap<Address, u64>,
    spent_passes: BTreeSet<Address>,
}

pub(crate) struct Reservation {
    pub(crate) account: Address,
    pub(crate) batch: BatchId,
    /// Whether the batch ahead of it is uncommitted too.
    pub(crate) is_early: bool,
    /// The state after it.
    pub(crate) end: State,
    /// See [`coppice_market::Market::space_for_batch`].
    pub(crate) bytes: Footprint,
    /// How many of them are on the disk already.
    pub(crate) stored: u64,
    pub(crate) expires_at: LeaseTime,
    /// Those that the batch's plan names.
    pub(crate) witnesses: BTreeSet<Blob>,
}

/// Why a batch gets no vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Denial {
    /// It would not fit even if nothing else were uncommitted.
    NoSpace,
    /// It has to wait for other uncommitted batches.
    AtCap,
    /// The same, but a second try would get it in on its operator's pass.
    TryAgain,
}

impl Reservations {
    /// Reserves space for a request. The disk has `spare` bytes beyond what accepted batches have
    /// reserved, and those of this account have `taken` so many.
    pub(crate) fn reserve(
        &mut self,
        request: Digest,
        new: Reservation,
        spare: Footprint,
        taken: Footprint,
        is_second_try: bool,
    ) -> Result<(), Denial> {
        if let Some(earlier) = self.votes.get_mut(&request) {
            earlier.expires_at = new.expires_at;
            return Ok(());
        }
        let stored = self.votes.values().map(|vote| Footprint::on_own_disk(vote.stored));
        let capacity = spare + stored.sum();
        let all = self.bytes() + new.bytes;
        let waits_for_it = |vote: &Reservation| {
            vote.is_early && vote.batch.rollup == new.batch.rollup && !new.is_early
        };
        let own = self.votes.values().filter(|it| it.account == new.account && !waits_for_it(it));
        let own = new.bytes + own.map(|vote| vote.bytes).sum();
        let has_credit = self.credits.get(&new.account).is_some_and(|credit| own.all <= *credit);
        let is_within_shares =
            (own == new.bytes || own.fits(capacity.quarters(1))) && all.fits(capacity.quarters(2));
        if new.is_early && !(is_within_shares && (taken + own + new.bytes).fits(capacity)) {
            return Err(Denial::AtCap);
        }
        if !(taken + new.bytes + new.bytes).fits(capacity) {
            return Err(Denial::NoSpace);
        }
        if !(is_within_shares || has_credit && all.fits(capacity)) {
            if self.spent_passes.contains(&new.account) || !all.fits(capacity.quarters(3)) {
                return Err(Denial::AtCap);
            }
            is_second_try.then_some(()).ok_or(Denial::TryAgain)?;
            self.spent_passes.insert(new.account);
        }
        self.votes.insert(request, new);
        Ok(())
    }

    /// Notes that so many `bytes` of a request are on the disk, and no longer count as free.
    pub(crate) fn note_stored(&mut self, request: Digest, bytes: u64) {
        self.votes.entry(request).and_modify(|vote| vote.stored = bytes);
    }

    /// Whether a `batch` of this `account` has the vote, is on the disk, and names this `witness`.
    pub(super) fn covers(&self, account: Address, batch: BatchId, witness: Blob) -> bool {
        let mut stored = self.votes.values().filter(|vote| vote.stored > 0);
        stored
            .any(|it| (it.account, it.batch) == (account, batch) && it.witnesses.contains(&witness))
    }

    /// Whether this `account`'s batch just ahead of `batch` has the vote, and ends at this `start`.
    pub(super) fn leads_to(&self, account: Address, batch: BatchId, start: State) -> bool {
        let next = |it: BatchId| BatchId { sequence: it.sequence.next(), ..it };
        self.votes
            .values()
            .any(|it| (it.account, next(it.batch), it.end) == (account, batch, start))
    }

    /// The bytes of all reservations.
    pub(crate) fn bytes(&self) -> Footprint {
        self.votes.values().map(|vote| vote.bytes).sum()
    }

    /// The log has accepted `request` as `batch`, for which the market now reserves `bytes`. Returns
    /// the other requests for that batch, whose votes can never count.
    pub(super) fn accept(
        &mut self,
        request: Digest,
        account: Address,
        batch: BatchId,
        bytes: Footprint,
    ) -> Vec<Digest> {
        self.votes.remove(&request);
        let rivals = self.forfeit(|vote| vote.batch == batch);
        let credit = self.credits.entry(account).or_default();
        *credit = bytes.all.saturating_mul(CREDIT_FACTOR).max(*credit);
        rivals
    }

    /// Ends the reservations whose votes have expired.
    pub(crate) fn expire(&mut self, now: LeaseTime) {
        self.forfeit(|vote| vote.expires_at < now);
    }

    fn forfeit(&mut self, is_over: impl Fn(&Reservation) -> bool) -> Vec<Digest> {
        let over = self.votes.extract_if(.., |_, vote| is_over(vote));
        let charge = |(request, vote): (Digest, Reservation)| {
            self.credits
                .entry(vote.account)
                .and_modify(|it| *it = it.saturating_sub(vote.bytes.all));
            request
        };
        over.map(charge).collect()
    }
}

#[cfg(test)]
mod tests {
    use coppice_proof::Sequence;

    use super::*;

    #[test]
    fn early_batches_take_a_quarter_at_most_and_do_not_keep_out_the_one_that_they_wait_for() {
        let mut reservations = Reservations::default();
        let mut reserve = |signature: u8, number: u64, taken: u64| {
            let batch = BatchId::new("kestrel".parse().unwrap(), Sequence(number));
            let (request, account, end) =
                (Digest::of(&[signature]), Address([1; 20]), State(Digest::ZERO));
            let ((expires_at, witnesses), is_early) = (Default::default(), number > 0);
            let [bytes, spare, taken] = [80, 1_000, taken].map(Footprint::on_own_disk);
            let new = Reservation {
                account,
                batch,
                is_early,
                end,
                bytes,
                stored: 0,
                expires_at,
                witnesses,
            };
            reservations.reserve(request, new, spare, taken, false)
        };
        assert_eq!(reserve(0, 0, 800), Ok(()));
        assert_eq!(reserve(1, 1, 800), Err(Denial::AtCap), "in its turn there may be space");
        assert_eq!([1, 2].map(|it| reserve(it, it.into(), 0)), [Ok(()); 2]);
        assert_eq!(reserve(3, 3, 0), Err(Denial::AtCap));
        assert_eq!(reserve(4, 0, 0), Ok(()), "the first was signed again");
    }

    /// A worker on an elastic file system reports exabytes as free.
    #[test]
    fn absurd_space_and_absurd_batches_overflow_no_sum() {
        let mut reservations = Reservations::default();
        let mut reserve = |number: u8, bytes| {
            let batch = BatchId::new("kestrel".parse().unwrap(), Sequence(number.into()));
            let (request, account) = (Digest::of(&[number]), Address([number; 20]));
            let ((expires_at, witnesses, is_early), end) =
                (Default::default(), State(Digest::ZERO));
            let [bytes, spare, taken] = [bytes, u64::MAX, 0].map(Footprint::on_own_disk);
            let new = Reservation {
                account,
                batch,
                is_early,
                end,
                bytes,
                stored: 100,
                expires_at,
                witnesses,
            };
            reservations.reserve(request, new, spare, taken, true)
        };
        assert_eq!(reserve(0, u64::MAX / 2), Ok(()));
        assert_eq!(reserve(1, 1_000), Ok(()));
        assert_eq!(reserve(2, u64::MAX / 2), Err(Denial::AtCap));
    }
}
