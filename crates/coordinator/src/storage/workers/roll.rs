//! The *roll*: the workers that may have blobs of this coordinator's, and where each was last.
//!
//! Where each blob is, is known only in memory. The roll is saved beside the trust anchor, so a coordinator
//! that restarts, or loses its data directory, still knows whom it has yet to hear from. A worker is put on
//! it before any copy there counts. Only its drain or its revocation takes it off.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_proof::MachineName;
use coppice_worker::{Worker, WorkerStatus};
use parking_lot::Mutex;

use super::Workers;
use crate::machine::AnchorStore;

#[derive(Default)]
pub(crate) struct Roll {
    names: Mutex<BTreeMap<MachineName, String>>,
    /// Held during a save, with whether the last one failed.
    saving: tokio::sync::Mutex<bool>,
    store: Option<Arc<dyn AnchorStore>>,
}

impl Roll {
    pub(crate) fn kept_in(store: Arc<dyn AnchorStore>) -> Roll {
        Roll { names: store.workers().into(), saving: Default::default(), store: Some(store) }
    }

    /// Lists a `worker`, or takes it off. A save that fails stops no work, and the next call tries it again.
    pub(super) async fn set(&self, worker: &dyn Worker, is_listed: bool) {
        let WorkerStatus { name, address, .. } = worker.status();
        match is_listed {
            true => self.names.lock().insert(name, address.unwrap_or_default()),
            false => self.names.lock().remove(&name),
        };
        self.save().await;
    }

    async fn save(&self) {
        let Some(store) = &self.store else { return };
        let mut has_failed = self.saving.lock().await;
        let names = self.names.lock().clone();
        if names != store.workers() {
            let saved = store.save_workers(&names).await;
            if let (Err(error), false) = (&saved, *has_failed) {
                tracing::warn!(%error, "could not save the list of workers beside the trust anchor");
            }
            *has_failed = saved.is_err();
        }
    }
}

impl Workers {
    /// Stops waiting for a worker whose credential has been revoked.
    pub async fn give_up_on(&self, name: MachineName) {
        self.roll.names.lock().remove(&name);
        self.roll.save().await;
    }

    /// The workers on the roll that have no link, with their addresses.
    pub(crate) fn absent(&self) -> BTreeMap<MachineName, String> {
        let mut roll = self.roll.names.lock().clone();
        roll.retain(|name, _| self.named(Some(*name)).is_none());
        roll
    }

    /// Whether a blob that this coordinator lacks may be on a worker that is away, hangs or cannot read.
    pub(in crate::storage) fn may_get_blobs_back(&self) -> bool {
        !self.absent().is_empty() || self.has_hung_disk() || !self.state.lock().unread.is_empty()
    }
}
