//! Premiums pay back the work that a machine loses in races, and the market cannot see whether any
//! was done. These provers claim a race, report progress, do nothing, and hope to be cancelled.
//! They are just fast enough to get many races, and lose most.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

const SLOWEST_RACER: f64 = 0.92;
/// An honest copy should win if it is ahead by this share of the proving time, and not overdue.
const LEAD: f64 = 0.15;

pub(super) enum FreeRiding {
    EveryRace,
    /// Only those that it would lose anyway.
    LostRaces,
}

impl Scheme for FreeRiding {
    fn enter(&self, arena: &mut Arena) {
        let (gang, speed) = (arena.gang(), [arena.speed_above(SLOWEST_RACER); 2]);
        arena.add_provers(ProverGroup { count: gang.count.div_ceil(5), speed, ..gang });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        let lead = offer.outsider.map(|it| it.div_duration_f64(offer.plan.proving));
        let idles = match self {
            Self::EveryRace => lead.is_some(),
            Self::LostRaces => lead.is_some_and(|lead| (LEAD..1.0).contains(&lead)),
        };
        Answer::Take(if idles { offer.idle() } else { offer.plan })
    }
}
