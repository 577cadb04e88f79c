//! When a stream moves to another coordinator, and when it stays.

use std::collections::VecDeque;

use futures::{StreamExt, TryStreamExt, stream};
use tonic::Status;

use super::*;

/// Counts upwards. Each connection gives two numbers and then meets the next of its `endings`.
/// When those run out, every coordinator refuses it.
struct Counter {
    next: u64,
    endings: Mutex<VecDeque<Messages<Self>>>,
}

impl Feed for Counter {
    type Message = u64;
    type Item = u64;

    async fn open(&self, _: Index, _: Stub) -> Result<Messages<Self>, Status> {
        let ending = self.endings.lock().pop_front().ok_or(ApiError::from(Refusal::OwnerOnly))?;
        Ok(stream::iter([Ok(self.next), Ok(self.next + 1)]).chain(ending).boxed())
    }

    fn read(&mut self, number: u64) -> Result<Vec<u64>, ApiError> {
        self.next = number + 1;
        Ok(vec![number])
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_outlives_failure_silence_and_closing_but_not_a_refusal() {
    let failing = |error: ApiError| stream::iter([Err(error.into())]).boxed();
    let endings = VecDeque::from([
        failing(ApiError::unavailable("no majority")),
        stream::pending().boxed(),
        stream::empty().boxed(),
        failing(Refusal::OwnerOnly.into()),
    ]);
    let mut numbers = transport(0).follow(Counter { next: 0, endings: Mutex::new(endings) });

    let seen: Vec<u64> = numbers.by_ref().take(8).try_collect().await.unwrap();
    assert_eq!(seen, [0, 1, 2, 3, 4, 5, 6, 7]);
    assert!(numbers.next().await.unwrap().is_err_and(|it| it.is(Refusal::OwnerOnly.code())));
    assert!(numbers.next().await.is_none());
}

/// The first coordinator refuses it every time, and the others are away for a minute.
struct Spurned(Instant);

impl Feed for Spurned {
    type Message = Index;
    type Item = Index;

    async fn open(&self, index: Index, _: Stub) -> Result<Messages<Self>, Status> {
        match index {
            0 => Err(ApiError::from(Refusal::OwnerOnly).into()),
            _ if self.0.elapsed().as_secs() < 60 => Err(ApiError::unavailable("away").into()),
            _ => Ok(stream::iter([Ok(index)]).boxed()),
        }
    }

    fn read(&mut self, index: Index) -> Result<Vec<Index>, ApiError> {
        Ok(vec![index])
    }
}

#[tokio::test(start_paused = true)]
async fn one_coordinator_cannot_end_a_stream_however_often_it_refuses() {
    let mut speakers = transport(0).follow(Spurned(Instant::now()));
    while let Err(error) = speakers.next().await.unwrap() {
        assert!(matches!(error, crate::Error::Unreachable { .. }), "{error}");
    }
}

/// Every connection speaks at once, and then after each `gap`. It takes `opening` to make one.
struct Pulses {
    gap: Duration,
    opening: Duration,
    slowdown: u32,
}

impl Feed for Pulses {
    type Message = Index;
    type Item = Index;

    async fn open(&self, index: Index, _: Stub) -> Result<Messages<Self>, Status> {
        sleep(self.opening).await;
        let gap = self.gap;
        let later = stream::repeat(()).then(move |()| sleep(gap));
        Ok(stream::iter([()]).chain(later).map(move |()| Ok(index)).boxed())
    }

    fn read(&mut self, speaker: Index) -> Result<Vec<Index>, ApiError> {
        Ok(vec![speaker])
    }

    fn slowdown(&self) -> u32 {
        self.slowdown
    }
}

fn pulses(gap_millis: u64, opening_millis: u64, slowdown: u32) -> Pulses {
    let [gap, opening] = [gap_millis, opening_millis].map(Duration::from_millis);
    Pulses { gap, opening, slowdown }
}

fn is_connected(transport: &Transport, index: Index) -> bool {
    transport.state.lock().channels[index].is_some()
}

#[tokio::test(start_paused = true)]
async fn a_proof_never_has_to_queue_for_a_connection_beside_the_stream_s_own() {
    let transport = transport(0);
    let mut stream = transport.follow(pulses(800, 0, 1));
    stream.next().await;

    let unanswered = transport.canvass(2, |_| pending::<Result<(), _>>()).await;
    assert!(unanswered.is_none() && is_connected(&transport, 0), "after a second opinion");
    hedge(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert!(is_connected(&transport, 0), "after a hedge");

    drop(stream);
    hedge(&transport, &[Fail, AnswerAfter(10)]).await;
    assert!(!is_connected(&transport, 0));
}

#[tokio::test(start_paused = true)]
async fn a_late_stream_is_kept_if_it_speaks_before_another_does() {
    let transport = transport(0);
    let speakers = transport.follow(pulses(2_600, 450, 1)).take(4).try_collect::<Vec<_>>().await;
    assert_eq!(speakers.unwrap(), [0; 4]);
    assert!(transport.preferred() == 0 && is_connected(&transport, 0));
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_has_slowed_down_is_neither_left_nor_hedged() {
    let transport = transport(0);
    let speakers = transport.follow(pulses(6_400, 0, 8)).take(3).try_collect::<Vec<_>>().await;
    assert_eq!(speakers.unwrap(), [0; 3]);
    assert_eq!(hedge(&transport, &[AnswerAfter(3_000)]).await.attempts, 1);

    let unbonded = transport.state.lock().latency.haste();
    assert_eq!(hedge_with(unbonded, &transport, &[AnswerAfter(18_000)]).await.attempts, 1);
    let proof = hedge(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert_eq!(proof.millis, 5_010, "a liar cannot talk a prover into waiting out its lease");
}
