//! Keeping the trust [`Anchor`] current, so that no removed key is heard.
//!
//! **Renewal.** A node saves a new anchor as soon as its own log shows a change complete.
//!
//! **Confirmation.** A node may have missed a change, so while it is out of service it asks the
//! members for their anchors. An era is confirmed when a majority of its other members
//! know of no later one. A change is known to a majority of the era before it, so one of
//! those who answer would have shown it. The boot gate starts only under a confirmed era.
//!
//! The answers also name the newcomers, with the consents that let them in. One of them may be
//! the leader, and only the leader can bring this node up to date.
//!
//! Consents show that a change was agreed, and not that it was completed, so a learner could make an
//! anchor of them. A later era therefore takes a voter's word. A newcomer's will do only for a node
//! that is *stranded*: too few of the members that it knows answer, and it cannot serve without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::{Gate, Transport};
use coppice_market::{Member, Membership, Quorum};
use coppice_proof::Address;
use coppice_protocol::{Anchor, codec};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{GLANCE, Steward};
use crate::peers::{Confirmation, Topic, node_id};

/// How long an answer is waited for, and the pause between rounds once an era is confirmed.
pub(super) const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between rounds while the boot gate waits for them.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a node does without its members before it is stranded. It is time for a slow answer.
const STRANDED_AFTER: Duration = Duration::from_secs(2);

/// What a coordinator says when it is asked who the members are.
#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    /// The eras of its saved anchor.
    pub(super) anchored: Membership,
    /// Its market's, which may be behind the anchor or have a change under way.
    pub(super) latest: Membership,
}

pub(super) type Standings = BTreeMap<Address, Option<Standing>>;

impl Steward {
    pub(crate) fn answer_standing(&self) -> Bytes {
        let (anchored, latest) = (self.anchor.saved().membership(), self.replica.membership());
        codec::encode(&Standing { anchored, latest })
    }

    pub(super) async fn ask_standing(&self, member: &Member) -> Option<Standing> {
        self.peers.introduce(member);
        self.ask_standing_of(member.address).await
    }

    async fn ask_standing_of(&self, peer: Address) -> Option<Standing> {
        self.peers.ask(peer, self.peers.message(Topic::Standing, &()), ASKING_INTERVAL).await
    }

    /// Saves each era once consensus has dropped those who left. Until then a boot gate may need
    /// their answers.
    pub(super) async fn renew_anchor(self: Arc<Self>) {
        let mut status = self.log.status();
        loop {
            let _ = timeout(GLANCE, status.changed()).await;
            let (saved, membership) = (self.anchor.saved(), self.replica.membership());
            let is_dropped = |renewed: &Anchor| {
                let status = status.borrow();
                status.is_settled
                    && !renewed.removed().iter().any(|it| status.includes(node_id(*it)))
            };
            if !saved.covers(&membership)
                && let Some(renewed) = saved.advanced_to(&membership).filter(is_dropped)
            {
                if renewed.covers(&saved.membership()) {
                    self.peers.trust(&renewed);
                } else {
                    tracing::warn!("the members have overruled a change that this log has lost");
                    self.peers.trust_anew(&renewed);
                }
                match self.anchor.save(&renewed).await {
                    Ok(()) => tracing::info!(
                        change = renewed.present().serial,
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

    /// Confirms the anchor again and again, for as long as this node is out of service.
    pub(super) async fn confirm_anchor(self: Arc<Self>) {
        loop {
            self.replica.until_in_service_is(false).await;
            let ask = async {
                let mut backed_at = Instant::now();
                loop {
                    let is_confirmed = self.confirm_once(&mut backed_at).await;
                    sleep(if is_confirmed { ASKING_INTERVAL } else { RETRY_PAUSE }).await;
                }
            };
            tokio::select! {
                biased;
                () = self.replica.until_in_service_is(true) => {}
                () = ask => {}
            }
            self.peers.expect(&[], BTreeSet::new());
            self.peers.set_confirmation(Confirmation::ByOthers);
        }
    }

    /// Says whether the others have confirmed an era. `backed_at` is when enough members last did.
    async fn confirm_once(&self, backed_at: &mut Instant) -> bool {
        let saved = self.anchor.saved();
        let (mut eras, standings) = self.survey_members().await;
        // The survey's eras all continue the anchor as it was when it began.
        if self.anchor.saved().present() != saved.present() {
            return false;
        }
        let tally = |era: &Anchor| tally(era, self.replica.own, &standings);
        let is_waiting = matches!(self.log.status().borrow().gate, Gate::WaitingFor(_));
        let is_enough = |era| match tally(era) {
            Confirmation::ByOthers => true,
            Confirmation::WithSelf(_) => !is_waiting,
            Confirmation::Lacks(_) => false,
        };
        let attested = self.attested(&saved, &eras, &standings);
        if attested.iter().any(is_enough) {
            *backed_at = Instant::now();
        }
        if backed_at.elapsed() < STRANDED_AFTER {
            eras = attested;
        }
        let confirmed = eras.iter().rfind(|era| !matches!(tally(era), Confirmation::Lacks(_)));
        let era = confirmed.unwrap_or(&eras[0]);
        self.peers.trust(era);
        let agreed = standings.iter().filter_map(|(peer, it)| Some((*peer, &it.as_ref()?.latest)));
        let agreed: BTreeMap<_, _> = agreed.filter(|it| era.advanced_to(it.1).is_some()).collect();
        let enrolled: Vec<_> = agreed.values().flat_map(|it| it.enrolled()).cloned().collect();
        self.peers.expect(&enrolled, voters(era, &agreed));
        let confirmation = tally(confirmed.or(eras.last()).unwrap_or(era));
        let is_confirmed = confirmation == Confirmation::ByOthers;
        self.peers.set_confirmation(confirmation);
        is_confirmed
    }

    /// Those of `eras` that are in this node's `saved` anchor, or in a voter's.
    fn attested(&self, saved: &Anchor, eras: &[Anchor], standings: &Standings) -> Vec<Anchor> {
        let logged = self.log.status().borrow().voters.clone();
        let has_vote = |id| logged.contains_key(&id) || self.peers.is_voter(id);
        let voters = standings.iter().filter(|(peer, _)| has_vote(node_id(**peer)));
        let shown = voters.filter_map(|(_, it)| saved.advanced_to(&it.as_ref()?.anchored));
        let shown: Vec<_> = shown.chain([saved.clone()]).collect();
        let is_shown = |era: &&Anchor| shown.iter().any(|it| it.present() == era.present());
        eras.iter().filter(is_shown).cloned().collect()
    }

    /// This node's anchor and every continuation of it that a peer holds, oldest first, and the
    /// answers of all their members. One may be a change that was agreed and then given up.
    pub(super) async fn survey_members(&self) -> (Vec<Anchor>, Standings) {
        let (saved, mut standings) = (self.anchor.saved(), Standings::new());
        // The market names a newcomer before the log does.
        let market = self.replica.membership();
        let named = market.transition.iter().flat_map(|it| &it.agreement.proposal.members);
        let mut peers = self.peers.acquaintances();
        for member in named.filter(|it| !saved.removed().contains(&it.address)) {
            if peers.insert(member.address) {
                self.peers.introduce(member);
            }
        }
        self.ask_new(peers, &mut standings).await;
        let anchored = standings.values().flatten().map(|standing| &standing.anchored);
        let later = anchored.filter_map(|anchored| saved.advanced_to(anchored));
        let mut eras: Vec<_> = [saved.clone()].into_iter().chain(later).collect();
        eras.sort_by_key(|era| era.present().serial);
        eras.dedup_by(|one, other| one.present() == other.present());

        let newcomers = eras[1..].iter().flat_map(|era| &era.present().members);
        let newcomers = newcomers.filter(|member| !standings.contains_key(&member.address));
        let newcomers = newcomers.inspect(|member| self.peers.introduce(member));
        self.ask_new(newcomers.map(|member| member.address).collect(), &mut standings).await;
        (eras, standings)
    }

    async fn ask_new(&self, peers: BTreeSet<Address>, standings: &mut Standings) {
        let others = peers.into_iter().filter(|peer| *peer != self.replica.own);
        let asks = others.map(async |peer| (peer, self.ask_standing_of(peer).await));
        standings.extend(join_all(asks).await);
    }
}

/// Who has a vote by the markets of the others. Consents do not show how far a change has come, so
/// that takes the word of a member of `era`, or of a majority of those who were proposed.
fn voters(era: &Anchor, markets: &BTreeMap<Address, &Membership>) -> BTreeSet<Address> {
    let says = |witness, voter: &Address| {
        markets.get(&witness).is_some_and(|market| market.quorum().members().contains(voter))
    };
    let witnessed = markets.iter().flat_map(|(&peer, market)| {
        let proposed = Quorum::of([market.latest().addresses()]);
        market.quorum().members().into_iter().filter(move |voter| {
            era.present().includes(peer) || proposed.is_met(|witness| says(witness, voter))
        })
    });
    witnessed.collect()
}

fn tally(era: &Anchor, own: Address, standings: &Standings) -> Confirmation {
    let knows_no_later = |member: &Address| match standings.get(member) {
        Some(Some(standing)) => era.covers(&standing.anchored),
        _ => false,
    };
    let members = era.present().addresses();
    let others = members.iter().copied().filter(|member| *member != own);
    let (witnesses, missing): (Vec<_>, Vec<_>) = others.partition(knows_no_later);
    let missing: BTreeSet<_> = missing.into_iter().map(node_id).collect();
    if witnesses.len() > missing.len() || missing.is_empty() {
        Confirmation::ByOthers
    } else if 2 * (members.len() - missing.len()) > members.len() {
        Confirmation::WithSelf(missing)
    } else {
        Confirmation::Lacks(missing)
    }
}
