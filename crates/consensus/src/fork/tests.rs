//! A peer with a high term offers a node every kind of message that would replace its history.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use openraft::EntryPayload;

use super::*;
use crate::bundle::Bundle;
use crate::peers::codec;
use crate::peers::wire::Piece;
use crate::peers::wire::Request;
use crate::raft::{Entry, LeaderId, SnapshotMeta};
use crate::*;

const OWN: LeaderId = LeaderId { term: 1, node_id: NodeId(1) };
const LIAR: LeaderId = LeaderId { term: 9, node_id: NodeId(2) };
const LEADING: Vote = Vote { leader_id: LIAR, committed: true };
/// The last entry that the node has committed.
const END: u64 = 5;

/// Stands in for the state machine, its check of snapshots and the transport.
struct Stub;

#[async_trait]
impl StateMachine for Stub {
    type Response = ();

    fn snapshot_check(&self) -> Option<Arc<dyn SnapshotCheck>> {
        Some(Arc::new(Stub))
    }

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<()>, BoxError> {
        Ok(entries.into_iter().flat_map(|entry| entry.commands).map(drop).collect())
    }

    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        Box::pin(pending())
    }

    async fn install(&mut self, _: LogIndex, _: Bytes) -> Result<(), BoxError> {
        Ok(())
    }
}

#[async_trait]
impl SnapshotCheck for Stub {
    async fn continues(&self, state: Bytes, _: crate::Configuration) -> Result<bool, BoxError> {
        if state == "garbage" { Err("unreadable".into()) } else { Ok(state == "later") }
    }
}

#[async_trait]
impl Transport for Stub {
    async fn call(&self, _: &Member, _: Lane, _: Bytes) -> io::Result<Bytes> {
        pending().await
    }
}

fn own() -> Members {
    Members::from([(OWN.node_id, String::new())])
}

async fn node() -> Replica<()> {
    let disk = SimulatedDisk::default();
    node_on(|| disk.open()).await
}

async fn node_on(open: impl Fn() -> Disk) -> Replica<()> {
    open().found(&own()).await.unwrap();
    let config = Config::new(OWN.node_id, own(), 0);
    let node = Replica::start(config, open(), Arc::new(Stub), Stub).await.unwrap();
    node.ready().await;
    while node.applied().0 < END {
        node.propose("paid".into()).await.unwrap();
    }
    assert_eq!((node.applied().0, node.status().borrow().term), (END, OWN.term));
    node
}

fn id(leader: LeaderId, index: u64) -> LogId {
    LogId::new(leader, index)
}

/// That of a log which leaves the node's after the entry at `shared`.
fn lineage(shared: u64, last: u64) -> Lineage {
    let mut lineage = Lineage::default();
    lineage.push(id(LeaderId { term: 0, node_id: NodeId(0) }, 0));
    (1..=last).for_each(|index| lineage.push(id(if index <= shared { OWN } else { LIAR }, index)));
    lineage
}

fn append(previous: LogId, entries: &[LogId], leader_commit: Option<LogId>) -> Vec<Request> {
    let entries = entries.iter().map(|&log_id| Entry { log_id, payload: EntryPayload::Blank });
    let (prev_log_id, entries) = (Some(previous), entries.collect());
    let append = AppendEntriesRequest { vote: LEADING, prev_log_id, entries, leader_commit };
    vec![Request::Append { append, pipelined: false }]
}

fn snapshot(lineage: Lineage, state: &'static str) -> Vec<Request> {
    let (vote, last_log_id, length) = (LEADING, lineage.last(), state.len() as u64);
    let piece = Piece { vote, snapshot: last_log_id, number: 0, bytes: state.into() };
    let meta = SnapshotMeta { last_log_id, ..Default::default() };
    vec![Request::SnapshotPiece(piece), Request::InstallSnapshot { vote, meta, lineage, length }]
}

fn ballot(last: LogId, applied: Lineage) -> Vec<Request> {
    let ballot = VoteRequest::new(Vote { leader_id: LIAR, committed: false }, Some(last));
    vec![
        Request::PreVote(ballot.clone(), applied.clone()),
        Request::Vote { ballot, seen: Some(OWN), applied },
    ]
}

/// The refusal of the last request, if it is refused.
async fn send(node: &Replica<()>, requests: Vec<Request>) -> Option<Refusal> {
    let mut refusal = None;
    for request in requests {
        let answer = node.handle(LIAR.node_id, codec::encode(&request)).await;
        refusal = codec::decode::<Answer<()>>(&answer).unwrap().err();
    }
    refusal
}

async fn assert_unharmed(node: &Replica<()>) {
    node.propose("paid".into()).await.unwrap();
    assert_eq!((node.applied().0, node.status().borrow().term), (END + 1, OWN.term));
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_fork_is_refused_and_reported_and_the_node_carries_on() {
    let forks = [
        ("truncates", append(id(OWN, 2), &[id(LIAR, 3), id(LIAR, 4)], None)),
        ("starts from another entry", append(id(LIAR, END), &[id(LIAR, END + 1)], None)),
        ("has the same id and other contents", append(id(OWN, 2), &[id(OWN, 3)], None)),
        ("moves the commit point back", append(id(OWN, 2), &[], Some(id(LIAR, 3)))),
        ("ends among committed entries", snapshot(lineage(2, 4), "later")),
        ("passes them by", snapshot(lineage(2, 100), "later")),
        ("has the right ids and undoes the state", snapshot(lineage(END, 100), "earlier")),
        ("has applied a longer fork", ballot(id(LIAR, 100), lineage(2, 100))),
        ("has applied a shorter fork", ballot(id(LIAR, 100), lineage(2, 3))),
        ("has written over committed entries", ballot(id(LIAR, 4), lineage(2, 2))),
    ];
    for (name, requests) in forks {
        let node = node().await;
        assert!(matches!(send(&node, requests).await, Some(Refusal::Fork)), "one that {name}");
        assert!(matches!(node.forks()[..], [Fork { peer: NodeId(2), .. }]), "one that {name}");
        assert_unharmed(&node).await;
    }
}

/// No snapshot covers these entries, and no leader has told the new process that they are committed.
#[tokio::test(start_paused = true)]
async fn a_restarted_process_still_refuses_a_fork_of_what_the_last_one_applied() {
    for requests in [
        append(id(OWN, 2), &[id(LIAR, 3), id(LIAR, 4)], None),
        snapshot(lineage(2, 100), "later"),
        snapshot(lineage(END, 3), "earlier"),
        ballot(id(LIAR, 100), lineage(2, 100)),
    ] {
        let (disk, memory) = (SimulatedDisk::default(), SimulatedMemory::default());
        let open = || disk.open_with_watermark(&memory);
        let mut node = node_on(open).await;
        for seed in 1..=2 {
            node.shutdown().await;
            let config = Config::new(OWN.node_id, own(), seed);
            let config = Config { election_timeout: Duration::from_mins(1), ..config };
            node = Replica::start(config, open(), Arc::new(Stub), Stub).await.unwrap();
            node.status().wait_for(|status| status.gate == Gate::Open).await.unwrap();
        }
        assert!(node.applied().0 < END, "it has not been elected again");
        assert!(matches!(send(&node, requests).await, Some(Refusal::Fork)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebooted_node_still_refuses_a_fork_of_what_it_had_applied() {
    refuses_forks_after_a_power_cut(async |_| tokio::time::sleep(Duration::from_millis(200)).await)
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_rebooted_node_refuses_a_fork_of_what_it_had_just_been_asked_to_remember() {
    refuses_forks_after_a_power_cut(async |node| node.remember(node.applied()).await.unwrap())
        .await;
}

async fn refuses_forks_after_a_power_cut(before_the_cut: impl AsyncFn(&Replica<()>)) {
    for requests in [
        append(id(OWN, END - 1), &[id(LIAR, END)], None),
        snapshot(lineage(2, 100), "later"),
        ballot(id(LIAR, 100), lineage(2, 100)),
    ] {
        let disk = SimulatedDisk::default();
        let node = node_on(|| disk.open()).await;
        before_the_cut(&node).await;
        disk.cut_power();
        drop(node);
        let config = Config::new(OWN.node_id, own(), 1);
        let config = Config { election_timeout: Duration::from_mins(1), ..config };
        let node = Replica::start(config, disk.open(), Arc::new(Stub), Stub).await.unwrap();
        node.status().wait_for(|status| status.gate == Gate::Open).await.unwrap();
        assert!(node.applied().0 < END, "it has not been elected again");
        assert!(matches!(send(&node, requests).await, Some(Refusal::Fork)));
    }
}

#[tokio::test(start_paused = true)]
async fn what_no_log_could_hold_is_refused_before_it_reaches_the_disk() {
    for requests in [
        append(id(OWN, END), &[id(LIAR, END + 2)], None),
        append(id(OWN, END), &[id(LIAR, END + 1), id(OWN, END + 2)], None),
        append(id(OWN, END), &[id(LIAR, END + 1)], Some(id(OWN, 1_000))),
        append(id(LIAR, u64::MAX), &[id(LIAR, 0)], None),
        snapshot(Lineage::default(), "later"),
        snapshot(lineage(END, 100), "garbage"),
    ] {
        let node = node().await;
        assert!(matches!(send(&node, requests).await, Some(Refusal::Malformed)));
        assert_unharmed(&node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_cannot_commit_another_log_than_the_one_that_it_has_sent() {
    let (node, other) = (node().await, id(OWN, 100));
    assert!(send(&node, append(id(OWN, END), &[id(LIAR, END + 1)], None)).await.is_none());
    let refusal = send(&node, append(other, &[], Some(other))).await;
    assert!(matches!(refusal, Some(Refusal::Malformed)));
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_could_not_be_sent_on_or_read_back_is_refused_by_leader_and_follower() {
    let bundle = |commands: Vec<Bytes>| {
        let (origin, boot, number) = (LIAR.node_id, 1, 1);
        Bundle { id: codec::decode(&codec::encode(&(origin, boot, number))).unwrap(), commands }
    };
    let carrying = |payload| {
        let mut requests = append(id(OWN, END), &[id(LIAR, END + 1)], None);
        let [Request::Append { append, .. }] = &mut requests[..] else { unreachable!() };
        append.entries[0].payload = payload;
        requests
    };
    let long = |megabytes: usize| vec![Bytes::from(vec![0xff; megabytes << 20])];
    let long_name = Members::from([(LIAR.node_id, "x".repeat(3 << 20))]);
    let mut heavy = vec![carrying(EntryPayload::Membership(long_name.into()))];
    for commands in [long(5), long(3), vec![Bytes::new(); 1 << 20]] {
        heavy.push(vec![Request::Propose(bundle(commands.clone()))]);
        heavy.push(carrying(EntryPayload::Normal(bundle(commands))));
    }
    for requests in heavy {
        let node = node().await;
        assert!(matches!(send(&node, requests).await, Some(Refusal::Malformed)));
        assert_unharmed(&node).await;
    }

    let all_but_full = Bytes::from(vec![0; crate::bundler::FULL_WEIGHT - 65]);
    let heaviest = bundle(vec![all_but_full, vec![0; MAX_COMMAND_BYTES].into()]);
    assert!(send(&node().await, carrying(EntryPayload::Normal(heaviest))).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn what_continues_the_committed_history_is_no_fork() {
    for requests in [
        append(id(OWN, END), &[id(LIAR, END + 1)], Some(id(OWN, 3))),
        snapshot(lineage(END, 100), "later"),
        snapshot(lineage(END, 3), "earlier"),
        ballot(id(LIAR, 100), lineage(END, 50)),
        ballot(id(OWN, 3), lineage(END, 2)),
    ] {
        let node = node().await;
        assert!(send(&node, requests).await.is_none());
        assert_eq!(node.forks(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn the_sender_of_a_fork_is_shut_out_for_a_while_and_the_report_ends_later() {
    let node = node().await;
    let sound = || ballot(id(LIAR, 100), lineage(END, 50));
    send(&node, append(id(OWN, 2), &[id(LIAR, 3)], None)).await;
    assert!(send(&node, sound()).await.is_some());
    assert!(send(&node, append(id(OWN, 2), &[], None)).await.is_some());
    tokio::time::sleep(Duration::from_mins(1)).await;
    assert!(send(&node, sound()).await.is_none() && node.forks().len() == 1);
    tokio::time::sleep(Duration::from_mins(10)).await;
    assert_eq!(node.forks(), []);
}
