//! Batches come, time passes and rules are amended, while a command runs or before it is repeated.

use std::sync::Arc;

use coppice_client::Operator;
use coppice_market::{Change, RuleValue, Span};
use coppice_proof::{Sequence, Transactions};
use coppice_protocol::{Key, MarketStatus, proto};
use coppice_testbed::{Cluster, Proxies};
use tokio::sync::Mutex;

use super::{Person, Stage, request_in};

/// One node, on which an amendment soon comes into force.
async fn stage(unbonding_delay: Span) -> (Stage, Person) {
    let cluster = Cluster::builder(1).genesis(|it| {
        (it.rules.slash_delay, it.rules.unbonding_delay) = (Span(500), unbonding_delay);
    });
    let (cluster, proxies) = Proxies::before(cluster).await;
    let stage = Stage { onlooker: cluster.client(), cluster, proxies };
    let person = stage.person(Key::random()).await;
    (stage, person)
}

fn set(name: &str, value: u64) -> Change {
    Change::Set(RuleValue { name: name.into(), value })
}

#[tokio::test(flavor = "multi_thread")]
async fn new_terms_hold_for_the_next_batch_though_a_batcher_has_overtaken_the_order() {
    let (stage, person) = stage(Span(100)).await;
    person.run("coppice rollup register x --depth 0 --backlog-limit 50").await.succeeded();
    let name = "x".parse().unwrap();
    let batcher = Operator::open(person.signer.clone(), name).await.unwrap();
    // So many batches come just before each signed request, and then the batcher rests.
    let batcher = Arc::new(Mutex::new((batcher, [2, 4, 0, 1].into_iter())));
    stage.proxies.follow(move |call| {
        let batcher = Arc::clone(&batcher);
        let overtake = async move {
            let (batcher, counts) = &mut *batcher.lock().await;
            for _ in 0..counts.next().unwrap_or(0) {
                batcher.submit(&Transactions::new(["one"]).unwrap()).await.unwrap();
            }
        };
        async move {
            if request_in(&call).is_some() {
                tokio::spawn(overtake).await.unwrap();
            }
            call.forward().await
        }
    });
    person.run("coppice rollup set-terms x --backlog-limit 60").await.succeeded();
    assert_eq!(stage.onlooker.rollup(name).await.unwrap().next_terms().backlog_limit, 60);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_of_the_minimum_stake_is_repeated_after_that_has_changed() {
    let (stage, person) = stage(Span(100)).await;
    let deposit = "coppice stake deposit --nonce 1 --order-id 7";
    person.run(deposit).await.succeeded();
    let first = stage.cluster.genesis().rules.minimum_stake;
    stage.cluster.amend(vec![set("minimum_stake", 2 * first.0)]).await;
    person.run(deposit).await.succeeded();
    assert_eq!(stage.onlooker.account(person.signer.account()).await.unwrap().stake, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_waits_for_the_lease_clock_though_the_time_has_run_ahead() {
    let (stage, person) = stage(Span::seconds(3)).await;
    let market = stage.onlooker.market().await.unwrap();
    let ahead = MarketStatus { time: market.time + Span::seconds(3_600), ..market };
    let unbond = "coppice stake deposit && coppice stake unbond";
    person.run(unbond).await.succeeded();
    stage.proxies.follow(move |call| async move {
        match call.method() {
            "GetMarket" => call.answer::<proto::MarketStatus>(ahead),
            _ => call.forward().await,
        }
    });
    person.run("coppice stake withdraw --wait").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_is_judged_by_the_prices_in_force() {
    let (stage, person) = stage(Span(100)).await;
    person.run("coppice rollup register x && coppice batch submit batch.txt").await.succeeded();
    let rules = &stage.cluster.genesis().rules;
    let rises = [("price", 3 * rules.price.0), ("storage_price", 7 * rules.storage_price.0)];
    stage.cluster.amend(rises.map(|(name, value)| set(name, value)).into()).await;

    let check = person.run("coppice rollup check x").await.text;
    let balance = stage.onlooker.account(person.signer.account()).await.unwrap().balance;
    person.run("coppice batch submit batch.txt").await.succeeded();
    let next = "x/1".parse::<coppice_proof::BatchId>().unwrap();
    let paid = stage.onlooker.batch(next).await.unwrap().record.admission;
    let funded = balance.0 / (paid.fee + paid.handling_fee).0;
    assert!(check.contains(&format!("pays for {funded} more")), "not {funded}: {check}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_has_no_batch_twice_though_an_abandon_comes_before_its_pages() {
    let (stage, person) = stage(Span(100)).await;
    let register = "coppice rollup register x --depth 0 --leaf-work 1ms --backlog-limit 99";
    person.run(register).await.succeeded();
    let mut batcher = Operator::open(person.signer.clone(), "x".parse().unwrap()).await.unwrap();
    for _ in 0..60 {
        batcher.submit(&Transactions::new(["one"]).unwrap()).await.unwrap();
    }
    stage.proxies.follow(move |call| {
        let mut batcher = batcher.clone();
        async move {
            if call.method() == "ListBatches" {
                tokio::spawn(async move { batcher.abandon(Sequence(57)).await })
                    .await
                    .unwrap()
                    .unwrap();
            }
            call.forward().await
        }
    });
    let run = person.run("coppice batch list x --limit 99").await;
    let names = run.text.lines().filter_map(|it| it.strip_prefix("x/")?.split(' ').next());
    assert!(names.map(|it| it.parse::<u64>().unwrap()).eq((0..57).rev()), "{}", run.text);
}
