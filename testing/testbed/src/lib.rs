//! What other crates' tests share: a [`Cluster`] in their own process, [`Links`], a [`Bucket`] and a
//! [`MemoryDisk`] that they can break, [`Proxies`] that lie, a [`Flood`] to set on the open ports, and a [`Thief`].

mod anvil;
mod bucket;
mod cluster;
mod ethereum;
mod flood;
mod liar;
mod links;
mod lying_dialer;
mod memory_disk;
mod power_cut;
mod process;
mod provider;
mod proxies;
mod python;
mod rollback;
mod s3_server;
mod thief;
mod worker_link;

use std::time::Duration;

use tokio::time::{sleep, timeout};

pub use self::anvil::{CONTRACT_TOOLS, anvil, anvil_with};
pub use self::bucket::{Bucket, Mood};
pub use self::cluster::{Builder, Cluster, FUNDS};
pub use self::ethereum::{Condition, EthereumNode};
pub use self::flood::{Attack, Flood, JUNK};
pub use self::liar::{Lie, Road};
pub use self::links::{Links, Way};
pub use self::lying_dialer::LyingDialer;
pub use self::memory_disk::{EIO, MemoryDisk, Platter};
pub use self::power_cut::tear;
pub use self::process::{run_within, wait_within};
pub use self::provider::{BadProvider, Habits, Sends};
pub use self::proxies::{Call, Proxies, Reply};
pub use self::python::python;
pub use self::rollback::{Entrance, Signatory, enter_generation, sign_rollback};
pub use self::s3_server::S3Server;
pub use self::thief::{THIEF_TERM, Thief};
pub use self::worker_link::WorkerLink;

/// Only a test that has failed waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Asks `probe` again and again until it has something, which is described as `wanted`.
pub async fn eventually<T>(wanted: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let found = timeout(PATIENCE, async {
        loop {
            match probe().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    });
    found.await.unwrap_or_else(|_| panic!("gave up waiting for {wanted}"))
}
