//! The guest programs that a daemon has fetched. Jobs that need the same program share one download.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_proof::{Blob, GuestProgram, ProgramCache};
use parking_lot::Mutex;

#[derive(Debug, Default)]
pub(crate) struct Programs {
    cache: Mutex<ProgramCache>,
    /// A lock for each program that is being fetched. One rollup's download holds up no other's.
    downloads: Mutex<BTreeMap<Blob, Weak<tokio::sync::Mutex<()>>>>,
    /// The size of the largest program that this run has downloaded, and the time that it took.
    largest_download: Mutex<Option<(u64, Duration)>>,
}

impl Programs {
    pub(crate) fn note_download(&self, name: Blob, took: Duration) {
        let largest = &mut *self.largest_download.lock();
        *largest = Some((name.size, took)).max(*largest);
    }

    /// How long the program with this `name` would take to download, if any download says.
    pub(crate) fn download_time(&self, name: Blob) -> Option<Duration> {
        let (size, took) = (*self.largest_download.lock())?;
        Some(took.mul_f64(name.size as f64 / size.max(1) as f64))
    }

    pub(crate) fn cached(&self, name: Blob) -> Option<GuestProgram> {
        self.cache.lock().get(name)
    }

    /// The program with this `name`, from the cache or else from `fetch`.
    pub(crate) async fn get_or_fetch<E>(
        &self,
        name: Blob,
        fetch: impl Future<Output = Result<GuestProgram, E>>,
    ) -> Result<GuestProgram, E> {
        let lock = self.lock_for(name);
        let _turn = lock.lock().await;
        if let Some(program) = self.cached(name) {
            return Ok(program);
        }
        fetch.await.inspect(|program| self.cache.lock().insert(program.clone()))
    }

    fn lock_for(&self, name: Blob) -> Arc<tokio::sync::Mutex<()>> {
        let mut downloads = self.downloads.lock();
        downloads.retain(|_, lock| lock.strong_count() > 0);
        let lock = downloads.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        downloads.insert(name, Arc::downgrade(&lock));
        lock
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn jobs_share_one_download_and_a_failed_one_is_tried_again() {
        let (programs, downloads) = (Programs::default(), Cell::new(0));
        let program = GuestProgram::new("guest".into());
        let get = |answer: Result<_, ()>| {
            programs.get_or_fetch(program.blob(), async {
                downloads.set(downloads.get() + 1);
                tokio::task::yield_now().await;
                answer
            })
        };
        let sent = Ok(program.clone());
        let answers = tokio::join!(get(Err(())), get(sent.clone()), get(sent.clone()));
        assert_eq!((answers, downloads.get()), ((Err(()), sent.clone(), sent), 2));
    }
}
