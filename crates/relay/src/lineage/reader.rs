//! Reading a rollup's batches as they were at one moment, though that takes many calls.

use std::collections::BTreeMap;

use coppice_client::{Client, Error};
use coppice_market::Admission;
use coppice_proof::{RollupName, Sequence};
use futures::TryStreamExt;

use super::{Lineage, Tip, before};

/// It fetches each final batch once, but for the last, which shows whether a rollback has replaced any.
#[derive(Default)]
pub(crate) struct LineageReader {
    /// Their numbers have no gap.
    finals: BTreeMap<Sequence, Admission>,
}

impl LineageReader {
    /// The rollup's batches from the number `first` on.
    pub(crate) async fn read(
        &mut self,
        client: &Client,
        name: RollupName,
        first: Sequence,
    ) -> Result<Lineage, Error> {
        loop {
            let (from, rollup) = (self.first_to_fetch(first), client.rollup(name).await?);
            let next = rollup.next_batch();
            let undone = match rollup.undone {
                Some(undone) => undone.rewind,
                None => client.undone_rewind(next).await?,
            };
            let (next_final, origin) = (rollup.next_final, rollup.registration.start);
            let tip = Tip { next, next_final, state: rollup.state, origin, undone };
            let fetched = client.latest_batches(&rollup, next.sequence.0.saturating_sub(from.0));
            let fetched = fetched.map_ok(|(view, _)| view.record.admission).try_collect().await?;
            if let Some(lineage) = self.join(tip, from, fetched) {
                return Ok(lineage);
            }
        }
    }

    /// Forgets what is no longer wanted. The batch before the `first` stays, as the one to rewind to.
    pub(super) fn first_to_fetch(&mut self, first: Sequence) -> Sequence {
        let first = before(first).unwrap_or(first);
        self.finals = self.finals.split_off(&first);
        if !self.finals.contains_key(&first) {
            self.finals.clear();
        }
        self.finals.last_key_value().map_or(first, |(&last, _)| last)
    }

    /// Adds the batches that were `fetched` after the `tip` was read, `from` a number on. It gives nothing if
    /// an abandon or a rollback has come in between.
    pub(super) fn join(
        &mut self,
        tip: Tip,
        from: Sequence,
        fetched: Vec<Admission>,
    ) -> Option<Lineage> {
        let of_then = fetched.into_iter().filter(|it| it.batch.epoch <= tip.next.epoch);
        let mut fetched = BTreeMap::from_iter(of_then.map(|it| (it.batch.sequence, it)));
        let has_all =
            |end: Sequence| (from.0..end.0).all(|number| fetched.contains_key(&Sequence(number)));
        let (has_finals, is_whole) = (has_all(tip.next_final), has_all(tip.next.sequence));
        let mut open = fetched.split_off(&tip.next_final);
        if !has_finals || self.finals.get(&from).is_some_and(|it| fetched.get(&from) != Some(it)) {
            self.finals.clear();
            return None;
        }
        self.finals.append(&mut fetched);
        open.extend(&self.finals);
        is_whole.then_some(Lineage { tip, batches: open })
    }
}
