//! Tells when jobs end so soon after their offers that the queues already show all their cost.
//!
//! The governor is cautious because most of an offer's cost comes a proving time later. With quick jobs
//! that caution only wastes capacity: one burst would set the rate for a minute.

use std::time::Duration;

use tokio::time::Instant;

/// Jobs are quick once their mean life has been under this time, for this time. Rates are averaged over it too.
const QUICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turnover {
    /// When it last looked, and how many offers had been made and had ended by then.
    last: Option<(Instant, [u64; 2])>,
    /// Of both, in a second.
    rates: [f64; 2],
    quick_since: Option<Instant>,
}

impl Turnover {
    /// How many jobs pass through the network in a second, if they are quick.
    pub(super) fn of_quick_jobs(
        &mut self,
        offers_made: u64,
        open: u64,
        now: Instant,
    ) -> Option<f64> {
        let counts = [offers_made, offers_made.saturating_sub(open)];
        let (then, before) = self.last.replace((now, counts))?;
        let step = (now - then).max(Duration::from_millis(1));
        let weight = 1.0 - (-step.div_duration_f64(QUICK)).exp();
        for (rate, (count, before)) in self.rates.iter_mut().zip(counts.into_iter().zip(before)) {
            *rate += (count.saturating_sub(before) as f64 / step.as_secs_f64() - *rate) * weight;
        }
        // By Little's law. A burst of long jobs raises only one of the two rates at a time.
        let rate = self.rates[0].min(self.rates[1]);
        let is_quick = open as f64 <= rate * QUICK.as_secs_f64();
        self.quick_since = is_quick.then(|| self.quick_since.unwrap_or(now));
        self.quick_since.filter(|since| *since + QUICK <= now).map(|_| rate)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::super::governor::Governor;
    use super::*;

    /// 1,200 slots start at once on a node that ends 2,000 jobs a second. Gives the jobs a second between
    /// the 6th and the 16th second, and whether they ever counted as quick.
    fn burst(proving_ticks: usize) -> (u64, bool) {
        let (mut governor, mut turnover) = (Governor::default(), Turnover::default());
        let (start, mut proving) = (Instant::now(), VecDeque::from(vec![0; proving_ticks]));
        let (mut offered, mut ended, mut queued, mut at_first, mut was_quick) = (0, 0, 0, 0, false);
        for tick in 0..160 {
            let now = start + Duration::from_millis(100 * tick);
            let delay = Duration::from_millis(20 + queued / 2);
            if let Some(rate) = turnover.of_quick_jobs(offered, offered - ended, now) {
                governor.note_quick_jobs(rate, delay);
                was_quick = true;
            }
            let limit = u64::from(governor.limit(delay, offered, now) / 10);
            let offers = limit.min(1_200 - (offered - ended));
            offered += offers;
            proving.push_back(offers);
            queued += proving.pop_front().unwrap();
            (ended, queued) = (ended + queued.min(200), queued.saturating_sub(200));
            at_first = if tick < 60 { ended } else { at_first };
        }
        ((ended - at_first) / 10, was_quick)
    }

    #[test]
    fn a_first_burst_of_quick_jobs_does_not_hold_the_rate_down() {
        let (rate, _) = burst(1);
        assert!(rate >= 1_900, "{rate}");
    }

    #[test]
    fn a_burst_of_long_jobs_never_passes_for_quick_ones() {
        assert!([20, 40, 100].into_iter().all(|ticks| !burst(ticks).1));
    }
}
