//! What a coordinator reads of its network's bridge. A block that it has read costs one request.

use coppice_market::{BridgeContract, ContractState, Inflow, Sighting};
use tokio::sync::Mutex;

use crate::bridge::{BridgeReader, BridgeState};
use crate::chain::{Block, Chain};
use crate::error::Error;
use crate::url::NodeUrl;

/// The last block that was read, and the bridge there.
type LastRead = Mutex<Option<(Block, Option<BridgeState>)>>;

/// A bridge, as a coordinator's own Ethereum node shows it.
#[derive(Debug)]
pub struct Observer {
    reader: BridgeReader,
    latest: LastRead,
    finalized: LastRead,
}

impl Observer {
    /// Asks the node nothing, since a coordinator must start while that is away.
    pub fn new(url: &NodeUrl, contract: BridgeContract) -> Result<Self, Error> {
        let reader = BridgeReader::new(Chain::new(url, contract.chain_id)?, contract);
        Ok(Self { reader, latest: LastRead::default(), finalized: LastRead::default() })
    }

    /// The contract at the newest block, unless it has no code there.
    pub async fn latest(&self) -> Result<Option<ContractState>, Error> {
        let block = self.reader.chain().latest().await?;
        Ok(self.state(block, &self.latest).await?.map(|state| dated(state, block)))
    }

    /// The same at the finalized block, with as many inflows after the `credited` as fit a sighting.
    ///
    /// A false node may show a false state under a true block's hash. So whoever repeats what it has read
    /// must read it `afresh`, or the lie would outlast the node.
    pub async fn finalized(
        &self,
        credited: u64,
        afresh: bool,
    ) -> Result<Option<(ContractState, Vec<Inflow>)>, Error> {
        if afresh {
            *self.finalized.lock().await = None;
        }
        let block = self.reader.chain().finalized().await?;
        let Some(state) = self.state(block, &self.finalized).await? else { return Ok(None) };
        let last = state.inflow_count.min(credited + Sighting::MAX_INFLOWS as u64);
        Ok(Some((dated(state, block), self.reader.inflows(credited + 1..=last, block).await?)))
    }

    /// The node at a URL may be replaced at any time, so its chain is checked with each new block.
    async fn state(&self, block: Block, last: &LastRead) -> Result<Option<BridgeState>, Error> {
        let mut last = last.lock().await;
        if let Some((_, state)) = last.filter(|(read, _)| *read == block) {
            return Ok(state);
        }
        self.reader.chain().check_id().await?;
        Ok(last.insert((block, self.reader.state(block).await?)).1)
    }
}

fn dated(BridgeState { posted, is_frozen, .. }: BridgeState, block: Block) -> ContractState {
    ContractState { time: block.time, posted, is_frozen }
}
