//! Where work that hogs a core is done.

use std::sync::Arc;
use std::{io, process};

use futures::future::join_all;
use tokio::runtime::{Builder, Runtime};

/// Waking a thread costs about as much as recovering a signer, so none is woken for less than this.
const LEAST_SHARE: usize = 8;

/// A pool of threads, or the caller's own thread in a simulation. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Workers(Option<Arc<Pool>>);

/// Tokio's scheduler suits bursts of short work. It wakes its threads one after another, only while
/// work remains, and an idle one never spins on a core that another could use.
#[derive(Debug)]
struct Pool(Option<Runtime>);

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.take().expect("it is taken only here").shutdown_background();
    }
}

impl Workers {
    /// Does everything on the calling thread, so that a simulation stays repeatable.
    pub fn inline() -> Workers {
        Workers(None)
    }

    /// Starts `threads` threads, which end when the last clone is dropped.
    pub fn pool(name: &str, threads: usize) -> io::Result<Workers> {
        let runtime =
            Builder::new_multi_thread().worker_threads(threads).thread_name(name).build()?;
        Ok(Workers(Some(Arc::new(Pool(Some(runtime))))))
    }

    fn runtime(&self) -> Option<&Runtime> {
        self.0.as_ref()?.0.as_ref()
    }

    /// How many things it does at once.
    pub fn threads(&self) -> usize {
        self.runtime().map_or(1, |runtime| runtime.metrics().num_workers())
    }

    /// Does `work` in its turn, even if the caller has given up by then. A panic ends the process.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(runtime) = self.runtime() else { return work() };
        runtime.spawn(async { work() }).await.unwrap_or_else(|_| process::abort())
    }

    /// Does `work` on every item, in parallel if there are many, and keeps their order.
    pub async fn map<Item: Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<Item>,
        work: impl Fn(Item) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        let size = items.len().div_ceil(self.threads()).max(LEAST_SHARE);
        let (work, mut items, mut shares) = (Arc::new(work), items.into_iter(), Vec::new());
        while items.len() > 0 {
            let (work, share) = (work.clone(), Vec::from_iter(items.by_ref().take(size)));
            shares.push(self.run(move || Vec::from_iter(share.into_iter().map(&*work))));
        }
        join_all(shares).await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn any_number_of_items_come_back_in_order() {
        for workers in [Workers::inline(), Workers::pool("test", 3).unwrap()] {
            for count in [0, 1, LEAST_SHARE + 1, 100] {
                let doubled = workers.map((0..count).collect(), |item| item * 2).await;
                assert_eq!(doubled, Vec::from_iter((0..count).map(|item| item * 2)));
            }
        }
    }
}
