//! The market and the config file keep a pace. People are told its inverse, as in the explorer.

/// `pace` is a prover's time over the reference prover's, and is known to a thousandth.
pub(super) fn speed(pace: f64) -> String {
    format!("{:.2} times as fast as the reference prover", 1.0 / pace.max(0.001))
}
