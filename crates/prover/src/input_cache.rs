//! Large inputs on disk, so that a daemon that is restarted under a lease need not fetch them again.
//!
//! A file is named for its job and its digest, so false inputs never take the place of true ones.
//! Guest programs are in a subfolder, each under its digest. One more file has the jobs that the machine has failed.
//!
//! The cache matters only if the daemon is restarted, so a disk that fails or stalls is no reason to stand
//! idle. Every use of the disk goes through [`InputCache::on_disk`], which bounds the wait.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use coppice_proof::{Blob, Digest, GuestProgram, JobId, ProgramCache};
use coppice_protocol::{JobInputs, Wire, durable, proto};
use parking_lot::Mutex;
use prost::Message;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

const PROGRAMS: &str = "programs";
const FAILURES: &str = "failures";
/// A sound disk syncs the largest inputs in this time. Slower work goes on, with nobody waiting for it.
const PATIENCE: Duration = Duration::from_secs(2);

/// A folder that is one daemon's alone.
#[derive(Debug)]
pub(crate) struct InputCache {
    folder: PathBuf,
    needed: Arc<Mutex<Needed>>,
    /// Work that has outlasted its wait. No more is begun until it ends, so a stall takes few threads.
    overdue: Mutex<Vec<JoinHandle<()>>>,
}

/// What a sweep leaves. It asks anew for each file, since it may run long after it was begun.
#[derive(Debug, Default)]
struct Needed {
    jobs: BTreeSet<JobId>,
    /// What an earlier run has left. It stays until that run's leases are known.
    inherited: Vec<PathBuf>,
}

impl InputCache {
    pub(crate) async fn open(folder: PathBuf) -> InputCache {
        let cache = InputCache { folder, needed: Arc::default(), overdue: Mutex::default() };
        let needed = Arc::clone(&cache.needed);
        let take_stock = move |folder: &Path| {
            let (drafts, whole): (Vec<_>, _) =
                files_in(folder).into_iter().partition(|path| is_draft(path));
            needed.lock().inherited = whole;
            drafts.into_iter().try_for_each(fs::remove_file)
        };
        cache.on_disk(take_stock).await;
        cache
    }

    /// Does `work` in the folder. Gives nothing if the disk fails, or is too slow.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        if self.is_stalled() {
            return None;
        }
        let (folder, (sender, outcome)) = (self.folder.clone(), tokio::sync::oneshot::channel());
        let thread = spawn_blocking(move || _ = sender.send(work(&folder)));
        let outcome = timeout(PATIENCE, outcome).await.unwrap_or_else(|_| {
            self.overdue.lock().push(thread);
            Ok(Err(io::Error::other(format!("its disk has not answered in {PATIENCE:?}"))))
        });
        let warn = |error: &io::Error| {
            let folder = self.folder.display();
            tracing::warn!(%folder, %error, "cannot keep inputs for a restart");
        };
        outcome.ok()?.inspect_err(warn).ok()
    }

    fn is_stalled(&self) -> bool {
        let mut overdue = self.overdue.lock();
        overdue.retain(|thread| !thread.is_finished());
        !overdue.is_empty()
    }

    pub(crate) async fn put(&self, job: JobId, digest: Digest, inputs: JobInputs) {
        self.needed.lock().jobs.insert(job);
        let path = self.path(job, digest);
        let write = move |folder: &Path| {
            durable::create_folder(folder)?;
            durable::replace(&path, &Wire::<proto::JobInputs>::to_wire(inputs).encode_to_vec())
        };
        self.on_disk(write).await;
    }

    /// The job's inputs with this `digest`, or else any others of it, since the digest may be a lie.
    pub(crate) async fn get(&self, job: JobId, digest: Option<Digest>) -> Option<JobInputs> {
        let named = digest.map(|digest| self.path(job, digest));
        let read = move |folder: &Path| {
            let others = files_in(folder).into_iter().filter(|path| is_of(path, job));
            let path = others.max_by_key(|path| Some(path) == named.as_ref())?;
            let wire = proto::JobInputs::decode(Bytes::from(fs::read(path).ok()?)).ok()?;
            JobInputs::from_wire(wire).ok()
        };
        self.on_disk(move |folder| Ok(read(folder))).await?
    }

    /// Keeps `program`. The oldest programs go once there are more than a cache would hold.
    pub(crate) async fn put_program(&self, program: GuestProgram) {
        let path = self.program_path(program.blob());
        let write = move |folder: &Path| {
            let folder = folder.join(PROGRAMS);
            durable::create_folder(&folder)?;
            keep_newest(&folder, ProgramCache::CAPACITY_BYTES.saturating_sub(program.blob().size));
            durable::replace(&path, program.bytes())
        };
        self.on_disk(write).await;
    }

    /// The program with this `name`, unless its file is missing or damaged.
    pub(crate) async fn get_program(&self, name: Blob) -> Option<GuestProgram> {
        let path = self.program_path(name);
        let read = move |_: &Path| Ok(fs::read(path).ok().map(|it| GuestProgram::new(it.into())));
        self.on_disk(read).await?.filter(|program| program.blob() == name)
    }

    pub(crate) async fn put_failures(&self, text: String) {
        let write = move |folder: &Path| match folder.join(FAILURES) {
            path if !text.is_empty() => {
                durable::create_folder(folder)?;
                durable::replace(&path, text.as_bytes())
            }
            path if path.exists() => fs::remove_file(path),
            _ => Ok(()),
        };
        self.on_disk(write).await;
    }

    pub(crate) async fn get_failures(&self) -> Option<String> {
        self.on_disk(|folder| Ok(fs::read_to_string(folder.join(FAILURES)).ok())).await?
    }

    fn program_path(&self, name: Blob) -> PathBuf {
        self.folder.join(PROGRAMS).join(name.digest.to_string())
    }

    pub(crate) fn release_inherited(&self) {
        self.needed.lock().inherited.clear();
    }

    /// Gives up the inputs of all other `jobs`. The future deletes them.
    pub(crate) fn keep_only(
        self: &Arc<Self>,
        jobs: BTreeSet<JobId>,
    ) -> impl Future<Output = ()> + use<> {
        self.needed.lock().jobs = jobs;
        let (cache, needed) = (Arc::clone(self), Arc::clone(&self.needed));
        let is_spare = move |path: &PathBuf| {
            let Needed { jobs, inherited } = &*needed.lock();
            !is_draft(path)
                && !jobs.iter().any(|&job| is_of(path, job))
                && !inherited.contains(path)
        };
        let sweep = move |folder: &Path| {
            files_in(folder)
                .into_iter()
                .filter(is_spare)
                .for_each(|path| _ = fs::remove_file(path));
            Ok(())
        };
        async move { _ = cache.on_disk(sweep).await }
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
        .filter(|path| !path.ends_with(PROGRAMS) && !path.ends_with(FAILURES))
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

    /// Opening a pipe waits for its other end, as a call to a stalled disk does.
    #[tokio::test]
    async fn a_stalled_disk_holds_nobody_up_and_is_used_again_once_it_answers() {
        let (folder, program) = (tempfile::tempdir().unwrap(), GuestProgram::new("guest".into()));
        let input_cache = InputCache::open(folder.path().into()).await;
        input_cache.put_program(program.clone()).await;
        let (stalling, pipe) = (Blob::of(b"pipe"), input_cache.program_path(Blob::of(b"pipe")));
        fs::create_dir_all(folder.path().join(PROGRAMS)).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let until_it_answers = async || {
            while input_cache.get_program(program.blob()).await.is_none() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        until_it_answers().await;
        let answer = timeout(Duration::from_mins(1), input_cache.get_program(stalling)).await;
        fs::write(pipe, "").unwrap();
        assert_eq!(answer, Ok(None));
        until_it_answers().await;
    }

    #[tokio::test]
    async fn a_program_outlasts_a_restart_unless_it_is_damaged_or_out_of_room() {
        let (folder, program) = (tempfile::tempdir().unwrap(), GuestProgram::new("guest".into()));
        InputCache::open(folder.path().into()).await.put_program(program.clone()).await;
        let input_cache = Arc::new(InputCache::open(folder.path().into()).await);
        input_cache.release_inherited();
        input_cache.keep_only(BTreeSet::new()).await;
        keep_newest(&folder.path().join(PROGRAMS), 5);
        assert_eq!(input_cache.get_program(program.blob()).await, Some(program.clone()));

        fs::write(input_cache.program_path(program.blob()), "ghost").unwrap();
        assert_eq!(input_cache.get_program(program.blob()).await, None);
        keep_newest(&folder.path().join(PROGRAMS), 4);
        assert!(!input_cache.program_path(program.blob()).exists());
    }
}
