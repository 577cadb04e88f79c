//! Keeping the trust [`Anchor`] current, so that no removed key is heard.
//!
//! **Renewal.** A node saves a new anchor as soon as its own log shows newcomers promoted, or a
//! change complete.
//!
//! **Confirmation.** A node may have missed a change, so while it is not ready it asks the
//! members for their anchors. An era is confirmed when a majority of its other members
//! know of no later one. A change is known to a majority of the era before it, so one of
//! those who answer would have shown it. The boot gate starts only under a confirmed era.
//! Once newcomers are promoted, a majority of the members to come will do as well. The old ones may
//! be needed no longer, and no removal is complete until a majority of the new have saved it.
//!
//! With proof of a later change, only the members of that change can confirm, and only after the node
//! has listened for rival [branches](super::branches).
//!
//! A later anchor carries its own proof, so the node trusts it at once. It names the newcomers. One
//! of them may be the leader, and only the leader can bring this node up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Member, Membership, Proposal};
use coppice_proof::Address;
use coppice_protocol::{Anchor, Promotion, codec};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{POLL_INTERVAL, Reconfigurer};
use crate::machine::Lane;
use crate::peers::{Confirmation, Topic, node_id};

/// How long an answer is waited for, and the pause between rounds once an era is confirmed.
pub(super) const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between rounds while the boot gate waits for them.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How many promotions an answer shows: the first that counts, the latest, and a forewarning.
const MOST_SHOWN: usize = 3;

/// What a coordinator says when it is asked who the members are.
#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    /// Its saved anchor.
    pub(super) anchored: Membership,
    /// Its market's, which may be behind the anchor or have a change under way.
    pub(super) latest: Membership,
}

pub(super) type Standings = BTreeMap<Address, Option<Standing>>;

impl Reconfigurer {
    /// The proofs that this node holds follow its standing, so nobody takes its old anchor for the latest.
    /// So does its forewarning, as a promotion that nobody has endorsed.
    pub(crate) fn answer_standing(&self) -> Bytes {
        // This is read before the anchor, whose renewal makes it lapse.
        let forewarning =
            self.forewarning().map(|proposal| Promotion { proposal, endorsements: Vec::new() });
        let (anchored, latest) = (self.anchor.saved().membership(), self.replica.membership());
        let standing = codec::encode(&Standing { anchored, latest });
        let proofs = self.promotions.lock();
        proofs.iter().chain(&forewarning).fold(standing, |all, it| codec::encode_after(&all, it))
    }

    pub(super) async fn ask_standing(&self, member: &Member) -> Option<Standing> {
        self.peers.introduce(member);
        self.ask_standing_of(member.address).await
    }

    pub(super) async fn ask_standing_of(&self, peer: Address) -> Option<Standing> {
        let question = self.peers.message(Topic::Standing, &());
        let call = self.peers.call(peer, Lane::Control, question);
        let answer = timeout(ASKING_INTERVAL, call).await.ok()?.ok()?;
        let (standing, mut rest): (Standing, _) = postcard::take_from_bytes(&answer).ok()?;
        let mut forewarning = None;
        for _ in 0..MOST_SHOWN {
            let Ok((shown, after)) = postcard::take_from_bytes::<Promotion>(rest) else { break };
            match shown.endorsements.is_empty() {
                true => forewarning = Some(shown.proposal),
                false => self.hear_promotion(shown),
            }
            rest = after;
        }
        // Every membership has the founders' era, and its methods rely on that.
        let has_eras = !standing.anchored.eras.is_empty() && !standing.latest.eras.is_empty();
        let is_lost = || !self.peers.is_fenced() && self.is_lost(&standing.anchored);
        let standing = (has_eras && !is_lost()).then_some(standing);
        standing.iter().for_each(|it| self.hear_chain(&it.anchored));
        let anchored_at = standing.as_ref().map_or(0, |it| it.anchored.latest().serial);
        self.peers.note_standing(peer, anchored_at, forewarning);
        standing
    }

    /// Saves each era once consensus has dropped those who left. Until then a boot gate may need
    /// their answers.
    pub(super) async fn renew_anchor(self: Arc<Self>) {
        let mut status = self.log.status();
        loop {
            let _ = timeout(POLL_INTERVAL, status.changed()).await;
            let (saved, membership) = (self.anchor.saved(), self.replica.membership());
            let is_dropped = |renewed: &Anchor| {
                let status = status.borrow();
                status.is_settled
                    && !renewed.removed().iter().any(|it| status.includes(node_id(*it)))
            };
            // Most glances find nothing new, and need check no signature.
            let is_promoted =
                membership.is_promoted() && saved.incoming() != Some(membership.latest());
            if (is_promoted || !saved.covers(&membership))
                && let Some(renewed) = saved.advanced_to(&membership)
                && renewed != saved
                && (saved.covers(&membership) || is_dropped(&renewed))
            {
                self.peers.trust(&renewed);
                match self.save_anchor(&renewed).await {
                    Ok(()) => tracing::info!(
                        change = renewed.present().serial,
                        promoted = renewed.incoming().map(|it| it.serial),
                        "renewed the trust anchor"
                    ),
                    Err(error) => {
                        tracing::error!(%error, "cannot save the trust anchor; trying again");
                        sleep(ASKING_INTERVAL).await;
                    }
                }
            }
        }
    }

    async fn save_anchor(&self, renewed: &Anchor) -> io::Result<()> {
        let _saving = self.saving_anchor.lock().await;
        match self.may_stamp(renewed) {
            true => self.anchor.save_stamped(renewed).await,
            false => self.anchor.save(renewed).await,
        }
    }

    /// Confirms the anchor again and again, for as long as this node is not ready. To be in service
    /// is not enough, since a removed key that leads this node can log its readings.
    pub(super) async fn confirm_anchor(self: Arc<Self>) {
        loop {
            self.replica.until_ready_is(false).await;
            let ask = async {
                loop {
                    let is_confirmed = self.confirm_once().await;
                    sleep(if is_confirmed { ASKING_INTERVAL } else { RETRY_PAUSE }).await;
                }
            };
            tokio::select! {
                biased;
                () = self.replica.until_ready_is(true) => {}
                () = ask => {}
            }
            *self.listening_since.lock() = None;
            self.peers.expect(&[], BTreeSet::new());
            self.peers.set_confirmation(Confirmation::ByOthers);
        }
    }

    /// Says whether the others have confirmed the trusted anchor.
    async fn confirm_once(&self) -> bool {
        let (anchor, standings) = self.survey_members().await;
        // Their answers count only for the proofs that they show, since they may never have been members.
        join_all(self.peers.unheard_newcomers().iter().map(|it| self.ask_standing(it))).await;
        self.listening_since.lock().get_or_insert_with(Instant::now);
        // The others' markets may be further on than any anchor.
        let (mut enrolled, mut voters) = (Vec::new(), BTreeSet::new());
        for Standing { latest, .. } in standings.values().flatten() {
            if let Some(proved) = anchor.advanced_to(latest) {
                enrolled.extend(latest.enrolled().cloned());
                voters.extend(proved.voters().map(|member| member.address));
            }
        }
        self.peers.expect(&enrolled, voters);
        let tally = |members: &Proposal| tally(&anchor, members, self.replica.own, &standings);
        let confirmation = match (tally(anchor.present()), anchor.incoming().map(tally)) {
            (Confirmation::Lacks(_), Some(incoming))
            | (_, Some(incoming @ Confirmation::ByOthers)) => incoming,
            (present, _) => present,
        };
        let confirmation = match self.change_after(&anchor).as_ref().map_or(confirmation, tally) {
            Confirmation::Lacks(missing) => Confirmation::Lacks(missing),
            _ if self.awaits_rival_branch() => Confirmation::Lacks(BTreeSet::new()),
            confirmation => confirmation,
        };
        let is_confirmed = confirmation == Confirmation::ByOthers || self.replica.is_in_service();
        self.peers.set_confirmation(if is_confirmed {
            Confirmation::ByOthers
        } else {
            confirmation
        });
        is_confirmed
    }

    /// The latest anchor that this node or a peer holds, and the answers of all its voters.
    pub(super) async fn survey_members(&self) -> (Anchor, Standings) {
        let mut standings = Standings::new();
        loop {
            let (anchor, mut peers) = (self.peers.trusted(), self.peers.acquaintances());
            peers.retain(|peer| !standings.contains_key(peer));
            // The members of a proved change may have been removed since, so they are asked last.
            if peers.is_empty()
                && let Some(change) = self.change_after(&anchor)
            {
                peers = change.addresses();
                peers.retain(|peer| *peer != self.replica.own && !standings.contains_key(peer));
            }
            if peers.is_empty() {
                return (anchor, standings);
            }
            let asks = peers.into_iter().map(async |peer| {
                let standing = self.ask_standing_of(peer).await;
                standing.iter().for_each(|it| self.follow_branch(peer, &it.anchored));
                (peer, standing)
            });
            standings.extend(join_all(asks).await);
        }
    }
}

/// Whether enough of `members` know of no era after those of `anchor`.
fn tally(anchor: &Anchor, members: &Proposal, own: Address, standings: &Standings) -> Confirmation {
    let knows_no_later = |member: &Address| match standings.get(member) {
        Some(Some(standing)) => anchor.covers(&standing.anchored),
        _ => false,
    };
    let members = members.addresses();
    let others = members.iter().copied().filter(|member| *member != own);
    let (attesters, missing): (Vec<_>, Vec<_>) = others.partition(knows_no_later);
    let missing: BTreeSet<_> = missing.into_iter().map(node_id).collect();
    if attesters.len() > missing.len() || missing.is_empty() {
        Confirmation::ByOthers
    } else if 2 * (members.len() - missing.len()) > members.len() {
        Confirmation::WithSelf(missing)
    } else {
        Confirmation::Lacks(missing)
    }
}
