//! A rollup of the cast, run on the real SDK: its operator, and those who read its proofs.

mod reader;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_backend::Purpose;
use coppice_client::{Client, Error, Signer};
use coppice_market::{Blob, Instruction, RefusalCode, Registration, RollupEvent};
use coppice_proof::{BatchId, ProofSystem, Sequence, State, Transactions};
use futures::future::try_join_all;
use futures::stream::BoxStream;

use crate::cast::{Outbox, Rollup};
use crate::history::{Fact, Submitted};
use crate::live::{Clock, Recorder, Stage};

/// A registered rollup, and its operator's own records of it.
pub struct Operator {
    rollup: Rollup,
    registration: Registration,
    system: Arc<dyn ProofSystem>,
    signer: Signer,
    /// The first number that earlier runs on this network left unused.
    first: Sequence,
    /// The first of its events that those runs did not cause.
    first_cursor: u64,
}

/// A final proof that passed.
pub(crate) struct Checked {
    pub(crate) proof: Blob,
    /// The state after its batch.
    pub(crate) end: State,
    /// In real time.
    pub(crate) took: Duration,
}

impl Operator {
    /// Registers `rollup`, unless an earlier run has.
    pub async fn open(stage: &Stage, rollup: &Rollup, client: Client) -> Result<Self> {
        let registration = stage.registration(rollup);
        let name = registration.profile.system;
        let system = match stage.backends.start(name, Purpose::Check) {
            Some(backend) => Arc::new(backend),
            None => Arc::clone(client.genesis().await?.systems().get(name)?),
        };
        let signer = Signer::new(client.clone(), stage.operator_key(rollup));
        let (first, first_cursor) = match client.rollup(rollup.name).await {
            Err(error) if error.is(RefusalCode::UnknownRollup) => {
                let order = signer.order(Instruction::Register(registration.clone())).await;
                order.with_context(|| format!("cannot register {}", rollup.name))?;
                (Sequence(0), 0)
            }
            known => known.map(|view| (view.next_sequence, view.next_cursor))?,
        };
        Ok(Self { rollup: rollup.clone(), registration, system, signer, first, first_cursor })
    }

    /// Opens every rollup of the cast, each through the `client` of its number.
    pub(crate) async fn open_all(
        stage: &Stage,
        client: impl Fn(usize) -> Result<Client, Error>,
    ) -> Result<Vec<Self>> {
        let rollups = stage.cast.rollups.iter().enumerate();
        try_join_all(rollups.map(async |(number, it)| Self::open(stage, it, client(number)?).await))
            .await
    }

    /// The rollup's events since it was opened.
    pub(crate) fn watch(&self) -> BoxStream<'static, Result<RollupEvent, Error>> {
        self.signer.client().watch_rollup(self.rollup.name, self.first_cursor)
    }

    /// Seals and submits on the scenario's schedule, and returns how many batches were accepted.
    pub async fn operate(&self, recorder: &Recorder) -> Result<u64> {
        let mut outbox = Outbox::new(&self.rollup);
        while let Some(pending) = outbox.pending() {
            let sequence = Sequence(self.first.0 + pending.sequence.0);
            if self.submit(sequence, pending.sealed, recorder).await? {
                outbox.accepted();
            } else {
                outbox.refused();
            }
        }
        Ok(outbox.batches_accepted())
    }

    /// Submits a batch as it is `sealed`, and says whether it was accepted. The SDK sends it again
    /// for as long as there is no answer.
    pub(crate) async fn submit(
        &self,
        sequence: Sequence,
        sealed: Duration,
        recorder: &Recorder,
    ) -> Result<bool> {
        let (clock, batch, rollup) = (recorder.clock, self.batch(sequence), self.rollup.clone());
        let (data, transactions) = clock
            .compute(move || {
                let transactions = transactions(&rollup, sequence)?;
                anyhow::Ok((transactions.digest(), transactions))
            })
            .await?;
        clock.sleep_until(sealed).await;

        let sent = clock.now();
        let answer = match self.signer.submit(batch, &transactions, clock.0.timestamp(sealed)).await
        {
            Err(Error::Api(refusal)) => Err(refusal.code.as_str().to_owned()),
            answer => Ok(answer?),
        };
        let accepted = answer.is_ok();
        recorder.record(Fact::Submitted(Box::new(Submitted { batch, sealed, sent, data, answer })));
        Ok(accepted)
    }

    /// Fetches a final proof and checks it offline against the operator's own transactions and
    /// starting state.
    pub(crate) async fn check(
        &self,
        client: &Client,
        sequence: Sequence,
        start: State,
        clock: Clock,
    ) -> Result<Checked> {
        let batch = self.batch(sequence);
        let proof = client.final_proof(batch).await?;
        let (system, rollup) = (Arc::clone(&self.system), self.rollup.clone());
        let profile = self.registration.profile.clone();
        clock
            .compute(move || {
                let transactions = transactions(&rollup, sequence)?;
                system.wait_until_started();
                let began = clock.now();
                let end = system.check_final(&profile, batch, start, &transactions, &proof)?;
                let took = clock.real(clock.now().saturating_sub(began));
                Ok(Checked { proof: Blob::of(&proof), end, took })
            })
            .await
    }

    fn batch(&self, sequence: Sequence) -> BatchId {
        BatchId::new(self.rollup.name, sequence)
    }
}

fn transactions(rollup: &Rollup, sequence: Sequence) -> Result<Transactions> {
    Ok(Transactions::new(rollup.transactions(sequence))?)
}
