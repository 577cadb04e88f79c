//! A backend's declared costs: who decides them, and what follows from them.

use coppice_market::*;
use coppice_proof::{BatchId, Declaration, Digest, Sequence, Work};

use crate::world::*;

const MEBIBYTE: u64 = 1 << 20;
/// With the default prices a job burns 10,000 for its proof and 10,000 for its check.
const DECLARED: Declaration =
    Declaration { proof_bytes: MEBIBYTE, max_proof_bytes: 2 * MEBIBYTE, check_micros: 62_500 };

/// The order to register the rollup of `batch`, with the first coordinators' `votes`.
fn register(world: &World, batch: BatchId, levels: u8, votes: &[Option<Declaration>]) -> Command {
    register_on(world, registration(batch.rollup, levels), votes)
}

fn register_on(world: &World, mut terms: Registration, votes: &[Option<Declaration>]) -> Command {
    terms.profile.system = other_system();
    let instruction = Instruction::Register(terms);
    let nonce = world.market.account(OPERATOR).next_nonce;
    let order = signed(OPERATOR, Order { nonce, id: None, instruction });
    let opinion = |member| votes.get(COORDINATORS.iter().position(|it| *it == member)?).copied();
    with_votes(&world.market, order, opinion)
}

fn declaring(declaration: Option<Declaration>, levels: u8) -> World {
    let mut world = World::without_rollups(&genesis(Policy::Timeout));
    world.apply(register(&world, kestrel(0), levels, &[declaration; 3])).unwrap();
    world
}

fn join(world: &mut World, slots: u32) {
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    world.announce_for(ADA, slots, &[other_system()]).unwrap();
}

/// Every coordinator says that it can do so many checks a second.
fn report(world: &mut World, rate: u32) {
    world.report_for(other_system(), COORDINATORS.len(), rate, &[]);
}

#[test]
fn it_takes_a_majority_to_declare_something_or_nothing() {
    let mut world = World::without_rollups(&genesis(Policy::Timeout));
    let (truth, lie) = (Some(DECLARED), Some(Declaration { proof_bytes: 1, ..DECLARED }));
    for votes in [&[][..], &[None; 2], &[lie, lie, truth, truth, None]] {
        let answer = world.apply(register(&world, kestrel(0), 1, votes));
        assert_eq!(refused(answer), RefusalCode::TooFewVerdicts);
    }
    let Command::Declared(order, votes) =
        register(&world, kestrel(0), 1, &[lie, None, truth, truth, truth])
    else {
        panic!("a backend's registration has votes")
    };
    assert_eq!(refused(world.apply(Command::Order(order.clone()))), RefusalCode::TooFewVerdicts);
    let spoilers: [fn(&mut DeclarationVote); 4] = [
        |vote| vote.coordinator = STRANGER,
        |vote| vote.coordinator = COORDINATORS[3],
        |vote| vote.order = Digest::of(b"another order"),
        |vote| vote.profile.system = system(),
    ];
    for spoil in spoilers {
        let mut votes = votes.clone();
        spoil(&mut votes[4]);
        assert_eq!(
            refused(world.apply(Command::Declared(order.clone(), votes))),
            RefusalCode::TooFewVerdicts
        );
    }
    world.apply(Command::Declared(order, votes)).unwrap();
    assert_eq!(world.market.rollup(kestrel(0).rollup).unwrap().declaration, truth);
}

#[test]
fn a_rollup_whose_usual_proof_cannot_be_delivered_is_refused() {
    let mut world = World::without_rollups(&genesis(Policy::Timeout));
    let huge = Declaration { proof_bytes: 5 * MEBIBYTE, max_proof_bytes: u64::MAX, ..DECLARED };
    let answer = world.apply(register(&world, kestrel(0), 1, &[Some(huge); 5]));
    assert_eq!(refused(answer), RefusalCode::OutOfRange);
}

#[test]
fn fees_space_and_the_limit_on_a_delivery_follow_the_declaration() {
    let terms = |declaration| {
        let mut world = declaring(declaration, 0);
        join(&mut world, 1);
        world.submit(kestrel(0)).unwrap();
        let record = world.market.batch(kestrel(0)).unwrap().record;
        let deposit = record.admission.fee - world.market.rules().reward(LEAF).scaled(3, 2);
        // The job's proof, and the final proof.
        let reserved = world.market.space_taken_by(OPERATOR).all / (2 * MEBIBYTE);
        let lease = world.take(ADA);
        let mut long = world.delivery(&lease, true);
        long.signed.request.proof.size = 3 * MEBIBYTE;
        let is_taken = world.market.preview_delivery(&long.signed).is_ok();
        world.deliver(&lease).unwrap();
        (record.admission.handling_fee.0 / 1_000, deposit.0, reserved, is_taken)
    };
    assert_eq!(terms(Some(DECLARED)), (20, 10_000, 2, false));
    assert_eq!(terms(None), (0, 40_000, 4, true));
}

#[test]
fn offers_are_paced_by_the_declared_check_until_one_has_been_measured() {
    let offers = |declaration| {
        let mut world = declaring(declaration, 6);
        report(&mut world, u32::MAX);
        join(&mut world, 64);
        world.submit(kestrel(0)).unwrap();
        world.assignments(ADA).len()
    };
    // Four threads start nine checks of a second within the two seconds that may be booked.
    assert_eq!(offers(Some(Declaration { check_micros: 1_000_000, ..DECLARED })), 9);
    assert_eq!(offers(None), 64);
}

#[test]
fn a_check_that_is_declared_ten_times_as_dear_as_the_measured_ones_books_ten_times_as_long() {
    let mut world = declaring(Some(DECLARED), 0);
    report(&mut world, 50);
    join(&mut world, 64);
    world.submit(kestrel(0)).unwrap();
    world.prove_everything(ADA);
    world.wait(Span::seconds(1));

    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    let dear = Declaration { check_micros: 10 * DECLARED.check_micros, ..DECLARED };
    world.apply(register(&world, tern, 6, &[Some(dear); 3])).unwrap();
    world.submit(tern).unwrap();
    assert_eq!(world.assignments(ADA).len(), 11);
}

#[test]
fn a_flood_of_costly_checks_keeps_no_offer_from_a_rollup_with_cheap_ones() {
    let mut world = declaring(Some(Declaration { check_micros: 1_000_000, ..DECLARED }), 8);
    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    let cheap = Declaration { check_micros: 100, ..DECLARED };
    world.apply(register(&world, tern, 6, &[Some(cheap); 3])).unwrap();
    report(&mut world, u32::MAX);
    join(&mut world, 128);
    world.submit(kestrel(0)).unwrap();
    world.submit(tern).unwrap();
    world.wait(Span(500));

    let offers = world.assignments(ADA);
    let of = |batch| offers.iter().filter(|it| it.lease.job.batch == batch).count();
    assert_eq!(of(tern), 64);
    assert!(of(kestrel(0)) > 9, "the flood still gets the time that is left");
}

#[test]
fn nor_does_one_whose_checks_were_costly_only_under_its_batch_s_own_terms() {
    let cheap = Some(Declaration { check_micros: 1, ..DECLARED });
    let (mut world, tern) = (declaring(cheap, 8), "tern/0".parse().unwrap());
    let usual = Some(Declaration { check_micros: 100, ..DECLARED });
    world.apply(register(&world, tern, 6, &[usual; 3])).unwrap();
    let costly = Some(Declaration { check_micros: 1_000_000, ..DECLARED });
    for (from, declaration) in [(0, costly), (1, cheap)] {
        let rollup = world.market.rollup(kestrel(0).rollup).unwrap();
        let terms = BatchTerms { window: WINDOW + Span(1 + from), ..rollup.next_terms() };
        let change = TermsChange { rollup: kestrel(0).rollup, from: Sequence(from), terms };
        let nonce = world.market.account(OPERATOR).next_nonce;
        let order = Order { nonce, id: None, instruction: Instruction::SetTerms(change) };
        world
            .apply(with_votes(&world.market, signed(OPERATOR, order), |_| Some(declaration)))
            .unwrap();
    }
    report(&mut world, u32::MAX);
    join(&mut world, 128);
    world.submit(kestrel(0)).unwrap();
    assert!(world.assignments(ADA).len() < 16, "its checks are costly");
    world.submit(tern).unwrap();
    world.wait(Span(500));
    assert_eq!(world.assignments(ADA).iter().filter(|it| it.lease.job.batch == tern).count(), 64);
}

/// The offers of ten seconds to two rollups that both want more checks than the four threads can do.
/// One has jobs of `long_work` and checks of 1 s. The other has jobs of 0.2 s and checks of 0.3 s,
/// and behind them a batch whose jobs have the work `tail`.
fn offers_of_long_and_short_jobs(long_work: Work, short_window: Span, tail: Work) -> [usize; 2] {
    let mut world = World::without_rollups(&genesis(Policy::Timeout));
    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    let rollups = [(kestrel(0), 1_000_000, WINDOW), (tern, 300_000, short_window)];
    for (batch, check_micros, window) in rollups {
        let terms = Registration { window, ..registration(batch.rollup, 8) };
        let declaration = Some(Declaration { check_micros, ..DECLARED });
        world.apply(register_on(&world, terms, &[declaration; 3])).unwrap();
    }
    let behind = BatchId::new(tern.rollup, Sequence(1));
    for (batch, work) in [(kestrel(0), long_work), (tern, Work(200)), (behind, tail)] {
        let mut vetted = world.submission(batch, "payments");
        vetted.finding.manifest.leaves.iter_mut().for_each(|leaf| leaf.work = work);
        vetted.finding.manifest.merge_work = work;
        world.apply(Command::Submit(vetted)).unwrap();
    }
    report(&mut world, u32::MAX);
    world.order(ADA, Instruction::Stake(STAKE.scaled(90, 1))).unwrap();
    join(&mut world, 256);
    for _ in 0..40 {
        let offers = world.assignments(ADA);
        offers.iter().for_each(|offer| _ = world.claim(offer));
        world.wait(Span(250));
        for lease in offers.iter().filter(|it| it.lease.job.batch == tern) {
            world.deliver(lease).unwrap();
        }
    }
    [kestrel(0), tern].map(|batch| {
        let is_own = |it: &&Event| matches!(it, Event::Offered(it) if it.lease.job.batch == batch);
        world.events.iter().filter(is_own).count()
    })
}

#[test]
fn neither_short_jobs_nor_long_ones_take_the_other_s_checks() {
    for (long_work, short_window) in [(Work(20_000), WINDOW), (Work(300_000), Span::seconds(30))] {
        let [long, short] = offers_of_long_and_short_jobs(long_work, short_window, Work(200));
        assert!(
            long >= 15 && short >= 30,
            "{long} offers of {long_work:?}, and {short} short ones"
        );
    }
}

#[test]
fn long_jobs_at_the_end_of_a_flood_s_queue_win_it_no_more_checks() {
    let [light, heavy] =
        [200, 20_000].map(|tail| offers_of_long_and_short_jobs(Work(20_000), WINDOW, Work(tail)));
    assert!(heavy[0] >= 15 && heavy[0] + 1 >= light[0], "{heavy:?} against {light:?}");
}
