//! A rollup's operator, which seals, submits and abandons, and its reader, which checks each final proof.

use std::collections::VecDeque;
use std::time::Duration;

use coppice_market::{
    Abandon, AbandonReceipt, Admission, Amount, BatchChange, BatchFinding, Blob, Command,
    Instruction, Preview, ProvedBatch, Receipt, Refusal, Registration, RollupEvent, Rules, Signed,
    Submission, Upload, UploadTarget, Vetted, is_long,
};
use coppice_proof::{
    Address, BatchId, Digest, JobId, Manifest, Position, Sequence, StandIn, StandInSettings, State,
    Tree,
};
use rustc_hash::FxHashSet;

use super::coordinators::signed;
use super::hosts::{Client, Line};
use super::witnesses::Witnesses;
use super::{Happening, TIMELINE, World, address, proofs};
use crate::cast::{self, Outbox, Rollup, Seed};
use crate::history::{Fact, Submitted};

/// A transaction's mean size, with its length in front.
const TRANSACTION_BYTES: u64 = 154;
/// The least step of the market's time for which a batch is held back.
const LEAST_STEP: coppice_market::Span = coppice_market::Span::seconds(5);
/// How long a batch waits for that step, and how often it looks.
const STEP_PATIENCE: Duration = Duration::from_secs(3);
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) type Answer = Box<Result<Admission, Refusal>>;

pub(super) struct SimulatedRollup {
    pub(super) account: Address,
    pub(super) settings: StandInSettings,
    pub(super) witnesses: Witnesses,
    rollup: Rollup,
    registration: Registration,
    outbox: Outbox,
    /// When the pending submission was first sent, if it has been.
    sent: Option<Duration>,
    /// The seal-to-final time that it was quoted then.
    quoted: Option<Duration>,
    /// Since when a gateway has held it back.
    held_since: Option<Duration>,
    /// The latest admission, as a gateway would find it in history.
    admitted: Option<Admission>,
    /// The abandon that has been sent and not answered, with its receipt once it has been applied.
    abandoning: Option<(Abandon, Option<AbandonReceipt>)>,
    poisoned_leaves: FxHashSet<JobId>,
    /// The events that the reader has yet to get, and the results of its checks to come.
    unread: VecDeque<RollupEvent>,
    checks: VecDeque<Result<Digest, String>>,
    /// The state after the last batch that was checked.
    checked_state: State,
    proofs_collected: u64,
}

impl SimulatedRollup {
    pub(super) fn new(seed: Seed, number: u64, rollup: &Rollup) -> Self {
        let registration = rollup.registration(TIMELINE.speedup, 0);
        Self {
            account: address(seed, "operator", number),
            settings: rollup.settings(),
            witnesses: Witnesses::default(),
            rollup: rollup.clone(),
            outbox: Outbox::new(rollup, BatchId::new(rollup.name, Sequence(0))),
            abandoning: None,
            poisoned_leaves: FxHashSet::default(),
            sent: None,
            quoted: None,
            held_since: None,
            admitted: None,
            unread: VecDeque::new(),
            checks: VecDeque::new(),
            checked_state: registration.start,
            registration,
            proofs_collected: 0,
        }
    }

    /// Enough to register, and to pay for every batch.
    pub(super) fn funds(&self, rules: &Rules) -> Amount {
        let (profile, bytes) = (&self.registration.profile, self.batch_bytes());
        let sequences = (0..).map(Sequence).zip(self.rollup.seals());
        let costs =
            sequences.map(|(sequence, _)| self.rollup.funds_for(rules, profile, sequence, bytes));
        // Each poisoned batch can have a whole backlog submitted again.
        let group = &self.rollup.group;
        let copies = if group.poison > 0.0 { 1 + u64::from(group.backlog_limit) } else { 1 };
        rules.registration_fee + costs.sum::<Amount>().scaled(copies, 1)
    }

    pub(super) fn is_drained(&mut self) -> bool {
        self.outbox.pending().is_none()
            && self.abandoning.is_none()
            && self.proofs_collected >= self.outbox.batches_kept()
    }

    pub(super) fn has_admitted(&self, batch: BatchId) -> bool {
        self.admitted.is_some_and(|it| it.batch == batch)
    }

    pub(super) fn is_poisoned(&self, job: JobId) -> bool {
        self.poisoned_leaves.contains(&job)
    }

    pub(super) fn batch_bytes(&self) -> u64 {
        u64::from(self.rollup.group.transactions) * TRANSACTION_BYTES
    }

    pub(super) fn tree(&self, sequence: Sequence) -> Tree {
        self.rollup.tree(sequence)
    }

    /// Whether its final proof is its root's proof.
    pub(super) fn is_recursive(&self) -> bool {
        self.registration.profile.system == StandIn::recursive_name()
    }

    /// The size of the proof of the job at `position`.
    pub(super) fn proof_bytes(&self, position: Position) -> u64 {
        let carried =
            StandIn::most_carried_bytes(1 << position.level) * u64::from(self.is_recursive());
        carried.max(self.settings.proof_length() as u64)
    }

    fn data(&self, batch: BatchId) -> Blob {
        let digest = Digest::of_value("transactions", &(self.account, batch));
        Blob { digest, size: self.batch_bytes() }
    }

    fn describe(&self, batch: BatchId, start: State) -> Manifest {
        let (leaf_work, count) =
            (self.rollup.leaf_work(batch.sequence), self.rollup.group.transactions);
        proofs::describe(
            &leaf_work,
            self.settings.merge_work,
            start,
            self.data(batch).digest,
            count,
        )
    }

    fn pending(&mut self) -> (cast::Submission, Submission) {
        let pending = self.outbox.pending().expect("only a sealed batch is sent");
        let batch = pending.batch;
        let (data, sealed_at) = (self.data(batch), TIMELINE.timestamp(pending.sealed));
        let tree = self.rollup.chosen_tree(batch.sequence);
        (
            pending,
            Submission {
                batch,
                data,
                sealed_at,
                rewind: None,
                start: None,
                tree,
                max_fee: None,
                label: None,
            },
        )
    }
}

impl World<'_> {
    pub(super) fn rollup_of(&self, job: JobId) -> &SimulatedRollup {
        &self.rollups[self.rollup_numbers[&job.batch.rollup]]
    }

    pub(super) fn register(&mut self, number: usize) {
        let SimulatedRollup { account, registration, .. } = &self.rollups[number];
        let (account, target) = (*account, UploadTarget::Program(registration.name));
        let program = registration.profile.settings.program();
        // A rollup that the rules turn away has every batch refused.
        self.order(account, Instruction::Register(registration.clone()));
        if let Some(blob) = program {
            self.commit_upload(account, Upload { target, blob });
        }
        self.dial(Client::Rollup(number), Duration::ZERO);
        self.await_seal(number);
    }

    fn await_seal(&mut self, rollup: usize) {
        let outbox = &mut self.rollups[rollup].outbox;
        let abandon = outbox.pending_abandon().map(|_| self.now);
        if let Some(moment) = abandon.or(outbox.pending().map(|pending| pending.sealed)) {
            self.agenda.add(moment.max(self.now), Happening::Operates(rollup));
        }
    }

    /// Sends the abandon or the batch whose time has come, unless a request is still unanswered.
    pub(super) fn operate(&mut self, rollup: usize) {
        let SimulatedRollup { outbox, sent, abandoning, .. } = &mut self.rollups[rollup];
        if sent.is_some() || abandoning.is_some() {
            return;
        }
        if let Some(request @ Abandon { rollup: name, from, epoch, .. }) = outbox.pending_abandon()
        {
            *abandoning = Some((request, None));
            self.observe(Fact::Abandoning {
                from: BatchId { rollup: name, sequence: from, epoch },
            });
        } else if outbox.pending().is_some_and(|pending| pending.sealed <= self.now) {
            *sent = Some(self.now);
            self.rollups[rollup].quoted = self.ask_for_quote(rollup);
        }
        if let Some(line) = self.connections.line(Client::Rollup(rollup)) {
            self.send_unanswered(line);
        }
    }

    /// The question takes no time, and goes unanswered while the operator has no connection.
    fn ask_for_quote(&mut self, number: usize) -> Option<Duration> {
        self.connections.line(Client::Rollup(number))?;
        let rollup = &mut self.rollups[number];
        let (pending, Submission { batch, data, sealed_at, .. }) = rollup.pending();
        let query = rollup.rollup.quote_query(batch.sequence, data.size, sealed_at);
        TIMELINE.quoted(&self.market.quote(&query).ok()?, self.now - pending.sealed)
    }

    fn send_unanswered(&mut self, line: Line) {
        let SimulatedRollup { sent, abandoning, .. } = self.rollups[line.client.number()];
        if abandoning.is_some() {
            // The SDK reads the rollup before it signs.
            let delay =
                (0..3).map(|_| self.hop(line)).sum::<Duration>() + self.ordering(line.gateway);
            self.after(delay, Happening::Abandon(line));
        } else if sent.is_some() {
            self.submit(line);
        }
    }

    pub(super) fn commit_abandon(&mut self, line: Line) {
        let number = line.client.number();
        let SimulatedRollup { account, abandoning, .. } = self.rollups[number];
        let (request, known) = abandoning.expect("only what was sent is committed");
        let answer = match (self.apply(Command::Abandon(signed(account, 0, request))), known) {
            (Ok(Receipt::Abandoned(receipt)), _) | (Err(Refusal::Forgotten), Some(receipt)) => {
                self.rollups[number].abandoning = Some((request, Some(receipt)));
                Ok(receipt)
            }
            (answer, _) => Err(answer.expect_err("an abandon has only one kind of receipt")),
        };
        let way_back = self.way_back(line);
        self.after(way_back, Happening::AbandonAnswer(line, Box::new(answer)));
    }

    pub(super) fn hear_of_abandon(
        &mut self,
        number: usize,
        answer: Result<AbandonReceipt, Refusal>,
    ) {
        let rollup = &mut self.rollups[number];
        let (request, _) = rollup.abandoning.take().expect("only what was sent is answered");
        rollup.outbox.abandon_answered(request, answer.as_ref().ok(), self.now);
        let from = BatchId { rollup: request.rollup, sequence: request.from, epoch: request.epoch };
        self.observe(Fact::Abandoned { from, answer: Box::new(answer.map_err(code)) });
        self.last_progress = self.last_progress.max(self.now);
        self.await_seal(number);
    }

    /// On a new connection, the reader resumes from its cursor and the operator sends again.
    pub(super) fn resume_rollup(&mut self, line: Line) {
        self.read(line.client.number(), u64::MAX);
        self.resume_witnesses(line);
        self.send_unanswered(line);
    }

    fn submit(&mut self, line: Line) {
        let bytes = self.rollups[line.client.number()].batch_bytes();
        let storing = self.storing(line, bytes, self.copies(true));
        let delay = self.transfer(line.up(), bytes) + storing + self.ordering(line.gateway);
        self.after(delay, Happening::Submission(line));

        let number = line.client.number();
        let batch = self.rollups[number].pending().0.batch;
        if self.has_early_witnesses(number)
            && self.rollups[number].witnesses.ahead_of.replace(batch).is_none()
        {
            self.upload_witnesses(number, batch);
        }
    }

    pub(super) fn commit_submission(&mut self, line: Line) {
        let (pending, submission) = self.rollups[line.client.number()].pending();
        // Coordinators hold a batch back while the time is about to step.
        let gateway_time = self.wall_clock(line.gateway, self.now);
        let (now, sealed_at) = (self.market.now(), submission.sealed_at);
        let expects_step = gateway_time.distance(now) > LEAST_STEP
            && sealed_at.distance(gateway_time) < sealed_at.distance(now);
        let rollup = &mut self.rollups[line.client.number()];
        if expects_step && self.now < *rollup.held_since.get_or_insert(self.now) + STEP_PATIENCE {
            return self.after(STEP_POLL_INTERVAL, Happening::Submission(line));
        }
        rollup.held_since = None;
        let (tree, transactions) =
            (rollup.rollup.tree(pending.batch.sequence), rollup.rollup.group.transactions);
        rollup.poisoned_leaves.extend(pending.poison.map(|index| {
            let leaf = u64::from(index) * u64::from(tree.leaves()) / u64::from(transactions);
            pending.batch.job(Position::leaf(leaf as u16))
        }));
        let answer = match rollup.admitted.filter(|known| known.batch == submission.batch) {
            Some(known) => Ok(known),
            None => {
                let submission = signed(rollup.account, 0, submission);
                self.admit(line.client.number(), submission)
            }
        };
        let way_back = self.way_back(line);
        self.after(way_back, Happening::Answer(line, Box::new(answer)));
    }

    fn admit(&mut self, rollup: usize, signed: Signed<Submission>) -> Result<Admission, Refusal> {
        if let Preview::Vet(task) = self.market.preview_submission(&signed)? {
            let manifest = self.rollups[rollup].describe(signed.request.batch, task.start);
            let plans = self.leaf_plans(signed.request.batch, manifest.tree().leaves());
            let finding = BatchFinding { profile: task.profile, manifest, plans };
            let vetted = Vetted { signed, finding, verdicts: self.verdicts(self.now) };
            if let Receipt::Admitted(admission) = self.apply(Command::Submit(vetted))? {
                self.rollups[rollup].admitted = Some(admission);
            }
        }
        Ok(self.rollups[rollup].admitted.expect("a submission is admitted or refused"))
    }

    pub(super) fn hear_answer(&mut self, number: usize, answer: Result<Admission, Refusal>) {
        let rollup = &mut self.rollups[number];
        let (cast::Submission { sealed, poison, .. }, Submission { batch, data, .. }) =
            rollup.pending();
        let sent = rollup.sent.take().expect("only what was sent is answered");
        match answer {
            Ok(_) => rollup.outbox.accepted(),
            Err(_) => rollup.outbox.refused(),
        }
        let needs_witnesses = rollup.witnesses.ahead_of.take().is_none() && answer.is_ok();
        let answer = answer.map_err(code);
        let (quoted, data, is_poisoned) = (rollup.quoted, data.digest, poison.is_some());
        let submitted = Submitted { batch, sealed, sent, quoted, data, is_poisoned, answer };
        self.observe(Fact::Submitted(Box::new(submitted)));
        if needs_witnesses {
            self.upload_witnesses(number, batch);
        }
        self.await_seal(number);
    }

    pub(super) fn assemble(&mut self, proved: &ProvedBatch) {
        let rollup = &mut self.rollups[self.rollup_numbers[&proved.batch.rollup]];
        let manifest = rollup.describe(proved.batch, rollup.checked_state);
        rollup.checks.push_back(proofs::check_final(
            &rollup.registration.profile,
            &manifest,
            proved,
        ));
        rollup.checked_state = manifest.end();
    }

    pub(super) fn tell_reader(&mut self, event: RollupEvent) {
        let rollup = self.rollup_numbers[&event.batch.admission.batch.rollup];
        if let Some(line) = self.connections.line(Client::Rollup(rollup)) {
            self.stream(line, Happening::Read(line, event.cursor + 1));
        }
        self.rollups[rollup].unread.push_back(event);
    }

    pub(super) fn read(&mut self, rollup: usize, until: u64) {
        while let Some(event) = self.rollups[rollup].unread.pop_front_if(|it| it.cursor < until) {
            let (batch, change) = (event.batch.admission.batch, event.change);
            self.observe(Fact::Event { reader: 0, event: Box::new(event) });
            if change == BatchChange::Failing {
                self.rollups[rollup].outbox.told_failing(batch);
                self.after(Duration::ZERO, Happening::Operates(rollup));
            }
            if change == BatchChange::Final {
                if let Some(result) = self.rollups[rollup].checks.pop_front() {
                    self.observe(Fact::ProofChecked { batch, result });
                }
                // A gateway has only some of the long proofs. It asks its peers for their parts a hop
                // before the news is confirmed, so the final proof comes a hop after the news.
                let root = batch.job(self.rollups[rollup].tree(batch.sequence).root());
                let proof = Blob { digest: Digest::ZERO, size: self.proof_bytes(root) };
                self.note_moved(proof.size);
                let assembly = if is_long(proof) { self.far_hops(1) } else { Duration::ZERO };
                self.after(assembly, Happening::Collects(rollup, batch));
            }
        }
    }

    pub(super) fn collect_proof(&mut self, rollup: usize, batch: BatchId) {
        self.rollups[rollup].proofs_collected += 1;
        self.observe(Fact::ProofCollected { batch });
    }
}

fn code(refusal: Refusal) -> String {
    <&str>::from(refusal.code()).to_owned()
}
