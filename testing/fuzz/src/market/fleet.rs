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
        self.announce_conditions(a_prover(dice), dice);
    }

    fn announce_conditions(&mut self, prover: Address, dice: &mut Dice) {
        let price = self.market().rules().price;
        let names = self.market().rollups().map(|rollup| rollup.registration.name);
        let conditions = Conditions {
            min_price: price.scaled(dice.pick(&[0, 1, 2, 3, 4]), 2),
            refused_rollups: names.filter(|_| dice.one_in(2)).collect(),
        };
        let capabilities = Capabilities::ALL.only_if(!dice.one_in(4));
        let said = Announcement { conditions, capabilities, ..self.announcement(prover, 2) };
        self.referee.apply(Command::Announce(signed(prover, said)));
    }

    pub(super) fn work(&mut self, dice: &mut Dice) {
        let frozen = dice.one_in(2).then(|| a_prover(dice));
        self.work_for(dice.pick(&[8, 24, 40]), frozen);
    }

    /// A prover earns a record, and may spoil it by missing offers. It then changes its conditions, and
    /// more work comes. So each way in which a record wins a job meets a machine that is not willing.
    pub(super) fn change_a_career(&mut self, dice: &mut Dice) {
        let prover = account(dice.pick(&[0, 0, 0, 1]));
        for other in (0..3).map(account) {
            self.join(other, self.market().rules().minimum_stake.scaled(10, 1), 2);
        }
        self.work_for(24, None);
        self.work_for(24, (!dice.one_in(4)).then_some(prover));
        self.announce_conditions(prover, dice);
        (0..dice.pick(&[30, 0, 12])).for_each(|_| self.tick(Span::seconds(1)));
        (0..dice.pick(&[2, 1, 4])).for_each(|_| self.work_for(24, None));
    }

    /// Each rollup sends a sound batch, and for so many `steps` every machine works at its own pace. A prover
    /// that is `frozen` lets its offers lapse, and announces itself again as it was.
    fn work_for(&mut self, steps: usize, frozen: Option<Address>) {
        for rollup in Vec::from_iter(self.market().rollups()) {
            self.referee
                .apply(Command::Submit(self.submission(rollup, [Work(4_000), Work(1_000)])));
        }
        for _ in 0..steps {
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
