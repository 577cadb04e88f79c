//! Which batch a request means if it gives a number and no epoch.
//!
//! After an abandon a number is used again, and the network knows a repeat only by its epoch. So the rollup's
//! present epoch is no default: a repeat would become a new request. The batches that have had the number decide.
//!
//! - A submission means the one that it equals. Only if there is none is it a new batch.
//! - An abandon means the only one. If there are several, the caller must say which.

use std::pin::pin;

use coppice_client::{BatchOptions, Client, Error, Signer};
use coppice_market::{Abandon, AbandonReceipt, BatchRecord, Blob, RefusalCode, Rules, Timestamp};
use coppice_proof::{BatchId, BatchQuery, Epoch, Sequence, Transactions};
use coppice_protocol::{ApiError, ErrorCode};
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream};

use crate::failure::{Exit, Failure, Outcome};

/// So many epochs are searched at once.
const READS_AT_ONCE: usize = 8;

/// The batch that a submission under this `sequence` means, if the rollup's `next` batch is as given.
pub(super) async fn batch_meant(
    client: &Client,
    (sequence, next): (Sequence, BatchId),
    options: BatchOptions,
    transactions: &Transactions,
) -> Outcome<BatchId> {
    let new = BatchId { sequence, ..next };
    if next.epoch.is_first() {
        return Ok(new);
    }
    let Some(latest) = find(client, BatchQuery::latest(next.rollup, sequence)).await? else {
        return Ok(new);
    };
    let submission = options.submission(new, Blob::of(transactions.bytes()), Timestamp::default());
    let is_same = |record: &BatchRecord| ready(record.answer(&submission).is_ok());
    let all = stream::iter([Ok(latest)]).chain(predecessors(client, latest.admission.batch));
    match pin!(all.try_filter(is_same)).try_next().await? {
        Some(same) if same.abandonment.is_some() => Err(was_abandoned(same.admission.batch)
            .advising(&format!("To pay for the same batch anew, add --epoch {}.", next.epoch))),
        Some(same) => Ok(same.admission.batch),
        // The network then says that the number is taken.
        None if latest.abandonment.is_none() => Ok(latest.admission.batch),
        None => Ok(new),
    }
}

/// The end of a submission whose `batch` was accepted, and has been abandoned since.
pub(super) fn was_abandoned(batch: BatchId) -> Failure {
    Failure::from(Error::from(ApiError::abandoned(batch))).once_applied()
}

/// An abandon that is the same request whenever it is given.
pub(crate) struct MeantAbandon {
    pub(crate) request: Abandon,
    /// Its first batch, unless the caller has named only the epoch to end.
    first: Option<BatchRecord>,
}

impl MeantAbandon {
    /// The abandon of the `named` batch and all after it, which ends the `stated` epoch if one is.
    pub(crate) async fn of(
        client: &Client,
        named: BatchQuery,
        stated: Option<Epoch>,
    ) -> Outcome<Self> {
        let meant = |epoch, first: Option<BatchRecord>| {
            let data = first.map(|it| it.data.digest);
            let request = Abandon { rollup: named.rollup, from: named.sequence, epoch, data };
            Ok(Self { request, first })
        };
        if let (None, Some(epoch)) = (named.epoch, stated) {
            return meant(epoch, None);
        }
        // This is read first, so that the batch is the one that had the number in that epoch, or a later one.
        let present = client.agreed_rollup(named.rollup).await?.next.epoch;
        let first = match named.epoch {
            Some(_) => client.agreed_batch(named).await?,
            None => match only_batch(client, named).await? {
                Some(only) => only,
                // The network then says that there is nothing to abandon.
                None => return meant(present, None),
            },
        };
        let batch = first.admission.batch;
        let epoch = match first.abandonment {
            Some(abandonment) => Epoch(abandonment.next_epoch.0 - 1),
            None => present.max(batch.epoch),
        };
        if let Some(stated) = stated.filter(|&it| it != epoch && first.finality.is_none()) {
            let advice = format!(
                "an abandon of {batch} ends epoch {epoch}, and not {stated}; leave out --epoch"
            );
            return Err(Failure::new(Exit::Refused, <&str>::from(RefusalCode::WrongEpoch), advice));
        }
        meant(epoch, Some(first))
    }

    /// Its first batch, as exactly as that is known.
    pub(crate) fn first(&self) -> BatchQuery {
        let by_number = BatchQuery::latest(self.request.rollup, self.request.from);
        self.first.map_or(by_number, |it| it.admission.batch.into())
    }

    pub(crate) async fn send(&self, signer: &Signer) -> Result<AbandonReceipt, Error> {
        let gone = self.first.filter(|it| it.abandonment.is_some());
        signer.abandon(self.request).await.map_err(|error| match gone {
            // It went with an earlier batch, so this is no repeat.
            Some(it) if error.is(RefusalCode::WrongEpoch) => {
                ApiError::abandoned(it.admission.batch).into()
            }
            _ => error,
        })
    }
}

/// The batch that has had this `number`, if any has. It fails if several have.
async fn only_batch(client: &Client, number: BatchQuery) -> Outcome<Option<BatchRecord>> {
    let Some(latest) = find(client, number).await? else { return Ok(None) };
    let batch = latest.admission.batch;
    let Some(earlier) = pin!(predecessors(client, batch)).try_next().await? else {
        return Ok(Some(latest));
    };
    let advice = format!(
        "{number}@{} has been abandoned already, and {batch} has taken its number. To abandon that \
         one, give its whole name, or in a call of `rollup serve` the rollup's present epoch",
        earlier.admission.batch.epoch
    );
    Err(Failure::bad_input("epoch_needed", advice))
}

/// The abandoned batches that had the number of this `batch` before it, newest first.
fn predecessors(client: &Client, batch: BatchId) -> impl Stream<Item = Result<BatchRecord, Error>> {
    let search = async move {
        let epochs = (first_possible_epoch(client, batch).await?.0..batch.epoch.0).rev();
        let read = move |epoch| find(client, BatchId { epoch: Epoch(epoch), ..batch }.into());
        let found = stream::iter(epochs).map(read).buffered(READS_AT_ONCE);
        Ok::<_, Error>(found.try_filter_map(|it| ready(Ok(it))))
    };
    stream::once(search).try_flatten()
}

/// No number is given out before the batch is final that is a whole backlog older. That keeps the search short.
async fn first_possible_epoch(client: &Client, batch: BatchId) -> Result<Epoch, Error> {
    if batch.epoch.is_first() {
        return Ok(batch.epoch);
    }
    let (genesis, rulebook) = tokio::try_join!(client.genesis(), client.agreed_rulebook())?;
    let after = |count| genesis.first_rules().amended_by(&rulebook.amendments[..count]);
    let limits = (0..=rulebook.amendments.len()).map(after).map(|it: Rules| it.max_backlog_limit);
    let backlog = limits.max().expect("the range is not empty");
    let Some(older) = batch.sequence.0.checked_sub(backlog.into()) else { return Ok(Epoch::FIRST) };
    let older = client.agreed_batch(BatchQuery::latest(batch.rollup, Sequence(older))).await?;
    Ok(older.admission.batch.epoch)
}

pub(super) async fn find(client: &Client, batch: BatchQuery) -> Result<Option<BatchRecord>, Error> {
    match client.agreed_batch(batch).await {
        Err(error) if error.is(ErrorCode::NotFound) => Ok(None),
        answer => answer.map(Some),
    }
}
