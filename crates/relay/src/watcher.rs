//! Checking each balance sheet while the guardian can still void it.
//!
//! The chain alone shows a sheet whose holdings do not make its root, take back a cash-out, or do not add
//! up to its deposits. One that only moves money to thieves passes all that. So each member is also asked
//! whether the latest sheet is its own, which vouches for all before it.

use std::collections::BTreeMap;
use std::iter::once;
use std::time::Duration;

use coppice_client::Client;
use coppice_ethereum::{Block, BridgeReader, BridgeState, BridgeTerms, Error};
use coppice_market::{Amount, BalanceSheet, BridgeView, PostedSheet, PublishedHoldings};
use coppice_protocol::ApiError;
use tokio::time::timeout;

/// The longest wait for the list of members. Without it, those who are known are asked.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Those who know the true sheets.
pub trait Witnesses {
    /// Each by name, with what it says.
    fn testimonies(&self) -> impl Future<Output = Vec<(String, Testimony)>> + Send;
}

/// What a member says of the sheets.
#[derive(Clone, Debug)]
pub enum Testimony {
    /// Its settled sheet, and its pending one.
    Sheets(Vec<BalanceSheet>),
    /// It serves nothing, because its Ethereum node shows a sheet with this short hash.
    Contradicted([u8; 27]),
    /// It gives no answer, for this reason.
    Absent(String),
}

impl Witnesses for Client {
    async fn testimonies(&self) -> Vec<(String, Testimony)> {
        // The user's URLs may lead to only a few of the members.
        _ = timeout(DISCOVERY_TIMEOUT, self.discover()).await;
        let views = self.bridge_views().await;
        let statuses = BTreeMap::from_iter(self.node_statuses().await);
        let testify = |(url, view): (String, Result<BridgeView, ApiError>)| {
            let status = statuses.get(&url).and_then(|it| it.as_ref().ok());
            let testimony = match (view, status.and_then(|it| it.denied_sheet)) {
                (Ok(it), _) => Testimony::Sheets(once(it.settled).chain(it.pending).collect()),
                (Err(_), Some(denied)) => Testimony::Contradicted(denied),
                (Err(error), None) => Testimony::Absent(error.to_string()),
            };
            (url, testimony)
        };
        views.into_iter().map(testify).collect()
    }
}

impl Testimony {
    fn about(self, posted: PostedSheet) -> Word {
        let own = |it: &BalanceSheet| {
            it.short_hash() == posted.short_hash
                || it.previous.word().starts_with(&posted.short_hash)
        };
        match self {
            Self::Sheets(sheets) if sheets.iter().any(own) => Word::Vouches,
            Self::Sheets(sheets) if sheets.iter().all(|it| it.number > posted.number) => {
                Word::Silent("it is ahead of this Ethereum node".into())
            }
            Self::Sheets(_) => Word::Denies,
            Self::Contradicted(denied) if denied == posted.short_hash => Word::Denies,
            Self::Contradicted(_) => {
                Word::Silent("it denies a sheet that this Ethereum node does not show".into())
            }
            Self::Absent(reason) => Word::Silent(reason),
        }
    }
}

/// What a member says of the bridge's latest sheet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    /// It is the member's own.
    Vouches,
    /// The member has another under its number, or none yet.
    Denies,
    /// It says neither, for this reason.
    Silent(String),
}

/// What one look has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Findings {
    /// The latest block.
    pub block: Block,
    /// The bridge at that block.
    pub state: BridgeState,
    /// Its terms.
    pub terms: BridgeTerms,
    /// The tokens that it has.
    pub held: Amount,
    /// What the chain itself shows to be false in a sheet.
    pub flaw: Option<String>,
    /// Each member's word, by its URL.
    pub members: BTreeMap<String, Word>,
}

impl Findings {
    /// Why the guardian should freeze, if there is proof or a member's word.
    pub fn alarm(&self) -> Option<String> {
        let denier = self.members.iter().find(|(_, word)| **word == Word::Denies);
        let number = self.state.posted.number;
        let denial = denier
            .map(|(url, _)| format!("balance sheet {number} is not that of the member at {url}"));
        self.flaw.clone().or(denial)
    }

    /// How many members have vouched for the latest sheet.
    pub fn vouching(&self) -> usize {
        self.members.values().filter(|it| **it == Word::Vouches).count()
    }
}

/// It needs no key.
pub struct Watcher<W = Client> {
    witnesses: W,
    bridge: BridgeReader,
    /// Up to a finalized sheet, to which it falls back after a reorg, and up to the last that has passed.
    checked: Option<[Checked; 2]>,
    /// The last words, and the short hash of the sheet that they are about.
    words: ([u8; 27], BTreeMap<String, Word>),
}

#[derive(Clone)]
struct Checked {
    holdings: PublishedHoldings,
    /// The sum of the deposits that its sheet has credited.
    deposited: u128,
}

impl<W: Witnesses> Watcher<W> {
    /// Its first step checks every sheet since the deployment.
    pub fn new(witnesses: W, bridge: BridgeReader) -> Self {
        Self { witnesses, bridge, checked: None, words: Default::default() }
    }

    /// Checks the latest block, and not the finalized one, since the dispute period runs already.
    pub async fn step(&mut self) -> Result<Findings, Error> {
        let chain = self.bridge.chain();
        chain.check_id().await?;
        let (finalized, block) = (chain.finalized().await?, chain.latest().await?);
        let (state, terms) =
            (self.bridge.live_state(block).await?, self.bridge.terms(block).await?);
        let held = self.bridge.held(block).await?;
        let flaw = self.check(state.posted.number, finalized, block).await?;
        let members = self.ask(state).await;
        Ok(Findings { block, state, terms, held, flaw, members })
    }

    async fn check(
        &mut self,
        last: u64,
        finalized: Block,
        at: Block,
    ) -> Result<Option<String>, Error> {
        let bridge = &self.bridge;
        let [sure, checked] = match &mut self.checked {
            Some(both) => both,
            none => {
                let first = Checked { holdings: bridge.holdings(0, at).await?, deposited: 0 };
                none.insert([first.clone(), first])
            }
        };
        if !bridge.has_sheet(&checked.holdings.sheet(), at).await? {
            *checked = sure.clone();
        }
        let last_finalized = bridge.state(finalized).await?.map_or(0, |it| it.posted.number);
        let from = checked.holdings.sheet();
        let postings = bridge.sheets(from.number + 1..=last, at).await?;
        let credited = postings.last().map_or(0, |it| it.sheet.inflow_count);
        let mut inflows =
            bridge.inflows(from.inflow_count + 1..=credited, at).await?.into_iter().peekable();
        for posting in postings {
            let (sheet, mut deposited) = (posting.sheet, checked.deposited);
            let parts = bridge.parts(posting, at).await?;
            let holdings = match checked.holdings.after(sheet, &parts) {
                Ok(holdings) => holdings,
                Err(flaw) => return Ok(Some(Error::FalseSheet(sheet.number, flaw).to_string())),
            };
            while let Some(inflow) = inflows.next_if(|it| it.number <= sheet.inflow_count) {
                deposited += u128::from(inflow.amount.0);
            }
            let owed: u128 =
                holdings.iter().map(|it| u128::from(it.cashed_out.0) + u128::from(it.held.0)).sum();
            if owed != deposited {
                let number = sheet.number;
                return Ok(Some(format!(
                    "balance sheet {number} owes {owed}, and its deposits are {deposited}"
                )));
            }
            *checked = Checked { holdings, deposited };
            if sheet.number <= last_finalized {
                *sure = checked.clone();
            }
        }
        if checked.holdings.sheet().number <= last_finalized {
            *sure = checked.clone();
        }
        Ok(None)
    }

    /// The members are asked after the chain was read, so an honest one has heard of any true sheet there.
    async fn ask(&mut self, BridgeState { posted, .. }: BridgeState) -> BTreeMap<String, Word> {
        let (about, words) = &mut self.words;
        if *about != posted.short_hash {
            (*about, *words) = (posted.short_hash, BTreeMap::new());
        }
        if words.is_empty() || words.values().any(|it| *it != Word::Vouches) {
            let earlier = std::mem::take(words);
            for (member, testimony) in self.witnesses.testimonies().await {
                let word = match (testimony.about(posted), earlier.get(&member)) {
                    (Word::Silent(_), Some(word @ (Word::Vouches | Word::Denies))) => word.clone(),
                    (word, _) => word,
                };
                words.insert(member, word);
            }
        }
        words.clone()
    }
}
