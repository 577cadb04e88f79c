//! When a node [starts again](coppice_worker::disk::outlast_full_disks) within its process.
//!
//! Besides after a full disk, it does so if its machine was restored with its memory, or its disk has
//! expired, to pass the boot gate.

use coppice_consensus::Fatal;
use coppice_worker::disk::RunError;

use crate::NodeError;

impl RunError for NodeError {
    /// A failed write of history stops the state machine too, which may be the first to say so.
    fn may_be_disk_failure(&self) -> bool {
        matches!(
            self,
            Self::Storage(_)
                | Self::DataDirectory(_)
                | Self::Consensus(Fatal::Disk(_) | Fatal::StateMachine(_))
        )
    }

    fn at_a_stop_between_runs() -> Result<(), Self> {
        Ok(())
    }

    fn calls_for_restart(&self, is_first_run: bool) -> bool {
        match self {
            NodeError::Consensus(Fatal::InUse(_)) => !is_first_run,
            _ => matches!(self, NodeError::Consensus(Fatal::Restored) | NodeError::Expired),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};
    use std::io;
    use std::pin::pin;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use coppice_worker::disk::{Ballast, outlast_full_disks};
    use nix::errno::Errno;
    use tokio::time::{sleep, timeout};

    use super::*;

    fn failure(cause: Errno) -> Result<(), NodeError> {
        Err(Fatal::Disk(io::Error::from(cause).to_string()).into())
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_with_no_byte_and_no_ballast_stays_up_and_starts_again_once_there_is_space() {
        let folder = tempfile::tempdir().unwrap();
        let (ballast, runs) = (Ballast::of(folder.path(), true), Cell::new(0));
        ballast.most_unused.store(0, Relaxed);
        let run = |is_first, _| {
            runs.set(runs.get() + 1);
            ready(if is_first { failure(Errno::ENOSPC) } else { Ok(()) })
        };
        let mut node = pin!(outlast_full_disks(&ballast, pending(), run));
        assert!(timeout(Duration::from_hours(1), &mut node).await.is_err(), "it has stopped");
        assert_eq!(runs.get(), 1);

        ballast.most_unused.store(u64::MAX, Relaxed);
        assert!(node.await.is_ok() && runs.get() == 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_was_full_for_a_moment_stops_no_node_and_a_broken_one_does() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::of(folder.path(), true);
        for (cause, survives) in [(Errno::ENOSPC, true), (Errno::EDQUOT, true), (Errno::EIO, false)]
        {
            let run = |is_first, _| ready(if is_first { failure(cause) } else { Ok(()) });
            assert_eq!(outlast_full_disks(&ballast, pending(), run).await.is_ok(), survives);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_waits_for_space_can_be_stopped() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::of(folder.path(), true);
        ballast.most_unused.store(0, Relaxed);
        let run = |_, _| ready(failure(Errno::ENOSPC));
        assert!(outlast_full_disks(&ballast, sleep(Duration::from_secs(10)), run).await.is_ok());
    }
}
