//! Refusing a peer's snapshot that would undo what this node has applied.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{self as consensus, BoxError};
use coppice_protocol::GenesisFile;

use super::applier::decode_snapshot;
use crate::machine::Workers;
use crate::replica::{Mark, Replica};

pub(crate) struct SnapshotCheck {
    pub(crate) genesis: Arc<GenesisFile>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) workers: Workers,
}

#[async_trait]
impl consensus::SnapshotCheck for SnapshotCheck {
    async fn continues(&self, state: Bytes) -> Result<bool, BoxError> {
        let (applied, ours) = self.replica.look(|it| (self.replica.applied(), it.clone())).await;
        let (genesis, replica) = (self.genesis.clone(), self.replica.clone());
        let check = move || {
            let (index, _, theirs) = decode_snapshot(&state)?;
            genesis.check_membership(theirs.membership())?;
            let continues = index >= applied && theirs.could_follow(&ours);
            if continues {
                replica.trail.lock().doubt(Mark::State(index));
            }
            Ok(continues)
        };
        self.workers.run(check).await
    }
}
