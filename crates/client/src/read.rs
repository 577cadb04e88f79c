//! Reads. Each reflects every write that was acknowledged before it began.
//!
//! Each that has an amount in it is a majority's word, unless the client is [trusting one](Client::trusting_one).

use bytes::Bytes;
use coppice_market::{AccountView, BatchView, LeaseId, ProverReport, ProverView, RollupView};
use coppice_proof::{Address, BatchQuery, JobId, RollupName};
use coppice_protocol::{
    ApiError, ErrorCode, JobInputs, LedgerPage, LedgerQuery, MachineQuery, MarketStatus,
    NodeStatus, SlashReport, TimeSplit, Wire,
};

use crate::transport::Channel;
use crate::{
    Client, Error,
    transport::{Haste, Stub, call, decode, download::Meter, no_answer},
};

/// Makes the unary call `$method` by [`Client::read`]. `$refusal` says what to make of one.
macro_rules! read {
    ($client:expr, $method:ident, $query:expr) => {
        read!($client, $method, $query, std::convert::identity)
    };
    ($client:expr, $method:ident, $query:expr, $refusal:expr) => {
        $client.read(|mut stub| {
            let query = tonic::Request::new(coppice_protocol::Wire::to_wire($query));
            async move {
                crate::transport::decode(stub.$method(query).await.map_err($refusal)?.into_inner())
            }
        })
    };
}
pub(crate) use read;

impl Client {
    /// What the coordinators that this client trusts answer to `ask`.
    pub(crate) async fn read<T: PartialEq, Attempt>(
        &self,
        ask: impl Fn(Stub) -> Attempt,
    ) -> Result<T, Error>
    where
        Attempt: Future<Output = Result<T, ApiError>>,
    {
        if !self.trusts_one {
            return Box::pin(self.agreed_at_one_moment(ask)).await;
        }
        let answer = self.transport.hedge_with(self.transport.haste(), 0, |_, stub, _| ask(stub));
        answer.await.map(|(_, answer)| answer)
    }

    /// Asks each coordinator about itself, once, and lists the answers by URL in the order given.
    pub async fn node_statuses(&self) -> Vec<(String, Result<NodeStatus, ApiError>)> {
        self.transport.statuses().await
    }

    /// The market's clocks, spare capacity and money supply.
    pub async fn market(&self) -> Result<MarketStatus, Error> {
        read!(self, get_market, (), no_answer).await
    }

    /// An account's money and next nonce.
    pub async fn account(&self, address: Address) -> Result<AccountView, Error> {
        read!(self, get_account, address, no_answer).await
    }

    /// A prover, if it has ever announced itself.
    pub async fn prover(&self, address: Address) -> Result<Option<ProverView>, Error> {
        match read!(self, get_prover, address).await {
            Err(error) if error.is(ErrorCode::NotFound) => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// One machine of a prover, if the prover has ever announced itself.
    pub async fn machine(&self, query: MachineQuery) -> Result<Option<ProverView>, Error> {
        match read!(self, get_machine, query).await {
            Err(error) if error.is(ErrorCode::NotFound) => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// One machine's record, and why it is or is not getting work.
    pub async fn machine_report(&self, query: MachineQuery) -> Result<ProverReport, Error> {
        read!(self, get_machine_report, query).await
    }

    /// A machine as each of `count` different coordinators sees it, or all of them if there are
    /// fewer. It gives nothing if too few answer at the first try.
    pub async fn machine_according_to(
        &self,
        count: usize,
        query: MachineQuery,
    ) -> Option<Vec<ProverView>> {
        let ask = |mut stub: Stub| async move {
            decode(stub.get_machine(tonic::Request::new(query.to_wire())).await?.into_inner())
        };
        self.transport.canvass(count, ask).await
    }

    /// An account's stake and record as a prover, and why it is or is not getting work.
    pub async fn prover_report(&self, address: Address) -> Result<ProverReport, Error> {
        read!(self, get_prover_report, address).await
    }

    /// A registered rollup.
    pub async fn rollup(&self, name: RollupName) -> Result<RollupView, Error> {
        read!(self, get_rollup, name).await
    }

    /// Every rollup, in order of name.
    pub async fn rollups(&self) -> Result<Vec<RollupView>, Error> {
        let mut rollups = Vec::<RollupView>::new();
        loop {
            let after = rollups.last().map(|rollup| rollup.registration.name);
            let page: Vec<RollupView> = read!(self, list_rollups, after, no_answer).await?;
            if page.is_empty() {
                return Ok(rollups);
            }
            rollups.extend(page);
        }
    }

    /// An accepted batch's progress. A [`coppice_proof::BatchId`] asks for exactly that batch.
    pub async fn batch(&self, batch: impl Into<BatchQuery>) -> Result<BatchView, Error> {
        let batch: BatchQuery = batch.into();
        if !self.trusts_one {
            return Box::pin(self.agreed_progress(batch)).await;
        }
        let ask = |_, stub, _| batch_view(stub, batch);
        self.transport.hedge_with(Haste::Eager, 0, ask).await.map(|(_, view)| view)
    }

    /// Where a final batch's time went, as one coordinator measured it. One that has restarted
    /// since the batch's seal answers [`ErrorCode::NotFound`].
    pub async fn batch_times(&self, batch: impl Into<BatchQuery>) -> Result<TimeSplit, Error> {
        let batch: BatchQuery = batch.into();
        call!(self, get_batch_times, batch).await
    }

    /// A final batch's proof, unchecked. [`crate::Operator::verified_proof`] checks it too.
    pub async fn final_proof(&self, batch: impl Into<BatchQuery>) -> Result<Bytes, Error> {
        let batch: BatchQuery = batch.into();
        self.transport.download(|meter, channel| final_proof(meter, channel, batch)).await
    }

    /// A page of the ledger, which is empty only at its end.
    pub async fn ledger(&self, query: LedgerQuery) -> Result<LedgerPage, Error> {
        match self.trusts_one {
            true => call!(self, get_ledger, query).await,
            false => Box::pin(self.agreed_page(query)).await,
        }
    }

    /// Why a lease was slashed.
    pub async fn slash(&self, lease: LeaseId) -> Result<SlashReport, Error> {
        let ask = |meter: Meter, channel| async move {
            let query = tonic::Request::new(lease.to_wire());
            decode(meter.stub(channel).get_slash(query).await?.into_inner())
        };
        if self.trusts_one {
            return self.transport.download(ask).await;
        }
        let download = |index, progress| self.transport.download_from(index, progress, ask);
        Box::pin(self.poll((Haste::Download, 0), download)).await
    }

    /// What a job is proved from.
    pub async fn inputs(&self, job: JobId) -> Result<JobInputs, Error> {
        let source = self.transport.take_source(job);
        let ask = |meter: Meter, channel: Channel| async move {
            let query = tonic::Request::new(job.to_wire());
            decode(meter.stub(channel.reading_from(source)).get_inputs(query).await?.into_inner())
        };
        self.transport.download(ask).await
    }
}

/// One coordinator's copy of a final proof.
pub(crate) async fn final_proof(
    meter: Meter,
    channel: Channel,
    batch: BatchQuery,
) -> Result<Bytes, ApiError> {
    let query = tonic::Request::new(batch.to_wire());
    decode(meter.stub(channel).get_final_proof(query).await?.into_inner())
}

/// One coordinator's view of a batch.
pub(crate) async fn batch_view(mut stub: Stub, batch: BatchQuery) -> Result<BatchView, ApiError> {
    decode(stub.get_batch(tonic::Request::new(batch.to_wire())).await?.into_inner())
}

/// Equal to another if their records are.
pub(crate) struct ByRecord(pub(crate) BatchView);

impl PartialEq for ByRecord {
    fn eq(&self, other: &Self) -> bool {
        self.0.record == other.0.record
    }
}
