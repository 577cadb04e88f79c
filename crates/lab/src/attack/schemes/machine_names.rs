//! Machine names cost no stake, and each has a record of its own and is owed a trial.
//!
//! The first four do what another scheme does, so the difference from it is what the names buy.

use super::declining::Declining;
use super::fake_progress::FakeProgress;
use super::sleepers::Sleepers;
use super::{Answer, Arena, Offer, ProverGroup, Scheme};
use crate::attack::scheme::{Names, Renames};

/// Nearly all that one account may have.
const MANY: u32 = 1_000;
const FLOODERS: u32 = 4;

pub(super) enum MachineNames {
    RenamingStallers,
    RenamingDecliners,
    RenamingSleepers,
    /// Sleepers whose next names were announced before their first miss, and so inherit none.
    Stock,
    /// A few accounts keep a thousand new names each waiting for trials, and let every offer lapse.
    Flood,
    /// Provers as slow as the fleet's slowest. They prove honestly, and take a new name after each job to be owed a trial.
    TrialFarming,
}

impl Scheme for MachineNames {
    fn enter(&self, arena: &mut Arena) {
        let (gang, slow) = (arena.gang(), arena.speed_above(0.0));
        arena.add_provers(match self {
            Self::Flood => ProverGroup { count: FLOODERS, stake: 1.0, ..gang },
            Self::TrialFarming => ProverGroup { speed: [slow; 2], ..gang },
            _ => gang,
        });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        match self {
            Self::RenamingStallers => FakeProgress.answer(offer),
            Self::RenamingDecliners | Self::Flood => Declining.answer(offer),
            Self::RenamingSleepers | Self::Stock => Sleepers.answer(offer),
            Self::TrialFarming => Answer::Take(offer.plan),
        }
    }

    fn names(&self) -> Names {
        let usual = Names { renames: Renames::AfterMiss, ..Names::default() };
        match self {
            Self::Stock => Names { in_stock: MANY, ..usual },
            Self::Flood => Names { in_service: MANY, ..usual },
            Self::TrialFarming => Names { renames: Renames::AfterEachJob, ..usual },
            _ => usual,
        }
    }
}
