//! Workers at the peer port: this coordinator's own, for their links, and any member's, for blobs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use coppice_proof::MachineName;
use coppice_worker::link::{self, PeerName, Peers};
use coppice_worker::server::Dialler;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Revocations;
use crate::Node;

/// How often the list of revoked workers is read for each link.
const REVOCATION_INTERVAL: Duration = Duration::from_secs(1);
/// A list that cannot be read may name any worker. So many failures in a row end a link, since one may be a blip.
const FAILED_READS: u32 = 3;

/// What a worker has come for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Link,
    Transfers,
}

/// Decides which workers are let in, and serves them.
pub(super) struct WorkerDoor {
    pub(super) node: Arc<Node>,
    pub(super) peers: Arc<Peers<Dialler>>,
    pub(super) revocations: Revocations,
    /// Fires once the other members have had their say on the `revocations`.
    pub(super) is_list_current: CancellationToken,
}

impl WorkerDoor {
    /// Whether `caller` may come in. A worker of this coordinator's is told why not.
    pub(super) async fn admits(
        &self,
        caller: PeerName,
        purpose: Purpose,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> bool {
        let name = match (purpose, caller) {
            (Purpose::Transfers, _) => return self.peers.admits(caller).await,
            (Purpose::Link, (signer, Some(name))) if signer == self.node.address() => name,
            (Purpose::Link, _) => return false,
        };
        let is_current =
            timeout(REVOCATION_INTERVAL, self.is_list_current.cancelled()).await.is_ok();
        let refusal = match self.is_revoked(name).await {
            Ok(false) if is_current => return true,
            Ok(false) => "the coordinator has yet to reach a majority of the members".into(),
            Ok(true) => format!("the credential of {name} has been revoked"),
            Err(error) => format!("the coordinator cannot read its revocations: {error}"),
        };
        link::accept(stream, self.node.core.identity.network, name, |_| Err(refusal)).await;
        false
    }

    /// Serves a `caller` that was admitted, until it leaves or loses its right.
    pub(super) async fn serve(
        &self,
        caller: PeerName,
        purpose: Purpose,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) {
        let (Purpose::Link, Some(name)) = (purpose, caller.1) else {
            return self.peers.serve(self.node.workers().built_in.clone(), caller, stream).await;
        };
        tokio::select! {
            () = self.node.serve_worker(name, stream) => {}
            ended = self.until_revoked(name) => match ended {
                Ok(()) => tracing::warn!(worker = %name, "dropped a revoked worker"),
                Err(error) => tracing::error!(worker = %name, %error, "dropped a worker, since the list of revoked workers is unreadable"),
            },
        }
    }

    async fn until_revoked(&self, name: MachineName) -> io::Result<()> {
        let mut failures = 0;
        loop {
            match self.is_revoked(name).await {
                Ok(true) => return Ok(()),
                Ok(false) => failures = 0,
                Err(error) if failures + 1 == FAILED_READS => return Err(error),
                Err(_) => failures += 1,
            }
            sleep(REVOCATION_INTERVAL).await;
        }
    }

    async fn is_revoked(&self, name: MachineName) -> io::Result<bool> {
        let revocations = self.revocations.clone();
        spawn_blocking(move || revocations.contains(name)).await?
    }
}
