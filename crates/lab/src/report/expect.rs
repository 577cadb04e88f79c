//! Holds a report against the scenario's `[expect]`.

use serde::Serialize;

use super::Report;
use crate::scenario::Expect;

/// A limit that the run missed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Unmet {
    /// Its key in `[expect]`.
    pub key: &'static str,
    /// What the scenario allows.
    pub limit: f64,
    /// What the run gave.
    pub got: f64,
}

pub(super) fn unmet(expect: &Expect, report: &Report) -> Vec<Unmet> {
    let at_least = |key, limit: Option<f64>, got| {
        limit.filter(|&limit| got < limit).map(|limit| Unmet { key, limit, got })
    };
    let at_most = |key, limit: Option<f64>, got| {
        limit.filter(|&limit| got > limit).map(|limit| Unmet { key, limit, got })
    };
    let count = |limit: Option<u64>| limit.map(|limit| limit as f64);
    let service = &report.service;
    let limits = [
        at_least("on_time", expect.on_time, service.on_time),
        at_least("on_time_worst", expect.on_time_worst, report.on_time_worst),
        at_most("refused", count(expect.refused), service.refused as f64),
        at_most("stretch_p99", expect.stretch_p99, report.stretch_p99),
        at_most("extra_work", expect.extra_work, report.extra_work),
        at_least("late_at_least", count(expect.late_at_least), service.late as f64),
        at_least("refused_at_least", count(expect.refused_at_least), service.refused as f64),
    ];
    limits.into_iter().flatten().collect()
}
