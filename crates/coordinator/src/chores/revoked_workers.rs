//! Every member remembers the workers that each other member has revoked.
//!
//! So a coordinator that is restored from a backup, or moved without its list, gets the names back.
//! It has stamped each name, so no peer can revoke a worker of another's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::Membership;
use coppice_proof::{Address, Digest, MachineName};
use coppice_protocol::codec;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::log::Identity;
use crate::peers::{Peers, Topic};
use crate::storage::Directory;

/// The most names that are kept for one other member.
const MAX_NAMES: usize = 1_024;
/// How long a peer is left alone while neither knows of any name. Names are told in every round, since a
/// peer that has been restored must have them again before the next machine is.
const REPEAT_AFTER: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(1);

/// A coordinator, the name of a worker that it has revoked, and its stamp on that name.
pub(crate) type Revocation = (Address, MachineName, Digest);
type StampedNames = BTreeSet<(MachineName, Digest)>;

pub(crate) struct RevokedWorkers {
    pub(crate) identity: Arc<Identity>,
    pub(crate) peers: Arc<Peers>,
    /// What the other members have revoked. It only grows.
    pub(crate) of_others: Mutex<BTreeSet<Revocation>>,
    /// What each peer last knew of this coordinator's names, and when.
    pub(crate) answers: Mutex<BTreeMap<Address, (StampedNames, Instant)>>,
}

impl RevokedWorkers {
    /// Tells the peers of this coordinator's `own` revoked names. Gives any more that they remember.
    pub(crate) async fn exchange(&self, own: &BTreeSet<MachineName>) -> BTreeSet<MachineName> {
        let told = StampedNames::from_iter(own.iter().map(|name| (*name, self.stamp(*name))));
        let mut due = self.peers.acquaintances();
        due.retain(|peer| {
            let answers = self.answers.lock();
            let is_due = |(known, at): &(StampedNames, Instant)| {
                !told.is_empty() || !known.is_empty() || at.elapsed() >= REPEAT_AFTER
            };
            answers.get(peer).is_none_or(is_due)
        });
        let (question, mut forgotten) =
            (self.peers.message(Topic::Revoked, &told), BTreeSet::new());
        for (peer, mut known) in self.peers.ask_each::<StampedNames>(due, question, PATIENCE).await
        {
            known.retain(|(name, stamp)| *stamp == self.stamp(*name));
            forgotten.extend(known.difference(&told).map(|(name, _)| *name));
            self.answers.lock().insert(peer, (known, Instant::now()));
        }
        forgotten
    }

    /// Whether a majority has answered since the start, and nobody knows of more than the `listed` names.
    pub(crate) fn is_complete(&self, listed: &BTreeSet<MachineName>, known: &Membership) -> bool {
        // A node with no data knows only the founders, but for its anchor.
        let eras = [known.present().addresses(), self.peers.trusted().present().addresses()];
        let (own, answers) = (self.identity.address(), self.answers.lock());
        let has_answered = |members: &BTreeSet<Address>| {
            let heard = members.iter().filter(|it| **it == own || answers.contains_key(it));
            // Nobody answers a newcomer, or remembers anything for it.
            !members.contains(&own) || 2 * heard.count() > members.len()
        };
        eras.iter().all(has_answered)
            && answers.values().flat_map(|(names, _)| names).all(|(name, _)| listed.contains(name))
    }

    /// Takes in the names that a `member` has revoked, and answers with all that it ever has. They may come
    /// from its operator while it is down, so that no announcement takes them out of the `directory`.
    pub(crate) fn answer(
        &self,
        member: Address,
        body: &[u8],
        directory: &Directory,
    ) -> Option<Bytes> {
        let (told, mut all): (StampedNames, _) = (codec::decode(body)?, self.of_others.lock());
        directory.delist(member, &told.iter().map(|(name, _)| *name).collect());
        let earlier = all.iter().filter(|it| it.0 == member).map(|&(_, name, stamp)| (name, stamp));
        let mut known = StampedNames::from_iter(earlier);
        let room = MAX_NAMES.saturating_sub(known.len());
        let news = Vec::from_iter(told.difference(&known).copied().take(room));
        all.extend(news.iter().map(|&(name, stamp)| (member, name, stamp)));
        known.extend(news);
        Some(codec::encode(&known))
    }

    fn stamp(&self, name: MachineName) -> Digest {
        self.identity.stamp(format!("revoked worker {name}").as_bytes())
    }
}
