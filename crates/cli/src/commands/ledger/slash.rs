//! `coppice ledger slash`

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use coppice_coordinator::accusers;
use coppice_market::{Blob, Claim, Delivery, Evidence, LeaseId, Membership, Slash};
use coppice_proof::{CheckError, Task};
use coppice_protocol::{GenesisFile, SignedRequest, SlashReport};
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
    let grounds = check(&report, &genesis, &membership).await.map_err(|error| {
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

/// Checks the evidence here, taking no coordinator's word, and says what it shows.
async fn check(
    report: &SlashReport,
    genesis: &GenesisFile,
    membership: &Membership,
) -> Result<String> {
    let SlashReport { slash, proof, .. } = report;
    match &slash.evidence {
        Evidence::Expiry { claim, term, .. } => {
            let claim = SignedRequest::decode(claim.clone())?.open::<Claim>(genesis.id())?;
            let claimed = (claim.account, claim.request.lease);
            ensure!(claimed == (slash.prover, slash.lease), "the claim is for another lease");
            let (signer, allowed) = (claim.signer, length(term.expires_at - term.claimed_at));
            Ok(format!("expiry: {signer} signed the claim, and no proof came in {allowed}"))
        }
        Evidence::Forgery { delivery, task, .. } => {
            let proof = proof.as_ref().context("the bad proof is missing")?;
            let signed = SignedRequest::decode(delivery.clone())?.open::<Delivery>(genesis.id())?;
            let expected =
                Delivery { lease: slash.lease, proof: Blob::of(proof), ..signed.request };
            let delivered = (signed.account, signed.request);
            ensure!(delivered == (slash.prover, expected), "the delivery is of another proof");
            let flaw = flaw(task, proof, genesis)?;
            let accusers = accusers(report, genesis.id()).await;
            let is_majority = membership.was_majority(slash.time, &accusers);
            ensure!(is_majority, "no majority of the coordinators of the time signed verdicts");
            Ok(format!("forgery: {} signed for a proof that fails ({flaw})", signed.signer))
        }
    }
}

fn flaw(task: &Task, proof: &[u8], genesis: &GenesisFile) -> Result<String> {
    match genesis.systems().get(task.profile.system)?.check(task, proof) {
        Ok(_) => bail!("the proof is valid"),
        Err(CheckError::Rejected(flaw)) => Ok(flaw),
        Err(unavailable) => Err(unavailable.into()),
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
