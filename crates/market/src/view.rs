//! What readers are told about the market's present state.

use std::ops::Range;

use coppice_proof::{
    Address, BatchId, Capabilities, Declaration, Epoch, Profile, ProofId, Sequence, State,
    SystemName, Task, Work,
};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, Assignment, BatchRecord, BatchTerms, Blob, BootId, LeafPlan, LeaseId, LeaseTime,
    MonotonicTime, ObjectionSummary, Registration, Rewind, TermsVersion, Timestamp, Workload,
};

/// An account's money. An account that was never used has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountView {
    /// The nonce that its next order must carry.
    pub next_nonce: u64,
    /// What it may spend.
    pub balance: Amount,
    /// Its stake, bonds included.
    pub stake: Amount,
    /// The part of its stake that offers and leases have locked.
    pub bonded: Amount,
    /// Stake on its way out.
    pub unbonding: Amount,
    /// When that may be withdrawn. The delay runs on the lease clock, so an outage puts this off.
    pub withdrawable_at: Timestamp,
    /// The oldest of the keys that may work for it.
    pub hot_key: Option<Address>,
    /// The others.
    pub other_hot_keys: OtherHotKeys,
}

/// The most hot keys that an account may have at once.
pub const MAX_HOT_KEYS: usize = 8;

impl AccountView {
    /// Every key that may work for it, oldest first.
    pub fn hot_keys(&self) -> Vec<Address> {
        self.hot_key.into_iter().chain(Vec::from(self.other_hot_keys)).collect()
    }
}

/// An account's hot keys after its oldest, as a list that is `Copy`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Address>", into = "Vec<Address>")]
pub struct OtherHotKeys([Option<Address>; MAX_HOT_KEYS - 1]);

/// Keys beyond the limit are left out. Only a later release could give those.
impl From<Vec<Address>> for OtherHotKeys {
    fn from(keys: Vec<Address>) -> Self {
        Self(std::array::from_fn(|index| keys.get(index).copied()))
    }
}

impl From<OtherHotKeys> for Vec<Address> {
    fn from(OtherHotKeys(keys): OtherHotKeys) -> Self {
        keys.into_iter().flatten().collect()
    }
}

/// A prover that has announced itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProverView {
    /// The serial of its latest announcement.
    pub announcement_serial: u64,
    /// How many jobs it can hold.
    pub slots: u32,
    /// The proof systems that it runs.
    pub systems: Vec<SystemName>,
    /// Why it is or is not getting offers.
    pub standing: Standing,
    /// What it has done so far.
    pub tally: Tally,
    /// Its open offers and leases.
    pub assignments: Vec<Assignment>,
    /// The leases that it gave back late, and that have not ended.
    pub waiting_bonds: Vec<WaitingBond>,
    /// The leases that have expired, and whose slashes have not settled.
    pub expired_bonds: Vec<WaitingBond>,
    /// Those of both kinds whose bonds a valid proof can still save.
    pub owed: Vec<OwedLease>,
    /// The offers that have lapsed, and that a late claim may yet make into leases.
    pub lapsed_offers: Vec<WaitingBond>,
    /// In the view of one machine, the process that announced it last. Otherwise zero.
    pub instance: u64,
    /// Those that the network knows, and has from none of these machines.
    #[serde(skip)]
    pub unannounced_capabilities: Capabilities,
}

/// The size of a prover, by which gateways scale their limits for one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarmSize {
    /// How many of its machines could each have been a prover, had the stake been divided.
    pub staked_machines: usize,
    /// At most so many of its machines have a bond locked.
    pub bonded_machines: usize,
}

/// The bond of an offer or lease that nobody works on, and that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingBond {
    /// Its lease.
    pub lease: LeaseId,
    /// What may be slashed.
    pub bond: Amount,
}

/// A lease that has expired or was given back late, and that its prover can still make good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwedLease {
    /// What to prove.
    pub assignment: Assignment,
    /// A valid proof saves the bond if a majority has it before this. It falls if the batch goes late.
    pub make_good_until: LeaseTime,
}

/// Whether a prover can be offered a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Standing {
    /// It has a free slot.
    Ready,
    /// Every slot is taken.
    Busy,
    /// It announced no slots.
    Stopped,
    /// It let an offer lapse. Announcing again, or claiming that offer, lifts the pause.
    Paused,
    /// Its free stake would not cover another bond.
    ShortOfStake,
    /// One from a later version, as a client sees it. The market never makes it.
    Unknown,
}

/// A prover's lifetime totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Leases won. A span is one.
    pub won: u64,
    /// Leases that expired.
    pub expired: u64,
    /// Bad proofs.
    pub forged: u64,
    /// All its rewards.
    pub rewards: Amount,
    /// All its slashes.
    pub slashed: Amount,
    /// What it has lost, and not earned back since.
    pub deficit: Amount,
}

/// A registered rollup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollupView {
    /// Its terms as it registered them. [`RollupView::next_terms`] are those in force.
    pub registration: Registration,
    /// The account that submits and pays.
    pub operator: Address,
    /// The number that its next batch must carry.
    pub next_sequence: Sequence,
    /// Every batch before this one is final, and no other.
    pub next_final: Sequence,
    /// The state after its latest batch that is open or final.
    pub state: State,
    /// The cursor that its next event will carry.
    pub next_cursor: u64,
    /// How many times its operator has abandoned batches. Its next batch must name this.
    pub epoch: Epoch,
    /// What its backend has declared, if it has declared anything.
    pub declaration: Option<Declaration>,
    /// The terms of its open and future batches, oldest first. Empty if it has no program, and has
    /// never changed its terms.
    pub versions: Vec<TermsVersion>,
    /// The account to which its operator has offered it.
    pub offered_to: Option<Address>,
    /// What has been abandoned since its last admission. Nothing in its first epoch, or if that
    /// admission came before release 0.3. Only the abandoned batches can tell then.
    pub undone: Option<Undone>,
    /// No batch that became final after this time was late. Nothing from a coordinator before release 0.3.
    pub on_time_since: Option<Timestamp>,
    /// The work of the mean leaf of its latest batch that is open or final. Nothing before release 0.5.
    pub latest_leaf_work: Option<Work>,
    /// That of a merge in that batch.
    pub latest_merge_work: Option<Work>,
}

/// What a rollup's abandons have undone since its last admission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    /// The latest rewind among the abandoned batches.
    pub rewind: Option<Rewind>,
}

impl RollupView {
    /// The profile of its next batch, if that has the registered tree.
    pub fn next_profile(&self) -> Profile {
        self.next_terms().profile(self.registration.profile.depth)
    }

    /// The terms of its next batch.
    pub fn next_terms(&self) -> BatchTerms {
        self.registration.terms_of_batch(&self.versions, self.next_sequence)
    }

    /// The name that its next batch must have.
    pub fn next_batch(&self) -> BatchId {
        BatchId { rollup: self.registration.name, sequence: self.next_sequence, epoch: self.epoch }
    }
}

/// A batch's progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchView {
    /// The batch.
    pub record: BatchRecord,
    /// One entry for each level, from the leaves up.
    pub levels: Vec<LevelProgress>,
    /// When it should be final. Nothing unless it is open, or while it lacks provers or witnesses.
    pub estimate: Option<Timestamp>,
    /// The leaves of an open batch whose witnesses its operator has yet to upload.
    pub awaiting_witness: Vec<u16>,
    /// Why provers say that a leaf cannot be proved, while the batch is open.
    pub objection: Option<ObjectionSummary>,
}

impl BatchView {
    /// The view of a batch that is final.
    pub fn of_final(record: BatchRecord) -> Self {
        let tree = record.admission.tree;
        let widths = (0..=tree.depth().get()).map(|level| tree.width(level));
        let levels = widths.map(|jobs| LevelProgress { jobs, leased: 0, proved: jobs }).collect();
        Self { record, levels, estimate: None, awaiting_witness: Vec::new(), objection: None }
    }

    /// Whether it is open, and is late, is expected after its deadline, or has no estimate.
    pub fn is_at_risk(&self) -> bool {
        let is_in_time = self.estimate.is_some_and(|it| it <= self.record.admission.deadline);
        self.record.is_open() && (self.record.late || !is_in_time)
    }
}

/// How far one level of a tree has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelProgress {
    /// Jobs at this level.
    pub jobs: u16,
    /// Those that some prover is working on.
    pub leased: u16,
    /// Those with an accepted proof.
    pub proved: u16,
}

/// The fleet against the load. Deadlines are promised up to three quarters of honest capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// Provers that hold a job or could be offered one.
    pub provers: u64,
    /// Their slots.
    pub slots: u64,
    /// The slots that are taken.
    pub busy_slots: u64,
    /// Jobs that could start now and are waiting for a prover.
    pub waiting_jobs: u64,
    /// Batches accepted and not yet final.
    pub open_batches: u64,
}

/// The ledger's totals. Conservation means that `minted` equals the sum of the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supply {
    /// The serial that the next entry will carry.
    pub next_serial: u64,
    /// All money ever made.
    pub minted: Amount,
    /// What accounts hold as balance, stake and unbonding stake.
    pub held: Amount,
    /// What open batches hold.
    pub escrowed: Amount,
    /// What was destroyed.
    pub burnt: Amount,
    /// What has left by the bridge.
    pub cashed_out: Amount,
}

impl std::fmt::Display for Supply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Supply { minted, held, escrowed, burnt, cashed_out, .. } = *self;
        write!(f, "{minted} = {held} held + {escrowed} in escrow + {burnt} burnt")?;
        if cashed_out > Amount::ZERO { write!(f, " + {cashed_out} cashed out") } else { Ok(()) }
    }
}

/// What the market knows of a coordinator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorView {
    /// The boot of its latest reading. Only verdicts from this boot count.
    pub boot: Option<BootId>,
    /// The serial that its next reading must carry.
    pub next_serial: u64,
    /// Its wall clock in its latest reading.
    pub time: Timestamp,
    /// How far that was ahead of the market's time, in milliseconds. Negative if it was behind.
    pub skew_ms: i64,
    /// Its monotonic clock then.
    pub monotonic: MonotonicTime,
    /// How its vetting stood then.
    pub workload: Workload,
}

/// Where a job's inputs are stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Inputs {
    /// A leaf proves part of its batch's data.
    Leaf {
        /// The whole batch.
        data: Blob,
        /// The leaf's bytes within it.
        range: Range<usize>,
        /// Its budget and its witness, if the batch has a plan.
        plan: Option<LeafPlan>,
    },
    /// A merge joins two accepted proofs, the left one first.
    Merge(Box<[Child; 2]>),
}

/// An accepted proof, with what is needed to check it again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Child {
    /// What it proves.
    pub task: Task,
    /// Its id.
    pub id: ProofId,
    /// Its bytes.
    pub blob: Blob,
}
