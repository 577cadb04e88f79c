//! `coppice batch submit --dry-run`, and the warning that a real submission gives.

use std::time::Duration;

use coppice_client::{BatchOptions, Client, Signer};
use coppice_market::{Admission, Amount, Quote, QuoteQuery, Timestamp};
use coppice_proof::{BatchId, Epoch, Sequence, Transactions};

use crate::failure::{Failure, Outcome};
use crate::options::BackendOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, length};

/// An accepted batch is reported after this long, with or without its estimate.
const ESTIMATE_TIMEOUT: Duration = Duration::from_secs(5);

/// The reasons for which a batch has no estimate.
const UNSERVED: &str = "no prover is available at the network's price, or an earlier batch is stuck, perhaps at a lower price. \
    Provers in service may have higher floors (`coppice rules show` has the price), refuse the rollup, or lack its proof system";

/// A submission that will not be sent.
pub(super) struct DryRun<'a> {
    pub(super) query: QuoteQuery,
    /// The number and epoch that the user named.
    pub(super) name: (Option<Sequence>, Option<Epoch>),
    pub(super) options: BatchOptions,
    pub(super) transactions: &'a Transactions,
    pub(super) backends: &'a BackendOptions,
}

impl DryRun<'_> {
    /// Prints the quote, and then fails as the submission would.
    pub(super) async fn run(self, signer: &Signer, output: Output) -> Outcome {
        let (client, name) = (signer.client(), self.query.rollup);
        let rollup = client.rollup(name).await?;
        let system = rollup.next_terms().system;
        let systems = self.backends.checkers(client, &[system]).await?;
        if let Some(reason) = systems.get(system).ok().and_then(|it| it.outage()) {
            if self.backends.programs().contains_key(&system) {
                return Err(Failure::bad_backend(system, reason));
            }
            tracing::warn!("without --backend, this quotes the work of {name}'s last final batch");
        }
        let start = self.options.rewind.map(|rewind| rewind.state);
        let quote =
            client.quote_transactions(self.query, systems, start, self.transactions).await?;

        let (next, (sequence, epoch)) = (quote.batch, self.name);
        if sequence.is_some_and(|sequence| sequence < next.sequence) {
            let advice =
                format!("only the next batch, {next}, has a quote; try `coppice batch status`");
            return Err(Failure::bad_input("already_submitted", advice));
        }
        let (sequence, epoch) = (sequence.unwrap_or(next.sequence), epoch.unwrap_or(next.epoch));
        let batch = BatchId { sequence, epoch, ..next };
        let quote = signer.rehearse(self.options, batch, self.transactions, quote).await?;

        output.print(&quote, format!("{}\nNothing was sent or paid.", table(&quote)));
        if quote.is_at_risk() {
            tracing::warn!("{next} {}", risk(quote.estimate, quote.deadline));
        }
        quote.refusal.map_or(Ok(()), |refusal| Err(refusal.into()))
    }
}

fn table(quote: &Quote) -> Table {
    let Quote { batch, time, fee, least_cost, likely_cost, handling_fee, .. } = *quote;
    let when = |at: Timestamp| match at < time {
        true => format!("{}, which has passed", date(at)),
        false => format!("{}, in {}", date(at), length(at - time)),
    };
    let mut table = Table::default();
    table
        .field("batch", batch)
        .field("fee", format!("{fee} in escrow; what provers do not earn is refunded"))
        .field("cost", format!("{likely_cost} likely, and at least {least_cost}"))
        .field("handling fee", format!("{handling_fee} more, burnt"));
    if let Quote { price, highest_fee: highest_fee @ Amount(1..), .. } = *quote {
        table
            .field("price", format!("{price} for a second of work"))
            .field("highest fee", format!("{highest_fee} for both fees, whatever the load"));
    }
    table
        .field("final at about", quote.estimate.map_or("unknown".into(), when))
        .field("deadline", when(quote.deadline));
    table
}

fn risk(estimate: Option<Timestamp>, deadline: Timestamp) -> String {
    match estimate {
        Some(at) => format!("is expected to miss its window by {}", length(at - deadline)),
        None => format!("may miss its window: {UNSERVED}"),
    }
}

/// Warns if a batch that has just been accepted is not expected to be final by its deadline.
pub(super) async fn warn_if_at_risk(client: &Client, admission: Admission) {
    let Admission { batch, admitted_at, deadline, .. } = admission;
    if deadline <= admitted_at {
        tracing::warn!("{batch} is late already: its window had closed before it was accepted");
    } else if let Ok(Ok(status)) =
        tokio::time::timeout(ESTIMATE_TIMEOUT, client.trusting_one().batch(batch)).await
        && status.is_at_risk()
    {
        tracing::warn!("{batch} {}", risk(status.estimate, deadline));
    }
}
