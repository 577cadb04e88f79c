//! Checking, as an outsider, who vouched for a slash.

use std::collections::BTreeSet;

use coppice_market::{Command, Evidence, ProofFinding};
use coppice_proof::Address;

use super::Record;
use crate::{NetworkId, Opener, SlashReport};

/// Everyone whose signature in `report` says that the slashed prover's delivery failed its check.
/// A slash for forgery was deserved only if these include a majority of the coordinators.
pub fn accusers(report: &SlashReport, network: NetworkId) -> BTreeSet<Address> {
    let (Evidence::Forgery { delivery, task, .. }, Some(record)) =
        (&report.slash.evidence, &report.verdicts)
    else {
        return BTreeSet::new();
    };
    let failed = ProofFinding { task: task.digest(), valid: None };
    let commands = Record::recover(record, &Opener::new(network)).unwrap_or_default();
    let verdicts = commands.into_iter().flat_map(|command| match command {
        Command::Deliver(vetted)
            if vetted.signed.envelope == delivery && vetted.finding == failed =>
        {
            vetted.verdicts
        }
        _ => Vec::new(),
    });
    verdicts.map(|verdict| verdict.coordinator).collect()
}
