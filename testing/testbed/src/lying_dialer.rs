//! Puts a liar between a client and one coordinator, on any network.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_client::{Connection, Dial};
use futures::StreamExt;
use futures::channel::mpsc;
use hyper_util::rt::TokioIo;
use tokio::io::{DuplexStream, duplex};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Endpoint;
use tower::service_fn;

use crate::{Lie, Road};

const BUFFER_BYTES: usize = 64 << 10;
/// The liar's own connection must come back after a cut, as a client's does.
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Dials as another dialer does, but whatever goes to one address passes a liar.
pub struct LyingDialer {
    honest: Arc<dyn Dial>,
    address: &'static str,
    door: mpsc::UnboundedSender<DuplexStream>,
    _liar: AbortOnDropHandle<()>,
}

impl LyingDialer {
    /// Has the coordinator at `address` seem to tell `lie`.
    pub fn new(honest: Arc<dyn Dial>, address: &'static str, lie: Lie) -> LyingDialer {
        let dialer = honest.clone();
        let connect = service_fn(move |_| {
            let dialer = dialer.clone();
            async move { dialer.dial(address).await.map(TokioIo::new) }
        });
        let node = Endpoint::from_static("http://node")
            .connect_timeout(PING_INTERVAL)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_INTERVAL)
            .connect_with_connector_lazy(connect);
        let (door, incoming) = mpsc::unbounded();
        LyingDialer { honest, address, door, _liar: lie.tell(Road::Stream, node, incoming.map(Ok)) }
    }
}

#[async_trait]
impl Dial for LyingDialer {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        if address != self.address {
            return self.honest.dial(address).await;
        }
        let (near, far) = duplex(BUFFER_BYTES);
        self.door.unbounded_send(far).map_err(io::Error::other)?;
        Ok(Box::new(near))
    }
}
