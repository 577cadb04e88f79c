//! The `[network]` table, and how long it makes one message take.

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};

/// Linux waits this much longer than a round trip before it retransmits.
const RETRANSMISSION_FLOOR: Duration = Duration::from_millis(200);
/// Linux never waits longer than this between two retransmissions.
const RETRANSMISSION_CEILING: Duration = Duration::from_mins(2);

/// The `[network]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The least round trip between any two processes, where there are no `rtts`.
    #[serde(with = "humantime_serde")]
    pub rtt: Duration,
    /// A round trip takes up to this much longer.
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
    /// The chance that a message has to be retransmitted.
    pub loss: f64,
    /// The names of the sites. Without any, everybody is at one.
    pub sites: Vec<String>,
    /// The least round trip from each site to each, its own included. Ask [`Network::route`].
    pub rtts: Vec<Vec<humantime_serde::Serde<Duration>>>,
    /// What each host's line carries each way, in Mbit/s.
    pub mbit: Option<u32>,
    /// The hosts' settings, if a drill is to use real TCP between network namespaces.
    pub tcp: Option<Tcp>,
}

/// The settings of every host's TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tcp {
    /// As Linux comes: CUBIC, which starts slowly again after each pause.
    Stock,
    /// As `deploy/sysctl/` sets it.
    Tuned,
}

/// A site, by its place in [`Network::sites`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site(pub usize);

/// What lies between two processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// The least round trip.
    pub rtt: Duration,
    /// A round trip takes up to this much longer.
    pub jitter: Duration,
    /// The chance that a message has to be retransmitted.
    pub loss: f64,
}

impl Network {
    /// What lies between a process at one site, and a process at another or the same.
    pub fn route(&self, one: Site, other: Site) -> Route {
        let rtt = self.rtts.get(one.0).map_or(self.rtt, |row| *row[other.0]);
        Route { rtt, jitter: self.jitter, loss: self.loss }
    }

    /// The route with the longest round trip.
    pub fn longest_route(&self) -> Route {
        let rtt = self.rtts.iter().flatten().map(|rtt| **rtt).max().unwrap_or(self.rtt);
        Route { rtt, jitter: self.jitter, loss: self.loss }
    }

    /// Whether a drill on one machine puts it between network namespaces. Only there do hosts have lines.
    pub(crate) fn needs_real_tcp(&self) -> bool {
        self.tcp.is_some() || self.mbit.is_some()
    }

    /// Where a coordinator and its workers are. The sites get runs of neighbouring numbers.
    pub fn site_of_node(&self, node: usize, coordinators: usize) -> Site {
        Site(node * self.sites.len() / coordinators)
    }

    /// Where the `number`th rollup or machine is. A group that names no `site` has them in turn.
    pub(crate) fn site_of_member(&self, site: Option<&String>, number: usize) -> Site {
        let named = self.sites.iter().position(|name| Some(name) == site);
        Site(named.unwrap_or(number % self.sites.len().max(1)))
    }
}

impl Route {
    /// Draws one message's delay in one direction. Each loss costs a retransmission timeout.
    pub fn one_way(&self, draws: &mut impl Rng) -> Duration {
        let jitter = self.jitter.as_nanos() as f64 * draws.random::<f64>();
        let transit = (self.rtt + Duration::from_nanos(jitter as u64)) / 2;
        if self.loss == 0.0 {
            return transit;
        }
        transit + self.timeouts().take_while(|_| draws.random_bool(self.loss)).sum::<Duration>()
    }

    /// Draws how long a message waits behind an earlier, lost one, on a connection that carries a
    /// message every `interval`. TCP delivers in order.
    pub(crate) fn head_of_line_wait(&self, interval: Duration, draws: &mut impl Rng) -> Duration {
        if self.loss == 0.0 {
            return Duration::ZERO;
        }
        let since_last_loss =
            draws.sample::<f64, _>(rand_distr::Exp1) * interval.as_secs_f64() / self.loss;
        let timeout = (self.rtt + RETRANSMISSION_FLOOR).as_secs_f64();
        Duration::from_secs_f64((timeout - since_last_loss).max(0.0))
    }

    /// The delay from losses that only one message in a billion exceeds.
    pub(crate) fn worst_retransmissions(&self) -> Duration {
        self.timeouts().take(1e-9_f64.log(self.loss).ceil() as usize).sum()
    }

    /// The wait after each loss in a row, which doubles as TCP's does.
    fn timeouts(&self) -> impl Iterator<Item = Duration> + use<> {
        std::iter::successors(Some(self.rtt + RETRANSMISSION_FLOOR), |&timeout| {
            Some(RETRANSMISSION_CEILING.min(2 * timeout))
        })
    }
}
