//! A node's background tasks, which all end when the node does.

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Default)]
pub(crate) struct Tasks {
    stopping: CancellationToken,
    running: TaskTracker,
}

impl Tasks {
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.running.spawn(self.stopping.clone().run_until_cancelled_owned(task));
    }

    /// Drops every task at its next pause, and waits until they have let go of what they held.
    pub(crate) async fn stop(&self) {
        self.stopping.cancel();
        self.running.close();
        self.running.wait().await;
    }
}
