//! The rewards of spans, over leaves of unequal work.

use std::sync::Arc;
use std::time::Duration;

use coppice_audit::audit;
use coppice_client::Operator;
use coppice_market::*;
use coppice_proof::{Depth, Sequence, StandInSettings, Work};
use coppice_prover::{Config, Daemon, HonestExecutor};
use coppice_testbed::Cluster;
use tokio_util::sync::CancellationToken;

use crate::network::{payments, registration};
use crate::resuming::assert_same_findings;
use crate::transcript::Transcript;

/// One server has proved batches until the last had a span. Its `min_price` has become the price first.
async fn with_a_span(min_price: Amount) -> Transcript {
    let speedup = if min_price > Amount::ZERO { 60 } else { 1 };
    let cluster = Cluster::builder(3).genesis(|it| it.rules.speedup = speedup).start().await;
    let profile =
        StandInSettings::new(Work(2_000), Work(700)).recursive_profile(Depth::new(3).unwrap());
    let terms = Registration { profile, ..registration() };
    let mut operator = Operator::register(cluster.signer().await, terms).await.unwrap();
    let executor = Arc::new(HonestExecutor::new(cluster.genesis().systems()));
    let config = Config { slots: 8, stake_target: Some(Amount(10_000_000)) };
    let signer =
        cluster.signer().await.with_conditions(Conditions { min_price, ..Conditions::default() });
    let (daemon, stop) = (Daemon::new(signer, executor, config), CancellationToken::new());
    // They add up to what the profile's do, so the fee does not show that they are unequal.
    let work = [1_000, 3_000, 500, 3_500, 2_000, 2_500, 300, 3_200].map(Work);
    let prove = async {
        let _stop = stop.drop_guard_ref();
        while cluster.client().market().await.unwrap().price < min_price {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        for sequence in 0..20 {
            operator.submit(&payments().with_leaf_work(&work).unwrap()).await.unwrap();
            operator.wait_final(Sequence(sequence)).await.unwrap();
            let so_far = Transcript::of(&cluster.client()).await;
            let rewards = so_far.entries.iter().filter(|it| crate::is_reward(it)).count();
            if rewards < 15 * (sequence as usize + 1) {
                return so_far;
            }
        }
        panic!("no span was leased");
    };
    tokio::join!(prove, daemon.run(stop.clone())).0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reward_that_is_not_what_its_jobs_earn_is_caught_though_the_books_add_up() {
    a_wrong_reward_is_caught(with_a_span(Amount::ZERO).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_at_a_raised_price_and_so_is_a_price_above_the_ceiling() {
    let truth = with_a_span(Amount(1_337)).await;
    a_wrong_reward_is_caught(truth.clone()).await;

    let mut fixed = truth;
    fixed.genesis.rules.price_ceiling = 1_336_000;
    let objections = audit(&fixed).await.unwrap().objections;
    assert!(objections.iter().any(|it| it.contains("no allowed price")), "{objections:?}");
}

async fn a_wrong_reward_is_caught(truth: Transcript) {
    let length = truth.entries.len();
    assert_eq!(audit(&truth).await.unwrap().objections, [""; 0]);
    assert_same_findings(&truth, &truth).await;

    let escrow = Pot::Escrow(*truth.batches.keys().last().unwrap());
    let payments = Vec::from_iter(truth.entries.iter().filter(|it| it.from == escrow));
    let (refund, rewards) = payments.split_last().unwrap();
    assert_eq!(refund.reason, Reason::Refund);
    for reward in rewards {
        let mut doctored = truth.clone();
        doctored.entries[reward.serial as usize].amount += Amount(1);
        doctored.entries[refund.serial as usize].amount -= Amount(1);
        let doctored = doctored.until(length);
        let objections = audit(&doctored).await.unwrap().objections;
        let expected = format!("entry {} (reward) pays {}", reward.serial, reward.amount.0 + 1);
        assert!(matches!(&objections[..], [it] if it.starts_with(&expected)), "{objections:?}");
        assert_same_findings(&truth, &doctored).await;
    }
}
