//! The `[[rollups]]` and `[[provers]]` tables.

use std::ops::RangeInclusive;
use std::time::Duration;

use coppice_market::{Amount, Conditions};
use coppice_proof::{Capabilities, Depth, RollupName, StandIn, SystemName, Tree};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::one;

/// A group of like rollups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RollupGroup {
    /// The rollup's name, or the stem of the names if there are several.
    pub name: String,
    /// How many rollups.
    #[serde(default = "one")]
    pub count: u32,
    /// The time between seals.
    #[serde(with = "humantime_serde")]
    pub every: Duration,
    /// Batches per seal.
    #[serde(default = "one")]
    pub burst: u32,
    /// The first seal.
    #[serde(default, with = "humantime_serde")]
    pub start: Duration,
    /// No seals from then on.
    #[serde(default, with = "humantime_serde")]
    pub stop: Option<Duration>,
    /// Spreads the group's seals over `every`.
    #[serde(default)]
    pub stagger: bool,
    /// Transactions per batch.
    pub transactions: u32,
    /// From the seal to the deadline.
    #[serde(with = "humantime_serde")]
    pub window: Duration,
    /// The most accepted batches that are not yet final.
    pub backlog_limit: u32,
    /// Multiplies proving times, and so the fee.
    #[serde(default = "one")]
    pub weight: f64,
    /// Whether its operator wants the soonest finality, or else its deadlines at the least cost.
    #[serde(default = "yes")]
    pub hurry: bool,
    /// The chance per batch that one leaf fails, halfway, on every prover.
    #[serde(default)]
    pub poison: f64,
    /// The levels of merges in each batch's tree, which is full. Ask [`RollupGroup::trees`].
    #[serde(default)]
    pub depth: Option<Depth>,
    /// In place of `depth`, the number of each batch's leaves.
    #[serde(default)]
    pub leaves: Option<Leaves>,
    /// The proof system. Only a drill that is given its backend can play any but the stand-in.
    #[serde(default = "stand_in")]
    pub system: SystemName,
    /// Where its operators are. If none, they are spread over the sites.
    #[serde(default)]
    pub site: Option<String>,
    /// Puts all the work of a batch's leaves into so many of them. Only an attack sets this.
    #[serde(skip)]
    pub huge_leaves: Option<u16>,
}

/// The smallest and the largest tree that a batch may draw. A file gives one number, or `[min, max]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Leaves(pub [Tree; 2]);

impl<'de> Deserialize<'de> for Leaves {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "expected a number from 1 to 1024, or [min, max] of such")]
        enum Written {
            One(Tree),
            Range(Vec<Tree>),
        }
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        match Written::deserialize(deserializer)? {
            Written::One(tree) => Ok(Self([tree; 2])),
            Written::Range(ends) => {
                ends.try_into().map(Self).map_err(|_| D::Error::custom("expected [min, max]"))
            }
        }
    }
}

impl RollupGroup {
    /// The smallest and the largest tree of its batches.
    pub fn trees(&self) -> [Tree; 2] {
        self.leaves.map_or([self.depth.unwrap_or(Depth::DEFAULT).tree(); 2], |leaves| leaves.0)
    }

    /// The largest tree of its batches. Its rollups register that tree's depth.
    pub fn largest_tree(&self) -> Tree {
        self.trees()[1]
    }

    /// The names of the group's rollups: `hot-0`, `hot-1` and so on if there are several.
    pub fn names(&self) -> impl Iterator<Item = String> {
        (0..self.count).map(|index| match self.count {
            1 => self.name.clone(),
            _ => format!("{}-{index}", self.name),
        })
    }
}

/// A group of like provers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProverGroup {
    /// The group's name in the report.
    pub name: String,
    /// How many provers.
    #[serde(default = "one")]
    pub count: u32,
    /// The range from which each machine's speed is drawn, once.
    #[serde(default = "reference_speed")]
    pub speed: [f64; 2],
    /// Jobs at once, on each machine.
    #[serde(default = "one")]
    pub slots: u16,
    /// Daemons under each prover's one stake, each with a speed and absences of its own.
    #[serde(default = "one")]
    pub machines: u16,
    /// Stake, as a multiple of the minimum.
    #[serde(default = "one")]
    pub stake: f64,
    /// When each stakes and starts.
    #[serde(default, with = "humantime_serde")]
    pub join: Duration,
    /// When each vanishes for good and asks for its stake back.
    #[serde(default, with = "humantime_serde")]
    pub leave: Option<Duration>,
    /// The mean time online before vanishing without notice.
    #[serde(default, with = "humantime_serde")]
    pub uptime: Option<Duration>,
    /// The mean time away.
    #[serde(default, with = "humantime_serde")]
    pub downtime: Duration,
    /// The chance per lease of going silent about it.
    #[serde(default)]
    pub stall: f64,
    /// The chance per lease of reporting progress and never delivering.
    #[serde(default)]
    pub drag: f64,
    /// The chance per lease of delivering just before expiry.
    #[serde(default)]
    pub sandbag: f64,
    /// The chance per lease of reporting, just before it is due, that a sound job cannot be proved.
    #[serde(default)]
    pub give_back: f64,
    /// The chance per lease of delivering a bad proof.
    #[serde(default)]
    pub forge: f64,
    /// The chance that one job inside a span hangs, until its daemon tries it again.
    #[serde(default)]
    pub stall_inner: f64,
    /// When misbehaviour begins.
    #[serde(default, with = "humantime_serde")]
    pub from: Duration,
    /// The lowest level at which it misbehaves.
    #[serde(default)]
    pub min_level: u8,
    /// The highest level at which it misbehaves. 8 stands for the root, in a deeper tree too.
    #[serde(default = "root_level")]
    pub max_level: u8,
    /// The proof system that it runs.
    #[serde(default = "stand_in")]
    pub system: SystemName,
    /// The rollups whose jobs it will not take.
    #[serde(default)]
    pub refuse: Vec<RollupName>,
    /// It takes no job that pays less for a second of work.
    #[serde(default)]
    pub min_price: u64,
    /// The names of the capabilities that it does not announce.
    #[serde(default)]
    pub lacks: Vec<String>,
    /// The rollups whose program is too large for its memory, so that it objects to their leaves.
    #[serde(default)]
    pub object: Vec<RollupName>,
    /// Where its machines are. If none, they are spread over the sites.
    #[serde(default)]
    pub site: Option<String>,
}

impl ProverGroup {
    /// What each of its machines announces that it will not take.
    pub(crate) fn conditions(&self) -> Conditions {
        Conditions { refused_rollups: self.refuse.clone(), min_price: Amount(self.min_price) }
    }

    /// What each of its machines announces, of those that its program `has`.
    pub(crate) fn capabilities(&self, has: Capabilities) -> Capabilities {
        has.without(Capabilities::from_names(&self.lacks))
    }

    /// The levels at which it misbehaves.
    pub(crate) fn levels(&self) -> RangeInclusive<u8> {
        self.min_level..=if self.max_level == root_level() {
            Depth::MAX.get()
        } else {
            self.max_level
        }
    }

    /// One honest prover, with every default of the file.
    pub(crate) fn named(name: &str) -> Self {
        let table = toml::Table::from_iter([("name".to_owned(), name.into())]);
        table.try_into().expect("every other key has a default")
    }
}

fn reference_speed() -> [f64; 2] {
    [1.0, 1.0]
}

fn stand_in() -> SystemName {
    StandIn::recursive_name()
}

fn root_level() -> u8 {
    Depth::DEFAULT.get()
}

fn yes() -> bool {
    true
}
