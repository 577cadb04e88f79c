//! What a client can count on: a sound majority answers it soon, and a node without one says so.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_lab::history::{Fact, Observation};
use coppice_proof::Address;
use itertools::Itertools;

use super::liveness::{Processes, processes, sound_majorities};
use crate::log_watch;
use crate::network::{Place, SITES};
use crate::plot::CHAOS;
use crate::world::World;

const GLANCE: Duration = Duration::from_millis(200);
/// For a payer to pay, read, repeat and rest, with an election and a failover for each.
const TO_PAY: Duration = Duration::from_secs(16);
/// The most that the guarantees allow a node to stay ready without a majority.
const TO_NOTICE: Duration = Duration::from_millis(10_500);

#[derive(Default)]
pub(crate) struct Service {
    next_glance: Duration,
    /// Since when each sound majority has been in every client's reach.
    majorities: BTreeMap<Processes, Duration>,
    /// Such times, by their starts.
    periods: BTreeMap<Duration, Duration>,
    /// Since when each node has been ready without a majority.
    alone: BTreeMap<usize, Duration>,
}

impl Service {
    pub(super) fn inspect(&mut self, world: &World) -> Result<()> {
        let now = world.now();
        if !world.plot.is_wide() || now < self.next_glance || now > CHAOS {
            return Ok(());
        }
        self.next_glance = now + GLANCE;
        let is_short = world.hosts().any(|it| it.disks.storage.with(|disk| disk.size.is_some()));
        let is_in_reach = |node: &usize| {
            let mut ends = (0..SITES).map(|site| (Place::Site(site), Place::Node(*node)));
            ends.all(|(a, b)| world.network.is_clear((a, b)) && world.network.is_clear((b, a)))
        };
        let has_founder = |nodes: &[usize]| nodes.iter().any(|it| *it < world.plot.size());
        let earlier = std::mem::take(&mut self.majorities);
        for nodes in sound_majorities(world) {
            if !is_short && has_founder(&nodes) && nodes.iter().all(is_in_reach) {
                let processes = processes(world, &nodes);
                let since = earlier.get(&processes).copied().unwrap_or(now);
                self.periods.insert(since, now);
                self.majorities.insert(processes, since);
            }
        }

        let (earlier, sets) = (std::mem::take(&mut self.alone), world.member_sets());
        let running = world.hosts().filter(|it| it.is_running()).map(|it| it.number).collect_vec();
        for &node in running.iter().filter(|_| sets.len() == 1) {
            let hears = |it: usize| !world.network.is_cut((Place::Node(it), Place::Node(node)));
            let is_alone = !running.iter().any(|it| *it != node && hears(*it))
                || 2 * running.iter().filter(|it| sets[0].contains(it)).count() <= sets[0].len();
            let is_ready = world.host(node).node().is_some_and(|it| it.status().ready);
            if is_alone && is_ready && sets[0].len() > 1 {
                let since = *self.alone.entry(node).or_insert(*earlier.get(&node).unwrap_or(&now));
                ensure!(now - since < TO_NOTICE, "node {node} is ready, and alone since {since:?}");
            }
        }
        Ok(())
    }

    /// Demands that no payer waited long while a sound majority was in its reach.
    pub(crate) fn judge(&self, history: &[Observation]) -> Result<()> {
        let payments = history.iter().filter_map(|Observation { at, fact }| match fact {
            Fact::Probed { account, .. } => Some((*account, *at)),
            _ => None,
        });
        let payments: BTreeMap<Address, _> = payments.into_group_map().into_iter().collect();
        let waits = payments.values().flat_map(|times| times.iter().tuple_windows());
        let waits = waits.cartesian_product(&self.periods);
        let waits = waits.map(|((from, to), (start, end))| (*from.max(start), *to.min(end)));
        let longest = waits.map(|(from, to)| (to.saturating_sub(from), from)).max();
        let (wait, from) = longest.unwrap_or_default();
        log_watch::count(format!(
            "clients: the longest wait was under {:02} s",
            (wait.as_secs() / 4 + 1) * 4
        ));
        ensure!(
            wait < TO_PAY,
            "a payer waited for {wait:?} from {from:?}, beside a sound majority"
        );
        Ok(())
    }
}
