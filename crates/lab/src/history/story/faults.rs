//! The faults so far, and how much they excuse.
//!
//! No fault excuses a wrong answer. They matter only to the checks that involve an outside clock.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;

use super::Run;
use crate::scenario::{Fault, FaultKind};

/// How promptly a healthy network acts and tells, in real time.
const PROMPT: Duration = Duration::from_secs(2);
/// The messages in a row from a deadline or a delivery to the client that hears of it.
const HOPS: u32 = 8;

/// One fault as it really happened.
pub(crate) struct Outbreak {
    /// Its index in the scenario.
    pub(crate) fault: usize,
    pub(crate) kind: FaultKind,
    /// It ends at `Duration::MAX` until it has been undone.
    pub(crate) during: Range<Duration>,
    nodes: Vec<usize>,
}

pub(crate) struct Faults {
    pub(crate) outbreaks: Vec<Outbreak>,
    /// How far an outside clock may disagree with a healthy network, in scenario time.
    pub(crate) tolerance: Duration,
    kinds: Vec<FaultKind>,
    largest_minority: usize,
    aftermath: Duration,
}

impl Faults {
    pub(super) fn new(Run { scenario, timeline, .. }: &Run) -> Self {
        let network = scenario.network.longest_route();
        let transit = HOPS * (network.rtt + network.jitter) / 2 + network.worst_retransmissions();
        Self {
            outbreaks: Vec::new(),
            tolerance: PROMPT * timeline.speedup + transit,
            kinds: scenario.faults.iter().map(|fault| fault.kind).collect(),
            largest_minority: (scenario.coordinators - 1) / 2,
            // Elections and catching up take real time, whatever the speedup.
            aftermath: Fault::AFTERMATH * timeline.speedup,
        }
    }

    pub(super) fn started(&mut self, at: Duration, fault: usize, nodes: &[usize]) {
        if let Some(&kind) = self.kinds.get(fault) {
            let (during, nodes) = (at..Duration::MAX, nodes.to_vec());
            self.outbreaks.push(Outbreak { fault, kind, during, nodes });
        }
    }

    pub(super) fn ended(&mut self, at: Duration, fault: usize) {
        for outbreak in self.outbreaks.iter_mut().filter(|outbreak| outbreak.fault == fault) {
            outbreak.during.end = at;
        }
    }

    /// Whether no fault could have delayed anything in `period`.
    pub(crate) fn is_calm(&self, period: Range<Duration>) -> bool {
        self.outbreaks.iter().all(|Outbreak { during, .. }| {
            period.end < during.start || during.end.saturating_add(self.aftermath) < period.start
        })
    }

    /// Whether the market's time must have been true throughout `period`. It need not be from the
    /// moment that a majority's clocks are wrong together, until no fault is left to delay mending.
    pub(crate) fn time_was_true(&self, period: Range<Duration>) -> bool {
        let end = |each: &Outbreak| each.during.end.saturating_add(self.tolerance);
        let in_force = |at: Duration| {
            self.outbreaks.iter().filter(move |each| (each.during.start..end(each)).contains(&at))
        };
        let starts = self.outbreaks.iter().map(|each| each.during.start);
        let mut broken = starts.filter(|&at| {
            at <= period.end
                && !self.is_minority(in_force(at).filter(|it| it.kind == FaultKind::Skew))
        });
        broken.all(|at| {
            let mut ends = self.outbreaks.iter().map(end);
            ends.any(|end| (at..=period.start).contains(&end) && in_force(end).next().is_none())
        })
    }

    /// The parts of `period` in which no majority was running, so the market certainly stood still.
    pub(crate) fn outages(&self, period: Range<Duration>) -> impl Iterator<Item = Duration> {
        use FaultKind::{Isolate, Kill, Pause, Rollback, Wipe};

        let stoppages = self
            .outbreaks
            .iter()
            .filter(|each| matches!(each.kind, Kill | Pause | Isolate | Wipe | Rollback));
        let edges = stoppages.clone().flat_map(|each| [each.during.start, each.during.end]);
        let edges = edges.filter(|edge| period.contains(edge)).chain([period.start, period.end]);
        edges.sorted().tuple_windows().filter_map(move |(from, until)| {
            let active = stoppages.clone().filter(|each| each.during.contains(&from));
            (!self.is_minority(active)).then(|| until - from)
        })
    }

    fn is_minority<'a>(&self, outbreaks: impl Iterator<Item = &'a Outbreak>) -> bool {
        let nodes: BTreeSet<_> = outbreaks.flat_map(|outbreak| &outbreak.nodes).collect();
        nodes.len() <= self.largest_minority
    }
}
