//! Many machines under one stake, and what a new machine name does not buy.

use coppice_market::*;
use coppice_proof::{Address, MachineName};

use crate::world::*;

fn name(text: impl ToString) -> Option<MachineName> {
    Some(text.to_string().parse().unwrap())
}

fn announcement(world: &World, prover: Address, machine: &str, slots: u32) -> Announcement {
    let machine = name(machine);
    let serial = world.market.machine(prover, machine).map_or(0, |it| it.announcement_serial) + 1;
    Announcement { machine, ..Announcement::new(serial, slots, vec![system()]) }
}

fn announce(world: &mut World, prover: Address, machine: &str, slots: u32) -> Answer {
    world.apply(Command::Announce(signed(prover, announcement(world, prover, machine, slots))))
}

fn view(world: &World, machine: &str) -> ProverView {
    world.market.machine(ADA, name(machine)).unwrap()
}

fn reliability(world: &World, machine: &str) -> u64 {
    world.market.machine_report(ADA, name(machine)).performance[0].reliability
}

/// Ada has stake, and one slot on each of `machines`.
fn farm(policy: Policy, levels: u8, machines: &[&str]) -> World {
    let mut world = World::new(policy, levels);
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    machines.iter().for_each(|machine| _ = announce(&mut world, ADA, machine, 1).unwrap());
    world
}

#[test]
fn each_machine_gets_its_own_job_and_keeps_its_own_tally() {
    let mut world = farm(Policy::Timeout, 1, &["north", "south"]);
    world.submit(kestrel(0)).unwrap();
    let [north, south] = ["north", "south"].map(|it| view(&world, it).assignments);
    assert_eq!((north.len(), south.len()), (1, 1));
    assert_ne!(north[0].lease.job, south[0].lease.job);

    world.claim(&north[0]).unwrap();
    world.deliver(&north[0]).unwrap();
    assert_eq!(world.ended(&north[0]).unwrap().machine, name("north"));
    assert_eq!(["north", "south"].map(|it| view(&world, it).tally.won), [1, 0]);
    assert_eq!(world.market.prover(ADA).unwrap().slots, 2);
}

#[test]
fn a_machine_that_stops_or_lets_an_offer_lapse_does_not_idle_the_others() {
    let mut world = farm(Policy::Timeout, 0, &["north", "south"]);
    announce(&mut world, ADA, "south", 0).unwrap();
    world.submit(kestrel(0)).unwrap();
    announce(&mut world, ADA, "east", 1).unwrap();
    while view(&world, "north").standing != Standing::Paused {
        world.wait(Span(250));
    }
    assert_eq!(view(&world, "south").standing, Standing::Stopped);
    assert_eq!(view(&world, "east").assignments.len(), 1);
}

#[test]
fn a_machine_that_finishes_its_last_job_is_not_told_to_start() {
    let mut world = farm(Policy::Timeout, 0, &["north"]);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    announce(&mut world, ADA, "north", 0).unwrap();
    let advice = |world: &World| world.market.machine_report(ADA, name("north")).explanation;
    assert!(!advice(&world).contains("Start it"));
    world.deliver(&lease).unwrap();
    assert!(advice(&world).contains("Start it"));
}

#[test]
fn one_machine_may_rescue_another_whose_bond_is_still_slashed() {
    let mut world = farm(Policy::Race, 0, &["north"]);
    world.submit(kestrel(0)).unwrap();
    let stalled = world.take(ADA);
    announce(&mut world, ADA, "south", 1).unwrap();
    while view(&world, "south").assignments.is_empty()
        || world.market.lease_time() < due(&world, &stalled)
    {
        view(&world, "south").assignments.iter().for_each(|it| _ = world.claim(it).unwrap());
        world.wait(Span(250));
    }
    let rescue = view(&world, "south").assignments.remove(0);
    world.claim(&rescue).unwrap();
    world.deliver(&rescue).unwrap();
    world.wait(stalled.time_allowed + world.market.rules().slash_delay + Span::seconds(1));
    assert_eq!(world.outcome(&stalled), Some(LeaseOutcome::Expired { slashed: stalled.bond }));
}

fn due(world: &World, lease: &Assignment) -> LeaseTime {
    let open = world.market.attempts(lease.lease.job).unwrap().open;
    open.iter().find(|open| open.lease == lease.lease).expect("it is still open").due_at
}

#[test]
fn neither_a_new_name_nor_one_announced_in_advance_sheds_a_forgery_or_a_stall() {
    for forges in [true, false] {
        let mut world = farm(Policy::Timeout, 0, &["guilty"]);
        announce(&mut world, ADA, "spare", 0).unwrap();
        let clean = reliability(&world, "spare");
        world.submit(kestrel(0)).unwrap();
        let lease = world.take(ADA);
        announce(&mut world, ADA, "guilty", 0).unwrap();
        if forges {
            world.forge(&lease).unwrap();
        } else {
            world.wait(lease.time_allowed + world.market.rules().slash_delay + Span::seconds(1));
        }
        assert_eq!(world.slashes().len(), 1);

        announce(&mut world, ADA, "fresh", 0).unwrap();
        let [guilty, spare, fresh] = ["guilty", "spare", "fresh"].map(|it| reliability(&world, it));
        assert!(guilty < clean, "{guilty} against {clean}");
        assert!(fresh <= guilty && spare <= guilty, "{fresh} and {spare} against {guilty}");
    }
}

#[test]
fn another_process_under_the_same_name_takes_it_over_with_its_leases() {
    let mut world = farm(Policy::Timeout, 0, &["north"]);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA).lease;
    let restart = Announcement { instance: 7, ..announcement(&world, ADA, "north", 1) };
    world.apply(Command::Announce(signed(ADA, restart))).unwrap();

    let taken_over = Event::TakenOver { prover: ADA, machine: name("north"), instance: 7 };
    assert_eq!(world.events.last(), Some(&taken_over));
    let north = view(&world, "north");
    assert_eq!((north.instance, north.assignments[0].lease), (7, lease));
}

/// Ada has all the machines that she may, named by their numbers, and each has a slot.
fn full_farm() -> World {
    let mut world = farm(Policy::Timeout, 0, &[]);
    for number in 0..MAX_MACHINES {
        let command =
            Command::Announce(signed(ADA, announcement(&world, ADA, &number.to_string(), 1)));
        world.market.apply(command, &mut world.events).unwrap();
    }
    world
}

#[test]
fn a_full_farm_replaces_only_a_machine_that_is_out_of_service_and_holds_nothing() {
    let mut world = full_farm();
    assert_eq!(refused(announce(&mut world, ADA, "new", 1)), RefusalCode::TooManyMachines);

    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    let leaving = lease.machine.unwrap();
    announce(&mut world, ADA, leaving.as_str(), 0).unwrap();
    assert_eq!(refused(announce(&mut world, ADA, "new", 1)), RefusalCode::TooManyMachines);

    world.forge(&lease).unwrap();
    let guilty = reliability(&world, leaving.as_str());
    announce(&mut world, ADA, "new", 1).unwrap();
    assert!(!world.market.has_machine(ADA, Some(leaving)));
    assert_eq!(world.market.prover_report(ADA).machines.len(), MAX_MACHINES);
    assert!(reliability(&world, "new") <= guilty);
    assert_eq!(
        (view(&world, "new").tally.forged, world.market.prover(ADA).unwrap().tally.forged),
        (0, 1)
    );
}

#[test]
fn a_replaced_machine_s_announcements_cannot_be_replayed_but_it_may_come_back() {
    let mut world = full_farm();
    let [working, stopping] = [4, 0].map(|slots| {
        let said = signed(ADA, announcement(&world, ADA, "7", slots));
        world.apply(Command::Announce(said.clone())).unwrap();
        said
    });
    announce(&mut world, ADA, "new", 0).unwrap();
    assert!(!world.market.has_machine(ADA, name(7)));

    for replay in [working, stopping] {
        assert_eq!(refused(world.apply(Command::Announce(replay))), RefusalCode::StaleAnnouncement);
    }
    announce(&mut world, ADA, "7", 1).unwrap();
    assert_eq!(view(&world, "7").standing, Standing::Ready);
}

#[test]
fn names_alone_do_not_make_a_farm_larger() {
    let size = full_farm().market.farm_size(ADA);
    let stakes = (STAKE.0 / Rules::default().minimum_stake.0) as usize;
    assert_eq!(size, FarmSize { staked_machines: stakes, bonded_machines: 0 });
}

#[test]
fn a_farm_s_explanation_covers_its_idle_machines_too() {
    let mut world = World::new(Policy::Timeout, 0);
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    for (serial, name) in (1..).zip(["one", "two", "three"]) {
        let (systems, machine) = (vec![system()], Some(name.parse().unwrap()));
        let announcement = Announcement { machine, ..Announcement::new(serial, 1, systems) };
        world.apply(Command::Announce(signed(ADA, announcement))).unwrap();
    }
    world.submit(kestrel(0)).unwrap();
    let text = world.market.prover_report(ADA).explanation;
    assert!(
        text.starts_with("busy: 1 of 3 machines") && text.contains("on_trial: 2 of 3"),
        "{text}"
    );
}
