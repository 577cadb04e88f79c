//! What may be cashed out, what that costs, and whose holding each pot is part of.

use coppice_market::Instruction::*;
use coppice_market::*;
use coppice_proof::Address;

use super::{Bridged, CONTRACT, bridged_genesis};
use crate::amendments::set;
use crate::world::*;
use coppice_chain_model::DISPUTE_PERIOD;

fn figures(scene: &Bridged, owner: Address) -> [Amount; 2] {
    let holding = scene.bridge().holding(owner);
    [holding.cashed_out, holding.held]
}

#[test]
fn a_cash_out_is_paid_once_when_its_sheet_is_mature() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    scene.cash_out(ADA, STRANGER, STAKE).unwrap();
    assert_eq!(figures(&scene, ADA), [Amount::ZERO, FUNDS - STAKE - Rules::default().order_fee]);
    scene.cut();
    scene.settle();
    assert_eq!(scene.chain.mine(12).claim(1, STRANGER), Err("NotMature"));
    let contract = scene.chain.mine(DISPUTE_PERIOD);
    assert_eq!([(); 2].map(|()| contract.claim(1, STRANGER)), [Ok(()), Err("NothingDue")]);
    assert_eq!(contract.sent, [(STRANGER, STAKE)].into());
}

#[test]
fn the_whole_balance_leaves_free_whatever_the_fee_is_amended_to() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    scene.cash_out(ADA, ADA, FUNDS - Amount(1_500)).unwrap();
    scene.world.amend(&[set("order_fee", 2_000)]);
    assert_eq!(refused(scene.cash_out(ADA, ADA, Amount(499))), RefusalCode::InsufficientFunds);
    assert_eq!(refused(scene.cash_out(ADA, ADA, Amount(u64::MAX))), RefusalCode::InsufficientFunds);
    scene.cash_out(ADA, ADA, Amount(500)).unwrap();
    assert_eq!(figures(&scene, ADA), [FUNDS - Amount(1_000), Amount::ZERO]);
    assert_eq!(refused(scene.cash_out(ADA, ADA, Amount::ZERO)), RefusalCode::OutOfRange);
}

#[test]
fn only_the_owner_cashes_out_and_not_to_where_tokens_are_lost() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    for to in [Address::ZERO, DEAD_ADDRESS, CONTRACT.address, CONTRACT.token] {
        assert_eq!(scene.cash_out(ADA, to, FUNDS), Err(Refusal::Unpayable(to)));
    }
    scene.world.order(ADA, Authorize(Some(STRANGER))).unwrap();
    let order = Order { nonce: 1, id: None, instruction: CashOut { to: STRANGER, amount: FUNDS } };
    let by_hot_key = Command::Order(Signed { signer: STRANGER, ..signed(ADA, order) });
    assert_eq!(scene.world.apply(by_hot_key), Err(Refusal::OwnerOnly));
}

#[test]
fn no_transfer_goes_where_it_could_never_be_cashed_out() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    for to in [Address::ZERO, DEAD_ADDRESS, CONTRACT.address, CONTRACT.token] {
        let answer = scene.world.order(ADA, Transfer { to, amount: STAKE });
        assert_eq!(answer, Err(Refusal::Unpayable(to)));
    }
    assert_eq!(figures(&scene, ADA), [Amount::ZERO, FUNDS]);
}

/// The contract takes such a deposit, and a network of release 0.4.0 took such transfers.
#[test]
fn a_balance_that_nobody_can_spend_holds_up_no_sheet_and_no_escape() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    scene.chain.mine(12).deposit(CONTRACT.token, STAKE).unwrap();
    scene.cut();
    scene.settle();
    let sent = scene.chain.mine(DISPUTE_PERIOD).wind_up();
    assert_eq!(scene.chain.head().last_mature(), 1);
    assert_eq!((sent[&CONTRACT.token], sent[&ADA]), (STAKE, FUNDS));
}

/// Ada takes out all that the market lets her.
fn ada_flees(scene: &mut Bridged) {
    let state = scene.world.market.account(ADA);
    _ = scene.world.order(ADA, Unbond(state.stake - state.bonded));
    let mut step = STAKE;
    while step > Amount::ZERO {
        if scene.world.order(ADA, Withdraw(step)).is_err() {
            step = step.scaled(1, 2);
        }
    }
    _ = scene.cash_out(ADA, ADA, scene.world.market.account(ADA).balance);
}

#[test]
fn a_bond_stays_for_as_long_as_it_may_be_made_good_or_slashed() {
    for late_proof_is_valid in [Some(true), Some(false), None] {
        let mut genesis = bridged_genesis();
        (genesis.rules.make_good, genesis.rules.order_fee) = (Span::seconds(300), Amount::ZERO);
        let mut scene = Bridged::funded(&genesis, 0);
        scene.world.join(ADA, 1);
        scene.world.submit(kestrel(0)).unwrap();
        let lease = scene.world.take(ADA);
        scene.world.announce(ADA, 0).unwrap();
        ada_flees(&mut scene);
        scene.world.join(BEN, 1);
        scene.world.await_offer(BEN);
        scene.world.prove_everything(BEN);
        while scene.world.outcome(&lease).is_none() {
            ada_flees(&mut scene);
            assert!(scene.bridge().holding(ADA).held >= lease.bond);
            scene.wait(10);
            let has_left_stake = scene.bridge().holding(ADA).held < STAKE;
            if let Some(is_valid) = late_proof_is_valid
                && has_left_stake
                && !scene.world.market.prover(ADA).unwrap().owed.is_empty()
            {
                scene
                    .world
                    .apply(Command::Deliver(scene.world.delivery(&lease, is_valid)))
                    .unwrap();
            }
        }
        for _ in 0..2 {
            ada_flees(&mut scene);
            scene.wait(120);
        }
        let lost = match (late_proof_is_valid, scene.world.outcome(&lease).unwrap()) {
            (Some(true), LeaseOutcome::Discharged) => Amount::ZERO,
            (Some(false), LeaseOutcome::Forged { slashed }) if slashed > lease.bond => slashed,
            (None, LeaseOutcome::Expired { .. }) => lease.bond,
            other => panic!("{other:?}"),
        };
        assert_eq!(figures(&scene, ADA), [FUNDS - lost, Amount::ZERO]);
    }
}

#[test]
fn escrow_is_its_payers_under_a_new_operator_and_a_prepaid_fee_is_nobodys() {
    let mut scene = Bridged::funded(&bridged_genesis(), 2);
    let lease = scene.world.lease_the_tree();
    let rollup = kestrel(0).rollup;
    scene.world.order(OPERATOR, OfferRollup { rollup, to: Some(BEN) }).unwrap();
    scene.world.order(BEN, AcceptRollup(rollup)).unwrap();
    let balance = |scene: &Bridged, it| scene.world.market.account(it).balance;
    let Supply { escrowed, burnt, .. } = scene.world.market.supply();
    let before = balance(&scene, OPERATOR) + escrowed;
    assert_eq!(figures(&scene, OPERATOR), [Amount::ZERO, before]);

    scene.world.deliver(&lease).unwrap();
    assert_eq!(figures(&scene, OPERATOR), [Amount::ZERO, before - lease.reward]);
    assert_eq!(figures(&scene, ADA), [Amount::ZERO, FUNDS + lease.reward]);
    assert_eq!(figures(&scene, BEN), [Amount::ZERO, balance(&scene, BEN)]);
    assert_eq!(figures(&scene, DEAD_ADDRESS), [burnt, Amount::ZERO]);

    let mut vetted = scene.world.submission(kestrel(1), "data");
    vetted.signed = signed(BEN, vetted.signed.request);
    let (held, full_fee) = (
        balance(&scene, BEN),
        scene.entries().find(|it| it.reason == Reason::HandlingFee(kestrel(0))).unwrap().amount,
    );
    let Ok(Receipt::Admitted(Admission { handling_fee, .. })) =
        scene.world.apply(Command::Submit(vetted))
    else {
        panic!("Ben operates it")
    };
    assert!(handling_fee < full_fee.scaled(1, 2));
    assert_eq!(figures(&scene, BEN), [Amount::ZERO, held - handling_fee]);
    assert_eq!(figures(&scene, DEAD_ADDRESS), [burnt + handling_fee, Amount::ZERO]);
}
