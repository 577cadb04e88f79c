//! A connection to one Ethereum node.
//!
//! Every read of state names its block by hash. So several reads show one state, or fail, whatever
//! reorgs come between them.

use std::error::Error as _;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::B256;
use alloy_provider::transport::{RpcError, TransportError};
use alloy_provider::{Provider, ProviderBuilder, RootProvider};
use alloy_rpc_types_eth::{Filter, Log, TransactionRequest};
use alloy_sol_types::{SolCall, SolEvent};
use coppice_proof::{Address, Keccak};

use crate::abi;
use crate::error::Error;
use crate::url::NodeUrl;

/// The longest that one request may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The most blocks whose logs are asked for at once. A node that refuses is asked for half as many.
const LOG_SPAN: u64 = 5_000;

/// An Ethereum node. Clones share its connections.
#[derive(Clone, Debug)]
pub struct Chain {
    pub(crate) node: Node,
    id: u64,
}

/// Its `Debug` hides the provider's, which shows the whole URL.
#[derive(Clone)]
pub(crate) struct Node(RootProvider);

/// A block's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its height.
    pub number: u64,
    /// Its hash.
    pub hash: Keccak,
    /// In seconds since 1970.
    pub time: u64,
    /// In wei for a unit of gas.
    pub base_fee: u64,
}

/// Which of a contract's events of one kind are wanted: those whose first and second indexed fields
/// are among these. An empty list takes all.
pub(crate) type Topics<'a> = [&'a [B256]; 2];

impl Chain {
    /// The id of anvil's chain, whose keys are public.
    pub const LOCAL_ID: u64 = 31_337;

    /// Asks the node nothing, so [`Chain::check_id`] must come before any answer is believed.
    pub fn new(url: &NodeUrl, id: u64) -> Result<Self, Error> {
        // It fails only if the process has its provider already.
        _ = Arc::unwrap_or_clone(coppice_protocol::tls::provider()).install_default();
        let mut client = reqwest::Client::builder().timeout(REQUEST_TIMEOUT).no_proxy();
        client = client.redirect(reqwest::redirect::Policy::none());
        if url.0.scheme() == "http" {
            // A machine may have no certificate authorities.
            client = client.tls_certs_only([]);
        }
        let client =
            client.build().map_err(|it| Error::Unreachable(it.without_url().to_string()))?;
        let node = Node(ProviderBuilder::default().connect_reqwest(client, url.0.clone()));
        Ok(Self { node, id })
    }

    /// Reaches the node, which must be on the `expected` chain if there is one.
    pub async fn connect(url: &NodeUrl, expected: Option<u64>) -> Result<Self, Error> {
        let chain = Self::new(url, expected.unwrap_or_default())?;
        match expected {
            Some(_) => chain.check_id().await.map(|()| chain),
            None => Ok(Self { id: chain.node.get_chain_id().await?, ..chain }),
        }
    }

    /// The chain's id.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Fails unless the node is on this chain.
    pub async fn check_id(&self) -> Result<(), Error> {
        let (expected, found) = (self.id, self.node.get_chain_id().await?);
        if found == expected { Ok(()) } else { Err(Error::WrongChain { expected, found }) }
    }

    /// The newest block, which a reorg may undo.
    pub async fn latest(&self) -> Result<Block, Error> {
        self.block(BlockNumberOrTag::Latest).await
    }

    /// The newest block that nothing can undo.
    pub async fn finalized(&self) -> Result<Block, Error> {
        self.block(BlockNumberOrTag::Finalized).await
    }

    /// Whether a contract is at this `address`.
    pub async fn has_code(&self, address: Address, at: Block) -> Result<bool, Error> {
        Ok(!self.node.get_code_at(abi::address(address)).block_id(at.id()).await?.is_empty())
    }

    /// How many transactions of this `sender` have been mined.
    pub async fn nonce(&self, sender: Address, at: Block) -> Result<u64, Error> {
        Ok(self.node.get_transaction_count(abi::address(sender)).block_id(at.id()).await?)
    }

    /// An account's ether, in wei.
    pub async fn ether(&self, owner: Address, at: Block) -> Result<u128, Error> {
        Ok(self.node.get_balance(abi::address(owner)).block_id(at.id()).await?.saturating_to())
    }

    /// What a `contract` answers to a `call` that changes nothing.
    pub async fn read<C: SolCall>(
        &self,
        contract: Address,
        call: C,
        at: Block,
    ) -> Result<C::Return, Error> {
        let request = TransactionRequest::default().to(abi::address(contract));
        let answer = self.node.call(request.input(call.abi_encode().into())).block(at.id()).await;
        let lacks = || {
            Error::WrongContract(format!(
                "the contract at {contract} has no {}; check the address",
                C::SIGNATURE
            ))
        };
        match answer.map_err(Error::from) {
            Ok(answer) if answer.is_empty() => Err(Error::NoContract(contract)),
            Ok(answer) => C::abi_decode_returns_validate(&answer).map_err(|_| lacks()),
            Err(Error::Reverted(_)) => Err(lacks()),
            Err(error) => Err(error),
        }
    }

    /// A contract's events in these `blocks`, in order. Logs go by height, so a caller that reads
    /// above the finalized block must check them against a state.
    pub(crate) async fn logs<E: SolEvent>(
        &self,
        contract: Address,
        [first, second]: Topics<'_>,
        blocks: RangeInclusive<u64>,
    ) -> Result<Vec<(E, Log)>, Error> {
        let filter = Filter::new().address(abi::address(contract));
        let filter = filter.event_signature(E::SIGNATURE_HASH);
        let filter = filter.topic1(first.to_vec()).topic2(second.to_vec());
        let (mut from, mut span, mut found) = (*blocks.start(), LOG_SPAN, Vec::new());
        while from <= *blocks.end() {
            let to = (from + span - 1).min(*blocks.end());
            match self.node.get_logs(&filter.clone().select(from..=to)).await.map_err(Error::from) {
                Ok(logs) => {
                    for log in logs {
                        let event = E::decode_log_data(log.data());
                        found.push((event.map_err(|it| Error::Node(it.to_string()))?, log));
                    }
                    from = to + 1;
                }
                Err(Error::Node(_)) if to > from => span = (to - from).div_ceil(2),
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    /// The same, but it goes back from the last block only until it has met the event that `is_first`.
    pub(crate) async fn logs_back_to<E: SolEvent>(
        &self,
        contract: Address,
        topics: Topics<'_>,
        blocks: RangeInclusive<u64>,
        is_first: impl Fn(&E) -> bool,
    ) -> Result<Vec<(E, Log)>, Error> {
        let (start, mut pieces) = (*blocks.start(), Vec::new());
        for to in blocks.rev().step_by(LOG_SPAN as usize) {
            let from = to.saturating_sub(LOG_SPAN - 1).max(start);
            let piece = self.logs(contract, topics, from..=to).await?;
            let is_done = piece.iter().any(|(event, _)| is_first(event));
            pieces.push(piece);
            if is_done {
                break;
            }
        }
        Ok(pieces.into_iter().rev().flatten().collect())
    }

    async fn block(&self, tag: BlockNumberOrTag) -> Result<Block, Error> {
        let block = self.node.get_block_by_number(tag).await?;
        let header = block.ok_or_else(|| Error::Node(format!("it has no {tag} block")))?.header;
        Ok(Block {
            number: header.number,
            hash: abi::our_hash(header.hash),
            time: header.timestamp,
            base_fee: header.base_fee_per_gas.unwrap_or_default(),
        })
    }
}

impl Block {
    pub(crate) fn id(self) -> BlockId {
        BlockId::hash(abi::word(self.hash))
    }
}

impl std::ops::Deref for Node {
    type Target = RootProvider;

    fn deref(&self) -> &RootProvider {
        &self.0
    }
}

impl std::fmt::Debug for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Node")
    }
}

impl From<TransportError> for Error {
    fn from(error: TransportError) -> Self {
        match &error {
            RpcError::ErrorResp(answer) if answer.message.contains("revert") => {
                Self::Reverted(abi::explain(&answer.as_revert_data().unwrap_or_default()))
            }
            RpcError::ErrorResp(answer) => Self::Node(format!("{:.200}", answer.message)),
            // The body of such an answer may repeat the URL's path.
            RpcError::Transport(kind) if let Some(answer) = kind.as_http_error() => {
                Self::Node(format!("HTTP status {}", answer.status))
            }
            RpcError::Transport(_) => {
                let causes = std::iter::successors(error.source(), |&it| it.source());
                Self::Unreachable(causes.last().unwrap_or(&error).to_string())
            }
            _ => Self::Node("its answer is not Ethereum's JSON-RPC".into()),
        }
    }
}
