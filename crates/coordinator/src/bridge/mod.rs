//! A coordinator's part in a network's bridge. It only reads Ethereum, and no client waits for that.
//!
//! | | reads | so that |
//! |---|---|---|
//! | the [`observer`] | the finalized block | the market credits inflows, and settles and cuts sheets |
//! | the [`cross_check`] | the latest block | a market that the contract has left behind serves nobody |

mod cross_check;
mod observer;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use crate::log::{Identity, Log};
use crate::machine::{Ethereum, Tasks};
use crate::replica::Replica;

/// A block comes every 12 s on Ethereum, and about every second on a trial chain.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Follows the bridge's contract for one coordinator.
pub(crate) struct ChainFollower {
    pub(crate) ethereum: Arc<dyn Ethereum>,
    pub(crate) identity: Arc<Identity>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
}

impl ChainFollower {
    pub(crate) fn start(self, tasks: &Tasks) {
        let follower = Arc::new(self);
        tasks.spawn_urgent(follower.clone().judge_market());
        tasks.spawn(follower.clone().follow_latest_block());
        tasks.spawn(follower.log_sightings());
    }
}

async fn within<T>(
    patience: Duration,
    read: impl Future<Output = Result<T, String>>,
) -> Result<T, String> {
    let late = |_| Err(format!("its Ethereum node has not answered for {patience:?}"));
    timeout(patience, read).await.unwrap_or_else(late)
}
