//! The strikes as text, for the next run. Each line is one strike against one kind.
//!
//! Times are milliseconds on the wall clock. A line that cannot be read is left out, and a clock that has
//! stepped back makes no bar longer than a new one.

use std::str::{FromStr, SplitWhitespace};
use std::time::{Duration, SystemTime};

use coppice_proof::{Blob, Work};
use tokio::time::Instant;

use super::{Failures, Kind, MOST_STRIKES, Place, Record, SHORTEST_BAR, Strike};

const PLACES: [Place; 3] = [Place::Leaf, Place::Merge, Place::Root];

/// One moment on both clocks.
#[derive(Clone, Copy)]
struct Now(Instant, Duration);

impl Now {
    fn read() -> Now {
        // In a simulation the runtime's clock runs ahead of the system's.
        let (now, system) = (Instant::now(), std::time::Instant::now());
        let lead = now.saturating_duration_since(system.into());
        Now(now, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + lead)
    }

    fn date(self, moment: Instant) -> u128 {
        (self.1 + (moment - self.0)).saturating_sub(self.0 - moment).as_millis()
    }

    /// The moment of a `date`, or the present if that is earlier.
    fn moment(self, date: u64) -> Option<Instant> {
        self.0.checked_sub(self.1.saturating_sub(Duration::from_millis(date)))
    }
}

fn next<T: FromStr>(words: &mut SplitWhitespace<'_>) -> Option<T> {
    words.next()?.parse().ok()
}

fn line(kind: &Kind, record: &Record, strike: &Strike, now: Now) -> String {
    let Strike { lease, work: Work(work), ran_out_of_time, is_slashed, is_own_fault, .. } = strike;
    let [began, failed] = [strike.began_at, strike.failed_at].map(|it| now.date(it));
    let since = strike.proved_since.0;
    let stopped = record.retry_at.map_or("-".into(), |at| now.date(at - SHORTEST_BAR).to_string());
    let scope = match kind.rollup {
        None => String::new(),
        Some((rollup, None)) => rollup.to_string(),
        Some((rollup, Some(Blob { digest, size }))) => format!("{rollup} {digest} {size}"),
    };
    let (proved, system, place) = (record.proved.0, kind.system, kind.place as usize);
    format!(
        "{lease} {work} {since} {began} {failed} {ran_out_of_time} {is_slashed} {is_own_fault} \
         {proved} {stopped} {system} {place} {scope}\n"
    )
}

impl Failures {
    /// All the strikes, if any has changed since the last call.
    pub(crate) fn take_changes(&mut self) -> Option<String> {
        std::mem::take(&mut self.has_changed).then(|| {
            let now = Now::read();
            let lines = self.records.iter().flat_map(|(kind, record)| {
                record.strikes.iter().map(move |strike| line(kind, record, strike, now))
            });
            lines.collect()
        })
    }

    pub(crate) fn parse(text: &str) -> Failures {
        let (mut failures, now) = (Failures::default(), Now::read());
        text.lines().for_each(|line| _ = failures.add(&mut line.split_whitespace(), now));
        failures
    }

    fn add(&mut self, words: &mut SplitWhitespace<'_>, now: Now) -> Option<()> {
        let strike = Strike {
            lease: next(words)?,
            work: Work(next(words)?),
            proved_since: Work(next(words)?),
            began_at: now.moment(next(words)?)?,
            failed_at: now.moment(next(words)?)?,
            ran_out_of_time: next(words)?,
            is_slashed: next(words)?,
            is_own_fault: next(words)?,
        };
        let (proved, stopped) = (Work(next(words)?), next(words).and_then(|it| now.moment(it)));
        let (system, place, rollup) =
            (next(words)?, *PLACES.get(next::<usize>(words)?)?, next(words));
        let program = next(words).zip(next(words)).map(|(digest, size)| Blob { digest, size });
        let record =
            self.record_mut(Kind { system, rollup: rollup.map(|it| (it, program)), place }, now.0);
        (record.proved, record.retry_at) = (proved, stopped.map(|at| at + SHORTEST_BAR));
        (record.strikes.len() < MOST_STRIKES).then(|| record.strikes.push(strike))
    }
}
