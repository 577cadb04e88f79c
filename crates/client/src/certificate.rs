//! Collecting a majority's signatures of a final batch.
//!
//! It is a poll, whose answer is the batch and the present members. A signature counts for the key that
//! made it, whoever sends it, since a liar can pass on another member's. So an answer is a vote only once
//! a majority of the members that it names have signed its batch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_proof::{Address, BatchQuery};
use coppice_protocol::{
    ApiError, BatchSignature, Certificate, ErrorCode, FinalBatch, FinalityQuery, NetworkId,
    Signature,
};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::finality::{End, hear_end};
use crate::transport::{Haste, Index};
use crate::{Client, Error};

/// How long an answer waits for the other signatures before its coordinator is asked again.
const WAIT_FOR_SIGNATURES: Duration = Duration::from_secs(2);

/// One coordinator's answer, whose signature has been checked.
#[derive(Clone)]
struct Answer {
    batch: FinalBatch,
    members: BTreeSet<Address>,
    signer: Address,
    signature: Signature,
}

/// Equal to another of the same batch and members, whichever majority has signed.
struct Vote(Certificate);

impl PartialEq for Vote {
    fn eq(&self, Vote(other): &Self) -> bool {
        (&self.0.batch, &self.0.members) == (&other.batch, &other.members)
    }
}

impl Client {
    /// Waits until `batch` is final, and gives a bare majority of the present members' signatures of it.
    /// That takes no longer than [`Client::wait_final`]. A batch that a rewind has orphaned gets one too.
    ///
    /// A query without an epoch means whichever batch becomes final under that number. With one, it fails
    /// with [`ErrorCode::Abandoned`] if that batch is. It is refused while the proof system is suspended.
    pub async fn certificate(&self, batch: impl Into<BatchQuery>) -> Result<Certificate, Error> {
        let query = FinalityQuery { batch: batch.into(), with_proof: false, with_signature: true };
        let network = self.genesis().await?.id();
        let answers = &watch::Sender::new(BTreeMap::<Index, Answer>::new());
        let vote = self.poll((Haste::Wait, 0), |index, progress| async move {
            let end = hear_end(self.transport.stub(index), query, || progress.note()).await?;
            let answer = Answer::checked(network, end)?;
            answers.send_modify(|answers| _ = answers.insert(index, answer.clone()));

            let (mut heard, mut certificate) = (answers.subscribe(), None);
            let enough = heard.wait_for(|answers| {
                certificate = answer.certified_by(answers.values());
                certificate.is_some()
            });
            _ = timeout(WAIT_FOR_SIGNATURES, enough).await;
            certificate
                .map(Vote)
                .ok_or_else(|| ApiError::unavailable("too few members have signed"))
        });
        Ok(Box::pin(vote).await?.0)
    }
}

impl Answer {
    fn checked(network: NetworkId, End { record, signature, .. }: End) -> Result<Self, ApiError> {
        let abandoned = || ApiError::abandoned(record.admission.batch);
        let Some(BatchSignature { profile, members, signature }) = signature else {
            let advice =
                "the coordinators sign no batches; wait until the network runs release 0.4.0";
            let unsigned = |_| ApiError::new(ErrorCode::Unsupported, advice);
            return Err(record.finality.map_or_else(abandoned, unsigned));
        };
        let batch = FinalBatch::of(network, &record, &profile).ok_or_else(abandoned)?;
        let signer = batch.signer(&signature).map_err(ApiError::unavailable)?;
        Ok(Self { batch, members: BTreeSet::from_iter(members), signer, signature })
    }

    /// Nothing, unless the `answers` hold a majority's signatures of this one's batch.
    fn certified_by<'a>(&self, answers: impl Iterator<Item = &'a Answer>) -> Option<Certificate> {
        let valid =
            answers.filter(|it| it.batch == self.batch && self.members.contains(&it.signer));
        let signatures = BTreeMap::from_iter(valid.map(|it| (it.signer, it.signature)));
        let majority = self.members.len() / 2 + 1;
        (signatures.len() >= majority).then(|| Certificate {
            batch: self.batch.clone(),
            members: self.members.clone(),
            signatures: signatures.into_iter().take(majority).collect(),
        })
    }
}
