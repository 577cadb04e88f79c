//! Uploads and reads by clients.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Receipt, RefusalCode};
use coppice_proof::Address;
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{
    ApiError, BlobQuery, ErrorCode, MAX_CHUNK_BYTES, PutPiece, PutProgress, Wire, proto,
};
use coppice_worker::{Needs, Worker};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;
use tonic::transport::Channel;

use crate::scene::{STAKED, Scene, pattern, request};

type Client = WorkerClient<Channel>;

const SECOND: Duration = Duration::from_secs(1);

fn pieces(signer: Address, named: Blob, bytes: &Bytes) -> impl Stream<Item = PutPiece> + use<> {
    let chunks = bytes.chunks(MAX_CHUNK_BYTES).map(|it| PutPiece::Chunk(bytes.slice_ref(it)));
    let first = PutPiece::Request(request(signer, named));
    stream::iter(Vec::from_iter([first].into_iter().chain(chunks)))
}

async fn begin(
    client: &Client,
    pieces: impl Stream<Item = PutPiece> + Send + 'static,
) -> Result<Streaming<proto::PutProgress>, ApiError> {
    Ok(client.clone().put(pieces.map(Wire::to_wire)).await?.into_inner())
}

async fn finish(progress: Streaming<proto::PutProgress>) -> Result<Receipt, ApiError> {
    let last = progress.try_collect::<Vec<_>>().await?.pop().unwrap();
    Ok(PutProgress::from_wire(last)?.receipt.unwrap())
}

async fn put(client: &Client, bytes: &Bytes) -> Result<Receipt, ApiError> {
    finish(begin(client, pieces(STAKED, Blob::of(bytes), bytes)).await?).await
}

fn whole(blob: Blob) -> BlobQuery {
    BlobQuery { blob, offset: 0, length: None, hello: None }
}

async fn get(client: &Client, query: BlobQuery) -> Result<Vec<u8>, ApiError> {
    let chunks = client.clone().get(Wire::<proto::BlobQuery>::to_wire(query)).await?.into_inner();
    Ok(chunks.map_ok(|chunk| chunk.data).try_collect::<Vec<_>>().await?.concat())
}

#[tokio::test(start_paused = true)]
async fn what_was_put_can_be_read_whole_or_in_part() {
    let scene = Scene::new().await;
    let client = scene.client().await;
    for bytes in [1, 250_000, MAX_CHUNK_BYTES, 3 * MAX_CHUNK_BYTES + 1].map(pattern) {
        let query = whole(Blob::of(&bytes));
        assert!(get(&client, query.clone()).await.unwrap_err().is(ErrorCode::NotFound));
        assert_eq!(put(&client, &bytes).await, Ok(Receipt::Applied));
        assert!(get(&client, query.clone()).await.unwrap() == bytes);
        let part = BlobQuery { offset: 1, length: Some(2 << 20), ..query };
        assert!(get(&client, part.clone()).await.unwrap() == bytes[part.range()]);
    }
}

#[tokio::test(start_paused = true)]
async fn refused_wrong_and_stalled_uploads_end_and_leave_nothing() {
    let (scene, bytes) = (Scene::new().await, pattern(100_000));
    let (client, blob) = (scene.client().await, Blob::of(&bytes));
    let request_alone = |signer| pieces(signer, blob, &Bytes::new()).chain(stream::pending());
    let refusal = begin(&client, request_alone(Address::ZERO)).await.unwrap_err();
    assert!(refusal.is(RefusalCode::EmptyBatch), "{refusal:?}");
    for wrong in [bytes.slice(1..), pattern(100_001), vec![0; 100_000].into()] {
        let progress = begin(&client, pieces(STAKED, blob, &wrong)).await.unwrap();
        assert!(finish(progress).await.unwrap_err().is(ErrorCode::DigestMismatch));
    }
    let stalled = finish(begin(&client, request_alone(STAKED)).await.unwrap()).await;
    assert!(stalled.unwrap_err().message.contains("too slow"));
    assert_eq!((scene.local.read(blob, 0..1).await, scene.local.status().blobs), (None, 0));
}

#[tokio::test(start_paused = true)]
async fn received_bytes_are_stored_even_if_the_client_has_gone() {
    let (scene, bytes) = (Scene::new().await, pattern(100_000));
    scene.gate.send_replace(false);
    let (client, blob) = (scene.client().await, Blob::of(&bytes));
    let progress = begin(&client, pieces(STAKED, blob, &bytes)).await.unwrap();
    let pulses: Vec<_> = progress.take(30).try_collect().await.unwrap();
    assert!(pulses.iter().all(|pulse| pulse.received && pulse.receipt.is_none()));
    drop(client);
    sleep(SECOND).await;
    assert!(scene.local.read(blob, 0..usize::MAX).await == Some(bytes));
    scene.gate.send_replace(true);
    sleep(SECOND).await;
    assert_eq!(scene.local.status().blobs, 1);
}

#[tokio::test(start_paused = true)]
async fn huge_blobs_are_bounded_and_leave_room_for_proofs() {
    let (scene, witness, proof) = (Scene::new().await, pattern(64 << 20), pattern(250_000));
    scene.gate.send_replace(false);
    let client = scene.client().await;
    let is_received = async |named, bytes| {
        let mut progress = begin(&client, pieces(STAKED, named, bytes)).await?;
        while !progress.message().await?.unwrap().received {}
        Ok::<_, ApiError>(())
    };
    let too_long = Blob { size: (64 << 20) + 1, ..Blob::of(&proof) };
    assert!(is_received(too_long, &proof).await.unwrap_err().is(RefusalCode::TooLarge));
    let (named, mut answer) = (Blob::of(&witness), Ok(()));
    for _ in 0..9 {
        answer = is_received(named, &witness).await;
        if answer.is_err() {
            break;
        }
    }
    assert!(answer.unwrap_err().is(ErrorCode::Busy));
    assert_eq!(is_received(Blob::of(&proof), &proof).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn without_its_link_a_worker_serves_reads_and_admits_nothing() {
    let (scene, bytes) = (Scene::new().await, pattern(100_000));
    put(&scene.client().await, &bytes).await.unwrap();
    scene.cut.send_replace(true);
    sleep(600 * SECOND).await;
    let (client, blob) = (scene.client().await, Blob::of(&bytes));
    assert!(put(&client, &pattern(9)).await.unwrap_err().retryable);
    let query = BlobQuery { hello: Some(request(STAKED, blob)), ..whole(blob) };
    assert!(get(&client, query).await.unwrap() == bytes);
}

/// Time passes here only while a token bucket is empty, or the disk syncs.
#[tokio::test(start_paused = true)]
async fn stake_moves_hundreds_of_megabytes_a_second_while_strangers_flood() {
    let (scene, bait) = (Scene::new().await, pattern(1 << 20));
    let query = whole(Blob::of(&bait));
    put(&scene.client().await, &bait).await.unwrap();
    for _ in 0..64 {
        let (stranger, query) = (scene.client().await, query.clone());
        tokio::spawn(async move { while get(&stranger, query.clone()).await.is_ok() {} });
    }
    sleep(2 * SECOND).await;

    let (witness, started) = (pattern(64 << 20), Instant::now());
    let blob = Blob::of(&witness);
    put(&scene.client().await, &witness).await.unwrap();
    let (prover, query) = (scene.client().await, whole(blob));
    for _ in 0..3 {
        let query = BlobQuery { hello: Some(request(STAKED, blob)), ..query.clone() };
        assert!(get(&prover, query).await.unwrap() == witness);
    }
    assert!(started.elapsed() < SECOND, "256 MiB took {:?}", started.elapsed());
    assert!(timeout(SECOND, get(&scene.client().await, query)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_draining_worker_takes_nothing_and_leaves_when_nothing_is_needed() {
    let (scene, bytes) = (Scene::new().await, pattern(100_000));
    let (client, remote) = (scene.client().await, scene.remote().await);
    put(&client, &bytes).await.unwrap();
    let needs = |blobs| Needs { now: LeaseTime(0), blobs };
    remote.sweep(needs(vec![Blob::of(&bytes).digest])).await.unwrap();
    let mut drain = std::pin::pin!(scene.process.drain());
    assert!(timeout(30 * SECOND, &mut drain).await.is_err());
    assert!(remote.status().weight == 0 && put(&client, &pattern(9)).await.unwrap_err().retryable);
    remote.sweep(needs(Vec::new())).await.unwrap();
    assert!(drain.await);
}
