//! Attacks on the `Worker` service.

use anyhow::Result;
use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::Digest;
use coppice_protocol::{
    BlobQuery, Hello, Key, MAX_BLOB_BYTES, MAX_CHUNK_BYTES, Member, ProofUpload, PutPiece, Wire,
    proto,
};
use futures::future::try_join_all;

use super::calls::{hammer, junk_upload, sign};
use super::frames::drip;
use super::line::{Line, declare, frame};
use super::{JUNK, Plot};

const WINDOW: u32 = 64 << 10;
const PUT: &str = "Worker/Put";
const GET: &str = "Worker/Get";

pub(super) async fn put_junk(plot: &Plot, victim: &Member) -> Result<()> {
    let ProofUpload { request, proof } = junk_upload(plot, &plot.insider, MAX_CHUNK_BYTES);
    let piece = |piece: PutPiece| frame(&Wire::<proto::PutPiece>::to_wire(piece));
    let (request, chunk) = (piece(PutPiece::Request(request)), piece(PutPiece::Chunk(proof)));
    let huge = declare(u32::MAX as usize, &chunk[..64 << 10]);
    let bodies = [Bytes::from([request, chunk.clone()].concat()), chunk, huge];
    let line = Line::open(victim, WINDOW).await?;
    hammer(plot, &line, PUT, |blow| bodies[blow as usize % 3].clone()).await
}

pub(super) async fn get_blindly(plot: &Plot, victim: &Member) -> Result<()> {
    let query = |blow: u64| {
        let blob = Blob { digest: Digest::of(&blow.to_le_bytes()), size: MAX_BLOB_BYTES };
        let hello = Some(sign(plot, &Key::random(), Hello::default()));
        let query = BlobQuery { blob, offset: 0, length: None, hello };
        frame(&Wire::<proto::BlobQuery>::to_wire(query))
    };
    hammer(plot, &Line::open(victim, WINDOW).await?, GET, query).await
}

pub(super) async fn dribble(plot: &Plot, victim: &Member) -> Result<()> {
    let line = Line::open(victim, WINDOW).await?;
    let drip = |method| drip(plot, &line, method, declare(4_000, &[]), Bytes::from(vec![JUNK]));
    try_join_all([PUT, GET].repeat(8).into_iter().map(drip)).await.map(drop)
}
