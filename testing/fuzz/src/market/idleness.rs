//! No job waits beside an idle machine that may take it, but for one of these reasons:
//!
//! | the reason | ends |
//! |---|---|
//! | a willing machine is busy, and may be faster | with its lease |
//! | the machine is kept free for shorter windows | with the leases on the rest of the fleet |
//! | its prover has objected to one of the rollup's leaves | by a retry, or with a suspension |
//! | its own lease of the batch has expired | when that is slashed or excused |
//! | its row, which could go as a span, awaits a witness | within a quarter of the window |
//! | the job is failing | within a window |
//! | the system is suspended, or its checkers are behind | when the coordinators say so |
//!
//! Who is willing is worked out here from the announcements, so that a mistake in the market's own rule shows.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::*;
use coppice_proof::{Address, BatchId, Capabilities, MachineName, RollupName, SystemName};

use super::prices::declared_price;

/// The longest that a job stands aside by the default rules is two lifetimes of an offer, for a panel.
const LONGEST_WAIT: Span = Span::seconds(6);

#[derive(Default)]
pub(super) struct Idleness {
    machines: BTreeMap<(Address, Option<MachineName>), Announcement>,
    batches: BTreeMap<BatchId, Demand>,
    objectors: BTreeSet<(Address, RollupName)>,
    /// Since when each batch has had a job that waits for no reason.
    neglected: BTreeMap<BatchId, LeaseTime>,
}

struct Demand {
    system: SystemName,
    price: Amount,
    needs: Capabilities,
}

impl Idleness {
    /// What the prover's unnamed machine said last.
    pub(super) fn announced(&self, prover: Address) -> Option<Announcement> {
        self.machines.get(&(prover, None)).cloned()
    }

    /// Takes in a `command` that has been accepted, and its `events`.
    pub(super) fn follow(&mut self, command: &Command, events: &[Event], market: &Market) {
        match command {
            Command::Announce(Signed { account, request, .. }) => {
                self.machines.insert((*account, request.machine), request.clone());
            }
            Command::Submit(Vetted { signed, finding, .. }) if !events.is_empty() => {
                let BatchFinding { profile, manifest, plans } = finding;
                let needs = Capabilities::UNEVEN_TREES.only_if(manifest.tree().is_uneven())
                    | Capabilities::WITNESSES.only_if(*plans != Default::default())
                    | Capabilities::PROGRAMS.only_if(profile.settings.program().is_some());
                let price = declared_price(&market.priced_rules(profile.system), profile.system);
                let demand = Demand { system: profile.system, price, needs };
                self.batches.insert(signed.request.batch, demand);
            }
            Command::GiveBack(Signed { account, request, .. })
            | Command::VotedGiveBack(Signed { account, request, .. }, _)
                if request.objection.is_some() =>
            {
                self.objectors.insert((*account, request.lease.job.batch.rollup));
            }
            _ => {}
        }
        for event in events {
            match event {
                Event::Offered(offer) => _ = self.neglected.remove(&offer.lease.job.batch),
                Event::Closed(batch) => _ = self.batches.remove(batch),
                _ => {}
            }
        }
    }

    /// Call it when time has passed.
    pub(super) fn check(&mut self, market: &Market) {
        let &Rules { policy, price, minimum_stake, .. } = market.rules();
        // Wild rules may rightly stop all work.
        let is_ordinary =
            *market.rules() == Rules { policy, price, minimum_stake, ..Rules::default() };
        let (now, earlier) = (market.lease_time(), std::mem::take(&mut self.neglected));
        for (&batch, demand) in self.batches.iter().filter(|_| is_ordinary) {
            if let Some(prover) = self.idle_beside(batch, demand, market) {
                let since = earlier.get(&batch).copied().unwrap_or(now);
                let longest = LONGEST_WAIT + time_to_gather(batch, market);
                assert!(now - since < longest, "{batch} waits, and {prover} is idle");
                self.neglected.insert(batch, since);
            }
        }
    }

    /// A prover that should have been offered one of the batch's jobs.
    fn idle_beside(&self, batch: BatchId, demand: &Demand, market: &Market) -> Option<Address> {
        market.batch(batch).filter(has_a_waiting_job)?;
        let willing = self.machines.iter().filter(|(_, said)| {
            said.capabilities.contains(demand.needs)
                && said.conditions.allow(batch.rollup, demand.price)
        });
        let mut idle = None;
        for (&(prover, name), said) in willing {
            let Some(report) = market.machine_report(prover, name).machines.pop() else { continue };
            (report.busy_slots == 0).then_some(())?;
            let is_ready = matches!(
                report.outlook,
                Outlook::Distrusted | Outlook::Outpaced | Outlook::OnTrial | Outlook::InLine
            );
            if is_ready
                && said.systems.contains(&demand.system)
                && !self.objectors.contains(&(prover, batch.rollup))
                && market.prover(prover).is_some_and(|it| {
                    it.expired_bonds.iter().all(|bond| bond.lease.job.batch != batch)
                })
                && !market.holds_back(demand.system, prover)
            {
                idle = Some(prover);
            }
        }
        idle
    }
}

/// For how long a leaf of the batch may wait for its neighbours' witnesses.
fn time_to_gather(batch: BatchId, market: &Market) -> Span {
    let takes_spans = market.max_span_height_of(batch) > Some(0);
    let view = market.batch(batch).filter(|it| takes_spans && !it.awaiting_witness.is_empty());
    view.map_or(Span::ZERO, |it| (it.record.admission.deadline - it.record.sealed_at).scaled(1, 4))
}

/// Whether a job is ready and has no lease. Only the lowest level that is unproved is looked at.
fn has_a_waiting_job(view: &BatchView) -> bool {
    let lowest = view.levels.iter().find(|level| level.proved < level.jobs);
    let unleased = lowest.map_or(0, |level| level.jobs - level.proved - level.leased);
    view.record.is_open()
        && view.record.failing.is_none()
        && usize::from(unleased) > view.awaiting_witness.len()
}
