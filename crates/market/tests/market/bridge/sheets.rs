//! Balance sheets: when one is cut, whom it names, and what the chain's says of a restored market.

use coppice_market::ChainComparison::{Agrees, Ahead, Behind, Differs};
use coppice_market::*;
use coppice_proof::{Address, Keccak};

use super::{Bridged, HOUR, NETWORK, bridged_genesis};
use crate::world::*;
use coppice_chain_model::{DEPLOYED_AT, DISPUTE_PERIOD};

const SUCCESSORS: [Address; 3] = [address(211), address(212), address(213)];

fn pending(scene: &Bridged) -> Option<BalanceSheet> {
    scene.bridge().pending_sheet().map(|it| it.sheet)
}

#[test]
fn a_sheet_is_cut_each_hour_but_only_once_the_last_is_finalized() {
    let mut scene = Bridged::new();
    scene.chain.mine(HOUR - 1);
    scene.catch_up();
    assert_eq!(pending(&scene), None);
    scene.chain.mine(1);
    scene.catch_up();
    let first = pending(&scene).unwrap();
    assert_eq!((first.time, first.changes), (DEPLOYED_AT + HOUR, Keccak::ZERO));

    assert_eq!(scene.cut(), first);
    scene.post().unwrap();
    scene.sight(&COORDINATORS);
    scene.chain.reorganise(1);
    assert_eq!(scene.cut(), first);
    scene.settle();
    assert_eq!(pending(&scene).map(|it| it.previous), Some(first.hash()));
}

#[test]
fn a_change_of_addresses_ends_only_once_its_outgoing_members_have_named_the_incoming() {
    let mut scene = Bridged::new();
    let hourly = scene.cut();
    scene.agree_on(&SUCCESSORS);
    scene.sight(&SUCCESSORS[..2]);
    assert_eq!(scene.end_stage(), Err(Refusal::StaleSighting { expected: 0 }));
    scene.sight(&SUCCESSORS[2..]);
    scene.end_stage().unwrap();
    assert_eq!((pending(&scene), scene.end_stage()), (Some(hourly), Err(Refusal::ChangeUnderWay)));

    scene.settle();
    let rotation = scene.bridge().pending_sheet().unwrap();
    assert_eq!(rotation.committee, &COORDINATORS.into());
    assert_eq!(rotation.sheet.next_committee, committee_hash(&SUCCESSORS.into()));
    scene.post().unwrap();
    scene.sight(&scene.enrolled());
    assert_eq!(scene.end_stage(), Err(Refusal::ChangeUnderWay));
    scene.catch_up();
    scene.end_stage().unwrap();
    scene.cut();
    scene.settle();

    scene.agree_on(&SUCCESSORS);
    (0..2).for_each(|_| scene.end_stage().unwrap());
    assert_eq!(pending(&scene), None, "a move or an upgrade needs no sheet");
}

#[test]
fn false_members_cannot_date_a_rotation_before_the_contract_would_take_it() {
    let mut scene = Bridged::new();
    scene.sight(&COORDINATORS[..2]);
    scene.say(Sighting { time: 1, ..scene.sighting(COORDINATORS[2], 0) });
    scene.agree_on(&COORDINATORS[..3]);
    scene.end_stage().unwrap();
    assert_eq!(scene.post(), Ok(()));
}

#[test]
fn a_market_that_is_restored_from_before_a_posted_sheet_sees_that_and_nobody_is_paid_twice() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    let compare = |scene: &Bridged| scene.bridge().compare_with_chain(scene.chain.head().posted());
    let (before_the_cut, first) = (scene.world.market.clone(), scene.chain.head().posted());
    scene.cash_out(ADA, ADA, FUNDS).unwrap();
    scene.cut();
    let after_the_cut = scene.world.market.clone();
    scene.settle();
    scene.chain.mine(DISPUTE_PERIOD).claim(1, ADA).unwrap();
    assert_eq!((compare(&scene), scene.bridge().compare_with_chain(first)), (Agrees, Behind));
    assert!(!after_the_cut.could_follow(&scene.world.market));
    scene.world.market = after_the_cut;
    assert_eq!(compare(&scene), Agrees);

    scene.world.market = before_the_cut;
    assert_eq!(compare(&scene), Ahead);
    scene.cash_out(ADA, BEN, FUNDS).unwrap();
    scene.catch_up();
    scene.wait(1);
    assert_eq!(pending(&scene), None, "no sheet is cut beside one that a quorum sees");

    // Their Ethereum nodes are restored too.
    let unposted = scene.chain.blocks.iter().rposition(|it| it.posted() == first).unwrap();
    COORDINATORS.iter().for_each(|&it| scene.say(scene.sighting(it, unposted)));
    scene.all_repeat();
    scene.wait(1);
    assert_eq!((compare(&scene), scene.post()), (Differs, Err("NotNext")));
    scene.catch_up();
    assert_eq!(scene.bridge().settled_sheet().number, 0);
}

#[test]
fn a_cut_of_twenty_thousand_holdings_takes_256_a_reading_and_ignores_the_payments_meanwhile() {
    let mut scene = Bridged::new();
    let owner = |it: u32| Address(*Keccak::of(it.to_be_bytes()).word().first_chunk().unwrap());
    let contract = scene.chain.mine(12);
    (0..20_000).for_each(|it| contract.deposit(owner(it), STAKE).unwrap());
    while scene.bridge().inflow_count() < 20_000 {
        let before = scene.world.market.supply().next_serial;
        for member in [0, 1, 2, 0, 1, 2].map(|it| COORDINATORS[it]) {
            let sighting = scene.sighting(member, 1);
            scene.world.market.apply(Command::Sighting(sighting), &mut Vec::new()).unwrap();
        }
        assert_eq!(scene.world.market.supply().next_serial, 20_000.min(before + 256));
    }
    scene.chain.mine(HOUR);
    scene.catch_up();
    for step in 0..20_000_u32.div_ceil(256) {
        assert_eq!(pending(&scene), None);
        let instruction = Instruction::Transfer { to: ADA, amount: Amount(1) };
        let order = signed(owner(19_999 - step), Order { nonce: 0, id: None, instruction });
        scene.world.market.apply(Command::Order(order), &mut Vec::new()).unwrap();
        scene.world.clock_reads(COORDINATORS[0], scene.world.market.now());
    }
    assert_eq!(scene.bridge().pending_sheet().unwrap().part_count(), 10);
    scene.settle();
    assert!(scene.chain.head().sheets[1].0.iter().all(|it| it.held == STAKE));
    scene.cut();
    scene.settle();

    let contract = scene.chain.mine(DISPUTE_PERIOD);
    contract.freeze().unwrap();
    contract.assert_solvent();
    (0..20_000).map(owner).chain([ADA, DEAD_ADDRESS]).for_each(|it| contract.escape(it).unwrap());
    assert_eq!(contract.balance, Amount::ZERO);
}

#[test]
fn a_reader_of_the_chain_sees_a_sheet_whose_holdings_are_false() {
    let mut scene = Bridged::funded(&bridged_genesis(), 0);
    let sheet = scene.cut();
    let part = scene.bridge().pending_sheet().unwrap().part(0).unwrap();
    let first = PublishedHoldings::new(NETWORK);
    let second = first.after(sheet, std::slice::from_ref(&part)).unwrap();
    assert_eq!(first.after(sheet, &[]).err(), Some(SheetFlaw::OtherParts));
    assert_eq!(second.after(sheet, &[]).err(), Some(SheetFlaw::NotNext));

    let next = |packed: &[u8]| {
        let part = SheetPart { previous: Keccak::ZERO, packed: packed.into() };
        let next =
            BalanceSheet { number: 2, previous: sheet.hash(), changes: part.link(), ..sheet };
        second.after(next, &[part]).err()
    };
    let emptied = |owner: Address| [&owner.0[..], &[0; 16]].concat();
    assert_eq!(next(&part.packed), None);
    assert_eq!(next(&part.packed[..40]), Some(SheetFlaw::WrongRoot));
    assert_eq!(next(&emptied(ADA)), Some(SheetFlaw::WrongRoot));
    assert_eq!(next(&emptied(DEAD_ADDRESS)), Some(SheetFlaw::TakesBack(DEAD_ADDRESS)));
}
