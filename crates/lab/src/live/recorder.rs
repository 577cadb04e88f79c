//! Where live clients write down what they see.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::history::{Fact, Observation};
use crate::live::Clock;

/// Stamps facts and holds them until they are taken, which its owner does several times a second.
/// Clones write to the same record.
#[derive(Clone, Debug)]
pub struct Recorder {
    /// The clock of the stamps.
    pub clock: Clock,
    record: Arc<Mutex<Vec<Observation>>>,
}

impl Recorder {
    /// An empty record.
    pub fn new(clock: Clock) -> Self {
        Self { clock, record: Arc::default() }
    }

    /// Writes `fact` down as happening now.
    pub fn record(&self, fact: Fact) {
        self.record.lock().push(Observation { at: self.clock.now(), fact });
    }

    /// Adds what another process has stamped.
    pub(crate) fn extend(&self, observations: Vec<Observation>) {
        self.record.lock().extend(observations);
    }

    /// Everything since the last call.
    pub fn take(&self) -> Vec<Observation> {
        std::mem::take(&mut self.record.lock())
    }
}
