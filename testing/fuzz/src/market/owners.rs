//! The move by which a rollup changes its operator.

use coppice_market::{Command, Instruction};

use super::clients::Clients;
use super::mischief::anyone;
use crate::dice::Dice;

impl Clients {
    pub(super) fn hand_over_a_rollup(&mut self, dice: &mut Dice) {
        let Some(view) = dice.recall(&Vec::from_iter(self.market().rollups())) else { return };
        let (rollup, to) = (view.registration.name, anyone(dice));
        let offer = Instruction::OfferRollup { rollup, to: Some(to) };
        for (usual, instruction) in
            [(view.operator, offer), (to, Instruction::AcceptRollup(rollup))]
        {
            let account = if dice.one_in(8) { anyone(dice) } else { usual };
            self.referee.apply(Command::Order(self.order(account, instruction)));
        }
        let operator = self.market().rollup(rollup).map(|it| it.operator);
        assert!([Some(view.operator), Some(to), view.offered_to].contains(&operator));
    }
}
