//! Who may reach the service, which spends its operator's money.
//!
//! Only this machine can connect. Of its users, only one who can read the token is served. A web page
//! has no token, and is turned away before that: a browser names the page in `Origin`, and a name that
//! was rebound to this machine shows in `Host`.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use coppice_proof::Digest;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{self, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::failure::{Exit, Failure, Outcome};

const MAX_CONNECTIONS: usize = 256;
/// A connection that has not sent a whole request's headers for so long is closed.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// For so long the rest of a refused request is read and dropped, or its sender would never see the answer.
const LINGER: Duration = Duration::from_secs(10);
/// After `accept` fails, as it does when the process has no file to spare.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Gate {
    listener: TcpListener,
    address: SocketAddr,
    /// It is new at each start, so whoever takes the port of a dead service learns nothing of use.
    token: String,
}

pub(super) fn parse_loopback(text: &str) -> Result<SocketAddr, &'static str> {
    let address = text.parse::<SocketAddr>().ok().filter(|it| it.ip().is_loopback());
    address.ok_or("give a loopback address and a port, such as 127.0.0.1:7800")
}

impl Gate {
    pub(super) async fn open(address: SocketAddr) -> Outcome<Self> {
        let failure = |error| {
            let advice = format!("cannot listen on {address}: {error}; choose another port");
            Failure::new(Exit::Failed, "cannot_listen", advice)
        };
        let listener = TcpListener::bind(address).await.map_err(failure)?;
        let address = listener.local_addr().map_err(failure)?;
        Ok(Self { listener, address, token: hex::encode(rand::random::<[u8; 32]>()) })
    }

    pub(super) fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub(super) fn token(&self) -> &str {
        &self.token
    }

    pub(super) async fn serve(self, routes: Router) -> Infallible {
        let expected = Digest::of(format!("Bearer {}", self.token).as_bytes());
        let routes = routes.layer(from_fn_with_state(expected, admit));
        let seats = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        loop {
            let seat = seats.clone().acquire_owned().await.expect("the semaphore is never closed");
            let Ok((socket, _)) = self.listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let exchange = converse(socket, routes.clone());
            tokio::spawn(async move {
                _ = exchange.await;
                drop(seat);
            });
        }
    }
}

async fn converse(mut socket: TcpStream, routes: Router) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(&mut socket), TowerToHyperService::new(routes))
        .await?;
    socket.shutdown().await?;
    timeout(LINGER, io::copy(&mut socket, &mut io::sink())).await??;
    Ok(())
}

/// Digests are compared, so the time that this takes says nothing of the token.
async fn admit(State(expected): State<Digest>, request: Request, next: Next) -> Outcome<Response> {
    let headers = request.headers();
    if headers.contains_key(ORIGIN) || !names_loopback(headers) {
        let message = "no web page may call this service; send no Origin, and a loopback Host";
        return Err(Failure::new(Exit::Refused, "forbidden", message));
    }
    if headers.get(AUTHORIZATION).is_none_or(|given| Digest::of(given.as_bytes()) != expected) {
        let message = "send `Authorization: Bearer TOKEN`, with the token that is in endpoint.json \
                       now; it changes at each start";
        return Err(Failure::new(Exit::Refused, "bad_token", message));
    }
    Ok(next.run(request).await)
}

fn names_loopback(headers: &HeaderMap) -> bool {
    let authority = headers.get(HOST).and_then(|it| Authority::try_from(it.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}
