//! An attacker's connection, with none of the SDK's manners.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use bytes::{BufMut, Bytes, BytesMut};
use coppice_protocol::tls::{self, Certificate, SERVER_NAME, Verifier};
use coppice_protocol::{Member, RpcUrl};
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Connects to a `place` on loopback. Hanging up will leave no port in `TIME_WAIT`.
pub(super) async fn connect(place: &str, from: Option<Ipv4Addr>) -> Result<TcpStream> {
    let (socket, place) = (TcpSocket::new_v4()?, place.parse::<SocketAddr>()?);
    assert!(place.ip().is_loopback(), "floods stay on this machine");
    if let Some(from) = from {
        socket.bind((from, 0).into())?;
    }
    let socket = socket.connect(place).await?;
    socket.set_nodelay(true)?;
    socket.set_zero_linger()?;
    Ok(socket)
}

pub(super) async fn shake_hands(
    place: &str,
    own: Option<&Certificate>,
) -> Result<TlsStream<TcpStream>> {
    let connector = TlsConnector::from(Arc::new(tls::client(Verifier::new(|_| true), own)));
    Ok(connector.connect(SERVER_NAME.try_into()?, connect(place, None).await?).await?)
}

/// A gRPC message that claims to be `size` bytes long, and starts with `bytes`.
pub(super) fn declare(size: usize, bytes: &[u8]) -> Bytes {
    let mut framed = BytesMut::zeroed(1);
    framed.put_u32(size as u32);
    framed.put(bytes);
    framed.freeze()
}

pub(super) fn frame(message: &impl prost::Message) -> Bytes {
    declare(message.encoded_len(), &message.encode_to_vec())
}

#[derive(Clone)]
pub(super) struct Line(SendRequest<Bytes>, &'static str);

impl Line {
    /// The node may send `window` bytes of each answer before it is read.
    pub(super) async fn open(victim: &Member, window: u32) -> Result<Line> {
        let stream = shake_hands(&RpcUrl::of(victim).place, None).await?;
        let mut builder = h2::client::Builder::new();
        let (sender, connection) = builder.initial_window_size(window).handshake(stream).await?;
        tokio::spawn(connection);
        Ok(Line(sender, if victim.peer.is_empty() { "Worker" } else { "Coordinator" }))
    }

    /// Starts a call with `bytes`, and leaves it open.
    pub(super) async fn begin(
        &self,
        method: &str,
        bytes: Bytes,
    ) -> Result<(ResponseFuture, SendStream<Bytes>)> {
        let request = http::Request::post(format!("https://victim/coppice.v1.{}/{method}", self.1));
        let request = request.header("content-type", "application/grpc").body(())?;
        let (response, mut body) = self.0.clone().ready().await?.send_request(request, false)?;
        body.send_data(bytes, false)?;
        Ok((response, body))
    }

    /// Makes a call, and waits for the start of its answer.
    pub(super) async fn call(&self, method: &str, bytes: Bytes) -> Result<h2::RecvStream> {
        let (response, mut body) = self.begin(method, bytes).await?;
        let _ = body.send_data(Bytes::new(), true);
        Ok(response.await?.into_body())
    }
}
