//! A coordinator's Ethereum node, which reads a model of the chain and can be made to fail or lie.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_chain_model::{Chain, Contract};
use coppice_coordinator::machine::Ethereum;
use coppice_market::{Amount, ContractState, Inflow};
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::time::sleep;

/// How an [`EthereumNode`] answers. Those that lie in the same way lie alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// Truly.
    #[default]
    Sound,
    /// With an error.
    Refusing,
    /// Not while this lasts.
    Hanging,
    /// As if the chain had ended at this block, which was finalized.
    StuckAt(usize),
    /// As if every later block were empty.
    ForkedAt(usize),
    /// It calls the latest block finalized.
    Hasty,
    /// With one more inflow, to this account.
    Inventing(Address),
    /// With a sheet that nobody has made.
    Forging,
    /// With a freeze.
    Freezing,
    /// With this time for every block.
    Misdating(u64),
}

/// One node of a chain.
pub struct EthereumNode {
    chain: Arc<Mutex<Chain>>,
    condition: Mutex<Condition>,
}

impl EthereumNode {
    /// A sound node of this `chain`.
    pub fn of(chain: &Arc<Mutex<Chain>>) -> Arc<EthereumNode> {
        Arc::new(EthereumNode { chain: chain.clone(), condition: Mutex::default() })
    }

    /// From the next call on.
    pub fn set(&self, condition: Condition) {
        *self.condition.lock() = condition;
    }

    async fn read(&self, wants_finalized: bool) -> Result<(ContractState, Contract), String> {
        while *self.condition.lock() == Condition::Hanging {
            sleep(Duration::from_secs(1)).await;
        }
        let (condition, chain) = (*self.condition.lock(), self.chain.lock());
        let mut contract = match condition {
            Condition::Refusing => return Err("its Ethereum node refuses".into()),
            Condition::StuckAt(block) | Condition::ForkedAt(block) => chain.blocks[block].clone(),
            _ if condition == Condition::Hasty || !wants_finalized => chain.head().clone(),
            _ => chain.blocks[chain.finalized].clone(),
        };
        let mut state = contract.state();
        match condition {
            Condition::Inventing(account) => _ = contract.deposit(account, Amount(1_000_000)),
            Condition::Forging => state.posted.number += 1,
            Condition::ForkedAt(_) => state.time = chain.head().now,
            Condition::Freezing => state.is_frozen = true,
            Condition::Misdating(time) => state.time = time,
            _ => {}
        }
        Ok((state, contract))
    }
}

#[async_trait]
impl Ethereum for EthereumNode {
    async fn latest(&self) -> Result<Option<ContractState>, String> {
        Ok(Some(self.read(false).await?.0))
    }

    async fn finalized(
        &self,
        credited: u64,
        _afresh: bool,
    ) -> Result<Option<(ContractState, Vec<Inflow>)>, String> {
        let (state, contract) = self.read(true).await?;
        Ok(Some((state, contract.inflows_after(credited))))
    }
}
