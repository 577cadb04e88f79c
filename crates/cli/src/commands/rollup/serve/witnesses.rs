//! Finding the open batches whose witnesses nobody is sending.
//!
//! Witnesses follow a batch's acceptance, and the service holds them only in memory. So after a crash only
//! the caller has them, and that batch holds up all later ones until its `PUT` is repeated.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_market::RollupView;
use coppice_proof::{BatchQuery, RollupName, Sequence};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::failure::{Exit, Failure};

/// A caller whose service has restarted repeats its `PUT` well within two of these.
const LOOK_INTERVAL: Duration = Duration::from_secs(5);

/// The numbers of the `PUT`s that are under way.
#[derive(Clone, Default)]
pub(super) struct Senders(Arc<Mutex<Vec<Sequence>>>);

/// One of them, until it is dropped.
pub(super) struct Sending(Senders, Sequence);

impl Senders {
    pub(super) fn begin(&self, sequence: Sequence) -> Sending {
        self.0.lock().push(sequence);
        Sending(self.clone(), sequence)
    }

    /// The `rollup`'s open batches that lack witnesses, and have no `PUT` under way. Oldest first.
    pub(super) async fn stranded(
        &self,
        client: &Client,
        rollup: &RollupView,
    ) -> Result<Vec<Sequence>, Error> {
        let (earlier, count) =
            (self.0.lock().clone(), rollup.next_sequence.0 - rollup.next_final.0);
        let open: Vec<_> = client.latest_batches(rollup, count).try_collect().await?;
        let lacking = open.iter().rev().filter(|(it, _)| !it.awaiting_witness.is_empty());
        let numbers = lacking.map(|(it, _)| it.record.admission.batch.sequence);
        Ok(numbers.filter(|it| !earlier.contains(it) && !self.has(*it)).collect())
    }

    /// Ends if the rollup's oldest open batch is stranded for two looks, and holds up the batch `awaited`.
    pub(super) async fn until_stranded(
        &self,
        client: &Client,
        name: RollupName,
        awaited: Sequence,
    ) -> Failure {
        let mut last = None;
        loop {
            sleep(LOOK_INTERVAL).await;
            let found = self.oldest_if_stranded(client, name).await.ok().flatten();
            if let Some((sequence, _)) =
                found.as_ref().filter(|it| it.0 <= awaited && found == last)
            {
                let message = format!(
                    "{name}/{sequence} lacks witnesses, and holds up every later batch; \
                     repeat its PUT, which is free, or abandon it"
                );
                return Failure::new(Exit::Refused, "witnesses_missing", message);
            }
            last = found;
        }
    }

    /// With the leaves that wait.
    async fn oldest_if_stranded(
        &self,
        client: &Client,
        name: RollupName,
    ) -> Result<Option<(Sequence, Vec<u16>)>, Error> {
        let one = client.trusting_one();
        let sequence = one.rollup(name).await?.next_final;
        let batch = BatchQuery::latest(name, sequence);
        if self.has(sequence) || one.batch(batch).await?.awaiting_witness.is_empty() {
            return Ok(None);
        }
        let (_, leaves) = client.agreed_awaiting_witness(batch).await?;
        Ok((!leaves.is_empty() && !self.has(sequence)).then_some((sequence, leaves)))
    }

    fn has(&self, sequence: Sequence) -> bool {
        self.0.lock().contains(&sequence)
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        let mut numbers = self.0.0.lock();
        let place = numbers.iter().position(|it| *it == self.1);
        numbers.swap_remove(place.expect("it was put there when it began"));
    }
}
