//! Keeping a rollup's contract in step with its final batches.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use coppice_client::Client;
use coppice_client::Error::StartNeeded;
use coppice_ethereum::{Block, FinalHead, Poster, RollupHead, RollupReader, Transaction};
use coppice_market::{Admission, committee_hash};
use coppice_proof::{Address, Keccak, RollupName, Sequence};
use coppice_protocol::Certificate;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::sleep;
use tokio::{join, try_join};

use crate::error::Error;
use crate::lineage::LineageReader;

/// With eight signatures each, so many take 65 KB.
const BATCHES_AT_ONCE: usize = 32;
const CERTIFICATES_AT_ONCE: usize = 8;
/// Each step asks the coordinators for new batches.
const LEAST_PAUSE: Duration = Duration::from_millis(250);

/// Settles one rollup.
pub struct Settler {
    client: Client,
    poster: Poster,
    name: RollupName,
    contract: RollupReader,
    /// It settles no batch from this one on.
    end: Sequence,
    lineage: LineageReader,
    /// The contract's members, once found.
    committee: BTreeSet<Address>,
    /// Theirs, each with its batch, since a rollback may give the number to another.
    certificates: Vec<(Admission, Certificate)>,
    /// The batches of the last transaction that it has sent, until that is retracted.
    offered: Vec<Admission>,
    /// How far its settled batches have been reported.
    reported: FinalHead,
}

/// A batch that a finalized block has settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settled {
    /// Its number.
    pub sequence: Sequence,
    /// That block.
    pub block: u64,
}

/// What one look has found.
#[derive(Clone, Debug)]
pub struct SettlerStep {
    /// The batches that have settled since the last.
    pub settled: Vec<Settled>,
    /// How many are final, and have yet to settle in a finalized block.
    pub waiting: usize,
}

impl Settler {
    /// Fails unless the `contract` is this rollup's, and takes the poster's key.
    pub async fn new(
        client: Client,
        mut poster: Poster,
        name: RollupName,
        contract: Address,
    ) -> Result<Self, Error> {
        let (chain, network) = (poster.chain().clone(), client.genesis().await?.id());
        // A reorg can take away the block that is being read.
        let (reported, contract) = loop {
            let reader = RollupReader::at(chain.clone(), contract, network, name);
            let read = try_join!(chain.finalized(), reader);
            match poster.bear(read, coppice_ethereum::Error::is_transient)? {
                Some((finalized, contract)) => {
                    break (FinalHead { block: finalized.number, next: None }, contract);
                }
                None => poster.pause().await,
            }
        };
        if contract.settler != poster.sender() {
            let (settler, sender) = (contract.settler, poster.sender());
            let advice =
                format!("only {settler} may settle with this contract, and the wallet is {sender}");
            return Err(coppice_ethereum::Error::WrongContract(advice).into());
        }
        let (lineage, committee, certificates, offered) = Default::default();
        let end = Sequence(u64::MAX);
        Ok(Self {
            client,
            poster,
            name,
            contract,
            end,
            lineage,
            committee,
            certificates,
            offered,
            reported,
        })
    }

    /// Steps for ever, and tells the `listener` what each step has found.
    pub async fn follow(
        mut self,
        mut listener: impl FnMut(Result<SettlerStep, Error>),
    ) -> Infallible {
        loop {
            listener(self.step().await);
            join!(sleep(LEAST_PAUSE), self.poster.pause());
        }
    }

    /// Settles the final batches before `end`, and tells the `listener` of each. If one cannot
    /// settle, it first waits for those before it.
    pub async fn catch_up(
        mut self,
        end: Sequence,
        mut listener: impl FnMut(Settled),
    ) -> Result<(), Error> {
        self.end = end;
        let is_transient = |it: &Error| matches!(it, Error::Ethereum(it) if it.is_transient());
        loop {
            let step = self.step().await;
            if let Some(SettlerStep { settled, waiting }) = self.poster.bear(step, is_transient)? {
                settled.into_iter().for_each(&mut listener);
                if waiting == 0 {
                    return Ok(());
                }
            }
            self.poster.pause().await;
        }
    }

    /// Reports what has settled, or else sends what can be.
    pub async fn step(&mut self) -> Result<SettlerStep, Error> {
        let (finalized, latest) =
            (self.poster.chain().finalized().await?, self.poster.latest().await?);
        let gone = coppice_ethereum::Error::NoContract(self.contract.address);
        let head = self.contract.head(latest).await?.ok_or(gone)?;
        // Sending needs neither the finalized state nor logs, so a lack of those fails the step only after it.
        let since = self.contract.settled_since(self.reported, finalized).await;
        let (reported, settled) = since.clone().unwrap_or((self.reported, Vec::new()));
        let first = reported.next.map_or(head.next, |next| next.min(head.next));
        let lineage = self.lineage.read(&self.client, self.name, first).await?;
        let due = lineage.due(head, self.end);
        if self.poster.has_offer() && !due.as_deref().unwrap_or_default().starts_with(&self.offered)
        {
            self.poster.retract();
            self.offered.clear();
        }
        let is_stale = self.poster.has_offer() && due.as_ref().map_or(true, Vec::is_empty);
        if is_stale {
            // Only another transaction under its nonce keeps the batches that were sent off the chain.
            let nothing = Transaction::new(Some(self.poster.sender()), Vec::new());
            self.poster.offer(&nothing, latest).await?;
        }
        let on_their_way = match first < head.next || is_stale {
            true => lineage.count(first, head.next.min(self.end)).max(1),
            false => 0,
        };
        let waiting = on_their_way + due.as_ref().map_or(1, Vec::len);
        let waiting = waiting.max(reported.next.is_none().into());
        let sent = async { self.send(&due?, (first, head), latest).await };
        match sent.await {
            // What is on its way is told first. A later step meets the obstacle again.
            Err(Error::Mismatch(_) | Error::Network(StartNeeded { .. }))
                if on_their_way > 0 || !settled.is_empty() => {}
            sent => sent?,
        }
        (self.reported, _) = since?;
        let settled = settled.into_iter().map(|(sequence, block)| Settled { sequence, block });
        Ok(SettlerStep { settled: settled.collect(), waiting })
    }

    /// Sends the first of the batches that are `due`, as found from the number `first` on.
    async fn send(
        &mut self,
        due: &[Admission],
        (first, head): (Sequence, RollupHead),
        at: Block,
    ) -> Result<(), Error> {
        if due.is_empty() {
            return Ok(());
        }
        let (transaction, batches) = match self.find_committee(at).await? {
            Some(enactment) => (enactment, &due[..0]),
            None => {
                let batches = &due[..due.len().min(BATCHES_AT_ONCE)];
                (self.settlement(batches).await?, batches)
            }
        };
        let drafted = self.poster.draft(&transaction, at).await;
        if let Err(coppice_ethereum::Error::Reverted(_)) = drafted {
            self.certificates.clear();
        }
        let mut next = drafted?;
        while let Some(draft) = next {
            // The operator may have gone on while the certificates or the provider were waited for.
            let lineage = self.lineage.read(&self.client, self.name, first).await?;
            if !lineage.due(head, self.end)?.starts_with(batches) {
                break;
            }
            self.offered = batches.to_vec();
            next = self.poster.hand_over(draft).await?;
        }
        Ok(())
    }

    /// Learns whose signatures the contract wants. If its roster's notice of the network's own members has
    /// run out, it gives the transaction that makes those count.
    async fn find_committee(&mut self, at: Block) -> Result<Option<Transaction>, Error> {
        if let Some((announced, _)) =
            self.contract.announced(at).await?.filter(|it| it.1 <= at.time)
            && announced == committee_hash(&self.client.membership().await?.present().addresses())
        {
            return Ok(Some(self.contract.enactment()));
        }
        let wanted = self.contract.committee(at).await?;
        if wanted != committee_hash(&self.committee) {
            (self.committee, self.certificates) = (self.members_behind(wanted).await?, Vec::new());
        }
        Ok(None)
    }

    /// The contract's members may be those of an earlier era, or of the next.
    async fn members_behind(&self, hash: Keccak) -> Result<BTreeSet<Address>, Error> {
        let membership = self.client.membership().await?;
        let mut known = membership.agreements().map(|it| it.proposal.addresses());
        known.find(|members| committee_hash(members) == hash).ok_or_else(|| {
            Error::Mismatch("the contract counts on members that this network has never had".into())
        })
    }

    /// For as many of these `batches` as the contract takes.
    async fn settlement(&mut self, batches: &[Admission]) -> Result<Transaction, Error> {
        self.certificates.retain(|(batch, _)| batches.contains(batch));
        let has = |batch: &Admission| self.certificates.iter().any(|it| it.0 == *batch);
        let lacking = Vec::from_iter(batches.iter().copied().filter(|batch| !has(batch)));
        if !lacking.is_empty() {
            self.check_signers().await?;
        }
        let (client, committee) = (&self.client, &self.committee);
        let fetch = |it: Admission| {
            client.certificate_by(it.batch, committee).map_ok(move |signed| (it, signed))
        };
        let mut fetched = stream::iter(lacking).map(fetch).buffered(CERTIFICATES_AT_ONCE);
        while let Some(certified) = fetched.try_next().await? {
            self.certificates.push(certified);
        }
        self.certificates.sort_by_key(|(admission, _)| admission.batch.sequence);
        let certificates = self.certificates.iter().map(|(_, certificate)| certificate);
        let mut taken = certificates.take_while(|it| self.contract.takes(&it.batch)).peekable();
        if taken.peek().is_none() {
            let batch = batches[0].batch;
            return Err(Error::Mismatch(format!(
                "{batch} was proved under another system or other settings than the contract pins. \
                 Deploy another with --from {}, and let the rollup's users decide to follow",
                batch.sequence
            )));
        }
        Ok(self.contract.settlement(taken))
    }

    /// A certificate by members who have left would be waited for in vain.
    async fn check_signers(&self) -> Result<(), Error> {
        let membership = self.client.membership().await?;
        let staying = self.committee.iter().filter(|&&it| membership.is_enrolled(it)).count();
        if staying > self.committee.len() / 2 {
            return Ok(());
        }
        Err(Error::Mismatch(
            "too many of the contract's members have left. Its governor must announce the present ones, \
             with `coppice rollup announce`, and the notice must run out"
                .into(),
        ))
    }
}
