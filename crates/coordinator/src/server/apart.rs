//! Threads that only clients' work runs on, so that no number of them delays a heartbeat of Raft.

use std::{io, thread};

use tokio::runtime::{Builder, Runtime};

/// Dropping it ends its tasks, and returns once they have let go of all that they held.
pub(super) struct Apart(Option<Runtime>);

impl Apart {
    pub(super) fn new(threads: usize) -> io::Result<Apart> {
        let mut builder = Builder::new_multi_thread();
        Ok(Apart(Some(
            builder.worker_threads(threads).thread_name("clients").enable_all().build()?,
        )))
    }

    pub(super) fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for Apart {
    fn drop(&mut self) {
        // Tokio refuses to wait for one runtime on a thread of another.
        let runtime = self.0.take();
        let _ = thread::spawn(|| drop(runtime)).join();
    }
}
