//! Acting for one account.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use coppice_market::{
    Abandon, AbandonReceipt, Admission, Announcement, BatchContents, Blob, Claim, Conditions,
    FailureCause, GiveBack, LeaseOutcome, LeaseTime, Receipt, RefusalCode, Rewind, Submission,
    Timestamp,
};
use coppice_proof::{
    Address, BatchId, BatchQuery, Capabilities, Digest, Epoch, MachineName, Profile, RollupName,
    SystemName, Transactions,
};
use coppice_protocol::{
    Action, ApiError, Call, Key, MAX_STREAM_CALL_PROOF_BYTES, MachineQuery, Malformed, NetworkId,
    ProofUpload, SignedRequest, Wire,
};
use parking_lot::Mutex;

use crate::doubts::Doubts;
use crate::sending::Payload;
use crate::transport::{Stub, decode};
use crate::{BatchOptions, Client, Error, span_proof::SpanProof, stream_calls::Shortcut};

/// How often a serial is read afresh because another process with the same key took it first.
const MAX_CLASHES: usize = 16;

/// A client and a key, which sign and send for one account. Clones take turns at its nonces.
#[derive(Clone, Debug)]
pub struct Signer {
    client: Client,
    account: Address,
    pub(crate) key: Key,
    machine: Option<MachineName>,
    instance: u64,
    capabilities: Capabilities,
    conditions: Arc<Conditions>,
    /// Holding this is the turn to give an order.
    pub(crate) turn: Arc<tokio::sync::Mutex<()>>,
    pub(crate) doubts: Arc<Mutex<Doubts>>,
    /// For each rollup, the epoch of the last batch that it has had admitted.
    pub(crate) admitted_epochs: Arc<Mutex<BTreeMap<RollupName, Epoch>>>,
    /// Counts its orders. Each may have spent what an earlier look has counted on.
    pub(crate) spending: Arc<AtomicU64>,
    /// Whether another process may have signed its requests already.
    pub(crate) is_repeating: bool,
    /// The work stream on which it makes its calls when it can.
    shortcut: Option<Arc<Shortcut>>,
}

impl Signer {
    /// Acts for the key's own account.
    pub fn new(client: Client, key: Key) -> Self {
        Self::with_hot_key(client, key.address(), key)
    }

    /// Acts for `account` with the hot key that it authorized, which can do all but give orders.
    pub fn with_hot_key(client: Client, account: Address, key: Key) -> Self {
        let (machine, instance, turn, doubts, is_repeating, shortcut) = Default::default();
        let admitted_epochs = Arc::default();
        Self {
            client,
            account,
            key,
            machine,
            instance,
            capabilities: Capabilities::NONE,
            conditions: Arc::default(),
            turn,
            doubts,
            admitted_epochs,
            spending: Arc::default(),
            is_repeating,
            shortcut,
        }
    }

    /// Takes it that an earlier process may have signed the same requests, as after a crash. So a
    /// refusal that can pass is always [`Error::Unsettled`].
    pub fn repeating(self) -> Self {
        Self { is_repeating: true, ..self }
    }

    /// Announces itself and gets work as one of the account's machines, which each have a name.
    pub fn on_machine(self, name: impl Into<Option<MachineName>>) -> Self {
        Self { machine: name.into(), ..self }
    }

    /// Draws an [instance](Announcement::instance), by which a process that has the same machine
    /// name can be noticed.
    pub fn with_new_instance(self) -> Self {
        Self { instance: self.client.transport.draw(), ..self }
    }

    /// Announces these `capabilities`, and so may be offered the jobs that need them.
    pub fn with_capabilities(self, capabilities: Capabilities) -> Self {
        Self { capabilities, ..self }
    }

    /// Announces these `conditions`, and so is offered no job that they exclude.
    pub fn with_conditions(self, conditions: Conditions) -> Self {
        Self { conditions: Arc::new(conditions), ..self }
    }

    /// The machine that it acts as.
    pub fn machine(&self) -> MachineQuery {
        MachineQuery { address: self.account, machine: self.machine }
    }

    /// The instance in its announcements, or zero if it has drawn none.
    pub fn instance(&self) -> u64 {
        self.instance
    }

    /// The client that it sends through.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The account that it acts for.
    pub fn account(&self) -> Address {
        self.account
    }

    /// Whether it holds the account's own key, and so may give orders.
    pub fn is_owner(&self) -> bool {
        self.key.address() == self.account
    }

    /// Signs an action without sending it. The signature never expires.
    pub async fn sign(&self, action: impl Into<Action>) -> Result<SignedRequest, Error> {
        Ok(self.sign_for(self.client.network().await?, action, None))
    }

    /// Signs an action that can apply only until the [lease clock](Client::agreed_lease_time)
    /// reaches `expires_at`.
    pub async fn sign_until(
        &self,
        action: impl Into<Action>,
        expires_at: LeaseTime,
    ) -> Result<SignedRequest, Error> {
        Ok(self.sign_for(self.client.network().await?, action, Some(expires_at)))
    }

    /// An announcement with this machine's name, instance, capabilities and conditions.
    pub fn announcement(&self, serial: u64, slots: u32, systems: Vec<SystemName>) -> Announcement {
        let &Self { machine, instance, capabilities, .. } = self;
        let conditions = Conditions::clone(&self.conditions);
        Announcement { serial, slots, systems, machine, instance, capabilities, conditions }
    }

    /// Signs an announcement that expires in about a minute.
    pub async fn sign_announcement(&self, said: Announcement) -> Result<SignedRequest, Error> {
        let network = self.client.network().await?;
        Ok(self.sign_for(network, said, self.client.reckoned_expiry().await))
    }

    pub(crate) fn sign_for(
        &self,
        network: NetworkId,
        action: impl Into<Action>,
        expires_at: Option<LeaseTime>,
    ) -> SignedRequest {
        SignedRequest::expiring(&self.key, network, self.account, action, expires_at)
    }

    /// Says how many jobs this machine can hold, and of which systems. It also lifts a pause.
    pub async fn announce(&self, slots: u32, systems: Vec<SystemName>) -> Result<(), Error> {
        let mut clashes = 0;
        loop {
            let prover = self.client.machine(self.machine()).await?;
            let serial = prover.map_or(0, |prover| prover.announcement_serial).saturating_add(1);
            let announcement = self.announcement(serial, slots, systems.clone());
            match self.send_signed(self.sign_announcement(announcement).await?).await {
                Err(error) if error.is(RefusalCode::Expired) && clashes < MAX_CLASHES => {
                    clashes += 1;
                    self.client.reset_lease_clock().await;
                }
                Err(error) if error.is(RefusalCode::StaleAnnouncement) && clashes < MAX_CLASHES => {
                    clashes += 1;
                }
                answer => return answer.map(drop),
            }
        }
    }

    pub(crate) fn by_way_of(self, shortcut: Arc<Shortcut>) -> Self {
        Self { shortcut: Some(shortcut), ..self }
    }

    /// Claims an offer, and returns the lease's expiry, or nothing if the job needs no prover.
    ///
    /// Pass the [`coppice_market::Assignment`] here and to [`Signer::deliver`]. Its id alone will do,
    /// but that trusts the coordinator which told of it.
    pub async fn claim(&self, offer: impl Into<Claim>) -> Result<Option<LeaseTime>, Error> {
        match self.send(offer.into()).await? {
            Receipt::Leased { expires_at } => Ok(Some(expires_at)),
            Receipt::NotNeeded => Ok(None),
            other => Err(unexpected(other)),
        }
    }

    /// Asks that an offer be kept open while its inputs are fetched. That promises nothing.
    pub async fn renew(&self, offer: impl Into<Claim>) -> Result<(), Error> {
        self.send(Claim { is_renewal: true, ..offer.into() }).await.map(drop)
    }

    /// Delivers a proof, which ends its lease.
    pub async fn deliver(
        &self,
        lease: impl Into<Claim>,
        proof: Bytes,
    ) -> Result<LeaseOutcome, Error> {
        self.deliver_span(lease, proof.into()).await
    }

    /// Delivers the proof of a span's top, which ends its lease.
    pub async fn deliver_span(
        &self,
        lease: impl Into<Claim>,
        proof: SpanProof,
    ) -> Result<LeaseOutcome, Error> {
        let (request, proof) = (self.sign(proof.delivery(lease.into())).await?, proof.bytes);
        let receipt = match &self.shortcut {
            Some(shortcut) if proof.len() <= MAX_STREAM_CALL_PROOF_BYTES => {
                shortcut.call(&self.client, Call::Deliver(ProofUpload { request, proof })).await
            }
            _ => self.client.deliver(&request, proof).await,
        };
        outcome(receipt?)
    }

    /// Does as [`Signer::deliver`], and gives the answer on which a majority agrees. Each of them
    /// is sent the proof.
    pub async fn deliver_to_a_majority(
        &self,
        lease: impl Into<Claim>,
        proof: impl Into<SpanProof>,
    ) -> Result<LeaseOutcome, Error> {
        let proof = proof.into();
        let (request, proof) = (self.sign(proof.delivery(lease.into())).await?, proof.bytes);
        let (size, upload) = (proof.len(), &ProofUpload { request, proof });
        let send = |mut stub: Stub, _| async move {
            decode(stub.deliver(tonic::Request::new(upload.clone().to_wire())).await?.into_inner())
        };
        outcome(self.client.agreed(size, send).await?)
    }

    /// Reports that a job cannot be proved here, so that it is offered again at once.
    ///
    /// Within a quarter of the time to due that costs nothing. Later the bond waits: it is slashed
    /// if anybody proves the job, and freed if the batch is abandoned or stays unproved.
    pub async fn give_back(
        &self,
        lease: impl Into<Claim>,
        cause: FailureCause,
    ) -> Result<(), Error> {
        let Claim { lease, terms, .. } = lease.into();
        self.send_give_back(GiveBack { lease, terms, cause, objection: None }).await
    }

    /// The same for a give-back that may have an objection.
    pub async fn send_give_back(&self, give_back: GiveBack) -> Result<(), Error> {
        match self.send(give_back).await? {
            Receipt::Applied => Ok(()),
            other => Err(unexpected(other)),
        }
    }

    /// Submits `transactions` as `batch`, whose window started at `sealed_at`.
    pub async fn submit(
        &self,
        batch: BatchId,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<Admission, Error> {
        self.submit_with(BatchOptions::default(), batch, transactions, sealed_at).await
    }

    /// Does as [`Signer::submit`]. With a `rewind` the batch starts from that earlier final state.
    pub async fn submit_from(
        &self,
        rewind: Option<Rewind>,
        batch: BatchId,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<Admission, Error> {
        let options = BatchOptions { rewind, ..BatchOptions::default() };
        self.submit_with(options, batch, transactions, sealed_at).await
    }

    /// Does as [`Signer::submit`], with these options.
    pub async fn submit_with(
        &self,
        options: BatchOptions,
        batch: BatchId,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<Admission, Error> {
        let (submission, data) = self.draw_up(options, batch, transactions, sealed_at).await?;
        self.settle_batch(submission, Payload::new(data.bytes(), &BatchContents::of(&data))).await
    }

    /// A batch's submission, and the data that it names.
    pub(crate) async fn draw_up(
        &self,
        options: BatchOptions,
        batch: BatchId,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<(Submission, Transactions), Error> {
        if options.rewind.is_none() && options.start.is_none() {
            self.allow_implicit_start(batch).await?;
        }
        let mut transactions = transactions.clone();
        if transactions.has_stray_declaration() {
            let profile = self.client.agreed_profile(batch.rollup, batch.sequence).await?;
            transactions = sealed(&transactions, &profile)?;
        }
        let (data, tree) = (transactions.bytes(), options.tree.or(transactions.planned_tree()));
        let options = BatchOptions { tree, ..options };
        Ok((options.submission(batch, Blob::of(data), sealed_at), transactions))
    }

    pub(crate) async fn settle_batch(
        &self,
        submission @ Submission { batch, .. }: Submission,
        payload: Payload<'_>,
    ) -> Result<Admission, Error> {
        match self.settle(submission.into(), Some(payload)).await? {
            Receipt::Admitted(admission) => {
                self.admitted_epochs.lock().insert(batch.rollup, batch.epoch);
                Ok(admission)
            }
            other => Err(unexpected(other)),
        }
    }

    /// Gives up a rollup's open batches from a number on. Repeating it gives the same receipt.
    /// If `abandon` names no data, it is signed with that of the batch that has its number.
    pub async fn abandon(&self, abandon: Abandon) -> Result<AbandonReceipt, Error> {
        let data = match abandon.data {
            None => self.data_meant_by(abandon).await?,
            named => named,
        };
        match self.settle(Abandon { data, ..abandon }.into(), None).await? {
            Receipt::Abandoned(receipt) => Ok(receipt),
            other => Err(unexpected(other)),
        }
    }

    /// Nothing unless a batch with that number is open, and is of no later epoch.
    async fn data_meant_by(&self, abandon: Abandon) -> Result<Option<Digest>, Error> {
        match self.client.agreed_batch(BatchQuery::latest(abandon.rollup, abandon.from)).await {
            Ok(batch) if batch.is_open() && batch.admission.batch.epoch <= abandon.epoch => {
                Ok(Some(batch.data.digest))
            }
            // The look will say what is wrong, or that this is a repeat.
            Ok(_) | Err(Error::Api(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn send(&self, action: impl Into<Action>) -> Result<Receipt, Error> {
        self.send_signed(self.sign(action).await?).await
    }

    async fn send_signed(&self, request: SignedRequest) -> Result<Receipt, Error> {
        match &self.shortcut {
            Some(shortcut) => shortcut.call(&self.client, Call::Send(request)).await,
            None => self.client.send(&request).await,
        }
    }
}

fn outcome(receipt: Receipt) -> Result<LeaseOutcome, Error> {
    match receipt {
        Receipt::Delivered(outcome) => Ok(outcome),
        other => Err(unexpected(other)),
    }
}

fn unexpected(receipt: Receipt) -> Error {
    ApiError::from(Malformed::new(format!("the coordinator answered {receipt:?}"))).into()
}

/// See [`Transactions::sealed_for`].
pub(crate) fn sealed(
    transactions: &Transactions,
    profile: &Profile,
) -> Result<Transactions, Error> {
    let sealed = transactions.sealed_for(profile.system);
    Ok(sealed.map_err(|error| ApiError::from(Malformed::new(error.to_string())))?)
}
