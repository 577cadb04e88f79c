//! Takes in a rollup's guest program, and serves it.
//!
//! The gateway sends the bytes to every member. Each one whose market awaits them syncs them and
//! votes. At a majority's votes the archive takes over: it copies the program to the other members,
//! and keeps and repairs it for good.

use std::pin::pin;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use coppice_consensus::Haste;
use coppice_market::{Blob, Market, Preview, ProgramUpload, Receipt, Refusal, Signed};
use coppice_proof::{MAX_PROGRAM_BYTES, RollupName};
use coppice_protocol::log::{Record, Subject};
use coppice_protocol::{ApiError, Malformed, NetworkId, SignedRequest, codec};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::log::Log;
use crate::machine::{Lane, Pool};
use crate::peers::{Peers, Topic};
use crate::replica::Replica;
use crate::storage::{Content, Storage};
use crate::timeouts::{CHUNK_TIMEOUT, PROGRAM_VOTE_TIMEOUT};

/// The most bytes of programs that a gateway holds while they are uploaded.
pub(crate) const UPLOAD_MEMORY_BYTES: usize = 4 * MAX_PROGRAM_BYTES as usize;

/// Guest programs, on their way in and out.
pub struct Programs {
    pub(crate) network: NetworkId,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) quick_pool: Pool,
    /// One permit for each byte.
    pub(crate) memory: Semaphore,
}

impl Programs {
    /// A rollup's guest program.
    pub async fn get(&self, name: RollupName) -> Result<Bytes, ApiError> {
        let rollup = self.log.consult(|market| market.rollup(name)).await?;
        let rollup = rollup.ok_or(Refusal::UnknownRollup(name))?;
        let program = rollup.declaration.program.filter(|_| !rollup.awaits_program);
        let program = program.ok_or_else(|| ApiError::not_found(format!("program of {name}")))?;
        Ok(self.storage.program(program).await?)
    }

    /// Uploads a program. Its `chunks` are read only if the market awaits it.
    pub async fn upload(
        &self,
        sealed: SignedRequest,
        chunks: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<Receipt, ApiError> {
        let signed = sealed.open::<ProgramUpload>(self.network)?;
        if !self.is_awaited(&signed).await? {
            return Ok(Receipt::Applied);
        }
        let (bytes, _memory) = self.receive(chunks, signed.request.program).await?;
        let content = self.quick_pool.run(|| Content::new(bytes)).await;
        if content.blob() != signed.request.program {
            return Err(ApiError::digest_mismatch(signed.request.program));
        }
        let message = self.peers.message(Topic::Program, &(&sealed, content.bytes()));
        let ask = |peer| self.peers.call(peer, Lane::Bulk, message.clone()).map(drop).boxed();
        let mut votes: FuturesUnordered<_> =
            self.replica.colleagues().into_iter().map(ask).collect();
        votes.push(self.store_and_vote(&signed, content).map(drop).boxed());
        while let Ok(Some(())) = timeout(PROGRAM_VOTE_TIMEOUT, votes.next()).await {
            if !self.is_awaited(&signed).await? {
                return Ok(Receipt::Applied);
            }
        }
        Err(ApiError::unavailable("no majority has stored the program"))
    }

    /// Takes a program from a peer, and answers once this node's vote is in the log.
    pub(crate) async fn answer(&self, message: Bytes) -> Option<Bytes> {
        let (sealed, bytes): (SignedRequest, &[u8]) = codec::decode(&message)?;
        let (signed, bytes) = (sealed.open(self.network).ok()?, message.slice_ref(bytes));
        // The barrier brings this node as far as the registration.
        if self.is_awaited(&signed).await.ok()? {
            let content = self.quick_pool.run(|| Content::new(bytes)).await;
            self.store_and_vote(&signed, content).await?;
        }
        Some(Bytes::new())
    }

    async fn is_awaited(&self, signed: &Signed<ProgramUpload>) -> Result<bool, ApiError> {
        Ok(self.log.consult(|market| market.preview_program(signed)).await?? == Preview::Check(()))
    }

    async fn store_and_vote(&self, signed: &Signed<ProgramUpload>, content: Content) -> Option<()> {
        let ProgramUpload { rollup, program } = signed.request;
        (content.blob() == program).then_some(())?;
        let expiry = |market: &Market| market.lease_time() + market.rules().verdict_lifetime;
        let expires_at = self.replica.look(expiry).await;
        self.storage.put_if_space(content, expires_at).await.ok()?.then_some(())?;
        let vote = Record::Vote(Subject::Program { rollup, expires_at });
        self.log.commit(&vote, Haste::Urgent).await.ok().map(drop)
    }

    /// Memory is given to bytes that have come. Promises of bytes could take all of it for nothing.
    async fn receive(
        &self,
        chunks: impl Stream<Item = Result<Bytes, ApiError>>,
        named: Blob,
    ) -> Result<(Bytes, SemaphorePermit<'_>), ApiError> {
        let take = |bytes: usize| {
            let permit = self.memory.try_acquire_many(bytes.try_into().unwrap_or(u32::MAX));
            permit.map_err(|_| ApiError::busy("this coordinator has too many programs in hand"))
        };
        let (mut chunks, mut bytes, mut memory) = (pin!(chunks), BytesMut::new(), take(0)?);
        while (bytes.len() as u64) < named.size {
            let chunk = timeout(CHUNK_TIMEOUT, chunks.next()).await;
            let chunk = chunk.map_err(|_| ApiError::unavailable("the upload stalled"))?;
            let chunk = chunk.ok_or_else(|| ApiError::digest_mismatch(named))??;
            if chunk.is_empty() {
                return Err(Malformed::new("a chunk is empty").into());
            }
            memory.merge(take(chunk.len())?);
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes.freeze(), memory))
    }
}
