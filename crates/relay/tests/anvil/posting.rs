//! The poster, on a chain that does its worst.

use std::sync::Arc;
use std::time::Duration;

use coppice_ethereum::{LocalChain, Poster, Progress, deposit};
use coppice_market::{Amount, DEAD_ADDRESS};
use coppice_relay::Error;
use coppice_testbed::eventually;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::books::{Books, Desk};
use crate::world::{FUNDS, Weather, World, keys};

const GWEI: u128 = 1_000_000_000;

#[tokio::test(flavor = "multi_thread")]
async fn each_of_a_hundred_sheets_is_posted_once_through_kills_reorgs_and_a_forty_fold_fee() {
    let Some(world) = World::start().await else { return };
    let (owner, key) = (world.owner.address(), world.anvil.key(1).await.unwrap());
    world.deposit(owner, 1_000).await;
    world.stop_mining().await;
    let (mut books, desk, chain) = (Books::new(), Desk::default(), world.anvil.chain());
    books.credit(&world).await;
    let (random, mut weather, mut kills) = (&mut StdRng::seed_from_u64(1), Weather::default(), 0);
    let start = || desk.relay(&world, Poster::new(chain.clone(), key.clone()));
    let (mut relay, mut sheets) = (start(), Vec::new());
    for payee in keys("prover", 100) {
        books.transfer(owner, payee.address(), 3);
        let cut = books.cut(&world, |_| ()).await;
        *desk.0.lock() = cut.0.lock().take();
        sheets.push(books.last);
        let is_finalized =
            async || world.bridge.has_sheet(&books.last, chain.finalized().await?).await;
        for blocks in 0.. {
            assert!(blocks < 500, "sheet {} is stuck", books.last.number);
            if is_finalized().await.unwrap() {
                break;
            }
            if random.random_ratio(1, 10) {
                // It dies anywhere in a step, and its heir knows nothing.
                _ = timeout(Duration::from_millis(random.random_range(0..20)), relay.step()).await;
                (relay, kills) = (start(), kills + 1);
            } else {
                relay.step().await.unwrap();
            }
            world.mine_roughly(random, &mut weather).await;
        }
    }

    let at = chain.latest().await.unwrap();
    println!("{} blocks, {kills} kills, {weather:?}", at.number);
    let posted = world.bridge.sheets(1..=100, at).await.unwrap();
    assert_eq!(Vec::from_iter(posted.iter().map(|it| it.sheet)), sheets);
    assert_eq!(chain.nonce(key.address(), at).await, Ok(200), "one part and one posting each");
    assert_eq!(world.bridge.holdings(100, at).await.unwrap().iter().count(), 101);
    assert!(kills >= 20 && weather.reorgs >= 10 && weather.spikes >= 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_deposit_is_made_once_through_reorgs_and_fee_spikes() {
    let Some(world) = World::start().await else { return };
    let (owner, mut weather) = (world.owner.address(), Weather::default());
    world.stop_mining().await;
    let deposits = async {
        for amount in 1..=20 {
            let made =
                deposit(&mut world.poster(), &world.bridge, owner, Amount(amount), None).await;
            assert_eq!(made.unwrap().inflow.number, amount);
        }
    };
    let mining = async {
        let random = &mut StdRng::seed_from_u64(2);
        loop {
            world.mine_roughly(random, &mut weather).await;
            sleep(Duration::from_millis(30)).await;
        }
    };
    tokio::select! { () = deposits => {}, () = mining => {} }
    assert_eq!(world.tokens(owner).await, FUNDS - 210);
    assert!(weather.reorgs > 0);
}

#[tokio::test]
async fn fees_rise_by_a_quarter_every_three_blocks_and_never_pass_the_cap() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let desk = Books::new().cut(&world, |_| ()).await;
    let told = Arc::new(Mutex::new(Vec::new()));
    let heard = told.clone();
    let poster =
        world.poster().with_most_fee(2 * GWEI).telling(move |it| heard.lock().push(it.clone()));
    let mut relay = desk.relay(&world, poster);
    for _ in 0..30 {
        relay.step().await.unwrap();
        world.anvil.request("anvil_dropAllTransactions", json!([])).await.unwrap();
        world.anvil.mine(1).await.unwrap();
    }
    let fee = |it: &Progress| if let Progress::Sent { fee, .. } = it { Some(*fee) } else { None };
    let fees = Vec::from_iter(told.lock().iter().filter_map(fee));
    assert_eq!(fees.last(), Some(&(2 * GWEI)));
    assert!(fees.len() > 2, "{fees:?}");
    assert!(fees.windows(2).all(|it| it[1] == (it[0] + it[0] / 4 + 1).min(2 * GWEI)), "{fees:?}");

    world.anvil.request("anvil_setNextBlockBaseFeePerGas", json!(["0x100000000"])).await.unwrap();
    world.anvil.mine(1).await.unwrap();
    relay.step().await.unwrap();
    assert_eq!(told.lock().last(), Some(&Progress::TooDear(1 << 32)));
}

#[tokio::test]
async fn rival_relays_post_a_sheet_once_and_none_pays_for_one_that_cannot_follow() {
    let Some(world) = World::start().await else { return };
    let (mut books, chain) = (Books::new(), world.anvil.chain());
    let key = world.anvil.key(1).await.unwrap();
    world.deposit(key.address(), 5).await;
    books.credit(&world).await;
    let mut restored = books.clone();
    let desk = books.cut(&world, |_| ()).await;
    let mut rival = desk.relay(&world, Poster::new(chain.clone(), key.clone()));
    let reported =
        eventually("the rival reports it", async || rival.step().await.ok()?.posted.pop());
    let (posting, ()) = tokio::join!(reported, desk.clone().post(&world));
    assert_eq!(posting.sheet, books.last);

    restored.cut(&world, |it| it.entry_count = 1).await;
    restored.transfer(key.address(), world.owner.address(), 1);
    let before = world.poster().next_nonce().await;
    let step = restored.cut(&world, |_| ()).await.relay(&world, world.poster()).step().await;
    assert!(matches!(step, Err(Error::Mismatch(_))), "{step:?}");
    world.anvil.mine(LocalChain::FINALITY).await.unwrap();
    assert_eq!(world.poster().next_nonce().await, before);
}

#[tokio::test]
async fn the_relay_takes_burnt_tokens_out_from_under_the_cap() {
    let Some(world) = World::start().await else { return };
    let (mut books, owner) = (Books::new(), world.owner.address());
    world.deposit(owner, FUNDS / 2).await;
    books.credit(&world).await;
    books.cash_out(owner, DEAD_ADDRESS, FUNDS / 100);
    books.post(&world).await;
    world.skip_days(1).await;
    let mut relay = Desk::default().relay(&world, world.poster());
    eventually("the dead address is paid", async || {
        relay.step().await.ok()?;
        (world.tokens(DEAD_ADDRESS).await == FUNDS / 100).then_some(())
    })
    .await;
    world.deposit(owner, FUNDS / 100).await;
}
