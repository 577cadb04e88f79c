//! Coming by an artifact: from its blobs, or from the peers that already have it.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{AcceptedProof, BatchRecord, Blob, ProvedBatch, is_long};
use coppice_proof::{BatchId, Digest, ProofSystem};
use tokio::time::timeout;

use super::{Artifact, POLL_PATIENCE};
use crate::storage::{Content, Storage, Unavailable, history::blobs_of, peers::Request};

impl Storage {
    /// An artifact's bytes, which this node then keeps if it has space. A batch that is not final has none.
    pub(in crate::storage) async fn obtain(
        &self,
        artifact: Artifact,
    ) -> Result<Option<Bytes>, Unavailable> {
        let _turn = self.archiving.lock(artifact).await;
        if let Ok(Some(bytes)) = self.kept(artifact).await {
            return Ok(Some(bytes));
        }
        let made = match artifact {
            Artifact::FinalProof(batch) => self.make_final_proof(batch).await,
            Artifact::Forgery(proof) => self.find_named(artifact, proof).await.map(Some),
        };
        let made = match made {
            Err(failure @ Unavailable::Blob(_)) if self.cold.is_some() => {
                let proved = self.origin(artifact).await?;
                Some(self.salvage(artifact, proved.as_ref()).await.ok_or(failure)?)
            }
            made => made?,
        };
        if let Some(bytes) = &made {
            self.shelve(artifact, bytes.clone()).await?;
        }
        Ok(made)
    }

    /// The peers are asked for the blob and the artifact at once. They may have only either, and
    /// to learn that nobody has a thing means waiting out any peer that is dead.
    async fn find_named(&self, artifact: Artifact, proof: Blob) -> Result<Bytes, Unavailable> {
        if let Some(bytes) = self.read_own(proof).await {
            return Ok(bytes);
        }
        let request = Request::Artifact(artifact);
        tokio::select! {
            biased;
            Ok(bytes) = self.read(proof) => Ok(bytes),
            Some(copy) = self.download(self.peers.all(), &request, proof) => Ok(copy.into_bytes()),
            else => Err(Unavailable::Blob(proof.digest)),
        }
    }

    /// The final proof of a batch that awaits custody.
    pub(crate) async fn assemble_for_custody(
        &self,
        proved: ProvedBatch,
        record: BatchRecord,
    ) -> Result<Content, Unavailable> {
        let proof = self.assemble(proved, record).await?;
        Ok(self.quick_pool.run(|| Content::new(proof)).await)
    }

    async fn make_final_proof(&self, batch: BatchId) -> Result<Option<Bytes>, Unavailable> {
        let Some((proved, record)) = self.finality(batch).await? else { return Ok(None) };
        if let Some(named) = proved.final_proof {
            return match self.find_named(Artifact::FinalProof(batch), named).await {
                Ok(proof) => Ok(Some(proof)),
                Err(failure) => {
                    let proof = self.assemble(proved, record).await?;
                    (Blob::of(&proof) == named).then_some(Some(proof)).ok_or(failure)
                }
            };
        }
        // A few missing blobs are still on their way. If most are missing, they have been pruned.
        // Long proofs alone do not show that, since no node is meant to have them all.
        let lacks_most_of = |blobs: &[Blob]| self.blobs.doubtful(blobs).len() > blobs.len() / 2;
        let (all, mut everywhere) = (blobs_of(&proved), blobs_of(&proved));
        everywhere.retain(|blob| *blob == proved.data || !is_long(*blob));
        let lacks_most = lacks_most_of(&all) && lacks_most_of(&everywhere);
        let request = Request::ArtifactDigest(Artifact::FinalProof(batch));
        if lacks_most
            && let Ok(Some(_)) =
                timeout(POLL_PATIENCE, self.peers.ask_any::<Digest>(&request)).await
            && let Some(copy) = self.copy(&proved).await
        {
            return Ok(Some(copy));
        }
        match self.assemble(proved.clone(), record).await {
            Ok(proof) => Ok(Some(proof)),
            Err(failure) => self.copy(&proved).await.ok_or(failure).map(Some),
        }
    }

    /// The length of a batch's final proof, if the batch is final. The proof is not read.
    pub(crate) async fn size_of_final_proof(
        &self,
        batch: BatchId,
    ) -> Result<Option<u64>, Unavailable> {
        Ok(self.finality(batch).await?.map(|(proved, _)| self.final_proof_bytes(&proved)))
    }

    pub(super) fn systems(&self) -> coppice_proof::Systems {
        self.workers.built_in.checkers.systems()
    }

    /// The length of a batch's final proof, which sets the timeout for a peer to send it.
    pub(in crate::storage) fn final_proof_bytes(&self, proved: &ProvedBatch) -> u64 {
        self.parts_of(proved).into_iter().map(|(blob, prefix)| blob.size.min(prefix as u64)).sum()
    }

    /// Whether history shows that `copy` is the final proof of what was `proved`.
    pub(in crate::storage) fn is_final_proof_of(&self, proved: &ProvedBatch, copy: &[u8]) -> bool {
        match (proved.final_proof, self.systems().get(proved.profile.system)) {
            (Some(named), _) => Blob::of(copy) == named,
            (None, system) => system.is_ok_and(|system| is_made_of(copy, proved, &**system)),
        }
    }

    /// A peer's copy of a final proof. The batch's data may be gone, and with it the means to check it
    /// as its reader will. But history has its digest, or that of each part.
    pub(in crate::storage) async fn copy(&self, proved: &ProvedBatch) -> Option<Bytes> {
        let system = self.systems().get(proved.profile.system).ok()?.clone();
        let (artifact, size) = (Artifact::FinalProof(proved.batch), self.final_proof_bytes(proved));
        let (peers, request) = (self.peers.all(), Request::Artifact(artifact));
        if let Some(named) = proved.final_proof {
            return self.download(peers, &request, named).await.map(Content::into_bytes);
        }
        if system.seal_bytes() > 0 && system.padding(proved.proofs.first()?.id, 0).is_none() {
            // The digest of a proof says nothing of its seal alone.
            let digest = match self.peers.corroborate(&Request::ArtifactDigest(artifact)).await {
                Some(digest) => digest,
                None => self.census(artifact, Some(proved)).await.sole_copy()?,
            };
            return self
                .download(peers, &request, Blob { digest, size })
                .await
                .map(Content::into_bytes);
        }
        let proved = Arc::new(proved.clone());
        let check = move |copy: Bytes| is_made_of(&copy, &proved, &*system).then_some(copy);
        self.download_if(peers, &request, size, check).await
    }
}

/// Whether `copy` is the final proof that the accepted proofs make.
fn is_made_of(copy: &[u8], proved: &ProvedBatch, system: &dyn ProofSystem) -> bool {
    let seal_bytes = system.seal_bytes() as usize;
    if seal_bytes == 0 {
        return proved.proofs.last().is_some_and(|root| root.blob == Blob::of(copy));
    }
    let is_its_seal = |(proof, seal): (&AcceptedProof, &[u8])| {
        let padding =
            system.padding(proof.id, (proof.blob.size as usize).saturating_sub(seal_bytes));
        padding.is_some_and(|padding| Blob::of(&[seal, &padding].concat()) == proof.blob)
    };
    copy.len() == seal_bytes * proved.proofs.len()
        && proved.proofs.iter().zip(copy.chunks(seal_bytes)).all(is_its_seal)
}
