//! The terms of a rollup's batches: changing them, and learning which a batch has.

use coppice_market::{BatchTerms, Instruction, TermsChange};
use coppice_proof::{BatchQuery, GuestProgram, Profile, RollupName, Sequence};
use coppice_protocol::Wire;

use crate::transport::decode;
use crate::{AgreedRollup, Client, Error, Signer};

impl AgreedRollup {
    /// Whether an open or future batch has this `program`.
    pub fn names(&self, program: &GuestProgram) -> bool {
        self.versions.iter().any(|version| version.program == Some(program.blob()))
    }

    /// The terms of an open or future batch.
    pub fn terms_of_batch(&self, sequence: Sequence) -> BatchTerms {
        self.registration.terms_of_batch(&self.versions, sequence)
    }
}

impl Client {
    /// The profile of a final, open or future batch, on which a majority agrees. It has the registered
    /// depth: see [`Profile::for_tree`].
    pub async fn agreed_profile(
        &self,
        rollup: RollupName,
        sequence: Sequence,
    ) -> Result<Profile, Error> {
        self.profile_in(&self.agreed_rollup(rollup).await?, sequence).await
    }

    /// The same for a `rollup` that is in hand. It asks nobody, unless that has forgotten the batch's terms.
    pub async fn profile_in(
        &self,
        rollup: &AgreedRollup,
        sequence: Sequence,
    ) -> Result<Profile, Error> {
        let depth = rollup.registration.profile.depth;
        if rollup.versions.first().is_none_or(|oldest| oldest.from <= sequence) {
            return Ok(rollup.terms_of_batch(sequence).profile(depth));
        }
        let batch = BatchQuery::latest(rollup.registration.name, sequence);
        let profile = self.agreed(0, |mut stub, _| async move {
            decode(stub.get_batch_profile(tonic::Request::new(batch.to_wire())).await?.into_inner())
        });
        Ok(Profile { depth, ..profile.await? })
    }
}

impl Signer {
    /// Gives these `terms` to the rollup's batches numbered `from` on, in place of any later change.
    /// Only the account's own key may do that. It is safe to repeat. If the settings name a new
    /// program, follow it with [`Signer::upload_program`].
    pub async fn set_terms(
        &self,
        rollup: RollupName,
        from: Sequence,
        terms: BatchTerms,
    ) -> Result<(), Error> {
        self.change_terms(rollup, |_| Ok((from, terms.clone()))).await
    }

    /// The same for a first batch and terms that you `decide` from the rollup as it stands. If another
    /// order of the account comes in between, it decides again, so it undoes no change that it has not seen.
    pub async fn change_terms<E: From<Error>>(
        &self,
        rollup: RollupName,
        mut decide: impl FnMut(&AgreedRollup) -> Result<(Sequence, BatchTerms), E>,
    ) -> Result<(), E> {
        let mut clashes = 0;
        loop {
            // Whatever changes the terms after this read takes the nonce.
            let nonce = self.client().agreed_nonce(self.account()).await?;
            let agreed = self.client().agreed_rollup(rollup).await?;
            let (from, terms) = decide(&agreed)?;
            let change = TermsChange { rollup, from, terms };
            // Terms that are in force are ordered too, since another process's change may be on its way.
            let answer = self.order_at(nonce, Instruction::SetTerms(change)).await;
            if !self.pause_after_clash(&answer, &mut clashes).await {
                return Ok(answer?);
            }
        }
    }
}
