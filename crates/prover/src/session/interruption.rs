//! Leaving at once, with leases still in hand.
//!
//! A job is given back only if that is free. The other leases are left to the next run, which can finish
//! them or make them good.

use std::time::Duration;

use coppice_market::FailureCause;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{Session, endings};
use crate::honest::is_early;
use crate::{Daemon, DaemonError, LeaseTimes, Step};

/// Enough for an election. A machine that is reclaimed may have only 10 s of notice.
const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn patience_after(draining: &CancellationToken) {
    draining.cancelled().await;
    sleep(Daemon::STOP_PATIENCE).await;
}

impl Session<'_> {
    /// Stops all proving, and gives back each job for which that costs nothing.
    pub(super) async fn interrupt(mut self) -> DaemonError {
        if !self.is_welcomed {
            return DaemonError::Unanswered;
        }
        let (deadline, mut reports) = (Instant::now() + TIMEOUT, JoinSet::new());
        self.proving.values().for_each(|(task, _)| task.abort());
        // A proof that is on its way may not arrive before the exit.
        for lease in self.book.in_progress() {
            // Nothing reads the work stream any more, so the report is a call of its own.
            let (signer, terms) = (self.signer.clone(), self.promises.terms(lease));
            reports.spawn(async move {
                let report = || endings::give_back(&signer, terms, FailureCause::Other, None);
                let times = LeaseTimes::of(lease, signer.client());
                (is_early(times).await && report().await.is_ok()).then_some(lease)
            });
        }
        let mut given_back = 0;
        while let Ok(Some(report)) = timeout_at(deadline, reports.join_next()).await {
            if let Ok(Some(lease)) = report {
                self.report(lease, Step::GivenBack);
                self.book.given_back(lease);
                given_back += 1;
            }
        }
        self.save_failures_at_a_stop().await;
        DaemonError::Interrupted { given_back, left_open: self.book.in_progress().count() }
    }
}
