//! Histograms that share a name and their buckets.

use prometheus_client::metrics::family::{Family, MetricConstructor};
use prometheus_client::metrics::histogram::Histogram;

/// A histogram for each set of values that its `LABELS` have been given.
pub struct Histograms<const LABELS: usize> {
    labels: [&'static str; LABELS],
    pub(crate) family: Family<[(&'static str, &'static str); LABELS], Histogram, Buckets>,
}

#[derive(Clone, Debug)]
pub(crate) struct Buckets(&'static [f64]);

impl MetricConstructor<Histogram> for Buckets {
    fn new_metric(&self) -> Histogram {
        Histogram::new(self.0.iter().copied())
    }
}

impl<const LABELS: usize> Histograms<LABELS> {
    /// The `buckets` are upper bounds, in rising order.
    pub fn new(labels: [&'static str; LABELS], buckets: &'static [f64]) -> Self {
        Histograms { labels, family: Family::new_with_constructor(Buckets(buckets)) }
    }

    /// Counts a `sample` under these `values` of the labels.
    pub fn observe(&self, values: [&'static str; LABELS], sample: f64) {
        let labels = std::array::from_fn(|place| (self.labels[place], values[place]));
        self.family.get_or_create(&labels).observe(sample);
    }
}
