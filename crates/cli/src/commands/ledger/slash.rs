//! `coppice ledger slash`

use bytes::Bytes;
use coppice_audit::{Grounds, RuleHistory, check_slash};
use coppice_market::{Evidence, LeaseId, Slash};
use coppice_protocol::SlashReport;
use serde_json::{Value, json};

use crate::failure::{Exit, Failure, Outcome};
use crate::options::{BackendOptions, NetworkOptions};
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, length};

const EXAMPLES: &str = "\
Example:
  coppice ledger slash heron/12/3.4/0";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The lease, as the ledger names it: ROLLUP/BATCH/LEVEL.INDEX/ATTEMPT
    lease: LeaseId,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { lease, network, backends } = arguments;
    let client = network.client()?;
    let (report, genesis) = (client.slash(lease).await?, client.genesis().await?);
    let (membership, systems) =
        (client.membership().await?, backends.checkers(&client, &[]).await?);
    let history = RuleHistory::new(&genesis, client.rulebook().await?.amendments);
    let was_late = client.agreed_batch(lease.job.batch).await?.late;
    let grounds = check_slash(&report, &history, 0..=u64::MAX, was_late, &systems, &membership)
        .map(describe)
        .map_err(|error| {
            let message = format!("the evidence does not hold: {error:#}; tell the coordinators");
            Failure::new(Exit::Failed, "bad_evidence", message)
        })?;

    let (Slash { prover, amount, .. }, time) = (&report.slash, report.slash.made_at());
    let mut table = Table::default();
    let span = super::entry::describe_spans(&client, [lease])
        .await
        .remove(&lease)
        .map(|it| format!(", {it}"));
    table
        .field("lease", format!("{lease}{}", span.unwrap_or_default()))
        .field("prover", prover)
        .field("burnt", amount);
    table.field("when", date(time)).field("why", &grounds);
    let data = json!({
        "lease": lease.to_string(), "prover": prover, "amount": amount, "time": time,
        "grounds": grounds, "evidence": evidence(&report),
    });
    output.print(&data, table);
    Ok(())
}

fn describe(grounds: Grounds) -> String {
    match grounds {
        Grounds::Expiry { signer, allowed } => {
            format!("expiry: {signer} signed the claim, and no proof came in {}", length(allowed))
        }
        Grounds::Forgery { signer, flaw } => {
            format!("forgery: {signer} signed for a proof that fails ({flaw})")
        }
        Grounds::Verdicts { signer, system, reason } => format!(
            "forgery: {signer} signed for a proof that a majority found bad. It was not checked \
             again, for want of {system} ({reason})"
        ),
    }
}

fn evidence(SlashReport { slash, proof, verdicts }: &SlashReport) -> Value {
    let hex = |bytes: &Bytes| format!("0x{}", hex::encode(bytes));
    match &slash.evidence {
        Evidence::Expiry { claim, term, settled_at } => {
            json!({ "kind": "expiry", "claim": hex(claim), "term": term, "settled_at": settled_at })
        }
        Evidence::Forgery { delivery, task, inner, .. } => {
            let (proof, verdicts) = (proof.as_ref().map(hex), verdicts.as_ref().map(hex));
            json!({
                "kind": "forgery", "delivery": hex(delivery), "task": task, "proof": proof,
                "inner": inner, "verdicts": verdicts,
            })
        }
    }
}
