//! A leaf is offered only once a majority has its witness.

use coppice_market::*;
use coppice_proof::{Address, BatchId, JobId, Position};

use crate::world::*;

fn witness(leaf: JobId) -> Blob {
    Blob { size: 1 << 20, ..Blob::of(leaf.to_string().as_bytes()) }
}

fn leaf(index: u16) -> JobId {
    kestrel(0).job(Position::leaf(index))
}

impl World {
    fn submit_with_witnesses(&mut self, batch: BatchId, has_one: impl Fn(u16) -> bool) {
        let mut upload = self.submission(batch, "data");
        for (index, leaf) in (0..).zip(&mut upload.finding.manifest.leaves) {
            leaf.witness = has_one(index).then(|| witness(batch.job(Position::leaf(index))));
        }
        self.decide(upload).expect("it is the next batch");
    }

    fn vote_on_witness(&mut self, coordinator: Address, job: JobId) -> Answer {
        self.vote(coordinator, Subject::Witness { job, witness: witness(job) })
    }

    fn store_witness(&mut self, job: JobId) {
        for &coordinator in &COORDINATORS[..3] {
            self.vote_on_witness(coordinator, job).expect("the batch names it");
        }
    }

    fn upload(&self, account: Address, job: JobId, witness: Blob) -> Result<Preview<()>, Refusal> {
        self.market.preview_witness(&signed(account, WitnessUpload { job, witness }))
    }

    fn offered_jobs(&self) -> Vec<JobId> {
        let job = |event: &Event| match event {
            Event::Offered(offer) => Some(offer.lease.job),
            _ => None,
        };
        self.events.iter().filter_map(job).collect()
    }

    fn awaited(&self) -> u16 {
        self.market.batch(kestrel(0)).expect("it is in the market").levels[0].awaiting_witness
    }
}

#[test]
fn a_leaf_waits_for_a_majority_s_votes_on_its_witness() {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 4);
    world.submit_with_witnesses(kestrel(0), |index| index == 1);
    assert_eq!((world.offered_jobs(), world.awaited()), (vec![leaf(0)], 1));
    assert_eq!((world.market.headroom().waiting_jobs, world.market.inputs(leaf(1))), (0, None));

    for coordinator in [0, 1, 1].map(|index| COORDINATORS[index]) {
        world.vote_on_witness(coordinator, leaf(1)).unwrap();
    }
    assert_eq!(world.offered_jobs(), [leaf(0)]);
    assert_eq!(world.market.witness_voters(leaf(1)), COORDINATORS[..2]);

    world.vote_on_witness(COORDINATORS[4], leaf(1)).unwrap();
    assert_eq!((world.offered_jobs(), world.awaited()), (vec![leaf(0), leaf(1)], 0));
    let Some(Inputs::Leaf { witness: Some((blob, holders)), .. }) = world.market.inputs(leaf(1))
    else {
        panic!("a safe witness is among the inputs");
    };
    let voters = [0, 1, 4].map(|index| COORDINATORS[index]);
    assert_eq!((blob, world.market.holders(holders)), (witness(leaf(1)), voters.into()));
}

#[test]
fn a_vote_on_a_witness_dies_with_its_boot() {
    let mut world = World::new(Policy::Timeout, 0);
    world.submit_with_witnesses(kestrel(0), |_| true);
    world.vote_on_witness(COORDINATORS[0], leaf(0)).unwrap();
    world.vote_on_witness(COORDINATORS[1], leaf(0)).unwrap();
    let reading = Reading { boot: BootId(2), ..world.reading(COORDINATORS[0], world.market.now()) };
    world.apply(Command::Reading(reading)).unwrap();
    world.vote_on_witness(COORDINATORS[2], leaf(0)).unwrap();
    assert_eq!(world.awaited(), 1);
}

#[test]
fn only_a_witness_that_is_paid_for_and_still_missing_may_be_uploaded() {
    let mut world = World::new(Policy::Timeout, 1);
    let (named, unknown) = (witness(leaf(0)), |job| Err(Refusal::UnknownWitness(job)));
    assert_eq!(world.upload(OPERATOR, leaf(0), named), unknown(leaf(0)));

    world.submit_with_witnesses(kestrel(0), |index| index == 0);
    assert_eq!(world.upload(OPERATOR, leaf(0), named), Ok(Preview::Check(())));
    assert_eq!(world.upload(OPERATOR, leaf(0), Blob::of(b"other")), unknown(leaf(0)));
    for job in [leaf(1), leaf(700), kestrel(0).job(Position::leaf(0).parent())] {
        assert_eq!(world.upload(OPERATOR, job, named), unknown(job));
    }
    assert_eq!(world.upload(ADA, leaf(0), named), Err(Refusal::NotYourRollup(kestrel(0).rollup)));

    world.store_witness(leaf(0));
    assert_eq!(world.upload(OPERATOR, leaf(0), named), Ok(Preview::Answered(Receipt::Applied)));
}

#[test]
fn a_witness_is_kept_from_its_first_vote_until_its_leaf_is_proved() {
    let mut world = World::new(Policy::Timeout, 1);
    let keepers = |world: &World| {
        let keeps = |member: &&Address| {
            world.market.blobs_held_by(**member).any(|(_, blob, _)| blob == witness(leaf(0)))
        };
        COORDINATORS.iter().filter(keeps).count()
    };
    world.join(ADA, 1);
    world.submit_with_witnesses(kestrel(0), |_| true);
    world.vote_on_witness(COORDINATORS[0], leaf(0)).unwrap();
    assert_eq!(keepers(&world), 1);

    world.store_witness(leaf(0));
    let lease = world.take(ADA);
    assert_eq!((lease.witness, keepers(&world)), (Some(witness(leaf(0))), 3));
    world.deliver(&lease).unwrap();
    assert_eq!(keepers(&world), 0);
}

#[test]
fn a_batch_whose_witness_never_comes_is_late_and_can_be_abandoned_for_a_full_refund() {
    let mut world = World::new(Policy::Race, 1);
    world.join(ADA, 4);
    world.submit_with_witnesses(kestrel(0), |_| true);
    world.wait_in_steps(WINDOW + Span::seconds(2), Span::seconds(1));
    let record = world.market.batch(kestrel(0)).unwrap().record;
    assert!(record.late && world.awaited() == 2 && world.offered_jobs().is_empty());

    let BatchId { rollup, sequence: from, epoch } = kestrel(0);
    let answer = world.apply(Command::Abandon(signed(OPERATOR, Abandon { rollup, from, epoch })));
    let Ok(Receipt::Abandoned(receipt)) = answer else { panic!("{answer:?}") };
    assert_eq!(receipt.refund, record.admission.fee);
    world.store_witness(leaf(0));
    assert_eq!(world.offered_jobs(), []);
}

#[test]
fn the_wait_for_a_witness_starts_no_race() {
    let offers = |wait: Span| {
        let mut world = World::new(Policy::Race, 2);
        (10..20).for_each(|number| world.join(address(number), 1));
        world.submit_with_witnesses(kestrel(0), |_| true);
        for index in 0..4 {
            world.wait_in_steps(wait, Span::seconds(1));
            world.store_witness(leaf(index));
            while let Some(lease) =
                (10..20).find_map(|it| world.market.prover(address(it))?.assignments.pop())
            {
                world.claim(&lease).unwrap();
                world.wait(Span(lease.work.0));
                world.deliver(&lease).unwrap();
            }
        }
        assert_eq!(world.market.batch(kestrel(0)), None, "it is final");
        world.offered_jobs().len()
    };
    assert_eq!([Span::seconds(1), Span::seconds(100)].map(offers), [7, 7]);
}

#[test]
fn a_job_that_is_far_behind_is_not_raced_while_its_batch_lacks_a_witness() {
    let copies_of_the_merge = |lacks_a_witness: bool| {
        let mut world = World::new(Policy::Race, 2);
        world.join(ADA, 4);
        world.submit_with_witnesses(kestrel(0), |index| index == 3);
        if !lacks_a_witness {
            world.store_witness(leaf(3));
        }
        let leases = world.assignments(ADA);
        leases.iter().for_each(|lease| _ = world.claim(lease).unwrap());
        world.announce(ADA, 0).unwrap();
        world.wait(Span(LEAF.0));
        leases.iter().for_each(|lease| _ = world.deliver(lease).unwrap());
        world.wait_in_steps(Span::seconds(100), Span::seconds(1));
        (10..30).for_each(|number| world.join(address(number), 1));
        let merge = kestrel(0).job(Position::leaf(0).parent());
        world.offered_jobs().into_iter().filter(|&job| job == merge).count()
    };
    assert_eq!(copies_of_the_merge(true), 1);
    assert!(copies_of_the_merge(false) > 1);
}
