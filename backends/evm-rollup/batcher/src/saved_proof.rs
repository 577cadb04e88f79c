//! A verified proof on the disk, and the receipt beside it that says what it was verified for.
//! The [batch](ProvedBatch) is beside them too.
//!
//! A file's name shows nothing: it may be cut short, or be of another network, or of a history that was rolled back.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alloy_primitives::keccak256;
use coppice_market::Admission;
use tempfile::NamedTempFile;

use crate::ProvedBatch;

pub(crate) struct SavedProof {
    folder: PathBuf,
    pub(crate) file: PathBuf,
    /// The batch, and the blocks that its proof must cover.
    subject: String,
}

impl SavedProof {
    pub(crate) fn of(Admission { batch, start, end, tree, .. }: Admission, folder: &Path) -> Self {
        let file = folder.join(format!("{}-{}.proof", batch.rollup, batch.sequence));
        let subject = format!("{batch} from {start} to {end} in {} leaves", tree.leaves());
        Self { folder: folder.into(), file, subject }
    }

    pub(crate) fn is_verified(&self) -> bool {
        let found = fs::read(&self.file).ok().zip(fs::read_to_string(self.receipt_file()).ok());
        found.is_some_and(|(proof, receipt)| receipt == self.receipt(&proof))
    }

    /// Saves a `proof` that has just been verified. Another file of that name is set aside.
    pub(crate) fn save(&self, proof: &[u8], batch: &ProvedBatch) -> io::Result<()> {
        match fs::read(&self.file) {
            Ok(other) if other != proof => {
                let aside = self.file.with_added_extension(keccak256(other).to_string());
                fs::rename(&self.file, aside)?;
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        self.write(&self.file, proof)?;
        self.write(&self.file.with_extension("batch"), &serde_json::to_vec_pretty(batch)?)?;
        self.write(&self.receipt_file(), self.receipt(proof).as_bytes())
    }

    fn receipt_file(&self) -> PathBuf {
        self.file.with_added_extension("verified")
    }

    fn receipt(&self, proof: &[u8]) -> String {
        format!("{} proves {}\n", keccak256(proof), self.subject)
    }

    fn write(&self, file: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut partial = NamedTempFile::new_in(&self.folder)?;
        partial.write_all(bytes)?;
        partial.as_file().sync_all()?;
        Ok(partial.persist(file).map(drop)?)
    }
}
