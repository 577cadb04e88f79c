//! A checker's processes. Each works for one sender at a time, so a death has only one cause, and
//! fails nobody else's call.
//!
//! Calls take the processes in the order in which they came, and wait while those start again. More
//! are started when all are taken, up to a bound. A start can take minutes, and accounts are cheap,
//! so a sender's [`Standing`] says which processes it may put at risk.

mod senders;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::sync::OnceLock;
use std::thread::available_parallelism;
use std::time::Instant;

use coppice_proof::{CheckError, Digest, ProveError};
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::senders::{Senders, Standing};
pub(crate) use self::senders::{rollup_as_sender, sender};
use crate::process::TICK;
use crate::supervisor::{Condition, Orders, Shift, Supervisor};
use crate::wire::{call, reply};

/// The main process, and two for anybody. So one death leaves one for anybody.
const STARTED_AT_ONCE: usize = 3;
/// Beside the one for poisoners. Each holds the system's verifying keys.
const MOST_PROCESSES: usize = 8;
/// One that runs, and one that waits.
const MOST_CONFINED_CALLS: usize = 2;

/// How many threads should call a checker. Those that wait for a start always leave one for the rest.
pub fn checking_threads() -> usize {
    available_parallelism().map_or(1, NonZero::get).clamp(4, 16)
}

#[derive(Debug)]
pub(crate) struct Pool {
    orders: Orders,
    threads: usize,
    /// The main one is first, and the one for poisoners is last.
    supervisors: Vec<OnceLock<Supervisor>>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct State {
    senders: Senders,
    /// The calls that run or wait, in the order in which they came.
    calls: BTreeMap<u64, Ticket>,
    next_number: u64,
}

#[derive(Debug)]
struct Ticket {
    sender: Digest,
    standing: Standing,
    /// The process in which it runs.
    place: Option<usize>,
    /// It holds a thread for what may be a long time: it is a poisoner's, or it waits for a start.
    is_slow: bool,
}

impl Pool {
    pub(crate) fn start(orders: Orders) -> Self {
        let threads = checking_threads();
        let supervisors = (0..=threads.min(MOST_PROCESSES)).map(|_| OnceLock::new()).collect();
        let (state, changed) = Default::default();
        let pool = Self { orders, threads, supervisors, state, changed };
        (0..STARTED_AT_ONCE).for_each(|place| _ = pool.supervisor(place));
        pool
    }

    /// Those that have been started, but for the poisoners' own.
    pub(crate) fn supervisors(&self) -> impl Iterator<Item = &Supervisor> {
        self.supervisors[self.places(Standing::Trusted)].iter().filter_map(OnceLock::get)
    }

    pub(crate) fn call(
        &self,
        sender: Digest,
        call: &call::Kind,
    ) -> Result<reply::Kind, ProveError> {
        let mut state = self.state.lock();
        let number = state.next_number;
        state.next_number += 1;
        let reply = self.wait_for_turn(&mut state, number, sender).map(|shift| {
            let reply = MutexGuard::unlocked(&mut state, || shift.call(call.clone(), &|| false));
            if let Err(ProveError::Failed(CheckError::Unavailable(_))) = reply {
                // The fault may be the program's, and then the others fail their tests.
                if state.senders.blame(sender, call, Instant::now()) {
                    self.supervisors().for_each(Supervisor::doubt);
                }
            } else {
                state.senders.note_harmless(sender, call, reply.is_ok());
            }
            reply
        });
        state.calls.remove(&number);
        self.changed.notify_all();
        reply?
    }

    fn wait_for_turn(
        &self,
        state: &mut MutexGuard<State>,
        number: u64,
        sender: Digest,
    ) -> Result<Shift<'_>, CheckError> {
        let unavailable = |reason: &str| CheckError::Unavailable(reason.into());
        let began = Instant::now();
        while began.elapsed() < self.orders.deadlines.start {
            let standing = state.senders.standing(sender, Instant::now());
            let standing = standing.ok_or(unavailable("this sender has just made it fail"))?;
            let is_slow = !self.has_living(standing)? || standing == Standing::Confined;
            let was_slow = state.calls.remove(&number).is_some_and(|it| it.is_slow);
            if is_slow && !was_slow && !state.has_thread_for_slow(standing, self.threads) {
                return Err(unavailable("too many calls wait for a process to start"));
            }
            let turn = self.places(standing).find_map(|place| {
                let supervisor = self.supervisors[place].get()?;
                self.is_turn_of(state, number, sender, place).then_some(())?;
                Some((place, supervisor.for_a_stranger()?))
            });
            let place = turn.as_ref().map(|(place, _)| *place);
            let is_slow = is_slow && (place.is_none() || standing == Standing::Confined);
            state.calls.insert(number, Ticket { sender, standing, place, is_slow });
            match turn {
                Some((_, shift)) => return Ok(shift),
                None => self.grow(state, sender, standing),
            }
            self.changed.wait_for(state, TICK);
        }
        Err(unavailable("no process came free for it"))
    }

    /// The processes that a sender may use, the first by preference.
    fn places(&self, standing: Standing) -> Range<usize> {
        let last = self.supervisors.len() - 1;
        match standing {
            Standing::Trusted => 0..last,
            Standing::Ordinary => 1..last,
            Standing::Anonymous => STARTED_AT_ONCE - 1..STARTED_AT_ONCE,
            Standing::Confined => last..last + 1,
        }
    }

    fn supervisor(&self, place: usize) -> &Supervisor {
        self.supervisors[place].get_or_init(|| Supervisor::start(self.orders.clone()))
    }

    /// Whether a process for such a sender is running. Fails if none is, and none is worth waiting for.
    fn has_living(&self, standing: Standing) -> Result<bool, CheckError> {
        let first = self.supervisor(self.places(standing).start);
        let own = || self.supervisors[self.places(standing)].iter().filter_map(OnceLock::get);
        let has_ever_started = self.supervisors().any(|it| it.condition() != Condition::New);
        if !has_ever_started || own().all(|it| it.condition() == Condition::Broken) {
            return first.outage().map_or(Ok(true), |why| Err(CheckError::Unavailable(why)));
        }
        Ok(own().any(|it| it.condition() == Condition::Living))
    }

    /// A sender has one process at most, and is let into it only if nobody who came earlier waits for that.
    fn is_turn_of(&self, state: &State, number: u64, sender: Digest, place: usize) -> bool {
        let place_of =
            |sender| state.calls.values().filter(|it| it.sender == sender).find_map(|it| it.place);
        let can_use = |sender| place_of(sender).is_none_or(|own| own == place);
        let wants_it = |it: &Ticket| {
            it.place.is_none() && self.places(it.standing).contains(&place) && can_use(it.sender)
        };
        can_use(sender)
            && state.calls.values().all(|it| it.place != Some(place) || it.sender == sender)
            && !state.calls.range(..number).any(|(_, earlier)| wants_it(earlier))
    }

    /// Starts one more process if all are taken or dead, and none is starting for the first time.
    fn grow(&self, state: &State, sender: Digest, standing: Standing) {
        if state.calls.values().any(|it| it.sender == sender && it.place.is_some()) {
            return;
        }
        for place in self.places(standing) {
            let is_taken = state.calls.values().any(|it| it.place == Some(place));
            match self.supervisor(place).condition() {
                Condition::New => return,
                Condition::Living if !is_taken => return,
                _ => {}
            }
        }
    }
}

impl State {
    fn has_thread_for_slow(&self, standing: Standing, threads: usize) -> bool {
        let slow = || self.calls.values().filter(|it| it.is_slow);
        let confined = slow().filter(|it| it.standing == Standing::Confined).count();
        slow().count() + 1 < threads
            && (standing != Standing::Confined || confined < MOST_CONFINED_CALLS)
    }
}
