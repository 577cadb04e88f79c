//! Posting balance sheets, and reading them back with their holdings.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::RangeInclusive;

use alloy_sol_types::SolCall;
use coppice_market::{BalanceSheet, PublishedHoldings, SheetPart};
use coppice_proof::Keccak;
use coppice_protocol::SignedSheet;

use crate::abi::{self, Bridge, Quorum};
use crate::bridge::BridgeReader;
use crate::chain::Block;
use crate::error::Error;
use crate::logs::lacking;
use crate::transaction::Transaction;

/// How many sheets' parts are asked for at once. So many hourly ones lie within one request's blocks.
const SHEETS_AT_ONCE: usize = 16;

/// A sheet that the bridge has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    /// The sheet.
    pub sheet: BalanceSheet,
    /// The block in which it was posted.
    pub block: u64,
}

impl BridgeReader {
    /// The next transaction towards posting a `signed` sheet that has these `parts`.
    pub async fn next_to_post(
        &self,
        signed: &SignedSheet,
        parts: &[SheetPart],
        at: Block,
    ) -> Result<Transaction, Error> {
        for part in parts {
            if !self.read(Bridge::isPublishedCall { link: abi::word(part.link()) }, at).await? {
                let (previous, leaves) = (abi::word(part.previous), part.packed.clone().into());
                let call = Bridge::publishCall { previous, leaves };
                return Ok(self.transaction(vec![call.abi_encode()]));
            }
        }
        let quorum = Quorum::of(&signed.committee, &signed.signatures);
        let call = Bridge::postCall { checkpoint: signed.sheet.into(), quorum };
        Ok(self.transaction(vec![call.abi_encode()]))
    }

    /// Whether the bridge has this very `sheet`.
    pub async fn has_sheet(&self, sheet: &BalanceSheet, at: Block) -> Result<bool, Error> {
        let record = self.read(Bridge::checkpointsCall { number: sheet.number }, at).await?;
        Ok(record.hash.0 == sheet.short_hash())
    }

    /// The sheets with these `numbers`, which the bridge must have at this block. They come from logs,
    /// and are checked against the hash that it stores.
    pub async fn sheets(
        &self,
        numbers: RangeInclusive<u64>,
        at: Block,
    ) -> Result<Vec<Posting>, Error> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        // The state comes first, since the node may drop it while the logs are read.
        let record = self.read(Bridge::checkpointsCall { number: *numbers.end() }, at).await?;
        let (address, blocks) = (self.contract().address, self.blocks(at).await?);
        let mut events = self.chain().events::<Bridge::Posted>(address, Vec::new(), blocks);
        let mut postings = Vec::<Posting>::new();
        for number in numbers.rev() {
            let is_wanted = |it: &BalanceSheet| match postings.last() {
                Some(next) => it.hash() == next.sheet.previous,
                None => it.short_hash() == record.hash.0,
            };
            let posting = loop {
                let event = events.earlier().await?.filter(|(it, _)| it.number >= number);
                let (posted, log) =
                    event.ok_or_else(|| lacking(format!("balance sheet {number}")))?;
                let sheet = posted.checkpoint.into();
                if is_wanted(&sheet) {
                    break Posting { sheet, block: log.block_number.unwrap_or(at.number) };
                }
            };
            postings.push(posting);
        }
        postings.reverse();
        Ok(postings)
    }

    /// The number of the last sheet that pays.
    pub async fn last_mature(&self, at: Block) -> Result<u64, Error> {
        let (mut mature, mut most) = (0, self.read(Bridge::checkpointCountCall, at).await?);
        while mature < most {
            let number = mature + (most - mature).div_ceil(2);
            match self.read(Bridge::isMatureCall { number }, at).await? {
                true => mature = number,
                false => most = number - 1,
            }
        }
        Ok(mature)
    }

    /// Everybody's holdings by the sheet with this `number`. It reads every sheet up to that one.
    pub async fn holdings(&self, number: u64, at: Block) -> Result<PublishedHoldings, Error> {
        let mut holdings = PublishedHoldings::new(self.network(at).await?);
        self.advance(&mut holdings, number, at).await?;
        Ok(holdings)
    }

    /// The same by the last sheet that pays.
    pub async fn mature_holdings(&self, at: Block) -> Result<PublishedHoldings, Error> {
        self.holdings(self.last_mature(at).await?, at).await
    }

    /// Takes `holdings` forward to the sheet with this `number`, or as far as it gets.
    pub async fn advance(
        &self,
        holdings: &mut PublishedHoldings,
        number: u64,
        at: Block,
    ) -> Result<(), Error> {
        let deployed_in = *self.blocks(at).await?.start();
        let postings = self.sheets(holdings.sheet().number + 1..=number, at).await?;
        for postings in postings.chunks(SHEETS_AT_ONCE) {
            let published = self.published(postings, deployed_in).await?;
            for &Posting { sheet, .. } in postings {
                let next = holdings.after(sheet, &parts_of(&sheet, &published));
                *holdings = next.map_err(|flaw| Error::FalseSheet(sheet.number, flaw))?;
            }
        }
        Ok(())
    }

    /// The parts that a posted sheet names. Anybody can publish others, which are never read.
    pub async fn parts(&self, posting: Posting, at: Block) -> Result<Vec<SheetPart>, Error> {
        let deployed_in = *self.blocks(at).await?.start();
        Ok(parts_of(&posting.sheet, &self.published(&[posting], deployed_in).await?))
    }

    /// All parts of these `postings`, by their links. Each round finds one more of every sheet.
    async fn published(
        &self,
        postings: &[Posting],
        deployed_in: u64,
    ) -> Result<BTreeMap<Keccak, SheetPart>, Error> {
        let blocks = deployed_in..=postings.last().map_or(0, |it| it.block);
        let mut links = BTreeSet::from_iter(postings.iter().map(|it| it.sheet.changes));
        let mut found = BTreeMap::new();
        loop {
            links.retain(|link| *link != Keccak::ZERO && !found.contains_key(link));
            if links.is_empty() {
                return Ok(found);
            }
            let (address, topics) =
                (self.contract().address, links.iter().copied().map(abi::word).collect());
            let mut events =
                self.chain().events::<Bridge::Published>(address, topics, blocks.clone());
            let mut wanted = std::mem::take(&mut links);
            while !wanted.is_empty() {
                let (event, _) =
                    events.earlier().await?.ok_or_else(|| lacking("a sheet's holdings"))?;
                let part = SheetPart {
                    previous: abi::our_hash(event.previous),
                    packed: event.leaves.into(),
                };
                let link = part.link();
                if wanted.remove(&link) {
                    links.insert(part.previous);
                    found.insert(link, part);
                }
            }
        }
    }
}

/// A `sheet`'s parts in their order, out of those that were `published`.
fn parts_of(sheet: &BalanceSheet, published: &BTreeMap<Keccak, SheetPart>) -> Vec<SheetPart> {
    let back = successors(published.get(&sheet.changes), |it| published.get(&it.previous));
    let mut parts = Vec::from_iter(back.cloned());
    parts.reverse();
    parts
}
