//! Reading segments: a checked range of one blob, and the index of them all at start-up.

use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, StorageFull};
use std::{collections::BTreeMap, io, ops::Range};

use bytes::{Buf, Bytes};
use coppice_disk::{Trouble, is_damage, unknown_format};
use coppice_proof::Digest;
use futures::{StreamExt, stream};

use super::{
    format::{HEADER_BYTES, Header, stored_length},
    index::{Index, LEAST_HOLE_BYTES, Place},
};
use crate::disk::{DiskFailure, SegmentId, Segments};

/// Reading past this many unwanted bytes is cheaper than a second trip to the disk.
const READ_AHEAD_BYTES: usize = 32 << 10;
/// A scan reads twice as far ahead for as long as it meets only short blobs, up to this.
const MOST_SCANNED_BYTES: usize = 1 << 20;
const SEGMENTS_SCANNED_AT_ONCE: usize = 8;

/// The bytes in `range` of the blob at `place`, checked.
pub(super) async fn read(
    disk: &dyn Segments,
    digest: Digest,
    place: Place,
    range: &Range<usize>,
) -> io::Result<Bytes> {
    let header = Header { digest, length: place.length };
    let extent = header.extent(range);
    let fetch = |part: Range<usize>| {
        disk.read(place.segment, place.offset + part.start as u64..place.offset + part.end as u64)
    };
    let checked = if range.len() == place.length as usize {
        // A rotten header would hide this blob, and those after it, from the next start.
        let stored = fetch(0..extent.chunks.end).await?;
        let bytes = header.extract(range, &stored[extent.checksums], &stored.slice(extent.chunks));
        bytes.filter(|_| Header::decode(&stored) == Some(header))
    } else if extent.chunks.start - extent.checksums.end <= READ_AHEAD_BYTES {
        let both = fetch(extent.checksums.start..extent.chunks.end).await?;
        let chunks = both.slice(both.len() - extent.chunks.len()..);
        header.extract(range, &both[..extent.checksums.len()], &chunks)
    } else {
        let checksums = fetch(extent.checksums).await?;
        header.extract(range, &checksums, &fetch(extent.chunks).await?)
    };
    checked.ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// Whether a sweep has punched out the blob at `place`, which leaves nothing but zeros in its hole.
pub(super) async fn is_punched(disk: &dyn Segments, place: Place) -> bool {
    let Some(hole) = place.hole() else { return false };
    let start = disk.read(place.segment, hole.start..hole.start + LEAST_HOLE_BYTES).await;
    start.is_ok_and(|bytes| bytes.iter().all(|byte| *byte == 0))
}

/// Rebuilds the index from headers alone. The bytes behind them are checked when first read.
pub(super) async fn recover(disk: &dyn Segments) -> Result<Index, DiskFailure> {
    let segments = disk.list().await.map_err(DiskFailure::during("list the blob store"))?;
    let mut scans =
        stream::iter(segments)
            .map(|(segment, length)| async move {
                (segment, length, take_up(disk, segment, length).await)
            })
            .buffered(SEGMENTS_SCANNED_AT_ONCE);

    let mut index = Index::default();
    let mut scanned = Vec::new();
    while let Some((segment, length, blobs)) = scans.next().await {
        scanned.push((segment, length, blobs?));
    }
    for (segment, length, blobs) in scanned {
        if let Some(blobs) = blobs
            && let Some(blobs) = choose_copies(disk, blobs, |digest| index.place(digest)).await
        {
            index.inherit_segment(segment, length);
            blobs.into_iter().for_each(|(digest, place)| index.inherit(digest, place));
        } else {
            index.pass_over(segment, length);
        }
    }
    Ok(index)
}

/// Those of a segment's `blobs` that the index should name, in the place of any copies that are `known`.
///
/// A second copy is a repair of a rotten first one, or a torn move of a sound one. A copy is given up only
/// if it is damaged, or the other has been read. If neither can be read, the segment must wait.
pub(super) async fn choose_copies(
    disk: &dyn Segments,
    blobs: Vec<(Digest, Place)>,
    known: impl Fn(&Digest) -> Option<Place>,
) -> Option<BTreeMap<Digest, Place>> {
    let mut chosen = BTreeMap::new();
    for (digest, place) in blobs {
        let mut best = place;
        if let Some(rival) = chosen.get(&digest).copied().or_else(|| known(&digest)) {
            let (first, second) = (place.min(rival), place.max(rival));
            let is_second = match is_sound(disk, digest, second).await {
                Some(is_sound) => is_sound,
                None => !is_sound(disk, digest, first).await?,
            };
            best = if is_second { second } else { first };
        }
        if best == place {
            chosen.insert(digest, place);
        }
    }
    Some(chosen)
}

/// Nothing, if the disk fails to read the copy.
async fn is_sound(disk: &dyn Segments, digest: Digest, place: Place) -> Option<bool> {
    match read(disk, digest, place, &(0..place.length as usize)).await {
        Ok(_) => Some(true),
        Err(error) => is_damage(&error).then_some(false),
    }
}

/// Makes a segment of an earlier run durable, and lists its blobs. Gives nothing if the disk fails to read it.
pub(super) async fn take_up(
    disk: &dyn Segments,
    segment: SegmentId,
    length: u64,
) -> Result<Option<Vec<(Digest, Place)>>, DiskFailure> {
    let unread = |error: io::Error| {
        let is_of_all_files =
            matches!(error.kind(), StorageFull | PermissionDenied | ReadOnlyFilesystem);
        if is_of_all_files || Trouble::of(&error) != Trouble::Failure {
            return Err(error);
        }
        tracing::error!(segment = segment.0, %error, "doing without a segment until it can be read");
        Ok(None)
    };
    // A kill or a failed sync leaves bytes that can be read but would not survive a power cut.
    if let Err(error) = disk.rewrite(segment).await {
        return unread(error).map_err(DiskFailure::during("rewrite a segment"));
    }
    disk.sync(segment).await.map_err(DiskFailure::during("sync the blob store"))?;
    disk.seal(segment).await;
    let blobs = match scan(disk, segment, length).await {
        Ok(blobs) => blobs,
        Err(error) => return unread(error).map_err(DiskFailure::during("read the blob store")),
    };
    let sound = blobs.last().map_or(0, |(_, last)| last.offset + stored_length(last.length));
    if sound < length {
        disk.truncate(segment, sound).await.map_err(DiskFailure::during("cut a segment"))?;
    }
    Ok(Some(blobs))
}

/// A segment's blobs, up to the first that is cut short or whose header is unsound. Nothing
/// beyond that can be found again.
async fn scan(
    disk: &dyn Segments,
    segment: SegmentId,
    end: u64,
) -> io::Result<Vec<(Digest, Place)>> {
    let mut blobs = Vec::new();
    let (mut offset, mut ahead) = (0, Bytes::new());
    let mut reach = READ_AHEAD_BYTES;
    while offset < end {
        if ahead.len() < HEADER_BYTES {
            ahead = disk.read(segment, offset..end.min(offset + reach as u64)).await?;
            reach = MOST_SCANNED_BYTES.min(reach * 2);
        }
        let fits = |header: &Header| offset + stored_length(header.length) <= end;
        let Some(Header { digest, length }) = Header::decode(&ahead).filter(fits) else {
            if Header::is_of_another_version(&ahead) {
                return Err(unknown_format(format!("segment {}", segment.0)));
            }
            break;
        };
        blobs.push((digest, Place { segment, offset, length }));
        offset += stored_length(length);
        if length as usize > READ_AHEAD_BYTES {
            reach = READ_AHEAD_BYTES;
        }
        ahead.advance(ahead.len().min(stored_length(length) as usize));
    }
    Ok(blobs)
}
