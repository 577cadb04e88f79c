//! Why a daemon declines an offer.

use coppice_market::{Amount, Span};

/// Why an offer was left to lapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum DeclineReason {
    #[error("its bond of {bond}, with {bonded} bonded and {lost} lost, would pass max_at_risk")]
    TooMuchAtRisk { bond: Amount, bonded: Amount, lost: Amount },
    #[error("it would take this machine about {expected}, and the lease allows {allowed}")]
    TooSlow { expected: Span, allowed: Span },
    #[error("its proof would take about {expected} to send, too long for a lease of {allowed}")]
    TooLargeToSend { expected: Span, allowed: Span },
    #[error("this machine has run out of memory on that rollup's jobs of this size")]
    TooLittleMemory,
    #[error("it failed before it was claimed")]
    Failed,
    #[error("the daemon is leaving")]
    Leaving,
    #[error("this machine has failed jobs of this kind, at the risk of their bonds")]
    KeepsFailing,
    #[error("its jobs do not form a span, so its gateway has made it up")]
    Malformed,
}
