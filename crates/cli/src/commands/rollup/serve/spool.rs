//! The caller's batches, kept on disk so that their proofs can be checked after a restart.
//!
//! A batch is here before it is signed. Each file is named by its number and its digest, and is believed
//! only if a majority's record has both. So a refused, stale or damaged file can never pass for a batch.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;

use coppice_market::BatchRecord;
use coppice_proof::{BatchId, Digest, Sequence, Transactions};
use coppice_protocol::{ErrorCode, durable};
use parking_lot::Mutex;

use crate::failure::{Exit, Failure, Outcome};
use crate::files;

/// Besides the open batches, the latest are kept up to so many bytes.
const MOST_BYTES: u64 = 4 << 30;
/// A smaller batch counts as this large, which bounds the files to 16,384.
const LEAST_BYTES: u64 = 256 << 10;

pub(super) struct Spool {
    folder: PathBuf,
    /// In the order in which they were written.
    kept: Mutex<VecDeque<Kept>>,
}

struct Kept {
    sequence: Sequence,
    digest: Digest,
    weight: u64,
    /// Whether an earlier process wrote it.
    is_inherited: bool,
}

impl Kept {
    fn new(sequence: Sequence, digest: Digest, size: u64, is_inherited: bool) -> Self {
        Self { sequence, digest, weight: size.max(LEAST_BYTES), is_inherited }
    }
}

impl Spool {
    pub(super) fn open(folder: PathBuf) -> Outcome<Self> {
        files::create_folder(&folder)?;
        let list = || {
            let mut found = Vec::new();
            for entry in fs::read_dir(&folder)? {
                let entry = entry?;
                let (name, file) = (entry.file_name(), entry.metadata()?);
                let name = name.to_string_lossy();
                let (sequence, digest) = name.split_once('-').unwrap_or_default();
                if let (Ok(sequence), Ok(digest)) = (sequence.parse(), digest.parse()) {
                    found.push((file.modified()?, Kept::new(sequence, digest, file.len(), true)));
                } else if name.starts_with(".tmp") {
                    // A write that was cut short.
                    fs::remove_file(entry.path())?;
                }
            }
            io::Result::Ok(found)
        };
        let mut found = list().map_err(|error| files::unreadable(&folder, &error))?;
        found.sort_by_key(|(written_at, kept)| (*written_at, kept.sequence));
        Ok(Self { kept: Mutex::new(found.into_iter().map(|(_, kept)| kept).collect()), folder })
    }

    fn path(&self, sequence: Sequence, digest: Digest) -> PathBuf {
        self.folder.join(format!("{sequence}-{digest}"))
    }

    /// Blocks until the batch is on disk. Says whether an earlier process had it too.
    pub(super) fn keep(&self, sequence: Sequence, transactions: &Transactions) -> Outcome<bool> {
        let (digest, bytes) = (transactions.digest(), transactions.bytes());
        let path = self.path(sequence, digest);
        durable::replace(&path, bytes)
            .map_err(|error| Failure { exit: Exit::Failed, ..files::unwritable(&path, &error) })?;
        let mut kept = self.kept.lock();
        let earlier = kept.iter().position(|it| (it.sequence, it.digest) == (sequence, digest));
        let is_inherited = earlier.and_then(|at| kept.remove(at)).is_some_and(|it| it.is_inherited);
        kept.push_back(Kept::new(sequence, digest, bytes.len() as u64, is_inherited));
        Ok(is_inherited)
    }

    /// The bytes that the caller gave for the batch of this `record`.
    pub(super) fn read(&self, record: &BatchRecord) -> Outcome<Transactions> {
        let batch @ BatchId { sequence, epoch, .. } = record.admission.batch;
        let path = self.path(sequence, record.data.digest);
        let found = match fs::read(&path) {
            Ok(bytes) => Transactions::decode_sealed(bytes.into()).ok(),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => return Err(files::unreadable(&path, &error)),
        };
        found.filter(|it| it.digest() == record.data.digest).ok_or_else(|| {
            let advice = format!(
                "the proof of {batch} cannot be checked, since its transactions are not here; PUT \
                 them to /v1/batches/{sequence}?epoch={epoch} as they were submitted, which costs nothing"
            );
            Failure::new(Exit::Failed, ErrorCode::Pruned.as_str(), advice)
        })
    }

    pub(super) fn is_full(&self) -> bool {
        self.kept.lock().iter().map(|it| it.weight).sum::<u64>() > MOST_BYTES
    }

    /// Deletes the oldest batches that are beyond the limit, but none whose number is `open`.
    pub(super) fn prune(&self, open: Range<Sequence>) {
        self.prune_to(MOST_BYTES, open);
    }

    fn prune_to(&self, most_bytes: u64, open: Range<Sequence>) {
        let mut kept = self.kept.lock();
        let may_go = |it: &Kept| !open.contains(&it.sequence);
        let mut bytes: u64 = kept.iter().filter(|it| may_go(it)).map(|it| it.weight).sum();
        kept.retain(|it| {
            let goes = bytes > most_bytes && may_go(it);
            if goes {
                bytes -= it.weight;
                _ = fs::remove_file(self.path(it.sequence, it.digest));
            }
            !goes
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_writes_go_first_and_open_batches_stay() {
        let folder = tempfile::tempdir().unwrap();
        let (spool, data) = (Spool::open(folder.path().into()).unwrap(), ["a"]);
        let data = Transactions::new(data).unwrap();
        for number in [0, 1, 2, 3, 4, 0] {
            spool.keep(Sequence(number), &data).unwrap();
        }
        let left = |spool: &Spool| {
            let is_here = |&number: &u64| spool.path(Sequence(number), data.digest()).exists();
            Vec::from_iter((0..5).filter(is_here))
        };
        spool.prune_to(2 * LEAST_BYTES, Sequence(3)..Sequence(5));
        assert_eq!(left(&spool), [0, 2, 3, 4]);

        fs::write(folder.path().join(".tmpAbCdEf"), "half").unwrap();
        let spool = Spool::open(folder.path().into()).unwrap();
        spool.prune_to(0, Sequence(4)..Sequence(5));
        assert_eq!(left(&spool), [4]);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
