//! Loafing: the fastest provers are kept in reserve for races, where they idle and often lose. The
//! worst place is at the back of the reserve, so a few provers that belong there run just slowly
//! enough to be given steady work instead.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

const BACK_OF_THE_RESERVE: f64 = 0.92;

pub(super) struct Loafing;

impl Scheme for Loafing {
    fn enter(&self, arena: &mut Arena) {
        let (gang, speed) = (arena.gang(), [arena.speed_above(BACK_OF_THE_RESERVE); 2]);
        arena.add_provers(ProverGroup { count: gang.count.div_ceil(5), speed, ..gang });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(offer.delivered_after(offer.plan.proving.mul_f64(1.06)))
    }
}
