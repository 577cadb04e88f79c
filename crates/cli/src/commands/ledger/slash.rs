//! `coppice ledger slash`

use bytes::Bytes;
use coppice_audit::{Grounds, check_slash};
use coppice_market::{Evidence, LeaseId, Slash};
use coppice_protocol::SlashReport;
use serde_json::{Value, json};

use crate::failure::{Exit, Failure, Outcome};
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::{Table, date, length};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The lease, as the ledger names it: ROLLUP/BATCH/LEVEL.INDEX/ATTEMPT
    lease: LeaseId,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { lease, network }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let (report, genesis) = (client.slash(lease).await?, client.genesis().await?);
    let membership = client.membership().await?;
    let grounds = check_slash(&report, &genesis, &membership).map(describe).map_err(|error| {
        let message = format!("the evidence does not hold: {error:#}; tell the coordinators");
        Failure::new(Exit::Failed, "bad_evidence", message)
    })?;

    let Slash { prover, amount, time, .. } = report.slash;
    let mut table = Table::default();
    table.field("lease", lease).field("prover", prover).field("burnt", amount);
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
    }
}

fn evidence(SlashReport { slash, proof, verdicts }: &SlashReport) -> Value {
    let hex = |bytes: &Bytes| format!("0x{}", hex::encode(bytes));
    match &slash.evidence {
        Evidence::Expiry { claim, term, settled_at } => {
            json!({ "kind": "expiry", "claim": hex(claim), "term": term, "settled_at": settled_at })
        }
        Evidence::Forgery { delivery, task, .. } => {
            let (proof, verdicts) = (proof.as_ref().map(hex), verdicts.as_ref().map(hex));
            json!({
                "kind": "forgery", "delivery": hex(delivery), "task": task, "proof": proof,
                "verdicts": verdicts,
            })
        }
    }
}
