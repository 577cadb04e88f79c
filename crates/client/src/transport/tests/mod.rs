//! Calls and streams against scripted coordinators, on a paused clock.

mod calls;
mod downloads;
mod polls;
mod roads;
mod streams;

use std::{future::pending, sync::Arc};

use coppice_market::{Refusal, Span};
use tokio::time::sleep;

use super::*;
use crate::Error;

const PATIENCE: Duration = Duration::from_secs(60);

fn transport(seed: u64) -> Arc<Transport> {
    let urls = (0..5).map(|node| parse_url(&format!("node{node}.invalid:7400")).unwrap());
    Arc::new(Transport::new(urls.collect(), Connector::default(), PATIENCE, seed))
}

/// Gives the coordinator at `index` a road to a worker, until the road is dropped. It never dials.
fn open_road(transport: &Transport, index: Index) -> Arc<worker::Road> {
    let url = transport.state.lock().urls[index].clone();
    let road = worker::Road::new(dial::channel(&url, None, &transport.connector));
    transport.roads.open(index, Duty::Assigned, &road);
    road
}

/// What a coordinator does with an attempt.
#[derive(Clone, Copy)]
enum Reaction {
    AnswerAfter(u64),
    UploadFor(u64),
    Refuse,
    /// Answers as gRPC does for an unknown method.
    NotImplement,
    Fail,
    FailAfter(u64),
    /// Says that it is busy, and to come back in a day.
    PutOff,
    Freeze,
}
use Reaction::*;

struct Outcome {
    winner: Result<Index, Error>,
    attempts: usize,
    millis: u128,
}

/// Makes one call, whose attempts meet `script` in turn, and its last reaction from then on.
async fn hedge(transport: &Arc<Transport>, script: &[Reaction]) -> Outcome {
    hedge_with(Haste::Usual, transport, script).await
}

async fn hedge_with(haste: Haste, transport: &Arc<Transport>, script: &[Reaction]) -> Outcome {
    let (started, attempts) = (Instant::now(), std::cell::Cell::new(0));
    let attempt = |_, _, progress: Progress| {
        let reaction = script[attempts.replace(attempts.get() + 1).min(script.len() - 1)];
        async move {
            match reaction {
                AnswerAfter(millis) => sleep(Duration::from_millis(millis)).await,
                UploadFor(millis) => {
                    for _ in 0..millis / 100 {
                        sleep(Duration::from_millis(100)).await;
                        progress.note();
                    }
                }
                Refuse => return Err(Refusal::OwnerOnly.into()),
                NotImplement => return Err(tonic::Status::unimplemented("").into()),
                Fail => return Err(ApiError::unavailable("no majority")),
                FailAfter(millis) => {
                    sleep(Duration::from_millis(millis)).await;
                    return Err(ApiError::unavailable("the connection was reset"));
                }
                PutOff => {
                    let retry_after = Some(Span::seconds(86_400));
                    return Err(ApiError { retry_after, ..ApiError::busy("no time") });
                }
                Freeze => pending().await,
            }
            Ok(())
        }
    };
    let winner = transport.hedge_with(haste, 0, attempt).await.map(|(index, ())| index);
    Outcome { winner, attempts: attempts.get(), millis: started.elapsed().as_millis() }
}
