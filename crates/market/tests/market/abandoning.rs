//! An operator abandons its open batches, or starts one from an earlier final state.

use coppice_market::BatchChange::{Abandoned, Admitted, Final};
use coppice_market::*;
use coppice_proof::{BatchId, Digest, Epoch, Sequence, State};

use crate::world::*;

const LONG_PAST_EXPIRY: Span = Span::seconds(400);

fn request(from: u64, epoch: u32) -> Abandon {
    Abandon { rollup: kestrel(0).rollup, from: Sequence(from), epoch: Epoch(epoch), data: None }
}

fn in_epoch(epoch: u32, sequence: u64) -> BatchId {
    BatchId { epoch: Epoch(epoch), ..kestrel(sequence) }
}

impl World {
    pub(crate) fn abandon(&mut self, from: u64) -> Answer {
        let epoch = self.kestrel().epoch.0;
        self.apply(Command::Abandon(signed(OPERATOR, request(from, epoch))))
    }

    fn kestrel(&self) -> RollupView {
        self.market.rollup(kestrel(0).rollup).expect("it is registered")
    }

    fn submit_on(&mut self, start: State) -> Answer {
        let mut submission = self.submission(self.kestrel().next_batch(), "on a named fork");
        submission.signed.request.start = Some(start);
        self.apply(Command::Submit(submission))
    }

    fn submit_from(&mut self, after: Option<u64>, state: State) -> Answer {
        let mut submission = self.submission(self.kestrel().next_batch(), "after a reorganisation");
        submission.signed.request.rewind = Some(Rewind { after: after.map(Sequence), state });
        submission.finding.manifest.start = state;
        self.apply(Command::Submit(submission))
    }
}

fn admission(answer: Answer) -> Admission {
    let Ok(Receipt::Admitted(admission)) = answer else { panic!("{answer:?} is no admission") };
    admission
}

#[test]
fn abandoning_frees_the_numbers_the_backlog_and_the_escrow() {
    let mut world = World::new(Policy::Timeout, 2);
    let [kept, first, second] = [0, 1, 2].map(|number| admission(world.submit(kestrel(number))));
    let before = world.market.account(OPERATOR).balance;

    let (next, refund) = (in_epoch(1, 1), first.fee + second.fee);
    let receipt = AbandonReceipt { next, count: 2, refund, reserved: Amount::ZERO };
    assert_eq!(world.abandon(1), Ok(Receipt::Abandoned(receipt)));
    assert_eq!(world.market.account(OPERATOR).balance, before + refund);
    assert_eq!(world.market.batch(kestrel(1)), None, "only history has it now");

    assert_eq!(admission(world.submit(next)).start, kept.end);
    world.join(ADA, 4);
    world.prove_everything(ADA);
    world.wait(WINDOW + Span::seconds(1));
    let story = [(Abandoned, 1), (Abandoned, 2), (Admitted, 1), (Final, 0), (Final, 1)];
    assert_eq!(world.story()[3..], story, "and an abandoned batch is never late");
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
}

#[test]
fn an_operator_cannot_dodge_paying_for_work_that_was_accepted_or_leased() {
    let mut world = World::new(Policy::Timeout, 2);
    world.join(ADA, 4);
    let fee = admission(world.submit(kestrel(0))).fee;
    let before = world.market.account(OPERATOR).balance;
    let [accepted, held, offered, _] = world.assignments(ADA).try_into().unwrap();
    world.claim(&accepted).unwrap();
    world.claim(&held).unwrap();
    world.deliver(&accepted).unwrap();

    world.abandon(0).unwrap();
    assert_eq!(world.outcome(&offered), Some(LeaseOutcome::Cancelled));
    assert_eq!(world.market.supply().escrowed, held.reward);
    assert!(world.market.inputs(held.lease.job).is_some());

    let won = LeaseOutcome::Won { reward: held.reward };
    assert_eq!(world.deliver(&held), Ok(Receipt::Delivered(won)));
    assert_eq!(world.assignments(ADA), [], "their merge is not offered");
    let balance = before + fee - accepted.reward - held.reward;
    assert_eq!(world.market.account(OPERATOR).balance, balance);
}

#[test]
fn a_prover_that_stops_is_not_slashed_and_its_reward_is_refunded() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    let fee = admission(world.submit(kestrel(0))).fee;
    let before = world.market.account(OPERATOR).balance;
    let held = world.take(ADA);

    world.abandon(0).unwrap();
    world.wait(LONG_PAST_EXPIRY);

    assert_eq!(world.outcome(&held), Some(LeaseOutcome::Cancelled));
    assert_eq!(world.market.account(ADA).stake, STAKE);
    assert_eq!(world.market.account(OPERATOR).balance, before + fee);
    assert_eq!(world.market.batch(kestrel(0)), None);
}

#[test]
fn abandoning_shields_neither_a_forgery_nor_an_earlier_expiry() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let stalled = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    world.join(BEN, 1);
    world.wait(stalled.time_allowed);
    assert!(world.market.expiry(stalled.lease).is_some_and(|at| at <= world.market.lease_time()));
    let forged = world.take(BEN);

    world.abandon(0).unwrap();
    world.forge(&forged).unwrap();
    world.wait(LONG_PAST_EXPIRY);

    assert!(matches!(world.outcome(&stalled), Some(LeaseOutcome::Expired { .. })));
    assert!(matches!(world.outcome(&forged), Some(LeaseOutcome::Forged { .. })));
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
}

#[test]
fn of_finality_and_abandoning_the_first_in_the_log_wins() {
    let race = |abandons_first| {
        let mut world = World::new(Policy::Timeout, 0);
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        let root = world.take(ADA);
        if abandons_first {
            world.abandon(0).unwrap();
        }
        world.deliver(&root).unwrap();
        assert_eq!(world.market.prover(ADA).unwrap().tally.rewards, root.reward);
        (refused(world.abandon(0)), world.story())
    };
    assert_eq!(race(true), (RefusalCode::NothingToAbandon, vec![(Admitted, 0), (Abandoned, 0)]));
    assert_eq!(race(false), (RefusalCode::AlreadyFinal, vec![(Admitted, 0), (Final, 0)]));
}

#[test]
fn nothing_from_an_earlier_epoch_touches_the_new_batch() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    let first = world.submit(kestrel(0));
    let old = world.take(ADA);
    let never_sent = world.submission(kestrel(1), "delayed");
    world.abandon(0).unwrap();
    assert_eq!(world.submit(kestrel(0)), first, "a repeat gets its first answer");
    world.submit(in_epoch(1, 0)).unwrap();

    let replayed = Command::Abandon(signed(OPERATOR, request(0, 0)));
    assert_eq!(refused(world.apply(replayed)), RefusalCode::Forgotten);
    assert_eq!(refused(world.apply(Command::Submit(never_sent))), RefusalCode::Forgotten);
    world.deliver(&old).unwrap();
    assert_eq!(world.story(), [(Admitted, 0), (Abandoned, 0), (Admitted, 0)]);

    let new = world.take(ADA);
    let mut old_verdicts = world.delivery(&new, true);
    old_verdicts.finding.task = old.task.digest();
    assert_eq!(refused(world.apply(Command::Deliver(old_verdicts))), RefusalCode::VerdictMismatch);
    world.deliver(&new).unwrap();
    assert_eq!(world.story()[3..], [(Final, 0)]);
}

#[test]
fn only_the_operator_abandons() {
    let mut world = World::new(Policy::Timeout, 0);
    world.submit(kestrel(0)).unwrap();
    let mut attempt = |account, signer, epoch| {
        let signed = Signed { signer, ..signed(account, request(0, epoch)) };
        refused(world.apply(Command::Abandon(signed)))
    };
    assert_eq!(attempt(ADA, ADA, 0), RefusalCode::NotYourRollup);
    assert_eq!(attempt(OPERATOR, COORDINATORS[0], 0), RefusalCode::NotAuthorized);
    assert_eq!(attempt(OPERATOR, OPERATOR, 1), RefusalCode::WrongEpoch);
    assert_eq!(refused(world.submit(in_epoch(1, 1))), RefusalCode::WrongEpoch);
}

#[test]
fn a_batch_rewinds_only_to_a_final_state_and_takes_the_next_number() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    let [first, second] = [0, 1].map(|number| admission(world.submit(kestrel(number))));
    assert_eq!(refused(world.submit_from(Some(0), first.end)), RefusalCode::BadRewind);
    assert_eq!(refused(world.submit_from(None, first.end)), RefusalCode::BadRewind);
    world.prove_everything(ADA);

    let rewound = admission(world.submit_from(Some(0), first.end));
    assert_eq!((rewound.batch, rewound.start), (kestrel(2), first.end));
    assert_eq!(rewound.rewind, Some(Rewind { after: Some(Sequence(0)), state: first.end }));

    world.abandon(2).unwrap();
    assert_eq!(world.kestrel().state, second.end, "the rewind went with its batch");
    assert_eq!(admission(world.submit_from(Some(1), second.end)).rewind, None, "it skips nothing");
    assert!(admission(world.submit_from(None, State(Digest::ZERO))).rewind.is_some());
}

#[test]
fn a_rollup_knows_the_undone_rewind_until_its_next_batch() {
    let mut world = World::new(Policy::Timeout, 0);
    admission(world.submit(kestrel(0)));
    let rewind = admission(world.submit_from(None, State(Digest::ZERO))).rewind;
    admission(world.submit(kestrel(2)));
    assert_eq!(world.kestrel().undone, None);
    for (from, rewind) in [(2, None), (1, rewind), (0, rewind)] {
        world.abandon(from).unwrap();
        assert_eq!(world.kestrel().undone, Some(Undone { rewind }));
    }
    assert_eq!(admission(world.submit_on(State(Digest::ZERO))).batch, in_epoch(3, 0));
    assert_eq!(world.kestrel().undone, Some(Undone { rewind: None }));
}

#[test]
fn a_batch_is_admitted_only_on_the_start_that_it_expects() {
    let mut world = World::new(Policy::Timeout, 0);
    let first = admission(world.submit(kestrel(0)));
    let mut submit = |start| {
        let mut submission = world.submission(kestrel(1), "second");
        submission.signed.request.start = start;
        world.apply(Command::Submit(submission))
    };
    let wrong = Refusal::WrongStart { expected: first.start, actual: first.end };
    assert_eq!(submit(Some(first.start)), Err(wrong));

    let second = admission(submit(Some(first.end)));
    assert_eq!([Some(first.end), None].map(|start| admission(submit(start))), [second; 2]);
    assert_eq!(refused(submit(Some(first.start))), RefusalCode::BatchConflict);
}

#[test]
fn after_an_undone_rewind_no_batch_is_admitted_until_it_names_its_fork() {
    for (stays, later_batches) in [(true, 0), (false, 0), (true, 1), (false, 1)] {
        let mut world = World::new(Policy::Timeout, 0);
        world.join(ADA, 1);
        let orphan = admission(world.submit(kestrel(0)));
        world.prove_everything(ADA);
        admission(world.submit_from(None, orphan.start));
        (0..later_batches).for_each(|_| _ = admission(world.submit(kestrel(2))));
        (1..=1 + later_batches).rev().for_each(|from| _ = world.abandon(from).unwrap());

        let answer = world.submit(world.kestrel().next_batch());
        assert_eq!(<&str>::from(refused(answer)), "start_needed");
        match stays {
            true => admission(world.submit_on(orphan.end)),
            false => admission(world.submit_from(None, orphan.start)),
        };
        admission(world.submit(world.kestrel().next_batch()));
    }
}

#[test]
fn a_rollup_knows_when_its_last_late_batch_became_final() {
    let mut world = World::new(Policy::Timeout, 0);
    world.submit(kestrel(0)).unwrap();
    world.wait(world.kestrel().registration.window + Span::seconds(1));
    assert_eq!(world.kestrel().on_time_since, Some(Timestamp(0)));
    world.join(ADA, 1);
    let before = world.market.now();
    world.prove_everything(ADA);
    let since = world.kestrel().on_time_since.unwrap();
    assert!((before..=world.market.now()).contains(&since));

    world.wait(Span::seconds(1));
    world.submit(kestrel(1)).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.kestrel().on_time_since, Some(since));
}
