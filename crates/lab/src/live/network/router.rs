//! Carries IP packets between namespaces, as a wide-area network would: late, and no faster than each host's line.
//!
//! The kernel's own emulator, netem, is missing from many kernels. So each namespace has a TUN device, and one thread here
//! reads them all. A packet may be up to 64 kB of one connection, which the receiving kernel takes whole.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, ppoll};
use parking_lot::Mutex;
use rand::Rng;

use super::conditions::{Conditions, locate};
use crate::cast::Draws;
use crate::scenario::Route;
use crate::scenario::cut::{Cuts, Party};

/// The drill's own address, from which it watches the servers past every delay and cut.
pub(super) const CONSOLE: Ipv4Addr = Ipv4Addr::new(10, 255, 255, 1);
/// A line drops a packet that would wait longer than this for it.
const BUFFER: Duration = Duration::from_millis(50);
/// Packets that are due within this time of each other leave together.
const TICK: Duration = Duration::from_micros(200);
/// How soon the thread notices that the drill has ended.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);
/// A device gives up its turn after so many packets.
const PACKETS_PER_TURN: usize = 64;
/// The `virtio_net_hdr` in front of each packet.
const PREFIX_BYTES: usize = 10;

/// Decides when each packet arrives.
pub(super) struct Wires {
    conditions: Conditions,
    draws: Draws,
    /// Until when each host's line is busy: outwards, and inwards.
    busy_until: [BTreeMap<Ipv4Addr, Instant>; 2],
    /// When the latest packet from one host to another arrives. Jitter reorders nothing.
    latest: BTreeMap<(Ipv4Addr, Ipv4Addr), Instant>,
}

impl Wires {
    pub(super) fn new(conditions: Conditions, draws: Draws) -> Self {
        Self { conditions, draws, busy_until: Default::default(), latest: BTreeMap::new() }
    }

    /// When a packet of so many `bytes` that is sent `now` arrives, unless it is lost.
    fn arrival(
        &mut self,
        ends: [Ipv4Addr; 2],
        bytes: usize,
        cuts: &Cuts,
        now: Instant,
    ) -> Option<Instant> {
        let [(site, node), (other_site, other_node)] = ends.map(locate);
        if ends.contains(&CONSOLE) || node.is_some() && node == other_node {
            return Some(now);
        }
        let is_cut = |(one, other)| !cuts.reaches(Party::Node(one), Party::Node(other));
        let Conditions { network, speedup, .. } = &self.conditions;
        let route = network.route(site, other_site);
        if node.zip(other_node).is_some_and(is_cut) || self.draws.random_bool(route.loss) {
            return None;
        }
        let mut sent = now;
        if let Some(mbit) = network.mbit {
            let on_the_line =
                Duration::from_nanos(bytes as u64 * 8_000 / u64::from(mbit)) / *speedup;
            let free_at = [0, 1]
                .map(|end| self.busy_until[end].get(&ends[end]).map_or(now, |&it| it.max(now)));
            free_at.iter().all(|&at| at - now <= BUFFER).then_some(())?;
            for end in [0, 1] {
                self.busy_until[end].insert(ends[end], free_at[end] + on_the_line);
            }
            sent = free_at[0].max(free_at[1]) + on_the_line;
        }
        let due = sent + Route { loss: 0.0, ..route }.one_way(&mut self.draws) / *speedup;
        let latest = self.latest.entry(ends.into()).or_insert(due);
        *latest = due.max(*latest);
        Some(*latest)
    }
}

/// The sender and the receiver of an IPv4 packet.
fn ends(packet: &[u8]) -> Option<[Ipv4Addr; 2]> {
    let header = packet.get(PREFIX_BYTES..PREFIX_BYTES + 20).filter(|it| it[0] >> 4 == 4)?;
    Some(
        [12, 16]
            .map(|at| Ipv4Addr::new(header[at], header[at + 1], header[at + 2], header[at + 3])),
    )
}

/// Routes until the `cuts` are dropped. The device at [`CONSOLE`] gets all that is for no other.
pub(super) fn route(
    devices: &BTreeMap<Ipv4Addr, File>,
    mut wires: Wires,
    cuts: &Weak<Mutex<Cuts>>,
) {
    let mut polled =
        Vec::from_iter(devices.values().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
    let (mut in_flight, mut serial) = (BTreeMap::<_, (&File, Vec<u8>)>::new(), 0_u64);
    let mut buffer = vec![0; PREFIX_BYTES + (1 << 16)];
    while let Some(cuts) = cuts.upgrade().as_ref().map(Arc::as_ref).map(|it| it.lock().clone()) {
        let next = in_flight.first_key_value().map(|(&(due, _), _): (&(Instant, u64), _)| due);
        let wait = next.map_or(LONGEST_SLEEP, |due| due.saturating_duration_since(Instant::now()));
        _ = ppoll(&mut polled, Some(wait.clamp(TICK, LONGEST_SLEEP).into()), None);
        for (mut device, _) in devices.values().zip(&polled).filter(|it| it.1.any() == Some(true)) {
            for _ in 0..PACKETS_PER_TURN {
                let Ok(length) = device.read(&mut buffer) else { break };
                if let Some(ends) = ends(&buffer[..length])
                    && let Some(due) = wires.arrival(ends, length, &cuts, Instant::now())
                {
                    let to = devices.get(&ends[1]).unwrap_or(&devices[&CONSOLE]);
                    serial += 1;
                    in_flight.insert((due, serial), (to, buffer[..length].to_vec()));
                }
            }
        }
        let now = Instant::now();
        while let Some(first) = in_flight.first_entry().filter(|it| it.key().0 <= now) {
            let (mut device, packet) = first.remove();
            // A packet that the kernel will not take is lost, as on any network.
            _ = device.write(&packet);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::ClientHost;
    use super::*;
    use crate::cast::Seed;
    use crate::scenario::cut::Cut;
    use crate::scenario::{FaultKind, Site};

    const NETWORK: &str = r#"
        sites = ["east", "west"]
        rtts = [["2ms", "100ms"], ["100ms", "2ms"]]
        mbit = 8
    "#;

    fn wires() -> Wires {
        let network = toml::from_str(NETWORK).unwrap();
        Wires::new(Conditions { network, speedup: 1, coordinators: 3 }, Seed(1).draws("wires", 0))
    }

    #[test]
    fn a_packet_takes_its_sites_delay_and_its_turn_on_both_lines_or_is_dropped() {
        let (mut wires, now) = (wires(), Instant::now());
        let server = wires.conditions.server_address(0, 0);
        let millis = [0, 1, 2, 3].map(|number| {
            let client = ClientHost { site: Site(number % 2), number }.address();
            let due = wires.arrival([client, server], 20_000, &Cuts::default(), now);
            due.map(|due| (due - now).as_millis())
        });
        assert_eq!(millis, [Some(21), Some(90), Some(61), None]);
    }

    #[test]
    fn a_cut_takes_a_coordinator_with_its_workers_and_the_drill_still_reaches_them() {
        let (mut wires, mut cuts, now) = (wires(), Cuts::default(), Instant::now());
        cuts.set(0, Cut::of(FaultKind::Isolate, &[0], &[]));
        let [node, worker, other] =
            [(0, 0), (0, 1), (2, 1)].map(|it| wires.conditions.server_address(it.0, it.1));
        let arrivals =
            [node, CONSOLE, other].map(|from| wires.arrival([from, worker], 100, &cuts, now));
        assert_eq!(arrivals, [Some(now), Some(now), None]);
    }
}
