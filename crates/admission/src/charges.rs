//! What a connection has cost, and when it may go on.
//!
//! Costs are counted in bytes, with a call as [`CALL`] of them. A connection pays first from a small
//! purse of its own, which no flood can touch. Beyond that it queues for its source's purse and then
//! for the port's. A source has half of the port's rate, so one source never makes another wait.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::bucket::{Bucket, Rate};

/// What a call costs: about as much CPU as moving this many bytes.
pub const CALL: u64 = 16 << 10;
/// About what a call in progress keeps in memory, apart from its messages.
pub const CALL_MEMORY: u64 = 12 << 10;

/// A stranger's own purse is enough to join the market, and after that to follow a rollup.
const STRANGER: Rate = Rate { per_second: 2 * CALL, burst: 24 * CALL };
const REGULAR: Rate = Rate { per_second: 128 * CALL, burst: 1_024 * CALL };
const SOURCE: Rate = Rate { per_second: 4_000 * CALL, burst: 4_000 * CALL };
const PORT: Rate = Rate { per_second: 2 * SOURCE.per_second, burst: 2 * SOURCE.burst };

/// A debt is paid off in pieces, so that others get their turn in between.
const INSTALMENT: u64 = 16 * CALL;
/// A prover of many slots is offered many jobs at once, so this many like credits can be saved up,
/// within these bounds in bytes.
const CREDITS_SAVED: u64 = 128;
const LEAST_SAVED: u64 = 64 << 20;
const MOST_SAVED: u64 = 2 << 30;

/// Which side of the line a connection is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// The connection has not acted for an account with something at stake.
    Stranger,
    /// The connection acts for a staked prover or for an operator.
    Regular,
}

/// A shared purse for each class.
pub(crate) struct Purses([Mutex<Bucket>; 2]);

impl Purses {
    pub(crate) fn of_source() -> Purses {
        Purses([SOURCE; 2].map(|rate| Bucket::new(rate).into()))
    }

    pub(crate) fn of_port() -> Purses {
        Purses([PORT; 2].map(|rate| Bucket::new(rate).into()))
    }

    pub(crate) fn are_full(&self, now: Instant) -> bool {
        self.0.iter().all(|purse| purse.lock().is_full(now))
    }

    fn of(&self, class: Class) -> &Mutex<Bucket> {
        &self.0[class as usize]
    }
}

pub(crate) struct Tab {
    class: Class,
    own: Bucket,
    /// Running totals, so that whoever waits for an early charge is not held up by later ones.
    charged: u64,
    paid: u64,
    instalment: Option<Instalment>,
}

struct Instalment {
    amount: u64,
    due_at: Instant,
    has_yet_to_ask_port: bool,
}

impl Tab {
    pub(crate) fn new() -> Tab {
        let own = Bucket::new(STRANGER);
        Tab { class: Class::Stranger, own, charged: 0, paid: 0, instalment: None }
    }

    pub(crate) fn class(&self) -> Class {
        self.class
    }

    /// Goes on in `class`, with its debts and an empty purse. A full one would be had again and
    /// again by an account whose connections displace each other.
    pub(crate) fn move_to(&mut self, class: Class) {
        self.own = Bucket::empty(if class == Class::Regular { REGULAR } else { STRANGER });
        (self.class, self.instalment) = (class, None);
    }

    /// Gives the total so far, to [wait](Tab::wait) for.
    pub(crate) fn charge(&mut self, cost: u64) -> u64 {
        self.charged += cost;
        self.charged
    }

    pub(crate) fn credit(&mut self, amount: u64) {
        let limit = self.charged + (CREDITS_SAVED * amount).clamp(LEAST_SAVED, MOST_SAVED);
        self.paid = (self.paid + amount).min(limit).max(self.paid);
    }

    pub(crate) fn take_back(&mut self, amount: u64) {
        self.paid -= self.paid.saturating_sub(self.charged).min(amount);
    }

    /// Pays what it can. Unless that covers `total`, it says when to ask again.
    pub(crate) fn wait(
        &mut self,
        total: u64,
        now: Instant,
        source: &Purses,
        port: &Purses,
    ) -> Option<Instant> {
        while self.paid < total {
            match &mut self.instalment {
                Some(pending) if pending.due_at > now => return Some(pending.due_at),
                Some(pending) if pending.has_yet_to_ask_port => {
                    pending.due_at = port.of(self.class).lock().take(pending.amount, now);
                    pending.has_yet_to_ask_port = false;
                }
                Some(pending) => (self.paid, self.instalment) = (self.paid + pending.amount, None),
                None => self.instalment = Some(self.borrow(now, source, port)),
            }
        }
        None
    }

    /// Takes the next instalment from whichever will have it sooner.
    fn borrow(&mut self, now: Instant, source: &Purses, port: &Purses) -> Instalment {
        let amount = (self.charged - self.paid).min(INSTALMENT);
        let (source, port) = (source.of(self.class), port.of(self.class));
        let shared = || source.lock().wait_for(amount, now) + port.lock().wait_for(amount, now);
        let own = self.own.wait_for(amount, now);
        if own.is_zero() || own <= shared() {
            Instalment { amount, due_at: self.own.take(amount, now), has_yet_to_ask_port: false }
        } else {
            Instalment {
                amount,
                due_at: source.lock().take(amount, now),
                has_yet_to_ask_port: true,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How long `charges` takes to pay for so many `calls`.
    fn time_to_pay(tab: &mut Tab, calls: u64, source: &Purses, port: &Purses) -> Duration {
        let (total, start) = (tab.charge(calls * CALL), Instant::now());
        let mut now = start;
        while let Some(later) = tab.wait(total, now, source, port) {
            now = later;
        }
        now - start
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_held_to_its_source_s_rate_and_delays_only_its_own_kind() {
        let (crowded, quiet, port) = (Purses::of_source(), Purses::of_source(), Purses::of_port());
        let flood = time_to_pay(&mut Tab::new(), 44_000, &crowded, &Purses::of_port());
        assert_eq!(flood.as_secs_f64().round(), 10.0);

        let (mut regular, mut busy_stranger) = (Tab::new(), Tab::new());
        regular.move_to(Class::Regular);
        assert!(time_to_pay(&mut Tab::new(), 20, &crowded, &port).is_zero(), "a newcomer");
        assert!(time_to_pay(&mut regular, 3_000, &crowded, &port).is_zero());
        assert!(time_to_pay(&mut Tab::new(), 3_000, &quiet, &port).is_zero(), "another source");
        assert!(time_to_pay(&mut busy_stranger, 100, &crowded, &port) > Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn changing_class_neither_clears_a_debt_nor_fills_a_purse() {
        let (source, port, mut tab) = (Purses::of_source(), Purses::of_port(), Tab::new());
        for _ in 0..44 {
            tab.charge(1_000 * CALL);
            tab.move_to(Class::Stranger);
            tab.move_to(Class::Regular);
        }
        assert!(time_to_pay(&mut tab, 0, &source, &port) > Duration::from_millis(9_600));
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_earned_is_spent_without_waiting() {
        let (source, port, mut tab) = (Purses::of_source(), Purses::of_port(), Tab::new());
        for _ in 0..10_000 {
            tab.credit(32 * CALL);
            assert!(time_to_pay(&mut tab, 32, &source, &port).is_zero());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn credit_that_is_taken_back_cannot_be_spent_and_leaves_no_debt() {
        let (source, port, mut tab) = (Purses::of_source(), Purses::of_port(), Tab::new());
        tab.credit(20_000 * CALL);
        tab.take_back(40_000 * CALL);
        assert!(time_to_pay(&mut tab, 20, &source, &port).is_zero());
        assert!(time_to_pay(&mut tab, 20_000, &source, &port) > Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn many_long_jobs_are_paid_for_at_once_and_short_ones_are_not_hoarded() {
        let (source, port) = (Purses::of_source(), Purses::of_port());
        let (mut farm, mut hoarder) = (Tab::new(), Tab::new());
        (0..128).for_each(|_| farm.credit(800 * CALL));
        farm.credit(32 * CALL);
        assert!(time_to_pay(&mut farm, 128 * 800, &source, &port).is_zero());

        (0..10_000).for_each(|_| hoarder.credit(32 * CALL));
        assert!(time_to_pay(&mut hoarder, 20_000, &source, &port) > Duration::from_secs(2));
    }
}
