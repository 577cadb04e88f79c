//! A rollup's operator, which seals and submits, and its reader, which checks each final proof.

use std::collections::VecDeque;
use std::time::Duration;

use coppice_market::{
    Admission, Amount, BatchChange, BatchFinding, Blob, Command, Instruction, Preview, ProvedBatch,
    Receipt, Refusal, Registration, RollupEvent, Rules, Signed, Submission, Vetted,
};
use coppice_proof::{Address, BatchId, Digest, Manifest, Sequence, StandInSettings, State};

use super::connections::{Client, Line};
use super::coordinators::signed;
use super::{Happening, TIMELINE, World, address, proofs};
use crate::cast::{Outbox, Rollup, Seed};
use crate::history::{Fact, Submitted};

/// A transaction's mean size, with its length in front.
const TRANSACTION_BYTES: u64 = 154;
/// How long a gateway waits for the market's time to step, and how often it looks.
const STEP_PATIENCE: Duration = Duration::from_secs(3);
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) type Answer = Box<Result<Admission, Refusal>>;

pub(super) struct SimulatedRollup {
    pub(super) account: Address,
    pub(super) settings: StandInSettings,
    rollup: Rollup,
    registration: Registration,
    outbox: Outbox,
    /// When the pending submission was first sent, if it has been.
    sent: Option<Duration>,
    /// Since when a gateway has held it back.
    held_since: Option<Duration>,
    /// The latest admission, as a gateway would find it in history.
    admitted: Option<Admission>,
    /// The events that the reader has yet to get, and the results of its checks to come.
    unread: VecDeque<RollupEvent>,
    checks: VecDeque<Result<Digest, String>>,
    /// The state after the last batch that was checked.
    checked_state: State,
    seen_final: u64,
}

impl SimulatedRollup {
    pub(super) fn new(seed: Seed, number: u64, rollup: &Rollup) -> Self {
        let registration = rollup.registration(TIMELINE.speedup, 0);
        Self {
            account: address(seed, "operator", number),
            settings: rollup.settings(),
            rollup: rollup.clone(),
            outbox: Outbox::new(rollup),
            sent: None,
            held_since: None,
            admitted: None,
            unread: VecDeque::new(),
            checks: VecDeque::new(),
            checked_state: registration.start,
            registration,
            seen_final: 0,
        }
    }

    /// Enough to register, and to pay for every batch.
    pub(super) fn funds(&self, rules: &Rules) -> Amount {
        let fee =
            rules.fee(self.rollup.group.depth, self.settings.leaf_work, self.settings.merge_work);
        let handling_fee = rules.handling_fee(&self.registration.profile, self.batch_bytes());
        rules.registration_fee + (fee + handling_fee).scaled(self.rollup.seals().count() as u64, 1)
    }

    pub(super) fn is_drained(&mut self) -> bool {
        self.outbox.pending().is_none() && self.seen_final >= self.outbox.batches_accepted()
    }

    pub(super) fn batch_bytes(&self) -> u64 {
        u64::from(self.rollup.group.transactions) * TRANSACTION_BYTES
    }

    pub(super) fn leaf_bytes(&self) -> u64 {
        self.batch_bytes() / u64::from(self.rollup.group.depth.leaves())
    }

    fn data(&self, sequence: Sequence) -> Blob {
        let digest = Digest::of_value("transactions", &(self.account, sequence));
        Blob { digest, size: self.batch_bytes() }
    }

    fn describe(&self, sequence: Sequence, start: State) -> Manifest {
        let (depth, count) = (self.rollup.group.depth, self.rollup.group.transactions);
        proofs::describe(&self.settings, depth, start, self.data(sequence).digest, count)
    }

    fn pending(&mut self) -> (Duration, Submission) {
        let pending = self.outbox.pending().expect("only a sealed batch is sent");
        let batch = BatchId::new(self.rollup.name, pending.sequence);
        let (data, sealed_at) = (self.data(pending.sequence), TIMELINE.timestamp(pending.sealed));
        (pending.sealed, Submission { batch, data, sealed_at, rewind: None })
    }
}

impl World<'_> {
    pub(super) fn register(&mut self, number: usize) {
        let SimulatedRollup { account, registration, .. } = &self.rollups[number];
        // A rollup that the rules turn away has every batch refused.
        self.order(*account, Instruction::Register(registration.clone()));
        self.dial(Client::Rollup(number), Duration::ZERO);
        self.await_seal(number);
    }

    fn await_seal(&mut self, rollup: usize) {
        if let Some(pending) = self.rollups[rollup].outbox.pending() {
            self.agenda.add(pending.sealed.max(self.now), Happening::Seals(rollup));
        }
    }

    pub(super) fn seal(&mut self, rollup: usize) {
        self.rollups[rollup].sent = Some(self.now);
        if let Some(line) = self.connections.line(Client::Rollup(rollup)) {
            self.submit(line);
        }
    }

    /// On a new connection, the reader resumes from its cursor and the operator sends again.
    pub(super) fn resume_rollup(&mut self, line: Line) {
        self.read(line.client.number(), u64::MAX);
        if self.rollups[line.client.number()].sent.is_some() {
            self.submit(line);
        }
    }

    fn submit(&mut self, line: Line) {
        let bytes = self.rollups[line.client.number()].batch_bytes();
        let storing = self.delays.store(bytes, self.cluster.serving.len());
        let delay = self.delays.transfer(bytes) + storing + self.ordering(line.gateway);
        self.after(delay, Happening::Submission(line));
    }

    pub(super) fn commit_submission(&mut self, line: Line) {
        let (_, submission) = self.rollups[line.client.number()].pending();
        // A gateway holds a batch back while the time is about to step.
        let gateway_time = self.wall_clock(line.gateway, self.now);
        let expects_step = self.market.expects_step(submission.sealed_at, gateway_time);
        let rollup = &mut self.rollups[line.client.number()];
        if expects_step && self.now < *rollup.held_since.get_or_insert(self.now) + STEP_PATIENCE {
            return self.after(STEP_POLL_INTERVAL, Happening::Submission(line));
        }
        rollup.held_since = None;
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
            let manifest = self.rollups[rollup].describe(signed.request.batch.sequence, task.start);
            let finding = BatchFinding { profile: task.profile, manifest };
            let vetted = Vetted { signed, finding, verdicts: self.verdicts(self.now) };
            if let Receipt::Admitted(admission) = self.apply(Command::Submit(vetted))? {
                self.rollups[rollup].admitted = Some(admission);
            }
        }
        Ok(self.rollups[rollup].admitted.expect("a submission is admitted or refused"))
    }

    pub(super) fn hear_answer(&mut self, number: usize, answer: Result<Admission, Refusal>) {
        let rollup = &mut self.rollups[number];
        let (sealed, Submission { batch, data, .. }) = rollup.pending();
        let sent = rollup.sent.take().expect("only what was sent is answered");
        match answer {
            Ok(_) => rollup.outbox.accepted(),
            Err(_) => rollup.outbox.refused(),
        }
        let answer = answer.map_err(|refusal| <&str>::from(refusal.code()).to_owned());
        let submitted = Submitted { batch, sealed, sent, data: data.digest, answer };
        self.observe(Fact::Submitted(Box::new(submitted)));
        self.await_seal(number);
    }

    pub(super) fn assemble(&mut self, proved: &ProvedBatch) {
        let rollup = &mut self.rollups[self.rollup_numbers[&proved.batch.rollup]];
        let manifest = rollup.describe(proved.batch.sequence, rollup.checked_state);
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
            if change == BatchChange::Final {
                self.rollups[rollup].seen_final += 1;
                if let Some(result) = self.rollups[rollup].checks.pop_front() {
                    self.observe(Fact::ProofChecked { batch, result });
                }
            }
        }
    }
}
