//! How well quotes foretold finality.

use serde::Serialize;

use super::Latency;
use crate::history::story::BatchStory;

/// A batch keeps to its quote if it takes at most this many times the quoted time.
const TOLERANCE: f64 = 1.2;

/// Quoted against true seal-to-final, over the final batches that were quoted a time.
/// All zero if there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct QuoteAccuracy {
    /// How many batches those are.
    pub batches: u64,
    /// The share that was final within 1.2 times its quoted time.
    pub kept: f64,
    /// The median of quoted over true time.
    pub quoted_over_true: f64,
}

impl QuoteAccuracy {
    pub(super) fn of<'a>(batches: impl Iterator<Item = &'a BatchStory>) -> Self {
        let ratio = |batch: &BatchStory| {
            let quoted = batch.accepted.as_ref()?.1.quoted?;
            Some(quoted.div_duration_f64(batch.seal_to_final()?))
        };
        let ratios = Vec::from_iter(batches.filter_map(ratio));
        let kept = ratios.iter().filter(|&ratio| ratio * TOLERANCE >= 1.0).count();
        Self {
            batches: ratios.len() as u64,
            kept: kept as f64 / ratios.len().max(1) as f64,
            quoted_over_true: Latency::of(ratios).p50,
        }
    }
}
