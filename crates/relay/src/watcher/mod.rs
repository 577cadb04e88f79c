//! Checking each balance sheet while the guardian can still void it.
//!
//! The chain alone shows a sheet whose holdings do not make its root, take back a cash-out, or do not add
//! up to its deposits. One that only moves money to thieves passes all that. So each member is also asked
//! whether the latest sheet is its own, which vouches for all before it.
//!
//! It reads only the latest block, since the dispute period runs whether or not Ethereum finalizes.

mod testimony;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use coppice_client::Client;
use coppice_ethereum::{Block, BridgeReader, BridgeState, BridgeTerms, Error};
use coppice_market::{Amount, PublishedHoldings};

pub use self::testimony::{Testimony, Witnesses, Word};

/// Ethereum takes longer than this to finalize a block.
const LEAST_FINALITY: Duration = Duration::from_mins(10);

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
    /// Whether those are the contract's committee. If not, an honest member may not have been asked.
    pub knows_committee: bool,
    /// Whether the chain may have finalized later sheets than the Ethereum node has shown.
    pub may_lag: bool,
}

impl Findings {
    /// Why the guardian should freeze, if there is proof or a member's word.
    pub fn alarm(&self) -> Option<String> {
        let number = self.state.posted.number;
        let denial = |url| format!("balance sheet {number} is not that of the member at {url}");
        self.flaw.clone().or(self.who_says(Word::Denies).map(denial))
    }

    /// Why the guardian must find out, though there is no proof: members run, and none has the latest
    /// sheet. A majority has signed it, so no minority's fault does this.
    pub fn unseen(&self) -> Option<String> {
        let (ahead, number) = (self.who_says(Word::IsAhead), self.state.posted.number);
        // Otherwise thieves could hide a sheet from an honest member, by settling later ones on a fork.
        let is_seen = self.vouching() > 0 || ahead.is_some() && self.may_lag;
        let url = self.who_says(Word::Lacks).or(ahead)?;
        (!is_seen).then(|| {
            format!(
                "no running member has seen balance sheet {number}, though the one at {url} answers"
            )
        })
    }

    /// How many members have vouched for the latest sheet.
    pub fn vouching(&self) -> usize {
        self.members.values().filter(|it| **it == Word::Vouches).count()
    }

    fn who_says(&self, word: Word) -> Option<&String> {
        self.members.iter().find_map(|(url, it)| (*it == word).then_some(url))
    }
}

/// It needs no key.
pub struct Watcher<W = Client> {
    witnesses: W,
    bridge: BridgeReader,
    /// The last sheet that has passed, and the one before, for a reorg. That takes no more than one true
    /// sheet, since the next is cut only once the last is finalized.
    checked: [Option<Checked>; 2],
    hearing: Hearing,
}

#[derive(Clone)]
struct Checked {
    holdings: PublishedHoldings,
    /// The sum of the deposits that its sheet has credited.
    deposited: u128,
}

/// All that has been heard of one sheet.
#[derive(Clone, Default)]
struct Hearing {
    short_hash: [u8; 27],
    members: BTreeMap<String, Word>,
    knows_committee: bool,
}

impl<W: Witnesses> Watcher<W> {
    /// Its first step checks every sheet since the deployment.
    pub fn new(witnesses: W, bridge: BridgeReader) -> Self {
        Self { witnesses, bridge, checked: Default::default(), hearing: Hearing::default() }
    }

    /// Checks the latest block.
    pub async fn step(&mut self) -> Result<Findings, Error> {
        let chain = self.bridge.chain();
        chain.check_id().await?;
        let block = chain.latest().await?;
        let (state, terms) =
            (self.bridge.live_state(block).await?, self.bridge.terms(block).await?);
        let held = self.bridge.held(block).await?;
        let Hearing { members, knows_committee, .. } = self.ask(state, block).await?;
        let may_lag =
            members.values().any(|it| *it == Word::IsAhead) && self.may_lag(state).await?;
        let findings =
            Findings { block, state, terms, held, flaw: None, members, knows_committee, may_lag };
        match self.check(state.posted.number, block).await {
            Ok(flaw) => Ok(Findings { flaw, ..findings }),
            // The members' word needs no logs, which the node may lack.
            Err(_) if findings.alarm().or(findings.unseen()).is_some() => Ok(findings),
            Err(error) => Err(error),
        }
    }

    /// The members have been asked since this `state` was read.
    async fn may_lag(&self, state: BridgeState) -> Result<bool, Error> {
        let latest = self.bridge.chain().latest().await?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(now.saturating_sub(Duration::from_secs(latest.time)) > LEAST_FINALITY
            || self.bridge.live_state(latest).await?.posted != state.posted)
    }

    async fn check(&mut self, last: u64, at: Block) -> Result<Option<String>, Error> {
        let bridge = &self.bridge;
        while let [Some(newest), before] = &mut self.checked
            && !bridge.has_sheet(&newest.holdings.sheet(), at).await?
        {
            self.checked = [before.take(), None];
        }
        let mut checked = match self.checked[0].clone() {
            Some(newest) => newest,
            None => Checked { holdings: bridge.holdings(0, at).await?, deposited: 0 },
        };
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
            let before = std::mem::replace(&mut checked, Checked { holdings, deposited });
            self.checked = [Some(checked.clone()), Some(before)];
        }
        Ok(None)
    }

    /// It asks until all have vouched. A member that falls silent has not taken its word back.
    async fn ask(&mut self, state: BridgeState, at: Block) -> Result<Hearing, Error> {
        let BridgeState { posted, committee, is_frozen, .. } = state;
        let hearing = &mut self.hearing;
        if hearing.short_hash != posted.short_hash {
            *hearing = Hearing { short_hash: posted.short_hash, ..Hearing::default() };
        }
        if !hearing.knows_committee || hearing.members.values().any(|it| *it != Word::Vouches) {
            // After a freeze the members may change, and the contract's committee does not.
            let is_found = self.witnesses.find(committee).await || is_frozen;
            let (network, mut members) = (self.bridge.network(at).await?, BTreeMap::new());
            for (member, testimony) in self.witnesses.testimonies(network).await {
                let word = testimony.about(posted, &self.bridge, at).await?;
                let earlier = hearing.members.get(&member).filter(|it| it.doubt().is_none());
                let word = earlier.filter(|_| word.doubt().is_some()).cloned().unwrap_or(word);
                members.insert(member, word);
            }
            hearing.members = members;
            hearing.knows_committee |= is_found;
        }
        Ok(hearing.clone())
    }
}
