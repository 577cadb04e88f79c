//! The faults that the user inflicted, which no share could see for itself.
//!
//! Declaring one excuses no wrong answer, only slowness while it lasts and shortly after. It also
//! gives the checker more to hold the network to: no lease may run out in a declared outage.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coppice_market::{Span, Timestamp};
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

use crate::history::{Fact, Observation};
use crate::report::Run;
use crate::scenario::{Fault, FaultKind, Target};

/// Reads lines of `START END KIND NODES`, such as `1799060000.2 1799060009.5 kill 0,3`.
pub(super) fn parse(text: &str, run: &Run) -> Result<Vec<Fault>> {
    let lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
    lines.map(|line| fault(line, run).with_context(|| format!("bad fault \"{line}\""))).collect()
}

/// What a drill would have recorded if it had inflicted `faults` itself.
pub(super) fn observations(faults: &[Fault], coordinators: usize) -> Vec<Observation> {
    let mut observations = Vec::new();
    for (index, fault) in faults.iter().enumerate() {
        let nodes = fault.nodes(0, coordinators);
        observations.extend([
            Observation { at: fault.at, fact: Fact::FaultStarted { fault: index, nodes } },
            Observation { at: fault.end(), fact: Fact::FaultEnded { fault: index } },
        ]);
    }
    observations.sort_by_key(|observation| observation.at);
    observations
}

fn fault(line: &str, Run { scenario, timeline, .. }: &Run) -> Result<Fault> {
    let (start, end, kind, nodes) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        [start, end, kind @ "cut_provers"] | [start, end, kind, "worker"] => {
            (start, end, kind, Vec::new())
        }
        [start, end, kind, nodes] => {
            (start, end, kind, nodes.split(',').map(str::parse).collect::<Result<_, _>>()?)
        }
        _ => bail!("write START END KIND NODES, where NODES is a list of numbers or `worker`"),
    };
    ensure!(nodes.iter().all(|&node| node < scenario.coordinators), "there is no such node");
    let moment = |seconds: &str| {
        let since_1970 = Duration::try_from_secs_f64(seconds.parse()?)?;
        anyhow::Ok(timeline.moment(Timestamp(0) + Span::from(since_1970)))
    };
    let (at, end) = (moment(start)?, moment(end)?);
    ensure!(at < end, "it must end after its start and the scenario's, in Unix seconds");
    let kind = FaultKind::deserialize(StrDeserializer::<Error>::new(kind))?;
    let target = Some(Target::Nodes(nodes));
    Ok(Fault { at, duration: end - at, kind, target, share: None, offset: None })
}
