//! Finds the rate of offers at which a node's queues stay short.
//!
//! A job costs a node twice: its claim at once, and its proof a proving time later. So the *throughput* is
//! the mean of two rates, of offers and of ended leases. While requests queue, that is the node's
//! capacity, however the offers have swung. Its recent *peak* is the basis of the limit.
//!
//! - Above the target delay, the limit is the peak scaled down by the delay.
//! - Below it, the limit is the peak and some *headroom*, which grows while the queues stay short.
//!   The headroom is never zero. Otherwise each delay that offers did not cause would lower the peak for good.
//!
//! The peak has a floor. A node that cannot bear even that would swing, since it would be asked
//! for twice its fill whenever no proofs were coming. So at the floor a delay that is *growing*
//! counts twice. One that stands still, as it does when offers are not its cause, counts only once.

use std::time::Duration;

use tokio::time::Instant;

use super::TARGET;

/// In offers a second. Queues may be long for reasons that fewer offers would not cure.
const LEAST_CAPACITY: f64 = 128.0;
/// Over how many seconds the throughput is averaged. A batch's leaves all go out together.
const AVERAGING: f64 = 2.0;
/// The share of itself by which the peak fades in a second.
const FADING: f64 = 0.035;
/// As a share of the peak, with empty queues. More would swing, since a trough of proofs also empties them.
const LEAST_HEADROOM: f64 = 0.25;
/// Queues are short below this share of the target.
const SHORT: f64 = 0.7;
/// So many seconds of short queues add the whole peak to the headroom, most of it late. Twice as many end the limit.
const RECOVERY: f64 = 30.0;
const FULL_CALM: f64 = 2.0 * RECOVERY;
/// How many of those seconds one second of long queues undoes.
const SETBACK: f64 = 3.0;
/// Over about how many seconds a longer delay becomes the usual one. It is a proving time.
const HABITUATION: f64 = 10.0;
/// A longer step means that the log stood still, which says nothing about capacity.
const LONGEST_STEP: Duration = Duration::from_secs(1);

/// What this node has seen the market do.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub(super) offers: u64,
    /// The offers and leases that are over. A span is one, however many slots it took.
    pub(super) ended: u64,
}

pub(super) struct Governor {
    last: Option<(Instant, Progress)>,
    /// Both are in jobs a second.
    throughput: f64,
    peak: f64,
    /// The seconds of short queues that no setback has undone, up to [`FULL_CALM`].
    calm: f64,
    /// In seconds, while the queues are long. It follows the delay down at once, and up slowly.
    usual_delay: Option<f64>,
}

impl Default for Governor {
    fn default() -> Governor {
        Governor { last: None, throughput: 0.0, peak: 0.0, calm: FULL_CALM, usual_delay: None }
    }
}

impl Governor {
    /// How many offers a second to ask for, while requests wait for `delay`. It is never zero.
    pub(super) fn limit(&mut self, delay: Duration, progress: Progress, now: Instant) -> u32 {
        let (then, before) = self.last.replace((now, progress)).unwrap_or((now, progress));
        let (elapsed, load) = ((now - then).as_secs_f64(), delay.div_duration_f64(TARGET));
        let step = elapsed.min(LONGEST_STEP.as_secs_f64());
        if now > then && now - then <= 10 * LONGEST_STEP {
            let done =
                (progress.offers + progress.ended).saturating_sub(before.offers + before.ended);
            let weight = 1.0 - (-elapsed / AVERAGING).exp();
            self.throughput += (done as f64 / 2.0 / elapsed - self.throughput) * weight;
        }
        self.peak = self.throughput.max(self.peak * (1.0 - FADING * step)).max(LEAST_CAPACITY);
        let gained = if load < SHORT { step } else { -SETBACK * step };
        self.calm = (self.calm + gained).clamp(0.0, FULL_CALM);

        let steadiness = self.steadiness(delay, step);
        let share = if load > 1.0 {
            (if self.peak > LEAST_CAPACITY { 1.0 } else { steadiness }) / load
        } else if self.calm < FULL_CALM {
            1.0 + (LEAST_HEADROOM + (self.calm / RECOVERY).powi(3)) * (1.0 - load)
        } else {
            f64::INFINITY
        };
        (self.peak * share).max(1.0) as u32
    }

    /// The share of a long `delay` that is not new.
    fn steadiness(&mut self, delay: Duration, step: f64) -> f64 {
        let present = delay.as_secs_f64();
        let follow = |usual: f64| (usual + (present - usual) * step / HABITUATION).min(present);
        self.usual_delay = (delay > TARGET).then(|| self.usual_delay.map_or(present, follow));
        self.usual_delay.map_or(1.0, |usual| usual / present)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// A node with endless jobs to offer. Each costs it half a unit at once, and half 10 s later.
    struct Model {
        governor: Governor,
        now: Instant,
        offers: f64,
        proving: VecDeque<f64>,
        /// The units that are queued, and the proofs among them.
        backlog: f64,
        queued_proofs: f64,
        ended: f64,
        /// One second in so many shows a long delay, whatever the load.
        slow_second_in: Option<u32>,
    }

    impl Model {
        fn new(proving_seconds: usize) -> Model {
            Model {
                governor: Governor::default(),
                now: Instant::now(),
                offers: 0.0,
                proving: vec![0.0; proving_seconds * 10].into(),
                backlog: 0.0,
                queued_proofs: 0.0,
                ended: 0.0,
                slow_second_in: None,
            }
        }

        /// Runs for `seconds` with so many `units` a second. Gives the share of them that was used,
        /// and the longest delay.
        fn run(&mut self, seconds: u32, units: f64) -> (f64, Duration) {
            let (mut used, mut longest) = (0.0, Duration::ZERO);
            for tick in 0..seconds * 10 {
                self.now += TICK;
                let delay = Duration::from_secs_f64(0.02 + self.backlog / units);
                let is_slow = self.slow_second_in.is_some_and(|period| tick / 10 % period == 0);
                let shown = delay.max(TARGET * 3 * is_slow.into());
                let progress = Progress { offers: self.offers as u64, ended: self.ended as u64 };
                let limit = self.governor.limit(shown, progress, self.now);
                let offers = f64::from(limit).min(5_000.0) / 10.0;
                self.offers += offers;
                self.proving.push_back(offers);
                let proofs = self.proving.pop_front().unwrap();
                self.backlog += (offers + proofs) / 2.0;
                let done = self.backlog.min(units / 10.0);
                let ended = (self.queued_proofs + proofs) * done / self.backlog;
                self.queued_proofs += proofs - ended;
                self.ended += ended;
                (self.backlog, used, longest) =
                    (self.backlog - done, used + done, longest.max(delay));
            }
            (used / units / f64::from(seconds), longest)
        }
    }

    /// A node that has had 1,000 units a second for 210 s and so many more.
    fn busy_for(seconds: u32) -> Model {
        let mut model = Model::new(10);
        model.run(210 + seconds, 1_000.0);
        model
    }

    /// The seconds that 50 units a second take over the offers that have been made already.
    fn seconds_owed(model: &Model) -> f64 {
        (model.backlog + model.proving.iter().sum::<f64>() / 2.0) / 50.0
    }

    #[test]
    fn whenever_a_steep_fall_comes_queues_are_short_soon_after_the_proofs_from_before_it() {
        for moment in 0..60 {
            let mut model = busy_for(moment);
            model.run(seconds_owed(&model) as u32 + 9, 50.0);
            let (used, longest) = model.run(120, 50.0);
            assert!(used > 0.94 && longest < TARGET * 5, "{moment}: {used} used, {longest:?}");
        }
    }

    #[test]
    fn whenever_a_steep_fall_comes_queues_are_short_after_110_seconds() {
        for moment in 0..60 {
            let mut model = busy_for(moment);
            model.run(110, 50.0);
            let (_, longest) = model.run(120, 50.0);
            assert!(longest < TARGET * 5, "{moment}: the queues are still long: {longest:?}");
        }
    }

    /// A limit: see `journal/bugs/steep-fall.md`. No governor has fewer offers under way at its worst
    /// moment than one that never swings, and none does better after a fall than to offer nothing.
    #[test]
    fn no_governor_that_keeps_a_node_busy_has_short_queues_90_seconds_after_a_steep_fall() {
        let steadiest = Model { proving: [94.0; 100].into(), backlog: 0.0, ..busy_for(0) };
        assert!(seconds_owed(&steadiest) - 90.0 > (TARGET * 5).as_secs_f64());
    }

    /// Gives a node each capacity in turn, and judges it once it has had so many seconds to settle.
    fn follows(capacities: impl IntoIterator<Item = (f64, u32)>) {
        let mut model = Model::new(10);
        for (units, settling) in capacities {
            model.run(settling, units);
            let (used, longest) = model.run(120, units);
            // Below the least capacity, only the delay itself holds offers back.
            let bearable = TARGET.mul_f64(if units < LEAST_CAPACITY { 5.0 } else { 1.5 });
            assert!(used > 0.94 && longest < bearable, "{units}: {used} used, {longest:?}");
        }
    }

    #[test]
    fn an_overloaded_node_stays_busy_with_short_queues_and_follows_its_capacity() {
        let gentle = [1_000.0, 300.0, 50.0, 3_000.0, 300.0, 3_000.0].map(|units| (units, 90));
        // After this fall, the proofs that are already under way take 300 s by themselves.
        follows(gentle.into_iter().chain([(50.0, 300 + 90)]));
    }

    /// Those proofs take 105 s, for a fall at this moment: see `journal/collapse.md`.
    #[test]
    fn queues_are_short_again_as_soon_as_the_proofs_from_before_a_steep_fall_are_done() {
        follows([(1_000.0, 90), (50.0, 105 + 5), (3_000.0, 90), (300.0, 90)]);
    }

    /// A node that could bear 2,000 offers a second has made 200 for two minutes, and `is_slow` in
    /// some of those seconds and the next. Gives the seconds that it takes to offer 30,000 jobs.
    fn seconds_for_a_burst(is_slow: impl Fn(u32) -> bool) -> u32 {
        let (mut governor, start, mut offers) = (Governor::default(), Instant::now(), 0.0);
        let mut earlier = VecDeque::from([0; 100]);
        let is_done = |tick: &u32| {
            let delay = Duration::from_millis(if is_slow(tick / 10) { 1_000 } else { 20 });
            earlier.push_back(offers as u64);
            let progress = Progress { offers: offers as u64, ended: earlier.pop_front().unwrap() };
            let limit = governor.limit(delay, progress, start + TICK * *tick);
            offers += f64::from(limit.min(if *tick < 1_200 { 200 } else { 2_000 })) / 10.0;
            offers >= 24_000.0 + 30_000.0
        };
        (0..).find(is_done).unwrap() / 10 - 120
    }

    #[test]
    fn a_slow_second_now_and_then_does_not_hold_up_a_burst_of_work() {
        for period in [20, 30, 60, 1_000] {
            let seconds = seconds_for_a_burst(|second| second % period == 115 % period);
            assert!(seconds < 35, "every {period} s: it took {seconds} s");
        }
    }

    #[test]
    fn a_long_overload_holds_up_a_burst_of_work_for_under_a_minute() {
        let seconds = seconds_for_a_burst(|second| (108..120).contains(&second));
        assert!(seconds < 60, "it took {seconds} s");
    }

    #[test]
    fn whatever_the_proving_time_an_overloaded_node_stays_busy_with_short_queues() {
        for seconds in [1, 3, 6, 13, 16, 24] {
            let mut model = Model::new(seconds);
            model.run(400, 1_000.0);
            let (used, longest) = model.run(600, 1_000.0);
            assert!(used > 0.97 && longest < TARGET * 3 / 2, "{seconds}: {used} used, {longest:?}");
        }
    }

    #[test]
    fn slow_seconds_during_a_backlog_do_not_wear_the_rate_down() {
        for period in [5, 10, 20] {
            let mut model = Model { slow_second_in: Some(period), ..busy_for(0) };
            let (used, _) = model.run(240, 1_000.0);
            assert!(used > 0.9, "one in {period}: {used} used");
        }
    }

    #[test]
    fn capacity_that_returns_during_a_backlog_is_soon_used_again() {
        let mut model = busy_for(0);
        model.run(20, 500.0);
        let (used, _) = model.run(60, 1_000.0);
        assert!(used > 0.88, "{used} used");
    }

    /// 1,200 slots start at once on a node that ends 2,000 jobs a second. Each job takes a tick.
    #[test]
    fn a_first_burst_of_quick_jobs_does_not_hold_the_rate_down() {
        let (mut governor, start) = (Governor::default(), Instant::now());
        let (mut progress, mut proving, mut queued, mut at_first) = (Progress::default(), 0, 0, 0);
        for tick in 0..160 {
            let delay = Duration::from_millis(20 + queued / 2);
            let limit = u64::from(governor.limit(delay, progress, start + TICK * tick) / 10);
            queued += proving;
            proving = limit.min(1_200 - (progress.offers - progress.ended));
            progress.offers += proving;
            progress.ended += queued.min(200);
            queued = queued.saturating_sub(200);
            at_first = if tick < 60 { progress.ended } else { at_first };
        }
        let rate = (progress.ended - at_first) / 10;
        assert!(rate >= 1_900, "{rate}");
    }

    #[test]
    fn a_delay_that_fewer_offers_do_not_cure_still_lets_some_out() {
        let (mut governor, start) = (Governor::default(), Instant::now());
        for tick in 0..600 {
            assert_eq!(governor.limit(TARGET * 2, Progress::default(), start + TICK * tick), 64);
        }
    }
}
