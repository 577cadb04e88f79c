//! Claims and the relay, behind a provider that limits rates, lacks logs or loses finality.

use std::time::Duration;

use coppice_ethereum::{LocalChain, Payout, deploy_test_token, deposit, freeze, pay_out};
use coppice_market::{Amount, DEAD_ADDRESS};
use coppice_proof::Address;
use coppice_relay::Relay;
use coppice_testbed::{BadProvider, Habits, eventually};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::books::{Books, Desk};
use crate::world::{FUNDS, World, blocklistCall};

const ANN: Address = Address([1; 20]);

/// Ann cashes out 1 in each of so many `sheets`, which are mature. Afterwards only the test makes blocks.
async fn bridge_with(sheets: u64) -> Option<World> {
    let (world, mut books) = (World::start().await?, Books::new());
    world.deposit(ANN, 100_000).await;
    world.stop_mining().await;
    books.credit(&world).await;
    for _ in 0..sheets {
        books.cash_out(ANN, ANN, 1);
        let mut relay = books.cut(&world, |_| ()).await.relay(&world, world.poster());
        while relay.step().await.unwrap().is_behind {
            world.anvil.mine(1).await.unwrap();
        }
    }
    world.skip_days(1).await;
    Some(world)
}

#[tokio::test]
async fn a_claim_is_paid_under_a_rate_limit_and_reads_many_sheets_at_once() {
    let Some(world) = bridge_with(48).await else { return };
    let provider = BadProvider::before(&world.anvil, Habits::default()).await;
    let (poster, bridge) = &mut world.behind(&provider);
    bridge.holdings(48, world.anvil.chain().latest().await.unwrap()).await.unwrap();
    assert!(provider.asked("") <= 8, "{} requests", provider.asked(""));

    provider.behave(Habits { rate: Some(25), ..Habits::default() });
    world.paced_by(&provider, pay_out(poster, bridge, Payout::Claim, Some(ANN))).await.unwrap();
    assert_eq!(world.tokens(ANN).await, 48);
}

#[tokio::test]
async fn a_cap_on_ranges_is_learnt_once() {
    let Some(world) = bridge_with(20).await else { return };
    let habits = Habits { widest_range: Some(10), ..Habits::default() };
    let provider = BadProvider::before(&world.anvil, habits).await;
    world.anvil.mine(200).await.unwrap();
    let at = world.anvil.chain().latest().await.unwrap();
    assert_eq!(world.behind(&provider).1.holdings(20, at).await.unwrap().sheet().number, 20);
    assert!(provider.asked("eth_getLogs") <= 70, "{} searches", provider.asked("eth_getLogs"));
}

#[tokio::test]
async fn a_claim_on_a_node_without_old_logs_says_so() {
    let Some(world) = bridge_with(2).await else { return };
    for admits_pruning in [false, true] {
        let habits =
            Habits { first_log: world.height().await, admits_pruning, ..Habits::default() };
        let provider = BadProvider::before(&world.anvil, habits).await;
        let (poster, bridge) = world.behind(&provider);
        let poster = &mut poster.with_patience(Duration::ZERO);
        let error = pay_out(poster, &bridge, Payout::Claim, Some(ANN)).await.unwrap_err();
        assert!(error.to_string().contains("use a node that keeps all logs"), "{error}");
    }
}

#[tokio::test]
async fn a_repeated_claim_waits_for_finality_and_pays_again_what_a_reorg_drops() {
    for states in [None, Some(LocalChain::FINALITY)] {
        let Some(world) = bridge_with(1).await else { return };
        let killed = &mut world.poster();
        tokio::select! {
            ended = pay_out(killed, &world.bridge, Payout::Claim, Some(ANN)) => panic!("{ended:?}"),
            _ = eventually("the claim", async || world.pooled().await) => {}
        }
        world.anvil.mine(1).await.unwrap();
        assert_eq!(world.tokens(ANN).await, 1);

        let provider =
            BadProvider::before(&world.anvil, Habits { states, ..Habits::default() }).await;
        let (poster, bridge) = &mut world.behind(&provider);
        let mut repeat = std::pin::pin!(pay_out(poster, bridge, Payout::Claim, Some(ANN)));
        let has_looked = async || (provider.asked("eth_getTransactionCount") > 1).then_some(());
        tokio::select! {
            ended = &mut repeat => panic!("it has ended before finality, with {ended:?}"),
            () = eventually("its second look", has_looked) => {}
        }
        world.anvil.reorg(1).await.unwrap();
        provider.behave(Habits::default());
        world.paced_by(&provider, repeat).await.unwrap();
        assert_eq!(world.tokens(ANN).await, 1);
    }
}

#[tokio::test]
async fn the_relay_posts_without_the_finalized_state_or_logs_and_reports_once_it_has_them() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let (mut books, desk) = (Books::new(), Desk::default());
    let provider = BadProvider::before(&world.anvil, Habits::default()).await;
    let (poster, bridge) = world.behind(&provider);
    let mut relay = Relay::new(desk.clone(), poster, bridge);
    relay.step().await.unwrap();

    let last_finalized = Some(world.height().await);
    let stalled = Habits { last_finalized, states: Some(128), ..Habits::default() };
    world.anvil.mine(150).await.unwrap();
    for habits in [stalled, Habits { log_lag: 1_000, ..Habits::default() }] {
        provider.behave(habits);
        *desk.0.lock() = books.cut(&world, |_| ()).await.0.lock().take();
        while relay.step().await.unwrap().is_behind {
            world.anvil.mine(1).await.unwrap();
        }
        world.anvil.mine(LocalChain::FINALITY).await.unwrap();
    }
    provider.behave(Habits::default());
    let posted = relay.step().await.unwrap().posted;
    assert_eq!(Vec::from_iter(posted.iter().map(|it| it.sheet.number)), [1, 2]);
}

#[tokio::test]
async fn a_token_that_bars_the_dead_address_fails_no_step_of_the_relay() {
    let Some(world) = World::with_hostile_token().await else { return };
    let (mut books, owner) = (Books::new(), world.owner.address());
    world.deposit(owner, FUNDS / 2).await;
    world.tell_token(blocklistCall { account: DEAD_ADDRESS.0.into() }).await;
    books.credit(&world).await;
    books.cash_out(owner, DEAD_ADDRESS, FUNDS / 100);
    books.post(&world).await;
    world.stop_mining().await;
    world.skip_days(1).await;
    let step = Desk::default().relay(&world, world.poster()).step().await.unwrap();
    assert!(format!("{step:?}").contains("Reverted"), "{step:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn money_goes_in_and_out_once_behind_seeded_mixtures_of_faults() {
    let play = async |seed| {
        let Some(world) = World::start().await else { return };
        world.stop_mining().await;
        let (habits, mut books) = (Habits::random(&mut StdRng::seed_from_u64(seed)), Books::new());
        println!("seed {seed}: {habits:?}");
        let provider = BadProvider::before(&world.anvil, habits).await;
        let (poster, bridge) = &mut world.behind(&provider);
        let work = async {
            deploy_test_token(poster).await.unwrap();
            assert_eq!(
                deposit(poster, bridge, ANN, Amount(100), None).await.unwrap().inflow.number,
                1
            );
            books.credit(&world).await;
            books.cash_out(ANN, ANN, 30);
            let desk = books.cut(&world, |_| ()).await;
            let mut relay = Relay::new(desk, world.behind(&provider).0, bridge.clone());
            eventually("the sheet", async || relay.step().await.ok()?.posted.pop()).await;
            world.skip_days(1).await;
            pay_out(poster, bridge, Payout::Claim, Some(ANN)).await.unwrap();
            assert_eq!(world.tokens(ANN).await, 30);
            freeze(poster, bridge).await.unwrap();
            pay_out(poster, bridge, Payout::Escape, None).await.unwrap();
        };
        world.paced_by(&provider, work).await;
        assert_eq!(
            (world.tokens(ANN).await, world.tokens(world.owner.address()).await),
            (100, FUNDS - 100)
        );
        let sent = world
            .anvil
            .request("eth_getTransactionCount", json!([world.owner.address(), "latest"]));
        assert_eq!(sent.await.unwrap(), "0xb", "three to found the bridge, and eight since");
    };
    let seeds = std::env::var("COPPICE_PROVIDER_SEEDS").map_or(3, |it| it.parse().unwrap());
    for first in (0..seeds).step_by(3) {
        futures::future::join_all((first..first + 3).map(play)).await;
    }
}
