//! Reads that no one coordinator can falsify, since a majority of the members must agree on them.
//!
//! They ask a majority even if the client is trusting one. Use them for whatever ends a task or leads to a
//! signature. Each holds only what changes seldom, so that honest coordinators soon agree.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use coppice_market::{
    AccountView, Amount, BatchRecord, BatchView, Membership, ProverView, Registration, RollupEvent,
    RollupView, TermsVersion,
};
use coppice_proof::{Address, BatchId, BatchQuery, RollupName};
use coppice_protocol::{
    ApiError, AttemptPage, AttemptsQuery, MachineQuery, WatchQuery, Wire, tick_header,
};
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::membership::checked_membership;
use crate::read::{ByRecord, batch_view, final_proof};
use crate::transport::{Haste, Progress, Stub, decode, no_answer};
use crate::{Client, Error};

/// What only its operator can change of a rollup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AgreedRollup {
    /// Its terms as it registered them.
    pub registration: Registration,
    /// Who operates it.
    pub operator: Address,
    /// The name that its next batch must have.
    pub next: BatchId,
    /// As in [`RollupView::versions`].
    pub versions: Vec<TermsVersion>,
}

impl Client {
    /// Some `part` of an account. Take no more than you need: figures that change fast cost a tick.
    pub async fn agreed_account<T: PartialEq>(
        &self,
        address: Address,
        part: fn(AccountView) -> T,
    ) -> Result<T, Error> {
        self.agreed_at_one_moment(|mut stub| async move {
            let answer = stub.get_account(tonic::Request::new(address.to_wire())).await?;
            decode(answer.into_inner()).map(part)
        })
        .await
    }

    /// The nonce that an account's next order must have.
    pub async fn agreed_nonce(&self, address: Address) -> Result<u64, Error> {
        self.agreed_account(address, |it| it.next_nonce).await
    }

    /// An account's next nonce, and its stake at the same moment.
    pub async fn agreed_stake(&self, address: Address) -> Result<(u64, Amount), Error> {
        self.agreed_account(address, |it| (it.next_nonce, it.stake)).await
    }

    /// The `part` of a machine's view that the caller picks. It is given nothing if the prover has
    /// never announced itself.
    pub async fn agreed_machine<T: PartialEq>(
        &self,
        query: MachineQuery,
        part: impl Fn(Option<ProverView>) -> T,
    ) -> Result<T, Error> {
        let part = &part;
        let ask = |mut stub: Stub, _| async move {
            match stub.get_machine(tonic::Request::new(query.to_wire())).await {
                Err(status) if status.code() == tonic::Code::NotFound => Ok(part(None)),
                answer => Ok(part(Some(decode(answer.map_err(no_answer)?.into_inner())?))),
            }
        };
        let answer = self.agreed(0, ask).await;
        // Every daemon asks this, and each should hold one connection.
        self.transport.hang_up();
        answer
    }

    /// Some `part` of a page of one job's offers and leases.
    pub async fn agreed_attempts<T: PartialEq>(
        &self,
        query: AttemptsQuery,
        part: impl Fn(AttemptPage) -> T,
    ) -> Result<T, Error> {
        let part = &part;
        self.agreed(0, |mut stub, _| async move {
            let answer = stub.list_attempts(tonic::Request::new(query.to_wire())).await?;
            decode(answer.into_inner()).map(part)
        })
        .await
    }

    /// A registered rollup.
    pub async fn agreed_rollup(&self, name: RollupName) -> Result<AgreedRollup, Error> {
        self.agreed_part_of_rollup(name, |view| {
            let (next, RollupView { registration, operator, versions, .. }) =
                (view.next_batch(), view);
            AgreedRollup { registration, operator, next, versions }
        })
        .await
    }

    pub(crate) async fn agreed_part_of_rollup<T: PartialEq>(
        &self,
        name: RollupName,
        part: impl Fn(RollupView) -> T,
    ) -> Result<T, Error> {
        let part = &part;
        self.agreed(0, |mut stub, _| async move {
            let answer = stub.get_rollup(tonic::Request::new(name.to_wire())).await?;
            decode(answer.into_inner()).map(part)
        })
        .await
    }

    /// The rollups that an account operates, in order of name.
    pub async fn agreed_rollups_of(&self, operator: Address) -> Result<Vec<RollupName>, Error> {
        self.agreed(0, |mut stub, _| async move {
            let (mut names, mut after) = (Vec::new(), None::<RollupName>);
            loop {
                let answer = stub.list_rollups(tonic::Request::new(after.to_wire())).await?;
                let page: Vec<RollupView> = decode(answer.into_inner())?;
                let Some(last) = page.last() else { return Ok(names) };
                after = Some(last.registration.name);
                let own = page.iter().filter(|rollup| rollup.operator == operator);
                names.extend(own.map(|rollup| rollup.registration.name));
            }
        })
        .await
    }

    /// An accepted batch.
    pub async fn agreed_batch(&self, batch: impl Into<BatchQuery>) -> Result<BatchRecord, Error> {
        Ok(self.agreed_progress(batch).await?.record)
    }

    /// The same with its progress, which is the word of one coordinator that has the same record.
    pub async fn agreed_progress(&self, batch: impl Into<BatchQuery>) -> Result<BatchView, Error> {
        let batch: BatchQuery = batch.into();
        let ask = |stub, _| async move { batch_view(stub, batch).await.map(ByRecord) };
        self.agreed(0, ask).await.map(|ByRecord(view)| view)
    }

    /// A batch's full name, and the leaves whose witnesses it awaits. An abandoned batch is an error.
    pub async fn agreed_awaiting_witness(
        &self,
        batch: BatchQuery,
    ) -> Result<(BatchId, Vec<u16>), Error> {
        self.agreed(0, |stub, _| async move {
            let BatchView { record, awaiting_witness, .. } = batch_view(stub, batch).await?;
            match record.abandonment {
                Some(_) => Err(ApiError::abandoned(record.admission.batch)),
                None => Ok((record.admission.batch, awaiting_witness)),
            }
        })
        .await
    }

    /// A rollup's event, if it has happened.
    pub async fn agreed_event(&self, query: WatchQuery) -> Result<Option<RollupEvent>, Error> {
        self.agreed(0, |mut stub, _| async move {
            let mut pages = stub.watch_rollup(tonic::Request::new(query.to_wire())).await?;
            let page = pages.get_mut().message().await?;
            let mut page = page.ok_or_else(|| ApiError::unavailable("the stream ended"))?;
            page.events.truncate(1);
            Ok(decode::<Vec<RollupEvent>, _>(page)?.pop())
        })
        .await
    }

    /// A final batch's proof.
    pub async fn agreed_final_proof(&self, batch: BatchId) -> Result<Bytes, Error> {
        let ask = move |meter, channel| final_proof(meter, channel, batch.into());
        let download = |index, progress| self.transport.download_from(index, progress, ask);
        self.poll((Haste::Download, 0), download).await
    }

    /// The coordinators. Signatures show who agreed to a change, but not whether it is complete.
    pub async fn agreed_membership(&self) -> Result<Membership, Error> {
        let genesis = &*self.genesis().await?;
        let membership = self.agreed(0, |stub, _| checked_membership(stub, genesis, false)).await?;
        self.remember(genesis, membership.clone()).await;
        Ok(membership)
    }

    /// A value that a rising count has had during the call, however fast it rises.
    ///
    /// Each coordinator's first answer is a candidate. Each votes for the greatest candidate that it has
    /// reached, which is never below its own first answer. So honest votes are true, and soon equal.
    pub(crate) async fn agreed_count<Attempt>(
        &self,
        ask: impl Fn(Stub) -> Attempt,
    ) -> Result<u64, Error>
    where
        Attempt: Future<Output = Result<u64, ApiError>>,
    {
        let candidates = &Mutex::new(BTreeMap::new());
        let vote = |index, _| {
            let answer = ask(self.transport.stub(index));
            async move {
                let count = answer.await?;
                let mut candidates = candidates.lock();
                let first = *candidates.entry(index).or_insert(count);
                Ok(candidates.values().copied().filter(|&it| it <= count).fold(first, u64::max))
            }
        };
        self.poll((Haste::Usual, 0), vote).await
    }

    /// What a majority answers to a read, however fast that changes. Once two answers have not settled
    /// it, the coordinators are asked as of a [tick](tick_header).
    pub(crate) async fn agreed_at_one_moment<T: PartialEq, Attempt>(
        &self,
        read: impl Fn(Stub) -> Attempt,
    ) -> Result<T, Error>
    where
        Attempt: Future<Output = Result<T, ApiError>>,
    {
        let (started, answers) = (&OnceLock::new(), &AtomicUsize::new(0));
        let vote = |index, _| {
            let period = tick_header::period_after(started.get_or_init(Instant::now).elapsed());
            let period = (answers.load(Ordering::Relaxed) >= 2).then_some(period);
            let answer = read(self.transport.stub_at_tick(index, period));
            answer.inspect_ok(|_| _ = answers.fetch_add(1, Ordering::Relaxed))
        };
        self.poll((Haste::Usual, 0), vote).await
    }

    /// What a majority answers to `attempt`, which moves at most `size` bytes.
    pub(crate) async fn agreed<T: PartialEq, Attempt>(
        &self,
        size: usize,
        attempt: impl Fn(Stub, Progress) -> Attempt,
    ) -> Result<T, Error>
    where
        Attempt: Future<Output = Result<T, ApiError>>,
    {
        let attempt = |index, progress| attempt(self.transport.stub(index), progress);
        self.poll((Haste::Usual, size), attempt).await
    }
}
