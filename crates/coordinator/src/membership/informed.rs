//! A network grows only once enough of its members have saved word of the change.
//!
//! One that missed it would start the old era with restored machines, which may by then be
//! [a minority](Membership::outgrown). So nobody says that it is ready for the joint stage until enough members
//! serve, and have saved a [forewarning](super::forewarning). The newcomers then become voters once those
//! members have the promotion in their anchors, or have fallen silent.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::Membership;
use coppice_proof::{Address, Digest};
use coppice_protocol::codec;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};

use super::Reconfigurer;
use super::anchor::ASKING_INTERVAL;
use super::readiness::ABSENT_AFTER;
use crate::peers::Topic;

/// A node's word on its part in a change.
#[derive(Serialize, Deserialize)]
struct Testimony {
    is_in_service: bool,
    /// The serial of the change for which it has all the data.
    ready_for: Option<u64>,
    /// The change of which it has saved a forewarning.
    forewarned_of: Option<Digest>,
    /// The change under way, once its promotion is in the saved anchor.
    saved: Option<Digest>,
}

impl Reconfigurer {
    fn testimony(&self) -> Testimony {
        let known = self.replica.membership();
        Testimony {
            is_in_service: self.replica.is_in_service(),
            forewarned_of: self.anchor.forewarning().map(|it| it.digest()),
            saved: self.has_saved_promotion(&known).then(|| known.latest().digest()),
            ready_for: *self.ready_for.lock(),
        }
    }

    pub(crate) fn answer_testimony(&self) -> Bytes {
        codec::encode(&self.testimony())
    }

    async fn testimony_of(&self, node: Address) -> Option<Testimony> {
        if node == self.replica.own {
            return Some(self.testimony());
        }
        self.peers.ask(node, self.peers.message(Topic::Testimony, &()), ASKING_INTERVAL).await
    }

    /// Whether enough members serve to save the change under way.
    pub(super) async fn are_enough_in_service(&self, known: &Membership) -> bool {
        self.do_enough_say(known, BTreeSet::new(), |it| it.is_in_service).await
    }

    /// Whether that change needs forewarnings, and waits for nothing else.
    pub(super) async fn is_about_to_grow(&self, known: &Membership) -> bool {
        let growth = known.latest();
        let newcomers = &growth.addresses() - &known.present().addresses();
        let is_ready = async |newcomer| {
            self.testimony_of(newcomer).await.is_some_and(|it| it.ready_for == Some(growth.serial))
        };
        known.outgrown(growth, self.shapes.old_disks, &BTreeSet::new()).is_some()
            && self.are_enough_in_service(known).await
            && !join_all(newcomers.into_iter().map(is_ready)).await.contains(&false)
    }

    /// Whether enough members have saved a forewarning of it.
    pub(super) async fn are_enough_forewarned(&self, known: &Membership) -> bool {
        let change = Some(known.latest().digest());
        self.do_enough_say(known, BTreeSet::new(), |it| it.forewarned_of == change).await
    }

    /// Whether enough members have saved its promotion. The forewarnings stand in for the absent.
    pub(super) async fn have_enough_saved(&self, known: &Membership) -> bool {
        let (change, mut absent) = (Some(known.latest().digest()), known.present().addresses());
        absent.retain(|member| self.replica.market().silence(*member) >= ABSENT_AFTER);
        self.do_enough_say(known, absent, |it| it.saved == change).await
    }

    /// The `savers` count whatever they say. Most changes need no more than the majority that makes
    /// them, and then nobody is asked.
    async fn do_enough_say(
        &self,
        known: &Membership,
        mut savers: BTreeSet<Address>,
        says: impl Fn(Testimony) -> bool,
    ) -> bool {
        let ask = async |member| (member, self.testimony_of(member).await);
        let mut answers: FuturesUnordered<_> =
            known.present().addresses().into_iter().map(ask).collect();
        while known.outgrown(known.latest(), self.shapes.old_disks, &savers).is_some() {
            let Some((member, testimony)) = answers.next().await else { return false };
            savers.extend(testimony.is_some_and(&says).then_some(member));
        }
        true
    }
}
