//! Shares transfers among workers by their pace, so that a slow one gets fewer bytes and sets nobody else's pace.
//!
//! A transfer goes where its *cost* is least: the bytes that would be outstanding there, times the time that
//! transfers have lately taken there. That is Finagle's "peak EWMA", counted in bytes. The bytes answer a stall at
//! once, and the time shares out a burst, which is all on its way before any of it has ended.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// In this long, a slow transfer loses all but 1/e of its weight.
const MEMORY: Duration = Duration::from_secs(5);
/// Shorter times than this are taken as equal.
const QUICKEST: Duration = Duration::from_millis(20);
/// For this long after a failure a destination comes last. One that fails at once has nothing outstanding.
const PENALTY: Duration = Duration::from_secs(1);

/// What one sender knows of one destination. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Load(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    outstanding_bytes: u64,
    /// When each outstanding transfer began, oldest first.
    beginnings: VecDeque<Instant>,
    /// How long transfers have lately taken, and when the latest ended.
    time: Option<(Duration, Instant)>,
    failed_at: Option<Instant>,
}

/// Counts its bytes as outstanding until it is dropped.
#[derive(Debug)]
pub struct Transfer {
    load: Load,
    bytes: u64,
    began_at: Instant,
}

/// Moves the best of the `destinations` to the back, so that equals take turns, and begins a transfer of so many `bytes` to it.
pub fn choose<T>(destinations: &mut [(T, Load)], bytes: u64) -> Option<(&T, Transfer)> {
    let times = destinations.iter().filter_map(|(_, load)| Some(load.0.lock().time?.0));
    let quickest = times.min().unwrap_or_default().max(QUICKEST);
    let cost = |seat: &usize| destinations[*seat].1.0.lock().cost(bytes, quickest);
    let best = (0..destinations.len()).min_by_key(cost)?;
    destinations[best..].rotate_left(1);
    let (destination, load) = destinations.last()?;
    let (mut state, began_at) = (load.0.lock(), Instant::now());
    state.outstanding_bytes += bytes;
    state.beginnings.push_back(began_at);
    Some((destination, Transfer { load: load.clone(), bytes, began_at }))
}

impl State {
    /// A destination that is untried, or has long been passed over, is taken to be as quick as the `quickest`.
    /// Transfers that share a slow connection all end late, so the oldest counts while it lasts.
    fn cost(&self, bytes: u64, quickest: Duration) -> (bool, u128) {
        let lately = self.time.map(|(time, at)| time.mul_f64(weight(at)));
        let time = lately.max(self.beginnings.front().map(Instant::elapsed)).unwrap_or_default();
        let has_failed = self.failed_at.is_some_and(|at| at.elapsed() < PENALTY);
        (has_failed, u128::from(self.outstanding_bytes + bytes) * time.max(quickest).as_millis())
    }
}

/// What is left of the weight of a time that was noted `at` that moment.
fn weight(at: Instant) -> f64 {
    (-at.elapsed().div_duration_f64(MEMORY)).exp()
}

impl Transfer {
    /// Notes that its destination has not taken it.
    pub fn fail(&self) {
        self.load.0.lock().failed_at = Some(Instant::now());
    }
}

/// A transfer that is given up would have taken at least as long, so it counts too.
impl Drop for Transfer {
    fn drop(&mut self) {
        let (state, took) = (&mut *self.load.0.lock(), self.began_at.elapsed());
        state.outstanding_bytes -= self.bytes;
        let seat = state.beginnings.binary_search(&self.began_at).expect("it is outstanding");
        state.beginnings.remove(seat);
        let excess = state.time.map(|(time, at)| time.saturating_sub(took).mul_f64(weight(at)));
        state.time = Some((took + excess.unwrap_or_default(), Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const MEGABYTE: u64 = 1_000_000;
    const ROUND_TRIP: Duration = Duration::from_millis(150);

    fn three() -> [(usize, Load); 3] {
        [0, 1, 2].map(|number| (number, Load::default()))
    }

    /// Sends a burst of 300 MB each second, to workers that take so many megabytes a second.
    /// Gives each one's share, and the longest time of a transfer after the first bursts.
    async fn bursts(rates: [u32; 3]) -> ([u32; 3], Duration) {
        let (mut workers, mut free_at) = (three(), [Instant::now(); 3]);
        let (mut counts, mut running) = ([0; 3], JoinSet::new());
        for second in 0..30 {
            for _ in 0..300 {
                let (&worker, transfer) = choose(&mut workers, MEGABYTE).unwrap();
                let due =
                    free_at[worker].max(Instant::now()) + Duration::from_secs(1) / rates[worker];
                (free_at[worker], counts[worker]) = (due, counts[worker] + 1);
                running.spawn(async move {
                    sleep_until(due + ROUND_TRIP).await;
                    let took = transfer.began_at.elapsed();
                    drop(transfer);
                    took * u32::from(second >= 10)
                });
            }
            sleep(Duration::from_secs(1)).await;
        }
        let times = running.join_all().await;
        (counts.map(|count| count / 30), times.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn equal_workers_get_equal_shares_and_a_slow_one_no_more_than_it_carries() {
        assert_eq!(bursts([200; 3]).await.0, [100; 3]);
        let (shares, longest) = bursts([30, 200, 200]).await;
        assert!(shares[0] <= 30 && longest < Duration::from_secs(3), "{shares:?}, {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_has_stalled_gets_none_of_the_next_burst() {
        let mut workers = three();
        let _stalled = choose(&mut workers, MEGABYTE).unwrap().1;
        sleep(MEMORY).await;
        let burst =
            [(); 100].map(|()| choose(&mut workers, MEGABYTE).map(|(to, it)| (*to, it)).unwrap());
        assert!(burst.iter().all(|(worker, _)| *worker != 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_was_slow_or_has_failed_is_passed_over_and_later_tried_again() {
        for has_failed in [false, true] {
            let mut workers = three();
            let (_, first) = choose(&mut workers, MEGABYTE).unwrap();
            let mut six_turns = || [(); 6].map(|()| *choose(&mut workers, MEGABYTE).unwrap().0);
            assert_eq!(six_turns(), [1, 2, 1, 2, 1, 2]);
            if has_failed {
                first.fail();
            } else {
                sleep(MEMORY).await;
            }
            drop(first);
            assert!(!six_turns().contains(&0));
            sleep(10 * MEMORY).await;
            assert_eq!(six_turns(), [0, 1, 2, 0, 1, 2]);
        }
    }
}
