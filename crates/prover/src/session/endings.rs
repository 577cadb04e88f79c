//! The two requests that end a lease, and what follows if either is late.
//!
//! A report of running out of time counts for `slash_delay` after a proof no longer does, and may save
//! the bond. There is no time for a second try. So a majority says whether
//! a request was late, and a majority is given each report.

use std::time::Duration;

use coppice_client::{Client, Error, Signer, SpanProof};
use coppice_market::{
    Claim, FailureCause, GiveBack, LeaseId, LeaseOutcome, Objection, RefusalCode,
};
use coppice_protocol::{AttemptPage, AttemptsQuery};
use tokio::time::{sleep, timeout};

use crate::retry::until_answered;

/// How long a report waits for a majority's answer. A daemon has to work with one coordinator in reach.
const TIMEOUT: Duration = Duration::from_secs(5);
/// How often a daemon whose proof is said to be late asks how long it has left for its report.
const CLOCK_PAUSE: Duration = Duration::from_millis(250);

fn is_late<T>(answer: &Result<T, Error>) -> bool {
    answer.as_ref().is_err_and(|refusal| refusal.is(RefusalCode::LeaseExpired))
}

/// A proof is refused as late only on a majority's word.
pub(super) async fn deliver(
    signer: &Signer,
    terms: Claim,
    proof: SpanProof,
) -> Result<LeaseOutcome, Error> {
    let answer = signer.deliver_span(terms, proof.clone()).await;
    if !is_late(&answer) {
        return answer;
    }
    tokio::select! {
        biased;
        agreed = Box::pin(signer.deliver_to_a_majority(terms, proof)) => agreed,
        // On a thin link those copies could outlast the time for the report.
        () = Box::pin(until_report_is_due(signer.client(), terms.lease)) => answer,
    }
}

/// Waits until a majority says that no proof counts any more, and half of the time for a report has gone.
async fn until_report_is_due(client: &Client, lease: LeaseId) {
    let query = AttemptsQuery { job: lease.job, from: lease.attempt };
    loop {
        sleep(CLOCK_PAUSE).await;
        let Ok(genesis) = client.genesis().await else { continue };
        let is_due = |page: AttemptPage| {
            let open = page.open.iter().find(|it| it.lease == lease);
            let end = open.and_then(|it| it.make_good_until.or(Some(it.term?.expires_at)));
            let wait = genesis.rules.slash_delay.scaled(1, 2);
            end.is_some_and(|end| page.lease_time >= end + wait)
        };
        if client.agreed_attempts(query, is_due).await == Ok(true) {
            return;
        }
    }
}

pub(super) async fn give_back(
    signer: &Signer,
    terms: Claim,
    cause: FailureCause,
    objection: Option<Objection>,
) -> Result<(), Error> {
    let give_back = GiveBack { lease: terms.lease, terms: terms.terms, cause, objection };
    let answer = report(signer, give_back.clone()).await;
    if is_late(&answer) && cause != FailureCause::OutOfTime {
        return report(
            signer,
            GiveBack { cause: FailureCause::OutOfTime, objection: None, ..give_back },
        )
        .await;
    }
    answer
}

async fn report(signer: &Signer, give_back: GiveBack) -> Result<(), Error> {
    let answer = until_answered(|| signer.send_give_back(give_back.clone())).await;
    let request = signer.sign(give_back).await?;
    match timeout(TIMEOUT, Box::pin(signer.client().send_to_a_majority(&request))).await {
        Err(_) | Ok(Err(Error::Unreachable { .. })) => answer,
        Ok(agreed) => agreed.map(drop),
    }
}
