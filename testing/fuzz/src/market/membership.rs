//! Moves that change who the coordinators are, in the middle of everything else.

use coppice_market::{Command, Consent, Endorsement, LeaseTime, Readiness, Stage, Timestamp};

use super::clients::{Clients, signed};
use super::genesis::coordinator;
use crate::dice::Dice;

impl Clients {
    pub(super) fn consent_to_a_change(&mut self, dice: &mut Dice) {
        let membership = self.market().membership();
        let mut members = membership.present().members.clone();
        members.drain(..dice.below(3).min(members.len()));
        members.extend((0..dice.below(3)).map(|_| coordinator(dice.below(16))));
        let mut proposal = membership.propose(members);
        proposal.serial = dice.or_edge(proposal.serial, 16);
        for signer in self.most_coordinators(dice) {
            let signed_at = Timestamp(dice.or_edge(self.market().now().0, 16));
            let lease_time = LeaseTime(dice.or_edge(self.market().lease_time().0, 16));
            let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
            self.referee.apply(Command::Consent(self.limit(signed(signer, consent), dice)));
        }
    }

    pub(super) fn report_readiness(&mut self, dice: &mut Dice) {
        let membership = self.market().membership();
        let (serial, stage) = (membership.latest().serial, membership.stage());
        let proposal = membership.latest().digest();
        for stage in [Stage::Learning, Stage::Joint] {
            for coordinator in self.most_coordinators(dice) {
                let word = Endorsement { coordinator, stage, signature: Default::default() };
                self.referee.apply(Command::Endorse(proposal, word));
            }
        }
        for coordinator in self.most_coordinators(dice) {
            let time = LeaseTime(dice.or_edge(self.market().lease_time().0, 16));
            let stage = stage.unwrap_or(Stage::Joint);
            self.referee.apply(Command::Ready(Readiness { coordinator, serial, stage, time }));
        }
    }

    pub(super) fn most_coordinators(&self, dice: &mut Dice) -> Vec<coppice_proof::Address> {
        self.coordinators().into_iter().filter(|_| !dice.one_in(6)).collect()
    }
}
