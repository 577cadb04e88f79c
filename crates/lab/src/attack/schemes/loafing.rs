//! Loafing: the fastest provers are kept in reserve for races, where they idle and often lose. So
//! a few of them pass for ordinary ones, to be given steady work instead.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

pub(super) struct Loafing;

impl Scheme for Loafing {
    fn enter(&self, arena: &mut Arena) {
        let gang = arena.gang();
        let speed = [1.1 * gang.speed[0]; 2];
        arena.add_provers(ProverGroup { count: gang.count.div_ceil(5), speed, ..gang });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(offer.delivered_after(offer.plan.proving.mul_f64(1.2)))
    }
}
