//! Finds how many bytes a second the coordinators' lines carry.
//!
//! The signal is the *wait* of this node's pushes of proofs: how much longer they take than a healthy line would need.
//! No client can slow those down. The measure is the bytes that the market has seen through, on all lines together.
//!
//! - The *capacity* is the best rate that has been carried, and more if no push had waited for a while.
//! - While the wait is over its target, the lines are full. So the capacity sinks to what they carry, and less is asked for.
//!   That cut spares the witnesses' part of the bytes, which no offer has caused. Their senders slow down by themselves.
//! - There is a limit only while the lines are known to be [thin](Kind). A quiet time does not raise it, but a long one ends it.
//! - A wait that a lack of CPU explains says nothing of the lines.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Carried;
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The least wait that tells anything.
const NOTICEABLE: Duration = Duration::from_millis(100);
/// The wait to settle at. It keeps the lines busy though proofs come unevenly.
const TARGET: Duration = Duration::from_secs(1);
/// For how long a push that has ended counts.
const MEMORY: Duration = Duration::from_secs(1);
/// Over how long the bytes carried are taken. Proofs are accepted in bunches.
const AVERAGING: Duration = Duration::from_secs(2);
/// After this long in which no push has waited, the capacity is so much more than is carried.
const CALM: Duration = Duration::from_secs(5);
const CALM_GAIN: f64 = 2.0;
/// The seconds of full lines in which the capacity sinks most of the way. A pause must not undo it.
const SINKING: f64 = 4.0;
/// In bytes a second. It is what lines of about 1 Mbit/s carry.
const LEAST_CAPACITY: f64 = 500_000.0;
/// Pushes of fewer bytes than this do not fill even those, so their wait has another cause.
const LEAST_JAM_BYTES: u64 = 150_000;
/// However long the wait, this share of the capacity is asked for. Offers may not be its cause.
const LEAST_SHARE: f64 = 0.125;
/// What a healthy line carries at the least.
const HEALTHY_BYTES_PER_SECOND: f64 = 20e6;
/// TCP's first window, which doubles in each round trip.
const FIRST_WINDOW_BYTES: u64 = 14_000;
/// So many bytes that arrive together and on time show a fat line. A shaper may let fewer pass at once.
const TELLING_BYTES: u64 = 512_000;
/// They do not for this long after the lines were full.
const WARINESS: Duration = Duration::from_secs(30);
/// A limit lapses when no push has waited for this long, since the lines may have changed, or never have been the cause.
const LAPSE: Duration = Duration::from_mins(10);
/// How often a push may go to the back of a thread's queue, at both of its ends.
const TURNS_PER_PUSH: u32 = 32;
/// What five fat lines carry at the least.
const FAT_CAPACITY: f64 = 5.0 * HEALTHY_BYTES_PER_SECOND;

/// What the pushes have shown of the lines.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Kind {
    /// Any noticeable wait makes them thin.
    #[default]
    Unknown,
    /// Only a wait over the target does, since a busy CPU causes shorter ones.
    Fat,
    Thin,
}

/// A proof on its way to one peer. If this is dropped before that has [arrived](Push::arrived), it says nothing.
pub(crate) struct Push(Arc<Transfer>);

struct Transfer {
    peer: Address,
    bytes: u64,
    due_at: Instant,
    arrived_at: Mutex<Option<Instant>>,
}

impl Push {
    pub(crate) fn arrived(self) {
        *self.0.arrived_at.lock() = Some(Instant::now());
    }
}

#[derive(Default)]
pub(super) struct Lines {
    transfers: Vec<Arc<Transfer>>,
    /// The market's count of bytes at recent moments, from the latest that is [`AVERAGING`] old.
    carried: VecDeque<(Instant, Carried)>,
    /// In bytes a second.
    capacity: f64,
    kind: Kind,
    /// When a wait was last noticeable, and when one was last over the target.
    waited_at: Option<Instant>,
    full_at: Option<Instant>,
    /// The longest that a task of this node has lately waited for its turn on a thread.
    pub(super) longest_turn: Duration,
    /// Whether proofs wait for pushes that no majority can do without. Then even one peer shows a jam.
    pub(super) holds_up_proofs: bool,
}

/// What a healthy line needs for so many `bytes`, even on a cold connection.
fn healthy_time(bytes: u64, round_trip: Duration) -> Duration {
    let round_trips = 2 + (bytes / FIRST_WINDOW_BYTES).max(1).ilog2();
    round_trip * round_trips + Duration::from_secs_f64(bytes as f64 / HEALTHY_BYTES_PER_SECOND)
}

impl Lines {
    pub(super) fn push(&mut self, peer: Address, bytes: u64, round_trip: Duration) -> Push {
        let due_at = Instant::now() + healthy_time(bytes, round_trip);
        let transfer = Arc::new(Transfer { peer, bytes, due_at, arrived_at: Mutex::new(None) });
        self.transfers.push(transfer.clone());
        Push(transfer)
    }

    /// How many bytes a second to ask for, now that the market has `carried` so many. A node that has
    /// just started goes on from what it `reported` last.
    pub(super) fn limit(&mut self, carried: Carried, reported: Option<u64>) -> Option<u64> {
        let now = Instant::now();
        let Some(&(then, _)) = self.carried.back() else {
            self.carried.push_back((now, carried));
            self.capacity = reported.unwrap_or(0) as f64;
            self.kind = reported.map_or(Kind::Unknown, |_| Kind::Thin);
            self.waited_at = reported.map(|_| now);
            return reported;
        };
        let (step, (rate, leased_part)) =
            ((now - then).min(MEMORY).as_secs_f64(), self.rate(carried, now));
        let (mut wait, peers) = self.wait(now);
        wait = wait.saturating_sub(self.longest_turn * TURNS_PER_PUSH);
        if self.transfers.iter().map(|it| it.bytes).sum::<u64>() < LEAST_JAM_BYTES {
            wait = Duration::ZERO;
        }
        if peers > 1 || self.holds_up_proofs {
            self.note_wait(wait, now);
        }
        if self.kind == Kind::Thin && self.waited_at.is_some_and(|at| now - at >= LAPSE) {
            self.kind = Kind::Unknown;
        }
        let load = wait.div_duration_f64(TARGET);
        if load <= 1.0 {
            let is_calm = peers > 1 && self.waited_at.is_none_or(|at| now - at >= CALM);
            let gain = if is_calm { CALM_GAIN } else { 1.0 };
            self.capacity = self.capacity.max(rate * gain);
        } else if rate > 0.0 {
            self.capacity = rate.max(self.capacity + (rate - self.capacity) * step / SINKING);
        }
        if self.kind != Kind::Fat
            && self.full_at.is_none_or(|at| now - at >= WARINESS)
            && self.is_fat()
        {
            self.kind = Kind::Fat;
        }
        if self.kind == Kind::Fat && load <= 1.0 {
            self.capacity = self.capacity.max(FAT_CAPACITY);
        }
        let share = 1.0 - leased_part * (1.0 - load.recip().clamp(LEAST_SHARE, 1.0));
        (self.kind == Kind::Thin).then(|| (self.capacity.max(LEAST_CAPACITY) * share) as u64)
    }

    fn note_wait(&mut self, wait: Duration, now: Instant) {
        if wait > TARGET {
            (self.kind, self.full_at) = (Kind::Thin, Some(now));
        }
        if wait >= NOTICEABLE {
            self.waited_at = Some(now);
            self.kind = if self.kind == Kind::Fat { Kind::Fat } else { Kind::Thin };
        }
    }

    /// The bytes a second that the market has lately carried, and the leases' part of them. With none, leases are suspected.
    fn rate(&mut self, carried: Carried, now: Instant) -> (f64, f64) {
        self.carried.push_back((now, carried));
        while self.carried.get(1).is_some_and(|&(at, _)| now - at >= AVERAGING) {
            self.carried.pop_front();
        }
        let (since, before) = self.carried[0];
        let leased = carried.leased.saturating_sub(before.leased) as f64;
        let all = leased + carried.uploaded.saturating_sub(before.uploaded) as f64;
        let leased_part = if all > 0.0 { leased / all } else { 1.0 };
        (all / (now - since).max(AVERAGING).as_secs_f64(), leased_part)
    }

    /// The longest wait to the middle one of the peers that have had pushes lately, and how many those are. So
    /// a minority that is frozen or far away is not taken for a jam.
    fn wait(&mut self, now: Instant) -> (Duration, usize) {
        let mut longest = BTreeMap::<Address, Duration>::new();
        self.transfers.retain(|it| {
            let under_way = (Arc::strong_count(it) > 1).then_some(now);
            let Some(until) = it.arrived_at.lock().or(under_way) else { return false };
            let wait = longest.entry(it.peer).or_default();
            *wait = until.saturating_duration_since(it.due_at).max(*wait);
            now - until < MEMORY
        });
        let mut waits = Vec::from_iter(longest.into_values());
        waits.sort_unstable();
        (waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default(), waits.len())
    }

    /// Whether some [`TELLING_BYTES`] have just arrived, on time and at a healthy rate.
    fn is_fat(&self) -> bool {
        let on_time = |it: &Arc<Transfer>| {
            it.arrived_at.lock().filter(|&at| at <= it.due_at).map(|at| (at, it.bytes))
        };
        let mut arrivals = Vec::from_iter(self.transfers.iter().filter_map(on_time));
        arrivals.sort_unstable();
        let span = healthy_time(TELLING_BYTES, Duration::ZERO);
        (0..arrivals.len()).any(|first| {
            let together =
                arrivals[first..].iter().take_while(|it| it.0 - arrivals[first].0 <= span);
            together.map(|it| it.1).sum::<u64>() >= TELLING_BYTES
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const PROOF_BYTES: u64 = 750_000;

    /// A node, and the market's count of bytes.
    #[derive(Default)]
    struct Node {
        lines: Lines,
        carried: Carried,
        /// How many bytes of witnesses it carries for each byte of a lease.
        witnesses: u64,
    }

    impl Node {
        /// Pushes a proof to each peer, which takes so many `millis`, while the market carries so many bytes
        /// a second. Gives the limit after that.
        async fn push(&mut self, millis: &[u64], round_trip: u64, rate: u64) -> Option<u64> {
            let round_trip = Duration::from_millis(round_trip);
            let begin = |peer| Some(self.lines.push(Address([peer; 20]), PROOF_BYTES, round_trip));
            let (mut pushes, mut limit) =
                (Vec::from_iter((0..millis.len() as u8).map(begin)), None);
            for elapsed in (10..=millis.iter().copied().fold(100, u64::max)).step_by(10) {
                advance(Duration::from_millis(10)).await;
                let arrived = pushes.iter_mut().zip(millis).filter(|it| *it.1 <= elapsed);
                arrived.filter_map(|it| it.0.take()).for_each(Push::arrived);
                self.carried.leased += rate / 100;
                self.carried.uploaded += rate / 100 * self.witnesses;
                limit = self.lines.limit(self.carried, None);
            }
            limit
        }

        async fn rest(&mut self, time: Duration) -> Option<u64> {
            advance(time).await;
            self.push(&[], 0, 0).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_cold_long_line_nor_a_frozen_minority_nor_a_hiccup_on_fat_lines_sets_a_limit()
    {
        assert_eq!(Node::default().push(&[1_050; 4], 150, 1_000_000).await, None);
        assert_eq!(Node::default().push(&[10, 10, 900, 900], 0, 1_000_000).await, None);
        let mut node = Node::default();
        node.push(&[10; 4], 0, 1_000_000).await;
        assert_eq!(node.push(&[900; 4], 0, 1_000_000).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_is_about_what_thin_lines_carried_and_outlasts_a_restart_but_not_a_long_quiet()
     {
        let mut node = Node::default();
        for _ in 0..4 {
            node.push(&[600; 4], 0, 6_000_000).await;
        }
        let limit = node.rest(Duration::from_mins(9)).await;
        assert!(limit.is_some_and(|it| (5_900_000..6_100_000).contains(&it)), "{limit:?}");

        let mut restarted = Lines::default();
        assert_eq!(
            [restarted.limit(node.carried, limit), restarted.limit(node.carried, limit)],
            [limit; 2]
        );
        assert_eq!(node.rest(Duration::from_mins(1)).await, None);
        advance(LAPSE).await;
        assert_eq!(restarted.limit(node.carried, limit), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_jam_of_witnesses_leaves_leases_their_bytes_and_a_jam_of_leases_does_not() {
        for (witnesses, is_cut) in [(2, false), (0, true)] {
            let (mut node, mut limit) = (Node { witnesses, ..Node::default() }, None);
            for _ in 0..3 {
                limit = node.push(&[4_500; 2], 0, 9_000_000).await;
            }
            assert_eq!(limit.unwrap() < 9_000_000, is_cut, "{limit:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_peer_sets_a_limit_only_if_no_majority_can_do_without_it() {
        for is_needed in [false, true] {
            let mut node = Node::default();
            node.lines.holds_up_proofs = is_needed;
            assert_eq!(node.push(&[3_000], 0, 1_000_000).await.is_some(), is_needed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pushes_that_wait_for_the_cpu_set_no_limit() {
        for (turn, is_limited) in [(100, false), (1, true)] {
            let mut node = Node::default();
            node.lines.longest_turn = Duration::from_millis(turn);
            assert_eq!(node.push(&[3_000; 4], 0, 1_000_000).await.is_some(), is_limited);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_follows_lines_that_grow_thin_and_ends_some_time_after_they_widen() {
        let mut node = Node::default();
        node.push(&[10; 4], 0, 90_000_000).await;
        for _ in 0..9 {
            node.push(&[3_000; 4], 0, 2_000_000).await;
        }
        assert!(node.rest(MEMORY * 2).await.is_some_and(|it| it < 3_000_000));
        assert!(node.push(&[10; 4], 0, 0).await.is_some());
        node.rest(WARINESS).await;
        assert_eq!(node.push(&[10; 4], 0, 0).await, None);
    }
}
