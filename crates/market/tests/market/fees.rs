//! The fees that are burnt, so that nothing which takes a coordinator's memory or disk is free.

use coppice_market::Instruction::*;
use coppice_market::*;
use coppice_proof::{Address, BatchId};

use crate::world::*;

const ORDER_FEE: Amount = Amount(1_000);
const MEBIBYTE: u64 = 1 << 20;

/// Stakes one unit at a time, and says how often that was free.
fn use_up_free_orders(world: &mut World, account: Address) -> usize {
    let burnt = world.market.supply().burnt;
    let is_free = |_: &u32| {
        world.order(account, Stake(Amount(1))).unwrap();
        world.market.supply().burnt == burnt
    };
    (0..100).take_while(is_free).count()
}

fn give_everything_away(world: &mut World, account: Address) {
    let amount = world.market.account(account).balance - ORDER_FEE;
    world.order(account, Transfer { to: BEN, amount }).unwrap();
    assert_eq!(world.market.account(account).balance, Amount::ZERO);
}

fn large_batch(world: &World, size: u64) -> Upload<Submission, BatchFinding> {
    let mut upload = world.submission(kestrel(0), "one long transaction");
    upload.signed.request.data.size = size;
    upload
}

#[test]
fn money_that_is_passed_from_key_to_key_runs_out() {
    let mut world = World::new(Policy::Timeout, 0);
    let (mut holder, mut amount) = (ADA, Amount(3_001));
    for to in (101..=104).map(address) {
        world.order(holder, Transfer { to, amount }).unwrap();
        (holder, amount) = (to, amount.saturating_sub(ORDER_FEE));
    }
    assert_eq!(
        world.order(holder, Transfer { to: STRANGER, amount: Amount(1) }),
        Err(Refusal::InsufficientFunds { needed: Amount(1_001), available: Amount(1) })
    );
}

#[test]
fn staking_is_free_sixteen_times_and_once_more_for_each_reward_or_slash() {
    let mut world = World::new(Policy::Timeout, 3);
    assert_eq!(use_up_free_orders(&mut world, BEN), 16);

    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.deliver(&lease).unwrap();
    let lease = world.take(ADA);
    world.forge(&lease).unwrap();
    assert_eq!(use_up_free_orders(&mut world, ADA), 15 + 2);
}

#[test]
fn with_no_balance_and_no_free_order_an_owner_can_still_revoke_its_key_and_leave() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.order(ADA, Authorize(Some(STRANGER))).unwrap();
    use_up_free_orders(&mut world, ADA);
    give_everything_away(&mut world, ADA);
    let stake = world.market.account(ADA).stake;

    world.order(ADA, Authorize(None)).unwrap();
    assert_eq!(refused(world.order(ADA, Authorize(None))), RefusalCode::InsufficientFunds);
    assert_eq!(refused(world.order(ADA, Unbond(Amount(1)))), RefusalCode::InsufficientFunds);
    world.order(ADA, Unbond(stake)).unwrap();
    world.wait(world.market.rules().unbonding_delay);
    assert_eq!(refused(world.order(ADA, Withdraw(Amount(1)))), RefusalCode::InsufficientFunds);
    world.order(ADA, Withdraw(stake)).unwrap();

    assert_eq!(world.market.account(ADA).balance, stake);
    assert_eq!(refused(world.order(ADA, Stake(stake))), RefusalCode::InsufficientFunds);
}

#[test]
fn an_operator_that_proves_its_own_batch_pays_for_the_bytes_once() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(OPERATOR, 1);
    let before = world.market.account(OPERATOR).balance;

    let answer = world.decide(large_batch(&world, 64 * MEBIBYTE));
    assert_eq!(world.decide(large_batch(&world, 64 * MEBIBYTE)), answer);
    world.prove_everything(OPERATOR);

    let Ok(Receipt::Admitted(admission)) = answer else { panic!("it can pay") };
    assert_eq!(admission.handling_fee, Amount(640_009));
    assert_eq!(world.market.account(OPERATOR).balance, before - admission.handling_fee);
}

#[test]
fn a_batch_is_refused_unless_both_its_fees_can_be_paid() {
    let mut world = World::new(Policy::Timeout, 0);
    let needed = Amount(15_000 + 10_009);
    give_everything_away(&mut world, OPERATOR);
    world.order(BEN, Transfer { to: OPERATOR, amount: needed - Amount(1) }).unwrap();
    assert_eq!(
        world.decide(large_batch(&world, MEBIBYTE)),
        Err(Refusal::InsufficientFunds { needed, available: needed - Amount(1) })
    );

    world.order(BEN, Transfer { to: OPERATOR, amount: Amount(1) }).unwrap();
    world.decide(large_batch(&world, MEBIBYTE)).unwrap();
}

#[test]
fn padded_proofs_and_costly_checks_are_paid_for_job_by_job() {
    let mut world = World::new(Policy::Timeout, 0);
    let [plain, padded, costly] = [(348, 0), (1 << 20, 0), (348, 31_250)]
        .map(|(bytes, micros)| Declaration::fixed(bytes, micros));
    for (name, declaration, due) in
        [("plain", plain, 4_990), ("padded", padded, 5_110_000), ("costly", costly, 2_559_990)]
    {
        let batch = BatchId { rollup: name.parse().unwrap(), ..kestrel(0) };
        world.register(batch, 8, declaration).unwrap();

        let before = world.market.supply().burnt;
        world.submit(batch).unwrap();
        assert_eq!(world.market.supply().burnt - before, Amount(due), "{name}");
    }
}
