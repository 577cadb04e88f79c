//! The batches on which a rollup still builds.
//!
//! Each builds on the one before it, or on the one to which it rewinds. So the line goes back from the
//! latest batch, open or final, and what it passes over is orphaned.

use std::collections::BTreeMap;

use coppice_client::{Client, Error};
use coppice_market::Admission;
use coppice_proof::{RollupName, Sequence};
use coppice_protocol::BatchesQuery;

/// A rollup's recent batches. Each final one is fetched once.
#[derive(Default)]
pub(crate) struct Lineage {
    batches: BTreeMap<Sequence, Admission>,
    /// It has every batch from the first of these on, and those before the second are final.
    known: (Sequence, Sequence),
}

impl Lineage {
    /// Learns all batches from `first` on, and forgets those before.
    pub(crate) async fn refresh(
        &mut self,
        client: &Client,
        rollup: RollupName,
        first: Sequence,
    ) -> Result<(), Error> {
        let from = if first < self.known.0 { first } else { self.known.1.max(first) };
        let (mut fresh, mut before, mut next_final) = (BTreeMap::new(), None, from);
        while before.is_none_or(|it| it > from) {
            let page = client.recent_batches(BatchesQuery { rollup, before, limit: 0 }).await?;
            let Some(oldest) = page.last() else { break };
            before = Some(oldest.record.admission.batch.sequence);
            for record in page.iter().map(|it| &it.record).filter(|it| it.abandonment.is_none()) {
                let sequence = record.admission.batch.sequence;
                fresh.insert(sequence, record.admission);
                if record.finality.is_some() {
                    next_final = next_final.max(sequence.next());
                }
            }
        }
        self.batches.retain(|sequence, _| (first..from).contains(sequence));
        self.batches.append(&mut fresh.split_off(&from));
        self.known = (first, next_final);
        Ok(())
    }

    /// The final batches of the line that are numbered `first` or more, oldest first.
    pub(crate) fn line(&self, first: Sequence) -> Vec<Admission> {
        let (mut line, mut next) = (Vec::new(), self.batches.values().next_back());
        while let Some(&batch) = next.filter(|it| it.batch.sequence >= first) {
            line.push(batch);
            let before = batch.batch.sequence.0.checked_sub(1).map(Sequence);
            let parent = batch.rewind.map_or(before, |it| it.after);
            next =
                parent.filter(|&it| it < batch.batch.sequence).and_then(|it| self.batches.get(&it));
        }
        line.into_iter().rev().take_while(|it| it.batch.sequence < self.known.1).collect()
    }
}
