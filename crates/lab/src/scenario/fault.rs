//! The `[[faults]]` tables.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One thing that breaks for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it starts.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// How long it lasts.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// What happens to the targets.
    pub kind: FaultKind,
    /// Which coordinators. Every kind but `cut_provers` needs it.
    pub target: Option<Target>,
    /// The share of the provers that a `partition` or `cut_provers` takes.
    pub share: Option<f64>,
    /// How far a `skew` moves the wall clock.
    pub offset: Option<Offset>,
}

/// What a fault does to its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum FaultKind {
    /// They are dead, then start again.
    Kill,
    /// They are frozen.
    Pause,
    /// They reach nobody.
    Isolate,
    /// They and a share of the provers reach only each other.
    Partition,
    /// A share of the provers reach nobody.
    CutProvers,
    /// They are dead, then start with an empty disk.
    Wipe,
    /// They are dead, then start with their disk as it was a minute before.
    Rollback,
    /// Their wall clock is moved.
    Skew,
}

/// The coordinators that a fault strikes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = r#"`target` must be "leader", "follower", "minority", "all", "worker" or a list of node numbers"#
)]
pub enum Target {
    /// Whoever has this role when the fault starts.
    Role(Role),
    /// These nodes, numbered from 0.
    Nodes(Vec<usize>),
}

/// A target that depends on who leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The leader.
    Leader,
    /// One node that does not lead.
    Follower,
    /// The largest minority, with the leader in it.
    Minority,
    /// Every node.
    All,
    /// One worker of one coordinator that is up. The coordinator itself is not struck.
    Worker,
}

/// A duration that may be negative, written like `1h` or `-90s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Offset {
    /// The signed length.
    pub milliseconds: i64,
}

impl Fault {
    /// How long after its end a fault is still blamed for a gap in acknowledgements.
    pub(crate) const AFTERMATH: Duration = Duration::from_secs(30);

    /// When it is undone.
    pub fn end(&self) -> Duration {
        self.at + self.duration
    }

    /// Whether the target is a single worker.
    pub(crate) fn strikes_a_worker(&self) -> bool {
        self.target == Some(Target::Role(Role::Worker))
    }

    /// The numbers of the coordinators that it strikes, given who leads as it starts.
    pub fn nodes(&self, leader: usize, coordinators: usize) -> Vec<usize> {
        let from_leader = (0..coordinators).map(|step| (leader + step) % coordinators);
        match &self.target {
            None | Some(Target::Role(Role::Worker)) => Vec::new(),
            Some(Target::Nodes(nodes)) => nodes.clone(),
            Some(Target::Role(Role::Leader)) => vec![leader],
            Some(Target::Role(Role::Follower)) => from_leader.skip(1).take(1).collect(),
            Some(Target::Role(Role::Minority)) => {
                from_leader.take((coordinators - 1) / 2).collect()
            }
            Some(Target::Role(Role::All)) => (0..coordinators).collect(),
        }
    }
}

impl TryFrom<String> for Offset {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (sign, length) = match text.strip_prefix('-') {
            Some(length) => (-1, length),
            None => (1, text.trim_start_matches('+')),
        };
        let length = humantime::parse_duration(length).ok();
        let length = length.and_then(|length| i64::try_from(length.as_millis()).ok());
        let length = length.ok_or(r#"`offset` must be a duration such as "1h" or "-90s""#)?;
        Ok(Self { milliseconds: sign * length })
    }
}

impl From<Offset> for String {
    fn from(offset: Offset) -> Self {
        format!("{}ms", offset.milliseconds)
    }
}
