//! Calls that are made on the work stream, by a client that speaks the schema directly.

use anyhow::Result;
use bytes::Bytes;
use coppice_market::{Blob, Claim, LeaseOutcome, Receipt, RefusalCode};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::*;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use tonic::Streaming;

use crate::scene::{Scene, transactions};

pub(crate) struct Line {
    reports: mpsc::Sender<WorkReport>,
    updates: Streaming<proto::WorkUpdate>,
}

impl Line {
    pub(crate) async fn open(scene: &Scene) -> Result<Line> {
        Line::greet(scene, scene.prover.sign(Hello::default()).await?).await
    }

    pub(crate) async fn greet(scene: &Scene, hello: SignedRequest) -> Result<Line> {
        let mut stub = CoordinatorClient::connect(scene.cluster.cleartext_urls().remove(0)).await?;
        let (mut reports, outbox) = mpsc::channel(1);
        reports.send(WorkReport::Hello(hello)).await?;
        let updates = stub.work(outbox.map(Wire::to_wire)).await?.into_inner();
        Ok(Line { reports, updates })
    }

    pub(crate) async fn until(
        &mut self,
        is_it: impl Fn(&WorkUpdate) -> bool,
    ) -> Result<WorkUpdate, ApiError> {
        loop {
            let update = WorkUpdate::from_wire(self.updates.next().await.expect("an error")?)?;
            if is_it(&update) {
                return Ok(update);
            }
        }
    }

    /// The update that has the reply.
    async fn run(&mut self, number: u64, call: Call) -> Result<WorkUpdate, ApiError> {
        self.reports.send(WorkReport::Errand(Errand { number, call })).await.unwrap();
        let update = self.until(|update| !update.replies.is_empty()).await?;
        assert_eq!(Vec::from_iter(update.replies.iter().map(|reply| reply.number)), [number]);
        Ok(update)
    }

    async fn answer(&mut self, number: u64, call: Call) -> Result<Receipt, ApiError> {
        self.run(number, call).await?.replies.remove(0).answer
    }
}

async fn delivery(scene: &Scene, claim: Claim, proof: Bytes) -> Result<Call> {
    let request = scene.prover.sign(claim.deliver(Blob::of(&proof))).await?;
    Ok(Call::Deliver(ProofUpload { request, proof }))
}

#[tokio::test]
async fn a_whole_job_is_done_on_the_stream_with_the_answers_that_calls_get() -> Result<()> {
    let mut scene = Scene::start().await?;
    let mut line = Line::open(&scene).await?;
    scene.operator.submit(&transactions("first")).await?;
    let offer = scene.offer().await?;
    let claim = scene.prover.sign(Claim::from(&offer)).await?;
    let deliver = delivery(&scene, (&offer).into(), scene.prove(&offer).await?).await?;

    let too_early = line.answer(1, deliver.clone()).await.unwrap_err();
    assert!(too_early.is(RefusalCode::NotClaimed) && !too_early.retryable, "{too_early}");
    assert_eq!(line.answer(2, Call::Send(claim.clone())).await?, scene.client.send(&claim).await?);

    let mut won = line.run(3, deliver.clone()).await?;
    let receipt = won.replies.remove(0).answer?;
    assert!(matches!(receipt, Receipt::Delivered(LeaseOutcome::Won { .. })));
    assert_eq!(line.answer(4, deliver).await?, receipt, "a repeat gets the first answer");
    Ok(())
}

#[tokio::test]
async fn short_inputs_come_with_their_offer() -> Result<()> {
    let mut scene = Scene::start().await?;
    let mut line = Line::open(&scene).await?;
    scene.operator.submit(&transactions("first")).await?;
    // A coordinator that has yet to get the bytes encloses nothing, so have this one fetch them.
    let leaf = scene.offer().await?.lease.job;
    coppice_client::Client::new(&scene.cluster.urls()[..1])?.inputs(leaf).await?;
    scene.win_jobs(1).await?;

    let update = line.until(|update| update.enclosures.iter().any(|it| it.job != leaf)).await?;
    for Enclosure { job, inputs } in update.enclosures {
        assert_eq!(inputs, scene.client.inputs(job).await?);
    }
    Ok(())
}

#[tokio::test]
async fn a_long_proof_ends_the_stream() -> Result<()> {
    let mut scene = Scene::start().await?;
    let mut line = Line::open(&scene).await?;
    scene.operator.submit(&transactions("first")).await?;
    let proof = vec![0; MAX_STREAM_CALL_PROOF_BYTES + 1].into();
    let claim = (&scene.offer().await?).into();

    let error = line.run(1, delivery(&scene, claim, proof).await?).await.unwrap_err();
    assert!(error.is(ErrorCode::Malformed), "{error}");
    Ok(())
}
