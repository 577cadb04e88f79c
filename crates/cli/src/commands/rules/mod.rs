//! `coppice rules`

mod consent;
mod show;

use coppice_market::{Change, NewSystem, RuleValue};
use coppice_proof::SystemName;

use self::consent::ConsentOptions;
pub(super) use self::show::news;
use crate::failure::{Failure, Outcome};
use crate::options::BackendOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
An amendment needs the consent of a majority of the coordinators. Each of them runs the same command,
with the key of its own node, within a day of the others. The amendment is then public, and waits for
longer than a prover needs to leave. Only `suspend` and `cancel` apply at once.

Examples:
  coppice rules show
  coppice rules set price=2000 --keystore north/key.json";

const SET: &str = "\
Times are in milliseconds, and the scheduler's ratios in millionths, as in a genesis file. So is
`work_scale.SYSTEM`, which is 1000000 until it is set. Open batches and leases keep their terms.

Example:
  coppice rules set price=2000 scheduler.budget=60000 --keystore north/key.json";

const ADD: &str = "\
The program is started here, and the amendment pins the identity that it reports. Your node and its
workers need the program too: add it under `[backends]` in their config files, and restart each.

Example:
  coppice rules add --backend plonky2=coppice-plonky2 --keystore north/key.json";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Show the rules in force, the proof systems, and every amendment
    Show(show::Arguments),
    /// Consent to new values for fees, limits or numbers of the scheduler
    #[command(after_help = SET)]
    Set {
        /// The rules and their new values
        #[arg(required = true, value_name = "RULE=VALUE", value_parser = parse_rule)]
        rules: Vec<RuleValue>,
        #[command(flatten)]
        consent: ConsentOptions,
    },
    /// Consent to adding a proof system
    #[command(after_help = ADD)]
    Add {
        #[command(flatten)]
        backends: BackendOptions,
        #[command(flatten)]
        consent: ConsentOptions,
    },
    /// Consent to closing a proof system to new work, for good
    #[command(after_help = "Example:\n  coppice rules retire plonky2 --keystore north/key.json")]
    Retire(OfSystem),
    /// Consent to stopping a proof system at once: its leases are excused, and its batches wait
    #[command(after_help = "Example:\n  coppice rules suspend plonky2 --keystore north/key.json")]
    Suspend(OfSystem),
    /// Consent to ending a proof system's suspension
    #[command(after_help = "Example:\n  coppice rules resume plonky2 --keystore north/key.json")]
    Resume(OfSystem),
    /// Consent to cancelling every amendment that is still pending
    #[command(after_help = "Example:\n  coppice rules cancel --keystore north/key.json")]
    Cancel(ConsentOptions),
}

#[derive(clap::Args)]
pub(crate) struct OfSystem {
    /// The proof system's name
    system: SystemName,
    #[command(flatten)]
    consent: ConsentOptions,
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        let (changes, consent) = match self {
            Self::Show(arguments) => return show::run(arguments, output).await,
            Self::Set { rules, consent } => (settings(rules)?, consent),
            Self::Add { backends, consent } => (additions(&backends)?, consent),
            Self::Retire(it) => (vec![Change::RetireSystem(it.system)], it.consent),
            Self::Suspend(it) => (vec![Change::SuspendSystem(it.system)], it.consent),
            Self::Resume(it) => (vec![Change::ResumeSystem(it.system)], it.consent),
            Self::Cancel(consent) => (vec![Change::CancelPending], consent),
        };
        consent.give(changes, output).await
    }
}

/// Consents match only if their order does, so the changes are sorted.
fn settings(mut rules: Vec<RuleValue>) -> Outcome<Vec<Change>> {
    rules.sort();
    if let Some(pair) = rules.windows(2).find(|pair| pair[0].name == pair[1].name) {
        let advice = format!("`{}` is given twice; give each rule one value", pair[0].name);
        return Err(Failure::bad_input("usage", advice));
    }
    Ok(rules.into_iter().map(Change::Set).collect())
}

fn additions(backends: &BackendOptions) -> Outcome<Vec<Change>> {
    let mut greetings = backends.greetings()?;
    if greetings.is_empty() {
        return Err(Failure::bad_input("usage", "give the proof system as --backend NAME=PROGRAM"));
    }
    greetings.sort_by_key(|greeting| greeting.name);
    let systems = greetings.iter().map(|it| NewSystem {
        name: it.name,
        identity: it.pin.identity,
        seal_bytes: it.pin.seal_bytes,
    });
    Ok(systems.map(Change::AddSystem).collect())
}

fn parse_rule(text: &str) -> Result<RuleValue, String> {
    let (name, value) = text.split_once('=').ok_or("give a rule, an equals sign and a value")?;
    let value = value.trim().replace('_', "").parse().map_err(|_| {
        format!("`{name}` takes a whole number: milliseconds for a time, millionths for a ratio")
    })?;
    Ok(RuleValue { name: name.trim().into(), value })
}
