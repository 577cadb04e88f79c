//! Rollups, their open batches, and the leases on those.
//!
//! `chain` holds every change to a rollup, with the batches' deadlines. `leases` finds leases, and
//! holds their alarms. `risk` tells readers which batches may be late. `terms` holds what its owner can change.
//! `owners` hands it to another operator. `inherited` says what earlier releases left unknown.
//! `prepaid` takes what spans have saved off its handling fees.

mod chain;
mod inherited;
mod leases;
mod owners;
mod prepaid;
mod recent;
mod risk;
mod terms;
mod void_abandons;

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Deref;

use coppice_pages::{Page, PagedMap, PagedSet};
use coppice_proof::{
    Address, BatchId, Declaration, Digest, Epoch, JobId, RollupName, Sequence, State, SystemName,
};
use serde::{Deserialize, Serialize};

pub use self::inherited::StartInDoubt;
use self::owners::Succession;
pub(crate) use self::recent::RecentBatches;
pub use self::risk::AtRiskPage;
pub use self::terms::{BatchTerms, TermsVersion};
use self::void_abandons::VoidAbandons;
use crate::batch::{Batch, Contest};
use crate::{
    Abandon, Amount, LeaseTime, Refusal, Registration, RollupView, Signed, Timestamp, Undone,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rollup {
    pub registration: Registration,
    /// What a majority's backends declared at registration, if they declared anything.
    pub declaration: Option<Declaration>,
    pub operator: Address,
    pub succession: Succession,
    pub next_sequence: Sequence,
    pub next_final: Sequence,
    pub epoch: Epoch,
    /// The state after the latest batch that is open or final.
    pub state: State,
    /// The state after the latest final batch.
    pub final_state: State,
    pub next_cursor: u64,
    pub recent: RecentBatches,
    /// See [`prepaid`].
    pub prepaid: Amount,
    /// Batches that are open, and final ones on which a lease is still binding.
    pub batches: PagedMap<Sequence, Page<Batch>>,
    /// Abandoned batches on which a lease is still binding. They are not part of the backlog.
    pub abandoned: PagedMap<BatchId, Page<Batch>>,
    pub void_abandons: VoidAbandons,
    /// As in [`RollupView::undone`].
    pub undone: Option<Undone>,
    /// Its next batch when release 0.3 took over, if it was registered before that.
    pub inherited_until: Option<(Epoch, Sequence)>,
    /// As in [`RollupView::on_time_since`].
    pub on_time_since: Timestamp,
    /// As in [`RollupView::versions`].
    pub versions: Vec<TermsVersion>,
}

impl Rollup {
    fn new(
        registration: Registration,
        declaration: Option<Declaration>,
        operator: Address,
    ) -> Rollup {
        Rollup {
            state: registration.start,
            final_state: registration.start,
            epoch: Epoch::FIRST,
            registration,
            declaration,
            operator,
            succession: Succession::default(),
            next_sequence: Sequence(0),
            next_final: Sequence(0),
            next_cursor: 0,
            recent: RecentBatches::default(),
            prepaid: Amount::ZERO,
            batches: PagedMap::new(),
            abandoned: PagedMap::new(),
            void_abandons: VoidAbandons::default(),
            undone: None,
            inherited_until: None,
            on_time_since: Timestamp::default(),
            versions: Vec::new(),
        }
    }

    pub(crate) fn find_batch(&self, id: BatchId) -> Option<&Batch> {
        let batch = self.batches.get(&id.sequence).filter(|batch| batch.id().epoch == id.epoch);
        batch.or_else(|| self.abandoned.get(&id)).map(Page::deref)
    }

    /// Whether a batch with this name may have been accepted. If so, history can tell.
    pub(crate) fn has_passed(&self, id: BatchId) -> bool {
        (id.epoch, id.sequence) < (self.epoch, self.next_sequence)
    }

    pub(crate) fn next_batch(&self) -> BatchId {
        BatchId { rollup: self.registration.name, sequence: self.next_sequence, epoch: self.epoch }
    }

    pub(crate) fn view(&self) -> RollupView {
        let Rollup { operator, next_sequence, next_final, state, next_cursor, epoch, .. } = *self;
        let (registration, declaration) = (self.registration.clone(), self.next_declaration());
        let open = (next_final < next_sequence).then(|| Sequence(next_sequence.0 - 1));
        let open = open.and_then(|it| self.batches.get(&it));
        let work = open.map(|it| RecentBatches::work_of(&it.manifest)).or(self.recent.work);
        RollupView {
            latest_leaf_work: work.map(|it| it.0),
            latest_merge_work: work.map(|it| it.1),
            registration,
            versions: self.versions.clone(),
            offered_to: self.succession.offered_to,
            undone: self.undone.filter(|_| !epoch.is_first()),
            on_time_since: Some(self.on_time_since),
            operator,
            next_sequence,
            next_final,
            state,
            next_cursor,
            epoch,
            declaration,
        }
    }

    /// How many batches are open.
    pub(crate) fn backlog(&self) -> u64 {
        self.next_sequence.0 - self.next_final.0
    }
}

/// Every rollup. The `find` methods take ids from strangers; the rest take the market's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rollups {
    by_name: PagedMap<RollupName, Page<Rollup>>,
    by_look: PagedMap<Digest, RollupName>,
    /// When each job with open leases next needs a look.
    alarms: PagedSet<(LeaseTime, JobId)>,
    /// The batches that are open, and not late yet.
    deadlines: PagedSet<(Timestamp, BatchId)>,
}

/// What a name looks like. No two rollups may share that: it is the same for names that Unicode's
/// standard (UTS 39) calls confusable, and for those that differ only in their spacing.
pub fn look_of(name: RollupName) -> Digest {
    let skeleton: String = unicode_security::skeleton(name.as_str()).collect();
    Digest::of_value("look", &Vec::from_iter(skeleton.split_whitespace()))
}

impl Rollups {
    pub(crate) fn register(
        &mut self,
        registration: Registration,
        declaration: Option<Declaration>,
        operator: Address,
    ) {
        let name = registration.name;
        self.by_look.insert(look_of(name), name);
        let has_program = registration.profile.settings.program().is_some();
        let mut rollup = Rollup::new(registration, declaration, operator);
        if has_program {
            rollup.start_versions();
        }
        self.by_name.insert(name, rollup.into());
    }

    pub(crate) fn note_void_abandon(&mut self, abandon: &Signed<Abandon>) {
        let rollup = self.get_mut(abandon.request.rollup);
        rollup.void_abandons.add(abandon, (rollup.epoch, rollup.next_final));
    }

    /// The registered name that is this one, or looks like it.
    pub(crate) fn namesake(&self, name: RollupName) -> Option<RollupName> {
        self.by_look.get(&look_of(name)).copied()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Rollup> + Clone {
        self.by_name.values().map(Page::deref)
    }

    /// The rollups whose names come after `name`, without a walk over the earlier ones.
    pub(crate) fn after(&self, name: Option<RollupName>) -> impl Iterator<Item = &Rollup> {
        self.by_name.range((name.map_or(Unbounded, Excluded), Unbounded)).map(|(_, it)| &**it)
    }

    /// Every batch that has not been closed.
    pub(crate) fn batches(&self) -> impl Iterator<Item = &Batch> {
        let batches = self.iter().flat_map(|it| it.batches.values().chain(it.abandoned.values()));
        batches.map(Page::deref)
    }

    pub(crate) fn find(&self, name: RollupName) -> Result<&Rollup, Refusal> {
        self.by_name.get(&name).map(Page::deref).ok_or(Refusal::UnknownRollup(name))
    }

    pub(crate) fn find_batch(&self, id: BatchId) -> Option<&Batch> {
        self.by_name.get(&id.rollup)?.find_batch(id)
    }

    pub(crate) fn get(&self, name: RollupName) -> &Rollup {
        &self.by_name[&name]
    }

    fn get_mut(&mut self, name: RollupName) -> &mut Rollup {
        self.by_name.get_mut(&name).expect("a rollup is never removed")
    }

    pub(crate) fn system(&self, job: JobId) -> SystemName {
        self.batch(job.batch).profile.system
    }

    pub(crate) fn batch(&self, id: BatchId) -> &Batch {
        self.find_batch(id).expect("a batch stays until its last lease has ended")
    }

    pub(crate) fn batch_mut(&mut self, id: BatchId) -> &mut Batch {
        let Rollup { batches, abandoned, .. } = self.get_mut(id.rollup);
        let batch = batches.get_mut(&id.sequence).filter(|batch| batch.id().epoch == id.epoch);
        let batch = batch.or_else(|| abandoned.get_mut(&id));
        batch.expect("a batch stays until its last lease has ended")
    }

    pub(crate) fn contest_mut(&mut self, job: JobId) -> &mut Contest {
        self.batch_mut(job.batch).contest_mut(job.position)
    }

    /// Panics unless the alarms and the deadlines agree with the batches.
    pub(crate) fn assert_consistent(&self) {
        let alarms = self.batches().flat_map(|batch| {
            let alarm = |job| Some((batch.contest(job)?.alarm?, batch.id().job(job)));
            batch.tree().positions().filter_map(alarm)
        });
        assert_eq!(self.alarms, alarms.collect());
        let pending = self.batches().map(|it| it.record).filter(|it| it.is_open() && !it.late);
        let deadlines = pending.map(|record| (record.admission.deadline, record.admission.batch));
        assert_eq!(self.deadlines, deadlines.collect());
    }
}
