//! Coming by a keepsake: from its blobs, or from the peers that already have it.

use bytes::Bytes;
use coppice_market::{BatchRecord, Blob, ProvedBatch};
use coppice_proof::{BatchId, CheckError, Part, Transactions};
use futures::{StreamExt, TryStreamExt, stream};

use super::Keepsake;
use crate::storage::{
    Content, Storage, Unavailable, corroborate::Word, history::blobs_of, peers::Request,
};

const PARTS_READ_AT_ONCE: usize = 32;

impl Storage {
    /// A keepsake's bytes, which this node then keeps if it has space. A batch that is not final has none.
    pub(super) async fn obtain(&self, keepsake: Keepsake) -> Result<Option<Bytes>, Unavailable> {
        let _turn = self.archiving.lock(keepsake).await;
        if let Some(bytes) = self.kept(keepsake).await? {
            return Ok(Some(bytes));
        }
        let made = match keepsake {
            Keepsake::FinalProof(batch) => self.make_final_proof(batch).await?,
            Keepsake::Forgery(proof) => Some(self.find_forgery(proof).await?),
        };
        if let Some(bytes) = &made {
            self.shelve(keepsake, bytes.clone()).await?;
        }
        Ok(made)
    }

    /// The peers are asked for the blob and the keepsake at once. They may have only either, and
    /// to learn that nobody has a thing means waiting out any peer that is dead.
    async fn find_forgery(&self, proof: Blob) -> Result<Bytes, Unavailable> {
        if let Some(bytes) = self.read_own(proof).await {
            return Ok(bytes);
        }
        let request = Request::Keepsake(Keepsake::Forgery(proof));
        tokio::select! {
            biased;
            Ok(bytes) = self.read(proof) => Ok(bytes),
            Some(copy) = self.download(self.peers.all(), &request, proof) => Ok(copy.into_bytes()),
            else => Err(Unavailable::Blob(proof.digest)),
        }
    }

    async fn make_final_proof(&self, batch: BatchId) -> Result<Option<Bytes>, Unavailable> {
        let Some((proved, record)) = self.finality(batch).await? else { return Ok(None) };
        // A few missing blobs are still on their way. If most are missing, they have been pruned.
        let blobs = blobs_of(&proved);
        let lacks_most = self.blobs.doubtful(&blobs).len() > blobs.len() / 2;
        let keepsake = Keepsake::FinalProof(batch);
        let (request, size) = (Request::KeepsakeDigest(keepsake), self.final_proof_bytes(&proved));
        // The first peer to hold a fresh proof may have made it up, so assembly beats a sole copy.
        if lacks_most
            && let Some(Word::Seconded(digest)) = self.peers.corroborate(&request).await
            && let Some(copy) = self.copy(keepsake, Blob { digest, size }).await
        {
            return Ok(Some(copy));
        }
        let failure = match self.assemble(proved, record).await {
            Ok(proof) => return Ok(Some(proof)),
            Err(failure) => failure,
        };
        // Parts go only once a majority holds the proof. Until then a sole copy proves nothing.
        let is_gone = async |part| self.peers.all_lack(&Request::Blob(part)).await;
        let digest = match (self.peers.corroborate(&request).await, &failure) {
            (Some(Word::Seconded(digest)), _) => digest,
            (Some(Word::Sole(digest)), Unavailable::Blob(part)) if is_gone(*part).await => digest,
            _ => return Err(failure),
        };
        self.copy(keepsake, Blob { digest, size }).await.ok_or(failure).map(Some)
    }

    /// The length of a batch's final proof, if the batch is final. The proof is not read.
    pub(crate) async fn size_of_final_proof(
        &self,
        batch: BatchId,
    ) -> Result<Option<u64>, Unavailable> {
        Ok(self.finality(batch).await?.map(|(proved, _)| self.final_proof_bytes(&proved)))
    }

    /// The length of a batch's final proof, which sets the timeout for a peer to send it.
    fn final_proof_bytes(&self, ProvedBatch { profile, proofs, .. }: &ProvedBatch) -> u64 {
        let system = self.settings.systems.get(profile.system);
        let parts = system.map(|system| system.parts(profile)).unwrap_or_default();
        let bytes = |part: &Part| {
            let slot = profile.depth.slot(part.position).expect("a part is in the tree");
            proofs[slot].blob.size.min(part.prefix as u64)
        };
        parts.iter().map(bytes).sum()
    }

    /// The batch's data may be gone, and with it the means to check a proof. Assembly is a pure
    /// function though, so the peers can vouch for its digest.
    async fn copy(&self, keepsake: Keepsake, expected: Blob) -> Option<Bytes> {
        let request = Request::Keepsake(keepsake);
        self.download(self.peers.all(), &request, expected).await.map(Content::into_bytes)
    }

    /// Builds a final proof, and checks it as its reader will if that takes no backend.
    async fn assemble(
        &self,
        proved: ProvedBatch,
        record: BatchRecord,
    ) -> Result<Bytes, Unavailable> {
        let ProvedBatch { batch, profile, data, proofs } = proved;
        let failed = |cause: CheckError| {
            tracing::error!(%batch, %cause, "could not assemble a final proof");
            Unavailable::Assembly(batch, cause)
        };
        let system = self.settings.systems.get(profile.system).map_err(failed)?.clone();
        let reads = stream::iter(system.parts(&profile)).map(|part| {
            let slot = profile.depth.slot(part.position).expect("a part is in the tree");
            self.read_range(proofs[slot].blob, 0..part.prefix)
        });
        let parts: Vec<Bytes> = reads.buffered(PARTS_READ_AT_ONCE).try_collect().await?;
        if system.is_remote() {
            // A majority has checked every part, and a backend that is down must not lose the whole.
            return system.assemble(&profile, &parts).map_err(failed);
        }
        let data = self.read(data).await?;
        let assembled = self.workers.run(move || {
            let proof = system.assemble(&profile, &parts)?;
            let transactions = Transactions::decode(data).map_err(CheckError::rejected)?;
            system.check_final(&profile, batch, record.admission.start, &transactions, &proof)?;
            Ok(proof)
        });
        assembled.await.map_err(failed)
    }
}
