//! Where a rollup's next batch starts.
//!
//! A batch starts where the one before it ends, unless it rewinds. So abandoning a batch that rewound
//! puts the rollup back on the fork that its operator had left. The operator may or may not mean that.
//! So the next batch is signed only if its caller names a start or a rewind.

use std::pin::pin;

use coppice_market::{BatchRecord, Rewind, RollupView};
use coppice_proof::{BatchId, BatchQuery, RollupName, Sequence, State};
use coppice_protocol::{ErrorCode, Wire};
use futures::{StreamExt, TryStreamExt, stream};

use crate::transport::{Stub, decode};
use crate::{Client, Error, Signer};

/// So many abandoned batches are read at once, which covers a usual backlog in one round trip.
const READS_AT_ONCE: usize = 8;

impl Client {
    /// The state from which `next`, as an abandon's receipt names it, starts unless it rewinds.
    /// Nothing if the batch before it has been replaced in a later epoch.
    pub async fn start_of(&self, next: BatchId) -> Result<Option<State>, Error> {
        if next.sequence == Sequence(0) {
            return Ok(Some(self.agreed_rollup(next.rollup).await?.registration.start));
        }
        let before = self.batch_before(next).await?.map(|record| record.admission);
        Ok(before.filter(|before| before.batch.epoch <= next.epoch).map(|before| before.end))
    }

    /// The latest rewind among the batches that have been abandoned since the rollup's last admission.
    /// Nothing unless `next` is the first batch after those abandons.
    pub async fn undone_rewind(&self, next: BatchId) -> Result<Option<Rewind>, Error> {
        if next.epoch.is_first() {
            return Ok(None);
        }
        // The market's answer needs no history, which may be in a store that is out.
        let ask_market = |mut stub: Stub, _| async move {
            let answer = stub.get_rollup(tonic::Request::new(next.rollup.to_wire())).await?;
            let view: RollupView = decode(answer.into_inner())?;
            let undone = view.undone.filter(|_| view.epoch == next.epoch);
            Ok(undone.map(|undone| undone.rewind.filter(|_| view.next_batch() == next)))
        };
        match self.agreed(0, ask_market).await? {
            Some(rewind) => Ok(rewind),
            None => self.undone_rewind_in_history(next).await,
        }
    }

    async fn undone_rewind_in_history(&self, next: BatchId) -> Result<Option<Rewind>, Error> {
        // This goes first, since it takes all of history to find that a number has had no batch.
        let was_kept =
            |it: BatchRecord| it.abandonment.is_none() && it.admission.batch.epoch < next.epoch;
        if !self.batch_before(next).await?.is_none_or(was_kept) {
            return Ok(None);
        }
        let began_epoch =
            |it: &BatchRecord| it.abandonment.is_some_and(|it| it.next_epoch == next.epoch);
        let Some(first) =
            self.latest_batch(next.rollup, next.sequence.0).await?.filter(began_epoch)
        else {
            return Ok(None);
        };
        // Epochs never fall along a chain. A batch with a lower one is left over from an earlier chain.
        let (mut epoch, mut rewind) = (first.admission.batch.epoch, first.admission.rewind);
        let numbers = stream::iter(next.sequence.next().0..);
        let reads = numbers.map(|number| self.latest_batch(next.rollup, number));
        let mut later = pin!(reads.buffered(READS_AT_ONCE));
        while let Some(BatchRecord { admission, .. }) = later.try_next().await?.flatten()
            && admission.batch.epoch >= epoch
        {
            (epoch, rewind) = (admission.batch.epoch, admission.rewind.or(rewind));
        }
        Ok(rewind)
    }

    async fn batch_before(&self, next: BatchId) -> Result<Option<BatchRecord>, Error> {
        match next.sequence.0.checked_sub(1) {
            Some(number) => self.latest_batch(next.rollup, number).await,
            None => Ok(None),
        }
    }

    async fn latest_batch(
        &self,
        rollup: RollupName,
        number: u64,
    ) -> Result<Option<BatchRecord>, Error> {
        match self.agreed_batch(BatchQuery::latest(rollup, Sequence(number))).await {
            Err(error) if error.is(ErrorCode::NotFound) => Ok(None),
            answer => answer.map(Some),
        }
    }
}

impl Signer {
    /// Fails if `batch` has to name its start. That is asked only until a batch of its epoch is admitted.
    pub(crate) async fn allow_implicit_start(&self, batch: BatchId) -> Result<(), Error> {
        if self.admitted_epochs.lock().get(&batch.rollup) == Some(&batch.epoch) {
            return Ok(());
        }
        match Box::pin(self.client().undone_rewind(batch)).await? {
            Some(rewind) => Err(Error::StartNeeded { rewind }),
            None => Ok(()),
        }
    }
}
