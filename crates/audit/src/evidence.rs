//! Whether a slash was deserved, taking no coordinator's word for it.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use coppice_market::{Blob, Claim, Delivery, Evidence, Membership, Span};
use coppice_proof::{Address, CheckError, SpanTask, SystemName, Systems, Task};
use coppice_protocol::log::accusers;
use coppice_protocol::{SignedRequest, SlashReport};

use crate::RuleHistory;

/// Earlier rules ignored what a delivery said of children.
const FIRST_VERSION_WITH_SPANS: u32 = 8;

/// What a slash's evidence shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grounds {
    /// The lease was claimed, and the slash waited out its term. That no proof came cannot be shown.
    Expiry {
        /// The key that signed the claim in the prover's name.
        signer: Address,
        /// How long the prover had.
        allowed: Span,
    },
    /// A proof was signed for and fails its check, as a majority found at the time.
    Forgery {
        /// The key that signed the delivery in the prover's name.
        signer: Address,
        /// What is wrong with the proof.
        flaw: String,
    },
    /// A proof was signed for and a majority found it bad, but it cannot be checked again here.
    Verdicts {
        /// The key that signed the delivery in the prover's name.
        signer: Address,
        /// The proof system whose backend that would take.
        system: SystemName,
        /// Why that is unavailable.
        reason: String,
    },
}

/// Checks a slash's evidence, and says what it shows or why it does not hold. The lease was offered
/// while these `entries` of the ledger were made, so the rules of that time bound the amount. If its batch
/// `was_late`, it may have had no time to make good.
pub fn check_slash(
    report: &SlashReport,
    history: &RuleHistory,
    entries: RangeInclusive<u64>,
    was_late: bool,
    systems: &Systems,
    membership: &Membership,
) -> Result<Grounds> {
    let most_jobs = history.most_jobs_in_a_lease(entries.clone(), report.slash.lease.job.position);
    let (SlashReport { slash, proof, .. }, rules) =
        (report, history.harshest_during(entries.clone()));
    ensure!(
        slash.made_at() == slash.time
            || slash.made_at() < slash.time
                && membership.eras.iter().any(|era| era.since == slash.time),
        "it has two dates for no reason"
    );
    let largest_bond = rules.working_stake().scaled(most_jobs, 1);
    match &slash.evidence {
        Evidence::Expiry { claim, term, settled_at } => {
            let claim = SignedRequest::open_stored::<Claim>(claim, history.network)?;
            let claimed = (claim.account, claim.request.lease);
            ensure!(claimed == (slash.prover, slash.lease), "the claim is for another lease");
            ensure!(!claim.request.is_renewal, "the claim only renews the offer");
            ensure!(*settled_at >= term.expires_at + rules.slash_delay, "it settled too soon");
            let make_good = history.least_make_good(entries, slash.time, membership);
            let has_waited = *settled_at >= term.make_good_until(make_good) + rules.slash_delay;
            ensure!(has_waited || was_late, "it left no time to make good");
            ensure!(slash.amount <= largest_bond, "it took more than any bond");
            Ok(Grounds::Expiry { signer: claim.signer, allowed: term.expires_at - term.claimed_at })
        }
        Evidence::Forgery { delivery, task, inner, .. } => {
            let proof = proof.as_ref().context("the bad proof is missing")?;
            let signed = SignedRequest::open_stored::<Delivery>(delivery, history.network)?;
            let delivered = (signed.account, signed.request.lease, signed.request.proof);
            let expected = (slash.prover, slash.lease, Blob::of(proof));
            ensure!(delivered == expected, "the delivery is of another proof");
            let is_its_task = (task.prover, task.statement.job) == (slash.prover, slash.lease.job);
            ensure!(is_its_task, "the proof was checked against another task");
            if history.version_at(slash.time, membership) >= Some(FIRST_VERSION_WITH_SPANS) {
                // A span's proof fails against any children but those that its prover has named.
                let children = SignedRequest::stored_children(delivery)?;
                let is_its_own = children.is_none_or(|it| task.children == Some(it));
                ensure!(is_its_own, "the proof was checked against other children");
            }
            let is_asked_of_it = inner.iter().all(|it| it.prover == slash.prover);
            ensure!(is_asked_of_it, "the proof was checked against another prover's jobs");
            let (signer, system) = (signed.signer, task.profile.system);
            let span = SpanTask { top: Task::clone(task), inner: inner.clone() };
            let grounds =
                match systems.get(system).or(history.systems.get(system))?.check_span(&span, proof)
                {
                    Ok(_) => bail!("the proof is valid"),
                    Err(CheckError::Rejected(flaw)) => Grounds::Forgery { signer, flaw },
                    Err(CheckError::Unavailable(reason)) => {
                        Grounds::Verdicts { signer, system, reason }
                    }
                };
            let accusers = accusers(report, history.network);
            let is_majority = membership.was_majority(slash.time, &accusers);
            ensure!(is_majority, "no majority of the coordinators of the time signed verdicts");
            ensure!(slash.amount <= rules.forgery_slash(largest_bond), "it took more than it may");
            Ok(grounds)
        }
    }
}
