//! Plays one case from its founding to its verdict.

use anyhow::{Context, Result, bail};
use coppice_lab::drill::{Load, Played};
use coppice_lab::live::cluster::PortBlock;
use coppice_lab::live::{Pace, RunDirectory, Stage};
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_market::Rules;
use coppice_proof::Address;
use coppice_protocol::RecentQuery;
use coppice_testbed::S3Server;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::case::{Case, LATEST, PREVIOUS};
use crate::features::Features;
use crate::network::{self, MEMBERS, Network};
use crate::old_users::OldUsers;
use crate::terminal::wait_for;
use crate::trial::{Narrator, Trial};
use crate::trio::{SPEEDUP, Setup};
use crate::verdict::{self, Past};
use crate::{Options, bridged, doubts, inherited, lone, moved, older, spans};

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
    let narrator = Narrator(case, Instant::now());
    let (founder, latest) = (options.program(case.founder()), options.program(LATEST));
    let setup = Setup { options, directory, first_port, narrator, case, founder, latest };
    match case {
        Case::Lone => lone::play(&setup).await?,
        Case::Moved => moved::play(&setup).await?,
        Case::Bridged => bridged::play(&setup).await?,
        Case::Spans => spans::play(&setup).await?,
        Case::Doubts => doubts::play(&setup).await?,
        Case::Inherited => inherited::play(&setup).await?,
        _ => return play_under_load(&setup).await,
    }
    Ok(true)
}

async fn play_under_load(setup: &Setup<'_>) -> Result<bool> {
    let &Setup { options, directory, first_port, narrator, case, .. } = setup;
    let (founder, previous, latest) = (&setup.founder, options.program(PREVIOUS), &setup.latest);
    let (scenario, rules) = setting(case);
    let pace = Pace { speedup: if options.benchmark { 1 } else { SPEEDUP }, ..Pace::REAL };
    let stage = Stage::new(Scenario::parse(&scenario, Overrides::default())?, pace);
    let (funds, mut cheats) = (Load::genesis(&stage, Rules::default()), verdict::cheats(&stage));

    let release = (founder.as_path(), case.founder());
    let mut network = Network::found(release, directory, first_port, &funds, rules).await?;
    network.change_members(founder, case.founder()).await?;
    let is_older = case.founder() != PREVIOUS;
    let forger = if is_older { Some(older::forge(setup, &network).await?) } else { None };
    let mut old_users = OldUsers::begin(founder.clone(), directory, network.urls()).await?;
    let (mut features, mut store, mut pasts) = (None, None, Vec::new());
    // Release 0.1.0 has none of the features.
    if matches!(case, Case::Rolling | Case::FromSecond | Case::FromThird | Case::FromFourth) {
        let ports = first_port + network::NODE_PORTS;
        features = Some(Features::begin(founder.clone(), directory, &network, ports).await?);
    }
    narrator.say("founded, with a change of members, an abandon and a final proof");
    if is_older {
        pasts.push(Past::read(&network.client).await?);
        old_users.restart_with(previous.clone()).await?;
        older::reach_the_previous(setup, &mut network).await?;
    }
    if let Some(features) = &mut features {
        features.restart_with(previous, latest).await?;
    }
    if is_older || case == Case::Rolling {
        store = S3Server::start(directory).await;
    }

    let mut load =
        Load::start(stage, &network.genesis, latest, PROVERS_PER_PROCESS, directory).await?;
    if !options.benchmark {
        load.probe_every(PROBE_INTERVAL);
    }
    let (clock, switch, is_staged) = (load.clock(), None, true);
    let mut trial =
        Trial { options, network, features, store, pasts, switch, is_staged, clock, narrator };
    let work = async {
        wait_for_a_slash(&trial.network).await?;
        case.play(&mut trial).await?;
        trial.network.wait_until_whole(&MEMBERS, LATEST).await?;
        narrator.say("all five are whole on the latest release, and the load drains");
        Ok(())
    };
    let played = load.during(work).await?;
    cheats.extend(forger);
    judge(trial, old_users, &played, &cheats).await
}

async fn wait_for_a_slash(network: &Network) -> Result<()> {
    wait_for("the forger's slash", async || {
        let query = RecentQuery { account: None, before: None, limit: 1 };
        Ok(network.client.recent_slashes(query).await?.slashes.pop().map(drop))
    })
    .await
}

/// Checks all that must hold after an upgrade under load, and says whether its case was staged.
async fn judge(
    trial: Trial<'_>,
    mut old_users: OldUsers,
    played: &Played,
    cheats: &BTreeSet<Address>,
) -> Result<bool> {
    let Trial { options, mut network, narrator, .. } = trial;
    verdict::check_report(&played.report)?;
    let switch = trial.switch.context("the case never ended")?;
    if let Some(features) = trial.features {
        features.carry_on(&network).await?;
    }
    old_users.carry_on().await?;
    old_users.run_python_examples(&options.sources.join(PREVIOUS).join("source")).await?;
    for (release, flags) in [(PREVIOUS, "--full"), (LATEST, ""), (LATEST, "--full")] {
        old_users.audit_with(&options.program(release), flags).await?;
    }
    let Past { ledger, .. } = Past::read_from_each_member(&network, &trial.pasts).await?;
    verdict::check_slashes(&ledger, cheats)?;
    let carried = verdict::leases_won_across(&switch, &ledger, &network).await?;
    let pause = verdict::longest_pause(&played.observations, &switch.during);
    let pause = pause / network.genesis.rules.speedup;
    narrator.say(&format!("{carried} leases won across the switch; writes paused {pause:.2?}"));
    crate::no_bridge::check(&network).await?;
    network.check_processes()?;

    let (batches, entries) = (played.report.service.finalized, ledger.len());
    narrator.say(&format!("passed: {batches} batches on time, {entries} ledger entries"));
    Ok(trial.is_staged)
}

/// The load's scenario, and the rules that differ from the defaults.
fn setting(case: Case) -> (String, toml::Table) {
    let load = include_str!("../load.toml");
    // In milliseconds. An honest prover on a starved machine must not run out of time.
    let mut rules =
        toml::toml! { speedup = SPEEDUP lease_allowance = 60_000 offer_lifetime = 10_000 };
    match case {
        Case::Benchmark => (include_str!("../benchmark.toml").into(), toml::Table::new()),
        Case::Rolling | Case::FromSecond | Case::FromThird | Case::FromFourth => {
            // So an amendment stays pending throughout. Proofs of this size go to workers.
            rules.insert("unbonding_delay".into(), 7_200_000.into());
            (load.replace("[work]\n", "[work]\nproof_bytes = 10_000\n"), rules)
        }
        _ => (load.into(), rules),
    }
}
