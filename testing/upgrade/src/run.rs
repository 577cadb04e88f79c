//! Plays one case from its founding to its verdict.

use anyhow::{Result, bail, ensure};
use coppice_lab::drill::Load;
use coppice_lab::live::cluster::PortBlock;
use coppice_lab::live::{Pace, RunDirectory, Stage};
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_market::Rules;
use coppice_testbed::S3Server;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::case::{Case, LATEST};
use crate::features::Features;
use crate::network::{self, MEMBERS, Network};
use crate::old_users::OldUsers;
use crate::trial::{Narrator, Proofs, Trial};
use crate::trio::Setup;
use crate::{Options, damaged, doubts, inherited, lone, moved, stopped, strangers, verdict};

const PROVERS_PER_PROCESS: usize = 50;
/// A case that passes without having been staged is played again. One that fails never is.
const STAGING_ATTEMPTS: usize = 4;
/// Unoptimised nodes would spend most of their time on a drill's 50 writes a second.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Plays one case. If it fails, its folder is kept and named in the error.
pub(crate) async fn run(case: Case, options: &Options, first_port: Option<u16>) -> Result<()> {
    let (first_port, _ports) = match first_port {
        Some(port) => (port, None),
        None => PortBlock::reserve(network::PORTS.into()).map(|it| (it.first(), Some(it)))?,
    };
    for _ in 0..STAGING_ATTEMPTS {
        let directory = RunDirectory::new("upgrade")?;
        let played = play(case, options, directory.path(), first_port).await;
        if directory.keep_on_error(played)?.0 {
            return Ok(());
        }
    }
    bail!("every upgrade passed, but none went through the situation that the case is about")
}

/// Plays a case once, and says whether it was staged.
async fn play(case: Case, options: &Options, directory: &Path, first_port: u16) -> Result<bool> {
    let (narrator, leg) = (Narrator(case, Instant::now()), case.leg());
    let (founder, latest) = (options.program(leg.founder), options.program(LATEST));
    let setup = Setup { options, directory, first_port, narrator, leg, founder, latest };
    match case {
        Case::Lone | Case::LoneFromFirst => lone::play(&setup).await?,
        Case::Damaged => damaged::play(&setup).await?,
        Case::Moved => moved::play(&setup).await?,
        Case::Stopped => stopped::play(&setup).await?,
        Case::Doubts | Case::DoubtsFromFirst => doubts::play(&setup).await?,
        Case::Strangers => strangers::play(&setup).await?,
        Case::Inherited => inherited::play(&setup).await?,
        _ => return play_under_load(case, setup).await,
    }
    Ok(true)
}

async fn play_under_load(case: Case, setup: Setup<'_>) -> Result<bool> {
    let Setup { options, directory, first_port, narrator, leg, founder: first, latest } = setup;
    let (scenario, rules) = setting(case);
    let stage = Stage::new(Scenario::parse(&scenario, Overrides::default())?, Pace::REAL);
    let (funds, cheats) = (Load::genesis(&stage, Rules::default()), verdict::cheats(&stage));

    let founder = (first.as_path(), leg.founder);
    let mut network = Network::found(founder, directory, first_port, &funds, rules).await?;
    network.change_members(&first, leg.founder).await?;
    let mut old_users = OldUsers::begin(first.clone(), directory, network.urls()).await?;
    let (mut features, mut store) = (None, None);
    if case == Case::Rolling {
        let ports = first_port + network::NODE_PORTS;
        features = Some(Features::begin(first.clone(), directory, &network, ports).await?);
    }
    if matches!(case, Case::Rolling | Case::RollingFromFirst) {
        store = S3Server::start(directory).await;
    }
    narrator.say("founded, with a change of members, an abandon and a final proof");

    let mut load =
        Load::start(stage, &network.genesis, &latest, PROVERS_PER_PROCESS, directory).await?;
    if !options.benchmark {
        load.probe_every(PROBE_INTERVAL);
    }
    let (clock, old_proofs, switches) = (load.clock(), Proofs::new(), Vec::new());
    let mut trial = Trial {
        options,
        network,
        leg,
        features,
        store,
        old_proofs,
        switches,
        is_staged: true,
        clock,
        narrator,
    };
    let work = async {
        trial.wait_for_a_slash().await?;
        case.play(&mut trial).await?;
        trial.network.wait_until_whole(&MEMBERS, LATEST).await?;
        narrator.say("all five are whole on the latest release, and the load drains");
        Ok(())
    };
    let played = load.during(work).await?;
    verdict::check_report(&played.report)?;
    let mut network = trial.network;
    ensure!(!trial.switches.is_empty(), "the case never ended");

    if let Some(features) = trial.features {
        features.carry_on(&network).await?;
    }
    old_users.carry_on().await?;
    old_users.run_python_examples(&options.sources.join(leg.founder).join("source")).await?;
    old_users.audit_with(&first, "").await?;
    old_users.audit_with(&latest, "").await?;
    old_users.audit_with(&latest, "--full").await?;
    let ledger =
        verdict::read_from_each_member(&network, &old_users.early_proof, &trial.old_proofs).await?;
    verdict::check_slashes(&ledger, &cheats)?;
    for switch in &trial.switches {
        let carried = verdict::leases_won_across(switch, &ledger, &network).await?;
        let pause = verdict::longest_pause(&played.observations, &switch.during);
        narrator.say(&format!("{carried} leases won across a switch; writes paused {pause:.2?}"));
    }
    network.check_processes()?;

    let (batches, entries) = (played.report.service.finalized, ledger.len());
    narrator.say(&format!("passed: {batches} batches on time, {entries} ledger entries"));
    Ok(trial.is_staged)
}

/// The load's scenario, and the rules that differ from the defaults.
fn setting(case: Case) -> (String, toml::Table) {
    let load = include_str!("../load.toml");
    // In milliseconds. An honest prover on a starved machine must not run out of time.
    let mut rules = toml::toml! { lease_allowance = 60_000 offer_lifetime = 10_000 };
    match case {
        Case::Benchmark => (include_str!("../benchmark.toml").into(), toml::Table::new()),
        Case::Rolling => {
            // So an amendment stays pending throughout. Proofs of this size go to workers.
            rules.insert("unbonding_delay".into(), 7_200_000.into());
            (load.replace("[work]\n", "[work]\nproof_bytes = 10_000\n"), rules)
        }
        _ => (load.into(), rules),
    }
}
