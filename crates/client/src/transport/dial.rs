//! How a connection to a coordinator is made.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tonic::transport::{Channel, Endpoint, Uri};

use crate::Error;

/// Wide enough that a megabyte of inputs crosses a 100 ms link without waiting for credit.
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 16 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Pings only clear away dead connections; hedging and pulses notice trouble much sooner. They are
/// slow because a ping can queue behind a whole batch on a thin link.
const PING_EVERY: Duration = Duration::from_secs(15);
const PING_TIMEOUT: Duration = Duration::from_secs(20);

/// A stream of bytes to a coordinator.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

/// Opens connections. Replace it to go through a tunnel, or over a simulated network.
#[async_trait]
pub trait Dial: Send + Sync {
    /// Connects to `host:port`.
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>>;
}

/// Plain TCP, which is the default.
#[derive(Clone, Copy, Debug)]
pub struct Tcp;

#[async_trait]
impl Dial for Tcp {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Box::new(stream))
    }
}

/// Reads `http://host:port` or `host:port`.
pub(crate) fn parse_url(url: &str) -> Result<Uri, Error> {
    let address = url.trim().trim_end_matches('/');
    let address = address.strip_prefix("http://").unwrap_or(address);
    match format!("http://{address}").parse::<Uri>() {
        Ok(uri) if uri.port().is_some() && uri.path() == "/" => Ok(uri),
        _ => Err(Error::BadUrl(url.into())),
    }
}

/// A channel that dials when it is first used, and again whenever its connection is lost.
pub(super) fn channel(url: &Uri, dialer: Arc<dyn Dial>) -> Channel {
    let connector = tower::service_fn(move |url: Uri| {
        let dialer = Arc::clone(&dialer);
        async move {
            let address = url.authority().expect("parse_url requires a host and a port");
            dialer.dial(address.as_str()).await.map(TokioIo::new)
        }
    });
    Endpoint::from(url.clone())
        .connect_timeout(CONNECT_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .http2_keep_alive_interval(PING_EVERY)
        .keep_alive_timeout(PING_TIMEOUT)
        .connect_with_connector_lazy(connector)
}
