//! Threads for one kind of work, so that no amount of it delays a heartbeat.

use std::num::NonZero;
use std::time::Duration;
use std::{io, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// A batch's provers all ask for their inputs at once. Unbounded, that starts hundreds of threads,
/// each with a stack and a heap of its own, and reads no faster.
const DISK_THREADS: usize = 16;
/// They take work in turn, so under tokio's ten seconds a trickle keeps them all, and their heaps.
const DISK_THREAD_TIMEOUT: Duration = Duration::from_millis(500);

/// Dropping it ends its tasks, and returns once they have let go of all that they held.
pub struct Threads(Option<Runtime>);

impl Threads {
    /// Starts `count` threads that can serve sockets.
    pub fn new(name: &str, count: usize) -> io::Result<Threads> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder
            .worker_threads(count)
            .max_blocking_threads(DISK_THREADS)
            .thread_keep_alive(DISK_THREAD_TIMEOUT)
            .thread_name(name)
            .enable_all()
            .build();
        Ok(Threads(Some(runtime?)))
    }

    /// Where to spawn their tasks.
    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // Tokio refuses to wait for one runtime on a thread of another.
        let runtime = self.0.take();
        let _ = thread::spawn(|| drop(runtime)).join();
    }
}

/// How many cores this process may use.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}
