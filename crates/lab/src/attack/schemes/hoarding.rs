//! Hoarding: a few farms with good records announce more slots than the whole fleet has, then
//! claim everything that they are offered and prove none of it.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

const FARMS: u32 = 4;

pub(super) struct Hoarding;

impl Scheme for Hoarding {
    fn enter(&self, arena: &mut Arena) {
        let gang = arena.gang();
        let slots = (2 * gang.count * u32::from(gang.slots)).min(4_096) as u16;
        arena.add_provers(ProverGroup { count: FARMS, slots, stake: slots.into(), ..gang });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(offer.idle())
    }
}
