//! What a disk holds, for whoever begins a cluster again from a backup.

use std::io;

use bytes::Bytes;
use openraft::EntryPayload;

use super::{Disk, Entries};
use crate::member::Boot;
use crate::raft::{Entry, LogId};
use crate::{LogIndex, NodeId, Position};

impl Disk {
    /// The last entry of the log or its snapshot, unless the disk is empty.
    pub fn end(&self) -> Option<Position> {
        let snapshot = self.snapshot.as_ref().and_then(|it| it.meta.last_log_id);
        let LogId { leader_id, index } = self.log.summary().last.max(snapshot)?;
        Some(Position { term: leader_id.term, leader: leader_id.node_id, index })
    }

    /// Whether the log has dropped its first entries, so that an empty peer would be sent a snapshot.
    pub fn is_compacted(&self) -> bool {
        self.log.summary().purged.is_some()
    }

    /// The application's state in the latest snapshot.
    pub fn snapshot_state(&self) -> Option<&Bytes> {
        self.snapshot.as_ref().map(|snapshot| &snapshot.state)
    }

    /// Every command in the log.
    pub fn commands(&self) -> io::Result<Vec<Bytes>> {
        Ok(self.commands_by_entry()?.into_iter().flat_map(|(_, commands)| commands).collect())
    }

    /// The same, as a state machine would be given them.
    pub fn commands_by_entry(&self) -> io::Result<Vec<(LogIndex, Vec<Bytes>)>> {
        let mut commands = Vec::new();
        for entry in self.entries() {
            if let Entry { log_id, payload: EntryPayload::Normal(bundle) } = entry? {
                commands.push((LogIndex(log_id.index), bundle.commands));
            }
        }
        Ok(commands)
    }

    /// Whether `node` could be elected with this log: its last membership gives it a vote.
    pub fn has_voter(&self, node: NodeId) -> io::Result<bool> {
        let saved = self.snapshot.as_ref().map(|it| &it.meta.last_membership);
        let mut last = saved.map(|it| (*it.log_id(), it.membership().clone()));
        for entry in self.entries() {
            let Entry { log_id, payload } = entry?;
            if let EntryPayload::Membership(members) = payload
                && last.as_ref().is_none_or(|(made_by, _)| *made_by < Some(log_id))
            {
                last = Some((Some(log_id), members));
            }
        }
        Ok(last.is_some_and(|(_, members)| members.voter_ids().any(|it| it == node)))
    }

    fn entries(&self) -> Entries<'_> {
        let summary = self.log.summary();
        let [start, end] = [summary.purged, summary.last].map(|it| it.map_or(0, |it| it.index + 1));
        self.log.read(start..end)
    }

    /// Makes the next start learn a floor, as after a reboot. The `seed` must be a new one.
    pub async fn erase_watermark(&mut self, seed: u64) -> io::Result<()> {
        match &mut self.watermark {
            Some(watermark) => watermark.erase(Boot(seed)).await,
            None => Ok(()),
        }
    }
}
