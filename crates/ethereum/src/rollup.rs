//! A rollup's contract, and the roster that knows the members of a network without a bridge.

use std::collections::BTreeSet;

use alloy_sol_types::{SolCall, SolConstructor};
use coppice_market::committee_hash;
use coppice_proof::{Address, Digest, Keccak, Profile, RollupName, Sequence, State};
use coppice_protocol::{Certificate, FinalBatch, NetworkId};
use futures::try_join;

use crate::abi::{self, Batch, Certifier, Quorum, Rollup, Roster, bytecode};
use crate::chain::{Block, Chain};
use crate::error::Error;
use crate::logs::lacking;
use crate::poster::Poster;
use crate::transaction::Transaction;

/// What is fixed in a `Rollup` contract.
#[derive(Clone, Debug)]
pub struct RollupReader {
    chain: Chain,
    /// Where it is.
    pub address: Address,
    /// The roster or bridge that knows the members.
    pub certifier: Address,
    /// The only sender that may settle.
    pub settler: Address,
    network: NetworkId,
    name: Keccak,
    system: Keccak,
    settings: Keccak,
    has_roster: bool,
}

/// How far a rollup has settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RollupHead {
    /// The least number that the next batch may have.
    pub next: Sequence,
    /// The state from which it must start.
    pub state: State,
}

/// How far finalized blocks are known to have settled a rollup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FinalHead {
    /// The last block whose batches are known.
    pub block: u64,
    /// The least number that a later batch may have, unless no finalized state has been read yet.
    pub next: Option<Sequence>,
}

/// Deploys a roster of a network's `members`. Others count `notice` seconds after the `governor` names them.
pub async fn deploy_roster(
    poster: &mut Poster,
    network: NetworkId,
    members: &BTreeSet<Address>,
    governor: Address,
    notice: u32,
) -> Result<Address, Error> {
    let (network, members) = (network.0.0.into(), abi::addresses(members));
    let call =
        Roster::constructorCall { network, members, governor: abi::address(governor), notice };
    poster.create(bytecode::ROSTER, &call.abi_encode()).await
}

/// Deploys a contract that takes a rollup's batches from `head` on, under this `profile`'s system and settings.
pub async fn deploy_rollup(
    poster: &mut Poster,
    certifier: Address,
    settler: Address,
    (name, profile): (RollupName, &Profile),
    head: RollupHead,
) -> Result<Address, Error> {
    let call = Rollup::constructorCall {
        certifier: abi::address(certifier),
        settler: abi::address(settler),
        name: name.to_string(),
        system: profile.system.to_string(),
        settings: profile.settings.as_bytes().to_vec().into(),
        next: head.next.0,
        state: head.state.0.0.into(),
    };
    poster.create(bytecode::ROLLUP, &call.abi_encode()).await
}

impl RollupReader {
    /// The contract at an `address`, which must be that of this `network`'s rollup with this `name`.
    pub async fn at(
        chain: Chain,
        address: Address,
        network: NetworkId,
        name: RollupName,
    ) -> Result<Self, Error> {
        let at = chain.latest().await?;
        let certifier = abi::our_address(chain.read(address, Rollup::certifierCall, at).await?);
        let (settler, its_network, its_name, system, settings) = try_join!(
            chain.read(address, Rollup::settlerCall, at),
            chain.read(certifier, Certifier::networkCall, at),
            chain.read(address, Rollup::nameHashCall, at),
            chain.read(address, Rollup::systemHashCall, at),
            chain.read(address, Rollup::settingsHashCall, at),
        )?;
        let [its_name, system, settings] = [its_name, system, settings].map(abi::our_hash);
        let wrong = |whose| Error::WrongContract(format!("the contract at {address} is {whose}"));
        if its_network != network.0.0 {
            return Err(wrong("another network's"));
        }
        if its_name != Keccak::of(name.as_str()) {
            return Err(wrong("another rollup's"));
        }
        let settler = abi::our_address(settler);
        // A call that a bridge lacks would tell too, but only by a revert, which each client words its own way.
        let code = chain.code(certifier, at).await?;
        let has_roster = code.windows(4).any(|it| it == Roster::announcedCall::SELECTOR);
        let name = its_name;
        Ok(Self { chain, address, certifier, settler, network, name, system, settings, has_roster })
    }

    /// Nothing at a block before its deployment.
    pub async fn head(&self, at: Block) -> Result<Option<RollupHead>, Error> {
        let next = self.chain.read(self.address, Rollup::nextCall, at);
        match try_join!(next, self.chain.read(self.address, Rollup::stateCall, at)) {
            Ok((next, state)) => {
                Ok(Some(RollupHead { next: Sequence(next), state: State(Digest(state.0)) }))
            }
            Err(Error::NoContract(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The hash of the members whose certificates it takes.
    pub async fn committee(&self, at: Block) -> Result<Keccak, Error> {
        self.chain.read(self.certifier, Certifier::committeeCall, at).await.map(abi::our_hash)
    }

    /// Whether a `batch` is of its rollup, and was proved under the system and settings that it pins.
    pub fn takes(&self, batch: &FinalBatch) -> bool {
        let hashes = [
            batch.rollup.as_str().as_bytes(),
            batch.system.as_str().as_bytes(),
            batch.settings.as_bytes(),
        ];
        batch.network == self.network
            && hashes.map(Keccak::of) == [self.name, self.system, self.settings]
    }

    /// The transaction that settles all these batches, or none.
    pub fn settlement<'a>(
        &self,
        certificates: impl Iterator<Item = &'a Certificate>,
    ) -> Transaction {
        let batches = certificates.map(|Certificate { batch, members, signatures }| Batch {
            sequence: batch.sequence.0,
            data: batch.data.0.into(),
            stateAfter: batch.state_after.0.0.into(),
            certificate: Quorum::of(members, signatures),
        });
        Transaction::call(self.address, &Rollup::settleCall { batches: batches.collect() })
    }

    /// Takes what is `known` forward to the `finalized` block, and gives each batch on the way with its block.
    /// It stays where it is if the node has dropped that state, as when Ethereum finalizes nothing, and goes
    /// only as far as the node's logs do.
    pub async fn settled_since(
        &self,
        known: FinalHead,
        finalized: Block,
    ) -> Result<(FinalHead, Vec<(Sequence, u64)>), Error> {
        let head = match self.head(finalized).await {
            Ok(Some(head)) if finalized.number >= known.block => head,
            Ok(_) | Err(Error::Node(_)) => return Ok((known, Vec::new())),
            Err(error) => return Err(error),
        };
        let whole = FinalHead { block: finalized.number, next: Some(head.next) };
        if known.next == whole.next {
            return Ok((whole, Vec::new()));
        }
        let blocks = known.block + 1..=finalized.number;
        let mut events = self.chain.events::<Rollup::Settled>(self.address, Vec::new(), blocks);
        let mut settled = Vec::new();
        while let Some((event, log)) = events.earlier().await? {
            settled.push((Sequence(event.sequence), log.block_number.unwrap_or_default()));
        }
        settled.reverse();
        match (settled.last(), known.next) {
            (Some(&(Sequence(last), block)), _) => {
                Ok((FinalHead { block, next: Some(Sequence(last + 1)) }, settled))
            }
            (None, Some(next)) => {
                Err(lacking(format!("the settlement of the batches from {next}")))
            }
            (None, None) => Ok((whole, settled)),
        }
    }

    /// The hash of the members that its roster has been told of, and when they may count. A bridge has none.
    pub async fn announced(&self, at: Block) -> Result<Option<(Keccak, u64)>, Error> {
        if !self.has_roster {
            return Ok(None);
        }
        let hash = self.chain.read(self.certifier, Roster::announcedCall, at);
        let (hash, due) = try_join!(hash, self.chain.read(self.certifier, Roster::dueAtCall, at))?;
        Ok((due > 0).then(|| (abi::our_hash(hash), due)))
    }

    /// The transaction that makes the announced members count.
    pub fn enactment(&self) -> Transaction {
        Transaction::call(self.certifier, &Roster::enactCall)
    }

    /// Tells its roster of these `members`, as the governor. It returns when they may count, unless they do.
    pub async fn announce(
        &self,
        poster: &mut Poster,
        members: &BTreeSet<Address>,
    ) -> Result<Option<u64>, Error> {
        let wanted = |at| async move {
            let known = match self.announced(at).await? {
                Some((hash, _)) => hash,
                None => self.committee(at).await?,
            };
            let call = Roster::announceCall { members: abi::addresses(members) };
            Ok((known != committee_hash(members)).then(|| Transaction::call(self.certifier, &call)))
        };
        let finalized = poster.finish(wanted).await?;
        Ok(poster.persist(|| self.announced(finalized)).await?.map(|(_, due)| due))
    }
}
