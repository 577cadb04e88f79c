//! What only a simulation can check, because it sees inside every node and onto every disk.
//!
//! These catch a broken promise at the moment that it is made. A client would notice only if the
//! right crashes happened to follow.

mod agreement;
mod amnesties;
mod arrivals;
mod confirmation;
mod custody;
mod durability;
mod forks;
mod gate;
mod history_copies;
mod last_call;
mod liveness;
mod losses;
mod own_copies;
mod recovery;
mod redundancy;
mod service;
mod space;
mod stakes;
mod verdicts;

use coppice_lab::history::Observation;
use coppice_lab::report::Violation;

pub(crate) use self::agreement::Agreement;
use self::amnesties::Amnesties;
use self::arrivals::Arrivals;
use self::confirmation::Confirmations;
use self::custody::Custodies;
use self::forks::Forks;
use self::gate::Gates;
use self::history_copies::HistoryCopies;
use self::last_call::LastCalls;
use self::liveness::Liveness;
use self::own_copies::OwnCopies;
pub(crate) use self::recovery::{Recovery, complaint};
use self::redundancy::Redundancy;
use self::service::Service;
use self::space::ShortDisks;
use self::stakes::Stakes;
use self::verdicts::Verdicts;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Inspector {
    agreement: Agreement,
    pub(crate) amnesties: Amnesties,
    confirmations: Confirmations,
    custodies: Custodies,
    forks: Forks,
    gates: Gates,
    /// The first gate that opened too early. The run goes on, to show what is lost by that.
    pub(crate) early_gate: Option<Violation>,
    history_copies: HistoryCopies,
    last_calls: LastCalls,
    liveness: Liveness,
    own_copies: OwnCopies,
    arrivals: Arrivals,
    redundancy: Redundancy,
    service: Service,
    short_disks: ShortDisks,
    stakes: Stakes,
    verdicts: Verdicts,
}

impl Inspector {
    /// Looks at the world between two ticks.
    pub(crate) fn inspect(&mut self, world: &World) -> Result<(), Violation> {
        let nodes: Vec<_> =
            world.hosts().filter_map(|host| Some((host.number, host.node()?))).collect();
        self.confirmations.inspect_failed(world);
        let clocks = nodes.iter().map(|(_, node)| node.inspect(|market, _| market.lease_time()));
        let latest = clocks.max().unwrap_or_default();
        for (number, node) in nodes {
            self.forks.inspect(world, number, &node).map_err(broke("one_history"))?;
            if let Err(evidence) = self.gates.inspect(&world.host(number), &node) {
                let evidence = evidence.context(format!("at {:.3?}", world.now()));
                self.early_gate.get_or_insert(broke("gate_holds")(evidence));
            }
            durability::inspect(&world.host(number), &node).map_err(broke("whole_is_durable"))?;
            self.arrivals
                .inspect_gaps(&world.host(number), &node)
                .map_err(broke("gaps_are_told"))?;
            let watermark = self.arrivals.inspect_frontier(&world.host(number), &node, latest);
            watermark.map_err(broke("watermarks_are_true"))?;
            let copies = self.own_copies.inspect(world, &world.host(number), &node);
            copies.map_err(broke("keeps_its_copies"))?;
            self.verdicts.inspect(number, &node);
            space::inspect_reservation(world, &node).map_err(broke("space_is_reserved"))?;
            node.inspect(|market, applied| {
                self.amnesties.inspect(world, market, applied);
                self.confirmations.inspect(world, node.address(), market);
                self.agreement.inspect(number, market, applied).map_err(broke("replicas_agree"))?;
                self.short_disks.inspect(world, market).map_err(broke("space_is_not_withheld"))?;
                self.custodies.inspect(world, &node, market).map_err(broke("final_is_safe"))?;
                self.redundancy.inspect(world, market, applied).map_err(broke("on_a_majority"))
            })?;
        }
        self.service.inspect(world).map_err(broke("says_that_it_is_alone"))?;
        self.history_copies.inspect(world).map_err(broke("whole_has_all_history"))?;
        self.stakes.inspect(world);
        self.last_calls.inspect(world).map_err(broke("last_call_is_made"))?;
        self.liveness.inspect(world).map_err(broke("a_majority_suffices"))
    }

    /// Holds what the clients saw in a whole run against what was seen here.
    pub(crate) fn judge(&self, world: &World, history: &[Observation]) -> Result<(), Violation> {
        self.confirmations.judge(history).map_err(broke("answers_are_confirmed"))?;
        self.verdicts.judge(history).map_err(broke("verdicts_are_true"))?;
        self.service.judge(history).map_err(broke("clients_are_served"))?;
        self.stakes
            .judge_the_honest(world, history)
            .map_err(broke("the_honest_keep_their_stake"))?;
        self.stakes.judge_the_guilty(world, history).map_err(broke("the_guilty_are_slashed"))
    }
}

/// Makes evidence into a violation of `promise`.
pub(crate) fn broke(promise: &'static str) -> impl Fn(anyhow::Error) -> Violation {
    move |evidence| Violation { promise, evidence: format!("{evidence:#}") }
}
