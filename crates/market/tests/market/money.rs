//! Balances, stake and the orders that move them.

use coppice_market::Instruction::*;
use coppice_market::*;

use crate::world::*;

#[test]
fn an_order_applies_once() {
    let mut world = World::new(Policy::Timeout, 0);
    let pay = |nonce, amount| {
        signed(ADA, Order { nonce, id: None, instruction: Transfer { to: BEN, amount } })
    };

    world.apply(Command::Order(pay(0, Amount(5)))).unwrap();
    assert_eq!(world.apply(Command::Order(pay(0, Amount(5)))), Err(Refusal::Forgotten));
    assert_eq!(
        world.apply(Command::Order(pay(2, Amount(5)))),
        Err(Refusal::NonceGap { expected: 1 })
    );
    assert_eq!(world.market.account(BEN).balance, FUNDS + Amount(5));

    let Some(Event::Order(record)) = world.events.last() else { panic!("history gets the order") };
    assert_eq!(record.answer(&pay(0, Amount(5))), Ok(Receipt::Applied));
    assert_eq!(record.answer(&pay(0, Amount(6))), Err(Refusal::NonceConflict { nonce: 0 }));
}

#[test]
fn a_newcomer_goes_from_the_faucet_to_proving() {
    let mut world = World::new(Policy::Timeout, 0);
    assert_eq!(refused(world.order(STRANGER, Stake(STAKE))), RefusalCode::InsufficientFunds);

    world.order(STRANGER, Faucet).unwrap();
    assert_eq!(refused(world.order(STRANGER, Faucet)), RefusalCode::AlreadyFunded);
    assert_eq!(refused(world.announce(STRANGER, 1)), RefusalCode::InsufficientStake);

    world.order(STRANGER, Stake(world.market.rules().minimum_stake)).unwrap();
    world.announce(STRANGER, 1).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.take(STRANGER);
}

#[test]
fn stake_leaves_after_a_delay_and_never_out_of_reach_of_a_slash() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    let half = STAKE.scaled(1, 2);
    assert_eq!(refused(world.order(ADA, Withdraw(half))), RefusalCode::NotUnbonded);

    world.order(ADA, Unbond(half)).unwrap();
    assert_eq!(refused(world.order(ADA, Withdraw(half))), RefusalCode::StillUnbonding);

    world.wait(world.market.rules().unbonding_delay);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    assert_eq!(refused(world.order(ADA, Unbond(half))), RefusalCode::StakeBonded);
    world.order(ADA, Withdraw(half)).unwrap();
    let slashed = world.market.rules().minimum_stake;
    assert_eq!(world.forge(&lease), Ok(Receipt::Delivered(LeaseOutcome::Forged { slashed })));
}

#[test]
fn a_prover_at_work_withdraws_all_but_what_its_leases_could_lose() {
    let mut genesis = genesis(Policy::Timeout);
    genesis.rules.unbonding_delay = Span::seconds(1);
    let mut world = World::starting_from(&genesis, 1);
    world.join(ADA, 2);
    world.submit(kestrel(0)).unwrap();
    let leases = world.assignments(ADA);
    leases.iter().for_each(|offer| _ = world.claim(offer).unwrap());
    world.order(ADA, Unbond(STAKE - world.market.account(ADA).bonded)).unwrap();
    world.wait(Span::seconds(1));

    let slashed = genesis.rules.minimum_stake;
    let (at_risk, free) = (slashed + slashed, STAKE - slashed - slashed);
    let refusal = Refusal::StakeBonded(Bonded::Withdraw { at_risk, free });
    assert_eq!(world.order(ADA, Withdraw(free + Amount(1))), Err(refusal));
    world.order(ADA, Withdraw(free)).unwrap();
    for lease in &leases {
        assert_eq!(world.forge(lease), Ok(Receipt::Delivered(LeaseOutcome::Forged { slashed })));
    }
}

#[test]
fn unbonding_does_not_escape_a_slash() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);

    world.order(ADA, Unbond(STAKE - lease.bond)).unwrap();
    world.forge(&lease).unwrap();

    let account = world.market.account(ADA);
    let slashed = world.market.rules().forgery_slash(lease.bond);
    assert_eq!((account.stake, account.unbonding), (Amount::ZERO, STAKE - slashed));
}

#[test]
fn a_hot_key_can_work_and_cannot_touch_money() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.order(ADA, Authorize(Some(STRANGER))).unwrap();
    world.submit(kestrel(0)).unwrap();

    let claim = Signed { signer: STRANGER, ..signed(ADA, Claim::from(world.offer_to(ADA).lease)) };
    world.apply(Command::Claim(claim.clone())).unwrap();
    let order = signed(ADA, Order { nonce: 2, id: None, instruction: Withdraw(STAKE) });
    let theft = Command::Order(Signed { signer: STRANGER, ..order });
    assert_eq!(world.apply(theft), Err(Refusal::OwnerOnly));

    world.order(ADA, Authorize(None)).unwrap();
    assert_eq!(refused(world.apply(Command::Claim(claim))), RefusalCode::NotAuthorized);
}

#[test]
fn a_genesis_in_which_no_lease_would_have_a_bond_is_refused() {
    let mut genesis = genesis(Policy::Race);
    genesis.rules.minimum_stake = Amount(9);
    assert_eq!(genesis.validate(), Err(GenesisError::NothingAtStake));
    genesis.rules.minimum_stake = Amount(10);
    assert_eq!(genesis.validate(), Ok(()));
}

#[test]
fn the_loser_of_a_race_is_not_paid_though_the_escrow_still_has_money() {
    let mut world = World::new(Policy::Duplicate, 1);
    [ADA, BEN].into_iter().for_each(|prover| world.join(prover, 2));
    world.submit(kestrel(0)).unwrap();
    let [loser, winner] = [ADA, BEN].map(|prover| world.assignments(prover).remove(0));
    assert_eq!(loser.lease.job, winner.lease.job);
    world.claim(&loser).unwrap();
    world.claim(&winner).unwrap();
    world.wait(loser.time_allowed - Span(1));
    world.deliver(&winner).unwrap();

    assert_eq!(world.deliver(&loser), Ok(Receipt::Delivered(LeaseOutcome::Discharged)));
    assert_eq!(world.market.account(ADA).balance, FUNDS - STAKE);
}

#[test]
fn a_stolen_hot_key_cannot_use_up_the_announcements() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.order(ADA, Authorize(Some(STRANGER))).unwrap();
    let last = signed(ADA, Announcement::new(u64::MAX, 0, Vec::new()));
    let lockout = Command::Announce(Signed { signer: STRANGER, ..last });
    assert_eq!(refused(world.apply(lockout)), RefusalCode::OutOfRange);

    world.order(ADA, Authorize(None)).unwrap();
    world.announce(ADA, 2).unwrap();
}

#[test]
fn a_late_claim_needs_the_stake_that_was_withdrawn_meanwhile() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    world.wait(world.market.rules().offer_lifetime.scaled(2, 1));

    // An offer that has lapsed locks no bond, so all the stake can leave.
    world.order(ADA, Unbond(STAKE)).unwrap();
    world.wait(world.market.rules().unbonding_delay);
    world.order(ADA, Withdraw(STAKE)).unwrap();

    assert_eq!(world.claim(&offer), Ok(Receipt::NotNeeded));
    assert!(world.deliver(&offer).is_err());
}
