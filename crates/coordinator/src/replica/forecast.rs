//! A copy of the market that runs ahead of the log's commits, and gives notice of the leaves that it offers.

use coppice_market::{Command, Event, Market};
use coppice_pages::Page;
use coppice_protocol::log::{Finding, Request};

use super::Replica;
use super::early_witnesses::batch_of_witness;

/// Whether the leaves of a tight batch wait for this `finding` to be logged: the batch's, or a witness's.
pub(crate) fn starts_tight_leaves(request: &Request, finding: &Finding, market: &Market) -> bool {
    match (request, finding.tree()) {
        (Request::Submit(signed), Some(tree)) => {
            market.would_be_tight(signed.request.batch.rollup, tree)
        }
        _ => {
            batch_of_witness(request).is_some_and(|it| market.is_to_come(it) || market.is_tight(it))
        }
    }
}

pub(crate) struct Forecast<'a> {
    replica: &'a Replica,
    market: Page<Market>,
    /// The last entry that the replica had applied when it was copied.
    pub(crate) began_after: u64,
}

impl Replica {
    pub(crate) fn forecast(&self) -> Forecast<'_> {
        let market = self.market.read();
        Forecast { replica: self, began_after: self.applied(), market: market.clone() }
    }
}

impl Forecast<'_> {
    /// Applies the `commands` of the entry at `index`, which may never be committed.
    pub(crate) fn apply(&mut self, index: u64, commands: impl Iterator<Item = Command>) {
        let mut events = Vec::new();
        commands.for_each(|command| _ = self.market.apply(command, &mut events));
        Page::seal(&self.market);
        let (market, mut switchboard) =
            (self.replica.checked(&self.market), self.replica.switchboard.lock());
        // The replica counts an entry as applied before it takes the switchboard. So no notice follows its offer.
        if self.replica.applied() < index {
            for event in &events {
                if let Event::Offered(offer) = event {
                    switchboard.foretell(offer, &market);
                }
            }
        }
    }
}
