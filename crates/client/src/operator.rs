//! An operator's whole job: submit batches in order, and read back proofs that it has checked.

use std::time::SystemTime;

use bytes::Bytes;
use coppice_market::{
    Admission, BatchRecord, Instruction, RefusalCode, Registration, RollupView, Span, Timestamp,
};
use coppice_proof::{BatchId, RollupName, Sequence, State, Systems, Transactions};

use crate::{Error, Signer};

/// The operator of one rollup.
#[derive(Clone, Debug)]
pub struct Operator {
    signer: Signer,
    registration: Registration,
    next_sequence: Sequence,
}

/// A final proof that covers exactly the caller's transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedProof {
    /// The proof.
    pub bytes: Bytes,
    /// The state after the batch, which is the next batch's start.
    pub end: State,
}

impl Operator {
    /// Registers a rollup, or carries on with it if this account already did so on these terms.
    pub async fn register(signer: Signer, registration: Registration) -> Result<Self, Error> {
        let name = registration.name;
        match signer.client().rollup(name).await {
            Ok(rollup)
                if rollup.operator == signer.account() && rollup.registration == registration =>
            {
                Ok(Self::of(signer, rollup))
            }
            Err(error) if !error.is(RefusalCode::UnknownRollup) => Err(error),
            _ => {
                signer.order(Instruction::Register(registration.clone())).await?;
                Ok(Self { signer, registration, next_sequence: Sequence(0) })
            }
        }
    }

    /// Carries on with a registered rollup, taking the network's word for its terms.
    pub async fn open(signer: Signer, name: RollupName) -> Result<Self, Error> {
        let rollup = signer.client().rollup(name).await?;
        Ok(Self::of(signer, rollup))
    }

    fn of(signer: Signer, RollupView { registration, next_sequence, .. }: RollupView) -> Self {
        Self { signer, registration, next_sequence }
    }

    /// The rollup's terms.
    pub fn registration(&self) -> &Registration {
        &self.registration
    }

    /// The number under which the next batch will be submitted.
    pub fn next_sequence(&self) -> Sequence {
        self.next_sequence
    }

    /// Seals `transactions` now, and submits them as the next batch.
    ///
    /// The number moves on only once the batch is accepted, so after any error it is safe to submit
    /// the same transactions again. A full backlog is an error at once, with its
    /// [`Error::retry_after`]: the window is the caller's to spend.
    pub async fn submit(&mut self, transactions: &Transactions) -> Result<Admission, Error> {
        let now = Timestamp(0) + Span::from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let admission =
            self.signer.submit(self.batch(self.next_sequence), transactions, now).await?;
        self.next_sequence = self.next_sequence.next();
        Ok(admission)
    }

    /// Waits until a batch is final.
    pub async fn wait_final(&self, sequence: Sequence) -> Result<BatchRecord, Error> {
        self.signer.client().wait_final(self.batch(sequence)).await
    }

    /// Fetches a final batch's proof, and checks that it covers `transactions` run from `start`.
    ///
    /// To trust no coordinator, take `start` from your own records, come by this operator through
    /// [`Operator::register`], and set [`crate::Builder::network`].
    pub async fn verified_proof(
        &self,
        sequence: Sequence,
        start: State,
        transactions: &Transactions,
    ) -> Result<VerifiedProof, Error> {
        let systems = self.signer.client().genesis().await?.systems();
        self.verified_proof_with(systems, sequence, start, transactions).await
    }

    /// Does as [`Operator::verified_proof`] for a rollup whose proof system is a backend, which
    /// [`GenesisFile::start_systems`](coppice_protocol::GenesisFile::start_systems) starts.
    pub async fn verified_proof_with(
        &self,
        systems: Systems,
        sequence: Sequence,
        start: State,
        transactions: &Transactions,
    ) -> Result<VerifiedProof, Error> {
        let (client, batch) = (self.signer.client(), self.batch(sequence));
        let profile = &self.registration.profile;
        let fetch = async || {
            let bytes = client.final_proof(batch).await?;
            let (systems, profile) = (systems.clone(), profile.clone());
            let transactions = transactions.clone();
            let check = tokio::task::spawn_blocking(move || {
                let system = systems.get(profile.system)?;
                system.wait_until_started();
                let end = system.check_final(&profile, batch, start, &transactions, &bytes)?;
                Ok(VerifiedProof { bytes, end })
            });
            let checked = check.await.expect("a proof system never panics");
            checked.map_err(|error| Error::of_check(batch, error))
        };
        match fetch().await {
            // The fault may be this coordinator's, and asking it again would never show that.
            Err(Error::BadProof { .. }) => {
                client.move_on();
                fetch().await
            }
            answer => answer,
        }
    }

    fn batch(&self, sequence: Sequence) -> BatchId {
        BatchId { rollup: self.registration.name, sequence }
    }
}
