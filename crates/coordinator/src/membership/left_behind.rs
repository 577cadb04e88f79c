//! A member that was the only one, and has moved, stops the machine that it left behind.
//!
//! That machine has its watermark and its seal, and needs nobody's word to serve. The other members
//! have no cause to call it while its key answers at the new place. So the mover calls the old place
//! itself, more often than a start [listens](super::later_era::LISTENING).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{BootId, Member};
use coppice_proof::Address;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::Reconfigurer;
use super::introduction::TIMEOUT;
use crate::peers::Topic;

const INTERVAL: Duration = Duration::from_secs(1);

/// The mover's process, and the serial of its saved anchor.
type Call = (BootId, u64);

impl Reconfigurer {
    /// No attempt waits for an earlier one, so at most four are open for a place.
    pub(super) async fn call_places_left(self: Arc<Self>) {
        let ticks = stream::repeat(INTERVAL).then(sleep);
        let places = ticks.flat_map(|()| stream::iter(self.places_left())).boxed();
        places.for_each_concurrent(None, |place| self.call_place(place)).await;
    }

    async fn call_place(&self, place: String) {
        let call: Call = (self.identity.boot, self.anchor.saved().latest().serial);
        _ = timeout(TIMEOUT, self.peers.show_own_key_at(&place, Topic::Moved, &call)).await;
    }

    /// Where this node was as the only member, but for where its card says that it is.
    fn places_left(&self) -> BTreeSet<String> {
        let chain = self.anchor.saved().membership();
        let is_own = |card: &&Member| card.address == self.replica.own;
        let card = chain.latest().members.iter().find(is_own);
        let eras = chain.agreements().map(|it| &it.proposal.members);
        let alone = eras.filter(|members| members.len() == 1).flatten().filter(is_own);
        let left = alone.filter(|then| card.is_some_and(|now| now.peer != then.peer));
        left.map(|then| then.peer.clone()).collect()
    }

    /// An old place may still lead to the mover's own process. And after a move back, the caller is
    /// the one that was left behind.
    pub(super) fn hear_mover(&self, sender: Address, (boot, serial): Call) {
        let saved = self.anchor.saved();
        if sender == self.replica.own
            && boot != self.identity.boot
            && saved.latest().members.len() == 1
            && serial >= saved.latest().serial
        {
            self.replica.withdraw();
            _ = self.is_left_behind.set(());
        }
    }
}
