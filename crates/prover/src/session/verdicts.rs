//! Finds out whether another machine proves a job that this one has failed.
//!
//! The slash says so too, but only at the lease's expiry. By then a flawed machine has risked more bonds.

use std::time::Duration;

use coppice_client::Client;
use coppice_market::{Assignment, LeaseId, LeaseOutcome};
use coppice_protocol::AttemptsQuery;
use tokio::time::{sleep, timeout};

use super::Session;

/// The pause between two questions about a job. Few jobs take less.
const PAUSE: Duration = Duration::from_millis(500);
/// How many jobs are asked about at once, since any operator can submit jobs that fail.
const MOST_AWAITED: usize = 8;

impl Session<'_> {
    pub(super) fn await_verdict(&mut self, &Assignment { lease, time_allowed, .. }: &Assignment) {
        if self.risk_policy.is_some() && self.verdicts.len() < MOST_AWAITED {
            let verdict = is_proved_by_another(self.signer.client().clone(), lease);
            self.verdicts.spawn(async move {
                timeout(time_allowed.into(), verdict).await.ok()?.then_some(lease)
            });
        }
    }
}

/// Says no if the lease ends first, since its ending tells more.
async fn is_proved_by_another(client: Client, lease: LeaseId) -> bool {
    loop {
        sleep(PAUSE).await;
        let query = AttemptsQuery { job: lease.job, from: lease.attempt };
        let Ok(page) = client.attempts(query).await else { continue };
        if page.ended.iter().any(|it| it.lease == lease) {
            return false;
        }
        if page.ended.iter().any(|it| matches!(it.outcome, LeaseOutcome::Won { .. })) {
            return true;
        }
    }
}
