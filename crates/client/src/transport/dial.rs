//! How a connection to a coordinator is made.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use coppice_proof::MachineName;
use coppice_protocol::{RpcUrl, Security, release, tcp};
use futures::future::{OptionFuture, select_ok};
use hyper_util::rt::TokioIo;
use tokio::{
    io::BufReader,
    time::{sleep, timeout},
};
use tonic::transport::{Channel, Endpoint, Uri};

use super::Connection;
use super::former_places::FormerPlaces;
use super::trust::{self, Roots};
use crate::Error;

/// One stream pushes the inputs of all a machine's slots, and HTTP/2 returns credit only when half of a
/// window is spent. So 8 MiB always cross without waiting a round trip for credit.
const STREAM_WINDOW: u32 = 16 << 20;
const CONNECTION_WINDOW: u32 = 32 << 20;
/// TLS asks for 4 kB at a time, which would be sixty system calls for one proof.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// For TCP alone. A coordinator that thousands reach at once may take much longer to get round to
/// the TLS handshake, and to start again would be to join the back of its queue.
const DIAL_TIMEOUT: Duration = Duration::from_secs(8);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// What each of a mover's places has over the next: about one handshake across an ocean.
const HEAD_START: Duration = Duration::from_millis(250);

/// Pings only clear away dead connections; hedging and pulses notice trouble much sooner. They are
/// slow because a ping can queue behind a whole batch on a thin link.
const PING_EVERY: Duration = Duration::from_secs(15);
const PING_TIMEOUT: Duration = Duration::from_secs(20);

/// Opens connections, on which the client then puts TLS. Replace it to go through a tunnel, or over a simulated network.
#[async_trait]
pub trait Dial: Send + Sync {
    /// Connects to `host:port`.
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>>;

    /// Whether its connections gain speed only as they carry bytes. A prover then warms one before tight batches need it.
    fn has_slow_start(&self) -> bool {
        false
    }
}

/// Plain TCP, which is the default.
#[derive(Clone, Copy, Debug)]
pub struct Tcp;

#[async_trait]
impl Dial for Tcp {
    fn has_slow_start(&self) -> bool {
        true
    }

    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        Ok(Box::new(BufReader::with_capacity(READ_BUFFER_BYTES, tcp::connect(address).await?)))
    }
}

/// Reads a coordinator's URL.
pub(crate) fn parse_url(url: &str) -> Result<RpcUrl, Error> {
    url.parse().map_err(|why| Error::BadUrl(url.into(), why))
}

/// How a client's connections are made and secured.
#[derive(Clone)]
pub(crate) struct Connector {
    pub(crate) dialer: Arc<dyn Dial>,
    pub(crate) roots: Option<Roots>,
    pub(crate) former_places: FormerPlaces,
}

impl Default for Connector {
    fn default() -> Self {
        Self { dialer: Arc::new(Tcp), roots: None, former_places: FormerPlaces::default() }
    }
}

/// A channel that dials when it is first used, and again whenever its connection is lost.
/// With a `worker`, it leads to that worker of the URL's coordinator.
pub(super) fn channel(url: &RpcUrl, worker: Option<MachineName>, connector: &Connector) -> Channel {
    let scheme = if url.security == Security::Cleartext { "http" } else { "https" };
    let origin: Uri = format!("{scheme}://{}", url.place).parse().expect("the URL was parsed");
    let route = Arc::new((url.clone(), connector.clone()));
    let connector = tower::service_fn(move |_| {
        let route = Arc::clone(&route);
        async move {
            let (url, Connector { dialer, roots, former_places }) = &*route;
            let connect = |(place, turn): (String, u32)| {
                Box::pin(async move {
                    OptionFuture::from((turn > 0).then(|| sleep(HEAD_START * turn))).await;
                    let connection = timeout(DIAL_TIMEOUT, dialer.dial(&place)).await??;
                    trust::secure(connection, url, worker, roots.as_ref()).await
                })
            };
            let mut places = vec![url.place.clone()];
            if worker.is_none() {
                places.extend(former_places.of(url));
            }
            let attempts: Vec<_> = places.into_iter().zip(0..).map(connect).collect();
            select_ok(attempts).await.map(|(connection, _)| TokioIo::new(connection))
        }
    });
    // The connector has the real URL. Told of `https`, tonic might add a TLS of its own.
    Endpoint::from_static("http://coordinator")
        .origin(origin)
        .user_agent(release::STATEMENT)
        .expect("a version is fit for a header")
        .connect_timeout(CONNECT_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .http2_keep_alive_interval(PING_EVERY)
        .keep_alive_timeout(PING_TIMEOUT)
        .connect_with_connector_lazy(connector)
}
