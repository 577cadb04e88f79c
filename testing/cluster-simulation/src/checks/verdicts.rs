//! No coordinator takes a valid proof for a forgery, whatever happens to the worker that checks it.
//!
//! The market outvotes one false verdict, so no client would notice.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_lab::history::{Fact, Observation, Step};
use coppice_market::LeaseId;

/// Each lease for which a forgery was found, and a node that found it.
#[derive(Default)]
pub(super) struct Verdicts(BTreeMap<LeaseId, usize>);

impl Verdicts {
    pub(super) fn inspect(&mut self, number: usize, node: &Node) {
        self.0.extend(node.found_forgeries().iter().map(|it| (it.lease, number)));
    }

    pub(super) fn judge(&self, history: &[Observation]) -> Result<()> {
        for (accused, number) in &self.0 {
            let is_its_forgery = |it: &Observation| match it.fact {
                Fact::Lease {
                    lease,
                    step: Step::Delivering { valid } | Step::DeliveringAhead { valid },
                    ..
                } => lease == *accused && !valid,
                _ => false,
            };
            ensure!(
                history.iter().any(is_its_forgery),
                "node {number} took the valid proof of {accused} for a forgery"
            );
        }
        Ok(())
    }
}
