//! The few JSON-RPC calls that are needed of an Ethereum node.

use std::time::Duration;

use alloy_consensus::{Header, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Sealed, U64};
use anyhow::{Context, Result, bail, ensure};
use coppice_evm::{Block, Entry};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

/// For one call. anvil rebuilds its whole trie for each proof.
const TIMEOUT: Duration = Duration::from_secs(120);
/// In bytes. A block of 2^32 gas could be larger, but no prover could prove that.
const MAX_RESPONSE: u64 = 256 << 20;

/// A node that answers for the state after any recent block, which is named by its hash.
pub trait Archive: Sync {
    /// The block's header, in RLP.
    fn encoded_header(&self, block: B256) -> Result<Bytes>;
    /// As `eth_getCode`.
    fn code(&self, block: B256, address: Address) -> Result<Bytes>;
    /// As `eth_getProof`: the trie nodes on the path to the entry, whether it exists or not.
    fn proof(&self, block: B256, entry: Entry) -> Result<Vec<Bytes>>;
}

/// A connection to a node over plain HTTP. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Node {
    url: String,
    agent: ureq::Agent,
}

/// A block as its node has it.
#[derive(Clone, Debug)]
pub struct MinedBlock {
    /// The node's own header, which the transition has to reproduce.
    pub header: Sealed<Header>,
    /// What was chosen for it. A node does not tell the null entries.
    pub block: Block,
}

#[derive(Deserialize)]
struct RpcBlock<T> {
    hash: B256,
    #[serde(flatten)]
    header: Header,
    transactions: Vec<T>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct AccountProof {
    account_proof: Vec<Bytes>,
    storage_proof: Vec<SlotProof>,
}

#[derive(Deserialize)]
struct SlotProof {
    proof: Vec<Bytes>,
}

impl<T> RpcBlock<T> {
    fn sealed(&self) -> Result<Sealed<Header>> {
        let header = Sealed::new(self.header.clone());
        ensure!(header.hash() == self.hash, "block {}'s header has unknown fields", header.number);
        Ok(header)
    }
}

impl Node {
    /// Connects at the first call.
    pub fn new(url: impl Into<String>) -> Self {
        let config = ureq::Agent::config_builder().timeout_global(Some(TIMEOUT)).proxy(None);
        Self { url: url.into(), agent: config.build().into() }
    }

    /// Any call.
    pub fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let answer = || {
            let mut response = self.agent.post(&self.url).send_json(&request)?;
            let mut answer: Value =
                response.body_mut().with_config().limit(MAX_RESPONSE).read_json()?;
            if let Some(error) = answer.get("error") {
                bail!("{}", error["message"]);
            }
            Ok(T::deserialize(answer.get_mut("result").context("no result")?.take())?)
        };
        answer().with_context(|| format!("{method} failed at {}", self.url))
    }

    /// A call whose answer is a number.
    pub fn number(&self, method: &str, params: Value) -> Result<u64> {
        Ok(self.call::<U64>(method, params)?.to())
    }

    /// The number of the latest block.
    pub fn height(&self) -> Result<u64> {
        self.number("eth_blockNumber", json!([]))
    }

    /// The header that is now at this height.
    pub fn header(&self, number: u64) -> Result<Option<Sealed<Header>>> {
        let params = json!([U64::from(number), false]);
        let block: Option<RpcBlock<B256>> = self.call("eth_getBlockByNumber", params)?;
        block.map(|block| block.sealed()).transpose()
    }

    /// The header with this hash, unless it is not, or no longer, part of the chain.
    pub fn canonical(&self, hash: B256) -> Result<Option<Sealed<Header>>> {
        let Some(header) = self.header_by_hash(hash)? else { return Ok(None) };
        Ok(self.header(header.number)?.filter(|header| header.hash() == hash))
    }

    /// The block that is now at this height.
    pub fn block(&self, number: u64) -> Result<MinedBlock> {
        let params = json!([U64::from(number), true]);
        let found: Option<RpcBlock<TxEnvelope>> = self.call("eth_getBlockByNumber", params)?;
        let found = found.with_context(|| format!("there is no block {number}"))?;
        let header = found.sealed()?;
        let block = Block {
            timestamp: header.timestamp,
            beneficiary: header.beneficiary,
            gas_limit: header.gas_limit,
            base_fee: header.base_fee_per_gas.unwrap_or_default(),
            prevrandao: header.mix_hash,
            transactions: found.transactions.iter().map(|it| it.encoded_2718().into()).collect(),
            null_entries: Vec::new(),
        };
        Ok(MinedBlock { header, block })
    }

    fn header_by_hash(&self, hash: B256) -> Result<Option<Sealed<Header>>> {
        let block: Option<RpcBlock<B256>> =
            self.call("eth_getBlockByHash", json!([hash, false]))?;
        block.map(|block| block.sealed()).transpose()
    }
}

impl Archive for Node {
    fn encoded_header(&self, block: B256) -> Result<Bytes> {
        let header =
            self.header_by_hash(block)?.with_context(|| format!("there is no block {block}"))?;
        Ok(alloy_rlp::encode(header.inner()).into())
    }

    fn code(&self, block: B256, address: Address) -> Result<Bytes> {
        self.call("eth_getCode", json!([address, {"blockHash": block}]))
    }

    fn proof(&self, block: B256, entry: Entry) -> Result<Vec<Bytes>> {
        let params = json!([entry.address, entry.slot.as_slice(), {"blockHash": block}]);
        let AccountProof { mut account_proof, storage_proof } =
            self.call("eth_getProof", params)?;
        account_proof.extend(storage_proof.into_iter().flat_map(|slot| slot.proof));
        Ok(account_proof)
    }
}
