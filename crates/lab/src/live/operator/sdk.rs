//! An operator that makes only the calls of [`coppice_client::Operator`], as a real one does. So its
//! times include the SDK's questions to a majority.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use coppice_client::{BatchOptions, Error};
use coppice_market::{AbandonReceipt, Admission, Timestamp};
use coppice_proof::{BatchId, Sequence, Transactions};
use coppice_protocol::ErrorCode;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use super::Operator;
use crate::history::Fact;
use crate::live::Recorder;

/// How soon a request is repeated that was refused, and may yet apply.
const UNSETTLED_PAUSE: Duration = Duration::from_millis(500);

/// Clones of one operator of the SDK's.
pub(super) struct Sdk {
    abandoner: Mutex<coppice_client::Operator>,
    /// The first number that it has not heard to be accepted.
    next: watch::Sender<Sequence>,
    operator: coppice_client::Operator,
    /// How many final proofs the operator has checked.
    pub(super) collected: watch::Sender<u64>,
}

impl Operator {
    /// Goes by a majority's word from now on, and collects each final proof itself.
    pub(crate) async fn through_the_sdk(self) -> Result<Self> {
        let operator =
            coppice_client::Operator::open(self.signer.clone(), self.rollup.name).await?;
        let (abandoner, collected) = (Mutex::new(operator.clone()), watch::Sender::new(0));
        let next = watch::Sender::new(operator.next_sequence());
        Ok(Self { sdk: Some(Sdk { abandoner, next, operator, collected }), ..self })
    }

    /// Waits for each batch in turn, and checks its proof.
    pub(super) async fn collect_proofs(&self, recorder: &Recorder) -> Result<Infallible> {
        let Some(Sdk { operator, collected, .. }) = &self.sdk else {
            return std::future::pending().await;
        };
        let (mut sequence, mut state) = (Sequence(0), self.registration.start);
        loop {
            let (rollup, tree) = (self.rollup.clone(), self.rollup.tree(sequence));
            let transactions = recorder.clock.compute(move || rollup.batch(sequence, None));
            let (admission, transactions) =
                match tokio::join!(operator.wait_final(sequence), transactions) {
                    (Err(error), _) if error.is(ErrorCode::Abandoned) => continue,
                    (record, transactions) => (record?.admission, transactions?),
                };
            let (batch, systems) = (admission.batch, self.systems.clone());
            let proof =
                operator.verified_proof_of_tree(systems, tree, sequence, state, &transactions);
            let fact;
            (fact, state) = match proof.await {
                Ok(proof) => (Fact::ProofCollected { batch }, proof.end),
                Err(error) => {
                    (Fact::ProofChecked { batch, result: Err(error.to_string()) }, admission.end)
                }
            };
            recorder.record(fact);
            collected.send_modify(|collected| *collected += 1);
            sequence = sequence.next();
        }
    }
}

impl Sdk {
    /// A batch that fails behind another is sent again once that one is accepted.
    pub(super) async fn submit(
        &self,
        rollup: &crate::cast::Rollup,
        batch @ BatchId { sequence, .. }: BatchId,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<Admission, Error> {
        let options = BatchOptions { tree: rollup.chosen_tree(sequence), ..Default::default() };
        let (name, rollup) = (rollup.name, rollup.clone());
        let witness = move |leaf| rollup.witness(sequence, leaf);
        let (admission, upload) = loop {
            let was_behind = *self.next.borrow() < sequence;
            let answer =
                self.operator.submit_as(batch, sealed_at, options, transactions, witness.clone());
            match answer.await {
                Err(_) if was_behind => {
                    _ = self.next.subscribe().wait_for(|it| *it >= sequence).await
                }
                Err(Error::Unsettled(refusal)) => {
                    tracing::warn!(rollup = %name, %sequence, %refusal, "sending a batch again");
                    sleep(UNSETTLED_PAUSE).await;
                }
                answer => break answer?,
            }
        };
        self.next.send_modify(|next| *next = sequence.next().max(*next));
        tokio::spawn(async move {
            if let Err(error) = upload.stored().await {
                tracing::warn!("cannot upload the witnesses of {}: {error}", admission.batch);
            }
        });
        Ok(admission)
    }

    pub(super) async fn abandon(&self, from: Sequence) -> Result<AbandonReceipt, Error> {
        let mut abandoner = self.abandoner.lock().await;
        loop {
            match abandoner.abandon(from).await {
                Err(Error::Unsettled(_)) => sleep(UNSETTLED_PAUSE).await,
                answer => return answer.inspect(|it| _ = self.next.send_replace(it.next.sequence)),
            }
        }
    }
}
