//! A port that anybody may connect to, on a coordinator or on a worker.
//!
//! Keys are free, and thousands of honest provers may share an address with an attacker, so neither
//! a signature nor an address sets the two apart. Stake does. Every connection starts as a
//! *stranger*, and becomes a *regular* once it is seen to act for an account that the market has a
//! use for. The two classes share nothing that can run out, except the number of connections. There a
//! stranger gives way, but some seats are never a regular's, since every client begins as a stranger.
//!
//! | what runs out | how it is shared | see |
//! |---|---|---|
//! | connections | a newcomer displaces the oldest stranger of the most crowded source | `connection_table` |
//! | regulars' seats | no [`Role`] may have them all; a connection that finds none stays a stranger | `limits` |
//! | handshakes | so many a second for each source, and for the port | [`Visitor::turn_to_shake_hands`] |
//! | CPU, bandwidth | all is charged to the connection, which is not read while it is in debt | `charges` |
//! | memory for answers | it is taken before the read, and whoever asks for least goes first | `room` |
//! | memory | when a class holds too much, those who hold most are dismissed | `connection_table` |
//!
//! A flood is thus made to wait, not refused: a refusal costs as much as a cheap answer, and invites
//! the next request at once.

mod bucket;
mod cgroup;
mod charges;
mod connection_table;
mod counted;
pub mod http;
mod limits;
mod metered;
mod read_ahead;
mod room;
mod sockets;
mod threads;
mod trim_memory;
mod visitor;

use std::convert::Infallible;
use std::net::{IpAddr, Ipv6Addr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use self::bucket::{Bucket, Rate};
use self::charges::Purses;
pub use self::charges::{CALL, CALL_MEMORY, Class};
use self::connection_table::ConnectionTable;
pub use self::counted::{Counted, port_bytes};
pub use self::limits::Limits;
pub use self::metered::Metered;
pub use self::read_ahead::ReadAhead;
use self::room::MemoryBudget;
pub use self::room::share::{Share, Turn};
pub use self::sockets::{arrivals, listen, move_socket};
pub use self::threads::{Threads, cores};
pub use self::trim_memory::trim_when_quiet;
pub use self::visitor::{Debt, Hold, Role, Visitor};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// The bursts let all the provers of a coordinator that has died come at once, from one address.
const HANDSHAKES: Rate = Rate { per_second: 5_000, burst: 20_000 };
const HANDSHAKES_PER_SOURCE: Rate = Rate { per_second: 2_000, burst: 10_000 };
const MAX_LONG_READS_BY_STRANGERS: usize = 32;

/// What the connections of one port share.
struct Port {
    table: Mutex<ConnectionTable>,
    commons: Allowance,
    long_reads: Arc<Semaphore>,
    /// One for each class.
    rooms: [MemoryBudget; 2],
}

impl Port {
    fn new(limits: Limits) -> Arc<Port> {
        Arc::new(Port {
            table: Mutex::new(ConnectionTable::new(limits)),
            commons: Allowance::of_port(),
            long_reads: Semaphore::new(MAX_LONG_READS_BY_STRANGERS).into(),
            rooms: [limits.stranger_memory, limits.regular_memory].map(MemoryBudget::within),
        })
    }

    fn sweep(&self) {
        let mut table = self.table.lock();
        table.sweep();
        for class in [Class::Stranger, Class::Regular] {
            table.clear_room(class, self.rooms[class as usize].shortage());
        }
    }
}

/// What a source, or the whole port, may spend.
struct Allowance {
    handshakes: Mutex<Bucket>,
    /// Those who wait for a handshake. One that is dismissed meanwhile has used none.
    line: tokio::sync::Mutex<()>,
    purses: Purses,
}

impl Allowance {
    fn of_source() -> Allowance {
        Allowance {
            handshakes: Bucket::new(HANDSHAKES_PER_SOURCE).into(),
            line: Default::default(),
            purses: Purses::of_source(),
        }
    }

    fn of_port() -> Allowance {
        Allowance {
            handshakes: Bucket::new(HANDSHAKES).into(),
            line: Default::default(),
            purses: Purses::of_port(),
        }
    }

    fn has_a_line(&self) -> bool {
        self.line.try_lock().is_err()
    }

    /// Those behind go on waiting until the place at the head of the line is dropped.
    async fn take_handshake(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let head = self.line.lock().await;
        while !self.handshakes.lock().take_one(Instant::now()) {
            let wait = self.handshakes.lock().wait_for(1, Instant::now());
            sleep(wait).await;
        }
        head
    }
}

/// Has `attend` see to each connection until it ends or is dismissed. Dropping this ends them all.
pub async fn keep<Socket, Visit: Future<Output = Option<()>> + Send + 'static>(
    arrivals: impl Stream<Item = (Socket, IpAddr)>,
    limits: Limits,
    attend: impl Fn(Arc<Visitor>, Socket) -> Visit,
) -> Infallible {
    let mut arrivals = pin!(arrivals);
    let port = Port::new(limits);
    let (mut visits, mut sweeps) = (JoinSet::new(), interval(SWEEP_INTERVAL));
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        // A dismissed connection keeps its file until its task has run.
        let has_files = visits.len() <= limits.connections;
        tokio::select! {
                    biased;
                    _ = sweeps.tick() => port.sweep(),
                    Some(_) = visits.join_next() => {}
                    Some((socket, from)) = arrivals.next(), if has_files => {
                let visitor = port.table.lock().enter(&port, source(from));
                if let Some(visitor) = visitor {
                    let visit = attend(visitor.clone(), socket);
                    visits.spawn(visitor.stay(visit));
                }
            }
        }
    }
}

/// Whoever has one IPv6 address has 2^64 of them.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
