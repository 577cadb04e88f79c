//! Jobs whose inputs the coordinators cannot get.

use coppice_market::*;
use coppice_proof::{Address, Position};

use crate::world::*;

fn ada_holds_the_job() -> (World, Assignment) {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    (world, lease)
}

fn say_missing(world: &mut World, voters: &[Address], lease: &Assignment) {
    world.votes(voters, &Subject::InputsMissing { job: lease.lease.job }).unwrap();
}

fn wait_out(world: &mut World, lease: &Assignment) {
    world.wait(lease.time_allowed + world.market.rules().slash_delay + Span::seconds(5));
}

fn failing(world: &World) -> Option<Failing> {
    world.market.batch(kestrel(0))?.record.failing
}

#[test]
fn a_lease_expires_with_no_slash_once_a_majority_has_missed_its_inputs() {
    for (voters, is_slashed) in [(2, true), (3, false)] {
        let (mut world, lease) = ada_holds_the_job();
        say_missing(&mut world, &COORDINATORS[..voters], &lease);
        say_missing(&mut world, &COORDINATORS[..voters], &lease);
        assert_eq!((world.outcome(&lease), failing(&world)), (None, None));
        wait_out(&mut world, &lease);
        assert_eq!(world.slashes().len(), usize::from(is_slashed));
        assert_eq!(world.outcome(&lease) == Some(LeaseOutcome::Excused), !is_slashed);
    }
}

#[test]
fn a_late_give_back_is_free_once_a_majority_has_missed_the_inputs() {
    let (mut world, lease) = ada_holds_the_job();
    world.wait(lease.time_allowed - Span::seconds(2));
    say_missing(&mut world, &COORDINATORS[..3], &lease);
    let Claim { lease: id, terms } = Claim::from(&lease);
    let report = GiveBack { lease: id, terms, cause: FailureCause::OutOfTime };
    world.apply(Command::GiveBack(signed(ADA, report))).unwrap();
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
}

#[test]
fn a_batch_is_failing_once_inputs_have_long_been_missing_and_until_the_job_is_proved() {
    let (mut world, lease) = ada_holds_the_job();
    let job = lease.lease.job;
    say_missing(&mut world, &COORDINATORS[..3], &lease);
    world.wait(world.market.rules().time_to_lose_inputs() - Span::seconds(1));
    say_missing(&mut world, &COORDINATORS, &lease);
    world.wait(Span::seconds(2));
    say_missing(&mut world, &COORDINATORS[..2], &lease);
    assert_eq!((failing(&world), world.market.has_lost_inputs(job)), (None, false));

    say_missing(&mut world, &COORDINATORS[2..], &lease);
    let lost = Failing { position: Position::leaf(0), cause: FailureCause::InputsLost };
    assert_eq!((failing(&world), world.market.has_lost_inputs(job)), (Some(lost), true));
    assert_eq!(world.story().iter().filter(|it| it.0 == BatchChange::Failing).count(), 1);

    world.join(BEN, 1);
    [ADA, BEN].into_iter().for_each(|prover| world.prove_everything(prover));
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
}
