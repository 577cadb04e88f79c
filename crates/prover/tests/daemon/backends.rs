//! A proof system that is slow to start, or whose proofs are too large.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use coppice_proof::*;
use coppice_proof::{LeafInput, Tree};
use coppice_prover::Config;

use crate::rig::{Seen, Stage};

/// The stand-in, with quirks.
#[derive(Clone, Debug, Default)]
struct Quirky {
    inner: StandIn,
    is_starting: Arc<AtomicBool>,
    leaves_tried: Arc<AtomicUsize>,
    /// If set, its leaves' proofs have so many bytes, and pass its check.
    proof_bytes: Option<usize>,
}

impl Quirky {
    fn new(stage: &Stage) -> Self {
        Self { inner: StandIn::new(stage.cluster.genesis().stand_in), ..Self::default() }
    }
}

impl ProofSystem for Quirky {
    fn outage(&self) -> Option<String> {
        self.is_starting.load(SeqCst).then(|| "it is starting".into())
    }
    fn is_remote(&self) -> bool {
        true
    }
    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        stop: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        self.leaves_tried.fetch_add(1, SeqCst);
        match (self.outage(), self.proof_bytes) {
            (Some(reason), _) => Err(CheckError::Unavailable(reason).into()),
            (None, Some(length)) => Ok(vec![0; length].into()),
            (None, None) => self.inner.prove_leaf(task, input, stop),
        }
    }
    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        self.proof_bytes
            .map_or_else(|| self.inner.check(task, proof), |_| Ok(ProofId(Digest::ZERO)))
    }
    fn merge(
        &self,
        task: &Task,
        children: &[Proof; 2],
        stop: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        self.inner.merge(task, children, stop)
    }
    fn name(&self) -> SystemName {
        self.inner.name()
    }
    fn identity(&self) -> Digest {
        self.inner.identity()
    }
    fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
        self.inner.validate(profile)
    }
    fn describe(
        &self,
        profile: &Profile,
        tree: Tree,
        start: State,
        data: &Transactions,
    ) -> Result<Manifest, CheckError> {
        self.inner.describe(profile, tree, start, data)
    }
    fn check_final(
        &self,
        profile: &Profile,
        tree: Tree,
        batch: BatchId,
        start: State,
        data: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        self.inner.check_final(profile, tree, batch, start, data, proof)
    }
}

#[tokio::test]
async fn a_restarted_daemon_spends_no_try_while_its_backend_starts() -> Result<()> {
    let mut stage = Stage::set(|_| {}).await?;
    let config = Config { slots: 2, ..stage.config() };
    let mut crashed = stage.start_as(stage.prover.clone(), config);
    stage.submit().await?;
    crashed.sees(Seen::Leased).await;
    crashed.sees(Seen::Leased).await;
    drop(crashed);

    let system = Quirky::new(&stage);
    system.is_starting.store(true, SeqCst);
    let systems = Systems::default().with(system.clone());
    let mut daemon = stage.start_with(stage.prover.clone(), config, systems, None);
    daemon.sees(Seen::Resumed).await;
    stage.until(|prover| prover.systems.is_empty()).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(system.leaves_tried.load(SeqCst), 0);

    system.is_starting.store(false, SeqCst);
    stage.finish(&daemon).await
}

#[tokio::test]
async fn a_job_whose_proof_is_too_large_to_deliver_is_given_back() -> Result<()> {
    let mut stage = Stage::set(|_| {}).await?;
    let limit = stage.cluster.genesis().rules.max_proof_bytes as usize;
    let systems =
        Systems::default().with(Quirky { proof_bytes: Some(limit + 1), ..Quirky::new(&stage) });
    let mut daemon = stage.start_with(stage.prover.clone(), stage.config(), systems, None);
    daemon.allow(100);
    stage.submit().await?;
    let lease = daemon.sees(Seen::Leased).await;
    // Its slot is free before a majority has confirmed the give-back.
    assert_eq!(daemon.next_step_of(lease).await, Seen::GivenBack);
    Ok(())
}
