//! Borrowing the others' rosters.
//!
//! A node that is behind may not know the member who now leads, and only that leader can bring it
//! up to date. So while it hears no leader it asks the members that it does know for their rosters,
//! and admits whom they name until its own is current again. Those whom it knows to have been
//! removed are neither asked nor admitted, since a stolen key is a common reason for a removal.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::{Members, NodeId};
use coppice_proof::Address;
use tokio::time::sleep;

use super::Steward;
use crate::peers::{Topic, node_id, read_contact};

const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// The most that one peer can add to a roster.
const MAX_MEMBERS: usize = 64;

impl Steward {
    /// Borrows the others' rosters for as long as this node is out of service.
    pub(super) async fn ask_for_rosters(self: Arc<Self>) {
        loop {
            self.replica.until_in_service_is(false).await;
            let ask = async {
                loop {
                    sleep(ASKING_INTERVAL).await;
                    self.peers.believe(self.gather_rosters().await);
                }
            };
            tokio::select! {
                biased;
                () = self.replica.until_in_service_is(true) => self.peers.believe(Members::new()),
                () = ask => {}
            }
        }
    }

    async fn gather_rosters(&self) -> Members {
        let question = self.peers.message(Topic::Roster, &());
        let is_sound = |(id, contact): &(NodeId, String)| {
            read_contact(contact).is_some_and(|(it, _)| node_id(it) == *id && !self.is_removed(it))
        };
        let peers = self.peers.acquaintances().into_iter().filter(|it| !self.is_removed(*it));
        let answers = self.peers.ask_each::<Members>(peers, question, ASKING_INTERVAL).await;
        let rosters = answers.into_iter().map(|(_, roster)| roster);
        rosters.filter(|roster| roster.len() <= MAX_MEMBERS).flatten().filter(is_sound).collect()
    }

    /// Whether consensus has dropped `peer` for good. After a restart the market may not know of
    /// that yet, but every log begins with the founders.
    fn is_removed(&self, peer: Address) -> bool {
        let was_member =
            self.replica.membership.lock().is_retired(peer) || self.genesis.is_founder(peer);
        was_member && !self.peers.is_in_own_roster(peer)
    }
}
