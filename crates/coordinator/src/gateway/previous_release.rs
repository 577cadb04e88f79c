//! What programs of release 0.3.0 cannot do on a network with spans.
//!
//! They lack the recursive stand-in, and take no bond to be above a single job's. A worker would abstain on
//! such proofs, and an audit would call such slashes unfounded. So no such worker is linked once there are
//! spans, and no such audit is shown those slashes.

use std::slice;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{
    Amendment, AmendmentConsent, AmendmentStatus, Change, Evidence, Market, Refusal, Rules, Signed,
    Slash,
};
use coppice_proof::{MachineName, StandIn};
use coppice_protocol::{ApiError, ErrorCode, codec};

use super::{Reads, Writes};
use crate::peers::Topic;
use crate::replica::Replica;

/// What a worker is told.
pub(crate) const WORKER_REFUSAL: &str =
    "this network leases spans, which a worker of release 0.3.0 cannot check; upgrade the worker";
/// How long a member has to name its workers.
const PATIENCE: Duration = Duration::from_secs(5);

impl Reads {
    /// Fails if an audit of release 0.3.0 could misjudge any of the `slashes`. The network began with the `first` rules.
    pub(crate) async fn check_previous_can_judge(
        &self,
        slashes: Vec<&Slash>,
        first: &Rules,
    ) -> Result<(), ApiError> {
        let mildest = self.replica.look(|market| mildest_rules(market, first)).await;
        for Slash { lease, amount, evidence, .. } in slashes {
            let (is_known, most) = match evidence {
                Evidence::Expiry { .. } => (true, mildest.working_stake()),
                Evidence::Forgery { task, .. } => (
                    task.profile.system != StandIn::recursive_name(),
                    mildest.forgery_slash(mildest.working_stake()),
                ),
            };
            if !is_known
                || *amount > most
                    && self.storage.lease(*lease).await?.is_some_and(|it| it.height > 0)
            {
                let advice = format!(
                    "release 0.3.0 cannot check the slash for {lease}; upgrade this program"
                );
                return Err(ApiError::new(ErrorCode::Unsupported, advice));
            }
        }
        Ok(())
    }
}

/// Of all the rules that have been in force, those that allow the smallest slashes.
fn mildest_rules(market: &Market, first: &Rules) -> Rules {
    let (mut rules, mut mildest) = (first.clone(), first.clone());
    for agreed in market.amendments() {
        rules = rules.amended_by(slice::from_ref(agreed));
        mildest.minimum_stake = mildest.minimum_stake.min(rules.minimum_stake);
    }
    mildest
}

fn allows_spans(amendment: &Amendment) -> bool {
    let allows = |it: &Change| matches!(it, Change::Set(rule) if rule.name == "max_span_height" && rule.value > 0);
    amendment.changes.iter().any(allows)
}

/// Whether spans have been allowed by an amendment that `counts`, or are now. Open batches outlast the rule.
fn has_spans(market: &Market, counts: fn(AmendmentStatus) -> bool) -> bool {
    market.rules().max_span_height > 0
        || market.amendments().iter().any(|it| counts(it.status) && allows_spans(&it.amendment))
}

/// Whether a worker of release 0.3.0 may join. One that has is left until the notice period is over.
pub(crate) fn takes_workers(market: &Market) -> bool {
    !has_spans(market, |status| status != AmendmentStatus::Cancelled)
}

/// Returns once every worker of release 0.3.0 has to go.
pub(crate) async fn until_workers_must_go(replica: &Replica) {
    let is_in_force = |status| matches!(status, AmendmentStatus::InForce { .. });
    loop {
        let next = replica.applied() + 1;
        if replica.look(|market| has_spans(market, is_in_force)).await {
            return;
        }
        replica.reached(next).await;
    }
}

impl Writes {
    /// Refuses a member's consent to spans while it has a worker of release 0.3.0. A member that
    /// does not answer is taken to be down, and so to have no worker linked.
    pub(super) async fn check_workers(
        &self,
        consent: &Signed<AmendmentConsent>,
    ) -> Result<(), ApiError> {
        let (member, peers) = (consent.signer, &self.arrivals.peers);
        let names: Vec<MachineName> = if !allows_spans(&consent.request.amendment) {
            Vec::new()
        } else if member == self.coordinator {
            self.storage.workers.of_previous_release()
        } else {
            let question = peers.message(Topic::OldWorkers, &());
            peers.ask(member, question, PATIENCE).await.unwrap_or_default()
        };
        let Some(name) = names.first() else { return Ok(()) };
        let (more, advice) = (names.len() - 1, "upgrade it, and then consent again");
        let others = if more > 0 { format!(" (and {more} more)") } else { String::new() };
        Err(Refusal::BadAmendment(format!(
            "the worker {name}{others} of {member} runs release 0.3.0, which cannot check spans; {advice}"
        ))
        .into())
    }

    /// Answers [`Topic::OldWorkers`].
    pub(crate) fn answer_old_workers(&self) -> Bytes {
        codec::encode(&self.storage.workers.of_previous_release())
    }
}
