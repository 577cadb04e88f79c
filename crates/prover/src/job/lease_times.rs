//! A lease's times, on one coordinator's word.

use coppice_client::Client;
use coppice_market::{LeaseId, LeaseTime};
use coppice_protocol::AttemptsQuery;

use crate::retry::until_answered;

/// An open lease's times, on the lease clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseTimes {
    /// The present lease time.
    pub now: LeaseTime,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// From when the job may be raced.
    pub due_at: LeaseTime,
    /// When it expires, once it has been claimed.
    pub expires_at: Option<LeaseTime>,
    /// Until when a proof saves the bond, if the network lets the lease be made good. It may fall.
    pub make_good_until: Option<LeaseTime>,
}

impl LeaseTimes {
    /// Gives nothing if the lease has ended.
    pub(crate) async fn of(lease: LeaseId, client: &Client) -> Option<LeaseTimes> {
        let query = AttemptsQuery { job: lease.job, from: lease.attempt };
        let page = until_answered(|| client.attempts(query)).await.ok()?;
        let open = page.open.iter().find(|open| open.lease == lease)?;
        Some(LeaseTimes {
            now: page.lease_time,
            offered_at: open.offered_at,
            due_at: open.due_at,
            expires_at: open.term.map(|term| term.expires_at),
            make_good_until: open.make_good_until,
        })
    }
}
