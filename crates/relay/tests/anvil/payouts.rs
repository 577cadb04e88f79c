//! Claims, the freeze and the escape, with no coordinator.

use std::time::Duration;

use coppice_ethereum::{Payout, Poster, deposit_each, freeze, pay_out};
use coppice_market::Amount;
use coppice_proof::Address;
use serde_json::json;
use tokio::time::sleep;

use crate::books::Books;
use crate::world::{World, blocklistCall, keys};

/// Each payment's account and amount. None may have been refused.
pub(crate) async fn pay(
    world: &World,
    payout: Payout,
    owner: Option<Address>,
) -> Vec<(Address, u64)> {
    let paid = pay_out(&mut world.poster(), &world.bridge, payout, owner).await.unwrap();
    assert!(paid.payments.iter().all(|it| it.refusal.is_none()), "{paid:?}");
    paid.payments.iter().map(|it| (it.to, it.amount.0)).collect()
}

#[tokio::test]
async fn a_cash_out_is_paid_once_and_only_after_the_dispute_period() {
    let Some(world) = World::start().await else { return };
    let (mut books, ann, bob) = (Books::new(), Address([1; 20]), Address([2; 20]));
    world.deposit(ann, 100).await;
    books.credit(&world).await;
    books.cash_out(ann, bob, 30);
    books.cash_out(ann, ann, 1);
    books.post(&world).await;
    assert_eq!(pay(&world, Payout::Claim, Some(bob)).await, []);

    world.skip_days(1).await;
    books.cash_out(ann, bob, 12);
    books.post(&world).await;
    assert_eq!(pay(&world, Payout::Claim, Some(bob)).await, [(bob, 30)]);
    assert_eq!(pay(&world, Payout::Claim, Some(bob)).await, []);
    world.skip_days(1).await;
    assert_eq!(pay(&world, Payout::Claim, Some(bob)).await, [(bob, 12)]);
    assert_eq!((world.tokens(ann).await, world.tokens(bob).await), (0, 42));
    let early = pay_out(&mut world.poster(), &world.bridge, Payout::Escape, None).await;
    assert!(early.unwrap_err().to_string().contains("not frozen"));
}

#[tokio::test]
async fn a_claim_outlasts_a_reorg_to_before_its_sheet_was_mature() {
    let Some(world) = World::start().await else { return };
    let (mut books, ann) = (Books::new(), Address([1; 20]));
    world.deposit(ann, 100).await;
    books.credit(&world).await;
    books.cash_out(ann, ann, 30);
    books.post(&world).await;
    world.stop_mining().await;
    let ask = async |method, parameters| world.anvil.request(method, parameters).await.unwrap();
    let before = ask("evm_snapshot", json!([])).await;
    world.anvil.skip(Duration::from_hours(24)).await.unwrap();

    let reorg = async {
        while ask("txpool_status", json!([])).await["pending"] == "0x0" {
            sleep(Duration::from_millis(20)).await;
        }
        ask("evm_revert", json!([before])).await;
        ask("anvil_dropAllTransactions", json!([])).await;
        for _ in 0..10 {
            world.anvil.mine(1).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        world.skip_days(1).await;
        ask("evm_setIntervalMining", json!([1])).await;
    };
    assert_eq!(tokio::join!(pay(&world, Payout::Claim, Some(ann)), reorg).0, [(ann, 30)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn six_hundred_provers_escape_by_the_last_mature_sheet_and_the_bridge_is_left_empty() {
    let Some(world) = World::start().await else { return };
    let provers = Vec::from_iter(keys("prover", 600).iter().map(|it| it.address()));
    let credits =
        Vec::from_iter(provers.iter().zip(100..).map(|(&it, amount)| (it, Amount(amount))));
    deposit_each(&mut world.poster(), &world.bridge, &credits).await.unwrap();
    let mut books = Books::new();
    books.post(&world).await;
    books.cash_out(provers[0], provers[0], 60);
    books.transfer(provers[2], provers[1], 102);
    books.post(&world).await;
    world.skip_days(1).await;
    assert_eq!(pay(&world, Payout::Claim, None).await, [(provers[0], 60)]);
    // The freeze voids this sheet, so its payment is undone and its deposit is refunded.
    world.deposit(provers[3], 7).await;
    books.transfer(provers[4], provers[5], 50);
    books.post(&world).await;
    world.deposit(provers[6], 9).await;
    freeze(&mut world.poster(), &world.bridge).await.unwrap();

    assert_eq!(
        pay(&world, Payout::Escape, Some(provers[3])).await,
        [(provers[3], 103), (provers[3], 7)]
    );
    let started = std::time::Instant::now();
    assert_eq!(pay(&world, Payout::Escape, None).await.len(), 599);
    println!("the escape took {:?}", started.elapsed());
    assert_eq!(pay(&world, Payout::Escape, None).await, []);
    let mut expected = Vec::from_iter(100..700);
    (expected[1], expected[2], expected[3], expected[6]) = (203, 0, 110, 115);
    for (prover, expected) in provers.into_iter().zip(expected) {
        assert_eq!(world.tokens(prover).await, expected);
    }
    assert_eq!(world.tokens(world.bridge.contract().address).await, 0);
}

#[tokio::test]
async fn an_account_that_the_token_bars_holds_up_no_other_and_stays_owed() {
    let Some(world) = World::with_hostile_token().await else { return };
    let accounts = [1, 2, 3].map(|byte| (Address([byte; 20]), Amount(byte.into())));
    deposit_each(&mut world.poster(), &world.bridge, &accounts).await.unwrap();
    world.tell_token(blocklistCall { account: [2; 20].into() }).await;
    freeze(&mut world.poster(), &world.bridge).await.unwrap();

    let paid = pay_out(&mut world.poster(), &world.bridge, Payout::Escape, None).await.unwrap();
    assert_eq!(
        Vec::from_iter(paid.payments.iter().map(|it| it.refusal.is_some())),
        [false, true, false]
    );
    assert_eq!(world.tokens(world.bridge.contract().address).await, 2);
    world.tell_token(blocklistCall { account: [9; 20].into() }).await;
    assert_eq!(pay(&world, Payout::Escape, None).await, [(accounts[1].0, 2)]);
}

#[tokio::test]
async fn a_stranger_can_freeze_only_once_a_sheet_is_overdue_or_a_deposit_is_ignored() {
    for has_deposit in [false, true] {
        let Some(world) = World::start().await else { return };
        let stranger = &mut Poster::new(world.anvil.chain(), world.anvil.key(1).await.unwrap());
        if has_deposit {
            world.deposit(stranger.sender(), 5).await;
        }
        world.skip_days(6).await;
        let refusal = freeze(stranger, &world.bridge).await.unwrap_err();
        assert!(refusal.to_string().contains("only the guardian"), "{refusal}");
        if has_deposit {
            Books::new().cut(&world, |_| ()).await.post(&world).await;
        }
        world.skip_days(2).await;
        let finalized = freeze(stranger, &world.bridge).await.unwrap();
        assert!(world.bridge.live_state(finalized).await.unwrap().is_frozen);
    }
}
