//! Reading a network's `Bridge`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use alloy_rpc_types_eth::Log;
use alloy_sol_types::{SolCall, SolValue};
use coppice_market::{Amount, BridgeContract, BridgeFounding, Inflow, PostedSheet, Sighting};
use coppice_proof::{Address, Digest, Keccak};
use futures::try_join;

use crate::abi::{self, Bridge, Certifier, bytecode};
use crate::chain::{Block, Chain};
use crate::error::Error;
use crate::logs::{Events, lacking};
use crate::node::{PATIENCE, persist};
use crate::token::token_balance;
use crate::transaction::Transaction;

/// A bridge, as one Ethereum node shows it.
#[derive(Clone, Debug)]
pub struct BridgeReader {
    chain: Chain,
    contract: BridgeContract,
}

/// A bridge's inflows, from one of them back, each checked against the hash that follows it. So none is
/// missing, or from another fork.
pub(crate) struct Inbox<'a> {
    events: Events<'a, Bridge::Queued>,
    /// The number and the hash of the one that it gives next.
    next: (u64, Keccak),
}

/// A bridge at one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BridgeState {
    /// The number of the latest inflow.
    pub inflow_count: u64,
    /// The sum of all inflows.
    pub deposited: Amount,
    /// Its latest sheet.
    pub posted: PostedSheet,
    /// Whether it is frozen.
    pub is_frozen: bool,
    /// The hash of those who sign the next sheet, and certificates.
    pub committee: Keccak,
}

/// The parameters of a bridge that the genesis file does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct BridgeTerms {
    /// The most that a deposit may leave in it.
    pub cap: Amount,
    /// Who may freeze it at any time.
    pub guardian: Address,
    /// Seconds from the posting of a sheet until it pays.
    pub dispute_period: u32,
    /// Seconds without a sheet after which anybody may freeze it.
    pub timeout: u32,
}

impl BridgeReader {
    /// The `chain` must be the contract's.
    pub fn new(chain: Chain, contract: BridgeContract) -> Self {
        assert_eq!(
            chain.id(),
            contract.chain_id,
            "the caller has chosen the chain by the contract"
        );
        Self { chain, contract }
    }

    /// The bridge at an `address`, for those who have no genesis file.
    pub async fn at(chain: Chain, address: Address) -> Result<Self, Error> {
        let read = || async {
            let at = chain.latest().await?;
            try_join!(
                chain.read(address, Bridge::tokenCall, at),
                chain.read(address, Bridge::unitCall, at)
            )
        };
        let (token, unit) = persist(PATIENCE, read).await?;
        let (token, unit) = (abi::our_address(token), unit.saturating_to());
        Ok(Self { contract: BridgeContract { chain_id: chain.id(), address, token, unit }, chain })
    }

    /// The node that it reads.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Where it is, and what it holds.
    pub fn contract(&self) -> BridgeContract {
        self.contract
    }

    /// Nothing at a block before its deployment.
    pub async fn state(&self, at: Block) -> Result<Option<BridgeState>, Error> {
        let number = match self.read(Bridge::checkpointCountCall, at).await {
            Err(Error::NoContract(_)) => return Ok(None),
            number => number?,
        };
        let (inflow_count, deposited, record, time, frozen_at, committee) = try_join!(
            self.read(Bridge::inboxCountCall, at),
            self.read(Bridge::depositedCall, at),
            self.read(Bridge::checkpointsCall { number }, at),
            self.read(Bridge::checkpointTimeCall, at),
            self.read(Bridge::frozenAtCall, at),
            self.read(Certifier::committeeCall, at),
        )?;
        // Anvil can show a state that is half a block ahead: see the poster.
        if record.hash.is_zero() {
            return Err(Error::Node("it has shown two states of one block".into()));
        }
        Ok(Some(BridgeState {
            inflow_count,
            deposited: Amount(deposited),
            posted: PostedSheet { number, short_hash: record.hash.0, time },
            is_frozen: frozen_at != 0,
            committee: abi::our_hash(committee),
        }))
    }

    /// The same at a block that must have the contract.
    pub async fn live_state(&self, at: Block) -> Result<BridgeState, Error> {
        self.state(at).await?.ok_or(Error::NoContract(self.contract.address))
    }

    /// The id of the network whose money it holds.
    pub async fn network(&self, at: Block) -> Result<Digest, Error> {
        Ok(Digest(self.read(Certifier::networkCall, at).await?.0))
    }

    /// Its terms, with the cap as it is at this block.
    pub async fn terms(&self, at: Block) -> Result<BridgeTerms, Error> {
        let (cap, guardian, dispute_period, timeout) = try_join!(
            self.read(Bridge::capCall, at),
            self.read(Bridge::guardianCall, at),
            self.read(Bridge::disputePeriodCall, at),
            self.read(Bridge::timeoutCall, at),
        )?;
        let (cap, guardian) = (Amount(cap), abi::our_address(guardian));
        Ok(BridgeTerms { cap, guardian, dispute_period, timeout })
    }

    /// The tokens that it has, in whole units of the ledger.
    pub async fn held(&self, at: Block) -> Result<Amount, Error> {
        let BridgeContract { address, token, unit, .. } = self.contract;
        let tokens = token_balance(&self.chain, token, address, at).await?;
        Ok(Amount((tokens / u128::from(unit.max(1))).try_into().unwrap_or(u64::MAX)))
    }

    /// All that claims and the escape have paid to an `owner`.
    pub async fn paid(&self, owner: Address, at: Block) -> Result<Amount, Error> {
        let paid = self.read(Bridge::paidCall { owner: abi::address(owner) }, at).await?;
        Ok(Amount(paid.try_into().unwrap_or(u64::MAX)))
    }

    /// The inflows with these `numbers`, which the inbox must have at this block. They come from logs,
    /// and are checked against the inbox's hash, so none is missing or from another fork.
    pub async fn inflows(
        &self,
        numbers: RangeInclusive<u64>,
        at: Block,
    ) -> Result<Vec<Inflow>, Error> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let (mut inbox, mut inflows) = (self.inbox(numbers.clone(), at).await?, Vec::new());
        for _ in numbers {
            inflows.push(inbox.earlier().await?.0);
        }
        inflows.reverse();
        Ok(inflows)
    }

    /// The same one by one, from the last.
    pub(crate) async fn inbox(
        &self,
        numbers: RangeInclusive<u64>,
        at: Block,
    ) -> Result<Inbox<'_>, Error> {
        let (last, blocks) = (*numbers.end(), self.blocks(at).await?);
        // Nodes take only so many topics.
        let few = numbers.take(Sighting::MAX_INFLOWS + 1);
        let mut topics = Vec::from_iter(few.map(|number| U256::from(number).into()));
        if topics.len() > Sighting::MAX_INFLOWS {
            topics.clear();
        }
        let next = (last, self.inbox_hash(last, at).await?);
        Ok(Inbox { events: self.chain.events(self.contract.address, topics, blocks), next })
    }

    /// The hash of the inflow with this `number`.
    pub(crate) async fn inbox_hash(&self, number: u64, at: Block) -> Result<Keccak, Error> {
        self.read(Bridge::inboxHashCall { number }, at).await.map(abi::our_hash)
    }

    /// Fails unless it was created from this program's bytecode, for this `network` and these `founders`.
    ///
    /// It compares the transaction that created it. The code at the address would not do: another
    /// constructor can leave the same code, and false deposits in its storage.
    pub async fn check_founding(
        &self,
        network: Digest,
        founders: &BTreeSet<Address>,
    ) -> Result<BridgeTerms, Error> {
        let BridgeContract { address, token, unit, .. } = self.contract;
        let wrong = |what: &str| Error::WrongContract(format!("the bridge at {address} {what}"));
        let deployed_in = *self.blocks(self.chain.latest().await?).await?.start();
        let sent = self.chain.transactions(deployed_in).await?;
        let creation = sent.iter().find(|&it| {
            it.is_create() && it.inner.signer().create(it.nonce()) == abi::address(address)
        });
        let code = bytecode::decode(bytecode::BRIDGE);
        let arguments = creation.and_then(|it| it.input().strip_prefix(&code[..]));
        let given = arguments.and_then(|it| abi::BridgeParameters::abi_decode_params(it).ok());
        let given = given.ok_or_else(|| wrong("was not created from this release's bytecode"))?;
        let differences = [
            (given.token != abi::address(token), "holds another token"),
            (given.unit != U256::from(unit), "has another unit"),
            (given.network != network.0, "is another network's"),
            (given.founders != abi::addresses(founders), "has other founders"),
        ];
        if let Some((_, what)) = differences.into_iter().find(|(differs, _)| *differs) {
            return Err(wrong(what));
        }
        let (cap, guardian) = (Amount(given.cap), abi::our_address(given.guardian));
        Ok(BridgeTerms {
            cap,
            guardian,
            dispute_period: given.disputePeriod,
            timeout: given.timeout,
        })
    }

    /// Fails unless the contract has the network, token and unit of the `founding`.
    pub async fn check(chain: Chain, founding: BridgeFounding) -> Result<Self, Error> {
        let reader = Self::at(chain, founding.contract.address).await?;
        let read = || async { reader.network(reader.chain.latest().await?).await };
        let network = persist(PATIENCE, read).await?;
        if (BridgeFounding { network, contract: reader.contract }) == founding {
            return Ok(reader);
        }
        Err(Error::WrongContract(format!(
            "the bridge at {} has another network, token or unit than the genesis file; send it nothing",
            founding.contract.address
        )))
    }

    /// One transaction that makes all these `calls` of it, or none.
    pub(crate) fn transaction(&self, mut calls: Vec<Vec<u8>>) -> Transaction {
        if calls.len() == 1 {
            return Transaction::new(Some(self.contract.address), calls.remove(0));
        }
        let calls = calls.into_iter().map(Into::into).collect();
        Transaction::call(self.contract.address, &Bridge::multicallCall { calls })
    }

    /// The blocks that can have its logs.
    pub(crate) async fn blocks(&self, at: Block) -> Result<RangeInclusive<u64>, Error> {
        Ok(self.read(Bridge::deployedInCall, at).await?..=at.number)
    }

    pub(crate) async fn read<C: SolCall>(&self, call: C, at: Block) -> Result<C::Return, Error> {
        self.chain.read(self.contract.address, call, at).await
    }
}

impl Inbox<'_> {
    /// The inflow before the last that it gave, with its log.
    pub(crate) async fn earlier(&mut self) -> Result<(Inflow, Log), Error> {
        let (number, hash) = self.next;
        while let Some((event, log)) = self.events.earlier().await? {
            let inflow = Inflow::from(event);
            if inflow.hash() == hash {
                self.next = (number - 1, inflow.previous);
                return Ok((inflow, log));
            }
            if inflow.number < number {
                break;
            }
        }
        Err(lacking(format!("deposit {number}")))
    }
}
