//! `coppice prover status`

use coppice_market::{ProverView, Standing, Tally};
use serde::Serialize;

use crate::account::Account;
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    account: Account,
    prover: Option<ProverView>,
}

pub(crate) async fn run(Arguments { whose, network }: Arguments, output: Output) -> Outcome {
    let (client, address) = (network.client()?, whose.address()?);
    let (account, prover) = (Account::read(&client, address).await?, client.prover(address).await?);

    let mut table = account.table();
    table.field("standing", explain(prover.as_ref().map(|prover| prover.standing)));
    if let Some(ProverView { slots, tally, assignments, .. }) = &prover {
        let Tally { won, expired, forged, rewards, slashed, .. } = tally;
        table
            .field("earned", format!("{rewards} for {won} jobs"))
            .field(
                "lost",
                format!("{slashed} for {expired} expired leases and {forged} bad proofs"),
            )
            .field("slots", format!("{} of {slots} in use", assignments.len()));
        for job in assignments {
            let kind = if job.expires_at.is_some() { "lease" } else { "offer" };
            table.field(kind, format!("{}, reward {}, bond {}", job.lease, job.reward, job.bond));
        }
    }
    output.print(&Status { account, prover }, table);
    Ok(())
}

fn explain(standing: Option<Standing>) -> &'static str {
    match standing {
        None => "has never run; start it with `coppice prover run`",
        Some(Standing::Ready) => "ready for the next job",
        Some(Standing::Busy) => "busy in every slot",
        Some(Standing::Stopped) => "stopped; start it with `coppice prover run`",
        Some(Standing::Paused) => "paused after missing an offer; check that it is running",
        Some(Standing::ShortOfStake) => "short of stake; add some with `coppice stake deposit`",
    }
}
