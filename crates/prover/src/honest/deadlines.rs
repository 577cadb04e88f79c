//! The two moments that matter for giving a job back.
//!
//! Both are on the lease clock, which stands still in an outage of the market. So the local clock
//! only says when to ask a coordinator.

use std::time::Duration;

use tokio::time::sleep;

use crate::Job;

/// The time that a give-back is allowed for reaching the log: a round trip, a commit and a resend.
const TIME_TO_COMMIT: Duration = Duration::from_millis(500);

/// The last report is sent this long before expiry, or a tenth of the lease if that is less. It
/// outlasts an election, and a proof that is finished later would hardly be vetted in time.
const MOST_EXPIRY_MARGIN: Duration = Duration::from_secs(3);
const _: () = assert!(MOST_EXPIRY_MARGIN.as_millis() > TIME_TO_COMMIT.as_millis());

/// Whether a give-back sent now would arrive within a quarter of the time to due, and so be free.
pub(super) async fn is_early(job: &Job) -> bool {
    job.times().await.is_some_and(|times| {
        let elapsed = Duration::from(times.now - times.offered_at);
        elapsed + TIME_TO_COMMIT <= Duration::from(times.due_at - times.offered_at) / 4
    })
}

/// Waits until the lease is about to expire, or has ended.
pub(super) async fn until_expiry_is_near(job: &Job) {
    let allowed = Duration::from(job.assignment().time_allowed);
    let margin = MOST_EXPIRY_MARGIN.min(allowed / 10);
    // A lease from an earlier run has used an unknown part of its time.
    let is_resumed = job.assignment().expires_at.is_some();
    let mut left = if is_resumed { Duration::ZERO } else { allowed };
    // The local clock cannot bound a lie about such a lease, so it takes two coordinators' word.
    let mut needs_second_opinion = is_resumed;
    loop {
        sleep(left.saturating_sub(margin).max(margin / 4)).await;
        left = job.times().await.map_or(Duration::ZERO, |times| {
            times.expires_at.map_or(allowed, |expires_at| (expires_at - times.now).into())
        });
        if left <= margin {
            if !std::mem::take(&mut needs_second_opinion) {
                return;
            }
            job.change_gateway();
        }
    }
}
