//! Admission control for a port that anybody may connect to. Coordinators and workers share it.
//!
//! Keys are free, and thousands of honest provers may share an address with an attacker, so neither
//! a signature nor an address sets the two apart. Stake does. Every connection starts as a
//! *stranger*, and becomes a *regular* once it is seen to act for an account that the market has a
//! use for. The two classes share nothing that can run out, except the number of connections, and
//! there a stranger always gives way.
//!
//! | what runs out | how it is shared | see |
//! |---|---|---|
//! | connections | a newcomer displaces the oldest stranger of the most crowded source | `lobby` |
//! | handshakes | so many a second for each source, and for the port | [`Visitor::may_shake_hands`] |
//! | CPU, bandwidth | all is charged to the connection, which is not read while it is in debt | `charges` |
//! | memory | when a class holds too much, those who hold most are dismissed | `lobby` |
//!
//! A flood is thus made to wait, not refused: a refusal costs as much as a cheap answer, and invites
//! the next request at once.

mod bucket;
mod charges;
pub mod http;
mod limits;
mod lobby;
mod metered;
mod timeouts;
mod visitor;

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

pub use self::bucket::{Bucket, Rate};
use self::charges::Purses;
pub use self::charges::{CALL, CALL_MEMORY, Class};
pub use self::limits::Limits;
use self::lobby::Lobby;
pub use self::metered::Metered;
use self::timeouts::{ACCEPT_PAUSE, SWEEP_INTERVAL};
pub use self::visitor::{Debt, Hold, Visitor};

/// When a coordinator dies, thousands of its provers connect at once.
const LISTEN_BACKLOG: u32 = 8_192;
/// The bursts let all the provers of a coordinator that has died come at once, from one address.
const HANDSHAKES: Rate = Rate { per_second: 5_000, burst: 20_000 };
const HANDSHAKES_PER_SOURCE: Rate = Rate { per_second: 2_000, burst: 10_000 };
const MAX_LONG_READS_BY_STRANGERS: usize = 32;

/// What the connections of one port share.
struct Door {
    lobby: Mutex<Lobby>,
    commons: Allowance,
    long_reads: Semaphore,
}

impl Door {
    fn new(limits: Limits) -> Arc<Door> {
        Arc::new(Door {
            lobby: Mutex::new(Lobby::new(limits)),
            commons: Allowance::of_port(),
            long_reads: Semaphore::new(MAX_LONG_READS_BY_STRANGERS),
        })
    }
}

/// What a source, or the whole port, may spend.
struct Allowance {
    handshakes: Mutex<Bucket>,
    purses: Purses,
}

impl Allowance {
    fn of_source() -> Allowance {
        Allowance {
            handshakes: Bucket::new(HANDSHAKES_PER_SOURCE).into(),
            purses: Purses::of_source(),
        }
    }

    fn of_port() -> Allowance {
        Allowance { handshakes: Bucket::new(HANDSHAKES).into(), purses: Purses::of_port() }
    }
}

/// Has `attend` see to each connection until it ends or is dismissed. Dropping this ends them all.
pub async fn keep<Socket, Visit: Future<Output = Option<()>> + Send + 'static>(
    arrivals: impl Stream<Item = (Socket, IpAddr)>,
    limits: Limits,
    attend: impl Fn(Arc<Visitor>, Socket) -> Visit,
) -> Infallible {
    let mut arrivals = pin!(arrivals);
    let door = Door::new(limits);
    let (mut visits, mut sweeps) = (JoinSet::new(), interval(SWEEP_INTERVAL));
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        // A dismissed connection keeps its file until its task has run.
        let has_files = visits.len() <= limits.connections;
        tokio::select! {
            biased;
            _ = sweeps.tick() => door.lobby.lock().sweep(),
            Some(_) = visits.join_next() => {}
            Some((socket, from)) = arrivals.next(), if has_files => {
                let visitor = door.lobby.lock().enter(&door, source(from));
                if let Some(visitor) = visitor {
                    let visit = attend(visitor.clone(), socket);
                    visits.spawn(visitor.stay(visit));
                }
            }
        }
    }
}

/// Opens a port, to be served on `runtime`.
pub fn listen(address: SocketAddr, runtime: &Handle) -> io::Result<TcpListener> {
    let _inside = runtime.enter();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The connections that come to `listener`, and where from.
pub fn arrivals(listener: TcpListener) -> impl Stream<Item = (TcpStream, IpAddr)> {
    stream::unfold(listener, |listener| async {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let _ = socket.set_nodelay(true);
                    return Some(((socket, from.ip()), listener));
                }
                Err(error) => tracing::warn!(%error, "could not accept a connection"),
            }
            sleep(ACCEPT_PAUSE).await;
        }
    })
}

/// Whoever has one IPv6 address has 2^64 of them.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
