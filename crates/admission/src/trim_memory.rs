//! Gives back to the system the memory that a burst of work has left behind.
//!
//! The allocator keeps a heap for each thread, and only that thread can empty it, which it does in
//! the course of allocating. A thread that was woken only at the peak of a load never does.

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use tokio::runtime::Handle;
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_secs(5);
/// Tokio cannot be asked for a particular thread. One that lingers leaves the next task to another.
const LINGER: Duration = Duration::from_millis(2);

/// Has every thread of these runtimes empty its heap, whenever all together have used under a core.
pub async fn trim_when_quiet(runtimes: &[Handle]) -> Infallible {
    loop {
        let before = time_worked(runtimes);
        sleep(INTERVAL).await;
        if time_worked(runtimes) - before < INTERVAL {
            for runtime in runtimes {
                trim(runtime).await;
            }
        }
    }
}

fn time_worked(runtimes: &[Handle]) -> Duration {
    let of_one = |runtime: &Handle| -> Duration {
        let metrics = runtime.metrics();
        (0..metrics.num_workers()).map(|thread| metrics.worker_total_busy_duration(thread)).sum()
    };
    runtimes.iter().map(of_one).sum()
}

async fn trim(runtime: &Handle) {
    let visit = || async {
        mimalloc::collect(true);
        thread::sleep(LINGER);
    };
    join_all((0..runtime.metrics().num_workers()).map(|_| runtime.spawn(visit()))).await;
}
