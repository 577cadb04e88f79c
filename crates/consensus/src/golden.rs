//! Nodes of two releases exchange these messages during an upgrade, so their bytes never change.

use coppice_golden::values;
use openraft::raft::{SnapshotResponse, TransferLeaderResponse, VoteResponse};
use serde::{Serialize, de::DeserializeOwned};

use crate::gate::{IncarnationPair, Mark, Report, Run};
use crate::peers::codec::{decode, encode};
use crate::peers::refusal::Answer;
use crate::peers::wire::{Appended, Request};
use crate::raft::{LogId, Types};

fn check<T: Serialize + DeserializeOwned>(name: &str) {
    for sample in coppice_golden::samples(name) {
        assert_eq!(encode(&decode::<T>(&sample).expect(name)), sample, "{name}");
    }
}

#[test]
fn the_messages_of_the_first_release_are_unchanged() {
    check::<Request>("raft-request");
    check::<(Request, IncarnationPair)>("raft-stamped-request");
    check::<Answer<()>>("raft-empty-answer");
    check::<Answer<Appended>>("raft-appended");
    check::<Answer<LogId>>("raft-log-id");
    check::<Answer<TransferLeaderResponse<Types>>>("raft-hand-over");
    check::<Answer<SnapshotResponse<Types>>>("raft-snapshot-response");
    check::<Answer<VoteResponse<Types>>>("raft-vote-response");
    check::<Answer<Report>>("gate-report");
    assert_eq!(Run::statement(258), [0, 0, 1, 2]);
}

#[test]
fn the_watermarks_of_the_first_release_are_unchanged() {
    assert!(values::<Mark>("watermark").iter().any(|mark| mark.synced.log.is_some()));
}
