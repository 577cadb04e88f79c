//! Posting balance sheets, and reading them back with their holdings.

use std::ops::RangeInclusive;

use alloy_sol_types::SolCall;
use coppice_market::{BalanceSheet, PublishedHoldings, SheetPart};
use coppice_proof::Keccak;
use coppice_protocol::SignedSheet;
use futures::{StreamExt, TryStreamExt, stream};

use crate::abi::{self, Bridge, Quorum};
use crate::bridge::BridgeReader;
use crate::chain::Block;
use crate::error::Error;
use crate::transaction::Transaction;

/// How many sheets' parts are asked for at once.
const SHEETS_AT_ONCE: usize = 8;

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
        let (first, last) = (*numbers.start(), *numbers.end());
        let (address, blocks) = (self.contract().address, self.blocks(at).await?);
        let is_first = |it: &Bridge::Posted| it.number == first;
        let logs = self.chain().logs_back_to(address, [&[], &[]], blocks, is_first).await?;
        let wanted = logs.into_iter().filter(|(it, _)| numbers.contains(&it.number));
        let postings = Vec::from_iter(wanted.map(|(posted, log)| Posting {
            sheet: posted.checkpoint.into(),
            block: log.block_number.unwrap_or(at.number),
        }));
        let is_linked = postings.windows(2).all(|it| it[1].sheet.previous == it[0].sheet.hash());
        if let (Some(oldest), Some(newest)) = (postings.first(), postings.last())
            && (oldest.sheet.number, newest.sheet.number) == (first, last)
            && is_linked
            && self.has_sheet(&newest.sheet, at).await?
        {
            return Ok(postings);
        }
        Err(Error::Node(format!("its logs lack balance sheets {first} to {last}")))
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
        let postings = self.sheets(holdings.sheet().number + 1..=number, at).await?;
        let read =
            |it: Posting| async move { self.parts(it, at).await.map(|parts| (it.sheet, parts)) };
        let mut sheets = stream::iter(postings).map(read).buffered(SHEETS_AT_ONCE);
        while let Some((sheet, parts)) = sheets.try_next().await? {
            let next = holdings.after(sheet, &parts);
            *holdings = next.map_err(|flaw| Error::FalseSheet(sheet.number, flaw))?;
        }
        Ok(())
    }

    /// The parts that a posted sheet names. Anybody can publish others, which are never read.
    pub async fn parts(&self, posting: Posting, at: Block) -> Result<Vec<SheetPart>, Error> {
        let (address, blocks) =
            (self.contract().address, *self.blocks(at).await?.start()..=posting.block);
        let (mut link, mut parts) = (posting.sheet.changes, Vec::new());
        while link != Keccak::ZERO {
            let (topic, any) = ([abi::word(link)], |_: &Bridge::Published| true);
            let logs =
                self.chain().logs_back_to(address, [&topic, &[]], blocks.clone(), any).await?;
            let mut found = logs.into_iter().map(|(it, _)| SheetPart {
                previous: abi::our_hash(it.previous),
                packed: it.leaves.into(),
            });
            let part = found.find(|it| it.link() == link);
            let part =
                part.ok_or_else(|| Error::Node("its logs lack a sheet's holdings".into()))?;
            link = part.previous;
            parts.push(part);
        }
        parts.reverse();
        Ok(parts)
    }
}
