//! Coming by a keepsake: from its blobs, or from the peers that already have it.

use bytes::Bytes;
use coppice_market::{Blob, ProvedBatch};
use coppice_proof::{BatchId, CheckError, Part};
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
            Keepsake::Forgery(blob) | Keepsake::Program(blob) => {
                Some(self.find_whole(keepsake, blob).await?)
            }
        };
        if let Some(bytes) = &made {
            self.shelve(keepsake, bytes.clone()).await?;
        }
        Ok(made)
    }

    /// The peers are asked for the blob and the keepsake at once. They may have only either, and
    /// to learn that nobody has a thing means waiting out any peer that is dead.
    async fn find_whole(&self, keepsake: Keepsake, blob: Blob) -> Result<Bytes, Unavailable> {
        if let Some(bytes) = self.read_own(blob).await {
            return Ok(bytes);
        }
        let request = Request::Keepsake(keepsake);
        tokio::select! {
            biased;
            Ok(bytes) = self.read(blob) => Ok(bytes),
            Some(copy) = self.download(self.peers.all(), &request, blob) => Ok(copy.into_bytes()),
            else => Err(Unavailable::Blob(blob.digest)),
        }
    }

    async fn make_final_proof(&self, batch: BatchId) -> Result<Option<Bytes>, Unavailable> {
        let Some((proved, _)) = self.finality(batch).await? else { return Ok(None) };
        // A few missing blobs are still on their way. If most are missing, they have been pruned.
        let blobs = blobs_of(&proved);
        let lacking = self.blobs.doubtful(&blobs).into_iter();
        let lacks_most =
            lacking.filter(|&it| self.at_hand(it, 0..0).is_none()).count() > blobs.len() / 2;
        let keepsake = Keepsake::FinalProof(batch);
        let (request, size) = (Request::KeepsakeDigest(keepsake), self.final_proof_bytes(&proved));
        // The first peer to hold a fresh proof may have made it up, so assembly beats a sole copy.
        if lacks_most
            && let Some(Word::Seconded(digest)) = self.peers.corroborate(&request).await
            && let Some(copy) = self.copy(keepsake, Blob { digest, size }).await
        {
            return Ok(Some(copy));
        }
        let failure = match self.assemble(proved).await {
            Ok(proof) => return Ok(Some(proof)),
            Err(failure) => failure,
        };
        let Some(word) = self.peers.corroborate(&request).await else { return Err(failure) };
        self.copy(keepsake, Blob { digest: word.into_inner(), size }).await.ok_or(failure).map(Some)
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

    /// Builds a final proof. A majority has checked every part, so this needs no backend.
    async fn assemble(&self, proved: ProvedBatch) -> Result<Bytes, Unavailable> {
        let ProvedBatch { batch, profile, proofs, seals, .. } = &proved;
        let failed = |cause: CheckError| {
            tracing::error!(%batch, %cause, "could not assemble a final proof");
            Unavailable::Assembly(*batch, cause)
        };
        let system = self.settings.systems.get(profile.system).map_err(failed)?;
        let reads = stream::iter(system.parts(profile)).map(|part| async move {
            let slot = profile.depth.slot(part.position).expect("a part is in the tree");
            match seals.get(slot).filter(|seal| !seal.is_empty()) {
                Some(seal) => Ok(seal.clone()),
                None => self.read_range(proofs[slot].blob, 0..part.prefix).await,
            }
        });
        let parts: Vec<Bytes> = reads.buffered(PARTS_READ_AT_ONCE).try_collect().await?;
        system.assemble(profile, &parts).map_err(failed)
    }
}
