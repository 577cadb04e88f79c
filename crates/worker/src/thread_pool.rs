//! Where work that hogs a core is done.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, process};

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep};

/// Waking a thread costs about as much as recovering a signer, so none is woken for less than this.
const LEAST_SHARE: usize = 8;

/// A pool of threads, or the caller's own thread in a simulation. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ThreadPool(Kind);

#[derive(Clone, Debug)]
enum Kind {
    Inline,
    Simulated(Arc<Core>),
    Threads(Arc<Pool>),
}

/// One core of a simulated machine, on whose clock real work takes no time.
#[derive(Debug, Default)]
struct Core {
    turn: tokio::sync::Mutex<()>,
    check_time: Duration,
    /// How long the work in hand is to be taken to have lasted.
    owed: Mutex<Duration>,
}

impl Core {
    async fn run<T>(self: Arc<Self>, work: impl FnOnce() -> T) -> T {
        let _turn = self.turn.lock().await;
        let result = work();
        let owed = mem::take(&mut *self.owed.lock());
        if !owed.is_zero() {
            sleep(owed).await;
        }
        result
    }
}

/// Tokio's scheduler suits bursts of short work. It wakes its threads one after another, only while
/// work remains, and an idle one never spins on a core that another could use.
#[derive(Debug)]
struct Pool(Option<Runtime>);

impl Drop for Pool {
    fn drop(&mut self) {
        stop_in_background(self.0.take().expect("it is taken only here"));
    }
}

/// Stops `runtime` without waiting for its work, and without detaching any thread.
///
/// `Runtime::shutdown_background` detaches threads as they end, which can crash glibc (its bug 19951).
pub fn stop_in_background(runtime: Runtime) {
    std::mem::forget(std::thread::spawn(|| drop(runtime)));
}

impl ThreadPool {
    /// Does everything on the calling thread, so that a simulation stays repeatable.
    pub fn inline() -> ThreadPool {
        ThreadPool(Kind::Inline)
    }

    /// As repeatable, but does one thing at a time, and each check takes `check_time`.
    pub fn simulated(check_time: Duration) -> ThreadPool {
        match check_time {
            Duration::ZERO => ThreadPool::inline(),
            _ => ThreadPool(Kind::Simulated(Arc::new(Core { check_time, ..Core::default() }))),
        }
    }

    /// Starts `threads` threads, which end when the last clone is dropped.
    pub fn pool(name: &str, threads: usize) -> io::Result<ThreadPool> {
        ThreadPool::start(Builder::new_multi_thread().thread_name(name), threads)
    }

    /// A pool that may fill every core, and so gives way to the node's other threads.
    pub fn yielding_pool(name: &str, threads: usize) -> io::Result<ThreadPool> {
        let mut builder = Builder::new_multi_thread();
        ThreadPool::start(builder.thread_name(name).on_thread_start(lower_priority), threads)
    }

    fn start(builder: &mut Builder, threads: usize) -> io::Result<ThreadPool> {
        let runtime = builder.worker_threads(threads).build()?;
        Ok(ThreadPool(Kind::Threads(Arc::new(Pool(Some(runtime))))))
    }

    /// The runtime that owns the threads, if there are any.
    pub fn runtime(&self) -> Option<&Runtime> {
        let Kind::Threads(pool) = &self.0 else { return None };
        pool.0.as_ref()
    }

    /// How many things it does at once.
    pub fn threads(&self) -> usize {
        self.runtime().map_or(1, |runtime| runtime.metrics().num_workers())
    }

    /// Does `work` in its turn, even if the caller has given up by then. A panic ends the process.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let task = match (&self.0, self.runtime()) {
            (_, Some(runtime)) => runtime.spawn(async { work() }),
            (Kind::Simulated(core), _) => tokio::spawn(core.clone().run(work)),
            _ => return work(),
        };
        task.await.unwrap_or_else(|_| process::abort())
    }

    /// Does `work` in its turn, and what that gives once its time is over.
    pub(crate) fn spawn<Then: FnOnce() + Send + 'static>(
        &self,
        work: impl FnOnce() -> Then + Send + 'static,
    ) {
        match (&self.0, self.runtime()) {
            (_, Some(runtime)) => drop(runtime.spawn(async { work()() })),
            (Kind::Simulated(core), _) => drop(tokio::spawn(core.clone().run(work).map(|it| it()))),
            _ => work()(),
        }
    }

    /// Does a `check` as part of the work in hand, and says how long it took.
    pub fn time<T>(&self, check: impl FnOnce() -> T) -> (T, Duration) {
        let (started, result) = (Instant::now(), check());
        let Kind::Simulated(core) = &self.0 else { return (result, started.elapsed()) };
        *core.owed.lock() += core.check_time;
        (result, core.check_time)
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

/// Such a thread gets a quarter of a core that another wants too, so it never stops altogether.
#[cfg(target_os = "linux")]
fn lower_priority() {
    if let Err(error) = rustix::process::nice(5) {
        tracing::debug!(%error, "checks will compete with clients for the cores");
    }
}

/// Elsewhere a priority belongs to the whole process.
#[cfg(not(target_os = "linux"))]
fn lower_priority() {}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn only_a_yielding_pools_own_threads_give_way() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let usual = niceness();
        let pool = ThreadPool::yielding_pool("test", 2).unwrap();
        assert_eq!(pool.run(niceness).await, (usual + 5).min(19));
        assert_eq!(niceness(), usual);
    }

    #[tokio::test]
    async fn any_number_of_items_come_back_in_order() {
        for pool in [ThreadPool::inline(), ThreadPool::pool("test", 3).unwrap()] {
            for count in [0, 1, LEAST_SHARE + 1, 100] {
                let doubled = pool.map((0..count).collect(), |item| item * 2).await;
                assert_eq!(doubled, Vec::from_iter((0..count).map(|item| item * 2)));
            }
        }
    }
}
