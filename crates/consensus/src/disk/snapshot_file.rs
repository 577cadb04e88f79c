//! A snapshot on disk: the BLAKE3 hash of all that follows, a version byte, Raft's description of
//! the snapshot and its lineage in postcard, and then the application's bytes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_disk::{damaged, sync_directory, unknown_format};

use super::{Headroom, SavedSnapshot, SnapshotStore, blocking};

const VERSION: u8 = 1;
/// Syncing as we go keeps the log's own syncs from queueing behind one enormous write.
const SYNC_EVERY_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub(super) struct SnapshotFile {
    pub(super) path: PathBuf,
    pub(super) headroom: Arc<dyn Headroom>,
}

impl SnapshotFile {
    pub(super) fn read(&self) -> io::Result<SavedSnapshot> {
        let bytes = Bytes::from(fs::read(&self.path)?);
        let checked = bytes.split_first_chunk().filter(|(hash, rest)| blake3::hash(rest) == **hash);
        let (_, contents) = checked.ok_or_else(|| damaged("the snapshot fails its checksum"))?;
        let Some((&VERSION, contents)) = contents.split_first() else {
            return Err(unknown_format(self.path.display()));
        };
        let ((meta, lineage), state) = postcard::take_from_bytes(contents).map_err(damaged)?;
        Ok(SavedSnapshot { meta, lineage, state: bytes.slice_ref(state) })
    }

    fn write(&self, snapshot: &SavedSnapshot) -> io::Result<()> {
        let header = postcard::to_extend(&(&snapshot.meta, &snapshot.lineage), vec![VERSION])
            .map_err(io::Error::other)?;
        let hash = blake3::Hasher::new().update(&header).update(&snapshot.state).finalize();
        let room = self.headroom.make((header.len() + snapshot.state.len()) as u64);
        let _room = room.ok_or(io::ErrorKind::WouldBlock)?;
        let draft = self.path.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(hash.as_bytes())?;
        file.write_all(&header)?;
        for stretch in snapshot.state.chunks(SYNC_EVERY_BYTES) {
            file.write_all(stretch)?;
            file.sync_data()?;
        }
        file.sync_all()?;
        fs::rename(&draft, &self.path)?;
        sync_directory(self.path.parent().expect("the file is in a directory"))
    }
}

#[async_trait]
impl SnapshotStore for SnapshotFile {
    async fn save(&self, snapshot: SavedSnapshot) -> io::Result<()> {
        let file = self.clone();
        blocking(move || file.write(&snapshot)).await
    }

    async fn load(&self) -> io::Result<SavedSnapshot> {
        let file = self.clone();
        blocking(move || file.read()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_of_the_first_release_is_read_and_written_alike() {
        let file = |path| SnapshotFile { path, headroom: Arc::new(()) };
        let folder = tempfile::tempdir().unwrap();
        let copy = file(folder.path().join("snapshot"));
        copy.write(&file(coppice_golden::path("snapshot")).read().unwrap()).unwrap();
        assert_eq!(fs::read(copy.path).unwrap(), coppice_golden::bytes("snapshot"));
    }
}
