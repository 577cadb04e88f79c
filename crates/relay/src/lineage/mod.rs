//! The batches on which a rollup builds, and which of them its contract may take. No I/O.
//!
//! Each batch builds on the one before it, or on the one to which it rewinds. So the operator's *line* goes
//! back from where its next batch will start, and what it passes over is orphaned.
//!
//! After an abandon has undone a rewind there are two lines, until the next batch names its start. A contract
//! undoes nothing, so only what holds on both counts meanwhile.

mod reader;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::iter::{once, successors};

use coppice_ethereum::RollupHead;
use coppice_market::{Admission, Rewind};
use coppice_proof::{BatchId, Sequence, State};

pub(crate) use self::reader::LineageReader;
use crate::error::Error;

/// A rollup's recent batches, as they all were at one moment.
pub(crate) struct Lineage {
    tip: Tip,
    /// Those that are open or final, from some number on.
    batches: BTreeMap<Sequence, Admission>,
}

/// Where a rollup stands.
#[derive(Clone, Copy, Debug)]
struct Tip {
    next: BatchId,
    next_final: Sequence,
    /// The state after its latest batch.
    state: State,
    /// The state at registration.
    origin: State,
    /// The rewind that an abandon has undone since its last admission.
    undone: Option<Rewind>,
}

/// A batch of a line, or the one that is still to come, and what it builds on.
#[derive(Clone, Copy)]
struct Link {
    sequence: Sequence,
    base: Rewind,
}

impl Link {
    fn of(batch: &Admission) -> Self {
        let sequence = batch.batch.sequence;
        let base = batch.rewind.unwrap_or(Rewind { after: before(sequence), state: batch.start });
        Self { sequence, base }
    }
}

fn before(sequence: Sequence) -> Option<Sequence> {
    sequence.0.checked_sub(1).map(Sequence)
}

impl Lineage {
    /// The final batches before `end` that a contract at `head` may take now, oldest first. It fails if the
    /// contract has left the operator's line, or if all that it could take waits for the operator's choice.
    pub(crate) fn due(&self, head: RollupHead, end: Sequence) -> Result<Vec<Admission>, Error> {
        // After a rollback the line may reach the contract's state under later numbers than it first did.
        let due_on = |line: Vec<Link>| {
            let joint = line.iter().position(|link| link.base.state == head.state)?;
            let numbers = line[joint..].iter().map(|link| link.sequence);
            let numbers = numbers.take_while(|&it| it < end.min(self.tip.next_final));
            Some(Vec::from_iter(numbers.map(|it| self.batches[&it])))
        };
        let choices = Vec::from_iter(self.lines(head.next).map(due_on));
        if choices.iter().all(Option::is_none) {
            return Err(Error::Mismatch(self.how_to_rejoin(head)));
        }
        let choices = Vec::from_iter(choices.into_iter().map(Option::unwrap_or_default));
        let shared = |&(place, batch): &(usize, &Admission)| {
            choices.iter().all(|choice| choice.get(place) == Some(batch))
        };
        let due = Vec::from_iter(choices[0].iter().enumerate().take_while(shared).map(|it| *it.1));
        match self.tip.undone {
            Some(rewind) if due.is_empty() && choices.iter().any(|it| !it.is_empty()) => {
                Err(coppice_client::Error::StartNeeded { rewind }.into())
            }
            _ => Ok(due),
        }
    }

    /// The first batch that a new contract takes, if it takes none before `from`, and that batch's start.
    pub(crate) fn opening(&self, from: Sequence) -> Result<RollupHead, Error> {
        let firsts = Vec::from_iter(self.lines(from).map(|line| line.first().copied()));
        let state = |first: &Option<Link>| first.map(|link| link.base.state);
        if let Some(rewind) = self.tip.undone
            && firsts.iter().any(|first| state(first) != state(&firsts[0]))
        {
            return Err(coppice_client::Error::StartNeeded { rewind }.into());
        }
        match firsts[0].filter(|link| link.base.after.is_none_or(|it| it < self.tip.next_final)) {
            Some(Link { sequence, base }) => Ok(RollupHead { next: sequence, state: base.state }),
            None => Err(Error::Mismatch(format!(
                "the batch before {}/{from} is not final, so no contract can start after it",
                self.tip.next.rollup
            ))),
        }
    }

    /// How many of the batches with these numbers are final, and no orphans.
    pub(crate) fn count(&self, first: Sequence, end: Sequence) -> usize {
        let line = self.lines(first).next().unwrap_or_default();
        line.iter().filter(|link| link.sequence < end.min(self.tip.next_final)).count()
    }

    /// Each line that the operator may mean, from the number `first` on and oldest first.
    fn lines(&self, first: Sequence) -> impl Iterator<Item = Vec<Link>> {
        let Tip { next: BatchId { sequence, .. }, state, undone, .. } = self.tip;
        let parent = |link: &Link| {
            let number = link.base.after.filter(|&it| it < link.sequence)?;
            self.batches.get(&number).map(Link::of)
        };
        once(Rewind { after: before(sequence), state }).chain(undone).map(move |base| {
            let links = successors(Some(Link { sequence, base }), parent);
            let mut line = Vec::from_iter(links.take_while(|link| link.sequence >= first));
            line.reverse();
            line
        })
    }

    fn how_to_rejoin(&self, RollupHead { next, state }: RollupHead) -> String {
        let Tip { next: BatchId { rollup, sequence, .. }, next_final, origin, .. } = self.tip;
        let ends = self.batches.values().map(|it| (Some(it.batch.sequence), it.end));
        let starts = self.batches.values().map(Link::of).map(|it| (it.base.after, it.base.state));
        let mut known = ends.chain(starts).chain([(None, origin)]);
        let target = known.find(|it| it.1 == state && it.0.is_none_or(|it| it < next_final));
        let batch = match sequence < next {
            true => format!("a batch with the number {next} or a later one"),
            false => "the next batch".into(),
        };
        let remedy = match target {
            Some((Some(after), _)) => format!("Submit {batch} with --rewind-to {after}"),
            Some((None, _)) => format!("Submit {batch} with --rewind-to start"),
            None => format!(
                "If a rollback has lost the batches that led there, submit their transactions again \
                 from the state where they began, and start {batch} from their end"
            ),
        };
        format!(
            "the contract has settled the state {state}, which it never undoes, and {rollup} does not \
             build on that. {remedy}. Or deploy another contract with --from {}, and let the rollup's \
             users decide to follow",
            next.min(next_final)
        )
    }
}
