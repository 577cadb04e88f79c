//! How long a daemon takes over a span, by the rules of `coppice_prover`'s `span/run.rs`.
//!
//! Each job draws its own time, and the one with the longest way to the top takes the next free slot.
//! A job that seems stuck gets a twin, and the first of their proofs counts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use coppice_market::{Assignment, SpanJob};
use coppice_proof::Tree;

/// As in the daemon: no job seems stuck sooner, and it looks so often in a span's work, or at this interval.
const LEAST_PATIENCE: Duration = Duration::from_millis(200);
const TICKS: u32 = 32;
const SHORTEST_TICK: Duration = Duration::from_millis(50);

/// What one try at a job does.
#[derive(Clone, Copy)]
pub(super) enum Fate {
    Proved(Duration),
    Failed(Duration),
    Hangs,
}

/// How a span went.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Course {
    /// Until its top was proved, a job failed, or its time was up.
    pub(super) took: Duration,
    /// The time that its slots spent on tries that did not hang.
    pub(super) effort: Duration,
    pub(super) has_failed: bool,
}

struct Node {
    parent: Option<usize>,
    /// The work from its start to the top's end.
    way: u64,
    children_left: u8,
    tries: u32,
    is_proved: bool,
}

struct Try {
    job: usize,
    start: Duration,
    fate: Fate,
    is_stuck: bool,
}

impl Try {
    fn end(&self) -> Duration {
        match self.fate {
            Fate::Proved(time) | Fate::Failed(time) => self.start + time,
            Fate::Hangs => Duration::MAX,
        }
    }

    fn effort(&self, now: Duration) -> Duration {
        if matches!(self.fate, Fate::Hangs) { Duration::ZERO } else { now - self.start }
    }
}

struct Run<'a> {
    offer: &'a Assignment,
    jobs: &'a [SpanJob],
    nodes: Vec<Node>,
    queue: BinaryHeap<(u64, Reverse<usize>)>,
    tries: Vec<Try>,
    /// The most seconds that a finished job took for a unit of work.
    slowest_pace: Option<f64>,
    now: Duration,
    effort: Duration,
}

/// Plays the `jobs` of an `offer` for the time `limit` at most. `draw` decides each try.
pub(super) fn play(
    offer: &Assignment,
    jobs: &[SpanJob],
    tree: Tree,
    limit: Duration,
    mut draw: impl FnMut(&SpanJob) -> Fate,
) -> Course {
    let mut run = Run::new(offer, jobs, tree);
    loop {
        while run.tries.len() < offer.slots() as usize
            && let Some((_, Reverse(job))) = run.queue.pop()
        {
            if !run.nodes[job].is_proved {
                run.nodes[job].tries += 1;
                run.tries.push(Try {
                    job,
                    start: run.now,
                    fate: draw(&jobs[job]),
                    is_stuck: false,
                });
            }
        }
        let next = |(index, it): (usize, &Try)| (it.end().min(run.alarm(it)), index);
        let (at, index) =
            run.tries.iter().enumerate().map(next).min().expect("the top is unproved");
        run.now = run.now.max(at.min(limit));
        let ends = at == run.tries[index].end();
        let has_failed = ends && at <= limit && matches!(run.tries[index].fate, Fate::Failed(_));
        if at > limit || has_failed || ends && run.nodes[run.tries[index].job].parent.is_none() {
            let effort =
                run.effort + run.tries.iter().map(|it| it.effort(run.now)).sum::<Duration>();
            return Course { took: at, effort, has_failed };
        }
        if ends { run.finish(index) } else { run.lose_patience(index) }
    }
}

impl<'a> Run<'a> {
    fn new(offer: &'a Assignment, jobs: &'a [SpanJob], tree: Tree) -> Self {
        let node = |job: &SpanJob| {
            let parent = tree.parent(job.position());
            let parent =
                parent.and_then(|it| jobs.binary_search_by_key(&it, SpanJob::position).ok());
            Node { parent, way: job.work.0, children_left: 0, tries: 0, is_proved: false }
        };
        let mut nodes = Vec::from_iter(jobs.iter().map(node));
        for job in (0..nodes.len()).rev() {
            if let Some(parent) = nodes[job].parent {
                nodes[job].way += nodes[parent].way;
                nodes[parent].children_left += 1;
            }
        }
        let row = (0..nodes.len()).filter(|&job| nodes[job].children_left == 0);
        let queue = row.map(|job| (nodes[job].way, Reverse(job))).collect();
        let (tries, slowest_pace, now, effort) = Default::default();
        Self { offer, jobs, nodes, queue, tries, slowest_pace, now, effort }
    }

    /// When the daemon gives a try a twin, or stops one that is stuck while no slot does anything else.
    fn alarm(&self, it: &Try) -> Duration {
        let (work, whole) = (self.jobs[it.job].work.0.max(1), self.offer.work.0.max(1));
        let allowed = Duration::from(self.offer.time_allowed.scaled(work, whole));
        let is_jammed = || {
            self.tries.len() == self.offer.slots() as usize
                && self.tries.iter().all(|it| it.is_stuck)
        };
        let patience = match (it.is_stuck, self.slowest_pace) {
            (false, Some(pace)) => allowed.min(Duration::from_secs_f64(2.0 * pace * work as f64)),
            (true, _) if !is_jammed() => return Duration::MAX,
            _ => allowed,
        };
        let tick = SHORTEST_TICK.max(Duration::from_millis(whole) / TICKS);
        let doubling = 1 << (self.nodes[it.job].tries - 1).min(16);
        it.start + patience.max(LEAST_PATIENCE) * doubling + tick / 2
    }

    fn lose_patience(&mut self, index: usize) {
        let job = self.tries[index].job;
        if std::mem::replace(&mut self.tries[index].is_stuck, true) {
            self.effort += self.tries.swap_remove(index).effort(self.now);
        } else {
            self.queue.push((self.nodes[job].way, Reverse(job)));
        }
    }

    fn finish(&mut self, index: usize) {
        let Try { job, start, .. } = self.tries[index];
        let pace = (self.now - start).as_secs_f64() / self.jobs[job].work.0.max(1) as f64;
        self.slowest_pace = Some(self.slowest_pace.unwrap_or(0.0).max(pace));
        let twins = self.tries.extract_if(.., |it| it.job == job);
        self.effort += twins.map(|it| it.effort(self.now)).sum::<Duration>();
        self.nodes[job].is_proved = true;
        let parent = self.nodes[job].parent.expect("the top ends the run");
        self.nodes[parent].children_left -= 1;
        if self.nodes[parent].children_left == 0 {
            self.queue.push((self.nodes[parent].way, Reverse(parent)));
        }
    }
}
