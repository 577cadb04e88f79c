//! Other accounts use what release 0.1.0 lacks. Its users go on working, or are told to upgrade, and
//! the users of later releases are shown everything.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use coppice_market::FailureCause;
use coppice_proof::Capabilities;

use crate::case::{FIRST_LEG, LAST_LEG};
use crate::steps::UPGRADE;
use crate::terminal::{Terminal, wait_for};
use crate::trio::{Setup, agree, hold_a_lease, install, signer, wait_until_serving};

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder: first, latest, directory, narrator, .. } = setup;
    let second = &setup.options.program(LAST_LEG.founder);
    // In milliseconds. The delay shortens an amendment's notice period.
    let rules =
        toml::toml! { lease_allowance = 600_000 offer_lifetime = 60_000 unbonding_delay = 2_000 };
    let (mut nodes, user) = setup.launch(3, rules).await?;
    install(&mut nodes, latest, FIRST_LEG).await?;
    for leg in [FIRST_LEG, LAST_LEG] {
        agree(&nodes, latest, UPGRADE).await?;
        wait_until_serving(&nodes, leg.next).await?;
    }
    let terminal = |name| Terminal::new(directory.join(name), user.urls.clone());
    let (stranger, farm) = (terminal("stranger")?, terminal("farm")?);
    for (operator, program, name) in [(&user, first, "heron"), (&stranger, latest, "wren")] {
        fs::write(operator.home.join("batch.txt"), "a\n")?;
        let register = format!("rollup register {name} --depth 0 --window 1h");
        for line in ["wallet new", "wallet faucet", &register] {
            operator.run(program, line).await?;
        }
    }
    stranger.run(latest, "rollup register deep --depth 9 --window 23h").await?;
    stranger.run(latest, "batch submit --rollup deep batch.txt").await?;
    farm.run(first, "prover init --slots 1").await?;
    farm.run(first, "stake deposit 10000000").await?;
    let machine = signer(&farm, &nodes[0])?.on_machine(Some("upgraded".parse()?));
    let machine = machine.with_capabilities(Capabilities::UNEVEN_TREES);
    let (job, _) = hold_a_lease(&machine).await?;

    ensure!(user.run(first, "rollup list").await?.contains("heron"), "heron is not listed");
    let _daemon = farm.start(first, "prover run").await?;
    user.run(first, "batch submit --wait batch.txt").await?;
    farm.run(first, "prover status").await?;
    user.run(first, "audit").await?;
    refuses(&stranger, first, "batch submit batch.txt", "you operate no rollup").await?;
    refuses(&user, first, "batch status deep/0", "256 leaves; upgrade").await?;
    for (program, name) in [(second, "second"), (latest, "latest")] {
        let list = terminal(name)?.run(program, "rollup list --json").await?;
        ensure!(list.contains(r#""depth":9"#), "the {name} release is not shown all:\n{list}");
        let status = farm.run(program, "prover status --json").await?;
        ensure!(status.contains("deep"), "the {name} release is not shown all:\n{status}");
    }

    // An amendment waits for the open leases.
    machine.announce(0, vec![job.task.profile.system]).await?;
    machine.give_back(&job, FailureCause::Other).await?;
    stranger.run(latest, "batch abandon deep/0").await?;
    agree(&nodes, latest, "rules set order_fee=7 --keystore key.json").await?;
    let is_amended = async || Ok((nodes[0].client.rules().await?.order_fee.0 == 7).then_some(()));
    wait_for("the amendment", is_amended).await?;
    refuses(&user, first, "audit", "amended rules; upgrade").await?;
    fs::write(stranger.home.join("guest"), [0; 10_000])?;
    stranger.run(latest, "rollup register egret --program guest").await?;
    refuses(&user, first, "audit", "a program's fee; upgrade").await?;
    user.run(first, "ledger list").await?;
    user.run(second, "audit").await?;
    narrator.say("passed: what others use of later releases breaks no user of the first");
    Ok(())
}

async fn refuses(terminal: &Terminal, program: &Path, line: &str, advice: &str) -> Result<()> {
    let answer = terminal.run(program, line).await;
    let is_advised = answer.as_ref().is_err_and(|error| error.to_string().contains(advice));
    ensure!(is_advised, "`{line}` should fail with `{advice}`, and gave {answer:?}");
    Ok(())
}
