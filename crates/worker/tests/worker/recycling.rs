//! Segments that are written over the files of dead ones, on a real disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coppice_market::LeaseTime;
use coppice_worker::Content;
use coppice_worker::blobs::{Blobs, WHOLE};
use coppice_worker::disk::SegmentFiles;

const BLOB_BYTES: usize = 1 << 20;

fn content(number: u8) -> Content {
    Content::new(vec![number; BLOB_BYTES].into())
}

async fn open(folder: &Path) -> Arc<Blobs> {
    let (blobs, writers) =
        Blobs::open(Arc::new(SegmentFiles::open(folder).unwrap())).await.unwrap();
    tokio::spawn(writers);
    blobs
}

fn recycled(folder: &Path) -> Option<PathBuf> {
    let mut paths = fs::read_dir(folder.join("blobs")).unwrap().map(|it| it.unwrap().path());
    paths.find(|path| path.file_name().unwrap().to_str().unwrap().contains('-'))
}

/// All the blobs have one length, so a sound old header lies just where the new ones end.
#[tokio::test]
async fn a_recycled_segment_keeps_its_own_blobs_through_a_restart_and_no_old_one() {
    let folder = tempfile::tempdir().unwrap();
    let (blobs, survivor) = (open(folder.path()).await, content(5).blob().digest);
    let put = async |numbers: std::ops::Range<u8>| {
        for number in numbers {
            blobs.put(content(number), LeaseTime(0)).await.unwrap();
        }
    };
    put(0..65).await;
    let first = folder.path().join("blobs/000000000000.segment");
    let old_bytes = fs::read(&first).unwrap();
    // The first sweep moves the one blob that is needed, and the second finds its segment empty.
    for _ in 0..2 {
        blobs.sweep(LeaseTime(60_000), &[survivor], &[]).await.unwrap();
    }
    assert!(!first.exists());
    put(100..162).await;
    put(200..203).await;
    let digests = [5, 3, 200, 201, 202].map(|number| content(number).blob().digest);
    assert!(blobs.verify(digests[4]).await);
    drop(blobs);

    // A file system without direct I/O, or a nearly full one, recycles nothing.
    let Some(path) = recycled(folder.path()) else { return };
    // A power cut may undo any write that was not synced, such as the padding after the last blob.
    let end = old_bytes.len() / 64 * 3;
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&old_bytes[end..], end as u64).unwrap();

    let (blobs, mut found) = (open(folder.path()).await, Vec::new());
    for digest in digests {
        found.push(blobs.read(digest, WHOLE).await.map(|bytes| bytes[0]));
    }
    assert_eq!(found, [Some(5), None, Some(200), Some(201), Some(202)]);
}
