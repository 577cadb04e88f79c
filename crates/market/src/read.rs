//! Questions that change nothing.

use coppice_proof::{
    Address, BatchId, Digest, JobId, JobSpan, MachineName, Profile, RollupName, Sequence,
    SystemName,
};

use crate::batch::Batch;
use crate::rollup::Rollup;
use crate::rules::Tariff;
use crate::{
    AccountView, Assignment, Attempts, BatchView, Blob, Carried, Consent, CoordinatorView, Copies,
    FarmSize, Footprint, Headroom, Inputs, LeaseId, LeaseTime, Market, Membership, Pot, Preview,
    ProverView, Refusal, RollupView, Rules, Signed, Space, Span, Supply, Timestamp,
};

impl Market {
    /// The rules in force.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// The time by a majority's wall clocks. It can step back.
    pub fn now(&self) -> Timestamp {
        self.clock.now()
    }

    /// The clock on which offers and leases run.
    pub fn lease_time(&self) -> LeaseTime {
        self.clock.lease_time()
    }

    /// The coordinators, past, present and proposed.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// One coordinator, if it is a member or on its way in.
    pub fn coordinator(&self, address: Address) -> Option<CoordinatorView> {
        self.membership.is_enrolled(address).then(|| self.clock.coordinator(address))
    }

    /// How far a majority's readings have left this coordinator's latest behind.
    pub fn silence(&self, address: Address) -> Span {
        self.clock.silence(address)
    }

    /// The lease clock at this coordinator's latest reading. Unlike its silence, that skips outages.
    pub fn heard_at(&self, address: Address) -> LeaseTime {
        self.clock.frontiers().heard_at(address)
    }

    pub(crate) fn check_enrolled(&self, address: Address) -> Result<CoordinatorView, Refusal> {
        self.coordinator(address).ok_or(Refusal::NotCoordinator(address))
    }

    /// The mean time from an offer to its claim, over all rollups.
    pub fn claim_delay(&self) -> Span {
        self.backpressure.claim_delay()
    }

    /// How many offers have ever been made.
    pub fn offers_made(&self) -> u64 {
        self.backpressure.offers_made()
    }

    /// Whether a majority has found the lines thin, and leases take over half of the room on them.
    pub fn are_lines_busy(&self) -> bool {
        self.backpressure.are_lines_busy()
    }

    /// The bytes that the lines have carried for accepted proofs and witnesses.
    pub fn bytes_carried(&self) -> Carried {
        self.backpressure.bytes_carried()
    }

    /// The best state that a majority of the coordinators is in. An absent one has no space.
    pub fn space(&self) -> Space {
        self.backpressure.space()
    }

    /// The bytes that the open batches have yet to store on each coordinator.
    pub fn space_reserved(&self) -> Footprint {
        self.backpressure.space_reserved.total()
    }

    /// The bytes that the open batches of one operator have stored, or have yet to. An abandoned
    /// batch counts for as long as a held lease keeps its data on the disk.
    pub fn space_taken_by(&self, operator: Address) -> Footprint {
        let own = self.rollups.iter().filter(|rollup| rollup.operator == operator);
        own.map(|rollup| rollup.space_taken(&self.rules)).sum()
    }

    /// Whether `signer` may prove and submit batches for `account`.
    pub fn may_work(&self, account: Address, signer: Address) -> Result<(), Refusal> {
        self.accounts.may_work(account, signer)
    }

    /// Whether it has been able to, without a break, since that `time`.
    pub fn may_work_since(&self, account: Address, signer: Address, time: LeaseTime) -> bool {
        self.accounts.may_work_since(account, signer, time)
    }

    /// What applying this consent would do.
    pub fn preview_consent(&self, signed: &Signed<Consent>) -> Result<Preview<()>, Refusal> {
        let first_answer = self.applied_consents.answer(signed);
        first_answer.map_or_else(|| self.membership.preview_consent(signed, &self.clock), Ok)
    }

    /// An account's money and settings.
    pub fn account(&self, address: Address) -> AccountView {
        self.accounts.view(address, &self.ledger, self.provers.bonded(address), &self.clock)
    }

    /// A prover, if it has ever announced itself, with the sum of its machines' slots and the best
    /// of their standings.
    pub fn prover(&self, address: Address) -> Option<ProverView> {
        Some(self.provers.find(address)?.view(&self.rollups, self.lease_time()))
    }

    /// A prover as one of its machines sees it: only that machine's slots, standing, tally and
    /// assignments. A name that has not announced itself has none of them.
    pub fn machine(&self, address: Address, name: Option<MachineName>) -> Option<ProverView> {
        Some(self.provers.find(address)?.machine_view(name, &self.rollups, self.lease_time()))
    }

    /// Whether the prover has a machine of this name.
    pub fn has_machine(&self, address: Address, name: Option<MachineName>) -> bool {
        self.provers.find(address).is_some_and(|prover| prover.index_of(name).is_some())
    }

    /// How many machines an account has stake for. Names are free, so their number says nothing.
    pub fn farm_size(&self, address: Address) -> FarmSize {
        let Some(prover) = self.provers.find(address) else { return FarmSize::default() };
        let stakes = self.ledger.amount(Pot::Stake(address)).0 / self.rules.minimum_stake.0.max(1);
        prover.farm_size(stakes)
    }

    /// How many of a rollup's batches have a job that is failing.
    pub fn failing_batches(&self, rollup: RollupName) -> usize {
        let batches = self.rollups.find(rollup).into_iter().flat_map(|it| it.batches.values());
        batches.filter(|batch| batch.record.failing.is_some()).count()
    }

    /// An offer or lease that its prover should be working on: not lapsed, expired or ended.
    pub fn assignment(&self, id: LeaseId) -> Option<Assignment> {
        let (batch, lease) = self.rollups.find_lease(id).ok()?;
        lease.takes_a_slot().then(|| lease.assignment(id, batch))
    }

    /// When a lease expires, or did, if it still takes a proof.
    pub fn expiry(&self, id: LeaseId) -> Option<LeaseTime> {
        let lease = self.rollups.find_lease(id).ok()?.1;
        lease.make_good_until().and(lease.term()).map(|term| term.expires_at)
    }

    /// One rollup.
    pub fn rollup(&self, name: RollupName) -> Option<RollupView> {
        self.rollups.find(name).ok().map(Rollup::view)
    }

    /// Every rollup, by name.
    pub fn rollups(&self) -> impl Iterator<Item = RollupView> {
        self.rollups_after(None)
    }

    /// The rollups whose names come after `name`.
    pub fn rollups_after(&self, name: Option<RollupName>) -> impl Iterator<Item = RollupView> {
        self.rollups.after(name).map(Rollup::view)
    }

    /// The deadline of a rollup's oldest batch that is not final, if it has one.
    pub fn next_deadline(&self, rollup: &RollupView) -> Option<Timestamp> {
        let oldest = self.batch_id(rollup.registration.name, rollup.next_final)?;
        Some(self.rollups.find_batch(oldest)?.record.admission.deadline)
    }

    /// The open or final batch that has this number, until it is closed.
    pub fn batch_id(&self, rollup: RollupName, sequence: Sequence) -> Option<BatchId> {
        Some(self.rollups.find(rollup).ok()?.batches.get(&sequence)?.id())
    }

    /// Whether `signer` may have been a hot key of `account`. If not, it has certainly never been revoked.
    pub fn may_have_revoked(&self, account: Address, signer: Address) -> bool {
        self.accounts.may_have_revoked(account, signer)
    }

    /// A batch's progress. Once it has been closed, only history knows it.
    pub fn batch(&self, id: BatchId) -> Option<BatchView> {
        let batch = self.rollups.find_batch(id)?;
        let is_moving = batch.record.is_open() && !self.is_behind_a_stuck_batch(id, batch.tariff);
        let time_left = is_moving.then(|| self.scheduler.time_to_final(id)).flatten();
        Some(BatchView { levels: batch.progress(), ..self.outline(batch, time_left) })
    }

    /// Whether an open batch before this one is failing, is of a proof system that is suspended, or
    /// pays less than this one's `tariff` and finds no prover.
    pub(crate) fn is_behind_a_stuck_batch(&self, id: BatchId, tariff: Tariff) -> bool {
        let earlier = self.rollups.get(id.rollup).batches.range(..id.sequence);
        let mut open = earlier.map(|(_, batch)| batch).filter(|it| it.record.is_open());
        let price = |batch: &Batch| batch.tariff.declared_price();
        let is_unproved = |batch: &Batch| !batch.is_proved(batch.tree().root());
        let cheaper =
            open.clone().filter(|it| price(it) < tariff.declared_price() && is_unproved(it));
        cheaper.min_by_key(|it| price(it)).is_some_and(|it| self.lacks_provers(it.id()))
            || open.any(|it| {
                it.record.failing.is_some() || self.governance.is_suspended(it.profile.system)
            })
    }

    /// Whether a batch is open, and no machine in service would take its jobs.
    pub fn lacks_provers(&self, id: BatchId) -> bool {
        self.rollups.find_batch(id).is_some_and(|batch| batch.record.is_open())
            && self.scheduler.time_to_final(id).is_none()
    }

    /// A batch's view without the levels. The scheduler's `time_left` is no estimate for a batch that
    /// waits for a person (for a witness, a resumption or an abandon), or for a prover that can prove it.
    pub(crate) fn outline(&self, batch: &Batch, time_left: Option<Span>) -> BatchView {
        let awaiting = batch.plan.awaiting().iter().copied().filter(|_| batch.record.is_open());
        let awaiting_witness = Vec::from_iter(awaiting);
        let is_held_up = !awaiting_witness.is_empty()
            || batch.record.failing.is_some()
            || self.panels.has_doubts(batch.id())
            || self.governance.is_suspended(batch.profile.system);
        BatchView {
            record: batch.record,
            levels: Vec::new(),
            estimate: time_left.filter(|_| !is_held_up).map(|span| self.now() + span),
            awaiting_witness,
            objection: batch.objection(),
        }
    }

    /// The attempts at a job, until its batch is closed.
    pub fn attempts(&self, job: JobId) -> Option<Attempts> {
        Some(self.rollups.find_batch(job.batch)?.attempts(job.position, self.lease_time()))
    }

    /// The same for each job of a batch, in the order of [`coppice_proof::Tree::positions`].
    pub fn tree(&self, id: BatchId) -> Option<Vec<Attempts>> {
        let batch = self.rollups.find_batch(id)?;
        Some(batch.tree().positions().map(|job| batch.attempts(job, self.lease_time())).collect())
    }

    /// Where the inputs of a job are stored, once it is ready and for as long as they are needed.
    pub fn inputs(&self, job: JobId) -> Option<Inputs> {
        self.rollups.find_batch(job.batch)?.inputs(job.position)
    }

    /// About how many bytes the prover of an open offer or lease has to fetch and to deliver.
    pub fn bytes_to_move(&self, id: LeaseId) -> Option<u64> {
        let (batch, lease) = self.rollups.find_lease(id).ok()?;
        Some(batch.bytes_to_move(lease.terms.span(id.job.position), &self.rules))
    }

    /// The jobs of an open offer or lease.
    pub fn job_span(&self, id: LeaseId) -> Option<JobSpan> {
        Some(self.rollups.find_lease(id).ok()?.1.terms.span(id.job.position))
    }

    /// The highest span in a batch of this system that is admitted now. It is zero if the system takes no spans.
    pub fn max_span_height(&self, system: SystemName) -> u8 {
        self.tariff(system).max_span_height
    }

    /// The same for a batch that has not been closed. It keeps that of its admission.
    pub fn max_span_height_of(&self, id: BatchId) -> Option<u8> {
        Some(self.rollups.find_batch(id)?.tariff.max_span_height)
    }

    /// What a batch of this system would keep, if it were admitted now.
    pub(crate) fn tariff(&self, system: SystemName) -> Tariff {
        let tariff = self.rules.tariff(system, self.span_systems.contains(&system));
        tariff.at_price(self.price(system))
    }

    /// Every blob that open work depends on. A program counts as its rollup's next batch's.
    pub fn open_blobs(&self) -> impl Iterator<Item = (BatchId, Blob)> {
        let batches = self.rollups.batches();
        let programs = self.rollups.iter().flat_map(|rollup| {
            rollup.needed_programs().map(|program| (rollup.next_batch(), program))
        });
        batches
            .flat_map(|batch| batch.needed_blobs().map(|(blob, _)| (batch.id(), blob)))
            .chain(programs)
    }

    /// The same blobs, and which coordinators keep each.
    pub fn copies_of_open_blobs(&self) -> impl Iterator<Item = (Blob, Copies)> {
        let programs = self
            .rollups
            .iter()
            .flat_map(Rollup::needed_programs)
            .map(|it| (it, Copies::Everywhere));
        self.rollups.batches().flat_map(|batch| batch.needed_blobs()).chain(programs)
    }

    /// The profile of a batch, until it is closed.
    pub fn batch_profile(&self, id: BatchId) -> Option<Profile> {
        Some(self.rollups.find_batch(id)?.profile.clone())
    }

    /// The rollup's program with this `digest`, if it is stored and still needed.
    pub fn program(&self, rollup: RollupName, digest: Digest) -> Option<Blob> {
        self.rollups.find(rollup).ok()?.needed_programs().find(|program| program.digest == digest)
    }

    /// The fleet against the load.
    pub fn headroom(&self) -> Headroom {
        let fleet = self.provers.totals();
        Headroom {
            provers: fleet.provers,
            slots: fleet.slots,
            busy_slots: fleet.busy_slots,
            waiting_jobs: self.systems.iter().map(|&it| self.scheduler.waiting_jobs(it)).sum(),
            open_batches: self.rollups.iter().map(Rollup::backlog).sum(),
        }
    }

    /// Whether this market keeps all that `earlier` has settled: its ledger entries, orders, final
    /// batches and changes of members. Any market that further commands make of `earlier` does.
    pub fn could_follow(&self, earlier: &Market) -> bool {
        let keeps_batches = |then: &Rollup| {
            self.rollups.find(then.registration.name).is_ok_and(|now| {
                now.next_final >= then.next_final && now.next_cursor >= then.next_cursor
            })
        };
        self.supply().next_serial >= earlier.supply().next_serial
            && self.membership.eras.starts_with(&earlier.membership.eras)
            && self.governance.could_follow(&earlier.governance)
            && earlier.rollups.iter().all(keeps_batches)
            && self.accounts.could_follow(&earlier.accounts)
            && self.bridge().zip(earlier.bridge()).is_none_or(|(now, then)| now.could_follow(then))
    }

    /// The ledger's totals.
    pub fn supply(&self) -> Supply {
        self.ledger.supply()
    }
}
