//! How the rules and the proof systems change: by *amendments* to which a majority of the coordinators
//! has consented.
//!
//! ```text
//!  consents ── a majority ─▶ pending ── its notice period ─▶ in force
//!                               └─ a later amendment ──────▶ cancelled
//! ```
//!
//! The notice period is longer than a prover needs to leave with its stake. Only an amendment that can
//! cost nobody money has none: one that suspends a proof system, or cancels the pending amendments.
//!
//! Every amendment is kept, with its signed consents and its place in the ledger. So the genesis file
//! and the amendments give the rules at any entry.
//!
//! `consent` counts the consents, `check` refuses what makes no sense, `numbers` names the rules, and
//! `enact` brings an amendment into force.

mod check;
mod consent;
mod enact;
mod numbers;
mod ranges;

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_proof::{Address, Digest, StandIn, SystemName};
use serde::{Deserialize, Serialize};

pub use self::numbers::RuleValue;
use crate::{LeaseTime, Market, Timestamp};

/// Changes that come into force together, as the coordinators are asked to consent to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// Counts the agreed amendments from 1, so that a consent can be used only once.
    pub serial: u64,
    /// They apply in this order.
    pub changes: Vec<Change>,
}

/// One part of an [`Amendment`].
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Gives a fee, a limit or a number of the scheduler a new value.
    #[display("set {} to {}", _0.name, _0.value)]
    Set(RuleValue),
    /// Adds a proof system, under a name that the network has never had.
    #[display("add {}, with the identity {}", _0.name, _0.identity)]
    AddSystem(NewSystem),
    /// Closes a proof system to new rollups and new batches, for good. Its open batches finish.
    #[display("retire {_0}")]
    RetireSystem(SystemName),
    /// Stops a proof system: its leases are excused, its open batches wait, and it takes no new ones.
    /// It cancels a pending amendment that would resume the system, and the later ones.
    #[display("suspend {_0}")]
    SuspendSystem(SystemName),
    /// Ends a suspension.
    #[display("resume {_0}")]
    ResumeSystem(SystemName),
    /// Cancels every pending amendment. Each was checked against those before it, so none goes alone.
    #[display("cancel the pending amendments")]
    CancelPending,
}

/// A proof system whose backend is a program, pinned as a genesis file would pin it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewSystem {
    /// A name always means the same verifying keys.
    pub name: SystemName,
    /// See [`ProofSystem::identity`](coppice_proof::ProofSystem::identity).
    pub identity: Digest,
    /// See [`ProofSystem::seal_bytes`](coppice_proof::ProofSystem::seal_bytes).
    pub seal_bytes: u32,
}

/// A coordinator's vote for an amendment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AmendmentConsent {
    /// What it consents to.
    pub amendment: Amendment,
    /// A time that the lease clock has reached. The signer's later consents replace this one.
    pub signed_at: LeaseTime,
}

/// One member's consent to an amendment, waiting for those of a majority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AmendmentPledge {
    /// Who gave it.
    pub coordinator: Address,
    /// What they signed.
    pub consent: AmendmentConsent,
    /// The signed request.
    pub envelope: Bytes,
}

/// An amendment that a majority consented to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgreedAmendment {
    /// What was agreed.
    pub amendment: Amendment,
    /// The serial of the era whose members consented.
    pub era: u64,
    /// Their signed consents, as they arrived.
    pub consents: Vec<Bytes>,
    /// When the last of those came.
    pub agreed_at: LeaseTime,
    /// When the notice period ends.
    pub due_at: LeaseTime,
    /// What has become of it.
    pub status: AmendmentStatus,
}

/// What has become of an [`AgreedAmendment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AmendmentStatus {
    /// Its notice period has not ended.
    Pending,
    /// It has come into force.
    InForce {
        /// When it did.
        since: Timestamp,
        /// The serial of the first ledger entry that it governs.
        first_entry: u64,
    },
    /// It was cancelled while it was pending.
    Cancelled,
}

/// The rules in force, and every amendment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Rulebook {
    /// The lease clock, on which notice periods run.
    pub lease_time: LeaseTime,
    /// Every rule that an amendment can set.
    pub rules: Vec<RuleValue>,
    /// Every proof system that the network has ever had.
    pub systems: Vec<SystemStatus>,
    /// In the order of their serials.
    pub amendments: Vec<AgreedAmendment>,
    /// At most one for each member.
    pub pledges: Vec<AmendmentPledge>,
}

/// Whether a proof system takes work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SystemStatus {
    /// Its name.
    pub name: SystemName,
    /// See [`Change::RetireSystem`].
    pub is_retired: bool,
    /// See [`Change::SuspendSystem`].
    pub is_suspended: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Governance {
    amendments: Vec<AgreedAmendment>,
    pledges: Vec<AmendmentPledge>,
    retired: BTreeSet<SystemName>,
    suspended: BTreeSet<SystemName>,
}

impl Change {
    /// Whether it applies at once. It then costs nobody money, and a later amendment can undo it.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Change::SuspendSystem(_) | Change::CancelPending)
    }
}

impl AgreedAmendment {
    /// The serial of the first ledger entry that it governs, if it has come into force.
    pub fn first_entry(&self) -> Option<u64> {
        match self.status {
            AmendmentStatus::InForce { first_entry, .. } => Some(first_entry),
            AmendmentStatus::Pending | AmendmentStatus::Cancelled => None,
        }
    }

    /// Its changes if it has come into force, and otherwise none.
    pub fn changes_in_force(&self) -> &[Change] {
        self.first_entry().map_or(&[], |_| &self.amendment.changes)
    }
}

impl NewSystem {
    /// See [`Genesis::span_systems`](crate::Genesis::span_systems).
    fn takes_spans(&self) -> bool {
        self.seal_bytes == 0
    }

    /// The proof systems that these `amendments` have added so far.
    pub fn added_by(amendments: &[AgreedAmendment]) -> Vec<NewSystem> {
        let changes = amendments.iter().flat_map(AgreedAmendment::changes_in_force);
        let added = |change: &Change| match change {
            Change::AddSystem(system) => Some(*system),
            _ => None,
        };
        changes.filter_map(added).collect()
    }
}

impl Rulebook {
    /// The stand-in for a new rollup: the recursive one, unless the network would refuse that.
    pub fn preferred_stand_in(&self) -> SystemName {
        let name = StandIn::recursive_name();
        let has_spans = self.rules.iter().any(|it| it.name == "max_span_height" && it.value > 0);
        let is_open = |it: &SystemStatus| it.name == name && !it.is_retired && !it.is_suspended;
        if has_spans && self.systems.iter().any(is_open) { name } else { StandIn::plain_name() }
    }

    /// The amendment that would make these `changes` next.
    pub fn propose(&self, changes: Vec<Change>) -> Amendment {
        Amendment { serial: self.amendments.len() as u64 + 1, changes }
    }
}

impl Governance {
    pub(crate) fn is_suspended(&self, system: SystemName) -> bool {
        self.suspended.contains(&system)
    }

    /// Oldest first, which is also the order in which they are due.
    fn pending(&self) -> impl Iterator<Item = &AgreedAmendment> {
        self.amendments.iter().filter(|it| it.status == AmendmentStatus::Pending)
    }

    /// Whether every amendment that `earlier` has agreed is agreed here too.
    pub(crate) fn could_follow(&self, earlier: &Governance) -> bool {
        let own = self.amendments.iter().take(earlier.amendments.len());
        own.map(|it| &it.amendment).eq(earlier.amendments.iter().map(|it| &it.amendment))
    }
}

impl Market {
    /// Every amendment that a majority has agreed to, oldest first.
    pub fn amendments(&self) -> &[AgreedAmendment] {
        &self.governance.amendments
    }

    /// Whether the members have suspended this proof system.
    pub fn is_suspended(&self, system: SystemName) -> bool {
        self.governance.is_suspended(system)
    }

    /// The rules in force, and every amendment.
    pub fn rulebook(&self) -> Rulebook {
        let status = |&name| SystemStatus {
            name,
            is_retired: self.governance.retired.contains(&name),
            is_suspended: self.governance.is_suspended(name),
        };
        let pledges = self.governance.pledges.iter().filter(|it| self.still_counts(it));
        Rulebook {
            lease_time: self.lease_time(),
            rules: self.rules.values(),
            systems: self.systems.iter().map(status).collect(),
            amendments: self.governance.amendments.clone(),
            pledges: pledges.cloned().collect(),
        }
    }
}
