//! An operator that makes only the calls of [`coppice_client::Operator`], as a real one does. So its
//! times include the SDK's questions to a majority.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use coppice_client::{BatchOptions, Error};
use coppice_market::{AbandonReceipt, Admission, Timestamp};
use coppice_proof::{Sequence, Transactions};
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
    writer: Mutex<coppice_client::Operator>,
    reader: coppice_client::Operator,
    /// How many final proofs the reader has checked.
    pub(super) collected: watch::Sender<u64>,
}

impl Operator {
    /// Goes by a majority's word from now on, and collects each final proof itself.
    pub(crate) async fn through_the_sdk(self) -> Result<Self> {
        let reader = coppice_client::Operator::open(self.signer.clone(), self.rollup.name).await?;
        let (writer, collected) = (Mutex::new(reader.clone()), watch::Sender::new(0));
        Ok(Self { sdk: Some(Sdk { writer, reader, collected }), ..self })
    }

    /// Waits for each batch in turn, and checks its proof.
    pub(super) async fn collect_proofs(&self, recorder: &Recorder) -> Result<Infallible> {
        let Some(Sdk { reader, collected, .. }) = &self.sdk else {
            return std::future::pending().await;
        };
        let (mut sequence, mut state) = (Sequence(0), self.registration.start);
        loop {
            let (rollup, tree) = (self.rollup.clone(), self.rollup.tree(sequence));
            let transactions = recorder.clock.compute(move || rollup.batch(sequence, None));
            let (admission, transactions) =
                match tokio::join!(reader.wait_final(sequence), transactions) {
                    (Err(error), _) if error.is(ErrorCode::Abandoned) => continue,
                    (record, transactions) => (record?.admission, transactions?),
                };
            let (batch, systems) = (admission.batch, self.systems.clone());
            let proof =
                reader.verified_proof_of_tree(systems, tree, sequence, state, &transactions);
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
    pub(super) async fn submit(
        &self,
        rollup: &crate::cast::Rollup,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<Admission, Error> {
        let mut writer = self.writer.lock().await;
        let sequence = writer.next_sequence();
        let options = BatchOptions { tree: rollup.chosen_tree(sequence), ..Default::default() };
        let (name, rollup) = (rollup.name, rollup.clone());
        let witness = move |leaf| rollup.witness(sequence, leaf);
        let (admission, upload) = loop {
            match writer.submit_sealed(sealed_at, options, transactions, witness.clone()).await {
                Err(Error::Unsettled(refusal)) => {
                    tracing::warn!(rollup = %name, %sequence, %refusal, "sending a batch again");
                    sleep(UNSETTLED_PAUSE).await;
                }
                answer => break answer?,
            }
        };
        tokio::spawn(async move {
            if let Err(error) = upload.stored().await {
                tracing::warn!("cannot upload the witnesses of {}: {error}", admission.batch);
            }
        });
        Ok(admission)
    }

    pub(super) async fn abandon(&self, from: Sequence) -> Result<AbandonReceipt, Error> {
        let mut writer = self.writer.lock().await;
        loop {
            match writer.abandon(from).await {
                Err(Error::Unsettled(_)) => sleep(UNSETTLED_PAUSE).await,
                answer => return answer,
            }
        }
    }
}
