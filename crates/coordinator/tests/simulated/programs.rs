//! Programs and witnesses on lines that are slow.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::{BatchOptions, Operator, Signer};
use coppice_coordinator::machine::Lane;
use coppice_market::{Blob, Registration};
use coppice_proof::{GuestProgram, Plan, Position, Sequence, Settings};
use coppice_protocol::AttemptsQuery;
use coppice_protocol::log::Record;
use coppice_testbed::eventually;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::daemon::Line;
use crate::network::Tamper;
use crate::slow_lines::stage_with_a_fleet;
use crate::stage::{Stage, first_batch, transactions};

fn signer(stage: &Stage, byte_time: Duration) -> Signer {
    let client = Line::to(stage, Duration::ZERO).with_a_slow_way_up(byte_time).client();
    Signer::new(client, stage.operator.clone())
}

/// Side by side, each would be slower than a coordinator allows.
#[tokio::test(start_paused = true)]
async fn many_witnesses_get_through_the_slowest_line_that_a_coordinator_waits_for() {
    for (count, bytes) in [(8, 300_000), (40, 30_000)] {
        let stage = Stage::new(3, 0, |_| {}).await;
        let signer = signer(&stage, Duration::from_secs(1) / 20_000);
        let mut operator = Operator::open(signer, first_batch().rollup).await.unwrap();
        let witnesses = Vec::from_iter((0..count).map(|fill| Bytes::from(vec![fill; bytes])));
        let plan =
            Plan::even(transactions().count(), witnesses.iter().map(|it| Some(Blob::of(it))));
        let batch = transactions().with_plan(plan).unwrap();
        let answer = operator.submit_with_witnesses(BatchOptions::default(), &batch, &witnesses);
        assert_eq!(answer.await.map(drop), Ok(()), "{count} witnesses of {bytes} bytes");
        assert_eq!(
            stage.nodes[0].reads.batch(first_batch()).await.unwrap().awaiting_witness.len(),
            0
        );
    }
}

/// The program takes 20 s to fetch, which is longer than the leaf's lease.
#[tokio::test(start_paused = true)]
async fn a_daemon_fetches_a_program_before_its_first_claim_and_never_again() {
    let stage = stage_with_a_fleet(1, Duration::from_micros(10)).await;
    let (program, reads) = (GuestProgram::new(vec![7; 2_000_000].into()), &stage.nodes[0].reads);
    let usual = reads.rollup(first_batch().rollup).await.unwrap().registration;
    let mut terms = Registration { name: "heron".parse().unwrap(), ..usual };
    let settings = &mut terms.profile.settings;
    *settings = Settings::with_program(program.blob(), settings.own()).unwrap();
    let operator = Operator::register_with_program(signer(&stage, Duration::ZERO), terms, &program);
    let mut operator = operator.await.unwrap();

    let first = operator.submit(&transactions()).await.unwrap().batch;
    sleep(Duration::from_secs(15)).await;
    let query = AttemptsQuery { job: first.job(Position::leaf(0)), from: 0 };
    let page = reads.attempts(query).await.unwrap();
    let terms = page.open.iter().map(|it| it.term).chain(page.ended.iter().map(|it| it.term));
    assert_eq!(terms.reduce(Option::or), Some(None), "the leaf is offered, and not claimed");
    eventually("finality", async || reads.batch(first).await.unwrap().record.finality).await;

    let (second, began) = (operator.submit(&transactions()).await.unwrap().batch, Instant::now());
    eventually("finality", async || reads.batch(second).await.unwrap().record.finality).await;
    assert!(began.elapsed() < Duration::from_secs(10), "it took {:?}", began.elapsed());
}

/// Keeps the first vetted record that passes.
#[derive(Default)]
struct Echo(Mutex<Option<Record>>);

impl Tamper for Echo {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        let starts = (1..message.len().min(256)).filter(|start| message[start - 1] == 1);
        let mut records = starts.filter_map(|start| postcard::from_bytes(&message[start..]).ok());
        let vetted = records
            .find(|it| matches!(it, Record::Vetted { findings, .. } if !findings.is_empty()));
        let mut kept = self.0.lock();
        *kept = kept.take().or(vetted);
        Some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_an_upload_finds_its_program_though_the_terms_have_been_away() {
    let (stage, echo) = (Stage::new(3, 0, |_| {}).await, Arc::new(Echo::default()));
    let (program, reads) = (GuestProgram::new(vec![7; 20_000].into()), &stage.nodes[0].reads);
    let usual = reads.rollup(first_batch().rollup).await.unwrap().registration;
    let mut heron = Registration { name: "heron".parse().unwrap(), ..usual.clone() };
    let settings = &mut heron.profile.settings;
    *settings = Settings::with_program(program.blob(), settings.own()).unwrap();
    sleep(Duration::from_secs(5)).await;
    stage.tamper(stage.follower(), echo.clone());
    let signer = || signer(&stage, Duration::ZERO);
    Operator::register_with_program(signer(), heron.clone(), &program).await.unwrap();

    signer().set_terms(heron.name, Sequence(0), usual.terms()).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    signer().set_terms(heron.name, Sequence(0), heron.terms()).await.unwrap();
    let is_awaited = async || reads.rollup(heron.name).await.unwrap().versions[0].awaits_program;
    assert!(is_awaited().await);
    let late_copy = echo.0.lock().clone().unwrap();
    stage.nodes[0].commit(&late_copy).await.unwrap();
    assert!(!is_awaited().await);
    sleep(Duration::from_secs(10)).await;
    for node in &stage.nodes {
        assert_eq!(node.workers().built_in.blobs.doubtful(&[program.blob()]), []);
    }
}
