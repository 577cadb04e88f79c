//! Withdrawing ahead of a slash. New provers get the longest leases, which outlast the unbonding
//! delay. Each asks for its stake back as it claims, and sends a forgery just before expiry.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

pub(super) struct Absconding;

impl Scheme for Absconding {
    fn enter(&self, arena: &mut Arena) {
        arena.add_provers(ProverGroup {
            stake: 1.0,
            slots: 1,
            join: arena.start(),
            ..arena.gang()
        });
    }

    fn arm(&self, arena: &mut Arena) {
        arena.change_provers(|group| group.forge = 1.0);
    }

    fn answer(&self, offer: &Offer) -> Answer {
        Answer::TakeAndFlee(offer.delivered_after(offer.expires_in.mul_f64(0.99)))
    }
}
