//! What a poster is asked to send.

use std::sync::{Arc, OnceLock};

use alloy_consensus::Transaction as _;
use alloy_primitives::{Bytes, TxKind};
use alloy_provider::Provider;
use alloy_rpc_types_eth::TransactionRequest;
use alloy_sol_types::SolCall;
use coppice_proof::Address;

use crate::abi;
use crate::chain::{Block, Chain};
use crate::error::Error;

/// The only nonce under which a transaction may be signed. The poster sets it when it first sends that.
pub(crate) type Pin = Arc<OnceLock<u64>>;

/// A call, or the creation of a contract.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub(crate) to: TxKind,
    pub(crate) input: Bytes,
    pub(crate) pin: Option<Pin>,
}

impl Transaction {
    /// A call of the contract that it goes `to`, or else a creation.
    pub fn new(to: Option<Address>, input: Vec<u8>) -> Self {
        Self { to: to.map(abi::address).into(), input: input.into(), pin: None }
    }

    /// A `call` of a `contract`.
    pub fn call(contract: Address, call: &impl SolCall) -> Self {
        Self::new(Some(contract), call.abi_encode())
    }

    /// The creation of a contract from its `bytecode`, in hexadecimal, and its constructor's `arguments`.
    pub fn create(bytecode: &str, arguments: &[u8]) -> Self {
        Self::new(None, [&abi::bytecode::decode(bytecode), arguments].concat())
    }

    /// The gas that it takes after this block, unless it would revert.
    pub async fn gas(&self, chain: &Chain, sender: Address, at: Block) -> Result<u64, Error> {
        Ok(chain.node.estimate_gas(self.request(sender)).block(at.id()).await?)
    }

    /// Fails if it would revert after this block.
    pub(crate) async fn try_out(
        &self,
        chain: &Chain,
        sender: Address,
        at: Block,
    ) -> Result<(), Error> {
        Ok(chain.node.call(self.request(sender)).block(at.id()).await.map(drop)?)
    }

    fn request(&self, sender: Address) -> TransactionRequest {
        let request = TransactionRequest { to: Some(self.to), ..TransactionRequest::default() };
        request.from(abi::address(sender)).input(self.input.clone().into())
    }

    /// Whether a `mined` transaction is this one, perhaps with bytes appended that a contract ignores.
    pub(crate) fn is_in(&self, mined: &alloy_rpc_types_eth::Transaction) -> bool {
        mined.kind() == self.to && mined.input().starts_with(&self.input)
    }

    /// The same call with eight random bytes appended, so that no other run's is equal to it.
    pub(crate) fn marked(&self) -> Self {
        let input = [&self.input[..], &rand::random::<[u8; 8]>()].concat().into();
        Self { input, ..self.clone() }
    }

    /// For one that the contract would carry out twice. Signed under one nonce only, it cannot be.
    pub(crate) fn pinned(self, pin: &Pin) -> Self {
        Self { pin: Some(pin.clone()), ..self }
    }
}
