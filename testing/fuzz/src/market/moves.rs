//! What clients and coordinators may do next, honestly or not.

use coppice_market::*;
use coppice_proof::{
    Address, Declaration, Depth, Digest, Epoch, Position, Profile, ProofId, Sequence, Settings,
    State, Tree, Work,
};

use super::clients::{Clients, signed};
use super::genesis::{ACCOUNTS, account};
use super::mischief::{anyone, impersonate, tamper};
use super::programs::plans;
use super::referee::data_of;
use super::spans::inputs_to_object_to;
use crate::dice::Dice;

/// The first so many moves are long stories, which get far only in a market that still works.
pub(super) const STORIES: u8 = 3;

/// A move that is listed twice is twice as likely.
const MOVES: &[fn(&mut Clients, &mut Dice)] = &[
    Clients::change_a_career,
    Clients::suspend_and_resume,
    Clients::fail_a_job,
    Clients::wait,
    Clients::wait,
    Clients::jump,
    Clients::fall_behind,
    Clients::misread_a_clock,
    Clients::hire,
    Clients::announce,
    Clients::set_conditions,
    Clients::work,
    Clients::give_an_order,
    Clients::give_an_order,
    Clients::register,
    Clients::submit,
    Clients::submit,
    Clients::change_terms,
    Clients::hand_over_a_rollup,
    Clients::upload_most,
    Clients::abandon,
    Clients::abandon_too_early,
    |clients, dice| clients.referee.resend_a_void_abandon(dice),
    Clients::claim_one,
    Clients::claim_most,
    Clients::claim_most,
    Clients::deliver_one,
    Clients::deliver_one,
    Clients::prove_most,
    Clients::prove_most,
    Clients::testify_to_custody,
    Clients::give_back_one,
    Clients::hint,
    Clients::report_on_checkers,
    Clients::consent_to_a_change,
    Clients::consent_to_an_amendment,
    Clients::report_readiness,
    |clients, dice| clients.referee.replay(dice),
    |clients, _| clients.referee.take_a_snapshot(),
];

impl Clients {
    pub(super) fn open_for_business(&mut self, dice: &mut Dice) {
        self.tick(Span::seconds(1_800_000_000));
        self.register(dice);
        for number in 0..dice.pick(&[2, 1, 4, 8, ACCOUNTS]) {
            let slots = if number % 3 == 2 { 4 } else { 1 };
            self.join(account(number), self.market().rules().minimum_stake.scaled(3, 1), slots);
        }
        self.submit(dice);
    }

    pub(super) fn make_a_move(&mut self, dice: &mut Dice) {
        dice.pick(MOVES)(self, dice);
    }

    fn wait(&mut self, dice: &mut Dice) {
        let step = Span(dice.pick(&[1_000, 1_000, 100, 1]));
        (0..dice.pick(&[1, 2, 3, 12, 30])).for_each(|_| self.tick(step));
    }

    fn fall_behind(&mut self, dice: &mut Dice) {
        let cleared_until = LeaseTime(dice.edge());
        let workload = Workload {
            bytes_per_second: None,
            cleared_until,
            journal_loss: None,
            synced: 0,
            generation: 0,
            checks_per_second: dice.edge() as u32,
            delay: Span(dice.edge()),
            space: [Space::Ample, Space::Ample, Space::Short, Space::Full]
                [cleared_until.0 as usize % 4],
        };
        (0..dice.pick(&[1, 3, 30])).for_each(|_| self.tick_under(workload, Span::seconds(1)));
    }

    fn jump(&mut self, dice: &mut Dice) {
        let usual = dice.pick(&[130_000, 5_000]);
        match dice.one_in(4) {
            true => self.set_clocks(Timestamp(self.market().now().0.saturating_sub(usual))),
            false => self.tick(Span(dice.or_edge(usual, 8))),
        }
    }

    fn misread_a_clock(&mut self, dice: &mut Dice) {
        let coordinator = dice.pick(&[self.coordinators(), vec![account(0)]].concat());
        let time = Timestamp(dice.or_edge(self.market().now().0, 4));
        let mut reading = self.reading(coordinator, time);
        reading.monotonic = MonotonicTime(dice.or_edge(reading.monotonic.0, 4));
        reading.boot = BootId(dice.below(2) as u64);
        let losses = [None, Some(JournalLoss::Possible), Some(JournalLoss::Certain)];
        reading.workload.journal_loss = losses[reading.serial as usize % losses.len()];
        reading.serial = dice.or_edge(reading.serial, 8);
        self.referee.apply(Command::Reading(reading));
    }

    fn hire(&mut self, dice: &mut Dice) {
        let stake = self.market().rules().minimum_stake.scaled(dice.pick(&[1, 2, 100]), 1);
        self.join(anyone(dice), stake, dice.pick(&[1, 2, 8]));
    }

    fn announce(&mut self, dice: &mut Dice) {
        let (prover, slots) = (anyone(dice), dice.or_edge(2, 2) as u32);
        let mut announcement = self.announcement(prover, slots);
        if dice.one_in(2) {
            announcement.machine = dice.pick(&["north", "south", "east"]).parse().ok();
            announcement.instance = dice.pick(&[0, 1, 2]);
        }
        announcement.serial = dice.or_edge(announcement.serial, 16);
        if dice.one_in(3) {
            announcement.systems = (0..dice.below(4)).map(|_| dice.pick(&self.systems())).collect();
        }
        let announcement = self.limit(signed(prover, announcement), dice);
        self.referee.apply(Command::Announce(impersonate(announcement, dice)));
    }

    fn give_an_order(&mut self, dice: &mut Dice) {
        let owner = anyone(dice);
        let AccountView { balance, stake, bonded, unbonding, .. } = self.market().account(owner);
        let mut about = |all: Amount| {
            let usual = dice.pick(&[all.0, all.0 / 2, all.0.saturating_add(1)]);
            Amount(dice.or_edge(usual, 8))
        };
        let (spend, free, unbonded) = (about(balance), about(stake - bonded), about(unbonding));
        let instruction = match dice.below(10) {
            8 => Instruction::AddHotKey(anyone(dice)),
            9 => Instruction::RevokeHotKey(anyone(dice)),
            0 => Instruction::Faucet,
            1 => Instruction::Transfer { to: anyone(dice), amount: spend },
            2 => Instruction::Stake(spend),
            3 => Instruction::Unbond(free),
            4 => Instruction::Unbond(stake),
            5 | 6 => Instruction::Withdraw(unbonded),
            _ => Instruction::Authorize(dice.one_in(2).then(|| anyone(dice))),
        };
        let mut order = self.order(owner, instruction).request;
        order.nonce = dice.or_edge(order.nonce, 16);
        let order = self.limit(signed(owner, order), dice);
        self.referee.apply(Command::Order(impersonate(order, dice)));
    }

    fn register(&mut self, dice: &mut Dice) {
        let levels = if dice.one_in(256) { 8 } else { dice.pick(&[1, 0, 2, 3]) };
        let depth = Depth::new(levels).expect("a valid depth");
        let window = dice.pick(&[60_000, 1, 5_000, 2_592_000_000]);
        let program = dice.one_in(3).then(|| Blob::of(b"a program"));
        let registration = Registration {
            name: dice.pick(&["kestrel", "heron", "wren"]).parse().expect("a valid name"),
            profile: Profile {
                system: dice.pick(&self.systems()),
                depth,
                settings: program
                    .and_then(|it| Settings::with_program(it, &[]).ok())
                    .unwrap_or_default(),
            },
            start: State(Digest::ZERO),
            window: Span(dice.or_edge(window, 16)),
            backlog_limit: dice.or_edge(3, 16).min(4) as u32,
            thrifty: false,
        };
        let (name, operator) = (registration.name, anyone(dice));
        self.order_with_votes(operator, Instruction::Register(registration), dice);
        if let Some(blob) = program {
            let signed = signed(operator, Upload { target: UploadTarget::Program(name), blob });
            self.referee.apply(Command::Upload(Vetted {
                signed,
                finding: (),
                verdicts: self.verdicts(),
            }));
        }
    }

    pub(super) fn order_with_votes(&mut self, owner: Address, order: Instruction, dice: &mut Dice) {
        let profile = self.market().profile_set_by(&order).expect("the order sets a profile");
        let order = self.order(owner, order);
        let declaration = dice.one_in(2).then(|| Declaration {
            proof_bytes: dice.or_edge(100_000, 8),
            max_proof_bytes: dice.or_edge(200_000, 8),
            check_micros: dice.or_edge(10_000, 8),
        });
        let vote = |coordinator| DeclarationVote {
            coordinator,
            order: order.digest,
            profile: profile.clone(),
            declaration,
        };
        let members = self.referee.market.membership().quorum().members().into_iter();
        let votes = members.filter(|_| !dice.one_in(16)).map(vote).collect();
        self.referee.apply(Command::Declared(order, votes));
    }

    fn submit(&mut self, dice: &mut Dice) {
        let Some(rollup) = dice.recall(&self.market().rollups().collect::<Vec<_>>()) else {
            return;
        };
        let works = [(); 2].map(|()| {
            let usual = dice.pick(&[1_000, 50, 4_000]);
            Work(dice.or_edge(usual, 8))
        });
        let mut vetted = self.submission(rollup, works);
        let (submission, manifest) = (&mut vetted.signed.request, &mut vetted.finding.manifest);
        match dice.below(32) {
            6 | 7 => submission.label = "blocks 1-9".parse().ok(),
            8..=11 => submission.start = None,
            12..=14 => submission.max_fee = Some(Amount(1 << (8 + dice.below(12)))),
            15..=18 => {
                let leaves = if dice.one_in(256) { 1_000 } else { 1 + dice.below(11) as u16 };
                let tree = Tree::new(leaves).expect("a valid tree");
                manifest.leaves.resize(leaves.into(), manifest.leaves[0]);
                (submission.tree, vetted.finding.profile.depth) = (Some(tree), tree.depth());
            }
            19 => submission.start = Some(manifest.start),
            20 => submission.start = Some(State(Digest::ZERO)),
            21 | 22 => {
                let after = (!dice.one_in(4)).then(|| Sequence(dice.below(4) as u64));
                manifest.start = State(Digest::ZERO);
                submission.rewind = Some(Rewind { after, state: manifest.start });
            }
            23 => submission.batch.epoch = Epoch(dice.edge() as u32),
            24 | 25 => submission.sealed_at = Timestamp(dice.edge()),
            26 => submission.batch.sequence = Sequence(dice.edge()),
            27 => submission.data.size = dice.edge(),
            28 => manifest.leaves.truncate(dice.below(4)),
            29 => manifest.start = State(submission.data.digest),
            30 => manifest.transaction_count = dice.edge() as u32,
            31 => vetted.signed.account = anyone(dice),
            _ => {}
        }
        if dice.one_in(6) {
            vetted.finding.plans = plans(vetted.finding.manifest.leaves.len(), dice);
        }
        vetted.signed = self.limit(vetted.signed, dice);
        self.referee.apply(Command::Submit(tamper(vetted, dice)));
    }

    /// Mostly from an open batch. Sometimes finality has come first, or the batch has yet to come.
    fn abandon(&mut self, dice: &mut Dice) {
        let Some(rollup) = dice.recall(&self.market().rollups().collect::<Vec<_>>()) else {
            return;
        };
        let (oldest, next) = (rollup.next_final.0, rollup.next_sequence.0);
        let from =
            dice.pick(&[oldest, oldest + 1, next.saturating_sub(1), oldest.saturating_sub(1)]);
        let (name, from) = (rollup.registration.name, Sequence(dice.or_edge(from, 16)));
        let data = data_of(self.market(), name, from);
        let abandon = Abandon {
            rollup: name,
            from,
            epoch: Epoch(dice.or_edge(rollup.epoch.0.into(), 16) as u32),
            data: dice.pick(&[None, None, data, data, Some(Digest::ZERO)]),
        };
        let account = if dice.one_in(16) { anyone(dice) } else { rollup.operator };
        let abandon = impersonate(self.limit(signed(account, abandon), dice), dice);
        // A liar may try to make any abandon void.
        if dice.one_in(4) {
            self.referee.apply(Command::VoidAbandon(abandon.clone()));
        }
        self.referee.apply(Command::Abandon(abandon));
    }

    /// Sometimes more of them than a rollup remembers.
    fn abandon_too_early(&mut self, dice: &mut Dice) {
        let Some(rollup) = dice.recall(&self.market().rollups().collect::<Vec<_>>()) else {
            return;
        };
        let next = rollup.next_batch();
        let epoch = Epoch(next.epoch.0 + dice.pick(&[0, 0, 1]));
        for ahead in 0..dice.pick(&[1, 1, 2, 20]) {
            let from = Sequence(next.sequence.0 + ahead);
            let abandon = Abandon { rollup: next.rollup, from, epoch, data: None };
            self.referee.apply(Command::VoidAbandon(signed(rollup.operator, abandon)));
        }
    }

    /// Now and then a request has an expiry, which is near.
    pub(super) fn limit<T>(&self, signed: Signed<T>, dice: &mut Dice) -> Signed<T> {
        let now = self.market().lease_time();
        let expiry = |dice: &mut Dice| now + Span(dice.pick(&[1, 0, 3_000]));
        Signed { expires_at: dice.one_in(4).then(|| expiry(dice)), ..signed }
    }

    /// An offer that was made at some time, or one that is nearly such.
    fn any_offer(&self, dice: &mut Dice) -> Option<Assignment> {
        let mut offer = dice.recall(&self.referee.stories.offers)?;
        match dice.below(64) {
            60 => offer.lease.attempt = u32::MAX,
            61 => {
                offer.lease.job.position = Position { level: dice.byte().max(9), index: u16::MAX }
            }
            62 => offer.lease.job.batch.sequence = Sequence(u64::MAX),
            58 => offer.lease.job.batch.epoch = Epoch(dice.below(3) as u32),
            59 => offer.bond = Amount::ZERO,
            63 => offer.task.prover = anyone(dice),
            _ => {}
        }
        Some(offer)
    }

    fn claim_one(&mut self, dice: &mut Dice) {
        let Some(offer) = self.any_offer(dice) else { return };
        // No die is spent on this, so the inputs that have been found tell the same stories.
        if offer.offered_at.0 % 4 == 1 {
            let renewal = Claim { is_renewal: true, ..Claim::from(&offer) };
            self.referee.apply(Command::Claim(signed(offer.prover(), renewal)));
        }
        let extra_time = dice.one_in(4).then(|| Span(dice.or_edge(20_000, 8)));
        let claim = signed(offer.prover(), Claim { extra_time, ..Claim::from(&offer) });
        self.referee.apply(Command::Claim(impersonate(claim, dice)));
    }

    fn deliver_one(&mut self, dice: &mut Dice) {
        let Some(lease) = self.any_offer(dice) else { return };
        let mut vetted = self.delivery(&lease, !dice.one_in(3));
        match dice.below(32) {
            28 => vetted.signed.request.children = None,
            29 => vetted.signed.request.children = Some([ProofId(Digest::ZERO); 2]),
            30 => vetted.signed.request.proof.size = dice.edge(),
            31 => vetted.finding.task = Digest::ZERO,
            _ => {}
        }
        self.referee.apply(Command::Deliver(tamper(vetted, dice)));
    }

    fn give_back_one(&mut self, dice: &mut Dice) {
        let Some(offer) = self.any_offer(dice) else { return };
        let Claim { lease, terms, .. } = Claim::from(&offer);
        let cause =
            dice.pick(&[FailureCause::Other, FailureCause::OutOfMemory, FailureCause::OutOfTime]);
        let reason = FailureReason::new("it fails");
        let objection = inputs_to_object_to(&offer)
            .filter(|_| dice.one_in(2))
            .map(|(leaf, input_digest)| Objection { input_digest, reason, leaf });
        let cause = if dice.one_in(4) { FailureCause::InvalidInput } else { cause };
        let report = signed(offer.prover(), GiveBack { lease, terms, cause, objection });
        let report = impersonate(report, dice);
        self.referee.apply(match dice.one_in(2) {
            true => Command::VotedGiveBack(report, Vec::new()),
            false => Command::GiveBack(report),
        });
    }

    /// For a while everybody gives one job back, early or late, which may fill a panel.
    fn fail_a_job(&mut self, dice: &mut Dice) {
        let Some(Assignment { lease, .. }) = dice.recall(&self.assignments()) else { return };
        let (pause, cause) = dice.pick(&[
            (Span(1), FailureCause::Other),
            (Span(400), FailureCause::Other),
            (Span(1_000), FailureCause::Other),
            (Span(400), FailureCause::OutOfTime),
            (Span(5_000), FailureCause::OutOfTime),
        ]);
        for _ in 0..dice.pick(&[1, 3, 12]) {
            let mut offers = self.assignments();
            offers.retain(|offer| offer.lease.job == lease.job);
            offers.iter().for_each(|offer| self.claim(offer));
            self.tick(pause);
            for offer in offers {
                let report = GiveBack { lease: offer.lease, terms: None, cause, objection: None };
                self.referee.apply(Command::GiveBack(signed(offer.prover(), report)));
            }
        }
    }

    fn most_assignments(&self, dice: &mut Dice) -> Vec<Assignment> {
        let skipped = dice.byte() & dice.byte();
        let numbered = self.assignments().into_iter().zip(0..32);
        numbered.filter(|(_, place)| skipped >> (place % 8) & 1 == 0).map(|pair| pair.0).collect()
    }

    fn claim_most(&mut self, dice: &mut Dice) {
        let offers = self.most_assignments(dice);
        offers.iter().for_each(|offer| self.claim(offer));
        offers.iter().take(1).for_each(|offer| self.reach_for_the_bond(offer.prover()));
    }

    /// Asks for a little more than is free. Few of the random orders are a bonded prover's.
    fn reach_for_the_bond(&mut self, prover: Address) {
        let AccountView { stake, bonded, .. } = self.market().account(prover);
        let too_much = Amount((stake - bonded).0.saturating_add(1));
        self.referee.apply(Command::Order(self.order(prover, Instruction::Unbond(too_much))));
    }

    fn prove_most(&mut self, dice: &mut Dice) {
        self.most_assignments(dice).iter().for_each(|lease| self.prove(lease));
    }

    fn hint(&mut self, dice: &mut Dice) {
        let offers = Vec::from_iter((0..3).filter_map(|_| self.any_offer(dice)));
        offers.iter().take(1).for_each(|offer| self.give_arrivals(offer));
        let leases = offers.iter().map(|offer| offer.lease).collect();
        let coordinator =
            if dice.one_in(16) { account(0) } else { dice.pick(&self.coordinators()) };
        self.referee.apply(Command::Hint(Hint { coordinator, leases }));
    }

    fn report_on_checkers(&mut self, dice: &mut Dice) {
        let abstain = |lease| Abstention { lease, proof: Digest::ZERO };
        let leases = (0..3).filter_map(|_| Some(self.any_offer(dice)?.lease));
        let abstentions: Vec<_> = leases.map(abstain).collect();
        let rate = dice.or_edge(1_000, 8) as u32;
        let (rates, signed_at) =
            (vec![(dice.pick(&self.systems()), rate)], self.market().lease_time());
        for coordinator in self.coordinators().into_iter().skip(dice.below(3)) {
            let (rates, abstentions) = (rates.clone(), abstentions.clone());
            let checkup =
                Checkup { coordinator, signed_at, rates, abstentions, missing_inputs: Vec::new() };
            self.referee.apply(Command::Checkup(checkup));
        }
    }

    /// Some coordinators give or withdraw receipts for a request. The time chooses, so that no die is spent.
    fn give_arrivals(&mut self, offer: &Assignment) {
        let (lease, prover, signed_at) = (offer.lease, offer.prover(), self.market().lease_time());
        let choice = Digest::of_value("receipt", &(lease, signed_at)).as_bytes().map(usize::from);
        let kind = [RequestKind::Delivery, RequestKind::GiveBack][choice[0] % 2];
        let signer = [prover, prover, account(choice[1] % ACCOUNTS)][choice[2] % 3];
        let digest = Digest::of_value("request", &(lease, kind, signer));
        let request = LeaseRequest { lease, kind, digest, account: prover, signer };
        let receipt = Arrival { request, received_at: (choice[4] >= 48).then_some(signed_at) };
        for coordinator in self.coordinators().into_iter().skip(choice[3] % 3) {
            let batch = ArrivalBatch { coordinator, signed_at, arrivals: vec![receipt] };
            self.referee.apply(Command::Arrivals(batch));
        }
    }
}
