//! A leaf's witness goes from its operator to a majority, and from there to its prover.

use anyhow::Result;
use bytes::Bytes;
use coppice_client::BatchOptions;
use coppice_market::{Blob, RefusalCode, WitnessUpload};
use coppice_proof::{JobId, Position, Sequence, Transactions};
use coppice_protocol::{ErrorCode, JobInputs};

use crate::scene::{START, Scene, batch, transactions};

fn leaf(index: u16) -> JobId {
    batch(0).job(Position::leaf(index))
}

/// A long witness, which goes to workers, and a short one, which every coordinator keeps.
fn witnessed() -> Result<(Transactions, [Bytes; 2])> {
    let witnesses = [Bytes::from(vec![7; 3 << 20]), Bytes::from("short")];
    let names = witnesses.each_ref().map(|witness| Some(Blob::of(witness)));
    Ok((transactions("first").with_witnesses(&names)?, witnesses))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaf_is_offered_once_its_own_witness_has_been_uploaded() -> Result<()> {
    let (mut scene, (data, [long, short])) = (Scene::start().await?, witnessed()?);
    let unknown = RefusalCode::UnknownWitness;
    scene.refuses(unknown, scene.owner.upload_witness(leaf(0), long.clone())).await;
    scene.operator.submit(&data).await?;
    assert_eq!(scene.client.batch(batch(0)).await?.levels[0].awaiting_witness, 2);

    scene.refuses(unknown, scene.owner.upload_witness(leaf(1), long.clone())).await;
    let foreign = scene.prover.upload_witness(leaf(0), long.clone());
    scene.refuses(RefusalCode::NotYourRollup, foreign).await;
    let request =
        scene.owner.sign(WitnessUpload { job: leaf(0), witness: Blob::of(&long) }).await?;
    let other_bytes = scene.client.put_witness(&request, leaf(0), vec![8; long.len()].into());
    scene.refuses(ErrorCode::DigestMismatch, other_bytes).await;

    scene.owner.upload_witness(leaf(1), short.clone()).await?;
    let offer = scene.offer().await?;
    assert_eq!((offer.lease.job, offer.witness), (leaf(1), Some(Blob::of(&short))));

    // A simple client sends one copy, to one coordinator.
    scene.client.submit(&request, long.clone()).await?;
    let inputs = scene.client.inputs(leaf(0)).await?;
    assert!(matches!(inputs, JobInputs::Leaf { witness, .. } if witness == long));
    scene.win_jobs(3).await?;
    scene.operator.verified_proof(Sequence(0), START, &data).await?;
    Ok(scene.owner.upload_witnesses(batch(0), &[long, short]).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submission_whose_upload_failed_can_be_repeated() -> Result<()> {
    let (mut scene, (data, [long, short])) = (Scene::start().await?, witnessed()?);
    let (options, wrong) = (BatchOptions::default(), [long.clone(), long.clone()]);
    assert!(scene.operator.submit_with_witnesses(options, &data, &wrong).await.is_err());
    let admission = scene.operator.submit_with_witnesses(options, &data, &[long, short]).await?;
    assert_eq!((admission.batch, scene.operator.next_sequence()), (batch(0), Sequence(1)));
    scene.win_jobs(3).await
}
