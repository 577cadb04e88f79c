//! Inflicts a scenario's faults on real processes. Each runs by itself, so they may overlap.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Drill;
use crate::history::Fact;
use crate::live::cluster::Server;
use crate::scenario::cut::{Cut, Cuts, Party};
use crate::scenario::{Fault, FaultKind, Role, Target};

/// How old the disk is that a rollback brings back.
const ROLLBACK_AGE: Duration = Duration::from_mins(1);
/// How long a fault waits for an election to tell it whom to strike, in real time.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ELECTION_POLL: Duration = Duration::from_millis(20);

/// Whom a fault strikes.
struct Targets {
    /// Coordinators, each with its workers.
    nodes: Vec<usize>,
    /// The coordinator whose first worker is struck by itself.
    owner_of_worker: Option<usize>,
}

pub(super) struct Faults<'a> {
    drill: &'a Drill,
    program: &'a Path,
    cuts: Mutex<Cuts>,
}

impl<'a> Faults<'a> {
    pub(super) fn new(drill: &'a Drill, program: &'a Path) -> Self {
        Self { drill, program, cuts: Mutex::default() }
    }

    /// Plays every fault that starts before the run has `drained`, to the end of its aftermath.
    pub(super) async fn inflict_until(&self, drained: &CancellationToken) -> Result<()> {
        let faults = self.drill.stage.scenario.faults.iter().enumerate();
        try_join_all(faults.map(|(index, fault)| self.play(index, fault, drained))).await.map(drop)
    }

    async fn play(&self, index: usize, fault: &Fault, drained: &CancellationToken) -> Result<()> {
        let Drill { recorder, cluster, .. } = self.drill;
        let clock = recorder.clock;
        let comes =
            async |moment| drained.run_until_cancelled(clock.sleep_until(moment)).await.is_some();

        if fault.kind == FaultKind::Rollback && comes(fault.at.saturating_sub(ROLLBACK_AGE)).await {
            // Nobody knows yet who will lead. One at a time, so that a majority is never frozen.
            for server in self.candidates(fault) {
                server.back_up(&backup_name(index)).await?;
            }
        }
        if !comes(fault.at).await {
            return Ok(());
        }
        let targets = self.targets(fault).await;
        let end = clock.now() + fault.duration;
        recorder.record(Fact::FaultStarted { fault: index, nodes: targets.nodes.clone() });
        self.start(index, fault, &targets).await?;

        clock.sleep_until(end).await;
        recorder.record(Fact::FaultEnded { fault: index });
        self.end(index, fault, &targets).await?;

        let over = clock.now() + Fault::AFTERMATH;
        for server in cluster.servers() {
            server.discard_backup(&backup_name(index)).await?;
        }
        clock.sleep_until(over).await;
        Ok(())
    }

    async fn start(&self, index: usize, fault: &Fault, targets: &Targets) -> Result<()> {
        let each = self.servers(targets).map(async |server| match fault.kind {
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback => server.kill().await,
            FaultKind::Pause => server.pause().await,
            FaultKind::Skew | FaultKind::Isolate | FaultKind::Partition | FaultKind::CutProvers => {
            }
        });
        join_all(each).await;
        for server in self.servers(targets) {
            match fault.kind {
                FaultKind::Wipe => server.replace_disk(None).await?,
                FaultKind::Rollback => server.replace_disk(Some(&backup_name(index))).await?,
                _ => {}
            }
        }
        self.skew(fault, targets, 1)?;
        let Drill { stage, .. } = self.drill;
        let provers = stage.cast.provers_cut_by(index, fault.share.unwrap_or(0.0));
        let mut cut = Cut::of(fault.kind, &targets.nodes, &provers);
        let workers = targets.nodes.iter().copied().cartesian_product(0..stage.scenario.workers);
        let workers = workers.chain(targets.owner_of_worker.map(|owner| (owner, 0)));
        if let Some(cut) = &mut cut {
            cut.parties.extend(workers.map(|(node, worker)| Party::Worker(node, worker)));
        }
        self.set_cut(index, cut).await
    }

    async fn end(&self, index: usize, fault: &Fault, targets: &Targets) -> Result<()> {
        for server in self.servers(targets) {
            match fault.kind {
                FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback => {
                    server.revive(self.program).await?;
                }
                FaultKind::Pause => server.resume().await,
                FaultKind::Skew
                | FaultKind::Isolate
                | FaultKind::Partition
                | FaultKind::CutProvers => {}
            }
        }
        self.skew(fault, targets, -1)?;
        self.set_cut(index, None).await
    }

    /// Moves the targets' clocks by the fault's offset, times `sign`. A worker reads no wall clock.
    fn skew(&self, fault: &Fault, targets: &Targets, sign: i64) -> Result<()> {
        let Some(offset) = fault.offset.filter(|_| fault.kind == FaultKind::Skew) else {
            return Ok(());
        };
        let nodes = self.drill.cluster.nodes();
        targets.nodes.iter().try_for_each(|&node| nodes[node].skew(sign * offset.milliseconds))
    }

    async fn set_cut(&self, index: usize, cut: Option<Cut>) -> Result<()> {
        let mut cuts = self.cuts.lock().await;
        if !cuts.set(index, cut) {
            return Ok(());
        }
        let Drill { stage, mesh, clients, fleet, .. } = self.drill;
        let (mesh, operators) =
            mesh.as_ref().zip(clients.uplink.as_ref()).expect("faults call for links");
        mesh.reach(|from, to| cuts.reaches(from, to));
        operators.reach(|to| cuts.reaches(Party::Operators, stage.party_at(to)));
        fleet.reach(|prover, to| cuts.reaches(Party::Prover(prover), stage.party_at(to))).await
    }

    /// Whom the fault strikes if it starts now.
    async fn targets(&self, fault: &Fault) -> Targets {
        let cluster = &self.drill.cluster;
        let election = async {
            while depends_on_leader(fault) {
                match cluster.leader().await {
                    Some(leader) => return leader,
                    None => sleep(ELECTION_POLL).await,
                }
            }
            0
        };
        // With a majority down nobody leads, and one node is as good a target as another.
        self.targets_under(fault, timeout(ELECTION_TIMEOUT, election).await.unwrap_or(0))
    }

    fn targets_under(&self, fault: &Fault, leader: usize) -> Targets {
        let size = self.drill.cluster.nodes().len();
        Targets {
            nodes: fault.nodes(leader, size),
            owner_of_worker: fault.owner_of_worker(leader, size),
        }
    }

    /// The servers that the fault may strike, whoever leads.
    fn candidates(&self, fault: &Fault) -> Vec<&'a Server> {
        let leaders = 0..self.drill.cluster.nodes().len();
        let struck = |leader| Vec::from_iter(self.servers(&self.targets_under(fault, leader)));
        leaders.flat_map(struck).unique_by(|server| server.data_dir()).collect()
    }

    fn servers(&self, targets: &Targets) -> impl Iterator<Item = &'a Server> {
        let nodes = self.drill.cluster.nodes();
        let alone = targets.owner_of_worker.and_then(|owner| nodes[owner].workers().next());
        targets.nodes.iter().flat_map(move |&number| nodes[number].servers()).chain(alone)
    }
}

fn depends_on_leader(fault: &Fault) -> bool {
    matches!(fault.target, Some(Target::Role(role)) if role != Role::All)
}

fn backup_name(index: usize) -> String {
    format!("backup-{index}")
}
