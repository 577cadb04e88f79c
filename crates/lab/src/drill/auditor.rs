//! Reads the ledger as it grows, and all of it again at the end.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use coppice_client::Client;
use coppice_market::{Entry, Reason, Slash};
use coppice_proof::Address;
use coppice_protocol::{LedgerQuery, MAX_PAGE};
use futures::{StreamExt, TryStreamExt, stream};

use crate::history::Fact;
use crate::live::Recorder;

const READING_INTERVAL: Duration = Duration::from_secs(1);
const READS_AT_ONCE: usize = 128;

/// Takes each page from another node, so that a node whose ledger differs is caught out.
pub struct Auditor<'a> {
    nodes: &'a [Client],
    recorder: &'a Recorder,
    next_serial: u64,
    pages: usize,
}

impl<'a> Auditor<'a> {
    /// An auditor with a client that prefers each node.
    pub fn new(nodes: &'a [Client], recorder: &'a Recorder) -> Self {
        Self { nodes, recorder, next_serial: 0, pages: 0 }
    }

    /// Keeps up with the ledger. It is safe to cancel.
    pub async fn follow(&mut self) -> Result<Infallible> {
        loop {
            if self.read_page().await.context("the ledger could not be followed")? < MAX_PAGE {
                tokio::time::sleep(READING_INTERVAL).await;
            }
        }
    }

    /// Reads `accounts` between two readings of the ledger to its end. The second starts over, to
    /// show that nothing which was read before a fault has changed since.
    pub async fn close(&mut self, accounts: impl Iterator<Item = Address>) -> Result<()> {
        while self.read_page().await? > 0 {}
        let accounts = accounts.zip(self.nodes.iter().cycle()).map(async |(account, node)| {
            let view = Box::new(node.account(account).await?);
            self.recorder.record(Fact::Account { account, view });
            anyhow::Ok(())
        });
        stream::iter(accounts).buffer_unordered(READS_AT_ONCE).try_collect::<()>().await?;

        let node = self.next_node();
        let entries = node.market().await?.supply.next_serial;
        let mut again = node.follow_ledger(LedgerQuery::default()).take(entries as usize);
        while let Some(entry) = again.try_next().await? {
            self.recorder.record(Fact::Entry(Box::new(entry)));
        }
        self.recorder.record(Fact::LedgerEnded { entries });
        Ok(())
    }

    /// Records the next page, with the evidence for its slashes, and says how long it was.
    async fn read_page(&mut self) -> Result<usize> {
        let node = self.next_node();
        let page =
            node.ledger(LedgerQuery { from: self.next_serial, ..LedgerQuery::default() }).await?;
        let evidence = stream::iter(&page.entries).map(|entry| evidence_for(entry, node));
        let evidence: Vec<_> = evidence.buffered(MAX_PAGE).try_collect().await?;
        for (&entry, slash) in page.entries.iter().zip(evidence) {
            self.recorder.record(Fact::Entry(Box::new(entry)));
            slash.into_iter().for_each(|slash| self.recorder.record(Fact::Slash(slash)));
            self.next_serial = entry.serial + 1;
        }
        Ok(page.entries.len())
    }

    fn next_node(&mut self) -> &'a Client {
        self.pages += 1;
        &self.nodes[self.pages % self.nodes.len()]
    }
}

async fn evidence_for(entry: &Entry, node: &Client) -> Result<Option<Box<Slash>>> {
    let Reason::Slash(lease) = entry.reason else { return Ok(None) };
    let report = node.slash(lease).await;
    let report =
        report.map_err(|error| anyhow!("the slash of {lease} has no evidence: {error}"))?;
    Ok(Some(Box::new(report.slash)))
}
