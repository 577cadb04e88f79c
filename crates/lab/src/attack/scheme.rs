//! What an attack may decide. Whatever it leaves alone is done honestly.

use std::time::Duration;

use coppice_market::{FailureCause, LeaseId};
use coppice_proof::{JobId, JobSpan};

use super::arena::Arena;
pub(crate) use super::arena::is_attacker;
use crate::adversary::{Conduct, Plan};

pub(crate) trait Scheme: Sync {
    /// Adds the attacker, for both runs.
    fn enter(&self, arena: &mut Arena) {
        arena.add_provers(arena.gang());
    }

    /// Changes the attacker's habits or terms, for the hostile run.
    fn arm(&self, _arena: &mut Arena) {}

    /// What one of its provers does with an offer.
    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(offer.plan)
    }

    /// What its provers say when they give a sound job back.
    fn cause(&self) -> FailureCause {
        FailureCause::OutOfMemory
    }

    /// Whether one of its provers sits on a finished proof a moment longer.
    fn withholds(&self, _race: &Race) -> bool {
        false
    }

    /// What each of its provers does with machine names.
    fn names(&self) -> Names {
        Names::default()
    }

    /// The share of the slots that each of its provers announces which it really has.
    fn true_share_of_slots(&self) -> f64 {
        1.0
    }

    /// How many times longer a job of its rollup takes than the market was told.
    fn understatement(&self, _job: JobId) -> f64 {
        1.0
    }
}

/// One daemon's use of machine names, which cost nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Names {
    /// How many it announces with no slots while its record is still clean, to use later.
    pub(crate) in_stock: u32,
    /// How many more it announces with slots, although it is only one machine.
    pub(crate) in_service: u32,
    /// When it drops a name for the next.
    pub(crate) renames: Renames,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Renames {
    #[default]
    Never,
    /// When an offer lapses, or a lease that it will not deliver falls due.
    AfterMiss,
    /// Whenever an offer or lease ends.
    AfterEachJob,
}

/// An offer to one of the attacker's provers.
pub(crate) struct Offer {
    pub(crate) lease: LeaseId,
    /// The jobs that it covers.
    pub(crate) span: JobSpan,
    /// What the prover would do if left to its habits.
    pub(crate) plan: Plan,
    /// How long from now the lease would expire.
    pub(crate) expires_in: Duration,
    /// How long from now it falls due.
    pub(crate) due_in: Duration,
    /// The mean declared work of its row's jobs, over that of its rollup's mean leaf.
    pub(crate) size: f64,
    /// How long the newest copy in honest hands has been running.
    pub(crate) outsider: Option<Duration>,
    /// Whether this is a merge's notice, or the offer that followed one.
    pub(crate) has_notice: bool,
    /// A fresh draw between 0 and 1.
    pub(crate) chance: f64,
}

impl Offer {
    pub(super) fn level(&self) -> u8 {
        self.lease.job.position.level
    }

    /// The plan, with its proof sent so long after the work starts.
    pub(super) fn delivered_after(&self, delay: Duration) -> Plan {
        Plan { delivers_after: Some(delay.max(self.plan.proving)), ..self.plan }
    }

    /// Does no work, and gives the job back just inside this `share` of the time to due.
    pub(super) fn given_back(&self, share: f64) -> Plan {
        let round_trips = Duration::from_millis(300);
        let delay = self.due_in.mul_f64(share).saturating_sub(round_trips);
        self.idle().given_back_after(Conduct::GiveBack, delay)
    }

    /// Reports progress, and does no work at all.
    pub(super) fn idle(&self) -> Plan {
        let proving = Duration::ZERO;
        Plan {
            conduct: Conduct::Drag,
            proving,
            delivers_after: None,
            silent_after: None,
            gives_back_after: None,
        }
    }
}

pub(crate) enum Answer {
    Take(Plan),
    /// Starts at once, but sends its claim only after this long.
    TakeLate(Plan, Duration),
    /// Claims, and from then on pulls out its stake as fast as the market lets it.
    TakeAndFlee(Plan),
    /// Lets the offer lapse, and then announces itself again.
    Decline,
}

/// A job for which one of the attacker's provers has a proof ready.
pub(crate) struct Race {
    pub(crate) lease: LeaseId,
    /// How long the proof took.
    pub(crate) proving: Duration,
    /// How long the oldest copy in honest hands has been running.
    pub(crate) outsider: Option<Duration>,
}
