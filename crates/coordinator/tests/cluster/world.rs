//! A rollup and a few honest provers, with which a test gives its cluster something to do.

use std::cell::Cell;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Client, Operator, Signer};
use coppice_market::{Amount, LeaseId, Pot, Reason, Registration, Span};
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, Transactions, Work};
use coppice_protocol::LedgerQuery;
use coppice_prover::{Config, Daemon, HonestExecutor};
use coppice_testbed::Cluster;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub(crate) const START: State = State(Digest::ZERO);

/// A batch's whole window. Only a hang takes this long.
const LONGEST_BATCH: Duration = Duration::from_mins(10);

pub(crate) struct World {
    pub(crate) operator: Operator,
    depth: Depth,
    /// Every batch that was acknowledged.
    batches: Vec<Transactions>,
    provers: JoinSet<()>,
    dismissal: CancellationToken,
}

impl World {
    /// Registers a rollup whose trees have this `depth`.
    pub(crate) async fn new(cluster: &Cluster, depth: u8) -> World {
        World::with_proofs_of(cluster, depth, 0).await
    }

    /// The same, with each proof padded to so many bytes.
    pub(crate) async fn with_proofs_of(cluster: &Cluster, depth: u8, proof_bytes: u32) -> World {
        let settings = StandInSettings { proof_bytes, ..StandInSettings::new(Work(10), Work(10)) };
        let depth = Depth::new(depth).unwrap();
        let registration = Registration {
            name: "kestrel".parse().unwrap(),
            profile: settings.profile(depth),
            start: START,
            window: Span::seconds(600),
            backlog_limit: 100,
            thrifty: false,
        };
        let operator = Operator::register(follower(cluster).await, registration).await.unwrap();
        World {
            operator,
            depth,
            batches: Vec::new(),
            provers: JoinSet::new(),
            dismissal: CancellationToken::new(),
        }
    }

    pub(crate) async fn hire(&mut self, cluster: &Cluster, provers: usize) {
        for _ in 0..provers {
            let worker = Arc::new(HonestExecutor::new(cluster.genesis().systems()));
            let config = Config { slots: 4, stake_target: Some(Amount(10_000_000)) };
            let daemon = Daemon::new(follower(cluster).await, worker, config);
            let dismissal = self.dismissal.clone();
            self.provers.spawn(async { daemon.run(dismissal).await.unwrap() });
        }
    }

    /// Lets every prover finish what it holds, and leave.
    pub(crate) async fn dismiss(&mut self) {
        mem::take(&mut self.dismissal).cancel();
        mem::take(&mut self.provers).join_all().await;
    }

    pub(crate) async fn submit(&mut self) -> BatchId {
        let number = self.batches.len();
        let transactions = (0..300).map(|index| format!("payment {index} of batch {number}"));
        let transactions = Transactions::new(transactions).unwrap();
        let admission = self.operator.submit(&transactions).await.unwrap();
        self.batches.push(transactions);
        admission.batch
    }

    /// Submits a batch and waits until it is final.
    pub(crate) async fn prove(&mut self) -> BatchId {
        let batch = self.submit().await;
        timeout(LONGEST_BATCH, self.operator.wait_final(batch.sequence)).await.unwrap().unwrap();
        batch
    }

    /// Proves one batch after another while `events` happen, and one more afterwards.
    pub(crate) async fn keeps_proving<T>(&mut self, events: impl Future<Output = T>) -> T {
        let is_over = Cell::new(false);
        let load = async {
            while !is_over.get() {
                self.prove().await;
            }
            self.prove().await;
        };
        let events = async {
            let outcome = events.await;
            is_over.set(true);
            outcome
        };
        tokio::join!(load, events).1
    }

    /// Demands of one node a valid proof of each of the first `count` batches.
    pub(crate) async fn check_final_proofs(&self, node: &Client, count: usize) {
        let Registration { name: rollup, profile, .. } = self.operator.registration();
        let systems = node.genesis().await.unwrap().systems();
        let system = systems.get(profile.system).unwrap();
        let mut state = START;
        for (sequence, transactions) in (0..).map(Sequence).zip(&self.batches).take(count) {
            let batch = BatchId::new(*rollup, sequence);
            // A client that has once asked a majority knows the other nodes, and would turn to them.
            timeout(LONGEST_BATCH, self.operator.wait_final(sequence)).await.unwrap().unwrap();
            let proof = node.final_proof(batch).await.unwrap();
            state = system
                .check_final(profile, profile.depth.tree(), batch, state, transactions, &proof)
                .unwrap();
        }
    }

    /// Demands of one node a valid proof of every batch, and a ledger that paid for each job once.
    pub(crate) async fn audit(&self, node: &Client) {
        self.check_final_proofs(node, usize::MAX).await;
        let mut jobs: Vec<_> = rewards(node).await.iter().map(|lease| lease.job).collect();
        assert_eq!(jobs.len(), self.batches.len() * self.depth.tree().jobs());
        jobs.sort();
        assert!(jobs.windows(2).all(|pair| pair[0] != pair[1]), "a job was paid for twice");
    }
}

/// A new account, whose client keeps up with changes of members.
async fn follower(cluster: &Cluster) -> Signer {
    let signer = cluster.signer().await;
    tokio::spawn(signer.client().clone().follow_membership());
    signer
}

/// The leases that were rewarded, according to a ledger that must have no gap and no slash.
async fn rewards(node: &Client) -> Vec<LeaseId> {
    let (mut rewards, mut from) = (Vec::new(), 0);
    loop {
        let page = node.ledger(LedgerQuery { from, ..LedgerQuery::default() }).await.unwrap();
        if page.entries.is_empty() {
            return rewards;
        }
        for entry in page.entries {
            assert_eq!(entry.serial, from, "the ledger has a gap");
            from += 1;
            match (entry.reason, entry.to) {
                (Reason::Reward(lease), _) => rewards.push(lease),
                (Reason::Slash(lease), Pot::Burnt) => {
                    let report = node.slash(lease).await.unwrap();
                    panic!("{lease} was honest, and slashed: {:?}", report.slash.evidence)
                }
                _ => {}
            }
        }
    }
}
