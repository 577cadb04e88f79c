//! Questions that change nothing.

use std::collections::BTreeSet;

use coppice_proof::{Address, BatchId, JobId, MachineName, RollupName, Sequence};

use crate::batch::Batch;
use crate::lease::Phase;
use crate::provers::Prover;
use crate::rollup::Rollup;
use crate::{
    AccountView, Assignment, BatchView, Blob, CoordinatorView, FarmSize, Headroom, Inputs, LeaseId,
    LeaseTime, LevelProgress, Market, Membership, Pot, ProverView, Refusal, RollupView, Rules,
    Span, Supply, Timestamp, WaitingBond,
};

impl Market {
    /// The network's constants.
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

    pub(crate) fn check_enrolled(&self, address: Address) -> Result<CoordinatorView, Refusal> {
        self.coordinator(address).ok_or(Refusal::NotCoordinator(address))
    }

    /// An account's money and settings.
    pub fn account(&self, address: Address) -> AccountView {
        let account = self.account_state(address);
        AccountView {
            next_nonce: account.next_nonce,
            balance: self.ledger.amount(Pot::Balance(address)),
            stake: self.ledger.amount(Pot::Stake(address)),
            bonded: self.provers.bonded(address),
            unbonding: self.ledger.amount(Pot::Unbonding(address)),
            withdrawable_at: self.clock.date(account.withdrawable_at, account.withdrawable_date),
            hot_key: account.hot_key,
        }
    }

    /// A prover, if it has ever announced itself, with the sum of its machines' slots and the best
    /// of their standings.
    pub fn prover(&self, address: Address) -> Option<ProverView> {
        let prover = self.provers.find(address)?;
        Some(self.view_of(prover, &Vec::from_iter(prover.indexes())))
    }

    /// A prover as one of its machines sees it: only that machine's slots, standing, tally and
    /// assignments. A name that has not announced itself has none of them.
    pub fn machine(&self, address: Address, name: Option<MachineName>) -> Option<ProverView> {
        let prover = self.provers.find(address)?;
        let index = prover.index_of(name);
        let machine = index.map(|index| prover.machine(index));
        let (tally, instance) = machine.map(|it| (it.tally, it.instance)).unwrap_or_default();
        Some(ProverView { tally, instance, ..self.view_of(prover, index.as_slice()) })
    }

    /// Whether the prover has a machine of this name.
    pub fn has_machine(&self, address: Address, name: Option<MachineName>) -> bool {
        self.provers.find(address).is_some_and(|prover| prover.index_of(name).is_some())
    }

    /// How many machines an account has stake for. Names are free, so their number says nothing.
    pub fn farm_size(&self, address: Address) -> FarmSize {
        let Some(prover) = self.provers.find(address) else { return FarmSize::default() };
        let stakes = self.ledger.amount(Pot::Stake(address)).0 / self.rules.minimum_stake.0.max(1);
        FarmSize {
            staked_machines: stakes.min(prover.machines.len() as u64) as usize,
            bonded_machines: prover.bonds.len().min(prover.machines.len()),
        }
    }

    fn view_of(&self, prover: &Prover, indexes: &[u16]) -> ProverView {
        let machines = || indexes.iter().map(|&index| prover.machine(index));
        let is_own = |id: &&LeaseId| {
            self.find_lease(**id).is_ok_and(|it| indexes.binary_search(&it.1.machine).is_ok())
        };
        let bonds = || prover.bonds.iter().filter(is_own).copied();
        let serials = machines().map(|machine| machine.announced.0).chain(prover.replaced_serial);
        ProverView {
            announcement_serial: serials.max().unwrap_or(0),
            slots: machines().map(|machine| machine.slots).sum(),
            systems: Vec::from_iter(BTreeSet::from_iter(machines().flat_map(|it| it.systems()))),
            standing: prover.best_standing(indexes.iter().copied()),
            tally: prover.tally,
            assignments: bonds().filter_map(|id| self.assignment(id)).collect(),
            waiting_bonds: bonds().filter_map(|id| self.waiting_bond(id)).collect(),
            instance: 0,
        }
    }

    /// How many of a rollup's batches have a job that is failing.
    pub fn failing_batches(&self, rollup: RollupName) -> usize {
        let batches = self.rollups.find(rollup).into_iter().flat_map(|it| it.batches.values());
        batches.filter(|batch| batch.record.failing.is_some()).count()
    }

    fn waiting_bond(&self, id: LeaseId) -> Option<WaitingBond> {
        let (_, lease) = self.find_lease(id).ok()?;
        let is_waiting = matches!(lease.phase, Phase::GivenBack { .. });
        is_waiting.then_some(WaitingBond { lease: id, bond: lease.bond })
    }

    /// An offer or lease that its prover should be working on: not lapsed, expired or ended.
    pub fn assignment(&self, id: LeaseId) -> Option<Assignment> {
        let (batch, lease) = self.find_lease(id).ok()?;
        lease.phase.takes_a_slot().then(|| lease.assignment(id, batch))
    }

    /// Whether a lease has expired, and has neither been slashed nor saved yet.
    pub fn awaits_slash(&self, id: LeaseId) -> bool {
        self.find_lease(id).is_ok_and(|(_, lease)| matches!(lease.phase, Phase::Expired(_)))
    }

    /// One rollup.
    pub fn rollup(&self, name: RollupName) -> Option<RollupView> {
        self.rollups.find(name).ok().map(rollup_view)
    }

    /// Every rollup, by name.
    pub fn rollups(&self) -> impl Iterator<Item = RollupView> {
        self.rollups.iter().map(rollup_view)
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

    /// A batch's progress. Once it has been closed, only history knows it.
    pub fn batch(&self, id: BatchId) -> Option<BatchView> {
        let batch = self.rollups.find_batch(id)?;
        let time_left = batch.record.is_open().then(|| self.scheduler.time_to_final(id)).flatten();
        let estimate = time_left.map(|span| self.now() + span);
        Some(BatchView { record: batch.record, levels: progress(batch), estimate })
    }

    /// Where the inputs of a job are stored, once it is ready and for as long as they are needed.
    pub fn inputs(&self, job: JobId) -> Option<Inputs> {
        self.rollups.find_batch(job.batch)?.inputs(job.position)
    }

    /// About how many bytes the prover of an open job has to fetch and to deliver.
    pub fn bytes_to_move(&self, job: JobId) -> Option<u64> {
        let batch = self.rollups.find_batch(job.batch)?;
        batch.is_ready(job.position).then(|| batch.bytes_to_move(job.position))
    }

    /// Every blob that open work depends on.
    pub fn open_blobs(&self) -> impl Iterator<Item = (BatchId, Blob)> {
        let batches = self.rollups.batches();
        batches.flat_map(|batch| batch.needed_blobs().map(|blob| (batch.id(), blob)))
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
        let mut accounts = earlier.accounts.iter();
        self.supply().next_serial >= earlier.supply().next_serial
            && self.membership.eras.starts_with(&earlier.membership.eras)
            && earlier.rollups.iter().all(keeps_batches)
            && accounts.all(|(it, then)| self.account_state(*it).next_nonce >= then.next_nonce)
    }

    /// The ledger's totals.
    pub fn supply(&self) -> Supply {
        self.ledger.supply()
    }
}

fn rollup_view(rollup: &Rollup) -> RollupView {
    RollupView {
        registration: rollup.registration.clone(),
        operator: rollup.operator,
        next_sequence: rollup.next_sequence,
        next_final: rollup.next_final,
        state: rollup.state,
        next_cursor: rollup.next_cursor,
        epoch: rollup.epoch,
    }
}

fn progress(batch: &Batch) -> Vec<LevelProgress> {
    let mut levels = vec![LevelProgress::default(); usize::from(batch.depth().get()) + 1];
    for position in batch.depth().positions() {
        let level = &mut levels[usize::from(position.level)];
        level.jobs += 1;
        if batch.proof(position).is_some() {
            level.proved += 1;
        } else if batch.contest(position).is_some_and(|contest| contest.active().next().is_some()) {
            level.leased += 1;
        }
    }
    levels
}
