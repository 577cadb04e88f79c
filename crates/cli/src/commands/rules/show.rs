//! `coppice rules show`

use coppice_market::{
    AgreedAmendment, Amendment, AmendmentStatus, RuleValue, Rulebook, Rules, Span, SystemStatus,
};
use coppice_proof::Address;
use serde::Serialize;

use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::table::Table;
use crate::time::{date, length};

const EXAMPLES: &str = "\
Examples:
  coppice rules show
  coppice rules show --all";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Also list the scheduler's numbers
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

/// A rulebook without its signatures.
#[derive(Serialize)]
pub(super) struct Listing<'a> {
    rules: &'a [RuleValue],
    systems: &'a [SystemStatus],
    amendments: Vec<Agreed<'a>>,
    proposals: Vec<Proposed<'a>>,
}

#[derive(Serialize)]
struct Agreed<'a> {
    #[serde(flatten)]
    amendment: &'a Amendment,
    status: AmendmentStatus,
    /// What is left of the notice period, if it is pending.
    due_in: Option<Span>,
}

#[derive(Serialize)]
struct Proposed<'a> {
    #[serde(flatten)]
    amendment: &'a Amendment,
    consents: Vec<Address>,
}

impl<'a> Listing<'a> {
    pub(super) fn of(rulebook: &'a Rulebook) -> Self {
        let agreed = |&AgreedAmendment { ref amendment, status, due_at, .. }: &'a _| {
            let due_in = (status == AmendmentStatus::Pending).then(|| due_at - rulebook.lease_time);
            Agreed { amendment, status, due_in }
        };
        let mut proposals = Vec::<Proposed>::new();
        for pledge in &rulebook.pledges {
            let amendment = &pledge.consent.amendment;
            match proposals.iter_mut().find(|it| it.amendment == amendment) {
                Some(proposed) => proposed.consents.push(pledge.coordinator),
                None => proposals.push(Proposed { amendment, consents: vec![pledge.coordinator] }),
            }
        }
        let amendments = rulebook.amendments.iter().map(agreed).collect();
        Listing { rules: &rulebook.rules, systems: &rulebook.systems, amendments, proposals }
    }

    /// A line for each agreed amendment that `is_wanted`, and for each proposal.
    fn lines(&self, is_wanted: impl Fn(&Agreed) -> bool) -> Vec<String> {
        let agreed = self.amendments.iter().filter(|it| is_wanted(it)).map(|it| {
            let state = match (it.status, it.due_in) {
                (AmendmentStatus::InForce { since, .. }, _) => {
                    format!("is in force since {}", date(since))
                }
                (_, Some(left)) => format!("is pending, and comes into force in {}", length(left)),
                (_, None) => "was cancelled".into(),
            };
            line(it.amendment, &state)
        });
        let proposed = self.proposals.iter().map(|it| {
            let consents = Vec::from_iter(it.consents.iter().map(Address::to_string)).join(", ");
            line(it.amendment, &format!("is proposed by {consents}, and lacks a majority"))
        });
        agreed.chain(proposed).collect()
    }
}

fn line(Amendment { serial, changes }: &Amendment, state: &str) -> String {
    let changes = Vec::from_iter(changes.iter().map(ToString::to_string)).join("; ");
    format!("Amendment {serial} {state}: {changes}")
}

/// How far the amendments from this `serial` on have come.
pub(super) fn progress(rulebook: &Rulebook, serial: u64) -> Vec<String> {
    Listing::of(rulebook).lines(|it| it.amendment.serial >= serial)
}

/// What everybody should know of: suspended proof systems, and amendments that may yet come into force.
pub(crate) fn news(rulebook: &Rulebook) -> Vec<String> {
    let suspended = rulebook.systems.iter().filter(|it| it.is_suspended && !it.is_retired);
    let suspended = suspended.map(|it| format!("The proof system {} is suspended", it.name));
    suspended.chain(Listing::of(rulebook).lines(|it| it.due_in.is_some())).collect()
}

pub(crate) async fn run(Arguments { all, network }: Arguments, output: Output) -> Outcome {
    let rulebook = network.client()?.rulebook().await?;
    let (mut rules, mut systems) =
        (Table::with_header(&["rule", "value"]), Table::with_header(&["proof system", "state"]));
    for RuleValue { name, value } in
        rulebook.rules.iter().filter(|it| all || !it.name.starts_with("scheduler."))
    {
        rules.field(name, value);
    }
    for &SystemStatus { name, is_retired, is_suspended } in &rulebook.systems {
        let scale = format!("{}{name}", Rules::WORK_SCALE_PREFIX);
        if rulebook.rules.iter().all(|it| it.name != scale) {
            rules.field(&scale, Rules::FULL_WORK_SCALE);
        }
        let state = match (is_retired, is_suspended) {
            (false, false) => "open",
            (true, false) => "retired",
            (false, true) => "suspended",
            (true, true) => "retired and suspended",
        };
        systems.field(name.as_str(), state);
    }
    let listing = Listing::of(&rulebook);
    output.print(&listing, format!("{rules}\n{systems}\n{}", listing.lines(|_| true).join("\n")));
    Ok(())
}
