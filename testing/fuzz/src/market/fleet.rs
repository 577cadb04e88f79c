//! Moves of a mixed fleet, whose machines differ in speed, capabilities and conditions.

use coppice_market::*;
use coppice_proof::{Address, Capabilities, Work};

use super::clients::{Clients, signed};
use super::genesis::{ACCOUNTS, account};
use super::mischief::anyone;
use crate::dice::Dice;

/// A fleet at work looks at its leases this often.
const STEP: Span = Span(250);

/// How long the prover takes for the job. Paces differ by far more than the scheduler's `far_slower`.
fn time_for(job: &Assignment) -> Span {
    let percent = [5, 100, 100, 300][usize::from(job.prover().0[0] % 4)];
    Span(job.work.0).scaled(percent, 100)
}

impl Clients {
    pub(super) fn set_conditions(&mut self, dice: &mut Dice) {
        let (prover, price) = (a_prover(dice), self.market().rules().price);
        let names = self.market().rollups().map(|rollup| rollup.registration.name);
        let conditions = Conditions {
            min_price: price.scaled(dice.pick(&[0, 1, 2, 4]), 2),
            refused_rollups: names.filter(|_| dice.one_in(2)).collect(),
        };
        let capabilities = Capabilities::ALL.only_if(!dice.one_in(4));
        let said = Announcement { conditions, capabilities, ..self.announcement(prover, 2) };
        self.referee.apply(Command::Announce(signed(prover, said)));
    }

    /// Each rollup sends a sound batch, and for a while every machine works at its own pace. One prover
    /// may be frozen meanwhile: it lets its offers lapse, and announces itself again as it was.
    pub(super) fn work(&mut self, dice: &mut Dice) {
        for rollup in Vec::from_iter(self.market().rollups()) {
            self.referee
                .apply(Command::Submit(self.submission(rollup, [Work(4_000), Work(1_000)])));
        }
        let frozen = dice.one_in(2).then(|| a_prover(dice));
        for _ in 0..dice.pick(&[8, 24, 40]) {
            for job in self.assignments().iter().filter(|job| Some(job.prover()) != frozen) {
                if job.offered_at + time_for(job) <= self.market().lease_time() {
                    self.prove(job);
                } else if job.expires_at.is_none() {
                    self.claim(job);
                }
            }
            self.tick(STEP);
            self.wake_the_paused();
        }
    }

    fn wake_the_paused(&mut self) {
        for prover in (0..ACCOUNTS).map(account) {
            if self.market().prover(prover).is_some_and(|it| it.standing == Standing::Paused)
                && let Some(said) = self.referee.idleness.announced(prover)
            {
                let said = Announcement { serial: self.announcement(prover, 0).serial, ..said };
                self.referee.apply(Command::Announce(signed(prover, said)));
            }
        }
    }
}

/// Mostly one of the first, which are there from the start. The very first is fast.
fn a_prover(dice: &mut Dice) -> Address {
    if dice.one_in(4) { anyone(dice) } else { account(dice.pick(&[0, 0, 1, 2])) }
}
