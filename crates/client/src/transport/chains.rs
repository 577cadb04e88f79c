//! Whose majority a client believes.
//!
//! Signatures do not show who the members are *now*. Those who were once a majority, such as a sole
//! founder, can say that they still are, or sign for successors of their own. So the client asks
//! every coordinator that it knows of for its chain of eras, and counts none out:
//!
//! - A chain outside the [`Fence`] counts for nothing.
//! - A chain that another continues is out of date, however many show it.
//! - If two chains part, nothing says which is true. An answer then needs half the members of each.
//! - A chain that a majority has confirmed is remembered, and counts as one more that is shown.
//! - From then on only its continuations are confirmed, and only answers that come from them count.
//!   No coordinator can take it back. Only the user can, with [`crate::Client::accept_rollback`].
//! - A chain is ignored if it parts from the confirmed ones at an era that the user has given up in that way.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use coppice_market::{FIRST_VERSION, Membership, Proposal};
use coppice_proof::Digest;
use coppice_protocol::{GenesisFile, NetworkId, Promotion, RpcUrl, era_header};
use tokio::time::Instant;

use super::Index;
use crate::eras::{Electorate, proposals, urls_of};
use crate::fence::Fence;
use crate::notes;
use crate::seen_history::SeenHistory;

/// What a client has heard of the members, and of history.
#[derive(Default)]
pub(crate) struct Chains {
    pub(crate) fence: Fence,
    pub(crate) history: SeenHistory,
    /// Each coordinator's latest word.
    pub(crate) shown: BTreeMap<Index, Membership>,
    /// Those that a majority has confirmed, in this process or an earlier one.
    pub(crate) confirmed: Vec<Membership>,
    /// The eras that were confirmed when the user accepted a rollback.
    pub(crate) voided: BTreeSet<Digest>,
    /// The founders, if a process has noted them. They say whom to dial, and demand nothing.
    pub(crate) founders: Option<Proposal>,
    pub(crate) surveyed_at: Option<Instant>,
    /// Where confirmed chains are kept, a file for each.
    pub(crate) folder: Option<PathBuf>,
    pub(crate) has_recalled: bool,
}

impl Chains {
    pub(crate) fn within(fence: Fence) -> Self {
        Self { fence, ..Self::default() }
    }

    pub(crate) fn keep_in(&mut self, folder: Option<PathBuf>) {
        self.folder = folder;
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Membership> {
        self.shown.values().filter(|it| !self.is_given_up(it)).chain(&self.confirmed)
    }

    /// A voided era that continues a confirmed chain has been made again, and counts.
    pub(crate) fn is_given_up(&self, chain: &Membership) -> bool {
        let parts_at_voided = |confirmed: &Membership| {
            let mut pairs = proposals(chain).into_iter().zip(proposals(confirmed));
            let parting = pairs.find(|(shown, confirmed)| shown != confirmed);
            parting.is_some_and(|(shown, _)| self.voided.contains(&shown.digest()))
        };
        !self.confirmed.is_empty() && self.confirmed.iter().all(parts_at_voided)
    }

    pub(crate) fn give_up_confirmed(&mut self) {
        let Self { fence, confirmed, voided, folder, .. } = std::mem::take(self);
        *self = Self { voided, folder, ..Self::within(fence) };
        self.void(&confirmed);
    }

    pub(crate) fn void(&mut self, chains: &[Membership]) {
        self.voided.extend(chains.iter().flat_map(proposals).map(Proposal::digest));
    }

    /// The present members of each chain, the latest first, unless a confirmed one continues it.
    /// An earlier chain counts too, because those who were a majority can sign for an era that never began.
    pub(crate) fn electorates(&self) -> Vec<Electorate> {
        let mut electorates = Vec::new();
        for chain in self.all().filter(|it| self.fence.check(it).is_ok()) {
            let is_latest = !self.all().any(|other| continues(other, chain));
            let (members, former) = (chain.present().clone(), former_urls(chain));
            let electorate = Electorate { members, former, is_latest };
            let is_past = self.confirmed.iter().any(|other| continues(other, chain));
            if !is_past && !electorates.contains(&electorate) {
                electorates.push(electorate);
            }
        }
        electorates.sort_by_key(|it| !it.is_latest);
        electorates
    }

    pub(crate) fn covers(&self, chain: &Membership) -> bool {
        let covers = |known: &Membership| proposals(known).starts_with(&proposals(chain));
        chain.eras.len() <= 1 || self.confirmed.iter().any(covers)
    }

    /// Whether `chain` adds an era to what is confirmed, and takes none back.
    pub(crate) fn is_news(&self, chain: &Membership) -> bool {
        !self.covers(chain)
            && self.fence.check(chain).is_ok()
            && (self.confirmed.is_empty() || self.confirmed.iter().any(|it| continues(chain, it)))
    }

    pub(crate) fn confirm(&mut self, chain: Membership) {
        if chain.eras.len() == 1 {
            self.founders = Some(chain.present().clone());
        } else if !self.covers(&chain) {
            self.confirmed.retain(|known| !continues(&chain, known));
            self.confirmed.push(chain);
        }
    }

    /// Takes in what other processes have noted.
    pub(crate) fn recall(&mut self, genesis: &GenesisFile) {
        let noted = self.folder.as_ref().map(|folder| notes::read(folder, genesis));
        noted.into_iter().flatten().for_each(|chain| self.confirm(chain));
        let voided = self.folder.as_ref().map(|folder| notes::read_voided(folder, genesis));
        self.void(&voided.unwrap_or_default());
    }

    /// The same, as soon as the `network` is known. A plain read never fetches the genesis file.
    pub(crate) fn recall_once(&mut self, network: NetworkId) {
        if !std::mem::replace(&mut self.has_recalled, true)
            && let Some(folder) = self.folder.clone()
        {
            self.history.recall(&folder, network);
            notes::read_by_name(&folder, network).into_iter().for_each(|chain| self.confirm(chain));
        }
    }

    pub(crate) fn has_recalled(&self) -> bool {
        self.has_recalled
    }

    /// Whether [`Self::recall_once`] could still add a chain.
    pub(crate) fn may_have_unread_notes(&self) -> bool {
        !self.has_recalled && self.folder.as_ref().is_some_and(|folder| folder.exists())
    }

    /// Whether a confirmed chain has left the rules of the first release.
    pub(crate) fn has_upgrade(&self) -> bool {
        self.confirmed.iter().any(|it| it.present().version > FIRST_VERSION)
    }

    /// Where the latest noted members are. All that the user named may be down, or have left since.
    pub(crate) fn noted_urls(&self) -> Vec<RpcUrl> {
        let latest = self.confirmed.iter().map(Membership::present).max_by_key(|it| it.serial);
        latest.or(self.founders.as_ref()).map(urls_of).unwrap_or_default()
    }

    /// The header by which a request demands the confirmed era, if there is one.
    pub(crate) fn demand(&self) -> Option<String> {
        (!self.confirmed.is_empty()).then(|| era_header::demanding(&self.confirmed))
    }

    /// Whether the era of this `proposal` is the last of a confirmed chain, or nothing is confirmed.
    pub(crate) fn ends_at(&self, proposal: Digest) -> bool {
        self.confirmed.is_empty()
            || self.confirmed.iter().any(|it| it.present().digest() == proposal)
    }

    /// The proofs of all confirmed changes since the era of this `proposal`. The first is not enough:
    /// a coordinator judges them by its trust anchor, which may be further on than its market.
    pub(crate) fn promotions_after(&self, proposal: Digest) -> Vec<Promotion> {
        let earlier = self.confirmed.iter().filter(|it| it.present().digest() != proposal);
        let proofs = earlier.filter_map(|chain| {
            let era = proposals(chain).iter().position(|it| it.digest() == proposal)?;
            Some(Promotion::all_in(chain).skip(era))
        });
        proofs.flatten().collect()
    }

    /// The proofs of all confirmed changes.
    pub(crate) fn promotions(&self) -> Vec<Promotion> {
        self.confirmed.iter().flat_map(Promotion::all_in).collect()
    }
}

fn former_urls(chain: &Membership) -> Vec<RpcUrl> {
    let ever = proposals(chain).into_iter().flat_map(|it| &it.members);
    let former = ever.filter(|it| !chain.present().includes(it.address));
    former.filter_map(|it| it.rpc_url.parse().ok()).collect()
}

/// Whether `later` has all the eras of `earlier`, and more.
pub(crate) fn continues(later: &Membership, earlier: &Membership) -> bool {
    later.eras.len() > earlier.eras.len() && proposals(later).starts_with(&proposals(earlier))
}
