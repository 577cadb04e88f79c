//! The [`Report`] of what a disk holds at boot.

use openraft::EntryPayload;
use std::io;

use super::{Report, Roster};
use crate::member::Boot;
use crate::raft::{Log, SnapshotMeta, StoredMembership};

impl Report {
    pub(crate) fn of_disk(
        boot: Boot,
        log: &Log,
        snapshot: Option<SnapshotMeta>,
    ) -> io::Result<Self> {
        const READ_WEIGHT: usize = 1 << 20;
        let summary = log.summary()?;
        let SnapshotMeta { last_log_id, mut last_membership } = snapshot.unwrap_or_default();
        let mut before = last_membership.clone();
        let mut next = last_log_id.map_or(0, |last| last.index + 1);
        while let entries = log.read(next, u64::MAX, READ_WEIGHT)?
            && !entries.is_empty()
        {
            for entry in entries {
                next = entry.log_id.index + 1;
                if let EntryPayload::Membership(members) = entry.payload {
                    let membership = StoredMembership::new(Some(entry.log_id), members);
                    before = std::mem::replace(&mut last_membership, membership);
                }
            }
        }
        Ok(Self {
            boot,
            vote: summary.vote.map(|vote| vote.leader_id),
            last: summary.last.max(last_log_id),
            roster: Roster::of(&last_membership, &before),
            is_roster_synced: true,
            leading: false,
            has_lost_data: false,
            incarnations: log.incarnations(),
            is_attester: false,
        })
    }
}
