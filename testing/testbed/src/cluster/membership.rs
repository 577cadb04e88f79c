//! Changing a cluster's members, as its operators would.

use coppice_client::Signer;
use coppice_coordinator::NodeError;
use coppice_market::{Membership, Proposal};

use super::{Cluster, Port, Seat};
use crate::eventually;

impl Cluster {
    /// Makes a seat for a newcomer, who is given the trust anchor of a running node. It is not started.
    pub fn recruit(&mut self) -> usize {
        let mut seat = Seat::new(self.folder.path(), self.seats.len());
        let guide = self.seats.iter().rfind(|seat| seat.host.is_some()).expect("a running node");
        seat.config.snapshot_after_bytes = guide.config.snapshot_after_bytes;
        seat.config.watermark = guide.config.watermark;
        seat.config.has_no_predecessor = guide.config.has_no_predecessor;
        seat.config.retention = guide.config.retention;
        let anchor = |seat: &Seat| seat.config.data_dir.with_added_extension("anchor.toml");
        std::fs::copy(anchor(guide), anchor(&seat)).expect("a running node has an anchor");
        self.seats.push(seat);
        self.seats.len() - 1
    }

    /// Gives a node's card and config a new peer port, at which it listens from its next start.
    pub fn give_new_port(&mut self, node: usize) {
        let (seat, port) = (&mut self.seats[node], Port::reserve());
        seat.config.peer_listen = port.address();
        seat.ports.push(port);
    }

    /// Who the coordinators are.
    pub async fn membership(&self) -> Membership {
        self.client().membership().await.expect("the network answers")
    }

    /// The proposal that would make these nodes the members.
    pub async fn propose(&self, nodes: &[usize]) -> Proposal {
        self.membership()
            .await
            .propose(nodes.iter().map(|node| self.seats[*node].member()).collect())
    }

    /// Has a bare majority of the present members consent to `proposal`.
    pub async fn agree(&self, proposal: Proposal) {
        let present = self.membership().await.present().clone();
        let members = self.seats.iter().filter(|seat| present.includes(seat.key.address()));
        for seat in members.take(present.members.len() / 2 + 1) {
            let signer = Signer::new(self.client(), seat.key.clone());
            signer.consent(proposal.clone()).await.expect("the consent is taken");
        }
    }

    /// Waits until the change under way is complete, and every node that it removed has stopped.
    pub async fn changed(&mut self) {
        let complete = async || Some(self.membership().await).filter(|it| it.transition.is_none());
        let membership = eventually("the change of members", complete).await;
        for node in 0..self.seats.len() {
            let Seat { key, host, .. } = &self.seats[node];
            if host.is_some() && membership.is_retired(key.address()) {
                let reason = self.ended(node).await;
                assert!(matches!(reason, NodeError::Removed(_)), "node {node} failed: {reason}");
            }
        }
    }

    /// Makes these nodes the members.
    pub async fn change_to(&mut self, nodes: &[usize]) {
        self.agree(self.propose(nodes).await).await;
        self.changed().await;
    }

    /// Has the sole founder of a [released](super::Builder::released) network take in two newcomers. It may not move
    /// while it is alone, so a card that names a proxy gets the node's own URL by a second change.
    pub async fn grow_to_three(&mut self) {
        let (known, nodes) = (self.membership().await, [0, self.recruit(), self.recruit()]);
        let newcomers = nodes[1..].iter().map(|node| self.seats[*node].member());
        self.agree(known.propose(known.enrolled().cloned().chain(newcomers).collect())).await;
        nodes[1..].iter().for_each(|node| self.restart(*node));
        self.changed().await;
        self.change_to(&nodes).await;
        self.ready().await;
    }

    /// Waits until a node stops by itself, and says why it did.
    pub async fn ended(&mut self, node: usize) -> NodeError {
        let host = self.take_host(node);
        eventually(&format!("node {node} to stop"), async || host.has_ended().then_some(())).await;
        host.kill().expect_err("it was not asked to stop")
    }
}
