//! Finds the rate of offers at which a node's queues stay short.
//!
//! Most of an offer's cost comes a whole proving time after it, so a rate that jumped about would
//! only build the next backlog. There are two parts. The *capacity* moves slowly: it is what went
//! out just before the queues grew, and it creeps up while they are short. The limit is the capacity
//! scaled down by the present delay, which acts at once and leaves nothing behind.
//!
//! A swing in the rate hardly shows in the delay, since the proofs of a crest come in a trough. But
//! a fall in capacity that comes at a crest finds more proofs under way. So a slight delay never takes
//! the capacity below the long mean of the rate, and after an overload it grows very slowly at first.
//! A short delay is no overload, and queues that stay empty for longer than a trough end the caution early.
//!
//! The capacity has a floor. A node that cannot bear even that would swing, since it would be asked
//! for twice its fill whenever no proofs were coming. So at the floor a delay that is *growing*
//! counts twice. One that stands still, as it does when offers are not its cause, counts only once.

use std::time::Duration;

use tokio::time::Instant;

use super::TARGET;

/// In offers a second. Queues may be long for reasons that fewer offers would not cure.
const LEAST_CAPACITY: f64 = 128.0;
/// Over how many seconds the rate of offers is averaged. A batch's leaves all go out together.
const AVERAGING: f64 = 4.0;
/// The same for the mean rate, which has to span most of a swing.
const LONG_AVERAGING: f64 = 15.0;
/// The least capacity as a share of the mean rate: at a delay just over the target, and at an endless one.
const SHARES_OF_MEAN: (f64, f64) = (1.02, 0.816);
/// The share of itself by which the peak rate fades in a second.
const FADING: f64 = 0.03;
/// The share of itself by which the capacity grows in a second: at half the target, and at most.
const GROWTH: f64 = 0.03;
const FASTEST_GROWTH: f64 = 0.2;
/// Just after offers have filled the queues, short ones only mean that the proofs have yet to come.
/// So growth starts from a small share of itself, and takes this many seconds to return, most of it late.
const CAUTION: f64 = 60.0;
const LEAST_DARING: f64 = 0.02;
/// How much faster the caution passes once the queues have been short for all of the long mean.
const REASSURANCE: f64 = 3.0;
/// Over about how many seconds a longer delay becomes the usual one, and brings all of the caution.
/// It is a proving time.
const HABITUATION: f64 = 10.0;
/// A longer step means that the log stood still, which says nothing about capacity.
const LONGEST_STEP: Duration = Duration::from_secs(1);

pub(super) struct Governor {
    /// When it last looked, and how many offers had been made by then.
    last: Option<(Instant, u64)>,
    rate: f64,
    mean_rate: f64,
    peak_rate: f64,
    capacity: f64,
    /// The share of its caution that has passed.
    boldness: f64,
    /// For how many seconds the delay has been under half the target.
    calm: f64,
    /// In seconds, while the queues are long. It follows the delay down at once, and up slowly.
    usual_delay: Option<f64>,
}

impl Default for Governor {
    fn default() -> Governor {
        Governor {
            last: None,
            rate: 0.0,
            mean_rate: 0.0,
            peak_rate: 0.0,
            capacity: f64::INFINITY,
            boldness: 1.0,
            calm: 0.0,
            usual_delay: None,
        }
    }
}

impl Governor {
    /// How many offers a second to ask for, while requests wait for `delay`. It is never zero.
    pub(super) fn limit(&mut self, delay: Duration, offers_made: u64, now: Instant) -> u32 {
        let (then, before) = self.last.replace((now, offers_made)).unwrap_or((now, offers_made));
        let step = (now - then).min(LONGEST_STEP).as_secs_f64();
        if now - then <= 10 * LONGEST_STEP {
            let offers = offers_made.saturating_sub(before) as f64;
            let average = |rate: f64, over: f64| {
                rate * (-(now - then).as_secs_f64() / over).exp() + offers / over
            };
            self.rate = average(self.rate, AVERAGING);
            self.mean_rate = average(self.mean_rate, LONG_AVERAGING);
        }
        self.peak_rate = self.rate.max(self.peak_rate * (1.0 - FADING * step));

        let room = TARGET.div_duration_f64(delay);
        self.calm = if room > 2.0 { self.calm + step } else { 0.0 };
        if room < 1.0 {
            let share = SHARES_OF_MEAN.0 * room + SHARES_OF_MEAN.1 * (1.0 - room);
            let borne = self.peak_rate.max(share * self.mean_rate);
            self.capacity = self.capacity.min(borne).max(LEAST_CAPACITY);
            let shaken = (self.boldness - step / HABITUATION).max(0.0);
            self.boldness = if self.peak_rate > LEAST_CAPACITY { shaken } else { 1.0 };
        } else {
            let pace = if self.calm > LONG_AVERAGING { REASSURANCE } else { 1.0 };
            self.boldness = (self.boldness + pace * step / CAUTION).min(1.0);
            let daring = LEAST_DARING + (1.0 - LEAST_DARING) * self.boldness.powi(4);
            self.capacity *= 1.0 + (GROWTH * (room - 1.0)).min(FASTEST_GROWTH) * daring * step;
        }
        let steadiness = self.steadiness(delay, step);
        let damping = if self.capacity > LEAST_CAPACITY { 1.0 } else { steadiness };
        (self.capacity * room.min(1.0) * damping).max(1.0) as u32
    }

    /// Learns that so many [quick jobs](super::turnover) a second leave queues of this `delay`. The node
    /// bears that rate, and with empty queues may try twice as many.
    pub(super) fn note_quick_jobs(&mut self, rate: f64, delay: Duration) {
        self.peak_rate = self.peak_rate.max(rate);
        self.capacity = self.capacity.max(rate * (2.0 - delay.div_duration_f64(TARGET)));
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
        backlog: f64,
    }

    impl Model {
        /// Runs for `seconds` with so many `units` a second. Gives the share of them that was used,
        /// and the longest delay.
        fn run(&mut self, seconds: u32, units: f64) -> (f64, Duration) {
            let (mut used, mut longest) = (0.0, Duration::ZERO);
            for _ in 0..seconds * 10 {
                self.now += TICK;
                let delay = Duration::from_secs_f64(0.02 + self.backlog / units);
                let limit = self.governor.limit(delay, self.offers as u64, self.now);
                let offers = f64::from(limit).min(5_000.0) / 10.0;
                self.offers += offers;
                self.proving.push_back(offers);
                self.backlog += (offers + self.proving.pop_front().unwrap()) / 2.0;
                let done = self.backlog.min(units / 10.0);
                (self.backlog, used, longest) =
                    (self.backlog - done, used + done, longest.max(delay));
            }
            (used / units / f64::from(seconds), longest)
        }
    }

    /// A node that has had 1,000 units a second for 210 s and so many more.
    fn busy_for(seconds: u32) -> Model {
        let (governor, proving) = (Governor::default(), [0.0; 100].into());
        let mut model = Model { governor, now: Instant::now(), offers: 0.0, proving, backlog: 0.0 };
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

    /// A limit: see `journal/bug-steep-fall.md`. No governor has fewer offers under way at its worst
    /// moment than one that never swings, and none does better after a fall than to offer nothing.
    #[test]
    fn no_governor_that_keeps_a_node_busy_has_short_queues_90_seconds_after_a_steep_fall() {
        let steadiest = Model { proving: [94.0; 100].into(), backlog: 0.0, ..busy_for(0) };
        assert!(seconds_owed(&steadiest) - 90.0 > (TARGET * 5).as_secs_f64());
    }

    /// Gives a node each capacity in turn, and judges it once it has had so many seconds to settle.
    fn follows(capacities: impl IntoIterator<Item = (f64, u32)>) {
        let (governor, proving) = (Governor::default(), [0.0; 100].into());
        let mut model = Model { governor, now: Instant::now(), offers: 0.0, proving, backlog: 0.0 };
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
        let is_done = |tick: &u32| {
            let delay = Duration::from_millis(if is_slow(tick / 10) { 1_000 } else { 20 });
            let limit = governor.limit(delay, offers as u64, start + TICK * *tick);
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
            let (governor, proving) = (Governor::default(), vec![0.0; seconds * 10].into());
            let mut model =
                Model { governor, now: Instant::now(), offers: 0.0, proving, backlog: 0.0 };
            model.run(400, 1_000.0);
            let (used, longest) = model.run(600, 1_000.0);
            assert!(used > 0.97 && longest < TARGET * 3 / 2, "{seconds}: {used} used, {longest:?}");
        }
    }

    #[test]
    fn a_delay_that_fewer_offers_do_not_cure_still_lets_some_out() {
        let (mut governor, start) = (Governor::default(), Instant::now());
        for tick in 0..600 {
            assert_eq!(governor.limit(TARGET * 2, 0, start + TICK * tick), 64);
        }
    }
}
