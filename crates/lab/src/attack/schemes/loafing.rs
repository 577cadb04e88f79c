//! Loafing: the fastest provers get the races, which they often lose. A few provers that are just
//! fast enough for races run slowly enough to be given steady work instead.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

const SLOWEST_RACER: f64 = 0.92;

pub(super) struct Loafing;

impl Scheme for Loafing {
    fn enter(&self, arena: &mut Arena) {
        let (gang, speed) = (arena.gang(), [arena.speed_above(SLOWEST_RACER); 2]);
        arena.add_provers(ProverGroup { count: gang.count.div_ceil(5), speed, ..gang });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(offer.delivered_after(offer.plan.proving.mul_f64(1.06)))
    }
}
