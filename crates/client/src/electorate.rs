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
//!   No coordinator can take it back. Only the user can, with [`Client::accept_rollback`].
//! - A chain is ignored if it parts from the confirmed ones at an era that the user has given up in that way.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{FIRST_VERSION, Membership, Proposal};
use coppice_proof::Digest;
use coppice_protocol::{Anchor, ApiError, GenesisFile, NetworkId, Promotion, RpcUrl, era_header};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::fence::Fence;
use crate::membership::checked_membership;
use crate::seen_history::SeenHistory;
use crate::transport::{Electorate, Haste, Index, Progress, urls_of};
use crate::{Client, Error, notes};

/// How long the members are taken to stay the same, while a majority of them answers.
const SURVEY_LIFETIME: Duration = Duration::from_secs(60);
/// How long a poll goes on before it suspects that it has the wrong members, and between two checks.
const SUSPICION: Duration = Duration::from_secs(2);
/// The same for a poll that waits for a batch, and so is long when all is well.
const SUSPICION_WHILE_WAITING: Duration = Duration::from_secs(10);
/// How long the first survey waits for a member. Any majority has to serve without it.
const WAIT_FOR_A_MEMBER: Duration = Duration::from_secs(2);
/// The same for a URL of the user's that the chains do not explain. It may know of a later era.
const WAIT_FOR_A_STRANGER: Duration = Duration::from_secs(30);

/// What a client has heard of the members, and of history.
#[derive(Default)]
pub(crate) struct Chains {
    pub(crate) fence: Fence,
    pub(crate) history: SeenHistory,
    /// Each coordinator's latest word.
    shown: BTreeMap<Index, Membership>,
    /// Those that a majority has confirmed, in this process or an earlier one.
    confirmed: Vec<Membership>,
    /// The eras that were confirmed when the user accepted a rollback.
    voided: BTreeSet<Digest>,
    /// The founders, if a process has noted them. They say whom to dial, and demand nothing.
    founders: Option<Proposal>,
    surveyed_at: Option<Instant>,
    /// Where confirmed chains are kept, a file for each.
    folder: Option<PathBuf>,
    has_recalled: bool,
}

impl Chains {
    pub(crate) fn within(fence: Fence) -> Self {
        Self { fence, ..Self::default() }
    }

    pub(crate) fn keep_in(&mut self, folder: Option<PathBuf>) {
        self.folder = folder;
    }

    fn all(&self) -> impl Iterator<Item = &Membership> {
        self.shown.values().filter(|it| !self.is_given_up(it)).chain(&self.confirmed)
    }

    /// A voided era that continues a confirmed chain has been made again, and counts.
    fn is_given_up(&self, chain: &Membership) -> bool {
        let parts_at_voided = |confirmed: &Membership| {
            let mut pairs = proposals(chain).into_iter().zip(proposals(confirmed));
            let parting = pairs.find(|(shown, confirmed)| shown != confirmed);
            parting.is_some_and(|(shown, _)| self.voided.contains(&shown.digest()))
        };
        !self.confirmed.is_empty() && self.confirmed.iter().all(parts_at_voided)
    }

    fn give_up_confirmed(&mut self) {
        let Self { fence, confirmed, voided, folder, .. } = std::mem::take(self);
        *self = Self { voided, folder, ..Self::within(fence) };
        self.void(&confirmed);
    }

    fn void(&mut self, chains: &[Membership]) {
        self.voided.extend(chains.iter().flat_map(proposals).map(Proposal::digest));
    }

    /// The present members of each chain, the latest first, unless a confirmed one continues it.
    /// An earlier chain counts too, because those who were a majority can sign for an era that never began.
    fn electorates(&self) -> Vec<Electorate> {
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

    fn covers(&self, chain: &Membership) -> bool {
        let covers = |known: &Membership| proposals(known).starts_with(&proposals(chain));
        chain.eras.len() <= 1 || self.confirmed.iter().any(covers)
    }

    /// Whether `chain` adds an era to what is confirmed, and takes none back.
    fn is_news(&self, chain: &Membership) -> bool {
        !self.covers(chain)
            && self.fence.check(chain).is_ok()
            && (self.confirmed.is_empty() || self.confirmed.iter().any(|it| continues(chain, it)))
    }

    fn confirm(&mut self, chain: Membership) {
        if chain.eras.len() == 1 {
            self.founders = Some(chain.present().clone());
        } else if !self.covers(&chain) {
            self.confirmed.retain(|known| !continues(&chain, known));
            self.confirmed.push(chain);
        }
    }

    /// Takes in what other processes have noted.
    fn recall(&mut self, genesis: &GenesisFile) {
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

pub(crate) fn proposals(chain: &Membership) -> Vec<&Proposal> {
    chain.eras.iter().map(|era| &era.agreement.proposal).collect()
}

fn former_urls(chain: &Membership) -> Vec<RpcUrl> {
    let ever = proposals(chain).into_iter().flat_map(|it| &it.members);
    let former = ever.filter(|it| !chain.present().includes(it.address));
    former.filter_map(|it| it.rpc_url.parse().ok()).collect()
}

/// Whether `later` has all the eras of `earlier`, and more.
fn continues(later: &Membership, earlier: &Membership) -> bool {
    later.eras.len() > earlier.eras.len() && proposals(later).starts_with(&proposals(earlier))
}

/// Equal to another if their eras have the same members.
struct ByEras(Membership);

impl PartialEq for ByEras {
    fn eq(&self, other: &Self) -> bool {
        proposals(&self.0) == proposals(&other.0)
    }
}

impl Client {
    /// What a majority of the present members answers to `attempt`.
    pub(crate) async fn poll<T: PartialEq, Attempt>(
        &self,
        manner: (Haste, usize),
        attempt: impl Fn(Index, Progress) -> Attempt,
    ) -> Result<T, Error>
    where
        Attempt: Future<Output = Result<T, ApiError>>,
    {
        let genesis = self.know_the_members().await?;
        self.poll_the_known(&genesis, manner, attempt).await
    }

    /// Surveys the members, unless that was done lately. Polls that run side by side then share the survey.
    pub(crate) async fn know_the_members(&self) -> Result<Arc<GenesisFile>, Error> {
        let genesis = self.genesis().await?;
        let surveyed_at = self.transport.chains.lock().surveyed_at;
        if surveyed_at.is_none_or(|it| it.elapsed() >= SURVEY_LIFETIME) {
            Box::pin(self.learn_the_members(&genesis, surveyed_at.is_none())).await?;
        }
        Ok(genesis)
    }

    async fn poll_the_known<T: PartialEq, Attempt>(
        &self,
        genesis: &GenesisFile,
        manner: (Haste, usize),
        attempt: impl Fn(Index, Progress) -> Attempt,
    ) -> Result<T, Error>
    where
        Attempt: Future<Output = Result<T, ApiError>>,
    {
        let electorates = Mutex::new(self.transport.chains.lock().electorates());
        let answer = tokio::select! {
            biased;
            answer = self.transport.poll(&electorates, manner, attempt) => answer,
            never = self.keep_surveying(genesis, &electorates, manner.0) => match never {},
        };
        answer.map_err(|error| self.explain(error))
    }

    /// Says what to do if it is in dispute who the members are.
    fn explain(&self, mut error: Error) -> Error {
        let chains = self.transport.chains.lock();
        let shown = |members| chains.shown.values().any(|it| it.present() == members);
        if let Error::Unreachable { last_failure, .. } = &mut error {
            match &chains.electorates()[..] {
                [only] if shown(&only.members) => {}
                [] => {
                    let objection = chains.all().find_map(|it| chains.fence.check(it).err());
                    *last_failure = objection.map_or(last_failure.clone(), |it| it.reason().into());
                }
                _ => {
                    last_failure
                        .push_str("; the members are in dispute, so give only present ones");
                    if let Some(folder) = &chains.folder {
                        *last_failure += &format!(", and check those in {}", folder.display());
                    }
                }
            }
        }
        error
    }

    async fn keep_surveying(
        &self,
        genesis: &GenesisFile,
        electorates: &Mutex<Vec<Electorate>>,
        haste: Haste,
    ) -> Infallible {
        let suspicion = if haste == Haste::Wait { SUSPICION_WHILE_WAITING } else { SUSPICION };
        loop {
            sleep(suspicion + self.transport.haste().leisure()).await;
            Box::pin(self.survey(genesis, [WAIT_FOR_A_MEMBER; 2])).await;
            *electorates.lock() = self.transport.chains.lock().electorates();
        }
    }

    /// If one coordinator's `chain` has a new era, asks the others, so that it is remembered.
    pub(crate) async fn confirm_if_news(&self, chain: &Membership) -> Result<(), Error> {
        if self.transport.chains.lock().is_news(chain) {
            Box::pin(self.learn_the_members(&*self.genesis().await?, true)).await?;
        }
        Ok(())
    }

    async fn learn_the_members(&self, genesis: &GenesisFile, is_first: bool) -> Result<(), Error> {
        self.transport.chains.lock().recall(genesis);
        let waits = if is_first {
            let ask = |_, stub, _| checked_membership(stub, genesis, true);
            let (index, chain) = self.transport.hedge_with(self.transport.haste(), 0, ask).await?;
            self.hear(index, chain);
            [WAIT_FOR_A_MEMBER, WAIT_FOR_A_STRANGER]
        } else {
            [self.transport.slow_vote(); 2]
        };
        self.survey(genesis, waits).await;

        let has_news = |chains: &Chains| chains.shown.values().any(|it| chains.is_news(it));
        if has_news(&self.transport.chains.lock()) {
            let ask = async |index| {
                checked_membership(self.transport.stub(index), genesis, true).await.map(ByEras)
            };
            let agreed = self.poll_the_known(genesis, (Haste::Usual, 0), |index, _| ask(index));
            self.remember(genesis, agreed.await?.0).await;
        } else {
            self.remember(genesis, Anchor::of_founders(genesis).membership()).await;
        }
        self.transport.chains.lock().surveyed_at = Some(Instant::now());
        Ok(())
    }

    /// Asks the user's URLs for their chains, and all members that those name. It waits so long for
    /// a member, and so long while the user's URLs are not explained.
    async fn survey(&self, genesis: &GenesisFile, waits: [Duration; 2]) {
        let (started, transport) = (Instant::now(), &self.transport);
        let [short, long] = waits.map(|wait| started + wait.min(transport.patience / 2));
        let (mut asked, mut failed, mut silent) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut answers = FuturesUnordered::new();
        loop {
            for index in transport.everyone().into_iter().filter(|index| asked.insert(*index)) {
                let answer = checked_membership(transport.stub(index), genesis, true);
                answers.push(async move { (index, answer.await) });
                silent.insert(index);
            }
            let ever = |chains: &Chains| {
                chains.all().flat_map(proposals).flat_map(Proposal::addresses).collect()
            };
            let ever = ever(&self.transport.chains.lock());
            let deadline =
                if transport.awaits_a_stranger(&ever, &silent, &failed) { long } else { short };
            let Ok(Some((index, answer))) = timeout_at(deadline, answers.next()).await else {
                return;
            };
            silent.remove(&index);
            match answer {
                Ok(chain) => self.hear(index, chain),
                Err(_) => _ = failed.insert(index),
            }
        }
    }

    fn hear(&self, index: Index, chain: Membership) {
        self.transport.note_moves(&chain);
        let chains = &mut *self.transport.chains.lock();
        _ = chains.fence.admit(&chain);
        chains.shown.insert(index, chain);
        for latest in chains.electorates().iter().filter(|it| it.is_latest) {
            self.transport.enlist(&urls_of(&latest.members));
        }
    }

    /// Gives up the writes and changes of members that this client has seen and a majority no longer has.
    /// Call it only if the coordinators have announced a rollback: the client then believes whichever members
    /// its URLs lead to, as on its first use. Nothing is given up unless a majority answers.
    pub async fn accept_rollback(&self) -> Result<(), Error> {
        let genesis = self.genesis().await?;
        let chain = self.on_first_use().agreed_membership().await?;
        let folder = self.transport.chains.lock().folder.clone();
        if let Some(folder) = &folder
            && let Err(error) = notes::void(folder, genesis.id())
        {
            tracing::warn!("cannot set aside the notes in {}: {error}", folder.display());
        }
        self.transport.chains.lock().give_up_confirmed();
        self.transport.enlist(&urls_of(chain.present()));
        self.remember(&genesis, chain).await;
        Ok(())
    }

    /// Takes note of a chain on which a majority has agreed, or of the founders if none is known.
    pub(crate) async fn remember(&self, genesis: &GenesisFile, chain: Membership) {
        let folder = {
            let chains = &mut *self.transport.chains.lock();
            let is_first = chains.confirmed.is_empty() && chains.founders.is_none();
            if !is_first && !chains.is_news(&chain) {
                return;
            }
            chains.confirm(chain.clone());
            chains.folder.clone()
        };
        if let Some(folder) = folder
            && let Err(error) = notes::write(&folder, genesis, &chain).await
        {
            tracing::warn!("cannot note the present members in {}: {error}", folder.display());
        }
    }
}
