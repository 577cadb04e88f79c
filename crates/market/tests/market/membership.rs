//! Changing who the coordinators are.

use coppice_market::*;
use coppice_proof::Address;

use crate::custody::{proved, testify};
use crate::world::*;

const NEWCOMERS: [Address; 2] = [address(211), address(212)];
const DAY: Span = Span::seconds(24 * 3_600);

impl World {
    fn propose(&self, members: &[Address]) -> Proposal {
        self.market.membership().propose(members.iter().copied().map(member).collect())
    }

    fn sign_consent(&self, coordinator: Address, proposal: &Proposal) -> Command {
        let consent = Consent {
            proposal: proposal.clone(),
            signed_at: self.market.now(),
            lease_time: self.market.lease_time(),
        };
        Command::Consent(signed(coordinator, consent))
    }

    pub(crate) fn consent(&mut self, coordinator: Address, proposal: &Proposal) -> Answer {
        self.apply(self.sign_consent(coordinator, proposal))
    }

    pub(crate) fn agree(&mut self, members: &[Address]) {
        let proposal = self.propose(members);
        COORDINATORS[2..].iter().for_each(|&it| _ = self.consent(it, &proposal).unwrap());
    }

    pub(crate) fn stage(&self) -> Option<Stage> {
        self.market.membership().stage()
    }

    pub(crate) fn endorse(&mut self, coordinator: Address, stage: Stage) -> Answer {
        let word = Endorsement { coordinator, stage, signature: Default::default() };
        self.apply(Command::Endorse(self.market.membership().latest().digest(), word))
    }

    pub(crate) fn get_ready(&mut self, coordinators: &[Address]) {
        let (serial, stage) = (self.market.membership().latest().serial, self.stage().unwrap());
        if stage == Stage::Joint {
            let old = Vec::from_iter(self.market.membership().present().addresses());
            old.iter().for_each(|&it| _ = self.endorse(it, Stage::Learning).unwrap());
            coordinators.iter().for_each(|&it| _ = self.endorse(it, Stage::Joint).unwrap());
        }
        for &coordinator in coordinators {
            let readiness =
                Readiness { coordinator, serial, stage, time: self.market.lease_time() };
            self.apply(Command::Ready(readiness)).unwrap();
        }
    }

    fn submit_on_the_word_of(&mut self, coordinators: &[Address]) -> Answer {
        let sequence = self.market.rollup(kestrel(0).rollup).unwrap().next_sequence;
        let mut vetted = self.submission(kestrel(sequence.0), "data");
        let verdict = |&coordinator| Verdict { coordinator, ..self.verdicts()[0] };
        vetted.verdicts = coordinators.iter().map(verdict).collect();
        self.apply(Command::Submit(vetted))
    }
}

/// The last founder, and both newcomers.
const SUCCESSORS: [Address; 3] = [COORDINATORS[4], NEWCOMERS[0], NEWCOMERS[1]];

#[test]
fn consents_to_an_amendment_are_counted_again_when_the_members_change() {
    let mut world = World::new(Policy::Race, 0);
    let change = Change::Set(RuleValue { name: "price".into(), value: 2_000 });
    for &member in &COORDINATORS[..2] {
        world.apply(world.consent_to(member, std::slice::from_ref(&change))).unwrap();
    }
    world.agree(&COORDINATORS[..3]);
    world.get_ready(&COORDINATORS[..2]);
    assert_eq!(world.market.amendments(), []);
    world.get_ready(&COORDINATORS[..2]);
    assert_eq!(world.market.membership().stage(), None);
    assert_eq!(
        Vec::from_iter(world.market.amendments().iter().map(|it| (it.era, it.consents.len()))),
        [(1, 2)]
    );
}

#[test]
fn a_rollback_excuses_the_leases_of_its_backup_and_no_other_change_does() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let held = world.take(ADA);
    world.agree(&COORDINATORS);
    assert_eq!(world.outcome(&held), None);

    let rollback = Proposal { serial: Proposal::ROLLBACK_STRIDE, ..world.propose(&COORDINATORS) };
    for &member in &COORDINATORS[..3] {
        assert_eq!(world.outcome(&held), None);
        world.consent(member, &rollback).unwrap();
    }
    assert_eq!(world.outcome(&held), Some(LeaseOutcome::Excused));
    world.prove_everything(ADA);
    assert_eq!(world.market.rollup(kestrel(0).rollup).unwrap().next_final.0, 1);
}

#[test]
fn a_majority_s_first_readings_in_a_generation_excuse_the_leases_once_and_before_any_slash() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let held = world.take(ADA);
    world.wait(held.time_allowed + (world.market.rules().slash_delay - Span(1)));
    let workload =
        Workload { generation: Proposal::ROLLBACK_STRIDE, ..Workload::idle(LeaseTime(u64::MAX)) };
    world.workloads = COORDINATORS.map(|member| (member, workload)).into();
    let time = world.market.now() + Span(100);
    for &member in &COORDINATORS[..3] {
        assert_eq!(world.outcome(&held), None);
        world.clock_reads(member, time);
    }
    assert_eq!(world.outcome(&held), Some(LeaseOutcome::Excused));

    let next = world.take(ADA);
    world.wait(Span::seconds(1));
    assert_eq!(world.outcome(&next), None);
}

#[test]
fn it_takes_a_majority_of_members_consenting_to_the_same_thing() {
    let mut world = World::new(Policy::Timeout, 0);
    let (coup, other) = (world.propose(&[STRANGER]), world.propose(&SUCCESSORS));

    assert_eq!(refused(world.consent(STRANGER, &coup)), RefusalCode::NotCoordinator);
    for coordinator in [0, 0, 1] {
        world.consent(COORDINATORS[coordinator], &coup).unwrap();
    }
    world.consent(COORDINATORS[2], &other).unwrap();
    assert_eq!(world.stage(), None);

    world.consent(COORDINATORS[3], &coup).unwrap();
    assert_eq!(world.stage(), Some(Stage::Learning));
}

#[test]
fn a_consent_is_worth_nothing_once_it_is_replaced_spent_or_a_day_old() {
    let mut world = World::new(Policy::Timeout, 0);
    let (regretted, wanted) = (world.propose(&[STRANGER]), world.propose(&SUCCESSORS));
    let saved = COORDINATORS.map(|coordinator| world.sign_consent(coordinator, &regretted));
    let overtaken = world.sign_consent(COORDINATORS[0], &world.propose(&NEWCOMERS));
    world.apply(saved[0].clone()).unwrap();
    world.apply(saved[1].clone()).unwrap();

    world.wait(Span(250));
    world.consent(COORDINATORS[0], &wanted).unwrap();
    world.repeat(saved[0].clone());
    assert_eq!(refused(world.apply(overtaken)), RefusalCode::StaleConsent);

    world.clocks_read(world.market.now() + DAY);
    assert_eq!(refused(world.apply(saved[2].clone())), RefusalCode::StaleConsent);
    world.consent(COORDINATORS[2], &regretted).unwrap();
    world.consent(COORDINATORS[3], &regretted).unwrap();
    assert_eq!(world.stage(), None, "the second founder's consent has lapsed");

    world.wait(Span(250));
    world.agree(&SUCCESSORS);
    assert_eq!(refused(world.consent(COORDINATORS[1], &regretted)), RefusalCode::StaleConsent);
}

#[test]
fn serials_skip_only_ahead_to_a_whole_stride_and_that_voids_the_consents_before() {
    let mut world = World::new(Policy::Timeout, 0);
    let lost = world.propose(&SUCCESSORS);
    let numbered = |serial| Proposal { serial, ..lost.clone() };
    for serial in [0, 2, 5_001, u64::MAX / 1_000 * 1_000] {
        let answer = world.consent(COORDINATORS[0], &numbered(serial));
        assert_eq!(refused(answer), RefusalCode::StaleConsent);
    }
    COORDINATORS[2..].iter().for_each(|&it| _ = world.consent(it, &numbered(5_000)).unwrap());
    assert_eq!(world.propose(&SUCCESSORS), numbered(5_001));
    for serial in [lost.serial, 4_000] {
        let answer = world.consent(COORDINATORS[0], &numbered(serial));
        assert_eq!(refused(answer), RefusalCode::StaleConsent);
    }
}

#[test]
fn newcomers_count_for_nothing_then_as_well_as_the_old_members_then_instead() {
    let mut world = World::new(Policy::Timeout, 0);
    world.agree(&SUCCESSORS);
    let before = world.market.now();
    NEWCOMERS.into_iter().for_each(|it| world.clock_reads(it, before + DAY));
    assert_eq!(refused(world.submit_on_the_word_of(&SUCCESSORS)), RefusalCode::TooFewVerdicts);
    world.submit_on_the_word_of(&COORDINATORS[..3]).unwrap();

    world.get_ready(&SUCCESSORS[..2]);
    assert_eq!(world.stage(), Some(Stage::Learning), "every newcomer must be ready");
    world.get_ready(&SUCCESSORS[2..]);
    for too_few in [&SUCCESSORS[..], &COORDINATORS] {
        assert_eq!(refused(world.submit_on_the_word_of(too_few)), RefusalCode::TooFewVerdicts);
    }
    world.submit_on_the_word_of(&[&COORDINATORS[..3], &NEWCOMERS].concat()).unwrap();
    world.clock_reads(NEWCOMERS[0], before + DAY);
    assert_eq!(world.market.now(), before, "the old members still have a say in the time");
    let retreat = world.propose(&COORDINATORS);
    assert_eq!(refused(world.consent(COORDINATORS[0], &retreat)), RefusalCode::ChangeUnderWay);

    world.get_ready(&NEWCOMERS);
    assert_eq!(world.stage(), None);
    assert_eq!(refused(world.submit_on_the_word_of(&COORDINATORS)), RefusalCode::TooFewVerdicts);
    world.submit_on_the_word_of(&NEWCOMERS).unwrap();
}

#[test]
fn a_change_is_not_completed_before_it_has_the_proof_of_each_stage() {
    let mut world = World::new(Policy::Timeout, 0);
    world.agree(&SUCCESSORS);
    assert!(world.endorse(COORDINATORS[0], Stage::Learning).is_err(), "it may yet be given up");
    world.get_ready(&SUCCESSORS);

    assert_eq!(refused(world.endorse(NEWCOMERS[0], Stage::Learning)), RefusalCode::NotCoordinator);
    let (coordinator, signature) = (COORDINATORS[2], Default::default());
    let misplaced = Endorsement { coordinator, stage: Stage::Learning, signature };
    assert!(world.apply(Command::Endorse(world.propose(&[STRANGER]).digest(), misplaced)).is_err());
    for old in [0, 0, 1, 2] {
        assert!(!world.market.membership().is_promoted());
        assert!(world.endorse(NEWCOMERS[0], Stage::Joint).is_err());
        world.endorse(COORDINATORS[old], Stage::Learning).unwrap();
    }

    assert_eq!(refused(world.endorse(COORDINATORS[0], Stage::Joint)), RefusalCode::NotCoordinator);
    for coordinator in NEWCOMERS {
        let time = world.market.lease_time();
        let ready = Command::Ready(Readiness { coordinator, serial: 1, stage: Stage::Joint, time });
        assert!(world.apply(ready.clone()).is_err());
        world.endorse(coordinator, Stage::Joint).unwrap();
        world.apply(ready).unwrap();
    }
    assert_eq!(world.market.membership().eras[1].endorsements.len(), 5);
}

#[test]
fn a_removal_waits_for_a_member_that_could_be_shown_an_era_which_it_missed() {
    let mut world = World::new(Policy::Timeout, 0);
    let (sleeper, passing) = (COORDINATORS[0], [211, 212, 213, 214].map(address));
    for members in [&[&COORDINATORS[..], &passing].concat()[..], &COORDINATORS] {
        let (proposal, old) = (world.propose(members), world.market.membership().present().clone());
        let signers = old.addresses().into_iter().filter(|it| *it != sleeper);
        signers.for_each(|it| _ = world.consent(it, &proposal).unwrap());
        while world.stage().is_some() {
            let majority = &members[members.len() / 2..];
            world.get_ready(majority);
        }
        for &coordinator in &members[1..] {
            let anchoring = Anchoring { coordinator, serial: proposal.serial };
            world.apply(Command::Anchored(anchoring)).unwrap();
        }
    }
    // Its anchor names none of them, but with it they are five of the nine that there were.
    assert_eq!(world.market.membership().awaited(), [sleeper].into());
    assert!(!world.market.membership().is_shut_out(passing[0]));
}

#[test]
fn a_change_does_not_lean_on_a_node_that_was_ready_long_ago() {
    let mut world = World::new(Policy::Timeout, 0);
    world.agree(&COORDINATORS[..2]);
    world.get_ready(&COORDINATORS[..1]);
    world.wait(Span::seconds(5));
    world.get_ready(&COORDINATORS[1..2]);
    assert_eq!(world.stage(), Some(Stage::Learning));
}

#[test]
fn the_removed_stay_removed_and_their_old_verdicts_stay_good() {
    let mut world = World::new(Policy::Timeout, 0);
    let then = world.market.now();
    world.wait(Span(250));
    world.agree(&SUCCESSORS);
    world.get_ready(&SUCCESSORS);
    world.get_ready(&NEWCOMERS);

    let comeback = world.propose(&COORDINATORS);
    assert_eq!(refused(world.consent(NEWCOMERS[0], &comeback)), RefusalCode::Retired);
    let (membership, later) = (world.market.membership(), then + DAY);
    let founders = COORDINATORS[..3].iter().copied().collect();
    assert!(membership.was_majority(then, &founders) && !membership.was_majority(later, &founders));
    assert!(!membership.was_majority(then, &NEWCOMERS.into()));
}

#[test]
fn a_consent_counts_only_in_the_era_in_which_it_was_given() {
    let mut world = World::new(Policy::Timeout, 0);
    let (stayers, leaver) = (&COORDINATORS[..3], COORDINATORS[4]);
    world.agree(stayers);
    let next = world.propose(&[stayers, &NEWCOMERS].concat());
    let [early, withheld] = [0, 2].map(|it| world.sign_consent(stayers[it], &next));
    world.consent(leaver, &next).unwrap();
    world.apply(early.clone()).unwrap();
    world.wait(Span(250));
    world.get_ready(&stayers[..2]);
    world.get_ready(&stayers[..2]);

    assert_eq!(world.market.membership().pledges, []);
    world.repeat(early);
    assert_eq!(refused(world.apply(withheld)), RefusalCode::StaleConsent);
    stayers[..2].iter().for_each(|&it| _ = world.consent(it, &next).unwrap());
    let change = world.market.membership().transition.as_ref().unwrap();
    assert_eq!(change.agreement.consents.len(), 2);
}

#[test]
fn a_removal_waits_for_each_member_that_the_removed_keys_could_still_mislead() {
    let mut world = World::new(Policy::Timeout, 0);
    let [sleeper, one, other, first, second] = COORDINATORS;
    let change = |world: &mut World, members: &[Address], signers: [Address; 3]| {
        let proposal = world.propose(members);
        signers.iter().for_each(|&it| _ = world.consent(it, &proposal).unwrap());
        let majority = &members[1..];
        world.get_ready(majority);
        world.get_ready(majority);
        assert_eq!(world.market.membership().awaited().len(), members.len());
        for &coordinator in majority {
            let anchoring = Anchoring { coordinator, serial: proposal.serial };
            world.apply(Command::Anchored(anchoring)).unwrap();
        }
        world.market.membership().awaited()
    };
    assert_eq!(change(&mut world, &[sleeper, one, other, second], [one, other, first]), [].into());
    // It would be only two of four, but the sleeper has not heard of the first removal either.
    assert_eq!(change(&mut world, &[sleeper, one, other], [one, other, second]), [sleeper].into());
    assert!(!world.market.membership().is_shut_out(second));

    let word = |coordinator, serial| Command::Anchored(Anchoring { coordinator, serial });
    assert_eq!(refused(world.apply(word(first, 2))), RefusalCode::NotCoordinator);
    assert!(world.apply(word(sleeper, 3)).is_err());
    for serial in [1, 0] {
        world.apply(word(sleeper, serial)).unwrap();
        assert!(world.market.membership().is_shut_out(second));
    }
}

#[test]
fn a_batch_that_the_new_members_have_in_custody_is_final_as_their_era_begins() {
    let mut world = proved(1);
    world.agree(&SUCCESSORS);
    NEWCOMERS.into_iter().for_each(|it| world.clock_reads(it, world.market.now()));
    world.get_ready(&NEWCOMERS);
    testify(&mut world, &SUCCESSORS, kestrel(0), Some("the proof"));
    assert!(!world.story().contains(&(BatchChange::Final, 0)));
    world.get_ready(&NEWCOMERS);
    assert!(world.story().contains(&(BatchChange::Final, 0)));
}
