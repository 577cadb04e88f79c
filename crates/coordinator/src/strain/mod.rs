//! How far behind this node is with its clients, and how much new work it can bear.
//!
//! Every queue that a request waits in is timed: the threads that serve clients, those that vet, the
//! `links`, the pulls and the log. None of these figures includes anything that a client can slow down by itself. They go
//! into the node's readings, where a majority's word slows the market's offers and makes it patient
//! with expired leases. So work in hand is finished first, and the rest waits as unoffered jobs,
//! which cost nothing.
//!
//! The `governor` sets the rate of offers, by the queues that only offers fill. Pushes of long proofs also wait
//! behind witnesses, so their wait goes to `lines`, which sets the rate of bytes. The `tempo` spaces out what provers cost even when idle.

mod governor;
mod lines;
mod links;
mod tempo;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use coppice_market::Market;
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use self::governor::{Governor, Progress};
use self::lines::{Lines, Push};
use self::links::Links;
use self::tempo::Tempo;

/// The delay to settle at. Clients start to send copies elsewhere at half a second.
const TARGET: Duration = Duration::from_millis(300);
/// If claims take this long though the queues here are short, it is the provers that lack CPU.
const SLOW_CLAIM: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
/// A queue's wait is the median of so many samples. An election or a pause makes one long sample,
/// and is no reason to hold back work.
const SAMPLES: usize = 9;
/// How often a call goes to the back of a thread's queue before it is answered.
const TURNS_PER_CALL: u32 = 4;
/// For how long the quickest commit is taken for what the network and the disks need anyway.
const BASELINE_MEMORY: Duration = Duration::from_secs(30);
/// The queues of an overloaded node fill and empty in waves, a few seconds apart.
const JAM_MEMORY: Duration = Duration::from_secs(10);
/// How many times the median delay of such a wave its slowest message may take.
const JAM_TAIL: u32 = 3;

#[derive(Default)]
pub(crate) struct Strain {
    gauges: Mutex<Gauges>,
    /// The tempo's, copied out because every message on every work stream asks for it.
    slowdown: AtomicU32,
}

#[derive(Default)]
struct Gauges {
    threads: Vec<Waits>,
    log: Waits,
    /// The waits behind other proofs, for room or for a parcel's link. And those of long proofs' pushes between workers.
    parcels: Links,
    pushes: Links,
    pulls: Waits,
    /// Recent commits that no later one has beaten, so the first is the quickest.
    quickest_commits: VecDeque<(Instant, Duration)>,
    governor: Governor,
    lines: Lines,
    /// The longest queue's wait, smoothed over about a second.
    mean_delay: Duration,
    /// The longest delay of a recent overload, and when that was.
    jam: Option<(Duration, Instant)>,
    tempo: Tempo,
    /// When it may next warn of an overload.
    quiet_until: Option<Instant>,
}

impl Gauges {
    fn note_delay(&mut self) {
        let (queued, delay) = (self.longest_queue().0, self.delay());
        self.mean_delay = (self.mean_delay * 7 + queued.min(TARGET)) / 8;
        if delay > TARGET.max(self.recent_jam()) {
            self.jam = Some((delay, Instant::now()));
        }
    }

    fn recent_jam(&self) -> Duration {
        self.jam.filter(|(_, at)| at.elapsed() < JAM_MEMORY).map_or(Duration::ZERO, |it| it.0)
    }

    /// The longest wait among the queues that fewer offers would shorten, and the queue that has it.
    fn longest_queue(&self) -> (Duration, &'static str) {
        let turns = self.threads.iter().map(|waits| (waits.median() * TURNS_PER_CALL, "threads"));
        let others = [(self.parcels.delay(), "links"), (self.pulls.median(), "pulls")];
        turns.chain(others).fold((self.log.median(), "log"), Ord::max)
    }

    fn delay(&self) -> Duration {
        self.longest_queue().0.max(self.pushes.delay())
    }
}

#[derive(Default)]
struct Waits([Duration; SAMPLES]);

impl Waits {
    fn note(&mut self, wait: Duration) {
        self.0.rotate_right(1);
        self.0[0] = wait;
    }

    fn median(&self) -> Duration {
        let mut waits = self.0;
        *waits.select_nth_unstable(SAMPLES / 2).1
    }
}

impl Strain {
    /// Learns how long one of this node's own records `took` to be applied here.
    pub(crate) fn note_commit(&self, took: Duration) {
        let Gauges { log, quickest_commits, .. } = &mut *self.gauges.lock();
        quickest_commits.retain(|(at, quick)| *quick < took && at.elapsed() < BASELINE_MEMORY);
        quickest_commits.push_back((Instant::now(), took));
        log.note(took - quickest_commits[0].1);
    }

    /// Learns how long a parcel of short proofs, which needed `peer`'s report, had to `wait` for the link.
    pub(crate) fn note_parcel(&self, peer: Address, wait: Duration) {
        let Gauges { parcels, pushes, .. } = &mut *self.gauges.lock();
        parcels.note(peer, wait);
        pushes.note_answer(peer);
    }

    /// The same for the pushes of a group of long proofs.
    pub(crate) fn note_pushes(&self, peer: Address, wait: Duration) {
        let Gauges { parcels, pushes, .. } = &mut *self.gauges.lock();
        pushes.note(peer, wait);
        parcels.note_answer(peer);
    }

    /// Learns that a group of proofs could not be taken to `peer`.
    pub(crate) fn note_failed_link(&self, peer: Address) {
        let Gauges { parcels, pushes, .. } = &mut *self.gauges.lock();
        [parcels, pushes].into_iter().for_each(|links| links.note_failure(peer));
    }

    /// Counts a group of proofs as waiting behind those that `peer` has yet to report on, until `since` is dropped.
    /// Such a group is not pushed, so no other gauge sees it.
    pub(crate) fn watch_wait_for_room(&self, peer: Address, since: &Arc<Instant>) {
        self.gauges.lock().parcels.watch(peer, since);
    }

    /// Counts the pushes of a group of proofs to `peer` as under way, until `due_at` is dropped.
    pub(crate) fn watch_pushes(&self, peer: Address, due_at: &Arc<Instant>) {
        self.gauges.lock().pushes.watch(peer, due_at);
    }

    /// Times the push of a proof of so many `bytes` to `peer`.
    pub(crate) fn time_push(&self, peer: Address, bytes: u64) -> Push {
        let Gauges { lines, quickest_commits, .. } = &mut *self.gauges.lock();
        // A follower's record goes to the leader, to a majority, and back.
        let round_trip = quickest_commits.front().map_or(TARGET, |it| it.1 / 2);
        lines.push(peer, bytes, round_trip)
    }

    /// See [`coppice_market::Workload::bytes_per_second`]. This node `reported` that last.
    pub(crate) fn bytes_per_second(&self, market: &Market, reported: Option<u64>) -> Option<u64> {
        let Gauges { lines, threads, pushes, .. } = &mut *self.gauges.lock();
        lines.longest_turn = threads.iter().flat_map(|it| it.0).max().unwrap_or_default();
        lines.holds_up_proofs = pushes.delay() > TARGET;
        lines.limit(market.bytes_carried(), reported)
    }

    /// Learns how long the workers' pulls now `wait` behind each other.
    pub(crate) fn note_pulls(&self, wait: Duration) {
        self.gauges.lock().pulls.note(wait);
    }

    /// How long a request now waits.
    pub(crate) fn delay(&self) -> Duration {
        self.gauges.lock().delay()
    }

    /// How long a message that is on its way here may have been held up.
    pub(crate) fn longest_delay(&self) -> Duration {
        let gauges = self.gauges.lock();
        gauges.delay().max(gauges.recent_jam() * JAM_TAIL)
    }

    /// The least time between messages that each cost signatures or a sync. While requests queue anyway,
    /// fewer and larger messages shorten the queues by more than this adds.
    pub(crate) fn batching_delay(&self) -> Duration {
        self.gauges.lock().mean_delay / 2
    }

    /// See [`coppice_protocol::Notice::Slowdown`].
    pub(crate) fn slowdown(&self) -> u32 {
        self.slowdown.load(Ordering::Relaxed).max(1)
    }

    /// The greatest slowdown that some prover may still be keeping to.
    pub(crate) fn slowdown_in_force(&self) -> u32 {
        self.gauges.lock().tempo.in_force(Instant::now())
    }

    /// The delay, and how many offers a second this node can bear, given how many `provers` are
    /// connected here, and how many `offers` it has seen made and `ended`.
    pub(crate) fn assess(
        &self,
        market: &Market,
        provers: usize,
        (offers, ended): (u64, u64),
    ) -> (Duration, u32) {
        let (gauges, now) = (&mut *self.gauges.lock(), Instant::now());
        let members = market.membership().present().members.len();
        gauges.parcels.sample(members);
        gauges.pushes.sample(members);
        let (delay, queue) = gauges.longest_queue();
        let is_jammed = delay > TARGET || Duration::from(market.claim_delay()) > SLOW_CLAIM;
        let crowd = tempo::crowd(provers, market.rules());
        self.slowdown.store(gauges.tempo.slowdown(is_jammed, crowd, now), Ordering::Relaxed);
        gauges.note_delay();
        let limit = gauges.governor.limit(delay, Progress { offers, ended }, now);
        if delay > TARGET && gauges.quiet_until.is_none_or(|until| until <= now) {
            gauges.quiet_until = Some(now + WARNING_INTERVAL);
            tracing::warn!(
                ?delay,
                queue,
                offers_per_second = limit,
                "overloaded; asking for less work"
            );
        }
        (gauges.delay(), limit)
    }

    /// Counts the wait for a turn on `threads` among the delays, for as long as it runs.
    pub(crate) async fn mind_queue(self: Arc<Self>, threads: Handle) {
        let gauge = {
            let gauges = &mut self.gauges.lock().threads;
            gauges.push(Waits::default());
            gauges.len() - 1
        };
        loop {
            let (queued, mut turn) = (Instant::now(), pin!(threads.spawn(async {})));
            // A turn that does not come at all must show as well.
            while timeout(SAMPLING_INTERVAL, &mut turn).await.is_err() {
                self.gauges.lock().threads[gauge].note(queued.elapsed());
            }
            self.gauges.lock().threads[gauge].note(queued.elapsed());
            sleep(SAMPLING_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delay_after(strain: &Strain, commits: &[u64]) -> u128 {
        commits.iter().for_each(|&millis| strain.note_commit(Duration::from_millis(millis)));
        strain.delay().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_jam_makes_a_node_patient_and_its_messages_fewer_but_not_for_long() {
        let strain = Strain::default();
        let after = |millis| {
            let mut gauges = strain.gauges.lock();
            (0..SAMPLES).for_each(|_| gauges.log.note(Duration::from_millis(millis)));
            (0..50).for_each(|_| gauges.note_delay());
            drop(gauges);
            [strain.longest_delay(), strain.batching_delay()].map(|it| it.as_millis())
        };
        assert_eq!([after(0), after(1_000), after(0)], [[0, 0], [3_000, 149], [3_000, 0]]);
        tokio::time::advance(JAM_MEMORY).await;
        assert_eq!(after(0), [0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_pushes_make_a_node_patient_but_only_slow_parcels_hold_offers_and_groups_back() {
        let wait = Duration::from_secs(4);
        for (is_push, queued) in [(true, Duration::ZERO), (false, wait)] {
            let strain = Strain::default();
            let note = if is_push { Strain::note_pushes } else { Strain::note_parcel };
            (0..SAMPLES).for_each(|_| note(&strain, Address([1; 20]), wait));
            strain.gauges.lock().note_delay();
            assert_eq!((strain.delay(), strain.gauges.lock().longest_queue().0), (wait, queued));
            assert_eq!(strain.batching_delay().is_zero(), is_push);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_distance_nor_an_election_is_a_queue() {
        let strain = Strain::default();
        assert_eq!(delay_after(&strain, &[600; 20]), 0);
        assert_eq!(delay_after(&strain, &[5_000, 900, 600]), 0);
        assert_eq!(delay_after(&strain, &[1_600; 5]), 1_000);

        tokio::time::advance(BASELINE_MEMORY).await;
        assert_eq!(delay_after(&strain, &[1_600; 5]), 0, "the leader has moved further away");
    }
}
