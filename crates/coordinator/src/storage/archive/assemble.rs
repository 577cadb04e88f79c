//! Building a final proof from the accepted proofs, of which this node holds only some.
//!
//! A final proof may need the first bytes of every proof of its batch. To fetch those proofs whole would
//! send every byte to every node again. So the peers are asked for the prefixes, all in one request.
//! No digest covers a prefix, but the root's digest does, once the final proof has passed its check.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{BatchRecord, ProvedBatch};
use coppice_proof::{Address, CheckError, ProofSystem, State, Transactions};
use coppice_worker::Customer;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout, timeout_at};

use super::POLL_PATIENCE;
use crate::storage::{
    Storage, Unavailable, is_long,
    peers::{Prefix, Request},
};

pub(super) const PARTS_READ_AT_ONCE: usize = 32;
/// A request for prefixes is answered for this many blobs, which covers the largest tree.
pub(super) const MAX_PREFIXES: usize = 2_048;
/// A longer part is read as a whole blob.
pub(in crate::storage) const MAX_PREFIX_BYTES: usize = 4 << 10;

struct Assembly {
    system: Arc<dyn ProofSystem>,
    proved: ProvedBatch,
    start: State,
    parts: Vec<Prefix>,
}

impl Storage {
    /// Builds a final proof, and checks it as its reader will if that takes no backend.
    pub(super) async fn assemble(
        &self,
        proved: ProvedBatch,
        record: BatchRecord,
    ) -> Result<Bytes, Unavailable> {
        let (batch, tree) = (proved.batch, proved.tree());
        let failed = |cause: CheckError| {
            tracing::error!(%batch, %cause, "could not assemble a final proof");
            Unavailable::Assembly(batch, cause)
        };
        let system = self.systems().get(proved.profile.system).map_err(failed)?.clone();
        let (root, parts) = (proved.proofs[tree.jobs() - 1].blob, self.parts_of(&proved));
        let assembly = Arc::new(Assembly { system, proved, start: record.admission.start, parts });

        self.mend_in_bulk(&Vec::from_iter(assembly.parts.iter().map(|(blob, _)| *blob))).await;
        let mut own = self.own_prefixes(&assembly.parts).await;
        let is_to_ask_for = |place: &usize| {
            let (blob, length) = assembly.parts[*place];
            let is_a_prefix = blob != root && is_long(blob) && length <= MAX_PREFIX_BYTES;
            own[*place].is_none() && is_a_prefix && !assembly.system.is_remote()
        };
        let lacking = Vec::from_iter((0..own.len()).filter(is_to_ask_for));
        let ask = |suspect| self.ask_for_prefixes(&assembly.parts, &lacking, suspect);
        let read_root = async {
            if let Some(place) = assembly.parts.iter().position(|(blob, _)| *blob == root)
                && own[place].is_none()
            {
                own[place] = Some(self.read_by_digest(assembly.parts[place]).await?);
            }
            Ok::<_, Unavailable>(())
        };
        let ((), mut told) = futures::try_join!(read_root, ask(None).map(Ok))?;
        let mut suspects = self.peers.all().into_iter();
        while !told.is_empty() {
            let mut known = own.clone();
            lacking.iter().zip(told).for_each(|(place, prefix)| known[*place] = prefix);
            if let Ok(proof) = self.complete(assembly.clone(), known, true).await? {
                return Ok(proof);
            }
            // If a peer lies, the try without that peer succeeds.
            let Some(suspect) = suspects.next() else { break };
            told = ask(Some(suspect)).await;
        }
        self.complete(assembly.clone(), own, false).await?.map_err(failed)
    }

    /// What a batch's final proof needs of its accepted proofs.
    pub(super) fn parts_of(&self, proved: &ProvedBatch) -> Vec<Prefix> {
        let (systems, tree) = (self.systems(), proved.tree());
        let parts = systems.get(proved.profile.system).map(|it| it.parts(tree)).unwrap_or_default();
        let blob_at =
            |position| proved.proofs[tree.slot(position).expect("it is in the tree")].blob;
        parts.into_iter().map(|it| (blob_at(it.position), it.prefix)).collect()
    }

    /// Those of the short prefixes that this node's workers have.
    pub(in crate::storage) async fn own_prefixes(&self, prefixes: &[Prefix]) -> Vec<Option<Bytes>> {
        let read = |(blob, length): Prefix| async move {
            let holder = self.workers.holder(blob).filter(|_| length <= MAX_PREFIX_BYTES)?;
            let bytes =
                timeout(POLL_PATIENCE, holder.worker.read(blob, 0..length)).await.ok()?.held()?;
            // A slice would keep the whole blob in memory.
            Some(Bytes::copy_from_slice(&bytes))
        };
        let prefixes = Vec::from_iter(prefixes.iter().copied().take(MAX_PREFIXES));
        stream::iter(prefixes).map(read).buffered(PARTS_READ_AT_ONCE).collect().await
    }

    /// Asks every peer but the `suspect` for the `lacking` ones of the `parts`.
    async fn ask_for_prefixes(
        &self,
        parts: &[Prefix],
        lacking: &[usize],
        suspect: Option<Address>,
    ) -> Vec<Option<Bytes>> {
        let mut told = vec![None; lacking.len()];
        let request = Request::Prefixes(lacking.iter().map(|place| parts[*place]).collect());
        let peers = self.peers.all().into_iter().filter(|peer| Some(*peer) != suspect);
        let asks = peers.map(|peer| self.peers.ask::<Vec<Option<Bytes>>>(peer, &request));
        let (mut answers, give_up_at) =
            (FuturesUnordered::from_iter(asks), Instant::now() + POLL_PATIENCE);
        while told.contains(&None)
            && let Ok(Some(answer)) = timeout_at(give_up_at, answers.next()).await
        {
            for (prefix, bytes) in told.iter_mut().zip(answer.unwrap_or_default()) {
                *prefix = prefix.take().or(bytes);
            }
        }
        told
    }

    /// A prefix, cut from the whole blob.
    async fn read_by_digest(&self, (blob, length): Prefix) -> Result<Bytes, Unavailable> {
        let bytes = self.read_placed(blob).await?;
        Ok(bytes.get(..length).map(Bytes::copy_from_slice).unwrap_or(bytes))
    }

    /// Reads the parts that are not `known` as whole blobs, and makes the final proof of all.
    async fn complete(
        &self,
        assembly: Arc<Assembly>,
        known: Vec<Option<Bytes>>,
        has_hearsay: bool,
    ) -> Result<Result<Bytes, CheckError>, Unavailable> {
        let read = |(known, part): (Option<Bytes>, Prefix)| async move {
            match known {
                Some(bytes) => Ok(bytes),
                None => self.read_by_digest(part).await,
            }
        };
        let reads = stream::iter(known.into_iter().zip(assembly.parts.clone())).map(read);
        let parts: Vec<Bytes> = reads.buffered(PARTS_READ_AT_ONCE).try_collect().await?;
        let tree = assembly.proved.tree();
        let data = match assembly.system.is_remote() {
            true => None,
            false => self.read(assembly.proved.data).await.ok(),
        };
        let Some(data) = data else {
            // A majority has checked every part. So no backend that is down, and no data that is
            // gone, loses the whole.
            let unchecked = CheckError::rejected("a peer's prefixes cannot be checked");
            return Ok(if has_hearsay {
                Err(unchecked)
            } else {
                assembly.system.assemble(tree, &parts)
            });
        };
        let customer = Customer { rollup: Some(assembly.proved.batch.rollup), is_tight: false };
        let assembled = self.workers.built_in.checkers.built_in.run(customer, move || {
            let Assembly { system, proved, start, .. } = &*assembly;
            let proof = system.assemble(tree, &parts)?;
            let transactions = Transactions::decode(data).map_err(CheckError::rejected)?;
            system.check_final(
                &proved.profile,
                tree,
                proved.batch,
                *start,
                &transactions,
                &proof,
            )?;
            Ok(proof)
        });
        Ok(assembled.await)
    }
}
