//! A rollup's program is a stored blob, which its owner can change from a batch number on.

use coppice_market::*;
use coppice_proof::{Address, Capabilities, Epoch, Sequence, Settings, Work};

use crate::witnesses::blob;
use crate::world::*;

fn settings(program: u8) -> Settings {
    Settings::with_program(blob(program), &[program]).unwrap()
}

fn change(from: u64, settings: Settings) -> Instruction {
    let terms = BatchTerms { settings, ..registration(kestrel(0).rollup, 0).terms() };
    Instruction::SetTerms(TermsChange { rollup: kestrel(0).rollup, from: Sequence(from), terms })
}

impl World {
    /// Kestrel has registered program 1, and has not uploaded it.
    fn with_program() -> World {
        World::with_program_and_tree(0)
    }

    pub(crate) fn with_program_and_tree(levels: u8) -> World {
        World::with_program_under(Policy::Race, levels)
    }

    fn with_program_under(policy: Policy, levels: u8) -> World {
        let mut world = World::without_rollups(&genesis(policy));
        let mut terms = registration(kestrel(0).rollup, levels);
        terms.profile.settings = settings(1);
        world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        world
    }

    pub(crate) fn upload_program(&mut self, program: u8) -> Answer {
        self.upload(UploadTarget::Program(kestrel(0).rollup), blob(program))
    }

    fn kept_programs(&self) -> Vec<u8> {
        (1..9).filter(|&it| self.market.open_blobs().any(|(_, kept)| kept == blob(it))).collect()
    }

    fn offered_settings(&self, prover: Address) -> Vec<Settings> {
        self.assignments(prover).into_iter().map(|offer| offer.task.profile.settings).collect()
    }
}

#[test]
fn a_program_is_paid_for_at_registration_and_no_batch_is_accepted_before_it_is_stored() {
    let (mut world, rules) = (World::with_program(), Rules::default());
    let paid = FUNDS - world.market.account(OPERATOR).balance;
    assert_eq!(paid, rules.registration_fee + rules.storage_price.scaled(64, 1));
    assert_eq!(refused(world.submit(kestrel(0))), RefusalCode::ProgramMissing);
    assert_eq!(refused(world.upload_program(2)), RefusalCode::NotAwaited);
    assert!(world.kept_programs().is_empty());
    world.upload_program(1).unwrap();
    assert_eq!(world.kept_programs(), [1]);
    world.submit(kestrel(0)).unwrap();

    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    let capabilities = Capabilities::ALL.without(Capabilities::PROGRAMS);
    let announcement = Announcement { capabilities, ..Announcement::new(1, 1, vec![system()]) };
    world.apply(Command::Announce(signed(ADA, announcement))).unwrap();
    assert_eq!(world.market.offers_made(), 0);
}

#[test]
fn open_batches_keep_their_program_and_it_goes_once_they_are_final() {
    let mut world = World::with_program();
    world.upload_program(1).unwrap();
    world.submit(kestrel(0)).unwrap();
    assert_eq!(
        refused(world.order(OPERATOR, change(0, settings(2)))),
        RefusalCode::AlreadyAccepted
    );
    world.order(OPERATOR, change(2, settings(2))).unwrap();
    world.submit(kestrel(1)).unwrap();
    assert_eq!(refused(world.submit(kestrel(2))), RefusalCode::ProgramMissing);
    world.upload_program(2).unwrap();
    world.submit(kestrel(2)).unwrap();
    let profile = |it| world.market.batch_profile(kestrel(it)).unwrap().settings;
    assert_eq!([0, 1, 2].map(profile), [1, 1, 2].map(settings));
    assert_eq!(world.kept_programs(), [1, 2]);

    world.join(ADA, 1);
    assert_eq!(world.offered_settings(ADA), [settings(1)]);
    world.prove_everything(ADA);
    assert_eq!(world.kept_programs(), [2]);
}

#[test]
fn verdicts_from_before_a_change_admit_no_batch_after_it() {
    let mut world = World::with_program();
    world.upload_program(1).unwrap();
    let stale = world.submission(kestrel(0), "described under program 1");
    world.order(OPERATOR, change(0, settings(2))).unwrap();
    world.upload_program(2).unwrap();
    assert_eq!(refused(world.apply(Command::Submit(stale))), RefusalCode::VerdictMismatch);
}

#[test]
fn a_held_lease_keeps_the_program_of_an_abandoned_batch() {
    let mut world = World::with_program();
    world.upload_program(1).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.join(ADA, 1);
    let lease = world.take(ADA);
    let abandon =
        Abandon { rollup: kestrel(0).rollup, from: Sequence(0), epoch: Epoch::FIRST, data: None };
    world.apply(Command::Abandon(signed(OPERATOR, abandon))).unwrap();
    world.order(OPERATOR, change(0, settings(2))).unwrap();
    assert_eq!(world.market.program(kestrel(0).rollup, blob(1).digest), Some(blob(1)));
    world.deliver(&lease).unwrap();
    assert!(world.kept_programs().is_empty());
}

#[test]
fn only_the_owner_changes_a_program_and_only_within_bounds() {
    let mut world = World::with_program();
    assert_eq!(refused(world.order(ADA, change(0, settings(2)))), RefusalCode::NotYourRollup);
    world.order(OPERATOR, Instruction::Authorize(Some(BEN))).unwrap();
    let order = signed(OPERATOR, Order { nonce: 2, id: None, instruction: change(0, settings(2)) });
    let by_hot_key = world.apply(Command::Order(Signed { signer: BEN, ..order }));
    assert_eq!(refused(by_hot_key), RefusalCode::OwnerOnly);

    let huge = Settings::with_program(Blob { size: u64::MAX, ..blob(2) }, &[]).unwrap();
    assert_eq!(refused(world.order(OPERATOR, change(0, huge))), RefusalCode::OutOfRange);
    for from in 1..4 {
        world.order(OPERATOR, change(from.into(), settings(from + 2))).unwrap();
    }
    assert_eq!(
        refused(world.order(OPERATOR, change(4, settings(2)))),
        RefusalCode::TooManyVersions
    );
}

#[test]
fn a_program_that_the_rollup_still_has_is_neither_paid_for_nor_uploaded_again() {
    let mut world = World::with_program();
    world.upload_program(1).unwrap();
    let before = world.market.account(OPERATOR).balance;
    world.order(OPERATOR, change(0, settings(1))).unwrap();
    assert_eq!(before - world.market.account(OPERATOR).balance, Rules::default().order_fee);
    world.submit(kestrel(0)).unwrap();
}

#[test]
fn generous_budgets_shorten_no_later_lease() {
    for (generous_batches, pace) in [(1, 1), (1, 4), (40, 1), (40, 4)] {
        let mut world = World::with_program();
        world.upload_program(1).unwrap();
        world.join(ADA, 1);
        for batch in 0..=generous_batches {
            let mut vetted = world.submission(kestrel(batch), "payments");
            let margin = if batch < generous_batches { 15 } else { 1 };
            vetted.finding.manifest.leaves[0].work = Work(20_000 * margin);
            world.apply(Command::Submit(vetted)).unwrap();
            let (lease, takes) = (world.take(ADA), Span(20_000 * pace));
            assert!(takes < lease.time_allowed, "{batch} has {:?}", lease.time_allowed);
            world.wait_in_steps(takes, Span::seconds(1));
            world.deliver(&lease).unwrap();
        }
    }
}

#[test]
fn quick_merges_shorten_a_lease_to_no_less_than_the_declared_work() {
    for (speed, declared_times) in [(1, 5..10), (100, 1..2)] {
        let (mut world, work) = (World::with_program_and_tree(1), 20_000);
        world.upload_program(1).unwrap();
        world.join(ADA, 1);
        for batch in 0..=10 {
            let mut vetted = world.submission(kestrel(batch), "payments");
            let (manifest, margin) =
                (&mut vetted.finding.manifest, if batch < 10 { 15 } else { 1 });
            manifest.leaves.iter_mut().for_each(|leaf| leaf.work = Work(work * margin));
            manifest.merge_work = Work(work);
            world.apply(Command::Submit(vetted)).unwrap();
            for _ in 0..3 {
                let lease = world.take(ADA);
                if batch == 10 && lease.lease.job.position.is_leaf() {
                    let allowed = lease.time_allowed;
                    assert!(declared_times.contains(&(allowed.0 / work)), "{allowed} at {speed}");
                }
                world.wait_in_steps(Span(work / speed), Span(200));
                world.deliver(&lease).unwrap();
            }
        }
    }
}

#[test]
fn where_only_expiry_rescues_a_job_a_generous_budget_leaves_time_for_another_lease() {
    for policy in [Policy::Timeout, Policy::Duplicate] {
        let (mut world, takes) = (World::with_program_under(policy, 0), Span::seconds(20));
        world.upload_program(1).unwrap();
        world.join(ADA, 1);
        for batch in 0..9 {
            let mut vetted = world.submission(kestrel(batch), "payments");
            vetted.finding.manifest.leaves[0].work = Work(20 * takes.0);
            world.apply(Command::Submit(vetted)).unwrap();
            let lease = world.take(ADA);
            if batch == 8 {
                world.join(BEN, 1);
                world.assignments(BEN).iter().for_each(|copy| _ = world.claim(copy));
                world.join(address(4), 1);
                let is_reissued = |world: &World| {
                    let mut all =
                        [BEN, address(4)].into_iter().flat_map(|it| world.assignments(it));
                    all.any(|offer| offer.expires_at.is_none())
                };
                while !is_reissued(&world) {
                    world.wait(Span::seconds(1));
                }
                let waited = world.market.lease_time() - lease.offered_at;
                assert!((takes.scaled(10, 1)..WINDOW.scaled(1, 2)).contains(&waited), "{waited}");
                break;
            }
            world.wait_in_steps(takes, Span::seconds(1));
            world.deliver(&lease).unwrap();
        }
    }
}

#[test]
fn where_only_expiry_rescues_a_job_an_exact_budget_after_generous_ones_has_time_enough() {
    for policy in [Policy::Timeout, Policy::Duplicate] {
        let mut world = World::with_program_under(policy, 0);
        world.upload_program(1).unwrap();
        world.join(ADA, 1);
        for batch in 0..9 {
            let mut vetted = world.submission(kestrel(batch), "payments");
            vetted.finding.manifest.leaves[0].work = Work(400_000);
            world.apply(Command::Submit(vetted)).unwrap();
            let (lease, takes) = (world.take(ADA), Span::seconds(if batch < 8 { 20 } else { 400 }));
            assert!(takes < lease.time_allowed, "{batch} has {:?}", lease.time_allowed);
            world.wait_in_steps(takes, Span::seconds(1));
            world.deliver(&lease).unwrap();
        }
    }
}
