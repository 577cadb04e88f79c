//! Races and streams against scripted coordinators, on a paused clock.

use std::{collections::VecDeque, future::pending};

use coppice_market::Refusal;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tonic::Status;

use super::*;
use crate::Error;

const PATIENCE: Duration = Duration::from_secs(60);

fn transport(seed: u64) -> Arc<Transport> {
    let urls = (0..5).map(|node| parse_url(&format!("node{node}.invalid:7400")).unwrap());
    Arc::new(Transport::new(urls.collect(), Connector::default(), PATIENCE, seed))
}

/// What a coordinator does with an attempt.
#[derive(Clone, Copy)]
enum Reaction {
    AnswerAfter(u64),
    UploadFor(u64),
    Refuse,
    Fail,
    Freeze,
}
use Reaction::*;

struct Outcome {
    winner: Result<Index, Error>,
    attempts: usize,
    millis: u128,
}

/// Races one call, whose attempts meet `script` in turn, and its last reaction from then on.
async fn race(transport: &Arc<Transport>, script: &[Reaction]) -> Outcome {
    race_with(Haste::Usual, transport, script).await
}

async fn race_with(haste: Haste, transport: &Arc<Transport>, script: &[Reaction]) -> Outcome {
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
                Fail => return Err(ApiError::unavailable("no majority")),
                Freeze => pending().await,
            }
            Ok(())
        }
    };
    let winner = transport.race_with(haste, 0, attempt).await.map(|(index, ())| index);
    Outcome { winner, attempts: attempts.get(), millis: started.elapsed().as_millis() }
}

#[tokio::test(start_paused = true)]
async fn a_frozen_coordinator_costs_half_a_second_once() {
    let transport = transport(0);
    let first = race(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert_eq!((first.attempts, first.millis), (2, 510));

    let second = race(&transport, &[AnswerAfter(10)]).await;
    assert_eq!((second.winner, second.millis), (first.winner, 10));
}

#[tokio::test(start_paused = true)]
async fn a_busy_client_goes_on_being_answered_when_its_coordinator_freezes() {
    let transport = transport(0);
    let frozen = futures::future::join_all((0..3).map(|_| race(&transport, &[Freeze, Fail])));
    let later = async {
        sleep(Duration::from_millis(20)).await;
        race(&transport, &[AnswerAfter(10)]).await
    };
    let (_, later) = tokio::join!(frozen, later);
    assert_ne!(later.winner, Ok(0));
    assert_eq!(later.attempts, 1);
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_lets_a_call_down_is_replaced() {
    let transport = transport(0);
    let _crowd = [(); 3].map(|()| transport.ticket());
    let spare = transport.ticket().index;
    race(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert!(![0, spare].contains(&transport.ticket().index));
    assert_eq!(transport.preferred(), 0);
}

#[tokio::test(start_paused = true)]
async fn dead_coordinators_cost_no_time() {
    let outcome = race(&transport(0), &[Fail, Fail, AnswerAfter(10)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 10));
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_still_counts_after_the_hedge_has_left() {
    let outcome = race(&transport(3), &[AnswerAfter(700), Freeze]).await;
    assert_eq!((outcome.winner, outcome.attempts), (Ok(3), 2));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_an_answer() {
    let outcome = race(&transport(0), &[Refuse]).await;
    assert_eq!(
        (outcome.winner, outcome.attempts),
        (Err(ApiError::from(Refusal::OwnerOnly).into()), 1)
    );
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_moves_is_not_hedged() {
    let outcome = race(&transport(0), &[UploadFor(9_000)]).await;
    assert_eq!(outcome.attempts, 1);
}

#[tokio::test(start_paused = true)]
async fn a_network_that_is_slow_everywhere_soon_gets_no_copies() {
    let transport = transport(0);
    let mut attempts = Vec::new();
    for _ in 0..6 {
        attempts.push(race(&transport, &[AnswerAfter(2_000)]).await.attempts);
    }
    assert_eq!(attempts, [3, 1, 1, 1, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_majority_soon_has_a_copy_and_the_rest_much_later() {
    let outcome = race(&transport(0), &[Freeze, Freeze, AnswerAfter(5_000)]).await;
    assert_eq!((outcome.attempts, outcome.millis), (3, 6_500));
}

#[tokio::test(start_paused = true)]
async fn a_starved_client_keeps_a_connection_that_it_was_too_busy_to_read() {
    let answer = async {
        sleep(Duration::from_secs(4)).await;
        Ok(())
    };
    let (transport, starve) = (transport(0), tokio::time::advance(Duration::from_secs(3)));
    let (outcome, ()) = tokio::join!(transport.limit(0, Duration::from_secs(2), answer), starve);
    assert_eq!(outcome, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_itself_starved_does_not_blame_its_coordinator() {
    let transport = transport(0);
    let starve = tokio::time::advance(Duration::from_millis(800));
    let (outcome, ()) = tokio::join!(race(&transport, &[AnswerAfter(1_200)]), starve);
    assert_eq!(outcome.attempts, 1);
}

#[tokio::test(start_paused = true)]
async fn patience_ends_and_a_long_outage_is_not_hammered() {
    for reaction in [Fail, Freeze] {
        let outcome = race(&transport(0), &[reaction]).await;
        assert!(matches!(outcome.winner, Err(Error::Unreachable { .. })));
        assert_eq!(outcome.millis, PATIENCE.as_millis());
        assert!(outcome.attempts < 400, "{} attempts", outcome.attempts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fleet_spreads_evenly_and_so_do_a_failed_coordinators_clients() {
    let mut load = [0; 5];
    for seed in 0..2_000 {
        let script: &[_] = if seed % 5 == 0 { &[Fail, AnswerAfter(1)] } else { &[AnswerAfter(1)] };
        load[race(&transport(seed), script).await.winner.unwrap()] += 1;
    }
    assert!(load[0] == 0 && load[1..].iter().all(|load| (460..540).contains(load)), "{load:?}");
}

/// Counts upwards. Each connection gives two numbers and then meets the next of its `endings`.
struct Counter {
    next: u64,
    endings: Mutex<VecDeque<Messages<Self>>>,
}

impl Feed for Counter {
    type Message = u64;
    type Item = u64;

    async fn open(&self, _: Index, _: Stub) -> Result<Messages<Self>, Status> {
        let ending = self.endings.lock().pop_front().unwrap();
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
    assert!(numbers.next().await.unwrap().is_err());
    assert!(numbers.next().await.is_none());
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
    race(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert!(is_connected(&transport, 0), "after a hedge");

    drop(stream);
    race(&transport, &[Fail, AnswerAfter(10)]).await;
    assert!(!is_connected(&transport, 0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_second_opinion_is_waited_for() {
    let asked = std::cell::Cell::new(0);
    let ask = |_| {
        asked.set(asked.get() + 1);
        sleep(Duration::from_secs(5)).map(Ok)
    };
    assert!(transport(0).canvass(2, ask).await.is_some());
    assert_eq!(asked.get(), 3);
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
    assert_eq!(race(&transport, &[AnswerAfter(3_000)]).await.attempts, 1);

    let unbonded = transport.state.lock().pace.haste();
    assert_eq!(race_with(unbonded, &transport, &[AnswerAfter(18_000)]).await.attempts, 1);
    let proof = race(&transport, &[Freeze, AnswerAfter(10)]).await;
    assert_eq!(proof.millis, 5_010, "a liar cannot talk a prover into waiting out its lease");
}

#[tokio::test(start_paused = true)]
async fn an_eager_read_sends_one_early_copy_until_it_knows_how_far_away_it_is() {
    let lagging =
        race_with(Haste::Eager, &transport(0), &[AnswerAfter(400), AnswerAfter(20)]).await;
    assert_eq!(lagging.millis, 55);

    let (transport, mut attempts) = (transport(0), Vec::new());
    for _ in 0..5 {
        attempts.push(race_with(Haste::Eager, &transport, &[AnswerAfter(300)]).await.attempts);
    }
    assert_eq!(attempts, [2, 2, 2, 1, 1]);
}
