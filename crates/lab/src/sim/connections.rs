//! Faults as clients feel them: a connection is lost, and after a while another is made.

use std::ops::Range;
use std::time::Duration;

use super::hosts::{Client, Line};
use super::{Happening, World};
use crate::history::Fact;

/// A dead node's connections are reset. A client dials the next node at once.
const NOTICING_A_RESET: Range<Duration> = Duration::ZERO..Duration::from_millis(50);
/// A frozen or cut-off node just falls silent, which shows when its pulse is missed.
const NOTICING_SILENCE: Range<Duration> = Duration::from_millis(1500)..Duration::from_millis(2500);
/// A client that could reach nobody is somewhere in its backoff when the network returns.
const BACKOFF: Range<Duration> = Duration::ZERO..Duration::from_secs(1);
/// From starting a coordinator's process until it asks its peers what it has missed.
const STARTUP: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Offline,
    Dialling,
    /// It wants a connection, and no node serves it.
    Stranded,
    Connected(usize),
}

#[derive(Clone, Copy, Default)]
struct Connection {
    state: State,
    serial: u32,
    /// When the last message on its stream arrives. None overtakes another.
    stream_clear: Duration,
}

pub(super) struct Connections {
    provers: Vec<Connection>,
    rollups: Vec<Connection>,
    probe: Connection,
}

impl Connections {
    pub(super) fn new(provers: usize, rollups: usize) -> Self {
        let probe = Connection::default();
        Self { provers: vec![probe; provers], rollups: vec![probe; rollups], probe }
    }

    /// The client's connection, if it has one.
    pub(super) fn line(&mut self, client: Client) -> Option<Line> {
        let Connection { state: State::Connected(gateway), serial, .. } = *self.of(client) else {
            return None;
        };
        Some(Line { client, gateway, serial })
    }

    pub(super) fn is_current(&mut self, line: Line) -> bool {
        self.of(line.client).serial == line.serial
    }

    pub(super) fn hang_up(&mut self, client: Client) {
        self.renew(client, State::Offline);
    }

    fn renew(&mut self, client: Client, state: State) -> u32 {
        let connection = self.of(client);
        let serial = connection.serial + 1;
        *connection = Connection { state, serial, stream_clear: Duration::ZERO };
        serial
    }

    fn of(&mut self, client: Client) -> &mut Connection {
        match client {
            Client::Prover(number) => &mut self.provers[number],
            Client::Rollup(number) => &mut self.rollups[number],
            Client::Probe => &mut self.probe,
        }
    }

    fn clients(&self) -> impl Iterator<Item = Client> + use<> {
        let provers = (0..self.provers.len()).map(Client::Prover);
        provers.chain((0..self.rollups.len()).map(Client::Rollup)).chain([Client::Probe])
    }
}

impl World<'_> {
    /// Gives up any connection that `client` has, and makes another after `delay`.
    pub(super) fn dial(&mut self, client: Client, delay: Duration) {
        let serial = self.connections.renew(client, State::Dialling);
        // Clients connect before the run begins. Later it takes a handshake and a read barrier.
        let setting_up = match self.now + delay {
            Duration::ZERO => Duration::ZERO,
            _ => self.far_hops(8),
        };
        self.after(delay + setting_up, Happening::Connects(Line { client, gateway: 0, serial }));
    }

    pub(super) fn connect(&mut self, Line { client, .. }: Line) {
        let nodes = 0..self.cluster.nodes.len();
        let gateways: Vec<_> =
            nodes.filter(|&it| self.cluster.serves(it, client.party())).collect();
        let gateway = self.delays.pick(&gateways);
        self.connections.renew(client, gateway.map_or(State::Stranded, State::Connected));
        match (self.connections.line(client), client) {
            (Some(line), Client::Prover(_)) => self.welcome(line),
            (Some(line), Client::Rollup(_)) => self.resume_rollup(line),
            _ => {}
        }
    }

    /// How long from now something that was just committed takes to reach a client. The leader tells
    /// the members, they sync and push their digests, and any gateway answers once it has a majority's.
    pub(super) fn way_back(&mut self, line: Line) -> Duration {
        self.majority_write() + self.hop(line)
    }

    /// Sends news of what was just committed down a client's stream.
    pub(super) fn stream(&mut self, line: Line, news: Happening) {
        let arrives = self.now + self.way_back(line);
        let clear = &mut self.connections.of(line.client).stream_clear;
        *clear = arrives.max(*clear);
        self.agenda.add(*clear, news);
    }

    pub(super) fn start_fault(&mut self, index: usize) {
        let fault = &self.scenario.faults[index];
        let provers = self.cast.provers_cut_by(index, fault.share.unwrap_or_default());
        let nodes = self.cluster.afflict(index, fault, &provers);
        self.observe(Fact::FaultStarted { fault: index, nodes });
        self.feel_change();
    }

    pub(super) fn end_fault(&mut self, index: usize) {
        self.observe(Fact::FaultEnded { fault: index });
        for node in self.cluster.relieve(index) {
            self.after(STARTUP, Happening::Booted(node));
        }
        self.feel_change();
    }

    pub(super) fn boot(&mut self, node: usize) {
        self.cluster.boot(node, self.now);
        self.feel_change();
    }

    fn feel_change(&mut self) {
        for node in self.cluster.settle() {
            self.sign_reading(node, self.now);
        }
        if self.cluster.leader().is_none() {
            let election = self.election();
            self.after(election, Happening::Elected { term: self.cluster.term });
        }
        for client in self.connections.clients() {
            let wait = match self.connections.of(client).state {
                State::Stranded => BACKOFF,
                State::Connected(gateway) if !self.cluster.serves(gateway, client.party()) => {
                    if let Client::Prover(prover) = client {
                        self.miss_heartbeats(prover, gateway);
                    }
                    if self.cluster.is_dead(gateway) { NOTICING_A_RESET } else { NOTICING_SILENCE }
                }
                _ => continue,
            };
            let wait = self.delays.within(wait);
            self.dial(client, wait);
        }
    }
}
