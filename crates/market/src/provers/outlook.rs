//! Why a prover is or is not getting work: the scheduler, seen from one machine.

use std::collections::BTreeMap;

use coppice_proof::{Address, BatchId, Capabilities, SystemName};
use serde::{Deserialize, Serialize};

use super::Prover;
use crate::{Amount, Market, Pot, Standing};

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
    /// It let an offer lapse, or its prover has wasted too many.
    Paused,
    /// No open batch uses a proof system that it runs, or it may take none of their jobs.
    NoDemand,
    /// Jobs are waiting, but the coordinators could not check more proofs.
    HeldBack,
    /// Recent misses have put it behind the others.
    Distrusted,
    /// It is slower than the provers that take the work.
    Outpaced,
    /// The waiting jobs are long, and must leave it free for rollups with shorter windows.
    KeptFree,
    /// It is new, and waits for its first job.
    OnTrial,
    /// No longer given: the best machines are not kept free for races.
    InReserve,
    /// It is in line for the next jobs.
    InLine,
    /// Every slot is taken.
    Busy,
    /// One from a later version, as a client sees it. The market never makes it.
    Unknown,
}

/// For each proof system, the batches with these needs and this price that are their rollups' oldest open ones.
pub(super) type Demand = BTreeMap<SystemName, BTreeMap<(Capabilities, Amount), Vec<BatchId>>>;

type Explained = (Outlook, String);

impl Market {
    pub(super) fn outlook(
        &self,
        address: Address,
        prover: &Prover,
        index: u16,
        demand: &Demand,
    ) -> Explained {
        let machine = prover.machine(index);
        match prover.standing(index) {
            Standing::Unknown => unreachable!("only a client has it"),
            Standing::Stopped if machine.busy_slots > 0 => (
                Outlook::Stopped,
                "It takes no more jobs, and has yet to finish those in hand.".into(),
            ),
            Standing::Stopped => (
                Outlook::Stopped,
                "It announced no slots. Start it with `coppice prover run`.".into(),
            ),
            Standing::Paused => {
                let Some(offer) = machine.paused_by else {
                    let text = "Its machines have let the same jobs lapse, or given them back, \
                                too often. They get no offers for a while.";
                    return (Outlook::Paused, text.into());
                };
                let text = format!(
                    "It did not claim the offer {offer} in time, so it gets no more until it is \
                     heard from. Check that it is running."
                );
                (Outlook::Paused, text)
            }
            Standing::Busy => (Outlook::Busy, "Every slot that it announced is taken.".into()),
            Standing::ShortOfStake => {
                let (free, needed) = (self.free_stake(address), self.rules.working_stake());
                let text = format!(
                    "Its free stake is {free}, and an offer needs {needed}. Add some with \
                     `coppice stake deposit`."
                );
                (Outlook::ShortOfStake, text)
            }
            Standing::Ready if machine.is_priced_out => {
                let (price, floor) = (self.highest_posted_price(), machine.conditions.min_price);
                let text = format!(
                    "The network's price is {price}, and it takes nothing below {floor}. Its record \
                     is not harmed. Lower `--min-price` to get work."
                );
                (Outlook::NoDemand, text)
            }
            Standing::Ready => {
                let in_system = |system| self.in_system(prover, index, system, demand);
                // Of equal outlooks, that in a system with open batches says more.
                let explained =
                    machine.systems().map(|it| (in_system(it), demand.contains_key(&it)));
                let best = explained.max_by_key(|((outlook, _), is_wanted)| (*outlook, *is_wanted));
                best.map_or_else(no_systems, |(explained, _)| explained)
            }
        }
    }

    /// The outlook of a machine that is ready, in one of its systems.
    fn in_system(
        &self,
        prover: &Prover,
        index: u16,
        system: SystemName,
        demand: &Demand,
    ) -> Explained {
        let Some(open) = demand.get(&system) else { return no_demand() };
        let machine = prover.machine(index);
        let wanted = open.iter().flat_map(|(&(needs, price), batches)| {
            let allowed =
                batches.iter().filter(move |it| machine.conditions.allow(it.rollup, price));
            allowed.map(move |&batch| (needs.without(machine.capabilities), batch))
        });
        let may_take = |(lacking, batch): (Capabilities, BatchId)| {
            lacking == Capabilities::NONE
                && !self.scheduler.is_barred(system, prover.id(index), batch)
        };
        if wanted.clone().any(may_take) {
            return self.among_the_idle(prover, index, system);
        }
        match wanted.map(|(lacking, _)| lacking).min() {
            Some(Capabilities::NONE) => barred(),
            Some(lacking) => incapable(lacking),
            None => {
                let floor = machine.conditions.min_price;
                let cheap = open.iter().find(|((_, price), _)| *price < floor);
                cheap.map_or_else(refused, |(&(_, price), batches)| {
                    underpaid(batches[0], price, floor)
                })
            }
        }
    }

    pub(super) fn before_start(&self, address: Address) -> Explained {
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

    fn among_the_idle(&self, prover: &Prover, index: u16, system: SystemName) -> Explained {
        let measured = self.scheduler.measurement(system, prover.id(index));
        let trial = || match measured.next_trial.0.div_ceil(1_000) {
            0 => "It is in line for a trial job.".into(),
            seconds @ ..120 => format!("It is owed a trial job in {seconds} s."),
            seconds => format!("It is owed a trial job in {} min.", seconds / 60),
        };
        let pace = measured.pace.unwrap_or_default().thousandths();
        let usual = self.scheduler.usual_pace(system).thousandths().max(1);
        let horizon = self.lease_time() + self.rules.check_burst();
        let can_check = self.backpressure.has_time_for(system, horizon);
        if self.governance.is_suspended(system) {
            let text = format!("The coordinators have suspended {system}, so its jobs wait.");
            (Outlook::HeldBack, text)
        } else if !prover.is_idle(index, system) {
            let text = format!(
                "The coordinators cannot check one of its {system} proofs. It gets no more such \
                 jobs until they can, or that lease is excused. Its bond is safe."
            );
            (Outlook::HeldBack, text)
        } else if self.scheduler.waiting_jobs(system) > 0 && !can_check {
            let text = "Jobs are waiting, but the coordinators are checking all the proofs that \
                        they can. Offers resume as they catch up.";
            (Outlook::HeldBack, text.into())
        } else if self.scheduler.is_kept_free(system, prover.id(index)) {
            let text = format!(
                "It is kept free for rollups whose windows are too short to wait for a long job. The \
                 {} waiting jobs are long, and may not take the whole fleet.",
                self.scheduler.waiting_jobs(system)
            );
            (Outlook::KeptFree, text)
        } else if measured.pace.is_none() && !measured.is_distrusted {
            (Outlook::OnTrial, format!("It is new, and has no record yet. {}", trial()))
        } else if measured.is_distrusted {
            let text = format!(
                "Recent misses have lowered its reliability to {}%, so others go first. Each job \
                 that it delivers on time mends that. {}",
                measured.reliability.thousandths() / 10,
                trial()
            );
            (Outlook::Distrusted, text)
        } else if pace > usual + usual / 10 {
            let text = format!(
                "It takes {}% longer than the provers that get the leaves, so it gets what they \
                 leave: thrifty batches, and more when the fleet is busy. {}",
                (pace - usual) * 100 / usual,
                trial()
            );
            (Outlook::Outpaced, text)
        } else {
            let totals = self.provers.totals();
            let text = format!(
                "Its record is good, and it is in line for the next jobs. {} of the fleet's {} \
                 slots are busy.",
                totals.busy_slots, totals.slots
            );
            (Outlook::InLine, text)
        }
    }
}

fn no_systems() -> Explained {
    let text = "It announced no proof systems, so its backend is starting, is testing itself or is \
                unfit. Its log says which.";
    (Outlook::Stopped, text.into())
}

fn no_demand() -> Explained {
    (Outlook::NoDemand, "It is ready, but no open batch uses a proof system that it runs.".into())
}

fn refused() -> Explained {
    let text = "It is ready, but the next batches are of rollups that it refuses. Its record is not harmed.";
    (Outlook::NoDemand, text.into())
}

fn underpaid(batch: BatchId, price: Amount, floor: Amount) -> Explained {
    let text = format!(
        "It is ready, but {batch} was accepted at a price of {price}, and it takes nothing below \
         {floor}. Its record is not harmed. Lower `--min-price` to get that work."
    );
    (Outlook::NoDemand, text)
}

fn barred() -> Explained {
    let text = "It is ready, but its objections bar it from the open batches. A bar ends by itself, and \
                other rollups' batches are open to it. Its record is not harmed.";
    (Outlook::NoDemand, text.into())
}

fn incapable(lacking: Capabilities) -> Explained {
    let text = format!(
        "It is ready, but the next batches need what it has not announced: {}. Upgrade its program.",
        Vec::from_iter(lacking.names()).join(", ")
    );
    (Outlook::NoDemand, text)
}
