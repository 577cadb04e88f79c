//! A bridged network is founded with no money, and gets only what a quorum has seen come in.

use coppice_market::*;
use coppice_proof::{Address, Keccak};

use super::{Bridged, CONTRACT, NETWORK, bridged_genesis};
use crate::world::*;

const NEWCOMERS: [Address; 2] = [address(211), address(212)];

/// Ada's 50 are finalized, and no member has seen that.
fn ada_has_paid_in() -> Bridged {
    let mut scene = Bridged::new();
    scene.chain.mine(12).deposit(ADA, Amount(50)).unwrap();
    scene.chain.finalize();
    scene
}

fn minted(scene: &Bridged) -> u64 {
    scene.world.market.supply().minted.0
}

#[test]
fn a_genesis_with_a_bridge_has_no_play_money_and_at_least_three_members() {
    let good = bridged_genesis();
    let with_members =
        |count| Genesis { coordinators: good.coordinators[..count].into(), ..good.clone() };
    let no_unit =
        BridgeFounding { network: NETWORK, contract: BridgeContract { unit: 0, ..CONTRACT } };
    assert_eq!(with_members(3).validate(), Ok(()));
    for (genesis, flaw) in [
        (with_members(2), GenesisError::TooFewForBridge),
        (Genesis { faucet: Some(Amount(1)), ..good.clone() }, GenesisError::PlayMoney("faucet")),
        (
            Genesis { balances: [(ADA, FUNDS)].into(), ..good.clone() },
            GenesisError::PlayMoney("balances"),
        ),
        (Genesis { bridge: Some(no_unit), ..good.clone() }, GenesisError::Missing("bridge.unit")),
    ] {
        assert_eq!(genesis.validate(), Err(flaw));
    }
}

#[test]
fn a_network_without_a_bridge_takes_no_sighting_and_no_cash_out() {
    let (mut world, sighting) =
        (World::new(Policy::Race, 0), ada_has_paid_in().sighting(COORDINATORS[0], 1));
    assert_eq!(world.apply(Command::Sighting(sighting)), Err(Refusal::NoBridge));
    assert_eq!(
        world.order(ADA, Instruction::CashOut { to: ADA, amount: FUNDS }),
        Err(Refusal::NoBridge)
    );
}

#[test]
fn the_third_of_five_members_credits_an_inflow_and_no_repeat_credits_it_again() {
    let mut scene = ada_has_paid_in();
    let first = COORDINATORS.map(|it| scene.sighting(it, 1));
    for (count, sighting) in (1..).zip(first.clone()) {
        scene.say(sighting);
        scene.all_repeat();
        assert_eq!(minted(&scene), if count < 3 { 0 } else { 50 });
    }
    for sighting in first {
        let answer = scene.world.apply(Command::Sighting(sighting.clone()));
        let expected = scene.bridge().next_sighting(sighting.coordinator);
        assert_eq!(answer, Err(Refusal::StaleSighting { expected }));
        scene.say(Sighting { serial: expected, ..sighting });
    }
    scene.all_repeat();
    assert_eq!((minted(&scene), scene.world.market.account(ADA).balance), (50, Amount(50)));
}

#[test]
fn a_stranger_says_nothing_and_a_member_no_more_than_the_limit() {
    let mut scene = ada_has_paid_in();
    let mut long = scene.sighting(COORDINATORS[0], 1);
    long.inflows = [long.inflows[0]; Sighting::MAX_INFLOWS + 1].into();
    assert_eq!(refused(scene.world.apply(Command::Sighting(long))), RefusalCode::OutOfRange);
    let early = Sighting { read_after: Some(1), ..scene.sighting(COORDINATORS[0], 1) };
    assert_eq!(refused(scene.world.apply(Command::Sighting(early))), RefusalCode::OutOfRange);
    let strangers = Command::Sighting(scene.sighting(STRANGER, 1));
    assert_eq!(scene.world.apply(strangers), Err(Refusal::NotCoordinator(STRANGER)));
}

#[test]
fn even_a_false_majority_cannot_skip_an_inflow_leave_their_chain_or_overdraw_the_mint() {
    let lies: [fn(&mut Inflow); 3] =
        [|it| it.number += 1, |it| it.previous = Keccak::ZERO, |it| it.amount = Amount(u64::MAX)];
    for lie in lies {
        let mut scene = ada_has_paid_in();
        scene.chain.mine(12).deposit(BEN, Amount(7)).unwrap();
        for mut sighting in COORDINATORS.map(|it| scene.sighting(it, 2)) {
            lie(&mut sighting.inflows[1]);
            scene.say(sighting);
        }
        scene.all_repeat();
        assert_eq!(minted(&scene), 50);
        scene.catch_up();
        assert_eq!(minted(&scene), 57);
    }
}

#[test]
fn a_joint_stage_needs_both_majorities_and_a_new_era_counts_the_sightings_again() {
    let mut scene = Bridged::new();
    let successors = [COORDINATORS[4], NEWCOMERS[0], NEWCOMERS[1]];
    scene.agree_on(&successors);
    scene.catch_up();
    scene.end_stage().unwrap();
    scene.settle();

    scene.chain.mine(12).deposit(ADA, Amount(50)).unwrap();
    scene.chain.finalize();
    scene.sight(&NEWCOMERS);
    assert_eq!(minted(&scene), 0);
    scene.end_stage().unwrap();
    assert_eq!(minted(&scene), 50);
    assert_eq!(scene.bridge().sighting_of(COORDINATORS[0]), None);
}

#[test]
fn a_freeze_ends_credits_orders_batches_and_sheets_for_good() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    scene.cut();
    let contract = scene.chain.mine(12);
    contract.deposit(ADA, Amount(50)).unwrap();
    contract.freeze().unwrap();
    scene.chain.finalize();
    scene.sight(&COORDINATORS[..2]);
    scene.cash_out(BEN, BEN, Amount(1)).unwrap();
    scene.sight(&COORDINATORS[2..]);
    COORDINATORS.iter().for_each(|&it| {
        scene.say(Sighting { is_frozen: false, ..scene.sighting(it, scene.chain.finalized) })
    });
    scene.all_repeat();

    assert_eq!(minted(&scene), 3 * FUNDS.0);
    assert!(scene.bridge().is_frozen() && scene.bridge().pending_sheet().is_none());
    assert_eq!(scene.cash_out(ADA, ADA, FUNDS), Err(Refusal::BridgeFrozen));
    assert_eq!(
        scene.world.order(ADA, Instruction::Transfer { to: BEN, amount: STAKE }),
        Err(Refusal::BridgeFrozen)
    );
    assert_eq!(scene.world.submit(kestrel(0)), Err(Refusal::BridgeFrozen));

    // Its history may still need new members.
    scene.agree_on(&COORDINATORS[..3]);
    (0..2).for_each(|_| scene.end_stage().unwrap());
}
