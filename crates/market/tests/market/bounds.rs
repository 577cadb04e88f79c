//! What is kept on every coordinator has been paid for, or is rationed.

use coppice_market::Instruction::*;
use coppice_market::*;
use coppice_proof::{Address, BatchId, Sequence};

use crate::world::*;

const THIEF: Address = address(66);

fn announce(world: &mut World, signer: Address, name: usize, slots: u32) -> Answer {
    let machine = format!("{name:032}").parse().ok();
    let serial = world.market.machine(ADA, machine).map_or(0, |it| it.announcement_serial) + 1;
    let said = Announcement { machine, ..Announcement::new(serial, slots, vec![system()]) };
    // The world's own checks would take time in the square of the machines.
    let command = Command::Announce(Signed { signer, ..signed(ADA, said) });
    world.market.apply(command, &mut world.events)
}

fn state_bytes(world: &World) -> u64 {
    postcard::to_stdvec(&world.market).unwrap().len() as u64
}

fn withdraw_all(world: &mut World) {
    world.order(ADA, Unbond(STAKE)).unwrap();
    world.wait_in_steps(Rules::default().unbonding_delay, Span::seconds(1));
    world.order(ADA, Withdraw(STAKE)).unwrap();
}

#[test]
fn an_account_with_no_stake_gets_no_new_machine_names() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 0);
    withdraw_all(&mut world);
    assert_eq!(refused(announce(&mut world, ADA, 1, 0)), RefusalCode::InsufficientStake);
    world.announce(ADA, 1).expect("the name that it has is still its own");
}

#[test]
fn a_farm_that_takes_its_stake_away_is_forgotten_once_it_holds_nothing() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 0);
    let before = state_bytes(&world);
    (1..MAX_MACHINES).for_each(|name| _ = announce(&mut world, ADA, name, 0).unwrap());
    announce(&mut world, ADA, 7, 1).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.wait(Span::seconds(3));

    withdraw_all(&mut world);
    assert_eq!(world.market.prover_report(ADA).machines.len(), MAX_MACHINES, "an offer lapsed");
    world.abandon(0).unwrap();
    let kept = state_bytes(&world).saturating_sub(before);
    assert!(kept < 1_000, "{kept} bytes are kept for no stake");

    world.order(ADA, Stake(STAKE)).unwrap();
    announce(&mut world, ADA, 7, 1).unwrap();
    world.submit(BatchId { epoch: coppice_proof::Epoch(1), ..kestrel(0) }).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.market.prover(ADA).unwrap().tally.won, 1);
}

/// Ada's thief has announced all the names that she may have.
fn farm_of_a_thief() -> World {
    let mut world = World::new(Policy::Timeout, 8);
    world.order(ADA, Stake(Amount(20 * STAKE.0))).unwrap();
    world.order(ADA, Authorize(Some(THIEF))).unwrap();
    (0..MAX_MACHINES).for_each(|name| _ = announce(&mut world, THIEF, name, 1).unwrap());
    assert_eq!(refused(announce(&mut world, ADA, 5_000, 1)), RefusalCode::TooManyMachines);
    world
}

#[test]
fn revoking_or_replacing_a_hot_key_stops_its_machines_and_no_others() {
    for successor in [None, Some(BEN)] {
        let mut world = farm_of_a_thief();
        announce(&mut world, ADA, 3, 2).unwrap();
        world.order(ADA, Authorize(Some(THIEF))).unwrap();
        assert_eq!(world.market.prover(ADA).unwrap().slots as usize, MAX_MACHINES + 1);

        world.order(ADA, Authorize(successor)).unwrap();
        assert_eq!(world.market.prover(ADA).unwrap().slots, 2);
        announce(&mut world, ADA, 5_000, 1).unwrap();
    }
}

#[test]
fn a_thief_s_leases_keep_no_name_from_the_owner() {
    let mut world = farm_of_a_thief();
    let terms = Registration { backlog_limit: 4, ..registration("decoy".parse().unwrap(), 8) };
    world.order(OPERATOR, Register(terms.clone())).unwrap();
    (0..4).for_each(|number| _ = world.submit(BatchId::new(terms.name, Sequence(number))).unwrap());
    let offers = world.assignments(ADA);
    assert_eq!(offers.len(), MAX_MACHINES);
    for offer in offers {
        let claim = Command::Claim(signed(ADA, Claim::from(&offer)));
        world.market.apply(claim, &mut world.events).unwrap();
    }

    world.order(ADA, Authorize(None)).unwrap();
    announce(&mut world, ADA, 5_000, 1).unwrap();
    world.market.assert_consistent();
}

/// The most records that a minimum stake leaves in either of two minutes on one batch, doing `waste`
/// four times a second. The batch has paid for those of each job's first 16 attempts.
fn records_left(waste: impl Fn(&mut World)) -> (usize, World) {
    let mut world = World::new(Policy::Race, 6);
    world.order(ADA, Stake(Rules::default().minimum_stake)).unwrap();
    world.submit(kestrel(0)).unwrap();
    let mut halfway = 0;
    for step in 0..480 {
        if step == 240 {
            halfway = world.events.len();
        }
        waste(&mut world);
        world.wait(Span(250));
    }
    let is_unpaid = |it: &&Event| matches!(it, Event::Ended(it) if it.lease.attempt >= 16);
    let (first, second) = world.events.split_at(halfway);
    let [first, second] = [first, second].map(|minute| minute.iter().filter(is_unpaid).count());
    (first.max(second), world)
}

#[test]
fn offers_that_lapse_again_and_again_are_rationed_and_the_rest_ends() {
    let (records, mut world) =
        records_left(|world| (0..8).for_each(|name| _ = announce(world, ADA, name, 64).unwrap()));
    assert!(records <= 1_200, "{records} records in a minute");

    (0..8).for_each(|name| _ = announce(&mut world, ADA, name, 0).unwrap());
    world.wait_in_steps(Rules::default().unbonding_delay + Span::seconds(5), Span::seconds(1));
    announce(&mut world, ADA, 0, 1).unwrap();
    assert_eq!(world.assignments(ADA).len(), 1);
}

#[test]
fn so_are_offers_that_are_given_back_at_once() {
    let (records, _) = records_left(|world| {
        announce(world, ADA, 0, 64).unwrap();
        for offer in world.assignments(ADA) {
            let report = GiveBack {
                lease: offer.lease,
                terms: None,
                cause: FailureCause::Other,
                objection: None,
            };
            world.market.apply(Command::GiveBack(signed(ADA, report)), &mut world.events).unwrap();
        }
    });
    assert!(records <= 1_200, "{records} records in a minute");
}

#[test]
fn a_prover_that_lets_offers_lapse_day_and_night_pays_or_leaves_no_more_records() {
    assert_pays_or_leaves_no_more_records(|world| _ = announce(world, ADA, 0, 64).unwrap());
}

#[test]
fn so_does_one_that_claims_each_offer_and_gives_it_back_at_once() {
    assert_pays_or_leaves_no_more_records(|world| {
        announce(world, ADA, 0, 4).unwrap();
        for offer in world.assignments(ADA) {
            world.claim(&offer).unwrap();
            let report = GiveBack {
                lease: offer.lease,
                terms: None,
                cause: FailureCause::Other,
                objection: None,
            };
            world.apply(Command::GiveBack(signed(ADA, report))).unwrap();
        }
    });
}

fn assert_pays_or_leaves_no_more_records(waste: fn(&mut World)) {
    let (_, mut world) = records_left(waste);
    let burnt = world.market.supply().burnt;
    for _ in 0..10 {
        world.events.clear();
        for _ in 0..60 {
            waste(&mut world);
            world.wait(Span::seconds(1));
        }
    }
    let records =
        world.events.iter().filter(|it| matches!(it, Event::Ended(it) if it.is_kept())).count();
    assert!(
        records == 0 || world.market.supply().burnt > burnt,
        "in the twelfth minute {records} records are kept for good, and nobody has paid"
    );
}

/// Tern's proofs are a backend's, and its first batch is open.
fn with_a_backend(levels: u8) -> (World, BatchId) {
    let (mut world, mut tern) =
        (World::new(Policy::Timeout, 0), registration("tern".parse().unwrap(), levels));
    tern.profile.system = other_system();
    let batch = BatchId::new(tern.name, Sequence(0));
    world.order(OPERATOR, Register(tern)).unwrap();
    world.submit(batch).unwrap();
    (world, batch)
}

#[test]
fn a_backend_s_batch_locks_the_price_of_the_space_that_it_reserves_until_it_is_final() {
    let (mut world, batch) = with_a_backend(3);
    let price = Rules::default().storage_price.scaled(world.market.space_reserved().all, 1 << 20);
    let escrowed = world.market.supply().escrowed;
    assert!(escrowed >= price, "{escrowed} is escrowed for space worth {price}");

    world.order(ADA, Stake(STAKE)).unwrap();
    world.announce_for(ADA, 1, &[other_system()]).unwrap();
    world.prove_everything(ADA);
    let earned = world.market.prover(ADA).unwrap().tally.rewards;
    let query = QuoteQuery::new(batch.rollup, 100);
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
    assert_eq!(world.market.quote(&query).unwrap().likely_cost, earned);
}

#[test]
fn a_long_forgery_is_kept_only_if_its_slash_pays_for_it() {
    let (mut world, _) = with_a_backend(1);
    world.order(ADA, Stake(Rules::default().minimum_stake)).unwrap();
    world.announce_for(ADA, 2, &[other_system()]).unwrap();
    let leases = world.assignments(ADA);
    leases.iter().for_each(|lease| _ = world.claim(lease).unwrap());
    let mut forge = |lease: &Assignment| {
        let mut forgery = world.delivery(lease, false);
        forgery.signed.request.proof.size = Rules::default().max_proof_bytes;
        world.apply(Command::Deliver(forgery))
    };
    forge(&leases[0]).unwrap();
    assert_eq!(refused(forge(&leases[1])), RefusalCode::InsufficientStake);

    world.wait(leases[1].time_allowed + Span::seconds(12));
    assert_eq!(world.outcome(&leases[1]), Some(LeaseOutcome::Expired { slashed: leases[1].bond }));
}

/// Each time is the least of many tries, so a busy machine changes neither. They differ a hundredfold.
#[test]
#[expect(clippy::disallowed_types, reason = "it times the market, and gives it no clock")]
fn a_page_of_rollups_takes_no_time_for_the_pages_before_it() {
    let (mut genesis, mut events) = (genesis(Policy::Timeout), Vec::new());
    genesis.rules.registration_fee = Amount::ZERO;
    let mut market = Market::new(&genesis, &mut events);
    let name = |number: u64| format!("rollup {number:04}").parse().unwrap();
    for nonce in 0..2_000 {
        let order = Order { nonce, id: None, instruction: Register(registration(name(nonce), 0)) };
        let order = with_votes(&market, signed(OPERATOR, order), |_| Some(None));
        market.apply(order, &mut events).unwrap();
    }
    let time = |after, length| {
        let once = |_| {
            let start = std::time::Instant::now();
            let page = Vec::from_iter(market.rollups_after(after).take(1_000));
            assert_eq!(std::hint::black_box(page).len(), length);
            start.elapsed()
        };
        (0..100).map(once).min()
    };
    assert!(time(Some(name(1_998)), 1) <= time(None, 1_000));
}
