//! Posting a network's balance sheets.
//!
//! The coordinators offer a sheet until they have seen it finalized, so one that a reorg drops is posted again.

use std::convert::Infallible;
use std::time::Duration;

use coppice_client::Client;
use coppice_ethereum::{Block, BridgeReader, BridgeState, Poster, Posting};
use coppice_market::{BalanceSheet, DEAD_ADDRESS, PublishedHoldings, SheetPart, committee_hash};
use coppice_protocol::SignedSheet;
use tokio::join;
use tokio::time::sleep;

use crate::error::Error;

/// Each step asks every coordinator, and sheets come once an hour.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Burnt tokens are claimed for the dead address once they fill one part in so many of the cap.
const BURNT_SHARE: u64 = 100;
/// The most old sheets that one step reads for that, so that it holds up no posting.
const SHEETS_PER_STEP: u64 = 256;

/// Where sheets come from.
pub trait Sheets {
    /// As [`Client::pending_sheet`].
    fn pending(&self) -> impl Future<Output = Result<Option<SignedSheet>, Error>> + Send;
    /// As [`Client::sheet_parts`].
    fn parts(
        &self,
        sheet: &BalanceSheet,
    ) -> impl Future<Output = Result<Vec<SheetPart>, Error>> + Send;
}

impl Sheets for Client {
    async fn pending(&self) -> Result<Option<SignedSheet>, Error> {
        Ok(self.pending_sheet().await?)
    }

    async fn parts(&self, sheet: &BalanceSheet) -> Result<Vec<SheetPart>, Error> {
        Ok(self.sheet_parts(sheet).await?)
    }
}

/// Anybody may run one, and several may run at once.
pub struct Relay<S = Client> {
    source: S,
    poster: Poster,
    bridge: BridgeReader,
    /// The last sheet that was offered, with its parts.
    in_hand: Option<(SignedSheet, Vec<SheetPart>)>,
    /// As of a sheet that was mature at a finalized block.
    mature: Option<PublishedHoldings>,
    /// The number of the last sheet that has been reported, or was finalized at the start.
    reported: Option<u64>,
    /// The finalized block at which its chores have failed, and why. They wait for the next.
    hindered: Option<(Block, Error)>,
}

/// What one look has found.
#[derive(Clone, Debug)]
pub struct RelayStep {
    /// The sheets that finalized blocks have taken since the last, from any relay.
    pub posted: Vec<Posting>,
    /// The bridge at the latest block.
    pub state: BridgeState,
    /// Whether the coordinators have a sheet that it lacks.
    pub is_behind: bool,
    /// What the relay has left for gas, in wei.
    pub ether: u128,
    /// Why it cannot report sheets or claim burnt tokens for now. That holds up no posting.
    pub hindrance: Option<Error>,
}

impl<S: Sheets> Relay<S> {
    /// It asks nobody anything yet.
    pub fn new(source: S, poster: Poster, bridge: BridgeReader) -> Self {
        Self { source, poster, bridge, in_hand: None, mature: None, reported: None, hindered: None }
    }

    /// Steps for ever, and tells the `listener` what each step has found.
    pub async fn follow(
        mut self,
        mut listener: impl FnMut(Result<RelayStep, Error>),
    ) -> Infallible {
        loop {
            listener(self.step().await);
            join!(sleep(LEAST_PAUSE), self.poster.pause());
        }
    }

    /// Sends the next transaction, if one is wanted. Posting needs only the latest state, so it goes on while
    /// the node lacks logs, or has dropped the finalized state because Ethereum finalizes nothing.
    pub async fn step(&mut self) -> Result<RelayStep, Error> {
        let chain = self.bridge.chain().clone();
        let (finalized, latest) = (chain.finalized().await?, self.poster.latest().await?);
        let state = self.bridge.live_state(latest).await?;
        let ether = chain.ether(self.poster.sender(), latest).await?;
        self.hindered.take_if(|(block, _)| *block != finalized);
        let mut posted = Vec::new();
        let mut chores = match &self.hindered {
            Some((_, error)) => Err(error.clone()),
            None => self.newly_posted(finalized).await.map(|it| posted = it),
        };
        // One that starts without the finalized state reports the sheets that come from now on.
        self.reported.get_or_insert(state.posted.number);
        let is_behind = !state.is_frozen && self.post(state, latest).await?;
        if chores.is_ok() && !is_behind && !state.is_frozen {
            chores = self.burn(finalized, latest).await;
        }
        self.reported = self.reported.max(posted.last().map(|it| it.sheet.number));
        let hindrance = chores.err();
        self.hindered = hindrance.clone().map(|it| (finalized, it));
        Ok(RelayStep { posted, state, is_behind, ether, hindrance })
    }

    /// The sheets that have been finalized since the last report.
    async fn newly_posted(&mut self, finalized: Block) -> Result<Vec<Posting>, Error> {
        let sure = self.bridge.state(finalized).await?.map_or(0, |it| it.posted.number);
        let reported = *self.reported.get_or_insert(sure);
        Ok(self.bridge.sheets(reported + 1..=sure, finalized).await?)
    }

    /// Says whether there is a sheet to post.
    async fn post(&mut self, state: BridgeState, at: Block) -> Result<bool, Error> {
        let next = state.posted.number + 1;
        if self.in_hand.as_ref().is_none_or(|(it, _)| it.sheet.number != next) {
            // One beyond the next only shows that this Ethereum node lags.
            let pending = self.source.pending().await?.filter(|it| it.sheet.number == next);
            let Some(signed) = pending else { return Ok(false) };
            let parts = self.source.parts(&signed.sheet).await?;
            self.in_hand = Some((signed, parts));
        }
        let (signed, parts) = self.in_hand.as_ref().expect("it was there, or has been fetched");
        // The parts cost gas, and the contract would refuse only the sheet.
        let follows = signed.sheet.previous.word().starts_with(&state.posted.short_hash);
        if !follows || committee_hash(&signed.committee) != state.committee {
            self.in_hand = None;
            return Err(Error::Mismatch(format!(
                "the coordinators' balance sheet {next} does not follow the bridge's latest. \
                 Either that is false, or they have been restored"
            )));
        }
        let transaction = self.bridge.next_to_post(signed, parts, at).await?;
        let offered = self.poster.offer(&transaction, at).await;
        if offered.as_ref().is_err_and(|it| !it.is_transient()) {
            self.in_hand = None;
        }
        Ok(offered.map(|()| true)?)
    }

    /// Nobody else has a reason to claim for the dead address.
    async fn burn(&mut self, finalized: Block, latest: Block) -> Result<(), Error> {
        if self.reported == Some(0) {
            return Ok(());
        }
        let holdings = match &mut self.mature {
            Some(holdings) => holdings,
            none => none.insert(self.bridge.holdings(0, finalized).await?),
        };
        let (known, mature) = (holdings.sheet().number, self.bridge.last_mature(finalized).await?);
        self.bridge.advance(holdings, mature.min(known + SHEETS_PER_STEP), finalized).await?;
        if let Some((burnt, claim)) = self.bridge.claim(holdings, DEAD_ADDRESS, latest).await?
            && burnt.0 >= self.bridge.terms(latest).await?.cap.0 / BURNT_SHARE
        {
            self.poster.offer(&claim, latest).await?;
        }
        Ok(())
    }
}
