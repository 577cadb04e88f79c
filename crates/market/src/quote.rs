//! What a rollup's next batch would cost, and when it should be final. It reserves nothing.
//!
//! A quote has no checks of its own. It supposes a submission by the operator, and has that judged.

use bytes::Bytes;
use coppice_proof::{
    BatchId, Digest, Manifest, Position, RollupName, StandInSettings, State, Tree, Work,
};
use serde::{Deserialize, Serialize};

use crate::batch::{needs_of, timed_work};
use crate::commands::{profile_of_batch, seal_time};
use crate::rollup::{RecentBatches, Rollup};
use crate::{
    Amount, BatchFees, Blob, Market, Refusal, Rewind, Signed, Span, Submission, Timestamp,
};

/// A batch that has not been sent. What is left out is as usual for its rollup: as registered for
/// the stand-in, and as in the latest final batch for a backend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuoteQuery {
    /// Its rollup.
    pub rollup: RollupName,
    /// The size of its encoded transactions, with its plan.
    pub data_bytes: u64,
    /// The size of its witnesses.
    pub witness_bytes: u64,
    /// When its window started, if not now.
    pub sealed_at: Option<Timestamp>,
    /// Its tree, if that is not the rollup's.
    pub tree: Option<Tree>,
    /// The work of each leaf from the left, if they differ.
    pub leaves: Vec<Work>,
    /// Otherwise, the work of every leaf.
    pub leaf_work: Option<Work>,
    /// The work of every merge.
    pub merge_work: Option<Work>,
    /// Its [`Submission::start`].
    pub start: Option<State>,
    /// Its [`Submission::rewind`].
    pub rewind: Option<Rewind>,
    /// Its [`Submission::max_fee`].
    pub max_fee: Option<Amount>,
    /// Whether the batch will name no start if the query names none. Otherwise it is taken to name the
    /// right one.
    pub exact_start: bool,
}

impl QuoteQuery {
    /// A batch of the rollup's usual work, sealed now.
    pub fn new(rollup: RollupName, data_bytes: u64) -> QuoteQuery {
        let (sealed_at, tree, leaves, leaf_work, merge_work) = Default::default();
        QuoteQuery {
            rollup,
            data_bytes,
            witness_bytes: 0,
            sealed_at,
            tree,
            leaves,
            leaf_work,
            merge_work,
            start: None,
            rewind: None,
            max_fee: None,
            exact_start: true,
        }
    }

    /// The same with the tree and the work of a `manifest`.
    #[must_use]
    pub fn with_work(self, manifest: &Manifest) -> QuoteQuery {
        let leaves = manifest.leaves.iter().map(|leaf| leaf.work).collect();
        QuoteQuery {
            tree: Some(manifest.tree()),
            leaves,
            merge_work: Some(manifest.merge_work),
            ..self
        }
    }

    /// The request that the `rollup`'s operator would sign for this batch at `time`.
    fn suppose_signed(&self, rollup: &Rollup, time: Timestamp) -> Signed<Submission> {
        let &QuoteQuery { rewind, tree, max_fee, .. } = self;
        let right_start = rewind.map_or(rollup.state, |it| it.state);
        let request = Submission {
            batch: rollup.next_batch(),
            data: Blob { digest: Digest::ZERO, size: self.data_bytes },
            sealed_at: self.sealed_at.unwrap_or(time),
            start: self.start.or((!self.exact_start).then_some(right_start)),
            rewind,
            tree,
            max_fee,
            label: None,
        };
        Signed {
            account: rollup.operator,
            signer: rollup.operator,
            digest: Digest::ZERO,
            expires_at: None,
            seen_nonce: None,
            envelope: Bytes::new(),
            request,
        }
    }
}

/// The terms that a batch would get if it were submitted now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// The name that it must have.
    pub batch: BatchId,
    /// The majority time of this quote.
    pub time: Timestamp,
    /// What it would escrow: the most that provers can earn, and a backend's deposit for space.
    pub fee: Amount,
    /// What provers earn if no race is won.
    pub least_cost: Amount,
    /// What they earn if races win as often as in the rollup's latest batches.
    pub likely_cost: Amount,
    /// What it would burn besides. It falls if a span of an earlier batch wins first.
    pub handling_fee: Amount,
    /// What a second of its work would pay. A network of release 0.3 gives zero.
    pub price: Amount,
    /// The most that it could take from the balance until the rules are amended: both fees, at the highest price.
    /// No load gets it refused under such a [`Submission::max_fee`]. A network of release 0.3 gives zero.
    pub highest_fee: Amount,
    /// When it should be final. Nothing while no prover is available.
    pub estimate: Option<Timestamp>,
    /// When it would become late.
    pub deadline: Timestamp,
    /// Why it would be refused, if it would.
    pub refusal: Option<QuotedRefusal>,
}

impl Quote {
    /// Why the batch would be refused, if its operator allowed this `max_fee`.
    pub fn refusal_under(&self, max_fee: Option<Amount>) -> Option<QuotedRefusal> {
        let too_high = Refusal::check_max_fee(max_fee, self.fee, self.handling_fee).err();
        too_high.map(Into::into).or_else(|| self.refusal.clone())
    }

    /// Whether the batch is expected after its deadline, or has no estimate.
    pub fn is_at_risk(&self) -> bool {
        self.estimate.is_none_or(|estimate| estimate > self.deadline)
    }
}

/// A [`Refusal`] that a submission would meet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotedRefusal {
    /// The name of its [`crate::RefusalCode`].
    pub code: String,
    /// What to do about it, for people.
    pub message: String,
    /// How long until it should pass, if waiting is all that it needs.
    pub retry_after: Option<Span>,
}

impl From<Refusal> for QuotedRefusal {
    fn from(refusal: Refusal) -> QuotedRefusal {
        let (code, retry_after) = (<&str>::from(refusal.code()).into(), refusal.retry_after());
        QuotedRefusal { code, message: refusal.to_string(), retry_after }
    }
}

impl Market {
    /// The terms that a rollup's next batch would get. It fails only if the query names no such batch.
    pub fn quote(&self, query: &QuoteQuery) -> Result<Quote, Refusal> {
        let rollup = self.rollups.find(query.rollup)?;
        let (profile, tree) = profile_of_batch(&rollup.next_profile(), query.tree);
        let rules = &self.priced_rules(profile.system);
        let work = work_of(query, rollup, tree)?;

        let bytes = query.data_bytes.saturating_add(query.witness_bytes);
        let BatchFees { fee, handling_fee } = rollup.next_fees(rules, &profile, tree, work, bytes);
        let dearest = self.rules.at_price(self.rules.highest_price());
        let highest = dearest.fees(&profile, tree, rollup.next_declaration(), work, bytes);
        let rewards =
            tree.positions().map(|job| rules.reward(rules.billed(profile.system, work(job))).0);
        let least_cost = Amount(rewards.fold(0, u64::saturating_add));
        let RecentBatches { escrowed, earned, .. } = rollup.recent;
        let deposit = rules.deposit(&profile, rollup.next_declaration(), tree.jobs() as u64);
        let most_cost = fee.saturating_sub(deposit).max(least_cost);

        let time = self.now();
        let signed = query.suppose_signed(rollup, time);
        let refusal = self.judge_submission(&signed, work, query.witness_bytes);
        let batch = rollup.next_batch();
        let terms = rollup.registration.for_scheduler(&rollup.next_terms());
        let deadline = seal_time(signed.request.sealed_at, time) + terms.window;
        let needs = needs_of(&profile, tree, query.witness_bytes > 0);
        let tariff = self.tariff(profile.system);
        let duration = self.scheduler.quote(
            batch,
            terms,
            timed_work(rules, tariff, tree, needs, work),
            deadline,
        );
        let duration = duration.filter(|_| !self.is_behind_a_stuck_batch(batch, tariff));
        Ok(Quote {
            batch,
            time,
            fee,
            least_cost,
            likely_cost: most_cost.scaled(earned.0, escrowed.0).clamp(least_cost, most_cost),
            handling_fee,
            price: rules.price,
            highest_fee: highest.fee.saturating_add(highest.handling_fee),
            estimate: duration.map(|duration| time + duration),
            deadline,
            refusal: refusal.err().map(Into::into),
        })
    }
}

/// The work of each job, from the query or else as usual for the rollup.
fn work_of(
    query: &QuoteQuery,
    rollup: &Rollup,
    tree: Tree,
) -> Result<impl Fn(Position) -> Work + Copy, Refusal> {
    let settings = StandInSettings::of(&rollup.next_profile()).ok();
    let usual = settings.map(|it| (it.leaf_work, it.merge_work)).or(rollup.recent.work);
    let leaves = query.leaves.as_slice();
    if !leaves.is_empty() {
        let count = tree.leaves().into();
        Refusal::check_range("the number of leaves", leaves.len() as u64, count, count)?;
    }
    let leaf = query.leaf_work.or(usual.map(|it| it.0)).or(leaves.first().copied());
    let merge = query.merge_work.or(usual.map(|it| it.1));
    let (leaf, merge) = leaf.zip(merge).ok_or(Refusal::UnknownWork(query.rollup))?;
    Ok(move |job: Position| match job.level {
        0 => leaves.get(usize::from(job.index)).copied().unwrap_or(leaf),
        _ => merge,
    })
}
