//! Replicas that have applied the same entries hold the same market, however they came by it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppice_consensus::LogIndex;
use coppice_market::Market;
use coppice_proof::Digest;

/// Markets that differ once stay different, so most need not be hashed.
const EVERY: u64 = 8;

#[derive(Default)]
pub(crate) struct Agreement {
    /// The first node that was seen at each entry, and its market there.
    first: BTreeMap<LogIndex, (usize, Digest)>,
    /// Where each node was last compared.
    compared: BTreeMap<usize, LogIndex>,
}

impl Agreement {
    pub(crate) fn inspect(
        &mut self,
        node: usize,
        market: &Market,
        applied: LogIndex,
    ) -> Result<()> {
        if !applied.0.is_multiple_of(EVERY) || self.compared.insert(node, applied) == Some(applied)
        {
            return Ok(());
        }
        let digest = Digest::of(&postcard::to_stdvec(market)?);
        let (other, theirs) = *self.first.entry(applied).or_insert((node, digest));
        ensure!(digest == theirs, "nodes {other} and {node} differ after entry {applied}");
        Ok(())
    }
}
