//! A proof's way to a worker at each of a majority of coordinators, and their receipts and votes.
//!
//! Only the last of a majority's receipts or votes changes anything, so each set is applied at once,
//! when the slowest would be. A check is not skipped if its lease ends meanwhile.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{
    Blob, Command, Delivery, LeaseId, Receipt, Refusal, Signed, Subject, Vote, Workload,
};
use coppice_proof::{Digest, ProofId};

use super::coordinators::signed;
use super::workers::{Service, WorkerId};
use super::{Happening, World};

/// A coordinator logs a receipt if its verdict is not ready in this time.
const RECEIPT_DELAY: Duration = Duration::from_millis(50);
/// How long it takes to notice that a copy is lost, and to turn to another coordinator.
pub(super) const UPLOAD_TIMEOUT: Duration = Duration::from_millis(500);

/// Where each copy of a blob is, and since when.
pub(super) type Copies = Vec<(WorkerId, Duration)>;

/// A proof that is on its way, or in the workers' queues.
pub(super) struct Upload {
    pub(super) prover: usize,
    pub(super) lease: LeaseId,
    task: Digest,
    is_valid: bool,
    copies: Copies,
}

impl Upload {
    pub(super) fn new(prover: usize, lease: LeaseId, task: Digest, is_valid: bool) -> Box<Self> {
        Box::new(Self { prover, lease, task, is_valid, copies: Vec::new() })
    }
}

impl World<'_> {
    fn majority(&self) -> usize {
        self.cluster.nodes.len() / 2 + 1
    }

    /// Adds the `copies` that are missing from a majority, once `wait` has passed. Returns when the
    /// last of those is served, and how long its coordinator's record then takes to commit.
    pub(super) fn send_copies(
        &mut self,
        copies: &mut Copies,
        bytes: u64,
        check: Duration,
        wait: Duration,
    ) -> (Service, Duration) {
        let (lot, serving) = (self.delays.lot(), self.cluster.serving.len());
        let (mut received, mut checked, mut slowest) = (self.now, self.now, 0);
        for turn in 0..serving {
            let node = self.cluster.serving[(lot + turn) % serving];
            if copies.len() == self.majority() || copies.iter().any(|(it, _)| it.node == node) {
                continue;
            }
            let worker = self.workers.pick(node, self.delays.lot());
            let service = self.workers.serve(worker, self.now, bytes, check);
            let way = wait + self.delays.hop();
            copies.push((worker, self.now));
            received = received.max(service.received + way);
            if service.checked + way >= checked {
                (checked, slowest) = (service.checked + way, node);
            }
        }
        (Service { received, checked }, self.ordering(slowest))
    }

    /// Forgets the `copies` that a fault has struck. Returns whether a majority is left.
    pub(super) fn keep_intact(&self, copies: &mut Copies) -> bool {
        copies.retain(|&(worker, since)| self.workers.is_intact_since(worker, since));
        copies.len() == self.majority()
    }

    pub(super) fn upload(&mut self, mut upload: Box<Upload>, wait: Duration) {
        let (bytes, check) = (self.proof_bytes(), self.scenario.work.check);
        let (Service { received, checked }, ordering) =
            self.send_copies(&mut upload.copies, bytes, check, wait);
        if checked > received + RECEIPT_DELAY {
            let receipts = Box::new(Upload { copies: upload.copies.clone(), ..*upload });
            self.agenda.add(received + RECEIPT_DELAY + ordering, Happening::Receipts(receipts));
        }
        self.agenda.add(checked + self.delays.sync() + ordering, Happening::Votes(upload));
    }

    pub(super) fn commit_receipts(&mut self, mut upload: Box<Upload>) {
        self.keep_intact(&mut upload.copies);
        let (lease, proof) = (upload.lease, self.delivery(&upload).request.proof);
        let nodes = upload.copies.iter().map(|(worker, _)| worker.node);
        // The votes will be refused too, and that is when the prover hears of it.
        self.vote(nodes, &Subject::Received { lease, proof }).ok();
    }

    pub(super) fn commit_votes(&mut self, mut upload: Box<Upload>) {
        let is_whole = self.keep_intact(&mut upload.copies);
        let Upload { prover, lease, task, .. } = *upload;
        let delivery = self.delivery(&upload);
        if !is_whole && self.market.delivery_progress(&delivery).is_some() {
            return self.upload(upload, UPLOAD_TIMEOUT);
        }
        let subject = if upload.is_valid {
            let (proof, id, seal) = (delivery.request.proof, ProofId(task), Bytes::new());
            Subject::Valid { lease, proof, task, id, seal }
        } else {
            Subject::Forged {
                delivery: Box::new(delivery.clone()),
                task,
                attestation: Bytes::new(),
            }
        };
        let nodes = upload.copies.iter().map(|(worker, _)| worker.node);
        let is_decided = matches!(self.vote(nodes, &subject), Ok(Receipt::Delivered(_)));
        self.upload_ended(prover, &delivery, is_decided);
    }

    pub(super) fn delivery(&self, upload: &Upload) -> Signed<Delivery> {
        let proof = Blob { digest: upload.task, size: self.proof_bytes() };
        let delivery = Delivery { lease: upload.lease, terms: None, proof };
        signed(self.provers[upload.prover].account, 0, delivery)
    }

    /// Commits each node's vote now, until one is refused or decides.
    pub(super) fn vote(
        &mut self,
        nodes: impl IntoIterator<Item = usize>,
        subject: &Subject,
    ) -> Result<Receipt, Refusal> {
        for node in nodes {
            let coordinator = self.cluster.nodes[node].address;
            let boot = self.market.coordinator(coordinator).and_then(|known| known.boot);
            let boot = boot.expect("every node has read its clock");
            let answer =
                self.apply(Command::Vote(Vote { coordinator, boot, subject: subject.clone() }));
            if answer != Ok(Receipt::Applied) {
                return answer;
            }
        }
        Ok(Receipt::Applied)
    }

    /// A coordinator's own CPU and disks are not modelled.
    pub(super) fn workload(&self) -> Workload {
        Workload::idle(self.market.lease_time())
    }
}
