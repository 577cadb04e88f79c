//! A coordinator that has moved calls its absent workers, whose settings still name its old place.

use std::convert::Infallible;
use std::time::Duration;

use coppice_protocol::tls::Certificate;
use coppice_worker::Source;
use coppice_worker::link::places_since_a_move;
use coppice_worker::server::Dialler;
use futures::future::join_all;
use tokio::time::sleep;

use crate::Node;

/// The pause between two rounds. A worker that has restarted goes for about this long without a link.
const REDIRECT_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn redirect_absent_workers(node: &Node, certificate: Certificate) -> Infallible {
    let (dialler, coordinator) = (Dialler { certificate, routes: [].into() }, node.address());
    loop {
        sleep(REDIRECT_INTERVAL).await;
        let places = places_since_a_move(&node.core.replica.membership.lock(), coordinator);
        let Some(places) = places else { continue };
        let redirect = async |(name, address)| {
            let worker = Source { coordinator, worker: Some(name), address };
            if let Err(error) = dialler.redirect(&worker, &places).await {
                tracing::debug!(%name, %error, "an absent worker took no redirect");
            }
        };
        join_all(node.workers().absent().into_iter().map(&redirect)).await;
    }
}
