//! How a blob lies in a segment.
//!
//! ```text
//! magic (4) | length (4) | digest (32) | header checksum (8) | a checksum per chunk (8 each) | bytes
//! ```
//!
//! A range is read and checked by whole chunks, so a leaf's input costs about its own length,
//! however long its batch is. A chunk's checksum also covers the digest and the chunk's number,
//! which catches sound bytes in the wrong place.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use coppice_proof::Digest;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"cpb1";
const CHUNK_BYTES: usize = 8 << 10;
const CHECKSUM_BYTES: usize = 8;
pub(super) const HEADER_BYTES: usize = 48;

/// Says which blob follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub(super) digest: Digest,
    pub(super) length: u32,
}

/// What to read for a range of a blob, as offsets from the start of its header.
pub(super) struct Extent {
    pub(super) checksums: Range<usize>,
    pub(super) chunks: Range<usize>,
    first_chunk: usize,
}

impl Header {
    /// All that goes before the blob's own bytes.
    pub(super) fn encode(self, bytes: &[u8]) -> Bytes {
        let mut prelude = Vec::with_capacity(prelude_length(self.length));
        prelude.put_slice(&MAGIC);
        prelude.put_u32_le(self.length);
        prelude.put_slice(self.digest.as_bytes());
        prelude.put_u64_le(xxh3_64(&prelude));
        for (number, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
            prelude.put_slice(&self.checksum(number, chunk));
        }
        prelude.into()
    }

    /// The header at the start of `bytes`, if it is sound.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (length, digest) = checked_fields(bytes)?.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let digest = Digest::from(<[u8; 32]>::try_from(digest).ok()?);
        Some(Self { digest, length: u32::from_le_bytes(*length) })
    }

    /// Whether `bytes` start with a sound header of another version of the format.
    pub(super) fn is_of_another_version(bytes: &[u8]) -> bool {
        checked_fields(bytes).is_some_and(|fields| !fields.starts_with(&MAGIC))
    }

    /// The whole chunks that hold `range`, which must lie within the blob.
    pub(super) fn extent(self, range: &Range<usize>) -> Extent {
        let (first, end) = (range.start / CHUNK_BYTES, range.end.div_ceil(CHUNK_BYTES));
        let checksum_at = |chunk| HEADER_BYTES + chunk * CHECKSUM_BYTES;
        let chunk_at = |chunk: usize| {
            prelude_length(self.length) + (chunk * CHUNK_BYTES).min(self.length as usize)
        };
        Extent {
            checksums: checksum_at(first)..checksum_at(end),
            chunks: chunk_at(first)..chunk_at(end),
            first_chunk: first,
        }
    }

    /// Cuts `range` out of what was read for its extent, unless that is corrupt.
    pub(super) fn extract(
        self,
        range: &Range<usize>,
        checksums: &[u8],
        chunks: &Bytes,
    ) -> Option<Bytes> {
        let first = self.extent(range).first_chunk;
        let found = chunks.chunks(CHUNK_BYTES).zip(first..);
        let found = found.flat_map(|(chunk, number)| self.checksum(number, chunk));
        let skipped = first * CHUNK_BYTES;
        found
            .eq(checksums.iter().copied())
            .then(|| chunks.slice(range.start - skipped..range.end - skipped))
    }

    fn checksum(self, number: usize, chunk: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let seed = xxh3_64_with_seed(self.digest.as_bytes(), number as u64);
        xxh3_64_with_seed(chunk, seed).to_le_bytes()
    }
}

/// The fields of the header at the start of `bytes`, if they pass their checksum.
fn checked_fields(bytes: &[u8]) -> Option<&[u8]> {
    let (fields, checksum) = bytes.get(..HEADER_BYTES)?.split_last_chunk()?;
    (xxh3_64(fields) == u64::from_le_bytes(*checksum)).then_some(fields)
}

/// The room that a blob of this length takes in a segment.
pub(super) fn stored_length(length: u32) -> u64 {
    prelude_length(length) as u64 + u64::from(length)
}

fn prelude_length(length: u32) -> usize {
    HEADER_BYTES + (length as usize).div_ceil(CHUNK_BYTES) * CHECKSUM_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_of_the_first_release_is_read_whole() {
        let (mut segment, mut blobs) = (Bytes::from(coppice_golden::bytes("segment")), 0);
        while !segment.is_empty() {
            let header = Header::decode(&segment).unwrap();
            let stored = segment.split_to(stored_length(header.length) as usize);
            let whole = 0..header.length as usize;
            let Extent { checksums, chunks, .. } = header.extent(&whole);
            let bytes = header.extract(&whole, &stored[checksums], &stored.slice(chunks)).unwrap();
            assert_eq!(Digest::of(&bytes), header.digest);
            blobs += 1;
        }
        assert!(blobs >= 8, "it holds a batch and its seven proofs");
    }
}
