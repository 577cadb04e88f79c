//! How one rollup stands, as far as its operator would want to be woken.

use std::ops::Range;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_market::{
    Admission, AgreedAmendment, AmendmentStatus, Amount, BatchRecord, BatchView, QuoteQuery,
    RollupView, Rules, Span, Timestamp,
};
use coppice_proof::{BatchId, RollupName, Sequence};
use coppice_protocol::BatchesQuery;
use coppice_telemetry::Scrape;
use serde::Serialize;
use tokio::time::timeout;

use crate::failure::{Exit, Failure, Outcome};

/// A late batch still counts for this long after it is final, so that no periodic check misses it.
const LATE_MEMORY: Span = Span::seconds(300);
/// The longest wait for final batches. It leaves a monitor's read time for the rest.
const HISTORY_PATIENCE: Duration = Duration::from_secs(6);

#[derive(Clone, Serialize)]
pub(super) struct Health {
    pub(super) rollup: RollupName,
    pub(super) backlog: u64,
    pub(super) backlog_limit: u32,
    /// The operator's.
    pub(super) balance: Amount,
    /// How many more batches like the latest the balance pays for, before any refund.
    pub(super) funded_batches: Option<u64>,
    last_accepted_at: Option<Timestamp>,
    /// Every batch up to this one is final.
    pub(super) last_final: Option<Sequence>,
    /// What that batch cost, and its time from its seal until it was final, if it could be read.
    pub(super) last_final_cost: Option<Amount>,
    pub(super) last_final_latency_ms: Option<Span>,
    late: Vec<BatchId>,
    /// The open batches that are not late yet, and have no estimate within their deadlines.
    at_risk: Vec<BatchId>,
    failing: Vec<BatchId>,
    /// Whether some final batch could not be read. The latest batch may then be unknown.
    pub(super) lacks_history: bool,
    /// Whether `late` may lack such a batch.
    may_miss_late: bool,
}

impl Health {
    pub(super) async fn read(client: &Client, name: RollupName) -> Result<Self, Error> {
        let (rollup, market, genesis, rulebook) = tokio::try_join!(
            client.rollup(name),
            client.market(),
            client.genesis(),
            client.rulebook()
        )?;
        let read_page = |end, limit| {
            client.recent_batches(BatchesQuery { rollup: name, before: Some(end), limit })
        };
        let (account, (batches, has_final_batches)) = tokio::try_join!(
            client.account(rollup.operator),
            latest_batches(&read_page, rollup.next_final..rollup.next_sequence, market.time)
        )?;
        // The market marks a batch at its next reading of the clock.
        let is_late = |BatchView { record, .. }: &BatchView| {
            record.late || (record.is_open() && record.admission.deadline < market.time)
        };
        let those = |is_so: &dyn Fn(&BatchView) -> bool| {
            let current = batches.iter().rev().filter(|it| is_current(&it.record, market.time));
            current.filter(|it| is_so(it)).map(|it| it.record.admission.batch).collect()
        };
        let latest = batches.first().map(|it| it.record.admission);
        let cost = match batches.first() {
            None if !has_final_batches => quoted_cost(client, name).await,
            None => None,
            Some(BatchView { record, .. }) => {
                let rules = (&genesis.first_rules(), &rulebook.amendments[..]);
                let handling_fee = present_handling_fee(record, &rollup, rules);
                Some(present_fee(client, record, &rollup).await?.saturating_add(handling_fee))
            }
        };
        let newest_final = batches.iter().map(|it| it.record).find(|it| it.finality.is_some());
        let last_final = newest_final.map(|it| it.admission.batch.sequence);
        Ok(Self {
            rollup: name,
            backlog: rollup.next_sequence.0.saturating_sub(rollup.next_final.0),
            backlog_limit: rollup.next_terms().backlog_limit,
            balance: account.balance,
            funded_batches: cost.and_then(|cost| account.balance.0.checked_div(cost.0)),
            last_accepted_at: latest.map(|it| it.admitted_at),
            last_final: last_final.or(rollup.next_final.0.checked_sub(1).map(Sequence)),
            last_final_cost: newest_final.map(|it| it.cost()),
            last_final_latency_ms: newest_final.and_then(|it| it.latency()),
            late: those(&is_late),
            at_risk: those(&|it| it.is_at_risk() && !is_late(it)),
            failing: those(&|it| it.record.is_open() && it.record.failing.is_some()),
            lacks_history: !has_final_batches,
            may_miss_late: !has_final_batches
                && rollup.on_time_since.is_none_or(|it| market.time <= it + LATE_MEMORY),
        })
    }

    /// What cannot be judged is no success. A known trouble comes before what is unknown.
    pub(super) fn verdict(&self, least_funded: u64) -> Outcome {
        match self.troubles(least_funded).as_slice() {
            [] if self.lacks_history && self.funded_batches.is_none() => Err(Failure::new(
                Exit::Unreachable,
                "unavailable",
                "the final batches cannot be read, so the balance may be low; try again",
            )),
            [] if self.may_miss_late => Err(Failure::new(
                Exit::Unreachable,
                "unavailable",
                "the final batches cannot be read, and one of them may have been late; try again",
            )),
            [] => Ok(()),
            troubles => Err(Failure::new(Exit::Failed, "unhealthy", troubles.join("; "))),
        }
    }

    /// A sentence for each thing that is wrong. The balance should pay for `least_funded` batches.
    fn troubles(&self, least_funded: u64) -> Vec<String> {
        let states = [(&self.failing, "failing"), (&self.late, "late"), (&self.at_risk, "at risk")];
        let mut troubles = Vec::from_iter(states.iter().filter_map(|(batches, state)| {
            Some(match batches.split_first()? {
                (only, []) => format!("{only} is {state}"),
                (first, rest) => format!("{first} and {} more are {state}", rest.len()),
            })
        }));
        // With a limit of one, every open batch fills the backlog.
        if self.backlog >= u64::from(self.backlog_limit).max(2) {
            troubles.push("the backlog is full".into());
        }
        if let Some(funded) = self.funded_batches.filter(|&it| it < least_funded) {
            troubles.push(format!("the balance pays for only {funded} more batches"));
        }
        troubles
    }

    pub(super) fn measure(&self, scrape: &mut Scrape) {
        let count = |batches: &[BatchId]| Some(batches.len() as u64);
        let accepted_at = self.last_accepted_at.map(|it| it.0 / 1000);
        for (name, help, value) in [
            ("backlog", "Its open batches", Some(self.backlog)),
            ("backlog_limit", "The most that it may have", Some(self.backlog_limit.into())),
            ("late_batches", "Those late, and open or just final", count(&self.late)),
            ("at_risk_batches", "Those not expected in time", count(&self.at_risk)),
            ("failing_batches", "Those with a job that nobody can prove", count(&self.failing)),
            ("lacks_history", "Its final batches cannot be read", Some(self.lacks_history.into())),
            ("may_miss_late", "One of those may have been late", Some(self.may_miss_late.into())),
            ("balance", "What its operator may spend", Some(self.balance.0)),
            ("funded_batches", "How many like the latest that pays for", self.funded_batches),
            ("last_accepted_time_seconds", "When its latest batch was accepted", accepted_at),
            (
                "last_final_batch",
                "The number of its last final batch",
                self.last_final.map(|it| it.0),
            ),
            ("last_final_cost", "What that batch cost", self.last_final_cost.map(|it| it.0)),
        ] {
            let value = value.map(|value| (self.rollup, value as f64));
            scrape.gauges(&format!("coppice_rollup_{name}"), help, "rollup", value);
        }
        let latency = self.last_final_latency_ms.map(|it| (self.rollup, it.0 as f64 / 1000.0));
        let help = "The time from that batch's seal until it was final";
        scrape.gauges("coppice_rollup_last_final_latency_seconds", help, "rollup", latency);
    }
}

/// What the rollup's latest `batch` would escrow now, at the price that the load has set.
async fn present_fee(
    client: &Client,
    batch: &BatchRecord,
    rollup: &RollupView,
) -> Result<Amount, Error> {
    let query = QuoteQuery {
        tree: Some(batch.admission.tree),
        leaf_work: rollup.latest_leaf_work,
        merge_work: rollup.latest_merge_work,
        ..QuoteQuery::new(rollup.registration.name, batch.data.size)
    };
    match client.quote(query).await {
        Err(Error::Api(_)) => Ok(batch.admission.fee),
        quote => Ok(quote?.fee),
    }
}

/// What a `batch` would burn under the rules in force. Its record lacks its witnesses, so what it paid is
/// scaled by how the `amendments` have since changed the fee for the rest.
fn present_handling_fee(
    batch: &BatchRecord,
    rollup: &RollupView,
    (first_rules, amendments): (&Rules, &[AgreedAmendment]),
) -> Amount {
    let Admission { admitted_at, handling_fee, tree, .. } = batch.admission;
    let is_later = |it: &AgreedAmendment| match it.status {
        AmendmentStatus::InForce { since, .. } => since > admitted_at,
        AmendmentStatus::Pending | AmendmentStatus::Cancelled => false,
    };
    let Some(earlier) = amendments.iter().position(is_later) else { return handling_fee };
    let version = rollup.versions.iter().rfind(|it| it.from <= rollup.next_sequence);
    let declaration = version.map_or(rollup.declaration, |it| it.declaration);
    let [then, now] = [&amendments[..earlier], amendments].map(|amendments| {
        let rules = first_rules.clone().amended_by(amendments);
        rules.handling_fee(&rollup.next_profile(), tree, declaration, batch.data.size)
    });
    if then == Amount::ZERO { now } else { handling_fee.scaled(now.0, then.0) }
}

/// What a batch costs with the tree and work of the rollup's terms, and no data. That needs no history.
async fn quoted_cost(client: &Client, rollup: RollupName) -> Option<Amount> {
    let query = QuoteQuery::new(rollup, 0);
    client.quote(query).await.ok().map(|it| it.fee.saturating_add(it.handling_fee))
}

fn is_current(record: &BatchRecord, now: Timestamp) -> bool {
    record.finality.is_none_or(|finality| now <= finality.at + LATE_MEMORY)
}

/// Every current batch and the latest one, newest first, and whether that is all of them. Final batches
/// may be in a history store that is out, which must not hide how the open ones stand.
async fn latest_batches<Page: Future<Output = Result<Vec<BatchView>, Error>>>(
    read_page: &impl Fn(Sequence, u32) -> Page,
    open: Range<Sequence>,
    now: Timestamp,
) -> Result<(Vec<BatchView>, bool), Error> {
    let mut batches = Vec::new();
    read_back(read_page, open.clone(), now, &mut batches).await?;
    let finals = read_back(read_page, Sequence(0)..open.end, now, &mut batches);
    let is_complete = matches!(timeout(HISTORY_PATIENCE, finals).await, Ok(Ok(())));
    Ok((batches, is_complete))
}

/// Adds to `batches` those with these `numbers`. They become final in order, so one that is not current ends the search.
async fn read_back<Page: Future<Output = Result<Vec<BatchView>, Error>>>(
    read_page: &impl Fn(Sequence, u32) -> Page,
    numbers: Range<Sequence>,
    now: Timestamp,
    batches: &mut Vec<BatchView>,
) -> Result<(), Error> {
    // Short pages come first, since a page fails as a whole.
    let mut most = 1u32;
    while batches.last().is_none_or(|it| is_current(&it.record, now)) {
        let oldest = batches.last().map(|it| it.record.admission.batch.sequence);
        let end = oldest.unwrap_or(numbers.end);
        let limit = end.0.saturating_sub(numbers.start.0).min(most.into()) as u32;
        if limit == 0 {
            break;
        }
        let page = read_page(end, limit).await?;
        if page.last().is_none_or(|it| it.record.admission.batch.sequence >= end) {
            break;
        }
        batches.extend(page);
        most = most.saturating_mul(4);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use coppice_market::{Admission, Blob};
    use coppice_proof::{Depth, Digest, State};

    use super::*;

    fn open_batch(number: u64) -> BatchView {
        let (time, state, depth) = (Timestamp(0), State(Digest::ZERO), Depth::MAX);
        let admission = Admission {
            batch: BatchId::new("kestrel".parse().unwrap(), Sequence(number)),
            admitted_at: time,
            deadline: time,
            fee: Amount::ZERO,
            handling_fee: Amount::ZERO,
            start: state,
            end: state,
            rewind: None,
            depth,
            tree: depth.tree(),
        };
        BatchView::of_final(BatchRecord {
            admission,
            data: Blob::of(b""),
            transaction_count: 1,
            sealed_at: time,
            late: false,
            finality: None,
            abandonment: None,
            failing: None,
            label: None,
        })
    }

    #[tokio::test]
    async fn the_open_batches_are_read_though_the_final_ones_cannot_be() {
        let read_page = |end: Sequence, limit: u32| async move {
            let first = end.0.saturating_sub(limit.into());
            if limit == 0 || first < 3 {
                return pending().await;
            }
            Ok((first..end.0).rev().map(open_batch).collect())
        };
        let read = latest_batches(&read_page, Sequence(3)..Sequence(10), Timestamp(0)).await;
        assert_eq!(read.ok().map(|(batches, is_all)| (batches.len(), is_all)), Some((7, false)));
    }

    fn status(lacks_history: bool, backlog: u64, edit: fn(&mut Health)) -> u8 {
        let mut health = Health {
            rollup: "kestrel".parse().unwrap(),
            backlog,
            backlog_limit: 4,
            balance: Amount::ZERO,
            funded_batches: None,
            last_accepted_at: None,
            last_final: None,
            last_final_cost: None,
            last_final_latency_ms: None,
            late: Vec::new(),
            at_risk: Vec::new(),
            failing: Vec::new(),
            lacks_history,
            may_miss_late: false,
        };
        edit(&mut health);
        health.verdict(10).err().map_or(0, |failure| failure.exit as u8)
    }

    #[test]
    fn a_rollup_whose_costs_are_unknown_is_not_called_healthy() {
        let status = |lacks_history, backlog| status(lacks_history, backlog, |_| ());
        assert_eq!([status(false, 0), status(true, 0), status(true, 4)], [0, 5, 1]);
    }

    #[test]
    fn unread_batches_pass_only_if_none_can_have_been_late() {
        assert_eq!(status(true, 0, |it| it.funded_batches = Some(10)), 0);
        assert_eq!(
            status(true, 0, |it| (it.funded_batches, it.may_miss_late) = (Some(10), true)),
            5
        );
    }
}
