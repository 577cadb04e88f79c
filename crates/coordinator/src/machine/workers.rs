//! Where work that hogs a core is done.

use std::sync::Arc;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// A pool of threads, or the caller's own thread in a simulation. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Workers(Option<Arc<ThreadPool>>);

impl Workers {
    /// Does everything on the calling thread, so that a simulation stays repeatable.
    pub fn inline() -> Workers {
        Workers(None)
    }

    /// Starts `threads` threads.
    pub fn pool(name: &'static str, threads: usize) -> Result<Workers, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new().num_threads(threads);
        let pool = builder.thread_name(move |index| format!("{name}-{index}")).build()?;
        Ok(Workers(Some(Arc::new(pool))))
    }

    /// How many things it does at once.
    pub fn threads(&self) -> usize {
        self.0.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    /// Does `work`.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(pool) = &self.0 else { return work() };
        let (done, result) = oneshot::channel();
        pool.spawn(move || drop(done.send(work())));
        result.await.expect("a panic in the pool aborts the process")
    }

    /// Does `work` on every item in parallel, and keeps their order.
    pub async fn map<Item: Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<Item>,
        work: impl Fn(Item) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        if self.0.is_none() || items.is_empty() {
            return items.into_iter().map(work).collect();
        }
        self.run(move || items.into_par_iter().map(work).collect()).await
    }
}
