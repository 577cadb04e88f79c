//! Why a prover is or is not getting work: `choose`, seen from the prover's side.

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use super::Timing;
use super::pool::Trial;
use super::report::Demand;
use crate::prover::Prover;
use crate::{Market, Pot, Standing};

/// Why a prover is or is not getting work, from the bleakest to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Outlook {
    /// It has never announced itself.
    NotStarted,
    /// Its stake is too little to start with, or to cover another bond.
    ShortOfStake,
    /// It announced no slots, or no proof systems.
    Stopped,
    /// It let an offer lapse.
    Paused,
    /// No open batch uses a proof system that it runs.
    NoDemand,
    /// Jobs are waiting, but the coordinators could not check more proofs.
    HeldBack,
    /// Recent misses have put it behind the others.
    Distrusted,
    /// It is slower than the provers that take the work.
    Outpaced,
    /// It is new, and waits for its first job.
    OnTrial,
    /// It is among the best, and kept free for races and urgent merges.
    InReserve,
    /// It is in line for the next jobs.
    InLine,
    /// Every slot is taken.
    Busy,
}

type Explained = (Outlook, String);

impl Market {
    pub(super) fn outlook(&self, address: Address, demand: &Demand<'_>) -> Explained {
        let Some(prover) = self.fleet.find(address) else { return self.before_start(address) };
        match prover.standing() {
            Standing::Stopped => stopped("slots"),
            Standing::Paused => {
                let offer = prover.paused_by.expect("an offer is what pauses a prover");
                let text = format!(
                    "It did not claim the offer {offer} in time, so it gets no more until it is \
                     heard from. Nothing was lost. Check that it is running."
                );
                (Outlook::Paused, text)
            }
            Standing::Busy => {
                let text =
                    "Every slot that it announced is taken. With more, it could hold more jobs.";
                (Outlook::Busy, text.into())
            }
            Standing::ShortOfStake => {
                let (free, needed) = (self.free_stake(address), self.rules.working_stake());
                let text = format!(
                    "Its free stake is {free}, and an offer needs {needed}. Add some with \
                     `coppice stake deposit`."
                );
                (Outlook::ShortOfStake, text)
            }
            Standing::Ready => {
                let in_system = |&system: &SystemName| match demand.get(&system) {
                    Some(timing) => self.among_the_idle(address, prover, system, timing),
                    None => no_demand(),
                };
                let best = prover.systems.iter().map(in_system).max_by_key(|(outlook, _)| *outlook);
                best.unwrap_or_else(|| stopped("proof systems"))
            }
        }
    }

    fn before_start(&self, address: Address) -> Explained {
        let (stake, needed) = (self.ledger.amount(Pot::Stake(address)), self.rules.minimum_stake);
        if stake >= needed {
            let text = "It has the stake, but has never run. Start it with `coppice prover run`.";
            return (Outlook::NotStarted, text.into());
        }
        let text = format!(
            "It has never run, and has {stake} of the {needed} stake that a prover starts with. \
             Add some with `coppice stake deposit`."
        );
        (Outlook::ShortOfStake, text)
    }

    fn among_the_idle(
        &self,
        address: Address,
        prover: &Prover,
        system: SystemName,
        timing: &Timing,
    ) -> Explained {
        let (record, pool) = (&prover.career(system).record, self.fleet.pool(system));
        let trial = || self.next_trial(pool.trial_of(address));
        let pace = record.pace.thousandths();
        let usual = timing.usual.thousandths().max(1);
        if prover.idle_in(system).is_none() {
            let text = format!(
                "The coordinators cannot check one of its {system} proofs. It gets no more such \
                 jobs until they can, or that lease is excused. Its bond is safe."
            );
            (Outlook::HeldBack, text)
        } else if self.queue.jobs_waiting_for(system) > 0 && !self.can_check(system) {
            let text = "Jobs are waiting, but the coordinators are checking all the proofs that \
                        they can. Offers resume as they catch up.";
            (Outlook::HeldBack, text.into())
        } else if record.score().is_none() {
            (Outlook::OnTrial, format!("It is new, and has no record yet. {}", trial()))
        } else if record.is_doubted() {
            let text = format!(
                "Recent misses have lowered its reliability to {}%, so others go first. Each job \
                 that it delivers on time mends that. {}",
                record.doubt.reliability() / 10,
                trial()
            );
            (Outlook::Distrusted, text)
        } else if pool.is_in_reserve(address) {
            let text = "It is among the best, so it is kept free for races and urgent merges, \
                        which pay half as much again.";
            (Outlook::InReserve, text.into())
        } else if pace > usual + usual / 10 {
            let text = format!(
                "It takes {}% longer than the provers that get the leaves, so it gets what they \
                 leave: more when the fleet is busy. {}",
                (pace - usual) * 100 / usual,
                trial()
            );
            (Outlook::Outpaced, text)
        } else {
            let totals = self.fleet.totals_for(system);
            let text = format!(
                "Its record is good, and it is in line for the next jobs. {} of the fleet's {} \
                 slots are busy.",
                totals.busy_slots, totals.slots
            );
            (Outlook::InLine, text)
        }
    }

    fn next_trial(&self, trial: Trial) -> String {
        match trial {
            Trial::First { .. } => "Newcomers get one leaf in eight, in order of joining.".into(),
            Trial::Later { owed_at } => match (owed_at - self.lease_time()).0.div_ceil(1_000) {
                0 => "It is owed a trial leaf now.".into(),
                seconds @ ..120 => format!("It is owed a trial leaf in {seconds} s."),
                seconds => format!("It is owed a trial leaf in {} min.", seconds / 60),
            },
        }
    }
}

fn stopped(lacking: &str) -> Explained {
    (Outlook::Stopped, format!("It announced no {lacking}. Start it with `coppice prover run`."))
}

fn no_demand() -> Explained {
    (Outlook::NoDemand, "It is ready, but no open batch uses a proof system that it runs.".into())
}
