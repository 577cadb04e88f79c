//! A majority's signatures of a final batch. It is a poll, whose answer is the batch and its signers' members.

use std::collections::BTreeSet;

use coppice_proof::{Address, BatchQuery};
use coppice_protocol::{
    ApiError, BatchSignature, Certificate, ErrorCode, FinalBatch, FinalityQuery, NetworkId,
};

use crate::finality::{End, hear_end};
use crate::signatures::{Signatures, Signed};
use crate::transport::Haste;
use crate::{Client, Error};

impl Client {
    /// Waits until `batch` is final, and gives a bare majority of the present members' signatures of it.
    /// That takes no longer than [`Client::wait_final`]. A batch that a rewind has orphaned gets one too.
    ///
    /// A query without an epoch means whichever batch becomes final under that number. With one, it fails
    /// with [`ErrorCode::Abandoned`] if that batch is. It is refused while the proof system is suspended.
    pub async fn certificate(&self, batch: impl Into<BatchQuery>) -> Result<Certificate, Error> {
        self.certify(batch.into(), None).await
    }

    /// The same by a majority of the `members` that a contract knows, who may not be quite the present ones.
    pub async fn certificate_by(
        &self,
        batch: impl Into<BatchQuery>,
        members: &BTreeSet<Address>,
    ) -> Result<Certificate, Error> {
        self.certify(batch.into(), Some(members)).await
    }

    async fn certify(
        &self,
        batch: BatchQuery,
        wanted: Option<&BTreeSet<Address>>,
    ) -> Result<Certificate, Error> {
        let query = FinalityQuery { batch, with_proof: false, with_signature: true };
        let (network, signatures) = (self.genesis().await?.id(), &Signatures::new());
        let vote = self.poll((Haste::Wait, 0), |index, progress| async move {
            let end = hear_end(self.transport.stub(index), query, || progress.note()).await?;
            let (batch, BatchSignature { members, signature, .. }) = signed_batch(network, end)?;
            let signer = batch.signer(&signature).map_err(ApiError::unavailable)?;
            signatures.note(index, batch.clone(), signer, signature);
            let members = wanted.map_or(members, |it| it.iter().copied().collect());
            signatures.majority(batch, members).await
        });
        let Signed { statement, members, signatures } = Box::pin(vote).await?;
        Ok(Certificate { batch: statement, members, signatures })
    }
}

fn signed_batch(
    network: NetworkId,
    End { record, signature, .. }: End,
) -> Result<(FinalBatch, BatchSignature), ApiError> {
    let abandoned = || ApiError::abandoned(record.admission.batch);
    let Some(signature) = signature else {
        let advice = "the coordinators sign no batches; wait until the network runs release 0.4.0";
        let unsigned = |_| ApiError::new(ErrorCode::Unsupported, advice);
        return Err(record.finality.map_or_else(abandoned, unsigned));
    };
    Ok((FinalBatch::of(network, &record, &signature.profile).ok_or_else(abandoned)?, signature))
}
