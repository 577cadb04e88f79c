//! Asking the coordinators who the members are. [`Chains`] says whom to believe.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Membership, Proposal};
use coppice_protocol::{Anchor, ApiError, GenesisFile};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::eras::proposals;
use crate::membership::checked_membership;
use crate::transport::{Chains, Electorate, Haste, Index, Progress, urls_of};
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
