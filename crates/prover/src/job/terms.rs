//! What the jobs of one span share.

use std::time::Duration;

use coppice_client::Client;
use coppice_market::Assignment;
use tokio::sync::SetOnce;
use tokio::time::Instant;

/// The offer or lease under which a span is proved.
#[derive(Debug)]
pub(crate) struct Terms {
    /// The offer or lease, or else the notice.
    assignment: Assignment,
    /// If it began on a notice, the offer that followed.
    later_offer: Option<Box<SetOnce<Assignment>>>,
    pub(crate) client: Client,
    pub(crate) taken_at: Instant,
    /// Set if the lease has been given back, and is now to be made good.
    pub(crate) retry: Option<Retry>,
    /// How many tries under the lease have run out of time.
    pub(crate) overruns: u32,
}

/// Why a job that was given back is tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retry {
    /// Another machine has proved it. So the job is sound, and its bond is lost without a proof.
    ProvedElsewhere,
    /// Another machine may yet prove it, too late for a try after that.
    LastChance,
}

impl Terms {
    pub(crate) fn new(assignment: Assignment, client: Client) -> Self {
        let taken_at = Instant::now();
        Self { assignment, later_offer: None, client, taken_at, retry: None, overruns: 0 }
    }

    /// For jobs that begin before their offer.
    pub(crate) fn on_notice(notice: Assignment, client: Client) -> Self {
        Self { later_offer: Some(Box::default()), ..Self::new(notice, client) }
    }

    pub(crate) fn assignment(&self) -> &Assignment {
        self.later_offer.as_ref().and_then(|offer| offer.get()).unwrap_or(&self.assignment)
    }

    pub(crate) fn began_on_notice(&self) -> bool {
        self.later_offer.is_some()
    }

    pub(crate) fn is_notice(&self) -> bool {
        self.later_offer.as_ref().is_some_and(|offer| !offer.initialized())
    }

    /// Whether `other` asks for the same proofs, from the same inputs.
    pub(crate) fn is_for(&self, other: &Assignment) -> bool {
        let own = &self.assignment;
        let [own_jobs, its_jobs] = [own, other].map(|it| it.span.as_ref().map(|span| &span.jobs));
        let inputs = |it: &Assignment| (it.input_digest, it.input_bytes);
        (&own.task, inputs(own), own_jobs) == (&other.task, inputs(other), its_jobs)
    }

    /// Goes on under the `offer` that its notice foretold.
    pub(crate) fn take_offer(&self, offer: Assignment) {
        assert!(self.is_for(&offer), "a proof of another task would be slashed as a forgery");
        _ = self.later_offer.as_ref().expect("it began on a notice").set(offer);
    }

    /// Waits until it is more than a notice.
    pub(crate) async fn until_offered(&self) {
        if let Some(offer) = &self.later_offer {
            offer.wait().await;
        }
    }

    /// How long ago the daemon took the span up.
    pub(crate) fn age(&self) -> Duration {
        self.taken_at.elapsed()
    }
}
