//! Changes of terms, and programs and witnesses, of which some are uploaded and some never come.

use std::collections::BTreeSet;

use coppice_market::*;
use coppice_proof::{Digest, Sequence, Settings};

use super::clients::{Clients, signed};
use super::mischief::{anyone, tamper};
use crate::dice::Dice;

/// One of a few, so that an upload often names what is awaited.
fn blob(dice: &mut Dice) -> Blob {
    let usual = witness(dice.below(2));
    Blob { size: dice.or_edge(usual.size, 32), ..usual }
}

fn witness(leaf: usize) -> Blob {
    Blob { digest: Digest([leaf as u8 % 2; 32]), size: 100_000 }
}

fn settings_with_program(dice: &mut Dice) -> Settings {
    Settings::with_program(blob(dice), &[]).expect("there is room for a program")
}

pub(super) fn plans(leaves: usize, dice: &mut Dice) -> LeafPlans {
    let spacing = 1 + dice.below(3);
    let witnesses = (0..leaves).map(|leaf| (leaf % spacing == 0).then(|| witness(leaf)));
    LeafPlans(witnesses.map(|witness| LeafPlan { budget: 1, witness }).collect())
}

impl Clients {
    pub(super) fn upload_every_witness(&mut self) {
        let batches = BTreeSet::from_iter(self.market().open_blobs().map(|(batch, _)| batch));
        for batch in batches {
            let operator = self.market().rollup(batch.rollup).expect("it has a blob").operator;
            for leaf in self.market().batch(batch).into_iter().flat_map(|it| it.awaiting_witness) {
                let upload =
                    Upload { target: UploadTarget::Witness(batch), blob: witness(leaf.into()) };
                let (signed, verdicts) = (signed(operator, upload), self.verdicts());
                self.referee.apply(Command::Upload(Vetted { signed, finding: (), verdicts }));
            }
        }
    }

    pub(super) fn change_terms(&mut self, dice: &mut Dice) {
        let Some(rollup) = dice.recall(&Vec::from_iter(self.market().rollups())) else { return };
        let usual = rollup.next_sequence.0 + dice.below(3) as u64;
        let terms = BatchTerms {
            system: dice.pick(&self.systems()),
            settings: if dice.one_in(2) {
                settings_with_program(dice)
            } else {
                Settings::default()
            },
            window: Span(dice.pick(&[60_000, 1, 5_000, 2_592_000_000, 0])),
            backlog_limit: dice.pick(&[3, 1, 4, 4, 0]),
        };
        let from = Sequence(dice.or_edge(usual, 8));
        let change = TermsChange { rollup: rollup.registration.name, from, terms };
        let owner = if dice.one_in(8) { anyone(dice) } else { rollup.operator };
        self.order_with_votes(owner, Instruction::SetTerms(change), dice);
    }

    /// Uploads most of what one rollup has named, whether or not that has come before.
    pub(super) fn upload_most(&mut self, dice: &mut Dice) {
        let Some(rollup) = dice.recall(&Vec::from_iter(self.market().rollups())) else { return };
        let (name, numbers) =
            (rollup.registration.name, rollup.next_final.0..rollup.next_sequence.0);
        let batches = numbers.filter_map(|number| self.market().batch_id(name, Sequence(number)));
        let targets = batches.map(UploadTarget::Witness).chain([UploadTarget::Program(name)]);
        for target in Vec::from_iter(targets).repeat(3) {
            let signed = signed(rollup.operator, Upload { target, blob: blob(dice) });
            let vetted = Vetted { signed, finding: (), verdicts: self.verdicts() };
            self.referee.apply(Command::Upload(tamper(vetted, dice)));
        }
    }
}
