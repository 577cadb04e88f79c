//! Members' words on final proofs.

use coppice_market::{Blob, BootId, Command, LeaseTime};

use super::clients::Clients;
use crate::dice::Dice;

impl Clients {
    /// Some members are silent, name other bytes, or give a verdict that is dead or soon will be.
    pub(super) fn testify_to_custody(&mut self, dice: &mut Dice) {
        for command in self.market().ideal_custody() {
            let Command::Custody(mut custody) = command else { continue };
            match dice.below(8) {
                0 | 1 => continue,
                2 => custody.final_proof = Some(Blob::of(b"other")),
                3 => custody.verdict.boot = BootId(dice.below(2) as u64),
                4 => custody.verdict.expires_at = LeaseTime(dice.edge()),
                _ => {}
            }
            self.referee.apply(Command::Custody(custody));
        }
    }
}
