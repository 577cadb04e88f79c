//! A coordinator's history store, with so low a local bound that most of a run's history moves there.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::disk::HistoryStore;
use coppice_testbed::Bucket;
use futures::FutureExt;
use rand::Rng;

use crate::plot::{Plot, pick};

/// What a call takes when all is well.
pub(crate) const LATENCY: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(crate) struct Store {
    pub(crate) bucket: Arc<Bucket>,
    /// No two buckets of a node have the same.
    place: usize,
    /// It has lost or altered an object behind the running node's back, which only the scrub or a
    /// reader finds, at no set time.
    pub(crate) has_rot: bool,
}

impl Store {
    /// Most nodes begin with one.
    pub(crate) fn first_of(node: usize, plot: &Plot) -> Option<Self> {
        let has_one = plot.seed.draws("history store", node as u64).random_ratio(5, 6);
        (plot.has_history_stores() && has_one).then(|| Self::at(usize::MAX))
    }

    /// An empty one.
    pub(crate) fn at(place: usize) -> Self {
        let bucket = Bucket::default();
        *bucket.latency.lock() = LATENCY;
        Self { bucket: bucket.into(), place, has_rot: false }
    }

    /// The store, as a node is given it.
    pub(crate) fn open(&self, node: usize, plot: &Plot) -> HistoryStore {
        HistoryStore {
            objects: self.bucket.clone(),
            place: self.place.to_string(),
            bucket: format!("{node}-{}", self.place),
            local_bytes: pick(&mut plot.seed.draws("local bound", 0), [64 << 10, 128 << 10]),
            key: plot.keys[node].clone(),
            network: plot.genesis.id(),
        }
    }

    /// Each object's name and bytes.
    pub(crate) fn objects(&self) -> Vec<(String, Bytes)> {
        let contents = self.bucket.contents().now_or_never().expect("it is in memory");
        contents.into_iter().map(|(path, bytes)| (path.into(), bytes)).collect()
    }

    pub(crate) fn set(&self, name: &str, bytes: Option<Bytes>) {
        self.bucket.set(&name.into(), bytes).now_or_never().expect("it is in memory");
    }
}
