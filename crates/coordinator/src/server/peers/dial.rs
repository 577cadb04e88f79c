//! Calling the other coordinators.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::tcp;
use coppice_protocol::tls::{self, Certificate, Port, PortCheck, SERVER_NAME, Verifier};
use coppice_worker::Transport;
use coppice_worker::link::Peers;
use coppice_worker::server::Dialler as WorkerDialler;
use futures::{FutureExt, TryFutureExt};
use http_body_util::Full;
use hyper::Request;
use hyper::header::{CONTENT_LENGTH, HeaderValue};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, SetOnce};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;

use super::line::{Line, PING_TIMEOUT};
use super::{
    FRAME_BYTES, HEAVY_NAME, LISTENS_AT, MAX_MESSAGE_BYTES, WINDOW_BYTES, buffered, introduction,
    read_message,
};
use crate::NodeError;
use crate::machine::{Lane, Network, Unreachable};

/// For TCP and TLS together, which take a round trip each.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Two full groups. The socket has a buffer of its own behind them.
const UNSENT_BYTES: u32 = 4 << 20;
/// What the lanes of proofs and batches are warmed for: a gateway's share of a block's proofs, or of its witnesses.
const WARM_BYTES: usize = 8 << 20;
/// The same for the log's lane, whose longest records are the findings in wide batches.
const WARM_LOG_BYTES: usize = 512 << 10;

/// Connections to the other coordinators, made on first use and again after every loss.
///
/// The control lane is always in use. Each time it connects it opens the other lanes, so that the first
/// proof after a start waits for no handshakes.
pub(in crate::server) struct Dialler {
    certificate: Certificate,
    /// This node's [`LISTENS_AT`].
    listens_at: HeaderValue,
    /// The places that the config gives. A peer that has one is dialled nowhere else.
    overrides: BTreeMap<Address, String>,
    routes: Mutex<BTreeMap<Address, Route>>,
    keeps_warm: Arc<SetOnce<()>>,
    urgent: Handle,
    heavy: Handle,
    /// The built-in worker's connections to remote workers.
    pub(in crate::server) workers: Arc<Peers<WorkerDialler>>,
}

#[derive(Default)]
struct Route {
    whereabouts: Arc<Mutex<Whereabouts>>,
    lanes: BTreeMap<Lane, Channel>,
    warmers: Vec<AbortOnDropHandle<()>>,
}

/// Each new connection reads these, so a change of places breaks no connection that works.
#[derive(Default)]
struct Whereabouts {
    places: Vec<String>,
    answered_at: Option<String>,
}

impl Dialler {
    pub(in crate::server) fn new(
        own: Address,
        listens_at: SocketAddr,
        certificate: Certificate,
        overrides: BTreeMap<Address, String>,
        heavy: Handle,
    ) -> Result<Dialler, NodeError> {
        for (&peer, place) in &overrides {
            if place.rsplit_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_err()) {
                return Err(NodeError::BadPeerAddress { peer, place: place.clone() });
            }
        }
        let dialler = WorkerDialler { certificate: certificate.clone(), routes: BTreeMap::new() };
        Ok(Dialler {
            workers: Peers::new((own, None), dialler, heavy.clone()),
            certificate,
            listens_at: listens_at.to_string().try_into().expect("an address is plain text"),
            overrides,
            routes: Mutex::default(),
            keeps_warm: Arc::default(),
            urgent: Handle::current(),
            heavy,
        })
    }

    fn channel(&self, peer: Address, lane: Lane) -> Option<Channel> {
        let mut routes = self.routes.lock();
        let Route { whereabouts, lanes, warmers } = routes.get_mut(&peer)?;
        if lanes.is_empty() {
            let connect = |lane, opens| self.connect(peer, whereabouts.clone(), lane, opens);
            for (lane, most) in
                [(Lane::Log, WARM_LOG_BYTES), (Lane::Proofs, WARM_BYTES), (Lane::Bulk, WARM_BYTES)]
            {
                let (channel, connected) = connect(lane, Vec::new());
                warmers.push(self.warmer(channel.clone(), connected, most));
                lanes.insert(lane, channel);
            }
            lanes
                .insert(Lane::Control, connect(Lane::Control, lanes.values().cloned().collect()).0);
        }
        lanes.get(&lane).cloned()
    }

    /// Warms each new connection of a `channel`, once that is wanted. The peer reads the zeros, and refuses them.
    fn warmer(
        &self,
        channel: Channel,
        connected: Arc<Notify>,
        most: usize,
    ) -> AbortOnDropHandle<()> {
        let keeps_warm = self.keeps_warm.clone();
        AbortOnDropHandle::new(self.heavy.spawn(async move {
            keeps_warm.wait().await;
            let round = |bytes| {
                channel.clone().oneshot(request(vec![0; bytes].into())).map(|it| it.ok().map(drop))
            };
            loop {
                connected.notified().await;
                tcp::warm(most, round).await;
            }
        }))
    }

    fn tls_to(&self, peer: Address) -> ClientConfig {
        let verifier = Verifier::new(move |holder| holder == peer);
        tls::client(verifier, Some(&self.certificate))
    }

    /// After a partition TCP may wait for minutes before it tries again, so a connection that falls
    /// silent is replaced. Releases before 0.3 send no receipts, so busy lanes are given longer.
    /// The bell that comes with the channel rings at each new connection.
    fn connect(
        &self,
        peer: Address,
        whereabouts: Arc<Mutex<Whereabouts>>,
        lane: Lane,
        opens: Vec<Channel>,
    ) -> (Channel, Arc<Notify>) {
        let patience = match lane {
            Lane::Control | Lane::Log => Duration::from_secs(2),
            Lane::Proofs => Duration::from_secs(3),
            Lane::Bulk => Duration::from_secs(10),
        };
        let (runtime, name) = match lane {
            Lane::Control | Lane::Log => (&self.urgent, SERVER_NAME),
            Lane::Proofs | Lane::Bulk => (&self.heavy, HEAVY_NAME),
        };
        // The connection's tasks stay on the runtime where it is made, whoever calls through it.
        let _inside = runtime.enter();
        let (tls, connected) = (self.tls_to(peer), Arc::new(Notify::new()));
        let bell = connected.clone();
        let connector = tower::service_fn(move |_| {
            let (opens, bell) = (opens.clone(), bell.clone());
            shake_hands(tls.clone(), whereabouts.clone(), name).map_ok(move |stream| {
                // A channel connects only for a call. The peer refuses an empty message.
                for channel in opens {
                    tokio::spawn(timeout(CONNECT_TIMEOUT, channel.oneshot(request(Bytes::new()))));
                }
                bell.notify_one();
                TokioIo::new(Line::new(stream.into(), PING_INTERVAL, patience))
            })
        });
        let channel = Endpoint::from_static("http://peer")
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
            .connect_with_connector_lazy(connector);
        (channel, connected)
    }
}

fn request(message: Bytes) -> Request<Body> {
    let head = Request::post("/").header(CONTENT_LENGTH, message.len());
    head.body(Body::new(Full::new(message))).expect("a well-formed call")
}

/// Connects to the first place at which the peer's own peer port answers.
async fn shake_hands(
    tls: ClientConfig,
    whereabouts: Arc<Mutex<Whereabouts>>,
    name: &'static str,
) -> io::Result<TlsStream<BufReader<TcpStream>>> {
    let name = ServerName::try_from(name).expect("a well-formed name");
    let dial = |place: String| {
        let (mut tls, name) = (tls.clone(), name.clone());
        let port = PortCheck::on(&mut tls);
        async move {
            let socket = buffered(tcp::connect(&place).await?);
            let stream = TlsConnector::from(Arc::new(tls)).connect(name, socket).await?;
            port.confirm(Port::Peer).map(|()| (stream, place))
        }
    };
    let places = whereabouts.lock().places.clone();
    let (stream, place) = tcp::first_to_answer(places, dial).await?;
    whereabouts.lock().answered_at = Some(place);
    Ok(stream)
}

#[async_trait]
impl Network for Dialler {
    async fn call(&self, peer: Address, lane: Lane, message: Bytes) -> Result<Bytes, Unreachable> {
        let unknown = || Unreachable(format!("no address is known for {peer}"));
        let channel = self.channel(peer, lane).ok_or_else(unknown)?;
        let mut request = request(message);
        request.headers_mut().insert(LISTENS_AT, self.listens_at.clone());
        let reply = channel.oneshot(request).await;
        let reply = reply
            .map_err(|error| Unreachable(Status::from_error(error.into()).message().into()))?;
        let is_answer = reply.status().is_success();
        match read_message(reply.into_body(), MAX_MESSAGE_BYTES).await {
            Some(answer) if is_answer => Ok(answer),
            Some(reason) => Err(Unreachable(String::from_utf8_lossy(&reason).into())),
            None => Err(Unreachable("its answer was cut short, or is too long".into())),
        }
    }

    async fn introduce(&self, peer: Address, message: Bytes) {
        let known = self.routes.lock().get(&peer).map(|route| route.whereabouts.clone());
        if let Some(known) = known
            && let Ok(stream) = shake_hands(self.tls_to(peer), known, introduction::NAME).await
        {
            let _ = introduction::write(stream, &message).await;
        }
    }

    fn notices_silence(&self) -> bool {
        true
    }

    fn keep_warm(&self) {
        _ = self.keeps_warm.set(());
    }

    fn unsent_limit(&self) -> Option<u32> {
        Some(UNSENT_BYTES)
    }

    fn transport(&self) -> Option<Arc<dyn Transport>> {
        Some(self.workers.clone())
    }

    fn introductions(&self) -> BTreeMap<Address, String> {
        self.overrides.clone()
    }

    fn locate(&self, peer: Address, places: Vec<String>) {
        let places = self.overrides.get(&peer).map_or(places, |place| vec![place.clone()]);
        self.routes.lock().entry(peer).or_default().whereabouts.lock().places = places;
    }

    fn answered_at(&self, peer: Address) -> Option<String> {
        let place = self.routes.lock().get(&peer)?.whereabouts.lock().answered_at.clone();
        place.filter(|_| !self.overrides.contains_key(&peer))
    }
}

#[cfg(test)]
mod tests {
    use coppice_protocol::Key;
    use rustls::sign::SingleCertAndKey;
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    #[tokio::test]
    async fn a_call_on_the_control_lane_connects_every_lane() {
        let [own, peer] = [b"oak", b"ash"].map(|seed| Key::from_seed(seed));
        let key = Arc::new(SingleCertAndKey::from(Certificate::new(&peer).key()));
        let acceptor = TlsAcceptor::from(Arc::new(tls::server(Verifier::for_anybody(), key)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (certificate, peer) = (Certificate::new(&own), peer.address());
        let place = listener.local_addr().unwrap();
        let dialler =
            Dialler::new(own.address(), place, certificate, BTreeMap::new(), Handle::current())
                .unwrap();
        dialler.locate(peer, vec![place.to_string()]);

        tokio::spawn(async move { dialler.call(peer, Lane::Control, Bytes::new()).await });

        let mut streams = Vec::new();
        for _ in 0..4 {
            let accepted = timeout(Duration::from_mins(1), listener.accept()).await;
            let (socket, _) = accepted.expect("a lane is still closed").unwrap();
            streams.push(acceptor.accept(socket).await);
        }
    }
}
