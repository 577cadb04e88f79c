//! Large inputs on disk, so that a daemon that is restarted under a lease need not fetch them again.
//!
//! A file is named for its job and its digest, so false inputs never take the place of true ones.
//! Guest programs are in a subfolder, each under its digest.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use coppice_proof::{Blob, Digest, GuestProgram, JobId, ProgramCache};
use coppice_protocol::{JobInputs, Wire, durable, proto};
use parking_lot::Mutex;
use prost::Message;
use tokio::task::spawn_blocking;

const PROGRAMS: &str = "programs";

/// A folder that is one daemon's alone.
#[derive(Debug)]
pub(crate) struct InputCache {
    folder: PathBuf,
    /// What an earlier run has left. It stays until that run's leases are known.
    inherited: Mutex<Vec<PathBuf>>,
}

impl InputCache {
    pub(crate) fn open(folder: PathBuf) -> InputCache {
        let drafts = files_in(&folder).into_iter().filter(|path| is_draft(path));
        drafts.for_each(|path| _ = fs::remove_file(path));
        InputCache { inherited: Mutex::new(files_in(&folder)), folder }
    }

    /// A disk that fails is no reason to stand idle: it matters only if the daemon is restarted too.
    pub(crate) async fn put(&self, job: JobId, digest: Digest, inputs: JobInputs) {
        let (folder, path) = (self.folder.clone(), self.path(job, digest));
        let write = move || {
            durable::create_folder(&folder)?;
            durable::replace(&path, &Wire::<proto::JobInputs>::to_wire(inputs).encode_to_vec())
        };
        if let Err(error) = spawn_blocking(write).await.unwrap_or_else(|it| Err(it.into())) {
            let folder = self.folder.display();
            tracing::warn!(%folder, %error, "cannot keep a job's inputs for a restart");
        }
    }

    /// The job's inputs with this `digest`, or else any others of it, since the digest may be a lie.
    pub(crate) async fn get(&self, job: JobId, digest: Option<Digest>) -> Option<JobInputs> {
        let named = digest.map(|digest| self.path(job, digest));
        let others = files_in(&self.folder).into_iter().filter(|path| is_of(path, job));
        let path = others.max_by_key(|path| Some(path) == named.as_ref())?;
        let read = move || -> io::Result<_> {
            let wire = proto::JobInputs::decode(Bytes::from(fs::read(path)?))?;
            JobInputs::from_wire(wire).map_err(io::Error::other)
        };
        spawn_blocking(read).await.ok()?.ok()
    }

    /// Keeps `program`. The oldest programs go once there are more than a cache would hold.
    pub(crate) async fn put_program(&self, program: GuestProgram) {
        let (folder, path) = (self.folder.join(PROGRAMS), self.program_path(program.blob()));
        let write = move || {
            durable::create_folder(&folder)?;
            keep_newest(&folder, ProgramCache::CAPACITY_BYTES.saturating_sub(program.blob().size));
            durable::replace(&path, program.bytes())
        };
        if let Err(error) = spawn_blocking(write).await.unwrap_or_else(|it| Err(it.into())) {
            let folder = self.folder.display();
            tracing::warn!(%folder, %error, "cannot keep a program for a restart");
        }
    }

    /// The program with this `name`, unless its file is missing or damaged.
    pub(crate) async fn get_program(&self, name: Blob) -> Option<GuestProgram> {
        let path = self.program_path(name);
        let read = move || Some(GuestProgram::new(fs::read(path).ok()?.into()));
        spawn_blocking(read).await.ok()?.filter(|program| program.blob() == name)
    }

    fn program_path(&self, name: Blob) -> PathBuf {
        self.folder.join(PROGRAMS).join(name.digest.to_string())
    }

    pub(crate) fn release_inherited(&self) {
        self.inherited.lock().clear();
    }

    /// Deletes the inputs of all other `jobs`.
    pub(crate) fn keep_only(&self, jobs: &BTreeSet<JobId>) {
        for path in files_in(&self.folder) {
            let is_needed = is_draft(&path)
                || jobs.iter().any(|&job| is_of(&path, job))
                || self.inherited.lock().contains(&path);
            if !is_needed {
                _ = fs::remove_file(path);
            }
        }
    }

    fn path(&self, job: JobId, digest: Digest) -> PathBuf {
        self.folder.join(format!("{}.{digest}", stem(job)))
    }
}

fn stem(job: JobId) -> String {
    Digest::of(job.to_string().as_bytes()).to_string()
}

fn is_of(path: &Path, job: JobId) -> bool {
    path.file_stem().is_some_and(|it| *it == *stem(job))
}

/// Whether it is being written, or was when an earlier run ended.
fn is_draft(path: &Path) -> bool {
    path.extension().is_none()
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder)
        .into_iter()
        .flatten()
        .flatten()
        .map(|file| file.path())
        .filter(|path| !path.ends_with(PROGRAMS))
        .collect()
}

/// Deletes all but the newest files that together have at most so many `bytes`.
fn keep_newest(folder: &Path, bytes: u64) {
    let described = |path: PathBuf| {
        let metadata = fs::metadata(&path).ok()?;
        Some((metadata.modified().ok()?, metadata.len(), path))
    };
    let mut total = 0;
    for (_, size, path) in
        BTreeSet::from_iter(files_in(folder).into_iter().filter_map(described)).iter().rev()
    {
        total += size;
        if total > bytes {
            _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_program_outlasts_a_restart_unless_it_is_damaged_or_out_of_room() {
        let (folder, program) = (tempfile::tempdir().unwrap(), GuestProgram::new("guest".into()));
        InputCache::open(folder.path().into()).put_program(program.clone()).await;
        let input_cache = InputCache::open(folder.path().into());
        input_cache.release_inherited();
        input_cache.keep_only(&BTreeSet::new());
        keep_newest(&folder.path().join(PROGRAMS), 5);
        assert_eq!(input_cache.get_program(program.blob()).await, Some(program.clone()));

        fs::write(input_cache.program_path(program.blob()), "ghost").unwrap();
        assert_eq!(input_cache.get_program(program.blob()).await, None);
        keep_newest(&folder.path().join(PROGRAMS), 4);
        assert!(!input_cache.program_path(program.blob()).exists());
    }
}
