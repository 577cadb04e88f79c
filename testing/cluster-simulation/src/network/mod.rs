//! The network: the only way in which one process can affect another.
//!
//! A packet is something that happens at its destination, between two ticks. Packets overtake each
//! other freely. `calls` makes the coordinators' requests and answers out of them, and `streams`
//! makes the connections of clients and of `workers`.

mod calls;
mod censor;
mod lines;
mod streams;
mod visitor;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_coordinator::Node;
use coppice_lab::cast::Draws;
use coppice_testbed::Thief;
use parking_lot::Mutex;
use rand::Rng;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

pub(crate) use self::calls::Caller;
pub(crate) use self::censor::Censor;
use self::lines::Lines;
pub(crate) use self::streams::{Dialer, Stream};
pub(crate) use self::visitor::Visitor;
pub(crate) use self::workers::{WorkerDialer, worker_address};

/// The clients are spread over this many sites, which can be cut off separately.
pub(crate) const SITES: usize = 3;
const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Place {
    Node(usize),
    Site(usize),
    /// The number of a node, and a seat among that node's remote workers.
    Worker(usize, usize),
}

impl Place {
    /// A worker is in its coordinator's rack, so a fault of the network strikes both alike.
    fn rack(self) -> Place {
        match self {
            Place::Worker(node, _) => Place::Node(node),
            place => place,
        }
    }
}

/// From one place to another.
pub(crate) type Link = (Place, Place);

/// What a fault does to some links.
pub(crate) struct Impairment {
    pub(crate) links: BTreeSet<Link>,
    /// The chance that a packet is lost. At 1 the links are cut.
    pub(crate) loss: f64,
    /// The most that a packet is held up.
    pub(crate) delay: Duration,
}

/// How to reach into a running node.
#[derive(Clone)]
pub(crate) struct Listener {
    pub(crate) node: Arc<Node>,
    pub(crate) runtime: Handle,
    pub(crate) connections: mpsc::UnboundedSender<Stream>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Part of a stream. It draws no luck, so how HTTP/2 happens to divide its bytes changes nothing.
    Segment,
    /// Sent until it arrives, which may be long after it has stopped making sense.
    Stubborn,
    /// Sent once.
    Fleeting,
}

struct Packet {
    link: Link,
    kind: Kind,
    arrive: Box<dyn FnOnce(&Network) + Send>,
}

#[derive(Clone)]
pub(crate) struct Network(Arc<Mutex<Wires>>);

struct Wires {
    /// When the present tick ends.
    horizon: Duration,
    jitter: Duration,
    draws: Draws,
    /// By time of arrival, and then in order of sending.
    in_flight: BTreeMap<(Duration, u64), Packet>,
    sent: u64,
    impairments: BTreeMap<usize, Impairment>,
    /// For each fault, the links on which coordinators' messages are lost if they are long.
    narrow_links: BTreeMap<usize, BTreeSet<Link>>,
    lines: Lines,
    listeners: BTreeMap<Place, Listener>,
    /// Where the connections to and from workers are accepted.
    worker_ports: BTreeMap<Place, mpsc::UnboundedSender<(Visitor, Stream)>>,
    thieves: BTreeMap<Place, (Weak<Thief>, Handle)>,
    censor: Option<Censor>,
    /// Machines that are off. Where only the process has died, callers are refused at once.
    dark: BTreeSet<Place>,
    /// Has seen the time, the ends and the length of every message between coordinators.
    trace: blake3::Hasher,
}

impl Network {
    pub(crate) fn new(jitter: Duration, draws: Draws) -> Self {
        Self(Arc::new(Mutex::new(Wires {
            horizon: Duration::ZERO,
            jitter,
            draws,
            in_flight: BTreeMap::new(),
            sent: 0,
            impairments: BTreeMap::new(),
            narrow_links: BTreeMap::new(),
            lines: Lines::default(),
            listeners: BTreeMap::new(),
            worker_ports: BTreeMap::new(),
            thieves: BTreeMap::new(),
            censor: None,
            dark: BTreeSet::new(),
            trace: blake3::Hasher::new(),
        })))
    }

    /// Lets arrive all that is due by `now`.
    pub(crate) fn run(&self, now: Duration, tick: Duration) {
        self.0.lock().horizon = now + tick;
        while let Some((packet, is_lost)) = self.next_due(now) {
            match (is_lost, packet.kind) {
                (false, _) => (packet.arrive)(self),
                (true, Kind::Fleeting) => {}
                (true, _) => self.0.lock().launch(packet, RETRANSMISSION),
            }
        }
    }

    fn next_due(&self, now: Duration) -> Option<(Packet, bool)> {
        let mut wires = self.0.lock();
        let packet = wires.in_flight.first_entry().filter(|first| first.key().0 <= now)?.remove();
        let loss = wires.on(packet.link).map(|it| it.loss).fold(0.0, f64::max);
        let is_lost = wires.dark.contains(&packet.link.1)
            || loss >= 1.0
            || (loss > 0.0 && packet.kind != Kind::Segment && wires.draws.random_bool(loss));
        Some((packet, is_lost))
    }

    fn send(&self, link: Link, kind: Kind, arrive: impl FnOnce(&Network) + Send + 'static) {
        self.send_bytes(link, kind, 0, arrive);
    }

    fn send_bytes(
        &self,
        link: Link,
        kind: Kind,
        bytes: usize,
        arrive: impl FnOnce(&Network) + Send + 'static,
    ) {
        let wires = &mut *self.0.lock();
        if wires.dark.contains(&link.0) {
            return;
        }
        let longest = wires.jitter + wires.on(link).map(|it| it.delay).sum::<Duration>();
        let delay = match kind {
            Kind::Segment => longest / 2,
            _ => wires.draws.random_range(Duration::ZERO..=longest),
        };
        let queued = wires.lines.cross(link, bytes, wires.horizon);
        wires.launch(Packet { link, kind, arrive: Box::new(arrive) }, queued + delay);
    }

    pub(crate) fn impair(&self, fault: usize, impairment: Impairment) {
        self.0.lock().impairments.insert(fault, impairment);
    }

    pub(crate) fn drop_long_packets(&self, fault: usize, links: BTreeSet<Link>) {
        self.0.lock().narrow_links.insert(fault, links);
    }

    pub(crate) fn mend(&self, fault: usize) {
        self.0.lock().narrow_links.remove(&fault);
        self.0.lock().impairments.remove(&fault);
    }

    pub(crate) fn is_clear(&self, link: Link) -> bool {
        self.0.lock().on(link).next().is_none()
    }

    pub(crate) fn is_cut(&self, link: Link) -> bool {
        self.0.lock().on(link).any(|it| it.loss >= 1.0)
    }

    pub(crate) fn listen(&self, place: Place, listener: Listener) {
        self.0.lock().listeners.insert(place, listener);
    }

    /// Has a thief answer the coordinators' calls to `place`.
    pub(crate) fn lurk(&self, place: Place, thief: Weak<Thief>, runtime: Handle) {
        self.0.lock().thieves.insert(place, (thief, runtime));
    }

    pub(crate) fn set_censor(&self, censor: Option<Censor>) {
        self.0.lock().censor = censor;
    }

    pub(crate) fn censor(&self) -> Option<Place> {
        self.0.lock().censor.as_ref().map(|censor| censor.place)
    }

    pub(crate) fn listener(&self, place: Place) -> Option<Listener> {
        self.0.lock().listeners.get(&place).cloned()
    }

    /// From now on nothing arrives at `place`, and nothing leaves it.
    pub(crate) fn switch_off(&self, place: Place) {
        self.0.lock().dark.insert(place);
        // A node may send as it is dropped, so that must happen outside the lock.
        let listener = self.0.lock().listeners.remove(&place);
        let port = self.0.lock().worker_ports.remove(&place);
        drop((listener, port));
    }

    pub(crate) fn switch_on(&self, place: Place) {
        self.0.lock().dark.remove(&place);
    }

    pub(crate) fn trace(&self) -> blake3::Hash {
        self.0.lock().trace.finalize()
    }

    /// Lets go of the packets in flight, which hold on to the network in turn.
    pub(crate) fn clear(&self) {
        let packets = std::mem::take(&mut self.0.lock().in_flight);
        drop(packets);
    }
}

impl Wires {
    fn on(&self, link: Link) -> impl Iterator<Item = &Impairment> {
        let link = (link.0.rack(), link.1.rack());
        self.impairments.values().filter(move |impairment| impairment.links.contains(&link))
    }

    fn launch(&mut self, packet: Packet, delay: Duration) {
        self.sent += 1;
        self.in_flight.insert((self.horizon + delay, self.sent), packet);
    }
}
