//! An operator far from five coordinators that are far from each other. Time is counted in round trips.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{BatchOptions, Client, Connection, Dial, Error, Operator, Signer};
use coppice_market::{
    Amount, BatchChange, BatchTerms, Blob, Conditions, Instruction, RefusalCode, Registration, Span,
};
use coppice_proof::{Address, Digest, Plan, Sequence, State, Transactions};
use coppice_protocol::{ErrorCode, Notice};
use coppice_testbed::{Lie, Road};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::daemon::Line;
use crate::network::ONE_WAY;
use crate::stage::{Stage, first_batch, member, proof_for, transactions};

const NODES: usize = 5;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const START: State = State(Digest::ZERO);
/// Longer than the SDK remembers any answer, and than a coordinator keeps an idle connection.
const LONG_PAUSE: Duration = Duration::from_secs(133);
const PAUSE: Duration = Duration::from_secs(3);

/// A line with a round trip, which counts its connections.
pub(crate) struct Distant(pub(crate) Line, pub(crate) Arc<AtomicUsize>);

#[async_trait]
impl Dial for Distant {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        self.1.fetch_add(1, Ordering::Relaxed);
        sleep(ROUND_TRIP).await;
        let ((answers, to_node), (near, far)) =
            (split(self.0.dial(address).await?), duplex(1 << 16));
        let (calls, to_client) = split(far);
        delay(calls, to_node);
        delay(answers, to_client);
        Ok(Box::new(near))
    }
}

fn delay(
    mut from: impl AsyncRead + Unpin + Send + 'static,
    mut to: impl AsyncWrite + Unpin + Send + 'static,
) {
    let (departures, mut in_flight) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut packet = [0; 1_500];
        while let Ok(length @ 1..) = from.read(&mut packet).await {
            _ = departures.send((Instant::now() + ROUND_TRIP / 2, packet[..length].to_vec()));
        }
    });
    tokio::spawn(async move {
        while let Some((due, packet)) = in_flight.recv().await {
            sleep_until(due).await;
            _ = to.write_all(&packet).await;
        }
        _ = to.shutdown().await;
    });
}

/// A client whose home is a follower, which is the slower kind of gateway.
fn distant_client(stage: &Stage, follower: usize, dials: Arc<AtomicUsize>) -> Client {
    let builder = Client::builder((0..NODES).map(|node| member(node).rpc_url));
    let line = Distant(Line::to(stage, Duration::ZERO), dials);
    builder.dialer(Arc::new(line)).seed((stage.leader() + follower) as u64).build().unwrap()
}

pub(crate) async fn distant_operator(depth: u8) -> (Stage, Operator, Arc<AtomicUsize>) {
    let (stage, dials) = (Stage::new(NODES, depth, |_| {}).await, Arc::<AtomicUsize>::default());
    *stage.network.distance.lock() = ROUND_TRIP / 2 - ONE_WAY;
    sleep(PAUSE).await;
    let signer = Signer::new(distant_client(&stage, 1, dials.clone()), stage.operator.clone());
    let operator = Operator::open(signer, first_batch().rollup).await.unwrap();
    (stage, operator, dials)
}

#[track_caller]
pub(crate) fn assert_round_trips(from: Instant, to: Instant, most: f64) {
    let taken = (to - from).div_duration_f64(ROUND_TRIP);
    println!("{taken:.2} round trips");
    assert!(taken <= most, "it took {taken:.2} round trips");
}

/// When the `batch` is sealed after a `pause`, and when a distant prover hears of its first leaf.
async fn seal_to_offer(batch: Transactions, witness: Bytes, pause: Duration) -> (Instant, Instant) {
    seal_to_offer_by(distant_operator(0).await, batch, witness, pause).await
}

async fn seal_to_offer_by(
    (stage, mut operator, dials): (Stage, Operator, Arc<AtomicUsize>),
    batch: Transactions,
    witness: Bytes,
    pause: Duration,
) -> (Instant, Instant) {
    sleep(PAUSE).await;
    dials.store(0, Ordering::Relaxed);
    sleep(pause).await;
    let prover = stage.hire("prover", 1).await;
    let mut work = Signer::new(distant_client(&stage, 2, Arc::default()), prover).work();
    assert!(matches!(work.next().await, Ok(Notice::Welcome(_))));
    let offered = async {
        while !matches!(work.next().await.unwrap(), Notice::Offered(_)) {}
        Instant::now()
    };
    let (sealed, witness) = (Instant::now(), move |_| witness.clone());
    let submit =
        operator.submit_sealed(stage.clocks[0].true_time(), Default::default(), &batch, witness);
    let (offered, admission) = tokio::join!(offered, submit);
    admission.unwrap().1.stored().await.unwrap();
    assert_eq!(dials.load(Ordering::Relaxed), 0, "it keeps its connections");
    (sealed, offered)
}

#[tokio::test(start_paused = true)]
async fn a_leaf_is_offered_within_five_round_trips_of_its_seal() {
    let (sealed, offered) = seal_to_offer(transactions(), Bytes::new(), LONG_PAUSE).await;
    assert_round_trips(sealed, offered, 5.0);
}

/// With a long window, a witness is sent only once its batch has paid for it.
#[tokio::test(start_paused = true)]
async fn a_witness_costs_one_more_way_through_the_log_and_nothing_else() {
    let witness = Bytes::from("witness");
    let batch = transactions().with_plan(Plan::even(1, [Some(Blob::of(&witness))])).unwrap();
    let (sealed, offered) = seal_to_offer(batch, witness, LONG_PAUSE).await;
    assert_round_trips(sealed, offered, 10.0);
}

#[tokio::test(start_paused = true)]
async fn with_a_short_window_a_witness_costs_no_round_trip() {
    let (stage, usual, dials) = distant_operator(0).await;
    let (name, window) = ("heron".parse().unwrap(), Span::seconds(20));
    let terms = Registration { name, window, ..usual.registration().clone() };
    let signer = Signer::new(distant_client(&stage, 1, dials.clone()), stage.operator.clone());
    let operator = Operator::register(signer, terms).await.unwrap();
    let witness = Bytes::from("witness");
    let batch = transactions().with_plan(Plan::even(1, [Some(Blob::of(&witness))])).unwrap();
    let (sealed, offered) =
        seal_to_offer_by((stage, operator, dials), batch, witness, LONG_PAUSE).await;
    assert_round_trips(sealed, offered, 5.5);
}

/// A rollup that is behind catches up only as fast as this.
#[tokio::test(start_paused = true)]
async fn batches_that_follow_each_other_wait_for_no_look() {
    let (_stage, mut operator, _) = distant_operator(0).await;
    let terms = BatchTerms { backlog_limit: 20, ..operator.registration().terms() };
    operator.set_terms(Sequence(0), terms).await.unwrap();
    operator.submit(&transactions()).await.unwrap();
    let began = Instant::now();
    for _ in 0..10 {
        operator.submit(&transactions()).await.unwrap();
    }
    assert_round_trips(began, Instant::now(), 75.0);
}

#[tokio::test(start_paused = true)]
async fn witnesses_are_sent_from_the_left() {
    let (stage, mut operator, _) = distant_operator(8).await;
    sleep(PAUSE).await;
    let witness = |leaf: u16| Bytes::from(leaf.to_string());
    let plan = Plan::even(1, (0..256).map(|leaf| Some(Blob::of(&witness(leaf)))));
    let (batch, sent) = (transactions().with_plan(plan).unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let note = sent.clone();
    let send = move |leaf| {
        note.lock().push(leaf);
        witness(leaf)
    };
    let sealed = stage.clocks[0].true_time();
    let submitted = operator.submit_sealed(sealed, Default::default(), &batch, send).await;
    submitted.unwrap().1.stored().await.unwrap();
    assert_eq!(*sent.lock(), Vec::from_iter(0..256));
}

#[tokio::test(start_paused = true)]
async fn a_batch_sends_its_witnesses_before_the_next_batch_sends_any() {
    let (stage, mut operator, _) = distant_operator(6).await;
    let terms = BatchTerms { backlog_limit: 3, ..operator.registration().terms() };
    operator.set_terms(Sequence(0), terms).await.unwrap();
    let (sent, mut uploads) = (Arc::<Mutex<Vec<u8>>>::default(), Vec::new());
    for number in 0..3 {
        let witness = move |leaf: u16| Bytes::from(format!("{number} {leaf}"));
        let plan = Plan::even(1, (0..64).map(|leaf| Some(Blob::of(&witness(leaf)))));
        let (batch, sent) = (transactions().with_plan(plan).unwrap(), sent.clone());
        let send = move |leaf| {
            sent.lock().push(number);
            witness(leaf)
        };
        let sealed = stage.clocks[0].true_time();
        let submitted = operator.submit_sealed(sealed, Default::default(), &batch, send).await;
        uploads.push(submitted.unwrap().1);
    }
    for upload in uploads {
        upload.stored().await.unwrap();
    }
    assert_eq!(*sent.lock(), [[0; 64], [1; 64], [2; 64]].concat());
}

/// Verdicts and reads wait while the time is stale. A reading takes two round trips.
///
/// Known issue: the readings do not settle into even turns, so some steps are 1.5 round trips.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a step is too long")]
async fn the_time_moves_in_steps_of_under_a_round_trip() {
    let (stage, ..) = distant_operator(0).await;
    sleep(PAUSE).await;
    let mut times = Vec::new();
    for _ in 0..200 {
        sleep(ROUND_TRIP / 10).await;
        times.push(stage.nodes[0].inspect(|market, _| market.now().0));
    }
    times.dedup();
    let steps = Vec::from_iter(times.windows(2).map(|it| Duration::from_millis(it[1] - it[0])));
    assert!(
        steps.iter().max().is_some_and(|&longest| longest < ROUND_TRIP),
        "a step is too long: {steps:?}"
    );
}

/// Has the first batch proved, and says when a distant reader saw it final.
async fn prove_and_read(stage: &Stage, jobs: usize) -> Instant {
    let (prover, mut leases) = stage.lease_leaves("prover").await;
    let prove = async {
        sleep(PAUSE).await;
        for _ in 0..jobs {
            if leases.is_empty() {
                leases = stage.lease_offers(&prover).await;
            }
            let held = leases.pop().unwrap();
            stage.deliver(0, &prover, held.lease, proof_for(&held)).await.unwrap();
        }
    };
    let read = async {
        let reader = distant_client(stage, 1, Arc::default());
        let mut events = reader.watch_rollup(first_batch().rollup, 0);
        while events.try_next().await.unwrap().unwrap().change != BatchChange::Final {}
        Instant::now()
    };
    tokio::select! {
        biased;
        seen = read => seen,
        never = async { prove.await; std::future::pending().await } => never,
    }
}

/// A final proof of the stand-in's has a part of every long proof, which its coordinator has to collect.
#[tokio::test(start_paused = true)]
async fn a_majority_s_word_and_the_proof_come_with_the_final_event() {
    let (stage, operator, _) = distant_operator(2).await;
    let collect = async {
        operator.wait_final(Sequence(0)).await.unwrap();
        let agreed = Instant::now();
        operator.verified_proof(Sequence(0), START, &transactions()).await.unwrap();
        (agreed, Instant::now())
    };
    let (seen, (agreed, checked)) = tokio::join!(prove_and_read(&stage, 7), collect);
    assert_round_trips(seen, agreed, 0.3);
    assert_round_trips(seen, checked, 1.5);
}

#[tokio::test(start_paused = true)]
async fn a_certificate_comes_with_the_final_event() {
    let (stage, ..) = distant_operator(2).await;
    let client = distant_client(&stage, 1, Arc::default());
    let collect = async {
        client.certificate(first_batch()).await.unwrap();
        Instant::now()
    };
    let (seen, certified) = tokio::join!(prove_and_read(&stage, 7), collect);
    assert_round_trips(seen, certified, 0.3);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_final_already_costs_one_round_trip_with_its_proof() {
    let (stage, operator, _) = distant_operator(0).await;
    prove_and_read(&stage, 1).await;
    sleep(PAUSE).await;
    let asked = Instant::now();
    operator.wait_final(Sequence(0)).await.unwrap();
    operator.verified_proof(Sequence(0), START, &transactions()).await.unwrap();
    // The answer waits for the confirmation of whatever entry its coordinator has just applied.
    assert_round_trips(asked, Instant::now(), 2.1);
}

async fn near_operator(line: impl FnOnce(Line) -> Line) -> (Stage, Signer, Operator) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let signer =
        Signer::new(line(Line::to(&stage, Duration::ZERO)).client(), stage.operator.clone());
    let operator = Operator::open(signer.clone(), first_batch().rollup).await.unwrap();
    sleep(PAUSE).await;
    (stage, signer, operator)
}

#[tokio::test(start_paused = true)]
async fn a_full_backlog_and_spent_funds_still_leave_no_signature() {
    let (_stage, signer, mut operator) = near_operator(|line| line).await;
    let is_final = |answer, code| matches!(answer, Err(Error::Api(it)) if it.is(code));
    operator.submit(&transactions()).await.unwrap();
    sleep(PAUSE).await;
    assert!(is_final(operator.submit(&transactions()).await, RefusalCode::BacklogFull));

    operator.abandon(Sequence(0)).await.unwrap();
    sleep(PAUSE).await;
    let fee = signer.client().genesis().await.unwrap().rules.order_fee;
    let amount = Amount(signer.client().account(signer.account()).await.unwrap().balance.0 - fee.0);
    signer.order(Instruction::Transfer { to: Address([7; 20]), amount }).await.unwrap();
    assert!(is_final(operator.submit(&transactions()).await, RefusalCode::InsufficientFunds));
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_cap_that_the_price_has_just_passed() {
    let (stage, signer, mut operator) = near_operator(|line| line).await;
    let quote = operator.quote(&transactions()).await.unwrap();
    let within = |most| BatchOptions { max_fee: Some(most), ..Default::default() };
    let cap = within((quote.fee + quote.handling_fee).scaled(11, 10));
    operator.submit_with(cap, &transactions()).await.unwrap();
    operator.abandon(Sequence(0)).await.unwrap();

    let floor = Conditions { min_price: quote.price.scaled(3, 2), ..Conditions::default() };
    let prover = Signer::new(signer.client().clone(), stage.hire("prover", 1).await);
    let prover = prover.with_conditions(floor.clone());
    let systems = stage.nodes[0].genesis().market().systems;
    let said = prover.announcement(2, 1, systems.into_iter().collect());
    signer.client().send(&prover.sign_announcement(said).await.unwrap()).await.unwrap();
    while signer.client().market().await.unwrap().price < floor.min_price {
        sleep(Duration::from_millis(100)).await;
    }
    let answer = operator.submit_with(cap, &transactions()).await;
    assert!(matches!(&answer, Err(Error::Api(it)) if it.is(RefusalCode::FeeTooHigh)), "{answer:?}");
    let admission = operator.submit_with(within(quote.highest_fee), &transactions()).await.unwrap();
    assert_eq!(admission.fee, quote.fee.scaled(3, 2));
}

#[tokio::test(start_paused = true)]
async fn a_wait_outlasts_the_client_s_patience_and_a_home_that_lies() {
    for lie in [Lie::FinalProof(b"junk"), Lie::Refuses("WatchFinality")] {
        let (stage, _, operator) = near_operator(|line| line.with_a_liar(lie, Road::Calls)).await;
        let prove = async {
            sleep(LONG_PAUSE).await;
            let (prover, leases) = stage.lease_leaves("prover").await;
            stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();
        };
        tokio::join!(operator.wait_final(Sequence(0)), prove).0.unwrap();
        operator.verified_proof(Sequence(0), START, &transactions()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_number_that_is_still_free_ends_if_its_first_batch_is_replaced() {
    let (_stage, _, mut operator) = near_operator(|line| line).await;
    let reader = operator.clone();
    let replace = async {
        sleep(PAUSE).await;
        operator.submit(&transactions()).await.unwrap();
        operator.abandon(Sequence(0)).await.unwrap();
        operator.submit(&transactions()).await.unwrap();
    };
    let (end, ()) = tokio::join!(reader.wait_final(Sequence(0)), replace);
    assert!(end.unwrap_err().is(ErrorCode::Abandoned));
}

#[tokio::test(start_paused = true)]
async fn a_batch_s_page_says_where_its_time_went() {
    let check = Duration::from_millis(200);
    let stage = Stage::with_checks_of(check, 3, 0, |_| {}).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    sleep(2 * PAUSE).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let reads = &stage.nodes[0].reads;
    assert!(reads.batch_times(first_batch().into()).await.unwrap_err().is(ErrorCode::NotFinal));
    sleep(PAUSE).await;
    stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();

    let split = reads.batch_times(first_batch().into()).await.unwrap();
    let tenths_of_seconds = split.parts().map(|(_, part)| part.0 / 100);
    assert_eq!(tenths_of_seconds, [30, 0, 2, 0, 60], "{split:?}");
    assert!(split.consensus.0 > 0);
}
