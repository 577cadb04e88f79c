//! The peers' latest moments as a file: a checksum, then the contents.
//!
//! The file only helps to detect a peer's restore, so it is never synced, and a file that cannot be
//! read or written counts as empty.

use std::fs;
use std::path::{Path, PathBuf};

use async_trait::async_trait;

use super::{ObservationStore, blocking};

pub(super) struct ObservationsFile(PathBuf);

impl ObservationsFile {
    pub(super) fn in_directory(directory: &Path) -> Self {
        Self(directory.join("sightings"))
    }
}

#[async_trait]
impl ObservationStore for ObservationsFile {
    fn load(&self) -> Vec<u8> {
        let file = fs::read(&self.0).unwrap_or_default();
        let checked = postcard::from_bytes::<([u8; blake3::OUT_LEN], Vec<u8>)>(&file).ok();
        checked.filter(|(sum, it)| blake3::hash(it) == *sum).map(|(_, it)| it).unwrap_or_default()
    }

    /// Writes in place, which a full disk allows too. A longer file's tail is never read.
    async fn save(&self, contents: Vec<u8>) {
        let checked = (*blake3::hash(&contents).as_bytes(), contents);
        let bytes = postcard::to_extend(&checked, Vec::new()).expect("bytes serialise");
        let path = self.0.clone();
        let written = blocking(move || {
            let mut file =
                fs::File::options().write(true).create(true).truncate(false).open(path)?;
            std::io::Write::write_all(&mut file, &bytes)
        });
        if let Err(error) = written.await {
            tracing::debug!("cannot write {}: {error}", self.0.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_last_contents_are_loaded_unless_they_are_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let file = ObservationsFile::in_directory(directory.path());
        assert!(file.load().is_empty());
        file.save(vec![1; 9]).await;
        file.save(vec![2; 3]).await;
        assert_eq!(file.load(), [2; 3]);

        let mut bytes = fs::read(&file.0).unwrap();
        bytes[blake3::OUT_LEN + 1] ^= 1;
        fs::write(&file.0, bytes).unwrap();
        assert!(file.load().is_empty());
    }
}
