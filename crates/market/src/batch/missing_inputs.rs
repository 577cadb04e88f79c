//! A batch's record of the reports that a job's inputs cannot be had.

use std::collections::BTreeMap;

use coppice_proof::{Address, JobSpan};
use serde::{Deserialize, Serialize};

use super::Batch;
use crate::LeaseTime;

/// What the coordinators have reported of one job's inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MissingInputs {
    /// When each member last signed a report.
    pub reports: BTreeMap<Address, LeaseTime>,
    /// When a majority's latest unbroken run of reports began.
    pub since: Option<LeaseTime>,
    /// They may have been missing until this time. Each report of a majority moves it on.
    pub excused_until: LeaseTime,
}

impl Batch {
    /// Until when a majority may have been unable to get the inputs of some job in a span's row.
    pub(crate) fn inputs_missing_until(&self, span: JobSpan) -> LeaseTime {
        let missing = span.row(self.tree()).filter_map(|job| self.missing_inputs.get(&job));
        missing.map(|it| it.excused_until).max().unwrap_or_default()
    }
}
