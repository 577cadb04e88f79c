//! A daemon runs a leaf of a rollup's own program before it claims the leaf, and that takes long.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Operator, Signer};
use coppice_market::*;
use coppice_proof::{
    BatchId, Capabilities, Depth, Digest, GuestProgram, Position, Sequence, Settings,
    StandInSettings, State, SystemName, Work,
};
use coppice_protocol::{AttemptsQuery, Key};
use coppice_prover::{Caution, Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::Line;
use crate::stage::{Stage, transactions};

/// Takes so much longer over each execution.
struct Slow(HonestExecutor, Duration);

#[async_trait]
impl Executor for Slow {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    fn capabilities(&self) -> Capabilities {
        self.0.capabilities()
    }

    async fn execute(&self, job: &Job) -> Result<(), GaveUp> {
        self.0.execute(job).await?;
        sleep(self.1).await;
        Ok(())
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        self.0.prove(job).await
    }
}

pub(crate) async fn submit_a_leaf_of_a_program(stage: &Stage) -> BatchId {
    let client = || Line::to(stage, Duration::ZERO).client();
    let (key, program) = (Key::from_seed(b"heron"), GuestProgram::new("a program".into()));
    let batch = BatchId::new("heron".parse().unwrap(), Sequence(0));
    let mut profile = StandInSettings::new(Work(10_000), Work(500)).profile(Depth::new(0).unwrap());
    profile.settings = Settings::with_program(program.blob(), profile.settings.own()).unwrap();
    let (name, start, window) = (batch.rollup, State(Digest::ZERO), Span::seconds(3_600));
    let terms = Registration { name, profile, start, window, backlog_limit: 1, thrifty: false };
    stage.open_account(&key, Instruction::Register(terms.clone())).await;
    Operator::register_with_program(Signer::new(client(), key.clone()), terms, &program)
        .await
        .unwrap();
    stage.submit_as(batch, &key, transactions().bytes().clone()).await.unwrap();
    batch
}

/// Submits one leaf, and starts a daemon each second, whose executions take so many `seconds`.
/// Gives the leaf's offers once it is final.
async fn offers_under(policy: Policy, seconds: &[u64]) -> Vec<LeaseRecord> {
    let stage = Stage::new(3, 0, |rules| rules.policy = policy).await;
    let client = || Line::to(&stage, Duration::ZERO).client();
    let batch = submit_a_leaf_of_a_program(&stage).await;

    for &seconds in seconds {
        let key = Key::from_seed(&seconds.to_le_bytes());
        stage.open_account(&key, Instruction::Stake(FUNDS)).await;
        let stock = HonestExecutor::new(stage.nodes[0].genesis().systems()).inline();
        let executor = Arc::new(Slow(stock, Duration::from_secs(seconds)));
        let daemon = Daemon::new(
            Signer::new(client(), key),
            executor,
            Config { slots: 1, stake_target: None },
        );
        tokio::spawn(daemon.with_caution(Caution::default()).run(CancellationToken::new()));
        sleep(Duration::from_secs(1)).await;
    }
    let reads = &stage.nodes[0].reads;
    eventually("finality", async || reads.batch(batch).await.unwrap().record.finality).await;
    let query = AttemptsQuery { job: batch.job(Position::leaf(0)), from: 0 };
    client().attempts(query).await.unwrap().ended
}

#[tokio::test(start_paused = true)]
async fn the_claim_waits_for_the_execution_and_the_offer_is_renewed_meanwhile() {
    let offers = offers_under(Policy::Timeout, &[8, 0]).await;
    let [LeaseRecord { offered_at, term: Some(term), .. }] = offers[..] else {
        panic!("the offer lapsed, and went to the other daemon: {offers:?}")
    };
    assert!(term.claimed_at - offered_at >= Span::seconds(7), "{offers:?}");
}

#[tokio::test(start_paused = true)]
async fn an_execution_that_is_overdue_risks_no_bond_and_keeps_the_leaf_from_nobody() {
    for policy in [Policy::Race, Policy::Timeout] {
        let offers = offers_under(policy, &[3_600, 0]).await;
        assert_eq!(
            (offers[0].term, offers[0].outcome),
            (None, LeaseOutcome::Cancelled),
            "{policy}"
        );
    }
}
