//! A node that was given an old or empty disk passes its boot gate only with all that it had.
//!
//! A gate that opens too early does harm only if the right partition and election follow, which few
//! seeds have. This sees it at once. It also sees a watermark that has failed, though the peers' observations
//! would mostly make up for that.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppice_consensus::LogIndex;
use coppice_coordinator::Node;
use coppice_testbed::THIEF_TERM;

use crate::host::{Host, Memory};

#[derive(Default)]
pub(super) struct Gates {
    /// For each node, the last entry that it has both applied and synced, on any disk.
    held: BTreeMap<usize, LogIndex>,
}

impl Gates {
    pub(super) fn inspect(
        &mut self,
        Host { number, memory, disks, has_old_tmpfs, .. }: &Host,
        node: &Node,
    ) -> Result<()> {
        let has =
            |index| disks.log.synced_term(index).is_some() || disks.log.has_snapshot_of(index);
        if let Some(&held) = self.held.get(number)
            && *memory == Memory::Lost
            && node.is_past_gate()
            // Whether it may follow a thief is for `forks` to judge.
            && node.status().term != THIEF_TERM
        {
            ensure!(has(held), "node {number} is past its gate without entry {held}, which it had");
        }
        if let Some(&held) = self.held.get(number)
            && *memory == Memory::Lost
            && !has_old_tmpfs
            && node.is_disk_current()
        {
            ensure!(has(held), "node {number}'s watermark passes a disk without entry {held}");
        }
        let applied = node.inspect(|_, applied| applied);
        if applied > self.held.get(number).copied().unwrap_or_default() && has(applied) {
            self.held.insert(*number, applied);
        }
        Ok(())
    }
}
