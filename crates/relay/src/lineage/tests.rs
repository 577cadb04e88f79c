//! An operator abandons, rewinds and is rolled back at random, beside a contract and a settler that comes and goes.

use coppice_market::{Amount, Timestamp};
use coppice_proof::{Digest, Epoch, Tree};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const ORIGIN: State = State(Digest::ZERO);
const NO_END: Sequence = Sequence(u64::MAX);

/// The network's side of one rollup. Beside each batch is all that it builds on, so nothing here follows links.
#[derive(Clone, Default)]
struct Rollup {
    batches: Vec<(Admission, Vec<Admission>)>,
    finals: usize,
    epoch: Epoch,
    /// The undone rewind, and what it built on.
    undone: Option<(Rewind, Vec<Admission>)>,
}

fn end_of(line: &[Admission]) -> State {
    line.last().map_or(ORIGIN, |it| it.end)
}

impl Rollup {
    fn line_through(&self, last: Option<usize>) -> Vec<Admission> {
        last.map_or(Vec::new(), |it| [&self.batches[it].1[..], &[self.batches[it].0]].concat())
    }

    fn lines(&self) -> Vec<Vec<Admission>> {
        let left = self.undone.iter().map(|(_, line)| line.clone());
        once(self.line_through(self.batches.len().checked_sub(1))).chain(left).collect()
    }

    /// The same `transaction` after the same state gives the same end.
    fn submit(&mut self, after: Option<usize>, transaction: u8, time: u64) {
        let (line, tree) = (self.line_through(after), Tree::new(1).unwrap());
        let (start, tip) = (end_of(&line), self.tip());
        let rewind = Rewind { after: after.map(|it| Sequence(it as u64)), state: start };
        let admission = Admission {
            batch: tip.next,
            admitted_at: Timestamp(time),
            deadline: Timestamp(time),
            fee: Amount::ZERO,
            handling_fee: Amount::ZERO,
            start,
            end: State(Digest::of(&[&start.0.0[..], &[transaction]].concat())),
            rewind: Some(rewind).filter(|it| it.after != before(tip.next.sequence)),
            depth: tree.depth(),
            tree,
        };
        self.batches.push((admission, line));
        self.undone = None;
    }

    fn abandon(&mut self, from: usize) {
        let mut dropped = self.batches.split_off(from).into_iter().rev();
        let undone = dropped.find_map(|(batch, line)| Some((batch.rewind?, line)));
        (self.undone, self.epoch) = (self.undone.take().or(undone), Epoch(self.epoch.0 + 1));
    }

    fn act(&mut self, random: &mut StdRng, time: u64) {
        let (count, transaction) = (self.batches.len(), random.random_range(0..2));
        match random.random_range(0..10) {
            0..3 => self.submit(count.checked_sub(1), transaction, time),
            3 => {
                let after = self.finals.checked_sub(random.random_range(1..5));
                self.submit(after, transaction, time);
            }
            4..6 if self.finals < count => self.abandon(random.random_range(self.finals..count)),
            _ => self.finals = count.min(self.finals + 1),
        }
    }

    fn tip(&self) -> Tip {
        let sequence = Sequence(self.batches.len() as u64);
        Tip {
            next: BatchId { rollup: "heron".parse().unwrap(), sequence, epoch: self.epoch },
            next_final: Sequence(self.finals as u64),
            state: self.batches.last().map_or(ORIGIN, |it| it.0.end),
            origin: ORIGIN,
            undone: self.undone.as_ref().map(|it| it.0),
        }
    }

    /// Its batches are fetched `later` than its tip.
    fn try_read(
        &self,
        later: &Self,
        reader: &mut LineageReader,
        first: Sequence,
    ) -> Option<Lineage> {
        let from = reader.first_to_fetch(first);
        let asked = later.batches.iter().take(self.batches.len()).skip(from.0 as usize);
        reader.join(self.tip(), from, asked.map(|it| it.0).collect())
    }

    fn read(&self, reader: &mut LineageReader, first: Sequence) -> Lineage {
        (0..2).find_map(|_| self.try_read(self, reader, first)).expect("a rollup at rest is read")
    }

    /// Whether a contract at `head` could ever go on along this `line`.
    fn can_follow(&self, line: &[Admission], head: RollupHead) -> bool {
        let starts = line.iter().map(|it| (it.batch.sequence, it.start));
        let mut starts = starts.chain([(self.tip().next.sequence, end_of(line))]);
        starts.any(|(sequence, start)| sequence >= head.next && start == head.state)
    }
}

/// Does as the contract does.
fn settle(head: &mut RollupHead, batch: &Admission) {
    assert!(batch.batch.sequence >= head.next && batch.start == head.state, "it is refused");
    *head = RollupHead { next: batch.batch.sequence.next(), state: batch.end };
}

fn number_after(advice: &str, flag: &str) -> Option<Option<usize>> {
    Some(advice.split_once(flag)?.1.split([' ', '.', ',']).next()?.parse().ok())
}

/// Follows each way out that the `advice` gives, after which a batch must settle.
fn follow(advice: &str, rollup: &Rollup, head: RollupHead) {
    let is_due = |rollup: &mut Rollup, head: RollupHead| {
        rollup.finals = rollup.batches.len();
        let due = rollup.read(&mut LineageReader::default(), head.next).due(head, NO_END);
        assert_eq!(due.unwrap().last(), rollup.batches.last().map(|it| &it.0), "{advice}");
    };
    if let Some(after) = number_after(advice, "--rewind-to ") {
        assert!(after.is_none_or(|it| it < rollup.finals), "{advice}");
        let mut rollup = rollup.clone();
        while rollup.batches.len() < number_after(advice, "the number ").flatten().unwrap_or(0) {
            rollup.submit(None, 7, 0);
        }
        rollup.submit(after, 8, 0);
        is_due(&mut rollup, head);
    }
    let (mut rollup, from) = (rollup.clone(), number_after(advice, "--from ").flatten().unwrap());
    rollup.submit(rollup.batches.len().checked_sub(1), 9, 0);
    let from = Sequence(from as u64);
    let first = rollup.read(&mut LineageReader::default(), from).opening(from).unwrap();
    is_due(&mut rollup, RollupHead { next: from, ..first });
}

/// How often the runs have met each outcome: a batch settled, the operator was waited for, and the two had parted.
type Outcomes = [u32; 3];

/// One step of a settler that has read the `lineage` of this `rollup`.
fn step(rollup: &Rollup, lineage: &Lineage, head: &mut RollupHead, outcomes: &mut Outcomes) {
    let lines = rollup.lines();
    let is_parted = !lines.iter().any(|line| rollup.can_follow(line, *head));
    let is_final = |it: &Admission| it.batch.sequence < rollup.tip().next_final;
    match lineage.due(*head, NO_END) {
        Ok(due) => {
            assert!(!is_parted, "it succeeds, though the contract is off the line");
            for batch in &due {
                assert!(is_final(batch) && lines.iter().all(|line| line.contains(batch)));
                settle(head, batch);
                outcomes[0] += 1;
            }
            let is_next = |it: &Admission| it.batch.sequence >= head.next && it.start == head.state;
            let is_left = lines[0].iter().any(|it| is_final(it) && is_next(it));
            assert!(!is_left || rollup.undone.is_some(), "a batch is left behind");
        }
        Err(Error::Mismatch(advice)) => {
            assert!(is_parted, "{advice}");
            follow(&advice, rollup, *head);
            outcomes[2] += 1;
        }
        Err(error) => {
            assert!(rollup.undone.is_some() && !is_parted, "{error}");
            outcomes[1] += 1;
        }
    }
}

#[test]
fn only_the_operators_line_settles_and_the_advice_mends_a_contract_that_has_left_it() {
    let mut outcomes = Outcomes::default();
    for seed in 0..2_000 {
        let (random, mut reader) = (&mut StdRng::seed_from_u64(seed), LineageReader::default());
        let (mut rollup, mut backup) = (Rollup::default(), Rollup::default());
        let mut head = RollupHead { next: Sequence(0), state: ORIGIN };
        for time in 0..60 {
            let earlier = rollup.clone();
            (0..random.random_range(1..4)).for_each(|_| rollup.act(random, time));
            match random.random_range(0..20) {
                0 => rollup = backup.clone(),
                1..3 => backup = rollup.clone(),
                3 => reader = LineageReader::default(),
                // It reads, and its transaction is never mined.
                4..8 => _ = rollup.read(&mut reader, head.next),
                8..10 => {
                    step(&rollup, &rollup.read(&mut reader, head.next), &mut head, &mut outcomes)
                }
                10..12 => {
                    if let Some(lineage) = earlier.try_read(&rollup, &mut reader, head.next) {
                        step(&earlier, &lineage, &mut head, &mut outcomes);
                    }
                }
                _ => {}
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count > 100), "{outcomes:?}");
}

#[test]
fn a_new_contract_starts_on_every_line_that_the_operator_may_mean_or_is_refused() {
    for seed in 0..500 {
        let (random, mut rollup) = (&mut StdRng::seed_from_u64(seed), Rollup::default());
        (0..25).for_each(|time| rollup.act(random, time));
        for from in (0..rollup.batches.len() as u64 + 2).map(Sequence) {
            match rollup.read(&mut LineageReader::default(), from).opening(from) {
                Ok(first) => {
                    let finals = rollup.batches[..rollup.finals].iter().map(|it| it.0.end);
                    assert!(finals.chain([ORIGIN]).any(|it| it == first.state));
                    for line in rollup.lines() {
                        let next = line.iter().find(|it| it.batch.sequence >= from);
                        assert_eq!(first.state, next.map_or(end_of(&line), |it| it.start));
                    }
                }
                Err(error) => {
                    assert!(rollup.undone.is_some() || from > rollup.tip().next_final, "{error}");
                }
            }
        }
    }
}
