//! Keeps a coordinator or a worker up on a full disk.
//!
//! Another program can take the last byte just after a writer has found room. Nobody knows what a
//! failed write has left, so the server starts again. With no space at all, it waits for some.

use std::fmt::Display;
use std::io;
use std::pin::pin;
use std::time::Duration;

use nix::errno::Errno;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Ballast;

/// Time for a run's last threads to let go of its files.
const PAUSE: Duration = Duration::from_secs(1);
/// After so many short runs in a row, the start itself must need space, and is given some.
const PATIENCE: u32 = 3;
const SHORT_RUN: Duration = Duration::from_secs(10);

/// Why one run of a server has ended.
pub trait RunError: Display + Sized {
    /// Whether a full disk could be the cause.
    fn may_be_disk_failure(&self) -> bool;

    /// Whether the server should start again, though its disk is not full.
    fn calls_for_restart(&self, _is_first_run: bool) -> bool {
        false
    }

    /// How a server ends that is asked to stop while it waits to start again.
    fn at_a_stop_between_runs() -> Result<(), Self>;

    /// It goes by the text, since that is all that Raft and the table pass on.
    fn says(&self, cause: Errno) -> bool {
        self.to_string().contains(&io::Error::from(cause).to_string())
    }

    /// Whether it names a lack of space, or a quota.
    fn says_disk_is_full(&self) -> bool {
        self.says(Errno::ENOSPC) || self.says(Errno::EDQUOT)
    }
}

/// Does one `run` after another, until one ends for another reason than a full disk. Each is told
/// whether it is the first, and when to stop.
pub async fn outlast_full_disks<E: RunError, Run: Future<Output = Result<(), E>>>(
    ballast: &Ballast,
    shutdown: impl Future<Output = ()>,
    mut run: impl FnMut(bool, CancellationToken) -> Run,
) -> Result<(), E> {
    let stop = CancellationToken::new();
    let mut runs = pin!(async {
        let (mut is_first, mut short_runs) = (true, 0);
        loop {
            let began = Instant::now();
            let Err(error) = run(is_first, stop.clone()).await else { return Ok(()) };
            let is_full = error.may_be_disk_failure()
                && (ballast.has_been_short() | error.says_disk_is_full());
            if stop.is_cancelled() || !(is_full || error.calls_for_restart(is_first)) {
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
                return E::at_a_stop_between_runs();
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
