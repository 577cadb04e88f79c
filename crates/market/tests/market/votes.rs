//! The market decides at a majority of matching votes, and knows who holds each accepted proof.

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{Address, Digest, ProofId};

use crate::world::*;

const OAK: Address = COORDINATORS[0];
const ASH: Address = COORDINATORS[1];
const ELM: Address = COORDINATORS[2];
const FIR: Address = COORDINATORS[3];
const YEW: Address = COORDINATORS[4];

/// Ada holds the first leaf of a tree of `levels`.
fn leased(levels: u8) -> (World, Assignment) {
    let mut world = World::new(Policy::Timeout, levels);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    (world, lease)
}

/// A long proof.
fn blob(lease: &Assignment, variant: usize) -> Blob {
    Blob { size: 10_000, ..Blob::of(format!("{} {variant}", lease.lease).as_bytes()) }
}

fn valid(lease: &Assignment, proof: Blob) -> Subject {
    let (task, id, seal) = (lease.task.digest(), ProofId(proof.digest), Bytes::from("seal"));
    Subject::Valid { lease: lease.lease, proof, task, id, seal }
}

fn forged(lease: &Assignment, delivery: Delivery, voter: Address) -> Subject {
    let delivery = Box::new(signed(lease.prover(), delivery));
    Subject::Forged { delivery, task: lease.task.digest(), attestation: voter.to_string().into() }
}

fn held_by(world: &World, member: Address) -> Vec<Blob> {
    world.market.blobs_held_by(member).map(|(_, blob, _)| blob).collect()
}

fn reboot(world: &mut World, member: Address) {
    let reading = world.reading(member, world.market.now());
    world.apply(Command::Reading(Reading { boot: BootId(2), ..reading })).unwrap();
}

#[test]
fn a_minority_is_not_enough_however_often_it_votes() {
    let (mut world, lease) = leased(0);
    let subject = valid(&lease, blob(&lease, 0));
    assert_eq!(world.votes(&[OAK, ASH, OAK, ASH], &subject), Ok(Receipt::Applied));
    assert_eq!(refused(world.vote(STRANGER, subject.clone())), RefusalCode::NotCoordinator);
    assert_eq!(world.outcome(&lease), None);

    let won = LeaseOutcome::Won { reward: lease.reward };
    assert_eq!(world.vote(YEW, subject.clone()), Ok(Receipt::Delivered(won)));
    assert_eq!(refused(world.vote(ELM, subject)), RefusalCode::Forgotten);
}

#[test]
fn receipts_are_no_votes_and_make_no_merge_ready() {
    let (mut world, lease) = leased(1);
    world.receive(5, &lease);
    let delivery = world.delivery(&lease, true);
    assert_eq!(world.decide(Upload { voters: vec![OAK, ASH], ..delivery }), Ok(Receipt::Applied));
    assert_eq!(world.market.batch(kestrel(0)).unwrap().levels[0].proved, 0);
}

#[test]
fn votes_that_differ_in_anything_do_not_add_up() {
    let changes: [fn(&mut Blob, &mut Digest, &mut ProofId, &mut Bytes); 4] = [
        |proof, _, _, _| proof.size += 1,
        |_, task, _, _| *task = Digest::ZERO,
        |_, _, id, _| id.0 = Digest::ZERO,
        |_, _, _, seal| *seal = "another".into(),
    ];
    for change in changes {
        let (mut world, lease) = leased(0);
        let mut subject = valid(&lease, blob(&lease, 0));
        world.votes(&[OAK, ASH], &subject).unwrap();
        let Subject::Valid { proof, task, id, seal, .. } = &mut subject else { unreachable!() };
        change(proof, task, id, seal);
        assert_eq!(world.votes(&[ELM, FIR], &subject), Ok(Receipt::Applied));
    }
}

#[test]
fn a_new_boot_voids_a_vote_and_keeps_its_receipt() {
    let (mut world, lease) = leased(0);
    let proof = blob(&lease, 0);
    world.votes(&[OAK, ASH], &valid(&lease, proof)).unwrap();
    reboot(&mut world, OAK);
    assert_eq!(world.vote(ELM, valid(&lease, proof)), Ok(Receipt::Applied));
    assert_eq!(refused(world.vote(OAK, valid(&lease, proof))), RefusalCode::StaleBoot);

    let delivery = signed(ADA, Claim::from(&lease).deliver(proof));
    let progress = DeliveryProgress { received: vec![OAK, ASH, ELM], voted: vec![ASH, ELM] };
    assert_eq!(world.market.delivery_progress(&delivery), Some(progress));
    assert_eq!((held_by(&world, OAK), held_by(&world, ASH)), (vec![], vec![proof]));
}

#[test]
fn neither_liars_nor_a_prover_s_other_bytes_crowd_out_a_delivery() {
    let (mut world, lease) = leased(0);
    let proof = blob(&lease, 0);
    world.votes(&[OAK, ASH], &valid(&lease, proof)).unwrap();
    let quota = MAX_PROOFS_PER_LEASE * COORDINATORS.len();
    for variant in 1..200 {
        let voters: &[_] = if variant < quota { &[OAK, ASH] } else { &[FIR, YEW] };
        world.votes(voters, &valid(&lease, blob(&lease, variant))).unwrap();
    }
    assert_eq!(held_by(&world, YEW).len(), quota);
    assert!(matches!(world.vote(ELM, valid(&lease, proof)), Ok(Receipt::Delivered(_))));
}

#[test]
fn a_verdict_on_another_task_is_a_refusal_and_not_a_slash() {
    let (mut world, lease) = leased(0);
    let mut accusation = world.delivery(&lease, false);
    accusation.finding.task = Digest::of(b"some other statement");
    assert_eq!(refused(world.decide(accusation)), RefusalCode::VerdictMismatch);
}

#[test]
fn a_forgery_is_slashed_with_a_majority_s_attestations_of_one_request() {
    let (mut world, lease) = leased(0);
    let delivery = Claim::from(&lease).deliver(blob(&lease, 0));
    for voter in [OAK, ASH] {
        world.vote(voter, forged(&lease, delivery, voter)).unwrap();
    }
    let signed_otherwise = Delivery { terms: None, ..delivery };
    assert_eq!(world.vote(ELM, forged(&lease, signed_otherwise, ELM)), Ok(Receipt::Applied));
    world.vote(ELM, forged(&lease, delivery, ELM)).unwrap();

    let [.., Event::Slashed(_), Event::Attested(attested), Event::Ended(_)] = &world.events[..]
    else {
        panic!("the forgery was not slashed");
    };
    assert_eq!(attested.attestations, [OAK, ASH, ELM].map(|it| Bytes::from(it.to_string())));
}

#[test]
fn a_long_proof_is_held_by_its_voters_until_its_parent_is_accepted() {
    let (mut world, left) = leased(1);
    world.votes(&[OAK, ASH, ELM], &valid(&left, blob(&left, 0))).unwrap();
    let right = world.take(ADA);
    world.votes(&[YEW, FIR, ELM], &valid(&right, blob(&right, 0))).unwrap();
    assert_eq!(held_by(&world, OAK), [blob(&left, 0)]);
    assert_eq!(held_by(&world, ELM).len(), 2);
    assert_eq!(world.market.open_data().count(), 1, "only the batch's data is on every member");

    let root = world.take(ADA);
    let Some(Inputs::Merge(children)) = world.market.inputs(root.lease.job) else { panic!() };
    let child = children.iter().find(|child| child.blob == blob(&right, 0)).unwrap();
    assert_eq!(world.market.holders(child.holders), [ELM, FIR, YEW]);

    world.votes(&[OAK, ASH, ELM], &valid(&root, blob(&root, 0))).unwrap();
    assert_eq!(held_by(&world, ELM), []);
    let seals = world.events.iter().find_map(|event| match event {
        Event::Proved(proved) => Some(proved.seals.clone()),
        _ => None,
    });
    assert_eq!(seals.unwrap(), ["seal"; 3]);
}

#[test]
fn a_proved_job_whose_long_children_are_let_go_has_no_inputs() {
    let (mut world, mut lease) = leased(2);
    loop {
        let job = lease.lease.job;
        assert!(world.market.inputs(job).is_some() && !world.market.has_pruned_inputs(job));
        world.votes(&[OAK, ASH, ELM], &valid(&lease, blob(&lease, 0))).unwrap();
        if !job.position.is_leaf() {
            return assert!(
                world.market.inputs(job).is_none() && world.market.has_pruned_inputs(job)
            );
        }
        lease = world.take(ADA);
    }
}

#[test]
fn a_change_of_members_makes_every_member_a_holder() {
    let (mut world, lease) = leased(1);
    world.votes(&[OAK, ASH, ELM], &valid(&lease, blob(&lease, 0))).unwrap();
    assert_eq!(held_by(&world, YEW), []);

    let members = [ELM, FIR, YEW, STRANGER];
    let proposal = world.market.membership().propose(members.map(member).into());
    let (signed_at, lease_time) = (world.market.now(), world.market.lease_time());
    for voter in [OAK, ASH, ELM] {
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        world.apply(Command::Consent(signed(voter, consent))).unwrap();
    }
    let all_hold = |world: &World| members.iter().all(|&it| held_by(world, it).len() == 1);
    for stage in [Stage::Learning, Stage::Joint] {
        assert!(all_hold(&world));
        for coordinator in [STRANGER, FIR, YEW] {
            let word = Readiness { coordinator, serial: proposal.serial, stage, time: lease_time };
            world.apply(Command::Ready(word)).unwrap();
        }
    }
    assert!(all_hold(&world) && held_by(&world, OAK).is_empty());
}

#[test]
fn the_receipts_of_a_majority_save_a_bond_even_after_those_members_have_left() {
    for (receivers, is_slashed) in [(2, true), (3, false)] {
        let ((mut world, lease), members) = (leased(0), [ELM, FIR, YEW]);
        world.receive(receivers, &lease);
        let proposal = world.market.membership().propose(members.map(member).into());
        let (signed_at, time) = (world.market.now(), world.market.lease_time());
        for voter in members {
            let consent = Consent { proposal: proposal.clone(), signed_at, lease_time: time };
            world.apply(Command::Consent(signed(voter, consent))).unwrap();
        }
        for stage in [Stage::Learning, Stage::Joint] {
            for coordinator in [FIR, YEW] {
                let word = Readiness { coordinator, serial: proposal.serial, stage, time };
                world.apply(Command::Ready(word)).unwrap();
            }
        }
        assert_eq!(world.market.membership().eras.len(), 2);

        while world.ended(&lease).is_none() {
            let time = world.market.now() + Span(500);
            members.into_iter().for_each(|member| world.clock_reads(member, time));
        }
        assert_eq!(world.slashes().len(), usize::from(is_slashed));
    }
}

#[test]
fn a_batch_is_admitted_at_a_majority_of_matching_votes_that_have_not_expired() {
    let mut world = World::new(Policy::Timeout, 0);
    let vote = |world: &World, data| {
        let Upload { mut signed, finding, .. } = world.submission(kestrel(0), data);
        signed.digest = Digest::of(data.as_bytes());
        let expires_at = world.market.lease_time() + Span::seconds(1);
        Subject::Batch { submission: signed.into(), finding: finding.into(), expires_at }
    };
    world.vote(OAK, vote(&world, "first")).unwrap();
    world.wait(Span::seconds(1));
    world.votes(&[ASH, ELM], &vote(&world, "first")).unwrap();
    assert_eq!(world.votes(&[FIR, YEW], &vote(&world, "second")), Ok(Receipt::Applied));

    let admitted = world.vote(OAK, vote(&world, "first"));
    assert!(matches!(admitted, Ok(Receipt::Admitted(_))));
    assert_eq!(world.vote(FIR, vote(&world, "first")), admitted);
    assert_eq!(refused(world.vote(OAK, vote(&world, "second"))), RefusalCode::BatchConflict);
}
