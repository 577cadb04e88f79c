//! A rollup that is behind has several batches on their way, and they are still accepted in order.

use std::time::Duration;

use bytes::Bytes;
use coppice_client::{BatchOptions, Error, Operator};
use coppice_market::{Admission, Amount, BatchTerms, Blob, RefusalCode, Submission};
use coppice_proof::{BatchId, Digest, Plan, Sequence, State, Transactions};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::network::Manner;
use crate::round_trips::{assert_round_trips, distant_operator};
use crate::stage::{Stage, first_batch};

const ELSEWHERE: State = State(Digest([7; 32]));

async fn operator_with_backlog(backlog_limit: u32) -> (Stage, Operator) {
    let (stage, mut operator, _) = distant_operator(0).await;
    let terms = BatchTerms { backlog_limit, ..operator.registration().terms() };
    operator.set_terms(Sequence(0), terms).await.unwrap();
    (stage, operator)
}

fn name(number: u64) -> BatchId {
    BatchId { sequence: Sequence(number), ..first_batch() }
}

fn witness(number: u64) -> Bytes {
    format!("witness {number}").into()
}

fn batch(number: u64) -> Transactions {
    let plan = Plan::even(1, [Some(Blob::of(&witness(number)))]);
    Transactions::new([format!("payment {number}")]).unwrap().with_plan(plan).unwrap()
}

/// Submits the `batches` under the numbers from `first` on, and gives each answer once its witness is stored.
async fn submit(
    (stage, operator): (&Stage, &Operator),
    first: u64,
    batches: &[Transactions],
) -> Vec<Result<Admission, Error>> {
    let submit = |(number, batch)| {
        let (sealed, options) = (stage.clocks[0].true_time(), BatchOptions::default());
        let answer =
            operator.submit_as(name(number), sealed, options, batch, move |_| witness(number));
        async {
            let (admission, upload) = answer.await?;
            upload.stored().await.map(|()| admission)
        }
    };
    futures::future::join_all((first..).zip(batches).map(submit)).await
}

fn batches(count: u64) -> Vec<Transactions> {
    (0..count).map(batch).collect()
}

fn balance(stage: &Stage) -> Amount {
    let account = stage.operator.address();
    stage.nodes[stage.leader()].inspect(|market, _| market.account(account).balance)
}

async fn next_number(stage: &Stage) -> u64 {
    stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().next_sequence.0
}

#[track_caller]
fn assert_chained_and_paid_once(admissions: &[Admission], paid: Amount) {
    assert!(admissions.iter().map(|it| it.batch).eq((0..admissions.len() as u64).map(name)));
    assert!(admissions.windows(2).all(|pair| pair[0].end == pair[1].start));
    assert_eq!(admissions.iter().map(|it| it.fee + it.handling_fee).sum::<Amount>(), paid);
}

/// One after another they take 7.3 round trips each.
#[tokio::test(start_paused = true)]
async fn a_rollup_that_is_behind_has_a_batch_accepted_every_three_round_trips() {
    let (stage, operator) = operator_with_backlog(100).await;
    let (before, began, batches) = (balance(&stage), Instant::now(), batches(60));
    let answers = submit((&stage, &operator), 0, &batches).await;
    assert_round_trips(began, Instant::now(), 170.0);
    let admissions = Vec::from_iter(answers.into_iter().map(Result::unwrap));

    let repeats = submit((&stage, &operator), 0, &batches).await;
    assert!(repeats.into_iter().map(Result::unwrap).eq(admissions.iter().copied()));
    assert_chained_and_paid_once(&admissions, before - balance(&stage));
}

async fn are_paid_once_if_two_fail_at(moment: u64) {
    let manner = if moment.is_multiple_of(2) { Manner::CutOff } else { Manner::Frozen };
    let (stage, operator) = operator_with_backlog(100).await;
    let (before, batches) = (balance(&stage), batches(12));
    let fail = async {
        let nodes = [0, 1].map(|step| (stage.leader() + step) % stage.nodes.len());
        sleep(Duration::from_millis(300 + 130 * moment)).await;
        nodes.iter().for_each(|&node| stage.behave(node, manner));
        sleep(Duration::from_secs(10)).await;
        nodes.iter().for_each(|&node| stage.behave(node, Manner::Sound));
        sleep(Duration::from_secs(10)).await;
    };
    let (answers, ()) = tokio::join!(submit((&stage, &operator), 0, &batches), fail);
    let admissions = Vec::from_iter(answers.into_iter().map(Result::unwrap));
    assert_chained_and_paid_once(&admissions, before - balance(&stage));
}

/// A stage runs until its test ends, so each moment has a test of its own.
mod they_are_paid_once_whenever_the_leader_or_the_gateway_fails {
    macro_rules! at_moments {
        ($($name:ident $moment:literal)*) => {$(
            #[tokio::test(start_paused = true)]
            async fn $name() {
                super::are_paid_once_if_two_fail_at($moment).await;
            }
        )*};
    }

    at_moments!(at_0 0 at_1 1 at_2 2 at_3 3 at_4 4 at_5 5 at_6 6 at_7 7 at_8 8 at_9 9 at_10 10 at_11 11);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_left_behind_a_bad_one_stays_in_doubt_and_does_not_follow_its_replacement() {
    let (stage, operator) = operator_with_backlog(100).await;
    let mut plan = Plan::even(1, [None]);
    plan.leaves[0].after = Some(ELSEWHERE);
    let bad = Transactions::new(["payment"]).unwrap().with_plan(plan).unwrap();
    let answers = submit((&stage, &operator), 0, &[bad, batch(1)]).await;
    assert!(matches!(&answers[0], Err(Error::Api(it)) if it.code.as_str() == "unprovable"));
    let is_gap =
        matches!(&answers[1], Err(Error::Unsettled(it)) if it.is(RefusalCode::SequenceGap));
    assert!(is_gap, "{answers:?}");

    submit((&stage, &operator), 0, &[batch(0)]).await.remove(0).unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(next_number(&stage).await, 1);
    submit((&stage, &operator), 1, &[batch(1)]).await.remove(0).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_batch_for_which_the_backlog_will_have_no_room_is_not_signed() {
    let (stage, operator) = operator_with_backlog(2).await;
    let answers = submit((&stage, &operator), 0, &batches(4)).await;
    let refusals = answers.iter().map(|answer| match answer {
        Err(Error::Api(refusal)) => Some(refusal.code.as_str()),
        answer => answer.as_ref().map(|_| None).unwrap(),
    });
    assert_eq!(Vec::from_iter(refusals), [None, None, Some("backlog_full"), Some("sequence_gap")]);
}

#[tokio::test(start_paused = true)]
async fn an_early_batch_is_not_read_unless_the_one_ahead_has_a_vote_and_ends_at_its_start() {
    let (stage, _) = operator_with_backlog(100).await;
    let data = batch(0).bytes().clone();
    for has_vote in [false, true] {
        if has_vote {
            stage.strand(&[0], name(0), &stage.operator, &data).await;
        }
        let early = Submission { start: Some(ELSEWHERE), ..stage.submission(name(1), &data) };
        let unread = stream::once(async { panic!("it was read") }).boxed();
        let answer = stage.nodes[0].writes.submit_batch(stage.sign(&stage.operator, early), unread);
        assert!(answer.await.unwrap_err().is(RefusalCode::SequenceGap));
    }
}
