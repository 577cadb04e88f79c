//! Carries what a machine has learnt of its failures from one run to the next.

use std::sync::Arc;

use coppice_market::LeaseOutcome;
use coppice_protocol::{AttemptPage, AttemptsQuery};
use tokio::time::Instant;

use super::{Done, Session};
use crate::retry::until_answered;
use crate::risk_policy::Failures;

/// So many leases that an earlier run has failed are asked about. Two slashes are enough for a bar.
const MOST_ASKED: usize = 8;

impl Session<'_> {
    /// Also asks how those leases have ended, since no notice reaches a daemon that is down.
    pub(super) async fn recall_failures(&mut self) {
        let (Some(risk_policy), Some(disk)) = (&mut self.risk_policy, &self.input_cache) else {
            return;
        };
        risk_policy.failures = Failures::parse(&disk.get_failures().await.unwrap_or_default());
        for lease in risk_policy.failures.unsettled().into_iter().take(MOST_ASKED) {
            let client = self.signer.client().clone();
            let is_slashed = move |page: AttemptPage| {
                let outcome = page.ended.iter().find(|it| it.lease == lease)?.outcome;
                Some(matches!(outcome, LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. }))
            };
            self.tasks.spawn(async move {
                let query = AttemptsQuery { job: lease.job, from: lease.attempt };
                let answer = until_answered(|| client.agreed_attempts(query, is_slashed)).await;
                (lease, Done::EarlierEnding { is_slashed: answer.ok().flatten() })
            });
        }
    }

    /// One write runs at a time, so none overtakes a later one.
    pub(super) fn save_failures(&mut self) {
        if let (Some(risk_policy), Some(disk)) = (&mut self.risk_policy, &self.input_cache)
            && self.saving.is_empty()
            && let Some(text) = risk_policy.failures.take_changes()
        {
            let disk = Arc::clone(disk);
            self.saving.spawn(async move { disk.put_failures(text).await });
        }
    }

    pub(super) async fn save_failures_at_a_stop(&mut self) {
        self.risk_policy.iter_mut().for_each(|it| it.failures.shorten_bars(Instant::now()));
        self.saving.join_next().await;
        self.save_failures();
        self.saving.join_next().await;
    }
}
