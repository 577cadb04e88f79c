//! A network grows only once enough of its members have saved the change.
//!
//! One that missed it would start the old era with restored machines, which may by then be
//! [a minority](Membership::outgrown). So newcomers do not become voters until enough members have the
//! promotion in their anchors. A joint change cannot be given up, so they do not even say that they
//! are ready for it unless that many members serve.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::Membership;
use coppice_proof::Digest;
use coppice_protocol::codec;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};

use super::Reconfigurer;
use super::anchor::ASKING_INTERVAL;
use crate::peers::Topic;

/// A member's word on its part in a change.
#[derive(Serialize, Deserialize)]
struct Testimony {
    is_in_service: bool,
    /// The change under way, once its promotion is in the saved anchor.
    saved: Option<Digest>,
}

impl Reconfigurer {
    fn testimony(&self) -> Testimony {
        let known = self.replica.membership();
        let saved = self.has_saved_promotion(&known).then(|| known.latest().digest());
        Testimony { is_in_service: self.replica.is_in_service(), saved }
    }

    pub(crate) fn answer_testimony(&self) -> Bytes {
        codec::encode(&self.testimony())
    }

    /// Whether enough members serve to save the change under way.
    pub(super) async fn are_enough_in_service(&self, known: &Membership) -> bool {
        self.do_enough_say(known, |it| it.is_in_service).await
    }

    /// Whether enough members have saved it.
    pub(super) async fn have_enough_saved(&self, known: &Membership) -> bool {
        let change = Some(known.latest().digest());
        self.do_enough_say(known, |it| it.saved == change).await
    }

    /// Most changes need no more than the majority that makes them, and then nobody is asked.
    async fn do_enough_say(&self, known: &Membership, says: impl Fn(Testimony) -> bool) -> bool {
        let ask = async |member| {
            let question = self.peers.message(Topic::Testimony, &());
            match member == self.replica.own {
                true => (member, Some(self.testimony())),
                false => (member, self.peers.ask(member, question, ASKING_INTERVAL).await),
            }
        };
        let mut answers: FuturesUnordered<_> =
            known.present().addresses().into_iter().map(ask).collect();
        let mut savers = BTreeSet::new();
        while known.outgrown(known.latest(), self.old_disks, &savers).is_some() {
            let Some((member, testimony)) = answers.next().await else { return false };
            savers.extend(testimony.is_some_and(&says).then_some(member));
        }
        true
    }
}
