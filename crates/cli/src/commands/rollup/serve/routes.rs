//! The service's four calls.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Json, Router};
use clap::{Args, FromArgMatches};
use coppice_client::{Error, Operator, Signer};
use coppice_market::{AbandonReceipt, Admission, RefusalCode, RollupView};
use coppice_proof::{BatchId, BatchQuery, Epoch, RollupName, Sequence};
use coppice_protocol::ErrorCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::answer::malformed;
use super::body::{self, Contents};
use super::proofs::Checker;
use super::spool::Spool;
use crate::failure::{Failure, Outcome};
use crate::options::{BatchFlags, MeantAbandon, PreparedBatch};

/// Requests that were sent together may come in any order. So one that finds a gap tries again after this long.
const OVERTAKING: Duration = Duration::from_millis(200);

pub(super) struct Service {
    pub(super) signer: Signer,
    pub(super) operator: Operator,
    pub(super) spool: Arc<Spool>,
    pub(super) checker: Checker,
    /// Holding this is the turn to read a batch and start it on its way, so batches leave as they came.
    pub(super) turn: Arc<Mutex<()>>,
    /// A batch holds its [shares](body::shares) of these until it is answered, which bounds memory.
    pub(super) memory: Arc<Semaphore>,
}

type Shared = State<Arc<Service>>;
type Number = Result<Path<Sequence>, PathRejection>;
type Parameters<T> = Result<Query<T>, QueryRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InEpoch {
    epoch: Option<Epoch>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FromNumber {
    from: Sequence,
}

impl Service {
    pub(super) fn routes(self) -> Router {
        let unknown = async || {
            let advice = "there is no such call; see `coppice rollup serve --help`";
            Failure::bad_input(ErrorCode::NotFound.as_str(), advice)
        };
        Router::new()
            .route("/v1/rollup", get(standing))
            .route("/v1/batches/{sequence}", put(submit).delete(abandon))
            .route("/v1/proofs", get(proofs))
            .fallback(unknown)
            .method_not_allowed_fallback(unknown)
            .with_state(Arc::new(self))
    }

    fn rollup(&self) -> RollupName {
        self.operator.registration().name
    }

    /// It answers once a majority has the batch and all of its witnesses.
    async fn submit(
        &self,
        batch: BatchId,
        flags: BatchFlags,
        Contents { transactions, plan }: Contents,
        turn: OwnedMutexGuard<()>,
    ) -> Outcome<Admission> {
        let (client, name) = (self.signer.client(), (batch.rollup, Some(batch.sequence)));
        // Its caller may hang up.
        let _sending = self.checker.senders.begin(batch.sequence);
        let (sealed_at, PreparedBatch { options, transactions, .. }) = tokio::try_join!(
            flags.seal_time(client),
            flags.prepare(client, name, plan.as_ref(), transactions)
        )?;
        // An earlier process may have signed it ahead of its turn.
        let is_inherited = block_in_place(|| self.spool.keep(batch.sequence, &transactions))?;
        let plan = Arc::new(plan);
        let witness = move |leaf| (*plan).as_ref().map(|it| it.witness(leaf)).unwrap_or_default();
        let submit =
            || self.operator.submit_as(batch, sealed_at, options, &transactions, witness.clone());
        let first_try = submit();
        drop(turn);
        let mut admitted = first_try.await;
        for _ in 1..Operator::BATCHES_AT_ONCE {
            if admitted.as_ref().is_err_and(|error| error.is(RefusalCode::SequenceGap)) {
                sleep(OVERTAKING).await;
                admitted = submit().await;
            }
        }
        let (admission, upload) = admitted.map_err(|error| match error {
            Error::Api(gap) if is_inherited && gap.is(RefusalCode::SequenceGap) => {
                Error::Unsettled(gap).into()
            }
            error => flags.advise(error.into()),
        })?;
        upload.stored().await.map_err(|error| Failure::from(error).once_applied())?;
        Ok(admission)
    }

    /// The rollup's next batches count as open, since a signed copy of each may yet be accepted.
    async fn prune(&self) {
        if self.spool.is_full()
            && let Ok(rollup) = self.signer.client().rollup(self.rollup()).await
        {
            let end = Sequence(rollup.next_sequence.0 + Operator::BATCHES_AT_ONCE as u64);
            block_in_place(|| self.spool.prune(rollup.next_final..end));
        }
    }
}

async fn standing(State(service): Shared) -> Outcome<Json<Value>> {
    let rollup = service.signer.client().rollup(service.rollup()).await?;
    let RollupView { next_sequence, epoch, next_final, state, .. } = rollup;
    Ok(Json(json!({
        "rollup": service.rollup(),
        "next_sequence": next_sequence,
        "epoch": epoch,
        "next_final": next_final,
        "state": state,
        "lacking_witnesses": service.checker.senders.stranded(service.signer.client(), &rollup).await?,
    })))
}

/// The epoch is never taken from the network: a repeat after an abandon would then be a new batch.
async fn submit(
    State(service): Shared,
    sequence: Number,
    parameters: Parameters<Vec<(String, String)>>,
    request: Request,
) -> Outcome<Json<Admission>> {
    let Path(sequence) = sequence.map_err(malformed)?;
    let _waiting = service.checker.senders.begin(sequence);
    let mut flags = parse_flags(parameters.map_err(malformed)?.0)?;
    let epoch = *flags.epoch.get_or_insert_default();
    let batch = BatchId { rollup: service.rollup(), sequence, epoch };
    let turn = service.turn.clone().lock_owned().await;
    let memory = service.memory.clone().acquire_many_owned(body::shares(&request)).await;
    let contents = body::read(request, flags.format, service.signer.client()).await?;
    // On a task of its own, so that even a caller that always hangs up too soon gets its batch in.
    let submitted = tokio::spawn(async move {
        let answer = service.submit(batch, flags, contents, turn).await;
        service.prune().await;
        drop(memory);
        answer
    });
    Ok(Json(submitted.await.map_err(anyhow::Error::from)??))
}

/// Reads `max_fee=7` as `batch submit` reads `--max-fee=7`.
fn parse_flags(parameters: Vec<(String, String)>) -> Outcome<BatchFlags> {
    let command = clap::Command::new("batch").no_binary_name(true).disable_help_flag(true);
    let flag = |(name, value): (String, String)| format!("--{}={value}", name.replace('_', "-"));
    let flags = parameters.into_iter().map(flag);
    let matches = BatchFlags::augment_args(command).try_get_matches_from(flags);
    matches.and_then(|it| BatchFlags::from_arg_matches(&it)).map_err(|error| {
        let text = error.render().to_string();
        let problem = text.lines().next().unwrap_or_default().trim_start_matches("error: ");
        malformed(format!("{problem}; the parameters are the flags of `coppice batch submit`"))
    })
}

async fn abandon(
    State(service): Shared,
    from: Number,
    parameters: Parameters<InEpoch>,
) -> Outcome<Json<AbandonReceipt>> {
    let (Path(from), epoch) = (from.map_err(malformed)?, parameters.map_err(malformed)?.epoch);
    // A batch whose caller has hung up may still be on its way.
    let _turn = service.turn.lock().await;
    let _all_answered = service.memory.acquire_many(body::SHARES).await;
    let first = BatchQuery::latest(service.rollup(), from);
    let abandon = MeantAbandon::of(service.signer.client(), first, epoch).await?;
    Ok(Json(abandon.send(&service.signer).await?))
}

async fn proofs(
    State(service): Shared,
    parameters: Parameters<FromNumber>,
) -> Outcome<impl IntoResponse> {
    let lines = service.checker.clone().lines(parameters.map_err(malformed)?.from);
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)))
}
