//! Each member's share of the leader's backlog.
//!
//! Without it, one member could put so much into the leader's log that the others' proposals would
//! wait behind it for as long as a censor makes them wait.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::bundler::{FULL_WEIGHT, MAX_IN_FLIGHT};
use crate::{MAX_MESSAGE_BYTES, NodeId};

/// The weight of one member's entries that may be appended and not yet applied. It is twice what a
/// bundler has in flight, and 64 ms of a 1 Gbit/s link for each follower.
const QUOTA: usize = 2 * MAX_IN_FLIGHT * FULL_WEIGHT;
/// An entry weighs at least this, so one member has at most 128.
const LEAST_WEIGHT: usize = QUOTA / 128;

const _: () = assert!(MAX_MESSAGE_BYTES <= QUOTA);

#[derive(Default)]
pub(crate) struct Quotas(Mutex<BTreeMap<NodeId, Arc<Semaphore>>>);

impl Quotas {
    /// Waits until `member` may append an entry of this `weight`.
    pub(crate) async fn admit(&self, member: NodeId, weight: usize) -> OwnedSemaphorePermit {
        let new = || Arc::new(Semaphore::new(QUOTA));
        let quota = self.0.lock().entry(member).or_insert_with(new).clone();
        let admitted = quota.acquire_many_owned(weight.clamp(LEAST_WEIGHT, QUOTA) as u32);
        admitted.await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_member_that_has_used_its_quota_waits_and_holds_up_no_other() {
        let quotas = Quotas::default();
        let admit = |member, weight| quotas.admit(NodeId(member), weight).now_or_never();
        let mut flood = Vec::from_iter(std::iter::from_fn(|| admit(1, 0)));
        assert_eq!(flood.len(), 128);
        assert!(admit(2, QUOTA).is_some());
        flood.pop();
        assert!(admit(1, 0).is_some());
    }
}
