//! The public port: each `call` goes to the gRPC [`Service`], to the built-in worker or to the [`web`].

mod call;
mod certificates;
mod health;
mod reflection;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use coppice_admission::{Visitor, http};
use coppice_worker::Port;
use futures::Stream;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use self::call::Connection;
pub(super) use self::certificates::acceptor;
use super::service::Service;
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
    http::serve(listener, tls, limits, handlers(node, web::router().merge(probes))).await
}

/// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
pub async fn serve_connections(
    node: Arc<Node>,
    connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
) -> Infallible {
    http::serve_connections(connections, handlers(node, web::router())).await
}

fn handlers(node: Arc<Node>, web: Router) -> impl Fn(Arc<Visitor>) -> Connection {
    let (worker, coordinator) = node.built_in_worker();
    let (blobs, hash_pool) = (node.core.storage.blobs.clone(), node.core.quick_pool.clone());
    let port = Arc::new(Port::new(blobs, worker, coordinator, hash_pool));
    move |visitor| Connection {
        port: port.clone(),
        service: Arc::new(Service { node: node.clone(), visitor }),
        web: web.clone(),
    }
}
