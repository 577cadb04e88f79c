//! A job and the attempts at it, as far as scheduling needs them.

use coppice_proof::LeaseTime;
use serde::{Deserialize, Serialize};

use crate::{MachineId, Purpose, Ratio};

/// How many of the machines that failed a job it remembers.
const MAX_FAILED: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Job {
    /// Those that have not ended, oldest first.
    pub attempts: Vec<Attempt>,
    /// The latest few machines that let it down.
    pub failed_by: Vec<MachineId>,
    pub offers: u32,
    pub expiries: u32,
    /// Whether it is proved or abandoned.
    pub is_over: bool,
    pub not_before: LeaseTime,
    /// Whether it has stood aside since its latest offer.
    pub was_deferred: bool,
    pub alarm: Option<LeaseTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub number: u32,
    pub machine: MachineId,
    pub purpose: Purpose,
    pub offered_at: LeaseTime,
    /// As of the offer: the machine's score, when it should finish, and whether its pace was known.
    pub score: Ratio,
    pub expected_at: LeaseTime,
    pub is_measured: bool,
    pub state: State,
    pub is_claimed: bool,
    pub is_silent: bool,
    pub delivered_at: Option<LeaseTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum State {
    Timely,
    Overdue,
    /// It holds no slot from here on.
    Expired,
    GivenBack,
}

impl Job {
    pub(crate) fn note_failure(&mut self, machine: MachineId) {
        self.failed_by.push(machine);
        self.failed_by.drain(..self.failed_by.len().saturating_sub(MAX_FAILED));
    }

    /// The attempts that hold a slot.
    pub(crate) fn live(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|it| it.state < State::Expired)
    }

    /// The attempts that would become overdue if nothing happened.
    pub(crate) fn running(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|it| it.state == State::Timely && it.delivered_at.is_none())
    }

    /// The attempts that are neither overdue nor silent.
    pub(crate) fn timely(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|it| it.state == State::Timely && !it.is_silent)
    }

    /// How many attempts have gone wrong, or look as if they have.
    pub(crate) fn failures(&self) -> usize {
        self.failed_by.len() + self.live().count() - self.timely().count()
    }

    /// The machines that may still deliver it.
    pub(crate) fn holders(&self) -> impl Iterator<Item = MachineId> {
        self.attempts.iter().filter(|it| it.state != State::GivenBack).map(|it| it.machine)
    }
}
