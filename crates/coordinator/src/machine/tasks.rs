//! A node's background tasks, which all end when the node does.

use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Clone)]
pub(crate) struct Tasks {
    heavy: Handle,
    urgent: Handle,
    stopping: CancellationToken,
    running: TaskTracker,
}

impl Tasks {
    /// See [`crate::Machine::heavy_runtime`].
    pub(crate) fn new(heavy: Handle) -> Tasks {
        let (stopping, running) = Default::default();
        Tasks { heavy, urgent: Handle::current(), stopping, running }
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.running.spawn_on(self.stopping.clone().run_until_cancelled_owned(task), &self.heavy);
    }

    /// Runs a task beside the log. Its work must not grow with the load.
    pub(crate) fn spawn_urgent(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.running.spawn_on(self.stopping.clone().run_until_cancelled_owned(task), &self.urgent);
    }

    /// Drops every task at its next pause, and waits until they have let go of what they held.
    pub(crate) async fn stop(&self) {
        self.stopping.cancel();
        self.running.close();
        self.running.wait().await;
    }
}
