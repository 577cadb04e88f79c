//! Folds a stream of observations into what is known of each batch, job and fault.
//!
//! The report and the checker both read from here. A job's story is handed over and forgotten
//! once nothing more should happen to it, so memory grows with open work, plus a few hundred
//! bytes for each batch.

mod batch;
mod faults;
mod job;
mod lease;

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Entry, LeaseId, LeaseTime, Pot, Reason, Rules, Span};
use coppice_proof::{Address, BatchId, JobId, JobSpan, Position, RollupName, Tree};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) use batch::BatchStory;
pub(crate) use faults::Faults;
pub(crate) use job::JobStory;
pub(crate) use lease::{LeaseStory, Payment};

use crate::cast::{Cast, Rollup};
use crate::history::{Extent, Fact, Observation, Step, Timeline};
use crate::scenario::Scenario;

/// A settled job's story stays open this long, for answers that were on their way.
const QUIET: Duration = Duration::from_secs(20);

/// The conditions of a run: what its clients knew before it began.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// What was played.
    pub scenario: Scenario,
    /// The rules in the network's genesis file.
    pub rules: Rules,
    /// When it began and how fast it went.
    pub timeline: Timeline,
    /// Whether provers hashed throughout.
    pub burn: bool,
}

/// All that clients have learnt so far.
pub(crate) struct Story {
    pub(crate) run: Run,
    pub(crate) rollups: BTreeMap<RollupName, Rollup>,
    /// The group of each prover whose every step is in the history.
    pub(crate) provers: FxHashMap<Address, String>,
    pub(crate) batches: BTreeMap<BatchId, BatchStory>,
    pub(crate) faults: Faults,
    /// When a rollback or a suspension excused every open lease, in order.
    pub(crate) amnesties: Vec<Duration>,
    /// The serial after the last ledger entry read.
    pub(crate) entries_read: u64,
    /// When the ledger was last known to have been read to its end.
    pub(crate) audited_at: Option<Duration>,
    pub(crate) now: Duration,
    /// The latest claim that made a lease: when it was sent, and the lease clock at its grant.
    last_grant: Option<(Duration, LeaseTime)>,
    jobs: FxHashMap<JobId, JobStory>,
    next_sweep: Duration,
}

impl Story {
    pub(crate) fn new(run: Run) -> Self {
        let rollups = Cast::draw(&run.scenario).rollups;
        Self {
            rollups: rollups.into_iter().map(|rollup| (rollup.name, rollup)).collect(),
            provers: FxHashMap::default(),
            batches: BTreeMap::new(),
            faults: Faults::new(&run),
            amnesties: Vec::new(),
            entries_read: 0,
            audited_at: None,
            now: Duration::ZERO,
            last_grant: None,
            jobs: FxHashMap::default(),
            next_sweep: QUIET,
            run,
        }
    }

    /// Whether `entry` is being read for the first time.
    pub(crate) fn is_new(&self, entry: &Entry) -> bool {
        entry.serial >= self.entries_read
    }

    /// Whether the ledger, as read, must hold whatever had happened by `moment`.
    pub(crate) fn is_audited(&self, moment: Duration) -> bool {
        self.audited_at.is_some_and(|audited_at| moment <= audited_at)
    }

    pub(crate) fn absorb(&mut self, &Observation { at, ref fact }: &Observation) {
        self.now = self.now.max(at);
        match fact {
            &Fact::Lease {
                prover,
                machine,
                lease,
                step: step @ (Step::WorkedAhead { .. } | Step::DeliveringAhead { .. }),
            } => self.job(lease.job).absorb_ahead(at, prover, machine, step),
            &Fact::Lease { prover, machine, lease, step } => {
                let covers_forgotten = self.covers_forgotten(lease, step);
                let story = self.lease(lease, prover);
                story.covers_forgotten |= covers_forgotten && story.offered.is_none();
                story.absorb(at, machine, step);
                if matches!(step, Step::Leased { .. }) && !story.was_sent_ahead() {
                    let grant = story.claim_sent.zip(story.granted_at());
                    self.last_grant = self.last_grant.max(grant);
                }
                self.date_win(lease, prover);
            }
            Fact::Submitted(submitted) => self.batch(submitted.batch).submitted(at, submitted),
            Fact::Event { event, .. } => self.batch(event.batch.admission.batch).told(at, event),
            Fact::ProofCollected { batch } => {
                self.batch(*batch).proof_checked.get_or_insert(at);
            }
            Fact::Joined { prover, group } => drop(self.provers.insert(*prover, group.clone())),
            Fact::FaultStarted { fault, nodes } => self.faults.started(at, *fault, nodes),
            Fact::FaultEnded { fault } => self.faults.ended(at, *fault),
            Fact::Amnesty => self.amnesties.push(at),
            Fact::Entry(entry) if self.is_new(entry) => self.entry(at, entry),
            Fact::Slash(slash) => {
                self.lease(slash.lease, slash.prover).evidence = Some(slash.clone());
            }
            Fact::LedgerEnded { .. } => self.audited_at = Some(at),
            _ => {}
        }
    }

    /// Takes out the jobs to which nothing more should happen. It looks only now and then.
    pub(crate) fn take_settled_jobs(&mut self) -> Vec<JobStory> {
        if self.now < self.next_sweep {
            return Vec::new();
        }
        self.next_sweep = self.now + QUIET;
        let now = self.now;
        self.take_jobs(|story, job| {
            job.last_heard + QUIET <= now && job.is_settled() && !story.has_open_job_under(job)
        })
    }

    /// Takes out every job, as the history has ended.
    pub(crate) fn take_all_jobs(&mut self) -> Vec<JobStory> {
        self.take_jobs(|_, _| true)
    }

    /// The tree of a batch, or the largest if no client has been told of it.
    pub(crate) fn tree(&self, batch: BatchId) -> Tree {
        self.batches.get(&batch).and_then(BatchStory::tree).unwrap_or(Tree::MAX)
    }

    /// The share of its rewarded span's work for which lower leases were rewarded. The cast knows
    /// the work of the stand-in's jobs alone.
    pub(crate) fn share_paid_below(&self, job: &JobStory) -> Option<f64> {
        let span = job.rewarded().filter(|_| !job.paid_below.is_empty())?.span();
        let rollup = self.rollups.get(&job.id.batch.rollup)?;
        rollup.group.system.is_stand_in().then_some(())?;
        let (leaves, merge) =
            (rollup.leaf_work(job.id.batch.sequence), rollup.settings().merge_work);
        let reward = |job: Position| {
            let leaf = leaves.get(usize::from(job.index)).filter(|_| job.is_leaf());
            self.run.rules.reward(*leaf.unwrap_or(&merge)).0 as f64
        };
        let whole: f64 = span.jobs(self.tree(job.id.batch)).map(reward).sum();
        Some(job.paid_below.iter().copied().map(reward).sum::<f64>() / whole)
    }

    /// Lower jobs go first, so each finds the spans above it, and each span what was paid under it.
    fn take_jobs(&mut self, is_due: impl Fn(&Self, &JobStory) -> bool) -> Vec<JobStory> {
        let mut ids = Vec::from_iter(self.jobs.keys().copied());
        ids.sort_by_key(|id| id.position.level);
        let mut taken = Vec::new();
        for id in ids {
            let mut job = self.jobs.remove(&id).expect("it was just listed");
            job.above = self.spans_over(id);
            if is_due(self, &job) {
                self.close(&mut job);
                taken.push(job);
            } else {
                self.jobs.insert(id, job);
            }
        }
        taken
    }

    fn spans_over(&self, JobId { batch, position }: JobId) -> Vec<LeaseStory> {
        let tree = self.tree(batch);
        let higher = std::iter::successors(tree.parent(position), |&job| tree.parent(job));
        let leases =
            higher.filter_map(|it| self.jobs.get(&batch.job(it))).flat_map(|it| &it.leases);
        leases.filter(|lease| lease.span().contains(position)).cloned().collect()
    }

    fn has_open_job_under(&self, job: &JobStory) -> bool {
        let (batch, widest) = (job.id.batch, job.leases.iter().map(LeaseStory::span).max());
        let mut under = widest.into_iter().flat_map(|span| span.jobs(self.tree(batch)));
        under.any(|position| self.jobs.contains_key(&batch.job(position)))
    }

    /// Marks every job for which the story has a reward.
    fn close(&mut self, job: &mut JobStory) {
        let Some(span) = job.rewarded().map(LeaseStory::span) else { return };
        let (id, tree) = (job.id.batch, self.tree(job.id.batch));
        let batch = self.batches.entry(id).or_default();
        if !span.is_single() {
            job.paid_below.extend(span.jobs(tree).filter(|&it| batch.is_closed(it)));
            let inputs = span.row(tree).filter_map(|it| tree.children(it)).flatten();
            let is_open = |it| self.jobs.get(&id.job(it)).is_some_and(|it| it.rewarded().is_some());
            job.unproved_inputs.extend(inputs.filter(|&it| !batch.is_closed(it) && !is_open(it)));
        }
        span.jobs(tree).for_each(|it| batch.close(it));
    }

    /// Whether `step` is the offer of a span, one of whose jobs was rewarded and forgotten.
    fn covers_forgotten(&self, lease: LeaseId, step: Step) -> bool {
        let Step::Offered { extent: Extent { height: height @ 1.., .. }, .. } = step else {
            return false;
        };
        let (span, batch) = (JobSpan { top: lease.job.position, height }, lease.job.batch);
        let story = self.batches.get(&batch);
        story.is_some_and(|story| span.jobs(self.tree(batch)).any(|it| story.is_closed(it)))
    }

    fn entry(&mut self, at: Duration, entry: &Entry) {
        self.entries_read = entry.serial + 1;
        let from_unbonding = matches!(entry.from, Pot::Unbonding(_));
        let &Entry { serial, time: made_at, amount, .. } = entry;
        let payment = Payment { serial, read_at: at, made_at, amount, from_unbonding };
        match (entry.reason, entry.from.account(), entry.to.account()) {
            (Reason::Reward(lease), _, Some(prover)) => {
                self.lease(lease, prover).rewards.push(payment);
                self.date_win(lease, prover);
            }
            (Reason::Slash(lease), Some(prover), _) => {
                self.lease(lease, prover).slashes.push(payment);
            }
            _ => {}
        }
    }

    /// Notes how far the lease clock can have come when a lease's win is first known. It runs no faster than a true one.
    fn date_win(&mut self, lease: LeaseId, prover: Address) {
        let latest = self.last_grant.map(|(sent, granted_at)| {
            let since = self.now.saturating_sub(sent) + self.faults.tolerance;
            granted_at + Span::from(since / self.run.timeline.speedup)
        });
        let lease = self.lease(lease, prover);
        if lease.won_before.is_none() && lease.won_at().is_some() {
            lease.won_before = latest;
        }
    }

    fn batch(&mut self, batch: BatchId) -> &mut BatchStory {
        self.batches.entry(batch).or_default()
    }

    fn lease(&mut self, lease: LeaseId, prover: Address) -> &mut LeaseStory {
        self.job(lease.job).lease(lease, prover)
    }

    fn job(&mut self, id: JobId) -> &mut JobStory {
        let job = self.jobs.entry(id).or_insert_with(|| {
            let batch = self.batches.get(&id.batch);
            JobStory::new(id, batch.is_some_and(|batch| batch.is_closed(id.position)))
        });
        job.last_heard = self.now;
        job
    }
}
