//! Witnesses that come before the log has accepted their batch.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, Receipt, RefusalCode, Upload, UploadTarget};
use coppice_proof::Plan;
use coppice_protocol::ApiError;
use futures::{Stream, stream};
use tokio::time::{sleep, timeout};

use crate::stage::{Stage, first_batch, transactions};

const SECOND: Duration = Duration::from_secs(1);

fn witness() -> Bytes {
    vec![7; 50_000].into()
}

fn batch() -> Bytes {
    let plan = Plan::even(transactions().count(), [Some(Blob::of(&witness()))]);
    transactions().with_plan(plan).unwrap().bytes().clone()
}

async fn upload(
    stage: &Stage,
    blob: Blob,
    chunks: impl Stream<Item = Result<Bytes, ApiError>>,
) -> Result<Receipt, ApiError> {
    let upload = Upload { target: UploadTarget::Witness(first_batch()), blob };
    stage.nodes[0].writes.upload_blob(stage.sign(&stage.operator, upload), chunks).await
}

async fn upload_witness(stage: &Stage) -> Result<Receipt, ApiError> {
    upload(stage, Blob::of(&witness()), stream::iter([Ok(witness())])).await
}

/// Every node has voted for the batch, and the log lacks it.
async fn stage_with_votes() -> Stage {
    let stage = Stage::new(3, 0, |_| {}).await;
    stage.strand(&[0, 1, 2], first_batch(), &stage.operator, &batch()).await;
    stage
}

fn copies(stage: &Stage) -> usize {
    let blobs = stage.nodes.iter().map(|node| &node.workers().built_in.blobs);
    blobs.filter(|it| it.doubtful(&[Blob::of(&witness())]).is_empty()).count()
}

#[tokio::test(start_paused = true)]
async fn no_byte_is_read_of_a_witness_that_no_batch_with_a_vote_names() {
    let unread = || stream::poll_fn(|_| panic!("the bytes were read"));
    let stage = Stage::new(3, 0, |_| {}).await;
    let refusal = upload(&stage, Blob::of(&witness()), unread()).await.unwrap_err();
    assert!(refusal.is(RefusalCode::NotAwaited), "{refusal}");

    let stage = stage_with_votes().await;
    let refusal = upload(&stage, Blob::of(&[8; 50_000]), unread()).await.unwrap_err();
    assert!(refusal.is(RefusalCode::NotAwaited), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_overtakes_its_batch_on_the_way_to_the_log_is_accepted_after_it() {
    let stage = stage_with_votes().await;
    let submit = async {
        sleep(SECOND).await;
        assert_eq!(copies(&stage), 3);
        stage.submit(&stage.operator, batch()).await.unwrap();
    };
    assert_eq!(tokio::join!(upload_witness(&stage), submit).0, Ok(Receipt::Applied));
    assert!(stage.nodes[0].reads.batch(first_batch()).await.unwrap().awaiting_witness.is_empty());
}

/// Its record may be on its way all that time.
#[tokio::test(start_paused = true)]
async fn an_early_witness_stays_for_as_long_as_its_verdicts_could_count_and_no_longer() {
    let stage = stage_with_votes().await;
    let lifetime =
        stage.nodes[0].inspect(|market, _| Duration::from(market.rules().verdict_lifetime));
    timeout(SECOND, upload_witness(&stage)).await.unwrap_err();
    sleep(lifetime - 2 * SECOND).await;
    assert_eq!(copies(&stage), 3);
    sleep(lifetime).await;
    assert_eq!(copies(&stage), 0);
}
