//! A coordinator's own Ethereum node, through which it reads its network's bridge.

use async_trait::async_trait;
use coppice_ethereum::Observer;
use coppice_market::{ContractState, Inflow};

/// Each call reads one block, and may take any time. An error says what is wrong, for the operator.
#[async_trait]
pub trait Ethereum: Send + Sync {
    /// The contract at the newest block, unless it has no code there.
    async fn latest(&self) -> Result<Option<ContractState>, String>;

    /// The same at the finalized block, with as many inflows after the `credited` as fit a sighting.
    /// Unless it is to read `afresh`, it may recall a block that it has read before.
    async fn finalized(
        &self,
        credited: u64,
        afresh: bool,
    ) -> Result<Option<(ContractState, Vec<Inflow>)>, String>;
}

#[async_trait]
impl Ethereum for Observer {
    async fn latest(&self) -> Result<Option<ContractState>, String> {
        Observer::latest(self).await.map_err(|it| it.to_string())
    }

    async fn finalized(
        &self,
        credited: u64,
        afresh: bool,
    ) -> Result<Option<(ContractState, Vec<Inflow>)>, String> {
        Observer::finalized(self, credited, afresh).await.map_err(|it| it.to_string())
    }
}
