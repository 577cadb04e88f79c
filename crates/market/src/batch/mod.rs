//! One batch's tree of jobs.
//!
//! A job is *accepted* if a lease has won with its proof, and *covered* if a span has won with the proof
//! of a job above it. Both are proved. Every job under a proved job is proved.
//!
//! `spans` has what a lease over several jobs states, pays and competes with, and `inputs` the bytes that jobs need.

mod inputs;
mod missing_inputs;
mod objections;
mod spans;

use coppice_pages::{Page, PagedMap, PagedVec};
use coppice_proof::{
    Address, BatchId, Capabilities, Declaration, Digest, JobSpan, Leaf, Manifest, Position,
    Profile, ProofId, Statement, Task, Tree, Work,
};
use coppice_scheduler::{BatchWork, Requirements, steps};
use serde::{Deserialize, Serialize};

pub(crate) use self::missing_inputs::MissingInputs;
use self::objections::Objections;
pub use self::objections::{FailureReason, ObjectionSummary};
pub(crate) use self::spans::Description;
use crate::holders::{HeldBlob, Holders};
use crate::lease::Lease;
use crate::proof_costs::ProofCosts;
use crate::rules::Tariff;
use crate::{
    AcceptedProof, BatchFinding, BatchPlan, BatchRecord, Blob, Child, Footprint, LeaseTime,
    LevelProgress, ProvedBatch, Rules, Span,
};

pub(crate) type PagedManifest = Manifest<PagedVec<Leaf>, PagedVec<Digest>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub record: BatchRecord,
    pub profile: Profile,
    /// Its rollup's, at its admission.
    pub declaration: Option<Declaration>,
    pub tariff: Tariff,
    /// Who paid its fee, and so gets its refunds, whoever operates the rollup by then.
    pub payer: Address,
    pub manifest: Page<PagedManifest>,
    pub objections: Objections,
    pub plan: BatchPlan,
    /// Leases that have not ended, over all its jobs.
    pub open_leases: u32,
    /// Those among them that cover more than one job. While there are none, a job's contest has all its leases.
    pub open_spans: u32,
    /// How many of its jobs are not proved yet.
    pub jobs_left: u32,
    /// How many are covered, and so will never store a proof.
    pub jobs_covered: u32,
    /// The bytes that it has yet to store, as counted in the market's total.
    pub space_reserved: Footprint,
    /// When it was abandoned, on the clock on which its leases expire.
    pub abandoned_at: Option<LeaseTime>,
    jobs: PagedVec<Job>,
    /// Who keeps each of its long proofs and witnesses.
    holders: PagedMap<HeldBlob, Holders>,
    pub missing_inputs: PagedMap<Position, MissingInputs>,
}

/// Both parts are pages, so that a batch waiting in a long backlog costs little memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Job {
    contest: Option<Page<Contest>>,
    accepted: Option<Page<Accepted>>,
    is_covered: bool,
}

/// The proof that won a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Accepted {
    statement: Statement,
    proof: AcceptedProof,
    /// What a span's proof has merged. A single job's children are the accepted ones.
    children: Option<[ProofId; 2]>,
}

/// The attempts whose top is one job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contest {
    /// Those that have not ended, oldest first.
    pub leases: Vec<Lease>,
    pub next_attempt: u32,
    /// How often it has been given back, alone or as the top of a span.
    pub reports: u32,
    /// How its first proof came.
    pub win: Option<Win>,
    /// This job's entry among the alarms.
    pub alarm: Option<LeaseTime>,
}

/// The lease that won a job, as evidence of how hard the job was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Win {
    pub taken: Span,
    pub time_to_due: Span,
    pub expected_work: Span,
    pub height: u8,
    pub slots: u32,
}

impl Win {
    pub(crate) fn span(&self, top: Position) -> JobSpan {
        JobSpan { top, height: self.height }
    }
}

impl Contest {
    pub(crate) fn find(&self, attempt: u32) -> Option<&Lease> {
        self.leases.iter().find(|lease| lease.attempt == attempt)
    }

    pub(crate) fn lease_mut(&mut self, attempt: u32) -> &mut Lease {
        let lease = self.leases.iter_mut().find(|lease| lease.attempt == attempt);
        lease.expect("the caller has just seen this lease")
    }

    /// The offers and leases on which the job counts.
    pub(crate) fn active(&self) -> impl Iterator<Item = &Lease> + Clone {
        self.leases.iter().filter(|lease| lease.is_active())
    }
}

impl Batch {
    pub(crate) fn new(
        record: BatchRecord,
        finding: BatchFinding,
        declaration: Option<Declaration>,
        tariff: Tariff,
        payer: Address,
    ) -> Batch {
        let BatchFinding { profile, manifest, plans } = finding;
        Batch {
            plan: BatchPlan::new(plans),
            record,
            objections: Objections::default(),
            open_leases: 0,
            open_spans: 0,
            jobs_covered: 0,
            jobs_left: manifest.tree().jobs() as u32,
            space_reserved: Footprint::default(),
            abandoned_at: None,
            holders: PagedMap::new(),
            missing_inputs: PagedMap::new(),
            jobs: manifest.tree().positions().map(|_| Job::default()).collect(),
            profile,
            declaration,
            tariff,
            payer,
            manifest: manifest.into_lists().into(),
        }
    }

    pub(crate) fn id(&self) -> BatchId {
        steps::count();
        self.record.admission.batch
    }

    pub(crate) fn tree(&self) -> Tree {
        self.record.admission.tree
    }

    /// What a machine must have announced to be offered one of its jobs.
    pub(crate) fn needs(&self) -> Capabilities {
        needs_of(&self.profile, self.tree(), self.plan.leaf(0).is_some())
    }

    /// What decides whether a machine is willing to work on it.
    pub(crate) fn requirements(&self) -> Requirements {
        Requirements {
            rollup: self.id().rollup,
            price: self.tariff.declared_price().0,
            needs: self.needs(),
        }
    }

    /// The declared work of its jobs, as the scheduler wants it.
    pub(crate) fn work(&self, rules: &Rules) -> BatchWork {
        timed_work(rules, self.tariff, self.tree(), self.needs(), |position| {
            self.manifest.work(position)
        })
    }

    pub(crate) fn contest(&self, position: Position) -> Option<&Contest> {
        self.job(position)?.contest.as_deref()
    }

    pub(crate) fn contest_mut(&mut self, position: Position) -> &mut Contest {
        self.job_mut(position).contest.get_or_insert_default()
    }

    /// The job's accepted proof, or that of the span which has covered it.
    pub(crate) fn proof(&self, position: Position) -> Option<AcceptedProof> {
        Some(self.accepted(self.proved_by(position)?)?.proof)
    }

    /// The job whose accepted proof has proved this one.
    fn proved_by(&self, position: Position) -> Option<Position> {
        let job = self.job(position)?;
        match job.is_covered {
            true => self.tree().ancestors(position).find(|&it| self.accepted(it).is_some()),
            false => job.accepted.is_some().then_some(position),
        }
    }

    /// The lease that has proved the job, and its top.
    pub(crate) fn win(&self, position: Position) -> Option<(Position, Win)> {
        let top = self.proved_by(position)?;
        Some((top, self.contest(top)?.win?))
    }

    pub(crate) fn is_proved(&self, position: Position) -> bool {
        self.job(position).is_some_and(|job| job.is_covered || job.accepted.is_some())
    }

    /// Pins the proof of a span's top, to which its parent is bound whatever valid proofs come later.
    /// Returns the jobs that were unproved until now, children first.
    pub(crate) fn accept(
        &mut self,
        span: JobSpan,
        task: &Task,
        proof: AcceptedProof,
    ) -> Vec<Position> {
        let jobs = Vec::from_iter(span.jobs(self.tree()).filter(|&job| !self.is_proved(job)));
        let (&top, covered) = jobs.split_last().expect("a job is won once");
        assert_eq!(top, span.top, "no job under a proved one is unproved");
        covered.iter().for_each(|&job| self.job_mut(job).is_covered = true);
        let children = task.children.filter(|_| !span.is_single());
        self.job_mut(top).accepted =
            Some(Accepted { statement: task.statement, proof, children }.into());
        self.jobs_left -= jobs.len() as u32;
        self.jobs_covered += covered.len() as u32;
        jobs
    }

    /// All its proofs, once it has them.
    pub(crate) fn proved_batch(&self, final_proof: Option<Blob>) -> ProvedBatch {
        let proof = |position| self.proof(position).expect("a root stands on every job");
        let proofs = self.tree().positions().map(proof).collect();
        let (batch, profile, data) = (self.id(), self.profile.clone(), self.record.data);
        ProvedBatch { batch, profile, data, proofs, final_proof }
    }

    /// Whether the job is unproved, and its batch is still to become final.
    pub(crate) fn needs_proof(&self, position: Position) -> bool {
        self.abandoned_at.is_none() && !self.is_proved(position)
    }

    /// Whether the job is a leaf of its rollup's own program.
    pub(crate) fn runs_program(&self, position: Position) -> bool {
        position.is_leaf() && self.profile.settings.program().is_some()
    }

    /// What provers have against it, while it is open.
    pub(crate) fn objection(&self) -> Option<ObjectionSummary> {
        let failing = self.record.failing.map(|it| it.position);
        self.objections.summary(failing).filter(|_| self.record.is_open())
    }

    /// Whether the job needs a proof, and no job of its batch is failing yet.
    pub(crate) fn may_become_failing(&self, position: Position) -> bool {
        self.needs_proof(position) && self.record.failing.is_none()
    }

    pub(crate) fn is_failing(&self, position: Position) -> bool {
        self.record.failing.is_some_and(|failing| failing.position == position)
    }

    /// Whether the job is in this tree and has its inputs.
    pub(crate) fn is_ready(&self, position: Position) -> bool {
        let mut children = self.tree().children(position).into_iter().flatten();
        let lacks_witness = position.is_leaf() && self.plan.awaiting().contains(&position.index);
        self.job(position).is_some()
            && !lacks_witness
            && children.all(|child| self.job(child).is_some_and(|it| it.accepted.is_some()))
    }

    /// What `prover` must prove to win a span, if its proof merges these `children`. A single job's are
    /// the accepted ones. So there is no task if it states any, or if a higher span states none.
    pub(crate) fn task(
        &self,
        span: JobSpan,
        prover: Address,
        children: Option<[ProofId; 2]>,
    ) -> Option<Task> {
        (span.is_single() == children.is_none()).then(|| Task {
            children: children.or_else(|| self.accepted_children(span.top)),
            ..self.childless_task(self.statement(span.top), prover)
        })
    }

    fn childless_task(&self, statement: Statement, prover: Address) -> Task {
        let profile = self.profile.for_job(&self.manifest, statement.job.position);
        Task { profile, statement, children: None, prover }
    }

    fn accepted_children(&self, position: Position) -> Option<[ProofId; 2]> {
        let id = |child| self.accepted(child).expect("the job is ready").proof.id;
        Some(self.tree().children(position)?.map(id))
    }

    /// A job's accepted proof, as its parent needs it.
    pub(crate) fn child(&self, position: Position) -> Option<Child> {
        let &Accepted { statement, proof, children } = self.accepted(position)?;
        let children = children.or_else(|| self.accepted_children(position));
        let task = Task { children, ..self.childless_task(statement, proof.prover) };
        Some(Child { task, id: proof.id, blob: proof.blob })
    }

    pub(crate) fn window(&self) -> crate::Span {
        self.record.admission.deadline - self.record.sealed_at
    }

    pub(crate) fn proof_costs(&self, rules: &Rules) -> ProofCosts {
        steps::count();
        rules.proof_costs(&self.profile, self.declaration)
    }

    pub(crate) fn progress(&self) -> Vec<LevelProgress> {
        let mut levels = vec![LevelProgress::default(); usize::from(self.tree().depth().get()) + 1];
        for position in self.tree().positions() {
            let level = &mut levels[usize::from(position.level)];
            level.jobs += 1;
            if self.is_proved(position) {
                level.proved += 1;
            } else if self.active_over(position).next().is_some() {
                level.leased += 1;
            }
        }
        levels
    }

    /// Whether the job is the top of any open lease.
    pub(crate) fn has_leases(&self, job: Position) -> bool {
        self.contest(job).is_some_and(|it| !it.leases.is_empty())
    }

    /// It follows from the manifest. Those of accepted jobs are kept, to save a walk down to the leaves.
    fn statement(&self, position: Position) -> Statement {
        let Some(children) = self.tree().children(position) else {
            return self.manifest.leaf_statement(self.id(), position.index);
        };
        let known = |child| self.accepted(child).map(|it| it.statement);
        let [left, right] = children.map(|it| known(it).unwrap_or_else(|| self.statement(it)));
        let merged = self.manifest.merge_statement(&left, &right);
        merged.expect("siblings from one manifest always chain")
    }

    fn accepted(&self, position: Position) -> Option<&Accepted> {
        self.job(position)?.accepted.as_deref()
    }

    /// Panics unless its counts, its covered jobs and its leases' spans agree with its tree.
    pub(crate) fn assert_consistent(&self) {
        let (tree, mut open_spans) = (self.tree(), 0);
        for (position, job) in tree.positions().zip(self.jobs.iter()) {
            assert!(!job.is_covered || job.accepted.is_none() && self.win(position).is_some());
            let is_below_a_proof = tree.parent(position).is_some_and(|it| self.is_proved(it));
            assert!(self.is_proved(position) || !is_below_a_proof, "{position} was skipped");
            for lease in job.contest.iter().flat_map(|it| &it.leases) {
                let span = lease.terms.span(position);
                assert!(span.fits(tree) && span.height <= self.tariff.max_span_height);
                assert!(
                    span.row(tree).all(|job| self.inputs(job).is_some()),
                    "{span} lacks inputs"
                );
                open_spans += u32::from(!span.is_single());
            }
        }
        assert_eq!(self.jobs_covered as usize, self.jobs.iter().filter(|it| it.is_covered).count());
        let unproved = tree.positions().filter(|&job| !self.is_proved(job));
        assert_eq!((self.jobs_left as usize, self.open_spans), (unproved.count(), open_spans));
    }

    fn job(&self, position: Position) -> Option<&Job> {
        Some(&self.jobs[self.tree().slot(position)?])
    }

    fn job_mut(&mut self, position: Position) -> &mut Job {
        let slot = self.tree().slot(position).expect("the position is in this tree");
        &mut self.jobs[slot]
    }
}

/// A tree's `work` as the scheduler takes it.
pub(crate) fn timed_work(
    rules: &Rules,
    tariff: Tariff,
    tree: Tree,
    needs: Capabilities,
    work: impl Fn(Position) -> Work,
) -> BatchWork {
    let time = |position| rules.time_for(work(position)).max(Span(1));
    let leaves = (0..tree.leaves()).map(Position::leaf).map(&time).collect();
    BatchWork {
        leaves,
        merge: time(Position { level: 1, index: 0 }),
        needs,
        price: tariff.declared_price().0,
        max_height: tariff.max_span_height,
    }
}

/// What a machine must have announced for the jobs of such a batch.
pub(crate) fn needs_of(profile: &Profile, tree: Tree, has_plan: bool) -> Capabilities {
    Capabilities::UNEVEN_TREES.only_if(tree.is_uneven())
        | Capabilities::WITNESSES.only_if(has_plan)
        | Capabilities::PROGRAMS.only_if(profile.settings.program().is_some())
}
