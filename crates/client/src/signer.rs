//! Acting for one account.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{
    Abandon, AbandonReceipt, Admission, Announcement, Blob, Claim, FailureCause, GiveBack,
    Instruction, LeaseOutcome, LeaseTime, Order, Receipt, Refusal, RefusalCode, Rewind, Submission,
    Timestamp,
};
use coppice_proof::{Address, BatchId, MachineName, SystemName, Transactions};
use coppice_protocol::{
    Action, ApiError, Call, Key, MAX_ERRAND_PROOF_BYTES, MachineQuery, Malformed, NetworkId,
    ProofUpload, SignedRequest,
};
use tokio::sync::Mutex;

use crate::{BatchOptions, Client, Error, WorkStream, errands::Shortcut};

/// How often a number is read afresh because another process with the same key took it first.
const MAX_CLASHES: usize = 16;

/// A client and a key, which sign and send for one account. Clones take turns at its nonces.
#[derive(Clone, Debug)]
pub struct Signer {
    client: Client,
    account: Address,
    key: Key,
    machine: Option<MachineName>,
    instance: u64,
    /// The last order, if its fate is unknown. Holding the lock is the turn to give an order.
    in_doubt: Arc<Mutex<Option<Order>>>,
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
        let in_doubt = Arc::default();
        Self { client, account, key, machine: None, instance: 0, in_doubt, shortcut: None }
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

    /// Signs an action without sending it.
    pub async fn sign(&self, action: impl Into<Action>) -> Result<SignedRequest, Error> {
        Ok(self.sign_for(self.client.network().await?, action))
    }

    pub(crate) fn sign_for(&self, network: NetworkId, action: impl Into<Action>) -> SignedRequest {
        SignedRequest::new(&self.key, network, self.account, action)
    }

    /// Gives an order under the account's next nonce.
    ///
    /// If a call is cancelled or ends in [`Error::Unreachable`], repeating it next on this signer
    /// sends the same order again, which still applies only once.
    pub async fn order(&self, instruction: Instruction) -> Result<(), Error> {
        let mut in_doubt = self.in_doubt.lock().await;
        let mut clashes = 0;
        loop {
            let nonce = match &*in_doubt {
                Some(order) if order.instruction == instruction => order.nonce,
                _ => self.client.account(self.account).await?.next_nonce,
            };
            let order = in_doubt.insert(Order { nonce, instruction: instruction.clone() });
            let mut answer = self.send(order.clone()).await;
            // A gateway that applied the order and denied it would get it signed and paid again.
            if answer.as_ref().is_err_and(|error| error.is(RefusalCode::NonceConflict)) {
                self.client.move_on();
                answer = self.send(order.clone()).await;
            }
            if !matches!(answer, Err(Error::Unreachable { .. })) {
                *in_doubt = None;
            }
            match answer {
                Err(error) if error.is(RefusalCode::NonceConflict) && clashes < MAX_CLASHES => {
                    clashes += 1;
                }
                answer => return answer.map(drop),
            }
        }
    }

    /// Gives an order only if it is the account's next, so an order that was decided from one read
    /// of the account is refused with a nonce conflict if another process has acted since.
    pub async fn order_at(&self, nonce: u64, instruction: Instruction) -> Result<(), Error> {
        let _turn = self.in_doubt.lock().await;
        self.send(Order { nonce, instruction }).await.map(drop)
    }

    /// Says how many jobs this machine can hold, and of which systems. It also lifts a pause.
    pub async fn announce(&self, slots: u32, systems: Vec<SystemName>) -> Result<(), Error> {
        let mut clashes = 0;
        loop {
            let prover = self.client.machine(self.machine()).await?;
            let serial = prover.map_or(0, |prover| prover.announcement_serial).saturating_add(1);
            let (systems, machine, instance) = (systems.clone(), self.machine, self.instance);
            match self.send(Announcement { serial, slots, systems, machine, instance }).await {
                Err(error) if error.is(RefusalCode::StaleAnnouncement) && clashes < MAX_CLASHES => {
                    clashes += 1;
                }
                answer => return answer.map(drop),
            }
        }
    }

    /// Opens this machine's work stream. It connects when its first notice is asked for.
    pub fn work(&self) -> WorkStream {
        WorkStream::new(self.clone())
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

    /// Delivers a proof, which ends its lease. A long one goes straight to a majority's workers.
    pub async fn deliver(
        &self,
        lease: impl Into<Claim>,
        proof: Bytes,
    ) -> Result<LeaseOutcome, Error> {
        let claim = lease.into();
        let request = self.sign(claim.deliver(Blob::of(&proof))).await?;
        let receipt = match &self.shortcut {
            Some(shortcut) if proof.len() <= MAX_ERRAND_PROOF_BYTES => {
                shortcut.call(&self.client, Call::Deliver(ProofUpload { request, proof })).await
            }
            _ => match Box::pin(self.client.put_directly(&request, claim.lease.job, &proof)).await?
            {
                Some(receipt) => Ok(receipt),
                None => self.client.deliver(&request, proof).await,
            },
        };
        match receipt? {
            Receipt::Delivered(outcome) => Ok(outcome),
            other => Err(unexpected(other)),
        }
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
        let Claim { lease, terms } = lease.into();
        match self.send(GiveBack { lease, terms, cause }).await? {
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
        BatchOptions { rewind, depth }: BatchOptions,
        batch: BatchId,
        transactions: &Transactions,
        sealed_at: Timestamp,
    ) -> Result<Admission, Error> {
        let data = transactions.bytes();
        let submission = Submission { batch, data: Blob::of(data), sealed_at, rewind, depth };
        let request = self.sign(submission).await?;
        match self.client.submit(&request, data.clone()).await? {
            Receipt::Admitted(admission) => Ok(admission),
            other => Err(unexpected(other)),
        }
    }

    /// Gives up a rollup's open batches from a number on. Repeating it gives the same receipt.
    pub async fn abandon(&self, abandon: Abandon) -> Result<AbandonReceipt, Error> {
        // A signature does not expire. A request that is refused for naming a batch that does not
        // exist yet could be replayed once the batch does, so no such request is signed.
        let rollup = self.client.rollup(abandon.rollup).await?;
        if abandon.epoch > rollup.epoch {
            return Err(ApiError::from(Refusal::WrongEpoch(abandon.rollup)).into());
        }
        if abandon.epoch == rollup.epoch && abandon.from >= rollup.next_sequence {
            let refusal = Refusal::NothingToAbandon { next: rollup.next_sequence };
            return Err(ApiError::from(refusal).into());
        }
        match self.send(abandon).await? {
            Receipt::Abandoned(receipt) => Ok(receipt),
            other => Err(unexpected(other)),
        }
    }

    async fn send(&self, action: impl Into<Action>) -> Result<Receipt, Error> {
        let request = self.sign(action).await?;
        match &self.shortcut {
            Some(shortcut) => shortcut.call(&self.client, Call::Send(request)).await,
            None => self.client.send(&request).await,
        }
    }
}

fn unexpected(receipt: Receipt) -> Error {
    ApiError::from(Malformed::new(format!("the coordinator answered {receipt:?}"))).into()
}
