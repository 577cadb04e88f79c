//! Inflicts a scenario's faults on real processes. Each runs by itself, so they may overlap.
//!
//! A skew decides which batches are late, so it keeps its place among them however slow the machine
//! is. It follows the rollups that start before it, lasts until the network has noticed it, and is
//! followed by the rollups that start after it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Drill, Load};
use crate::history::Fact;
use crate::live::cluster::{Node, Supervised, Worker};
use crate::scenario::cut::{Cut, Cuts, Party};
use crate::scenario::{Fault, FaultKind, Role, Target};

/// How old the disk is that a rollback brings back.
const ROLLBACK_AGE: Duration = Duration::from_mins(1);
/// How long a fault waits for an election to tell it whom to strike, in real time.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a skew waits for an answer before it begins or ends, in real time.
const ANSWER_TIMEOUT: Duration = Duration::from_mins(1);
const ELECTION_POLL: Duration = Duration::from_millis(20);

pub(super) struct Faults<'a> {
    drill: &'a Drill,
    program: &'a Path,
    cuts: Mutex<Cuts>,
    /// For each fault, a signal that it has been undone.
    undone: Vec<CancellationToken>,
}

/// Whom one fault strikes.
struct Victims<'a> {
    nodes: Vec<usize>,
    worker: Option<&'a Worker>,
}

impl<'a> Faults<'a> {
    pub(super) fn new(drill: &'a Drill, program: &'a Path) -> Self {
        let undone =
            drill.load.stage.scenario.faults.iter().map(|_| CancellationToken::new()).collect();
        Self { drill, program, cuts: Mutex::default(), undone }
    }

    /// Waits for the real end of every skew that the scenario ends by this `moment`.
    pub(super) async fn wait_for_skews_before(&self, moment: Duration) {
        for (fault, undone) in self.drill.load.stage.scenario.faults.iter().zip(&self.undone) {
            if fault.kind == FaultKind::Skew && fault.end() <= moment {
                undone.cancelled().await;
            }
        }
    }

    /// Plays every fault that starts before the run has `drained`, to the end of its aftermath.
    pub(super) async fn inflict_until(&self, drained: &CancellationToken) -> Result<()> {
        let faults = self.drill.load.stage.scenario.faults.iter().enumerate();
        try_join_all(faults.map(|(index, fault)| self.play(index, fault, drained))).await.map(drop)
    }

    async fn play(&self, index: usize, fault: &Fault, drained: &CancellationToken) -> Result<()> {
        let Drill { cluster, load: Load { recorder, clients, .. }, .. } = self.drill;
        let clock = recorder.clock;
        let comes =
            async |moment| drained.run_until_cancelled(clock.sleep_until(moment)).await.is_some();

        if fault.kind == FaultKind::Rollback && comes(fault.at.saturating_sub(ROLLBACK_AGE)).await {
            // Nobody knows yet who will lead. One at a time, so that a majority is never frozen.
            for node in self.nodes(&self.candidates(fault)) {
                node.back_up(&backup_name(index)).await?;
            }
        }
        if !comes(fault.at).await {
            return Ok(());
        }
        if fault.kind == FaultKind::Skew {
            _ = timeout(ANSWER_TIMEOUT, clients.wait_for_first_answers(fault.at)).await;
        }
        let victims =
            Victims { nodes: self.targets(fault).await, worker: self.worker(fault).await };
        let end = clock.now() + fault.duration;
        recorder.record(Fact::FaultStarted { fault: index, nodes: victims.nodes.clone() });
        self.start(index, fault, &victims).await?;
        if fault.kind == FaultKind::Skew {
            // A node answers only once the market's time has followed its clock, or outvoted it.
            _ = timeout(ANSWER_TIMEOUT, clients.readers[0].market()).await;
        }

        clock.sleep_until(end).await;
        recorder.record(Fact::FaultEnded { fault: index });
        self.end(index, fault, &victims).await?;
        self.undone[index].cancel();

        let over = clock.now() + Fault::AFTERMATH;
        for node in cluster.nodes() {
            node.discard_backup(&backup_name(index)).await?;
        }
        clock.sleep_until(over).await;
        Ok(())
    }

    async fn start(&self, index: usize, fault: &Fault, victims: &Victims<'a>) -> Result<()> {
        let targets = &victims.nodes;
        let each = self.processes(victims).map(async |process| match fault.kind {
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback => process.kill().await,
            FaultKind::Pause => process.pause().await,
            _ => {}
        });
        join_all(each).await;
        if let Some(worker) = victims.worker.filter(|_| fault.kind == FaultKind::Wipe) {
            worker.wipe().await?;
        }
        for node in self.nodes(targets) {
            match fault.kind {
                FaultKind::Wipe => node.replace_disk(None).await?,
                FaultKind::Rollback => node.replace_disk(Some(&backup_name(index))).await?,
                FaultKind::Skew => node.skew(offset(fault)).await?,
                _ => {}
            }
        }
        let provers = self.drill.load.stage.cast.provers_cut_by(index, fault.share.unwrap_or(0.0));
        self.set_cut(index, Cut::of(fault.kind, targets, &provers)).await
    }

    async fn end(&self, index: usize, fault: &Fault, victims: &Victims<'a>) -> Result<()> {
        for process in Vec::from_iter(self.processes(victims)) {
            match fault.kind {
                FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback => {
                    process.revive(self.program).await?;
                }
                FaultKind::Pause => process.resume().await,
                _ => {}
            }
        }
        if fault.kind == FaultKind::Skew {
            try_join_all(self.nodes(&victims.nodes).map(|node| node.skew(-offset(fault)))).await?;
        }
        self.set_cut(index, None).await
    }

    async fn set_cut(&self, index: usize, cut: Option<Cut>) -> Result<()> {
        let mut cuts = self.cuts.lock().await;
        if !cuts.set(index, cut) {
            return Ok(());
        }
        if let Some(mesh) = &self.drill.mesh {
            mesh.reach(|from, to| cuts.reaches(Party::Node(from), Party::Node(to)));
        }
        self.drill.namespaces.iter().for_each(|namespaces| namespaces.cut(&cuts));
        for uplink in &self.drill.load.clients.uplinks {
            uplink.reach(|node| cuts.reaches(Party::Operators, Party::Node(node)));
        }
        self.drill
            .load
            .fleet
            .reach(|prover, node| cuts.reaches(Party::Prover(prover), Party::Node(node)))
            .await
    }

    /// The nodes that the fault strikes if it starts now.
    async fn targets(&self, fault: &Fault) -> Vec<usize> {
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
        let leader = timeout(ELECTION_TIMEOUT, election).await.unwrap_or(0);
        fault.nodes(leader, cluster.nodes().len())
    }

    /// The first running worker of a running coordinator, if the fault strikes a worker.
    async fn worker(&self, fault: &Fault) -> Option<&'a Worker> {
        for worker in Vec::from_iter(self.drill.cluster.workers()) {
            if fault.strikes_a_worker() && worker.process.running().await.is_some() {
                return Some(worker);
            }
        }
        None
    }

    fn processes(&self, victims: &Victims<'a>) -> impl Iterator<Item = &'a Supervised> {
        let of_nodes = self.nodes(&victims.nodes).flat_map(Node::processes);
        of_nodes.chain(victims.worker.map(|worker| &worker.process))
    }

    /// The nodes that the fault may strike, whoever leads.
    fn candidates(&self, fault: &Fault) -> Vec<usize> {
        let size = self.drill.cluster.nodes().len();
        if depends_on_leader(fault) { (0..size).collect() } else { fault.nodes(0, size) }
    }

    fn nodes(&self, numbers: &[usize]) -> impl Iterator<Item = &'a Node> {
        let nodes = self.drill.cluster.nodes();
        numbers.iter().map(move |&number| &nodes[number])
    }
}

fn depends_on_leader(fault: &Fault) -> bool {
    matches!(fault.target, Some(Target::Role(role)) if !matches!(role, Role::All | Role::Worker))
}

fn offset(fault: &Fault) -> i64 {
    fault.offset.expect("the scenario's validation requires an offset").milliseconds
}

fn backup_name(index: usize) -> String {
    format!("backup-{index}")
}
