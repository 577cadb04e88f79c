//! The prover's log and metrics: what each lease earned or cost, and why work does or does not come.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_client::Client;
use coppice_market::{Amount, LeaseId, LeaseOutcome, Outlook, ProverReport, ProverView, Tally};
use coppice_proof::{ProofSystem, Systems};
use coppice_protocol::MachineQuery;
use coppice_prover::{Observer, Step};
use coppice_telemetry::{Monitored, Scrape};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::usage::Usage;

/// A coordinator that takes longer over a read is as good as gone.
const TIMEOUT: Duration = Duration::from_secs(5);
/// A machine that is reclaimed has only seconds.
const TIMEOUT_AT_A_STOP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reporter(Mutex<Counters>);

#[derive(Default)]
struct Counters {
    endings: BTreeMap<&'static str, u64>,
    /// How many jobs each span in hand has, if more than one.
    spans: BTreeMap<LeaseId, usize>,
    /// The jobs of the leases that it has won.
    jobs_won: u64,
    usage: Usage,
    earned: Amount,
    lost: Amount,
    /// The bonds that the market still held at the stop, if it said.
    unsettled: Option<Amount>,
    /// What the market last said, unless it could not be reached.
    report: Option<ProverReport>,
    /// The machine's totals in all its runs. They never fall, which Prometheus would take for a new start.
    tally: Option<Tally>,
    is_holding_back: bool,
    /// Why it has found no GPU, while it waits for one.
    lacks_gpus: Option<String>,
    /// Weak, since a backend's program ends when its system is dropped.
    systems: Vec<Weak<dyn ProofSystem>>,
}

impl Observer for Reporter {
    fn observe(&self, lease: LeaseId, step: Step<'_>) {
        let counters = &mut *self.0.lock();
        counters.usage.note(lease, step);
        if let Step::Offered(it) | Step::Resumed(it) | Step::Retried(it) = step {
            counters.spans.extend(it.span.as_ref().map(|span| (lease, span.jobs.len())));
        }
        match step {
            Step::Offered(_) => counters.is_holding_back = false,
            Step::Resumed(_) => tracing::info!(%lease, "took up a lease from an earlier run"),
            Step::Retried(_) => tracing::info!(%lease, "trying the job again, to save its bond"),
            Step::ClaimRefused
            | Step::DeliveryRefused
            | Step::GivenBack
            | Step::GiveBackRefused => {
                counters.spans.remove(&lease);
            }
            Step::Declined(reason) => {
                counters.spans.remove(&lease);
                tracing::warn!(%lease, "left an offer to lapse, at no cost: {reason}");
                counters.is_holding_back = true;
                *counters.endings.entry("passed").or_default() += 1;
            }
            Step::GivingBack(cause) => tracing::warn!(%lease, "giving the job back: {cause}"),
            Step::Ended(outcome) => counters.note(lease, outcome),
            Step::Gone => {
                counters.spans.remove(&lease);
                tracing::warn!(%lease, "ended while out of touch; see `coppice prover status`");
            }
            _ => {}
        }
    }
}

impl Counters {
    /// Why no proof system is fit for work, if none is. The market knows only that none was announced.
    fn outages(&self) -> Option<String> {
        let outages = self.systems.iter().filter_map(Weak::upgrade).map(|it| {
            Some(format!("the backend for {} is not fit for work: {}", it.name(), it.outage()?))
        });
        outages.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty()).map(|all| all.join("; "))
    }

    fn note(&mut self, lease: LeaseId, outcome: LeaseOutcome) {
        let jobs = self.spans.remove(&lease).unwrap_or(1);
        let (ending, story) = match outcome {
            LeaseOutcome::Won { reward } => {
                self.earned = self.earned.saturating_add(reward);
                self.jobs_won += jobs as u64;
                let span =
                    if jobs > 1 { format!(" for a span of {jobs} jobs") } else { String::new() };
                ("won", format!("won {reward}{span}"))
            }
            LeaseOutcome::Discharged => {
                ("discharged", "late, and another prover won; the bond is safe".into())
            }
            LeaseOutcome::Cancelled => {
                ("cancelled", "another prover won the race; nothing is lost".into())
            }
            LeaseOutcome::Lapsed => ("lapsed", "the offer lapsed; nothing is lost".into()),
            LeaseOutcome::Unknown => ("unknown", "it ended; a later version could say how".into()),
            LeaseOutcome::Excused => {
                ("excused", "its proof could not be checked; nothing is lost".into())
            }
            LeaseOutcome::GivenBack => ("given_back", "it was given back; nothing is lost".into()),
            LeaseOutcome::Expired { slashed } => {
                self.lost = self.lost.saturating_add(slashed);
                ("expired", format!("lost {slashed}, since no proof came in time"))
            }
            LeaseOutcome::Forged { slashed } => {
                self.lost = self.lost.saturating_add(slashed);
                ("forged", format!("lost {slashed}, since the proof was bad"))
            }
        };
        *self.endings.entry(ending).or_default() += 1;
        let (earned, lost) = (self.earned.0, self.lost.0);
        if matches!(outcome, LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. }) {
            tracing::warn!(%lease, ending, earned, lost, "{story}; `coppice ledger slash {lease}` has the evidence");
        } else {
            tracing::info!(%lease, ending, earned, lost, "{story}");
        }
    }
}

impl Reporter {
    /// Lets the readiness probe say why these `systems` are unfit.
    pub(super) fn watch(&self, systems: &Systems) {
        self.0.lock().systems = systems.iter().map(Arc::downgrade).collect();
    }

    /// Says why the daemon waits for its GPUs, or that it no longer does.
    pub(super) fn waits_for_gpus(&self, reason: Option<String>) {
        let known = &mut self.0.lock().lacks_gpus;
        if let Some(reason) = reason.as_ref().filter(|_| *known != reason) {
            tracing::warn!("waiting, since {reason}");
        }
        *known = reason;
    }

    /// Counts the time of so many `slots` from now on.
    pub(super) fn set_slots(&self, slots: u32) {
        self.0.lock().usage.set_slots(slots);
    }

    /// Asks how the machine stands at each `interval`, and logs when the reason for no work changes.
    pub(super) async fn keep_up(
        &self,
        client: &Client,
        machine: MachineQuery,
        interval: Duration,
    ) -> Infallible {
        let mut said = None;
        self.0.lock().tally = None;
        loop {
            sleep(interval).await;
            let report =
                timeout(TIMEOUT, client.machine_report(machine)).await.ok().and_then(Result::ok);
            let idle = report.as_ref().filter(|report| report.outlook < Outlook::InReserve);
            if let Some(report) = idle.filter(|report| Some(report.outlook) != said) {
                tracing::info!(outlook = %report.outlook, "{}", report.explanation);
            }
            said = idle.map(|report| report.outlook);
            let counters = &mut *self.0.lock();
            if let Some(report) = &report {
                let told = report.prover.as_ref().map(|it| it.tally).unwrap_or_default();
                let tally = counters.tally.get_or_insert(told);
                tally.rewards = tally.rewards.max(told.rewards);
                tally.slashed = tally.slashed.max(told.slashed);
            }
            counters.report = report;
        }
    }

    /// Asks which bonds of the stopped `machine` may yet be slashed.
    pub(super) async fn note_stop(&self, client: &Client, machine: MachineQuery) {
        let sum = |view: Option<ProverView>| {
            let bonds = view.iter().flat_map(|it| it.waiting_bonds.iter().chain(&it.expired_bonds));
            let leases =
                view.iter().flat_map(|it| &it.assignments).filter(|it| it.expires_at.is_some());
            let all = bonds.map(|it| it.bond).chain(leases.map(|it| it.bond));
            all.fold(Amount::ZERO, Amount::saturating_add)
        };
        let agreed = timeout(TIMEOUT_AT_A_STOP, client.agreed_machine(machine, sum)).await;
        self.0.lock().unsettled = agreed.ok().and_then(Result::ok);
    }

    /// What this run has earned and lost, and what may yet be lost: as JSON, and in words.
    pub(super) fn summary(&self) -> (Value, String) {
        let Counters { earned, lost, unsettled, .. } = *self.0.lock();
        let totals = format!("This run earned {earned}, and lost {lost}");
        let text = match unsettled {
            Some(Amount::ZERO) => format!("Stopped with no lease open. {totals}."),
            Some(bonds) => format!(
                "Stopped. {totals} so far. Bonds of {bonds} may yet be slashed, for leases that \
                 are open, expired or were given back late; see `coppice prover status`."
            ),
            None => format!(
                "Stopped. {totals} so far. The network did not say whether a bond still waits; \
                 see `coppice prover status`."
            ),
        };
        (json!({ "earned": earned, "lost": lost, "unsettled": unsettled }), text)
    }
}

impl Monitored for Reporter {
    fn readiness(&self) -> Result<(), String> {
        let counters = self.0.lock();
        counters.lacks_gpus.clone().or_else(|| counters.outages()).map_or(Ok(()), Err)?;
        match &counters.report {
            None => Err("no coordinator has answered lately".into()),
            Some(report) if report.outlook >= Outlook::NoDemand => Ok(()),
            Some(_) if counters.is_holding_back => {
                Err("it passed on its last offer; see its log".into())
            }
            Some(report) => Err(report.explanation.clone()),
        }
    }

    fn measure(&self, scrape: &mut Scrape) {
        scrape.flag("coppice_prover_ready", "It could be offered a job", self.readiness().is_ok());
        let counters = &mut *self.0.lock();
        counters.usage.measure(counters.earned.0 as f64, scrape);
        let endings = counters.endings.iter().map(|(ending, count)| (ending, *count));
        scrape.counters(
            "coppice_prover_leases",
            "Offers and leases, by how they ended",
            "outcome",
            endings,
        );
        scrape.counter(
            "coppice_prover_jobs_won",
            "Jobs in the spans that it has won",
            counters.jobs_won as f64,
        );
        scrape.counter("coppice_prover_earned", "Rewards in this run", counters.earned.0 as f64);
        scrape.counter("coppice_prover_lost", "Slashes in this run", counters.lost.0 as f64);
        if let Some(Tally { rewards, slashed, .. }) = counters.tally {
            scrape.counter(
                "coppice_prover_rewards",
                "The machine's rewards in all runs",
                rewards.0 as f64,
            );
            scrape.counter(
                "coppice_prover_slashed",
                "The machine's slashes, also while it was down",
                slashed.0 as f64,
            );
        }
        let Some(ProverReport { account, performance, .. }) = &counters.report else { return };
        scrape.gauge(
            "coppice_prover_balance",
            "What its owner may spend",
            account.balance.0 as f64,
        );
        scrape.gauge("coppice_prover_stake", "Its stake, bonds included", account.stake.0 as f64);
        scrape.gauge(
            "coppice_prover_bonded",
            "The stake that leases have locked",
            account.bonded.0 as f64,
        );
        let reliability = performance.iter().map(|it| (it.system, it.reliability as f64 / 1000.0));
        let help = "The market's estimate that it delivers its next job on time";
        scrape.gauges("coppice_prover_reliability", help, "system", reliability);
    }
}
