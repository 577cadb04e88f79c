//! Refusing a peer's snapshot that would undo what this node has applied, or name members of its own.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{self as consensus, BoxError, Configuration};
use coppice_protocol::{Anchor, GenesisFile};

use super::applier::{decode_snapshot, layout_of};
use super::configuration::is_agreed;
use crate::layout::LAYOUT;
use crate::machine::ThreadPool;
use crate::replica::{Replica, Snapshot};

pub(crate) struct SnapshotCheck {
    pub(crate) genesis: Arc<GenesisFile>,
    pub(crate) replica: Arc<Replica>,
    /// Gives the anchor that this node trusts.
    pub(crate) trusted: Box<dyn Fn() -> Anchor + Send + Sync>,
    pub(crate) pool: ThreadPool,
}

#[async_trait]
impl consensus::SnapshotCheck for SnapshotCheck {
    async fn continues(
        &self,
        state: Bytes,
        configuration: Configuration,
    ) -> Result<bool, BoxError> {
        if layout_of(&state) > Some(LAYOUT) {
            let _ = self.replica.switch.missed.set(());
        } else if layout_of(&state) < Some(LAYOUT) {
            self.replica.switch.pass_over(u64::MAX);
        }
        let (applied, ours) = self.replica.look(|it| (self.replica.applied(), it.clone())).await;
        self.replica.trail.lock().note_offer();
        let (genesis, anchor) = (self.genesis.clone(), (self.trusted)());
        let check = move || {
            let Snapshot { index, market: theirs, .. } = decode_snapshot(&state)?;
            genesis.check_membership(theirs.membership())?;
            if !is_agreed(&anchor, theirs.membership(), &configuration) {
                return Err("nobody has signed for its members".into());
            }
            Ok(index >= applied && theirs.could_follow(&ours))
        };
        self.pool.run(check).await
    }
}

impl consensus::MembershipCheck for SnapshotCheck {
    fn allows(&self, configuration: &Configuration) -> bool {
        is_agreed(&(self.trusted)(), &self.replica.membership(), configuration)
    }
}
