//! The part of the scenario format that the survey uses. `scenarios/README.md` defines each key.

use serde::{Serialize, Serializer};

/// Leaves in a batch, and the levels of merges above them.
pub(crate) const LEAVES: usize = 256;
pub(crate) const LEVELS: u32 = 8;
/// The cores on which each coordinator checks every proof.
pub(crate) const CHECKING_CORES: f64 = 8.0;

/// A time in seconds. The file gives it in whole milliseconds.
pub(crate) type Seconds = f64;

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Scenario {
    pub(crate) seed: u32,
    #[serde(serialize_with = "time")]
    pub(crate) duration: Seconds,
    pub(crate) work: Work,
    pub(crate) network: Network,
    pub(crate) rollups: Vec<Rollups>,
    pub(crate) provers: Vec<Provers>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) faults: Vec<Fault>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Work {
    #[serde(serialize_with = "time")]
    pub(crate) leaf: Seconds,
    #[serde(serialize_with = "time")]
    pub(crate) merge: Seconds,
    pub(crate) spread: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) leaf_spread: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) proof_bytes: Option<u32>,
    #[serde(serialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub(crate) check: Option<Seconds>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Network {
    #[serde(serialize_with = "time")]
    pub(crate) rtt: Seconds,
    #[serde(serialize_with = "time")]
    pub(crate) jitter: Seconds,
    pub(crate) loss: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Rollups {
    pub(crate) name: String,
    pub(crate) count: u32,
    #[serde(serialize_with = "time")]
    pub(crate) every: Seconds,
    pub(crate) burst: u32,
    #[serde(serialize_with = "time")]
    pub(crate) start: Seconds,
    pub(crate) stagger: bool,
    pub(crate) transactions: u32,
    #[serde(serialize_with = "time")]
    pub(crate) window: Seconds,
    pub(crate) backlog_limit: u32,
    pub(crate) weight: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) hurry: Option<bool>,
    /// The reference scheduler proves all of [`LEAVES`], so this may only be fewer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) leaves: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Provers {
    pub(crate) name: String,
    pub(crate) count: u32,
    pub(crate) speed: [f64; 2],
    pub(crate) slots: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) machines: Option<u32>,
    pub(crate) stake: f64,
    pub(crate) stall: f64,
    pub(crate) drag: f64,
    #[serde(serialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub(crate) join: Option<Seconds>,
    #[serde(serialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub(crate) leave: Option<Seconds>,
    #[serde(serialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub(crate) uptime: Option<Seconds>,
    #[serde(serialize_with = "optional_time", skip_serializing_if = "Option::is_none")]
    pub(crate) downtime: Option<Seconds>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) refuse: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) min_price: Option<u32>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) lacks: Vec<&'static str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) object: Vec<String>,
    /// Only a gang has any.
    #[serde(flatten)]
    pub(crate) misconduct: Option<Misconduct>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Misconduct {
    pub(crate) sandbag: f64,
    pub(crate) give_back: f64,
    pub(crate) forge: f64,
    #[serde(serialize_with = "time")]
    pub(crate) from: Seconds,
    pub(crate) min_level: u32,
    pub(crate) max_level: u32,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Fault {
    #[serde(serialize_with = "time")]
    pub(crate) at: Seconds,
    #[serde(serialize_with = "time")]
    pub(crate) duration: Seconds,
    pub(crate) kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) target: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) share: Option<f64>,
}

impl Scenario {
    pub(crate) fn file(&self) -> String {
        toml::to_string(self).expect("a scenario is a TOML table")
    }

    pub(crate) fn without_gangs(&self) -> Scenario {
        let honest = self.provers.iter().filter(|group| group.misconduct.is_none());
        Scenario { provers: honest.cloned().collect(), ..self.clone() }
    }

    /// The time that a job spends outside its prover: five round trips, and three transfers of a
    /// proof at 250 MB/s.
    pub(crate) fn job_overhead(&self) -> Seconds {
        const RETRANSMISSION: Seconds = 0.2;
        let Network { rtt, jitter, loss } = self.network;
        let round_trip = rtt + jitter / 2.0 + 2.0 * loss * (rtt + RETRANSMISSION);
        let transfer = f64::from(self.work.proof_bytes.unwrap_or(0)) / 250e6;
        5.0 * round_trip + 3.0 * transfer
    }
}

impl Work {
    /// One batch of weight 1, at speed 1.
    pub(crate) fn batch(&self) -> Seconds {
        LEAVES as f64 * self.leaf + (LEAVES - 1) as f64 * self.merge
    }
}

impl Rollups {
    /// The members' names, as the report gives them.
    pub(crate) fn names(&self) -> impl Iterator<Item = String> {
        (0..self.count).map(|index| match self.count {
            1 => self.name.clone(),
            _ => format!("{}-{index}", self.name),
        })
    }

    pub(crate) fn hurries(&self) -> bool {
        self.hurry.unwrap_or(true)
    }

    /// The seal time of every batch of every member.
    pub(crate) fn seals(&self, duration: Seconds) -> impl Iterator<Item = Seconds> {
        (0..self.count).flat_map(move |index| {
            let turn = if self.stagger { f64::from(index) / f64::from(self.count) } else { 0.0 };
            (0..)
                .map(move |seal| self.start + self.every * (turn + f64::from(seal)))
                .take_while(move |&seal| seal < duration)
                .flat_map(|seal| std::iter::repeat_n(seal, self.burst as usize))
        })
    }
}

impl Provers {
    pub(crate) fn total_machines(&self) -> u32 {
        self.count * self.machines.unwrap_or(1)
    }
}

fn time<S: Serializer>(seconds: &Seconds, serializer: S) -> Result<S::Ok, S::Error> {
    if seconds.fract() == 0.0 {
        return serializer.collect_str(&format_args!("{seconds}s"));
    }
    serializer.collect_str(&format_args!("{:.0}ms", seconds * 1_000.0))
}

fn optional_time<S: Serializer>(given: &Option<Seconds>, serializer: S) -> Result<S::Ok, S::Error> {
    time(&given.unwrap_or_default(), serializer)
}
