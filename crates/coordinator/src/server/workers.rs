//! Taking in the links of this coordinator's remote workers, which come to its peer port.

use std::io;
use std::sync::Arc;

use coppice_proof::MachineName;
use coppice_worker::{Worker, link};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Revocations;
use crate::Node;
use crate::timeouts::REVOCATION_INTERVAL;

/// Serves the link of the worker that has proved to be called `name`, until it ends.
///
/// A name has one link at a time, and the first stays. If the last stayed, two processes with one
/// credential would displace each other for ever. A dead link is dropped within two seconds.
pub async fn serve_worker(
    node: Arc<Node>,
    name: MachineName,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) {
    serve(&node, name, stream, None).await;
}

async fn serve(
    node: &Node,
    name: MachineName,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    refusal: Option<String>,
) {
    /// Makes looking for a name and listing it one step.
    static LISTING: Mutex<()> = Mutex::new(());
    let mut was_listed = false;
    let attach = |worker: Arc<dyn Worker>| {
        refusal.map_or(Ok(()), Err)?;
        let _turn = LISTING.lock();
        if node.status().workers.iter().any(|listed| listed.name == name) {
            return Err(format!("a worker called {name} is linked already"));
        }
        tracing::info!(worker = %name, "a worker has joined");
        was_listed = true;
        Ok(node.attach_worker(worker))
    };
    let reason = link::accept(stream, node.core.opener.network(), name, attach).await;
    match was_listed {
        true => tracing::warn!(worker = %name, %reason, "a worker has gone"),
        false => tracing::debug!(worker = %name, %reason, "refused a worker"),
    }
}

/// Does as [`serve_worker`] for as long as `name` is not revoked.
pub(super) async fn serve_unless_revoked(
    node: Arc<Node>,
    name: MachineName,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    revocations: Revocations,
) {
    let is_revoked = async || {
        let revocations = revocations.clone();
        spawn_blocking(move || revocations.contains(name)).await.map_err(io::Error::from)?
    };
    // A list that cannot be read keeps newcomers out, but ends no link.
    let refusal = match is_revoked().await {
        Ok(false) => None,
        Ok(true) => Some(format!("the credential of {name} has been revoked")),
        Err(error) => Some(format!("the coordinator cannot read its revocations: {error}")),
    };
    let revocation = async {
        sleep(REVOCATION_INTERVAL).await;
        while !is_revoked().await.unwrap_or(false) {
            sleep(REVOCATION_INTERVAL).await;
        }
    };
    tokio::select! {
        () = serve(&node, name, stream, refusal) => {}
        () = revocation => tracing::warn!(worker = %name, "dropped a worker that has been revoked"),
    }
}
