//! Raft's messages, sent over the transport.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::election::{SeenVotes, Truce};
use super::{LogId, Snapshot, SnapshotData, Snapshots, Types, Vote, transfer, weigh};
use crate::fork::Lineage;
use crate::gate::Report;
use crate::member::Seat;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::terms::Terms;
use crate::peers::wire::{Appended, LONG_PING_BYTES, Peers, Request};
use crate::{Lane, Member, NodeId, Status};

/// Appends in flight to one follower. When all are taken, the next carries everything that has
/// piled up meanwhile, so a slow link or disk costs latency but never builds a backlog.
const APPEND_WINDOW: usize = 40;
/// The least average time between two appends to one follower. Each costs a call, a sync and several
/// wake-ups, and carries all the entries and the commit point that came meanwhile. With the window,
/// this keeps a round trip of 200 ms full.
const APPEND_SPACING: Duration = Duration::from_millis(5);
const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
/// What an append may take beyond that for each byte, while its line is not silent: 4 kB a second.
const TIME_PER_BYTE: Duration = Duration::from_micros(250);
/// Appends that have failed this far apart, with none between that passed, did not fail by one accident.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// A voter answers once its disk has synced. Nothing waits for this call, and Raft counts a late vote
/// until its next election, so this only bounds the calls that are open.
const VOTE_TIMEOUT: Duration = Duration::from_secs(30);
/// A follower campaigns after 900 ms of silence at the earliest. This leaves two round trips.
const RESEND_AFTER: Duration = Duration::from_millis(600);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The probes fill the time from [`RESEND_AFTER`] to [`CONTROL_TIMEOUT`].
const PROBES: u32 = 8;

type Sent<T> = Result<T, RPCError<Types>>;

/// To Raft, every refusal is a peer that cannot be reached for now.
fn sent<T>(answer: Answer<T>) -> Sent<T> {
    answer.map_err(|refusal| Unreachable::new(&refusal).into())
}

#[derive(Clone)]
pub(super) struct Network {
    pub(super) peers: Peers,
    pub(super) terms: Arc<Terms>,
    pub(super) truce: Truce,
    pub(super) seen_votes: Arc<Mutex<SeenVotes>>,
    pub(super) lineage: Arc<Mutex<Lineage>>,
    pub(super) status: watch::Receiver<Status>,
    pub(super) snapshots: Snapshots,
    /// Those who left the last append to them unanswered.
    pub(super) silent: Arc<Mutex<BTreeSet<NodeId>>>,
    /// Those whom long messages have failed to reach since they last took entries.
    pub(super) failures: Arc<Mutex<BTreeMap<NodeId, Failure>>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    /// It may be one accident.
    Since(Instant),
    /// The follower gets no heartbeat until it has answered a long ping.
    Stuck,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, id: NodeId, seat: &String) -> Link {
        let committed = self.peers.log.watermark().applied().max(self.lineage.lock().last());
        let to = Member::new(id, Seat::read(seat).contact);
        Link { to, committed, is_thin: false.into(), network: self.clone() }
    }
}

pub(super) struct Link {
    to: Member,
    /// What this node had applied when the link was made, in this run or before. What it applies
    /// later may be from its successor's log, and would commit the wrong entries of this one.
    committed: Option<LogId>,
    /// Whether an append was overdue, and none has been on time since. They then go one at a time,
    /// for they would overtake each other by more than the follower waits.
    is_thin: AtomicBool,
    network: Network,
}

impl Link {
    async fn ask<T: DeserializeOwned>(&self, request: Request, patience: Duration) -> Sent<T> {
        sent(self.network.peers.ask(&self.to, &request, patience).await)
    }

    /// The same, and notes a peer that is silent. One that refuses is still in earshot.
    async fn ask_as_leader<T: DeserializeOwned>(
        &self,
        request: Request,
        patience: Duration,
    ) -> Sent<T> {
        let answer = self.network.peers.ask(&self.to, &request, patience).await;
        let (id, now, is_log) = (self.to.id, Instant::now(), request.lane() == Lane::Log);
        let has_entries =
            matches!(&request, Request::Append { append, .. } if !append.entries.is_empty());
        if matches!(answer, Err(Refusal::Unreachable)) {
            self.network.silent.lock().insert(id);
            if is_log {
                let mut failures = self.network.failures.lock();
                let failure = failures.entry(id).or_insert(Failure::Since(now));
                if matches!(*failure, Failure::Since(first) if now - first >= STUCK_AFTER) {
                    *failure = Failure::Stuck;
                }
            }
        } else if has_entries && answer.is_ok() {
            self.network.failures.lock().remove(&id);
        }
        sent(answer)
    }

    async fn canvass(&self, request: Request, patience: Duration) -> Sent<VoteResponse<Types>> {
        let response: VoteResponse<Types> = self.ask(request, patience).await?;
        sent(self.network.terms.check(self.to.id, response.vote.leader_id)).map(|()| response)
    }

    /// A leader that can send but not hear must fall silent, or nobody would replace it. So once an
    /// append has failed, a probe must be answered before the next, for a probe delays no election.
    /// While too few answer to make a majority, it is silent to those few too: their votes are needed.
    async fn check_in_earshot(&self) -> Sent<()> {
        if self.network.silent.lock().contains(&self.to.id) {
            self.ask::<Report>(Request::Probe, CONTROL_TIMEOUT).await?;
            self.check_long_packets_pass().await?;
            self.network.silent.lock().remove(&self.to.id);
        }
        let (status, silent) = (self.network.status.borrow(), self.network.silent.lock());
        let in_earshot = status.voters.keys().filter(|voter| !silent.contains(voter)).count();
        let is_outnumbered = status.is_settled && 2 * in_earshot <= status.voters.len();
        sent(if is_outnumbered { Err(Refusal::NotLeader) } else { Ok(()) })
    }

    /// Heartbeats and probes are short, and may pass where no entry does. So a follower whose entries are
    /// stuck is in earshot only once it has answered a long ping.
    async fn check_long_packets_pass(&self) -> Sent<()> {
        let (failures, id) = (&self.network.failures, self.to.id);
        if failures.lock().get(&id) != Some(&Failure::Stuck) {
            return Ok(());
        }
        if !self.answers_long_ping().await {
            return sent(Err(Refusal::Unreachable));
        }
        failures.lock().remove(&id);
        Ok(())
    }

    /// The ping queues behind no entries, and has the time that it takes on the thinnest line, so a line
    /// that is only slow passes.
    async fn answers_long_ping(&self) -> bool {
        let (peers, ping) = (&self.network.peers, Request::long_ping());
        let patience = CONTROL_TIMEOUT + TIME_PER_BYTE * LONG_PING_BYTES as u32;
        let answer = peers.ask_in::<()>(Lane::Control, &self.to, &ping, patience).await;
        !matches!(answer, Err(Refusal::Unreachable))
    }

    /// A follower that waits for a snapshot is sent no appends that could fail, and a piece may rightly take
    /// minutes. So its path is tried before the pieces fill it.
    async fn try_path_for_snapshot(&self) {
        if !self.answers_long_ping().await {
            self.network.failures.lock().insert(self.to.id, Failure::Stuck);
            self.network.silent.lock().insert(self.to.id);
        }
    }

    /// A learner gets a leader's own entries only once the first of them is committed.
    ///
    /// Otherwise a newcomer could be left alone with the latest log. It could not campaign, and would
    /// refuse the vote that a voter with an earlier leader's joint membership needs.
    fn check_voters_are_ahead(&self, append: &AppendEntriesRequest<Types>) -> Sent<()> {
        let is_own = |entry: LogId| entry.leader_id == append.vote.leader_id;
        let is_early = append.entries.last().is_some_and(|last| is_own(last.log_id))
            && !append.leader_commit.is_some_and(is_own)
            && !self.network.status.borrow().voters.contains_key(&self.to.id);
        sent(if is_early { Err(Refusal::Electing) } else { Ok(()) })
    }

    /// Gives the peer this node's incarnations, and takes in the peer's.
    ///
    /// After a new membership is sent, so that the leader knows what a majority of the old voters
    /// did by the time it is committed. And before, so that whoever holds the next knows it too.
    async fn share_incarnations(&self) -> Sent<()> {
        let (peers, peer) = (&self.network.peers, self.to.id);
        let report: Report =
            self.ask_as_leader(Request::Attest(peers.log.incarnations()), APPEND_TIMEOUT).await?;
        let heard = peers.hear(peer, self.network.terms.is_voter(peer), &report.incarnations);
        heard.map_err(|error| Unreachable::new(&error).into())
    }

    /// A lost heartbeat's timeout outlasts the follower's, and a lost append holds up all that follow it.
    /// So one that is overdue is sent again, once a probe has shown that the follower can be heard. The
    /// first call stays open, since the follower's disk may only be slow.
    async fn send_twice_if_overdue(
        &self,
        append: AppendEntriesRequest<Types>,
        pipelined: bool,
        patience: Duration,
    ) -> Sent<Appended> {
        let send =
            || self.ask_as_leader(Request::Append { append: append.clone(), pipelined }, patience);
        let resend = async {
            sleep(RESEND_AFTER).await;
            let probe = |number| {
                let ask = |()| self.ask::<Report>(Request::Probe, CONTROL_TIMEOUT);
                sleep(PROBE_INTERVAL * number).then(ask).boxed()
            };
            futures::future::select_ok((0..PROBES).map(probe)).await?;
            send().await
        };
        tokio::select! {
            biased;
            answer = send() => answer,
            Ok(answer) = resend => Ok(answer),
        }
    }

    /// Runs beside a call, and keeps the log once that is overdue. Returns if it is let go even so.
    async fn keep_log_after(&self, entry: Option<LogId>) {
        sleep(APPEND_TIMEOUT).await;
        self.network.snapshots.reprieve().keep_after(entry).await;
    }

    /// An overdue append is given up once the log that follows it is, for Raft drops none meanwhile.
    async fn carry(&self, append: AppendEntriesRequest<Types>, pipelined: bool) -> Sent<Appended> {
        if !self.network.peers.transport.notices_silence() {
            return self.send_twice_if_overdue(append, pipelined, APPEND_TIMEOUT).await;
        }
        let (previous, weight) =
            (append.prev_log_id, append.entries.iter().map(weigh).sum::<usize>());
        let request = Request::Append { append, pipelined };
        let (began, patience) = (Instant::now(), APPEND_TIMEOUT + TIME_PER_BYTE * weight as u32);
        let answer = tokio::select! {
            biased;
            answer = self.ask_as_leader(request, patience) => answer,
            () = self.keep_log_after(previous) => sent(Err(Refusal::Unreachable)),
        };
        let is_overdue = began.elapsed() > APPEND_TIMEOUT;
        if is_overdue || answer.is_ok() {
            self.is_thin.store(is_overdue, Ordering::Relaxed);
        }
        answer
    }

    async fn append(
        &self,
        mut append: AppendEntriesRequest<Types>,
        pipelined: bool,
    ) -> Sent<AppendResult<Types>> {
        self.check_voters_are_ahead(&append)?;
        self.check_in_earshot().await?;
        let has_membership =
            append.entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_)));
        if has_membership {
            // Raft forgets the commit point in a restart, and the follower needs it: see `configuration`.
            append.leader_commit = append.leader_commit.max(self.committed);
            self.share_incarnations().await?;
        }
        let answer = if append.entries.is_empty() && !pipelined {
            self.send_twice_if_overdue(append, false, CONTROL_TIMEOUT).await?
        } else {
            self.carry(append, pipelined).await?
        };
        if has_membership {
            self.share_incarnations().await?;
        }
        Ok(match answer {
            Appended::Through(last) => Ok(last),
            Appended::HigherVote(vote) => {
                let vote = sent(self.network.terms.check_deposal(self.to.id, vote))?;
                Err(AppendError::HigherVote(vote))
            }
            Appended::Conflict { at, hint } => {
                Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) })
            }
        })
    }
}

/// Raft makes each append only when it is asked for, so a pause merges appends. After a lull two go
/// without a pause: an entry, and the news of its commit.
fn paced<T>(appends: impl Stream<Item = T> + Unpin) -> impl Stream<Item = T> {
    futures::stream::unfold(
        (appends, Instant::now()),
        move |(mut appends, booked_until)| async move {
            if booked_until > Instant::now() + APPEND_SPACING {
                sleep_until(booked_until - APPEND_SPACING).await;
            }
            let append = appends.next().await?;
            Some((append, (appends, booked_until.max(Instant::now()) + APPEND_SPACING)))
        },
    )
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        append: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        self.append(append, false).await
    }

    /// Answers come back in the order of their requests, and end with the first failure, or when
    /// the line is no longer thin.
    fn stream_append<'s, S>(
        &'s mut self,
        appends: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let link = &*self;
        let answers =
            paced(appends).enumerate().map(|(place, append)| link.append(append, place > 0));
        let was_thin = link.is_thin.load(Ordering::Relaxed);
        let answers = Some(answers.buffered(if was_thin { 1 } else { APPEND_WINDOW }).boxed());
        let until_failure = futures::stream::unfold(answers, move |answers| async move {
            let mut answers = answers?;
            let answer = answers.next().await?;
            let has_widened = was_thin && !link.is_thin.load(Ordering::Relaxed);
            let rest = (matches!(answer, Ok(Ok(_))) && !has_widened).then_some(answers);
            Some((answer, rest))
        });
        futures::future::ready(Ok(until_failure.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        ballot: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        let applied = self.network.lineage.lock().clone();
        let seen = self.network.seen_votes.lock().before(ballot.vote.leader_id, self.to.id);
        self.canvass(Request::Vote { ballot, seen, applied }, VOTE_TIMEOUT).await
    }

    async fn pre_vote(
        &mut self,
        ballot: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        sent(self.network.truce.check_patience())?;
        // Others give way to a node that asks, so it asks only if it would stand.
        sent(self.network.truce.check_standing())?;
        let applied = self.network.lineage.lock().clone();
        let response = self.canvass(Request::PreVote(ballot, applied), CONTROL_TIMEOUT).await?;
        self.network.seen_votes.lock().note(self.to.id, response.vote.leader_id);
        sent(self.network.truce.check_standing())?;
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        hand_over: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        self.ask(Request::HandOver(hand_over), CONTROL_TIMEOUT).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = async {
            self.share_incarnations().await.map_err(|error| Unreachable::new(&error))?;
            let saved = snapshot.read(&meta).await.map_err(|error| Unreachable::new(&error))?;
            self.try_path_for_snapshot().await;
            let keep_log = self.keep_log_after(meta.last_log_id);
            let installed = tokio::select! {
                biased;
                installed = transfer::send(&self.network.peers, &self.to, vote, saved) => installed,
                never = keep_log.then(|()| std::future::pending()) => never,
            };
            let installed = installed.and_then(|mut response| {
                if response.vote.leader_id > vote.leader_id {
                    response.vote = self.network.terms.check_deposal(self.to.id, response.vote)?;
                }
                Ok(response)
            });
            Ok(installed.map_err(|refusal| Unreachable::new(&refusal))?)
        };
        tokio::select! {
            biased;
            closed = cancelled => Err(closed.into()),
            installed = send => installed,
        }
    }
}
