//! A view of everything that the daemon sends and is told.

use std::time::Duration;

use coppice_market::{Assignment, FailureCause, LeaseId, LeaseOutcome, LeaseTime};

use crate::DeclineReason;

/// Watches a daemon's offers and leases.
pub trait Observer: Send + Sync {
    /// Called just before a request leaves, or just after news arrives. It must not block.
    fn observe(&self, lease: LeaseId, step: Step<'_>);
}

/// One step in the life of an offer or lease. A request is one step, however often it is resent.
#[derive(Clone, Copy, Debug)]
pub enum Step<'a> {
    /// An offer arrived.
    Offered(&'a Assignment),
    /// An offer arrived, and was left to lapse.
    Declined(DeclineReason),
    /// A lease turned up that is claimed, as by an earlier run of the daemon. It may have expired.
    Resumed(&'a Assignment),
    /// A job that was given back is tried again, since a proof can still save the bond.
    Retried(&'a Assignment),
    /// The claim is about to be sent.
    Claiming,
    /// The claim was granted.
    Leased {
        /// When the bond is forfeit.
        expires_at: LeaseTime,
    },
    /// The claim was refused, or no longer needed.
    ClaimRefused,
    /// The proof is about to be sent.
    Delivering,
    /// The proof of a merge is about to be sent on its notice. The offer may yet go to another machine.
    DeliveringAhead,
    /// The delivery was acknowledged.
    Delivered {
        /// What it did to the lease.
        outcome: LeaseOutcome,
        /// From the first sending to the acknowledgement.
        took: Duration,
    },
    /// The delivery was refused.
    DeliveryRefused,
    /// The report that the job cannot be proved is about to be sent.
    GivingBack(FailureCause),
    /// The market took the job back. Unless that was early, the bond waits for [`Step::Ended`].
    GivenBack,
    /// The report was refused, since the lease had expired or ended.
    GiveBackRefused,
    /// A receipt or a notice said how the lease ended. Only the first of them is reported.
    Ended(LeaseOutcome),
    /// The lease ended while the daemon was out of touch.
    Gone,
}
