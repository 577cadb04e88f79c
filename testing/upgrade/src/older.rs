//! A network of a release before the previous one: its past, and its way to the previous release.

use std::fs;

use anyhow::{Result, ensure};
use coppice_market::LeaseOutcome;
use coppice_proof::Address;

use crate::network::{MEMBERS, Network};
use crate::steps::UPGRADE;
use crate::terminal::Terminal;
use crate::trio::{Setup, hold_a_lease, signer};

/// Has a prover slashed for a forgery, on a network that has no other prover, and gives its account.
pub(crate) async fn forge(setup: &Setup<'_>, network: &Network) -> Result<Address> {
    let forger = Terminal::new(setup.directory.join("forger"), network.urls())?;
    fs::write(forger.home.join("batch.txt"), "a\n")?;
    for line in [
        "wallet new",
        "wallet faucet",
        "stake deposit 1000000",
        "rollup register crow --system stand-in --depth 0 --window 1h",
        "batch submit batch.txt",
    ] {
        forger.run(&setup.founder, line).await?;
    }
    let machine = signer(&forger, &network.nodes[0])?;
    let (job, _) = hold_a_lease(&machine).await?;
    let outcome = machine.deliver(&job, "no proof".into()).await?;
    ensure!(matches!(outcome, LeaseOutcome::Forged { .. }), "the forgery ended as {outcome:?}");
    Ok(machine.account())
}

/// Kills every node, so that no peer makes up for a disk that opens in part. Backs each up as it gets the
/// latest programs, and has a majority consent to each switch but the last.
pub(crate) async fn reach_the_previous(setup: &Setup<'_>, network: &mut Network) -> Result<()> {
    let releases = setup.case.earlier_releases();
    network.nodes.iter_mut().for_each(|node| node.kill());
    for member in MEMBERS {
        let node = &mut network.nodes[member];
        node.terminal.shell("tar -cSf founded.tar data anchor.toml").await?;
        node.start(&setup.latest).await?;
    }
    network.wait_until_whole(&MEMBERS, releases[0]).await?;
    for next in &releases[1..] {
        for &member in &MEMBERS[..=MEMBERS.len() / 2] {
            network.nodes[member].terminal.run(&setup.latest, UPGRADE).await?;
        }
        network.wait_until_whole(&MEMBERS, next).await?;
        setup.narrator.say(&format!("the network has switched to {next}"));
    }
    Ok(())
}
