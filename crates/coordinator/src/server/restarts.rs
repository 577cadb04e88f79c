//! Keeps a node up on a full disk.
//!
//! Another program can take the last byte just after a writer has found room. Nobody knows what a
//! failed write has left, so the node starts again. With no space at all, it waits for some.
//!
//! A node whose machine was restored with its memory starts again too, to pass the boot gate.

use std::pin::pin;
use std::time::Duration;

use coppice_consensus::Fatal;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::NodeError;
use crate::machine::disk::Ballast;

/// Time for a run's last threads to let go of its files.
const PAUSE: Duration = Duration::from_secs(1);
/// After so many short runs in a row, the start itself must need space, and is given some.
const PATIENCE: u32 = 3;
const SHORT_RUN: Duration = Duration::from_secs(10);

/// Does one `run` after another, until one ends for another reason than a full disk. Each is told
/// whether it is the first, and when to stop.
pub(super) async fn outlast_full_disks<Run: Future<Output = Result<(), NodeError>>>(
    ballast: &Ballast,
    shutdown: impl Future<Output = ()>,
    mut run: impl FnMut(bool, CancellationToken) -> Run,
) -> Result<(), NodeError> {
    let stop = CancellationToken::new();
    let mut runs = pin!(async {
        let (mut is_first, mut short_runs) = (true, 0);
        loop {
            let began = Instant::now();
            let Err(error) = run(is_first, stop.clone()).await else { return Ok(()) };
            let is_full = error.may_be_disk_failure()
                && (ballast.has_been_short() | error.says_disk_is_full());
            let is_early = !is_first && matches!(error, NodeError::Consensus(Fatal::InUse(_)));
            let is_restored = matches!(error, NodeError::Consensus(Fatal::Restored));
            if stop.is_cancelled() || !(is_full || is_early || is_restored) {
                return Err(error);
            }
            if is_full {
                tracing::error!(%error, "the disk is full; starting again as soon as there is any space");
            } else {
                tracing::warn!(%error, "starting again");
            }
            let wait = async {
                sleep(PAUSE).await;
                while !ballast.has_any_space() {
                    sleep(PAUSE).await;
                }
            };
            short_runs = if began.elapsed() < SHORT_RUN { short_runs + 1 } else { 0 };
            if stop.run_until_cancelled(wait).await.is_none() {
                return Ok(());
            }
            if is_full && short_runs >= PATIENCE {
                ballast.give_up_one();
            }
            is_first = false;
        }
    });
    tokio::select! {
        outcome = &mut runs => return outcome,
        () = shutdown => stop.cancel(),
    }
    runs.await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};
    use std::io;
    use std::sync::atomic::Ordering::Relaxed;

    use nix::errno::Errno;
    use tokio::time::timeout;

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
        assert!(outlast_full_disks(&ballast, sleep(10 * PAUSE), run).await.is_ok());
    }
}
