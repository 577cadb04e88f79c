//! Answering the other coordinators, and workers. A stranger gets no further than the handshake, unless it
//! brings an [`introduction`].
//!
//! Anybody can ask for a handshake, so the door has a thread of its own. Only a connection that has
//! proved to be a coordinator's is moved to the threads of the log, or to those of proofs.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::tls::{self, Certificate, Verifier};
use coppice_worker::server::{LINK_NAME, PEER_NAME, peer_name, seat};
use http_body_util::Full;
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_LENGTH, HeaderValue};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::sign::SingleCertAndKey;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;

use super::line::{Line, PING_TIMEOUT};
use super::room::{PeerQuota, PeerQuotas};
use super::{
    FRAME_BYTES, HEAVY_NAME, LISTENS_AT, MAX_MESSAGE_BYTES, WINDOW_BYTES, buffered, introduction,
    read_message,
};
use crate::machine::Unreachable;
use crate::server::workers::{Purpose, WorkerDoor};
use crate::{Limits, Node};
use coppice_admission::{self as admission, CALL, Role, Visitor, move_socket};

const MAX_CALLS_PER_CONNECTION: u32 = 1024;
const PING_INTERVAL: Duration = Duration::from_secs(30);
/// How long a caller may stay silent after a ping. It only holds a seat meanwhile.
const PATIENCE: Duration = Duration::from_secs(20);
/// One that has been removed, or has yet to join, has only short questions, and few of them.
const MAX_QUESTION_BYTES: usize = 1 << 10;
const QUESTION_COST: u64 = 8 * CALL;
/// Strangers need few seats, and memory only for introductions. A worker takes one or two.
const LIMITS: Limits = Limits {
    connections: 768,
    strangers: 512,
    stranger_memory: 32 << 20,
    regular_memory: u64::MAX,
};

type Stream = TlsStream<BufReader<admission::Counted<TcpStream>>>;

/// Where the port's work is done.
#[derive(Clone)]
pub(in crate::server) struct Runtimes {
    /// Takes connections, and shakes hands. The listener must have been made on it.
    pub(in crate::server) door: Handle,
    pub(in crate::server) urgent: Handle,
    pub(in crate::server) heavy: Handle,
}

/// Serves the peer port until it is dropped.
pub(in crate::server) async fn serve(
    workers: WorkerDoor,
    listener: TcpListener,
    own: Certificate,
    runtimes: Runtimes,
) -> Infallible {
    let node = workers.node.clone();
    let host: Arc<dyn Host> = Arc::new(workers);
    // Any key may bring an introduction, so `attend` is where strangers are turned away.
    let verifier = Verifier::for_anybody();
    let tls = tls::server(verifier, Arc::new(SingleCertAndKey::from(own.key())));
    let rooms = Arc::new(PeerQuotas::default());
    let talk = move |stream, sender, visitor| {
        converse(stream, node.clone(), sender, visitor, rooms.of(sender))
    };
    keep_door(listener, TlsAcceptor::from(Arc::new(tls)), runtimes, host, talk).await
}

/// What the door needs of its node.
trait Host: Send + Sync {
    fn knows(&self, holder: Address) -> bool;
    fn hear_introduction(&self, sender: Address, message: &Bytes);
    fn workers(self: Arc<Self>) -> Option<Arc<WorkerDoor>> {
        None
    }
}

impl Host for WorkerDoor {
    fn workers(self: Arc<Self>) -> Option<Arc<WorkerDoor>> {
        Some(self)
    }

    fn knows(&self, holder: Address) -> bool {
        self.node.core.peers.may_connect(holder)
    }

    fn hear_introduction(&self, sender: Address, message: &Bytes) {
        if let Some((topic, body)) = self.node.core.peers.open(message) {
            self.node.reconfigurer.hear_stranger(sender, topic, &body);
        }
    }
}

/// Hands each connection that passes its handshake to `talk`.
async fn keep_door<Talk: Future<Output = Option<()>> + Send + 'static>(
    listener: TcpListener,
    tls: TlsAcceptor,
    runtimes: Runtimes,
    host: Arc<dyn Host>,
    talk: impl Fn(Stream, Address, Arc<Visitor>) -> Talk + Clone + Send + Sync + 'static,
) -> Infallible {
    let thread = runtimes.door.clone();
    let checks = Arc::new(Semaphore::new(1));
    let keeping = admission::keep(admission::arrivals(listener), LIMITS, move |visitor, socket| {
        let (host, checks) = (host.clone(), checks.clone());
        attend(tls.clone(), runtimes.clone(), host, checks, talk.clone(), visitor, socket)
    });
    AbortOnDropHandle::new(thread.spawn(keeping)).await.expect("the door is kept for ever")
}

async fn attend<Talk: Future<Output = Option<()>> + Send + 'static>(
    tls: TlsAcceptor,
    Runtimes { urgent, heavy, .. }: Runtimes,
    host: Arc<dyn Host>,
    checks: Arc<Semaphore>,
    talk: impl Fn(Stream, Address, Arc<Visitor>) -> Talk,
    visitor: Arc<Visitor>,
    socket: TcpStream,
) -> Option<()> {
    socket.peek(&mut [0]).await.ok().filter(|count| *count > 0)?;
    visitor.turn_to_shake_hands().await;
    let mut stream = tls.accept(buffered(admission::Counted(socket))).await.ok()?;
    if let Some(name @ (LINK_NAME | PEER_NAME)) = stream.get_ref().1.server_name() {
        let purpose = if name == LINK_NAME { Purpose::Link } else { Purpose::Transfers };
        return attend_worker(host.workers()?, purpose, heavy, visitor, stream).await;
    }
    let sender = tls::holder(stream.get_ref().1.peer_certificates()?.first()?)?;
    if stream.get_ref().1.server_name() == Some(introduction::NAME) {
        let message = introduction::read(&mut stream, &visitor).await?;
        let _memory = visitor.hold(message.len() as u64);
        // Its sender chooses how long a check takes, so the door's thread does none.
        let turn = checks.acquire_owned().await.ok()?;
        let check = move || (host.hear_introduction(sender, &message), drop(turn));
        return spawn_blocking(check).await.ok().map(drop);
    }
    host.knows(sender).then_some(())?;
    visitor.promote(sender, Role::Peer, Default::default);
    // A lane may be silent for hours. Pings tell whether it is alive.
    let _never_idle = visitor.hold(1);
    let is_heavy = stream.get_ref().1.server_name() == Some(HEAVY_NAME);
    let runtime = if is_heavy { heavy } else { urgent };
    move_socket(&mut stream.get_mut().0.get_mut().0, &runtime).ok()?;
    AbortOnDropHandle::new(runtime.spawn(talk(stream, sender, visitor))).await.ok()?
}

async fn attend_worker(
    door: Arc<WorkerDoor>,
    purpose: Purpose,
    heavy: Handle,
    visitor: Arc<Visitor>,
    mut stream: Stream,
) -> Option<()> {
    let caller = peer_name(stream.get_ref().1.peer_certificates())?;
    door.admits(caller, purpose, &mut stream).await.then_some(())?;
    let _seat = seat(&visitor, caller);
    move_socket(&mut stream.get_mut().0.get_mut().0, &heavy).ok()?;
    let service = heavy.spawn(async move { door.serve(caller, purpose, stream).await });
    AbortOnDropHandle::new(service).await.ok()
}

/// Serves one connection, whose other end has proved to be `sender`.
async fn converse(
    stream: Stream,
    node: Arc<Node>,
    sender: Address,
    visitor: Arc<Visitor>,
    room: PeerQuota,
) -> Option<()> {
    let (source, first) = (stream.get_ref().0.get_ref().0.peer_addr().ok()?.ip(), Once::new());
    let service = service_fn(|call| {
        if let Some(stated) = call.headers().get(LISTENS_AT) {
            let hear = |place: SocketAddr| node.core.peers.hear_place(sender, &place.to_string());
            first.call_once(|| _ = place_of_caller(stated, source).map(hear));
        }
        answer(node.clone(), sender, visitor.clone(), room.clone(), call)
    });
    let mut http = http2::Builder::new(TokioExecutor::new());
    if node.core.peers.id_of(sender).is_some() {
        // The default ends a connection at its 1,024th reset ever, and a member's lasts for months.
        http.max_local_error_reset_streams(None);
    }
    http.timer(TokioTimer::new())
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        // Callers give up on slow answers as a matter of course, which is not an attack.
        .max_pending_accept_reset_streams(MAX_CALLS_PER_CONNECTION as usize)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .serve_connection(TokioIo::new(Line::new(stream.into(), PING_INTERVAL, PATIENCE)), service)
        .await
        .ok()
}

/// A caller that listens on every interface is looked for on the one that it has called from.
fn place_of_caller(stated: &HeaderValue, source: IpAddr) -> Option<SocketAddr> {
    let mut place: SocketAddr = stated.to_str().ok()?.parse().ok()?;
    if place.ip().is_unspecified() {
        place.set_ip(source.to_canonical());
    }
    Some(place)
}

async fn answer(
    node: Arc<Node>,
    sender: Address,
    visitor: Arc<Visitor>,
    room: PeerQuota,
    call: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, hyper::http::Error> {
    let most = if node.core.peers.id_of(sender).is_some() {
        MAX_MESSAGE_BYTES
    } else {
        visitor.charge(QUESTION_COST).await;
        MAX_QUESTION_BYTES
    };
    let answer = exchange(call.into_body(), most, &room, |it| node.answer_peer(sender, it)).await;
    let (status, body) = match answer {
        Ok(answer) => (StatusCode::OK, answer),
        Err(Unreachable(reason)) => (StatusCode::SERVICE_UNAVAILABLE, reason.into()),
    };
    Response::builder().status(status).header(CONTENT_LENGTH, body.len()).body(Full::new(body))
}

/// Reads a message of at `most` so many bytes and answers it, within its sender's `room`.
async fn exchange<Answer: Future<Output = Result<Bytes, Unreachable>>>(
    body: impl Body<Data = Bytes> + Unpin,
    most: usize,
    room: &PeerQuota,
    answer: impl FnOnce(Bytes) -> Answer,
) -> Result<Bytes, Unreachable> {
    let unfit = || Unreachable("the message was cut short, or is too long".into());
    let share = room.take(body.size_hint().lower().min(most as u64))?;
    let answer = answer(read_message(body, most).await.ok_or_else(unfit)?).await?;
    drop(share);
    room.keep(answer)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use coppice_admission::Threads;
    use coppice_protocol::Key;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
    use tokio::time::timeout;
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::server::listen;

    #[test]
    fn a_caller_that_listens_on_every_interface_is_looked_for_where_it_called_from() {
        let source = "::ffff:192.0.2.7".parse().unwrap();
        let place = |stated| place_of_caller(&HeaderValue::from_static(stated), source);
        assert_eq!(place("[::]:7514"), "192.0.2.7:7514".parse().ok());
        assert_eq!(place("192.0.2.8:7514"), "192.0.2.8:7514".parse().ok());
        assert_eq!(place("nonsense"), None);
    }

    /// A member makes call after call, and neither reads its answers nor lets the calls end.
    #[tokio::test]
    async fn one_member_s_calls_and_unread_answers_take_a_bounded_amount_of_memory() {
        let (rooms, [rogue, honest]) = (PeerQuotas::default(), [1, 2].map(|it| Address([it; 20])));
        let (short, long) = (Bytes::from_static(b"vote"), Bytes::from(vec![0; 1 << 20]));
        let ask = async |member, message: &Bytes, answer: Option<&Bytes>| {
            let answer = async |_| match answer {
                Some(answer) => Ok(answer.clone()),
                None => std::future::pending().await,
            };
            exchange(Full::new(message.clone()), MAX_MESSAGE_BYTES, &rooms.of(member), answer).await
        };

        let mut unread = Vec::new();
        while let Ok(answer) = ask(rogue, &short, Some(&long)).await {
            unread.push(answer);
            assert!(unread.len() <= 1_024, "over a GiB of answers waits for one member");
        }
        unread.pop();
        let mut endless = Box::pin(ask(rogue, &long, None));
        assert!(futures::poll!(&mut endless).is_pending());
        assert!(ask(rogue, &long, Some(&short)).await.is_err());

        assert!(ask(rogue, &short, Some(&short)).await.is_ok());
        assert!(ask(honest, &long, Some(&long)).await.is_ok());
        drop(endless);
        assert!(ask(rogue, &long, Some(&long)).await.is_ok());
    }

    /// It says when it begins to check an introduction, and goes on until the sender is dropped.
    #[derive(Default)]
    struct Open(Option<(UnboundedSender<()>, parking_lot::Mutex<mpsc::Receiver<()>>)>);

    impl Host for Open {
        fn knows(&self, _: Address) -> bool {
            true
        }

        fn hear_introduction(&self, _: Address, _: &Bytes) {
            self.0.iter().for_each(|(begun, end)| _ = (begun.send(()), end.lock().recv()));
        }
    }

    #[tokio::test]
    async fn introductions_are_checked_one_at_a_time_and_keep_no_member_waiting_at_the_door() {
        let [own, caller] = [b"oak", b"ash"].map(|seed| Certificate::new(&Key::from_seed(seed)));
        let door = Threads::new("door", 1).unwrap();
        let ((begin, mut begun), (_end, ended)) = (unbounded_channel(), mpsc::channel());
        let tls = tls::server(Verifier::new(|_| true), Arc::new(SingleCertAndKey::from(own.key())));
        let listener = listen(([127, 0, 0, 1], 0).into(), door.handle()).unwrap();
        let place = listener.local_addr().unwrap();
        let (urgent, heavy) = (Handle::current(), Handle::current());
        let runtimes = Runtimes { door: door.handle().clone(), urgent, heavy };
        let host = Arc::new(Open(Some((begin, ended.into()))));
        let greet = async |mut stream: Stream, _, _| {
            stream.write_u8(7).await.ok()?;
            stream.flush().await.ok()
        };
        tokio::spawn(keep_door(listener, TlsAcceptor::from(Arc::new(tls)), runtimes, host, greet));

        let tls = TlsConnector::from(Arc::new(tls::client(Verifier::new(|_| true), Some(&caller))));
        let connect = async |name: &'static str| {
            let socket = TcpStream::connect(place).await.unwrap();
            tls.connect(name.try_into().unwrap(), socket).await.unwrap()
        };
        for mut stream in [connect(introduction::NAME).await, connect(introduction::NAME).await] {
            tokio::spawn(async move { introduction::write(&mut stream, b"anchor").await });
        }
        begun.recv().await.unwrap();
        let greeting = async { connect(tls::SERVER_NAME).await.read_u8().await.unwrap() };
        timeout(Duration::from_secs(60), greeting).await.expect("it waits for an introduction");
        assert!(begun.is_empty(), "two are checked at once");
    }

    /// The test's own thread stands for those of the log.
    #[tokio::test]
    async fn handshakes_are_kept_off_the_log_s_threads_and_hold_up_no_member() {
        let [own, member] = [b"oak", b"ash"].map(|seed| Certificate::new(&Key::from_seed(seed)));
        let (door, (note, shaken_on)) = (Threads::new("door", 1).unwrap(), mpsc::channel());
        let verifier = Verifier::new(move |_| note.send(thread::current().id()).is_ok());
        let tls = tls::server(verifier, Arc::new(SingleCertAndKey::from(own.key())));
        let listener = listen(([127, 0, 0, 1], 0).into(), door.handle()).unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (urgent, heavy) = (Handle::current(), Handle::current());
        let runtimes = Runtimes { door: door.handle().clone(), urgent, heavy };
        let echo = async |mut stream: Stream, _, _| loop {
            let byte = stream.read_u8().await.ok()?;
            stream.write_u8(byte).await.ok()?;
        };
        tokio::spawn(keep_door(
            listener,
            TlsAcceptor::from(Arc::new(tls)),
            runtimes,
            Arc::new(Open::default()),
            echo,
        ));

        let tls = TlsConnector::from(Arc::new(tls::client(Verifier::new(|_| true), Some(&member))));
        let mut stream = tls.connect(tls::SERVER_NAME.try_into().unwrap(), socket).await.unwrap();
        let mut is_answered = async || {
            stream.write_u8(7).await.unwrap();
            timeout(Duration::from_mins(2), stream.read_u8()).await.is_ok_and(|it| it.is_ok())
        };
        assert!(is_answered().await);
        assert_ne!(shaken_on.try_recv().unwrap(), thread::current().id());

        let (_release, held) = mpsc::channel::<()>();
        let (say, is_stuck) = tokio::sync::oneshot::channel();
        door.handle().spawn(async move { (say.send(()), held.recv()) });
        is_stuck.await.unwrap();
        assert!(is_answered().await, "it waits for the door's thread");
    }
}
