//! One batch from its registration to its final proof, with a forgery and a wiped node on the way.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_coordinator::storage::Link;
use coppice_market::*;
use coppice_proof::*;
use coppice_protocol::*;
use coppice_testbed::{FUNDS, eventually};
use futures::{StreamExt, stream};
use prost::Message;
use tokio::time::sleep;

use super::{Cluster, NOON};

/// What the clients sent and got back.
#[derive(Default)]
pub(crate) struct Story {
    /// A message of nearly every kind in the schema.
    pub(crate) messages: Vec<Vec<u8>>,
    pub(crate) requests: Vec<SignedRequest>,
    pub(crate) data: Bytes,
    /// The valid proofs, with the root last.
    pub(crate) proofs: Vec<Proof>,
    pub(crate) final_proof: Bytes,
    pub(super) slash: Option<SlashReport>,
    pub(super) applied: u64,
    pub(super) head: Link,
}

pub(super) fn batch() -> BatchId {
    BatchId::new("kestrel".parse().expect("a valid name"), Sequence(0))
}

/// A garbled peer may cost a client a retry, but no more.
async fn answer<T>(call: impl AsyncFn() -> Result<T, ApiError>) -> T {
    let attempt = async || match call().await {
        Err(error) if error.retryable => None,
        answer => Some(answer.expect("an honest request is not refused")),
    };
    eventually("an answer", attempt).await
}

impl Story {
    pub(super) async fn play(cluster: &mut Cluster) -> Story {
        let (mut story, node) = (Story::default(), cluster.nodes[0].clone());
        story.submit(&node).await;

        let forger = story.hire(&node, "forger").await;
        let forged = story.take_a_job(&node, &forger).await.expect("a leaf is waiting").lease;
        story.announce(&node, &forger, 2, 0).await;
        story.deliver(&node, &forger, forged, "trust me".into()).await;

        let prover = story.hire(&node, "prover").await;
        let hello = story.sign(&node, &prover, Hello::default());
        let mut notices =
            answer(async || node.work.open(hello.clone(), stream::pending()).await).await;
        while let Some(Assignment { lease, task, .. }) = story.take_a_job(&node, &prover).await {
            let bytes = StandIn::new(cluster.genesis.stand_in).solve(&task, &|| false);
            let bytes = bytes.expect("nothing cancels it");
            story.deliver(&node, &prover, lease, bytes.clone()).await;
            story.proofs.push(Proof { task, bytes });
            let notices = notices.next().await.and_then(Result::ok).unwrap_or_default();
            let replies = [Ok(Receipt::NotNeeded), Err(ApiError::busy("it is a story"))];
            let replies = replies.map(|answer| Reply { number: 1, answer }).into();
            story.note::<proto::WorkUpdate>(WorkUpdate { notices, replies, ..Default::default() });
        }
        story.read_back(&node, forged).await;

        let wiped = cluster.wipe_last().await;
        sleep(Duration::from_secs(3)).await;
        _ = wiped.reads.ledger(LedgerQuery::default()).await;
        _ = wiped.reads.slash(forged).await;
        _ = wiped.reads.final_proof(batch()).await;
        (story.applied, story.head) = (node.status().applied, node.history_head());
        story
    }

    async fn submit(&mut self, node: &Arc<Node>) {
        let operator = Key::from_seed(b"operator");
        let work = Work(60_000);
        let settings = StandInSettings { proof_bytes: 400, ..StandInSettings::new(work, work) };
        let registration = Registration {
            name: batch().rollup,
            profile: settings.profile(Depth::new(1).expect("a valid depth")),
            start: State(Digest::ZERO),
            window: Span::seconds(36_000),
            backlog_limit: 1,
            thrifty: false,
        };
        self.open_account(node, &operator, Instruction::Register(registration)).await;

        let transactions = Transactions::new(["alice pays bob", "bob pays carol"]);
        self.data = transactions.expect("a batch").bytes().clone();
        let submission = Submission {
            batch: batch(),
            data: Blob::of(&self.data),
            sealed_at: NOON,
            rewind: None,
            start: None,
            tree: None,
            max_fee: None,
            label: None,
        };
        let request = self.sign(node, &operator, submission);
        let chunks = || stream::iter([Ok(self.data.clone())]);
        let receipt =
            answer(async || node.writes.submit_batch(request.clone(), chunks()).await).await;
        self.note::<proto::Receipt>(receipt);
        self.note::<proto::BatchPiece>(BatchPiece::Request(request));
    }

    async fn open_account(&mut self, node: &Node, key: &Key, instruction: Instruction) {
        self.send(node, key, Order { nonce: 0, id: None, instruction: Instruction::Faucet }).await;
        self.send(node, key, Order { nonce: 1, id: None, instruction }).await;
    }

    async fn hire(&mut self, node: &Node, name: &str) -> Key {
        let prover = Key::from_seed(name.as_bytes());
        self.open_account(node, &prover, Instruction::Stake(FUNDS)).await;
        self.announce(node, &prover, 1, 1).await;
        prover
    }

    async fn announce(&mut self, node: &Node, prover: &Key, serial: u64, slots: u32) {
        let systems = node.genesis().systems().names().collect();
        self.send(node, prover, Announcement::new(serial, slots, systems)).await;
    }

    async fn take_a_job(&mut self, node: &Node, prover: &Key) -> Option<Assignment> {
        let view = answer(async || node.reads.prover(prover.address()).await).await;
        let offer = view.assignments.first()?.clone();
        self.send(node, prover, Claim::from(&offer)).await;
        self.note::<proto::Prover>(view);
        self.note::<proto::JobInputs>(
            answer(async || node.reads.inputs(offer.lease.job).await).await,
        );
        Some(offer)
    }

    async fn deliver(&mut self, node: &Node, prover: &Key, lease: LeaseId, proof: Bytes) {
        let request = self.sign(node, prover, Claim::from(lease).deliver(Blob::of(&proof)));
        let upload = ProofUpload { request, proof };
        self.note::<proto::Receipt>(
            answer(async || node.writes.deliver(upload.clone()).await).await,
        );
        self.note::<proto::ProofUpload>(upload);
    }

    async fn read_back(&mut self, node: &Arc<Node>, forged: LeaseId) {
        self.final_proof = answer(async || node.reads.final_proof(batch()).await).await;
        let slash = answer(async || node.reads.slash(forged).await).await;
        let query = WatchQuery { rollup: batch().rollup, cursor: 0 };
        let mut events = answer(async || node.reads.watch_rollup(query).await).await;
        self.note::<proto::RollupEvents>(events.next_page(async || ()).await.unwrap_or_default().0);
        let ledger = answer(async || node.reads.ledger(LedgerQuery::default()).await).await;
        self.note::<proto::LedgerPage>(ledger);
        self.note::<proto::Account>(
            answer(async || node.reads.account(slash.slash.prover).await).await,
        );
        self.note::<proto::BatchStatus>(answer(async || node.reads.batch(batch()).await).await);
        self.note::<proto::RollupPage>(answer(async || node.reads.rollups(None).await).await);
        self.note::<proto::MarketStatus>(answer(async || node.reads.market().await).await);
        self.note::<proto::NodeStatus>(node.status());
        self.note::<proto::Network>(node.genesis().clone());
        self.note::<proto::SlashReport>(slash.clone());
        self.slash = Some(slash);
    }

    async fn send(&mut self, node: &Node, key: &Key, action: impl Into<Action>) {
        let request = self.sign(node, key, action);
        answer(async || node.writes.send(request.clone()).await).await;
    }

    fn sign(&mut self, node: &Node, key: &Key, action: impl Into<Action>) -> SignedRequest {
        let request = SignedRequest::new(key, node.genesis().id(), key.address(), action);
        self.requests.push(request.clone());
        request
    }

    fn note<W: Message>(&mut self, value: impl Wire<W>) {
        self.messages.push(value.to_wire().encode_to_vec());
    }
}
