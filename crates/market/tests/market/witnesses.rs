//! A leaf is offered only once a majority has stored its witness.

use coppice_market::*;
use coppice_proof::{BatchId, Capabilities, Digest, Epoch, LeafInput, Position, Sequence};

use crate::world::*;

pub(crate) fn blob(number: u8) -> Blob {
    Blob { digest: Digest([number; 32]), size: 64 << 20 }
}

impl World {
    fn submit_planned(&mut self, batch: BatchId, witnesses: &[Option<Blob>]) -> Answer {
        let mut vetted = self.submission(batch, "planned");
        let plans = witnesses.iter().map(|&witness| LeafPlan { budget: 7, witness });
        vetted.finding.plans = LeafPlans(plans.collect());
        self.apply(Command::Submit(vetted))
    }

    pub(crate) fn upload(&mut self, target: UploadTarget, blob: Blob) -> Answer {
        self.upload_as(OPERATOR, target, blob, 3)
    }

    fn upload_as(
        &mut self,
        account: coppice_proof::Address,
        target: UploadTarget,
        blob: Blob,
        votes: usize,
    ) -> Answer {
        let (signed, verdicts) = (signed(account, Upload { target, blob }), self.verdicts());
        self.apply(Command::Upload(Vetted {
            signed,
            finding: (),
            verdicts: verdicts[..votes].into(),
        }))
    }

    fn offered_leaves(&self) -> Vec<u16> {
        self.assignments(ADA).iter().map(|offer| offer.lease.job.position.index).collect()
    }
}

#[test]
fn a_leaf_is_offered_once_a_majority_has_its_witness() {
    let (mut world, target) = (World::new(Policy::Race, 2), UploadTarget::Witness(kestrel(0)));
    world.join(ADA, 8);
    world.submit_planned(kestrel(0), &[Some(blob(1)), None, Some(blob(2)), Some(blob(2))]).unwrap();
    assert_eq!(world.offered_leaves(), [1]);
    world.prove_everything(ADA);
    let view = world.market.batch(kestrel(0)).unwrap();
    assert_eq!((view.awaiting_witness, view.estimate), (vec![0, 2, 3], None));
    assert_eq!(world.market.batches_at_risk(None).batches.len(), 1);
    assert_eq!(world.market.inputs(kestrel(0).job(Position::leaf(0))), None);

    assert_eq!(refused(world.upload_as(OPERATOR, target, blob(2), 2)), RefusalCode::TooFewVerdicts);
    assert_eq!(refused(world.upload_as(ADA, target, blob(2), 3)), RefusalCode::NotYourRollup);
    assert_eq!(refused(world.upload(target, blob(3))), RefusalCode::NotAwaited);
    assert!(world.offered_leaves().is_empty());

    for _ in 0..2 {
        assert_eq!(world.upload(target, blob(2)), Ok(Receipt::Applied));
        assert_eq!(world.offered_leaves(), [2, 3]);
    }
    let is_kept = |world: &World, number| world.market.open_blobs().any(|it| it.1 == blob(number));
    assert!(is_kept(&world, 2) && !is_kept(&world, 1));
    world.upload(target, blob(1)).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
    assert!(!is_kept(&world, 2));
}

#[test]
fn an_offer_s_digest_and_size_cover_the_witness_and_the_budget() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit_planned(kestrel(0), &[Some(blob(1))]).unwrap();
    world.upload(UploadTarget::Witness(kestrel(0)), blob(1)).unwrap();
    let offer = world.offer_to(ADA);
    let digest = LeafInput::planned_digest(offer.task.statement.transactions, blob(1).digest, 7);
    assert_eq!((offer.input_digest, offer.input_bytes), (Some(digest), Some(blob(1).size)));
}

#[test]
fn witnesses_are_outside_the_limit_on_a_batch_and_are_paid_for_and_reserved_with_it() {
    let costs = |witnesses: &[_]| {
        let mut world = World::new(Policy::Race, 2);
        let Ok(Receipt::Admitted(admission)) = world.submit_planned(kestrel(0), witnesses) else {
            panic!("the batch was refused")
        };
        (admission.handling_fee, world.market.space_reserved().all)
    };
    let (bare, laden) = (costs(&[]), costs(&[1, 2, 3, 3].map(blob).map(Some)));
    assert_eq!(laden.0 - bare.0, Rules::default().storage_price.scaled(3 * 64, 1));
    assert_eq!(laden.1 - bare.1, 3 * blob(1).size);
}

#[test]
fn a_finding_must_plan_every_leaf_or_none() {
    let answer = World::new(Policy::Race, 1).submit_planned(kestrel(0), &[Some(blob(1)); 3]);
    assert_eq!(refused(answer), RefusalCode::VerdictMismatch);
}

#[test]
fn a_prover_that_has_not_announced_witnesses_is_offered_no_planned_leaf() {
    let mut world = World::new(Policy::Race, 0);
    world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    let capabilities = Capabilities::ALL.without(Capabilities::WITNESSES);
    let announcement = Announcement { capabilities, ..Announcement::new(1, 1, vec![system()]) };
    world.apply(Command::Announce(signed(ADA, announcement))).unwrap();
    world.submit_planned(kestrel(0), &[None]).unwrap();
    world.wait(Span::seconds(30));
    assert_eq!(world.market.offers_made(), 0);
    world.announce(ADA, 1).unwrap();
    assert_eq!(world.offered_leaves(), [0]);
}

#[test]
fn a_witness_that_never_comes_harms_only_its_operator() {
    let heron = BatchId::new("heron".parse().unwrap(), Sequence(0));
    let offers_for_heron = |is_starved: bool, seconds| {
        let mut world = World::without_rollups(&genesis(Policy::Race));
        let hasty =
            Registration { window: Span::seconds(60), ..registration(kestrel(0).rollup, 6) };
        for terms in [hasty, registration(heron.rollup, 6)] {
            world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        }
        (10..26).for_each(|number| world.join(address(number), 2));
        if is_starved {
            let mut vetted = world.submission(kestrel(0), "starved");
            vetted.finding.plans =
                LeafPlans(vec![LeafPlan { budget: 1, witness: Some(blob(1)) }; 64]);
            world.apply(Command::Submit(vetted)).unwrap();
        }
        world.wait(Span::seconds(seconds));
        assert_eq!(world.market.offers_made(), 0);
        world.submit(heron).unwrap();
        (world.market.offers_made(), world)
    };
    for seconds in [20, 120] {
        let [alone, beside] = [false, true].map(|it| offers_for_heron(it, seconds).0);
        assert!(alone > 0 && beside == alone, "{beside} offers in place of {alone}");
    }
    let mut world = offers_for_heron(true, 120).1;

    let escrow = world.market.batch(kestrel(0)).unwrap().record.admission.fee;
    let abandon =
        Abandon { rollup: kestrel(0).rollup, from: Sequence(0), epoch: Epoch::FIRST, data: None };
    let answer = world.apply(Command::Abandon(signed(OPERATOR, abandon)));
    assert!(matches!(answer, Ok(Receipt::Abandoned(it)) if it.refund == escrow), "{answer:?}");
    let late = world.upload(UploadTarget::Witness(kestrel(0)), blob(1));
    assert_eq!(refused(late), RefusalCode::NotAwaited);
}
