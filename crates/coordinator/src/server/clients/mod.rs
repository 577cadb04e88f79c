//! The public port: each `call` goes to the gRPC service, or to the [`web`].

mod call;
mod certificates;
mod health;
mod reflection;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use coppice_admission::http;
use futures::Stream;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use self::call::Port;
pub(super) use self::certificates::acceptor;
use super::web;
use crate::{Limits, Node};

/// Serves the public port until it is dropped.
pub(super) async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    tls: TlsAcceptor,
    limits: Limits,
    probes: Router,
) -> Infallible {
    let port = Port { node, web: web::router().merge(probes) };
    http::serve(port, listener, tls, limits, |_, _| async { None }).await
}

/// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
pub async fn serve_connections(
    node: Arc<Node>,
    connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    limits: Limits,
) -> Infallible {
    http::serve_connections(Port { node, web: web::router() }, connections, limits).await
}
