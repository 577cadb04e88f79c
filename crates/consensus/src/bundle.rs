//! A bundle of commands, which is one entry of the log, and the bundles that are in flight.

use bytes::Bytes;
use derive_more::Display;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::oneshot;

use crate::member::Boot;
use crate::{NodeId, bundler};

/// The largest command that the log takes.
pub const MAX_COMMAND_BYTES: usize = 1 << 20;
/// What a command is reckoned to cost beyond its bytes, so that tiny ones are bounded too.
pub(crate) const COMMAND_OVERHEAD: usize = 64;
/// The heaviest bundle that the bundler can make: all but full, and then the largest command.
pub(crate) const MAX_BUNDLE_WEIGHT: usize =
    bundler::FULL_WEIGHT + MAX_COMMAND_BYTES + COMMAND_OVERHEAD;

pub(crate) fn weigh(command: &Bytes) -> usize {
    command.len() + COMMAND_OVERHEAD
}

/// The contents of one log entry.
#[derive(Clone, Debug, Display, Serialize, Deserialize)]
#[display("{} commands from node {}", commands.len(), id.origin)]
pub(crate) struct Bundle {
    pub(crate) id: BundleId,
    pub(crate) commands: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BundleId {
    pub(crate) origin: NodeId,
    boot: Boot,
    number: u64,
}

impl Bundle {
    pub(crate) fn weight(&self) -> usize {
        self.commands.iter().map(weigh).sum()
    }
}

/// The numbers of this run's bundles.
#[derive(Default)]
pub(crate) struct Numbering {
    sent: AtomicU64,
    /// The highest that has come back through the log.
    applied: AtomicU64,
}

impl Numbering {
    pub(crate) fn next(&self, origin: NodeId, boot: Boot) -> BundleId {
        BundleId { origin, boot, number: self.sent.fetch_add(1, Ordering::Relaxed) + 1 }
    }

    pub(crate) fn note_applied(&self, id: BundleId) {
        self.applied.fetch_max(id.number, Ordering::Relaxed);
    }

    /// Whether a later bundle than this one has come back.
    pub(crate) fn has_passed(&self, id: BundleId) -> bool {
        self.applied.load(Ordering::Relaxed) > id.number
    }
}

/// What the log held under a bundle's id, and what came of it.
pub(crate) struct Applied<R> {
    pub(crate) commands: Vec<Bytes>,
    pub(crate) responses: Vec<R>,
}

/// This replica's bundles in flight, each waiting to be applied.
pub(crate) struct Awaited<R>(Mutex<BTreeMap<BundleId, oneshot::Sender<Applied<R>>>>);

impl<R> Awaited<R> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    pub(crate) fn expect(&self, id: BundleId) -> oneshot::Receiver<Applied<R>> {
        let (resolve, applied) = oneshot::channel();
        self.0.lock().insert(id, resolve);
        applied
    }

    pub(crate) fn forget(&self, id: BundleId) {
        self.0.lock().remove(&id);
    }

    /// Who waits for a bundle, if it is ours and has not been applied before.
    pub(crate) fn take(&self, id: BundleId) -> Option<oneshot::Sender<Applied<R>>> {
        self.0.lock().remove(&id)
    }
}
