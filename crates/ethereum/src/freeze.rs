//! Ending a bridge.

use crate::abi::Bridge;
use crate::bridge::BridgeReader;
use crate::chain::Block;
use crate::error::Error;
use crate::poster::Poster;
use crate::transaction::Transaction;

/// Freezes the bridge for good, or finds it frozen, and returns a finalized block that shows it. The
/// guardian may at any time, and anybody once a sheet is overdue or a deposit has been ignored.
pub async fn freeze(poster: &mut Poster, bridge: &BridgeReader) -> Result<Block, Error> {
    let address = bridge.contract().address;
    let wanted = |at: Block| async move {
        let state = bridge.live_state(at).await?;
        if state.is_frozen {
            return Ok(None);
        }
        let unread = bridge.read(Bridge::consumedCountCall, at).await? + 1;
        let timeout = u64::from(bridge.read(Bridge::timeoutCall, at).await?);
        if unread <= state.inflow_count {
            let oldest = bridge.inflows(unread..=unread, at).await?[0];
            if at.time > oldest.time + timeout {
                let call = Bridge::freezeIgnoredCall { message: oldest.into() };
                return Ok(Some(Transaction::call(address, &call)));
            }
        }
        Ok(Some(Transaction::call(address, &Bridge::freezeCall)))
    };
    poster.finish(wanted).await
}
