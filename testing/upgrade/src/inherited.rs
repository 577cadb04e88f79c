//! Earlier releases kept neither what an abandon had undone, nor which keys were revoked. The answers
//! after the upgrade are right all the same.

use std::fs;

use anyhow::{Result, ensure};

use crate::case::PREVIOUS;
use crate::trio::Setup;

/// What the first release's user does. Heron ends with an undone rewind, and wren has had a batch since its own.
const BEFORE: &str = "\
wallet new
wallet new hot
wallet new stranger
wallet faucet
wallet authorize hot
rollup register heron --depth 0 --window 1h
rollup register wren --depth 0 --window 1h
batch submit batch.txt --rollup heron
batch submit batch.txt --rollup heron --rewind-to start
batch abandon heron/1
batch abandon heron/0
batch submit batch.txt --rollup wren --account hot --owner default
batch submit batch.txt --rollup wren --rewind-to start
batch abandon wren/1
batch submit batch.txt --rollup wren
batch abandon wren/1
wallet authorize --revoke";

/// How that user submits with the previous release, and the refusal that is due.
const AFTER: [(&str, Option<&str>); 6] = [
    ("--rollup heron", Some("start_needed")),
    ("--rollup heron --rewind-to start", None),
    ("--rollup heron", None),
    ("--rollup wren", None),
    ("--rollup wren --sequence 0 --epoch 0 --account hot --owner default", None),
    (
        "--rollup wren --sequence 1 --epoch 2 --account stranger --owner default",
        Some("not_authorized"),
    ),
];

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder: first, options, narrator, .. } = setup;
    let (mut nodes, user) = setup.launch(3, toml::Table::new()).await?;
    fs::write(user.home.join("batch.txt"), "a\n")?;
    for line in BEFORE.lines() {
        user.run(first, line).await?;
    }
    setup.install(&mut nodes).await?;
    setup.upgrade(&nodes).await?;

    let mut wrong = Vec::new();
    for (flags, refusal) in AFTER {
        let submit = format!("batch submit batch.txt --json {flags}");
        match (user.run(&options.program(PREVIOUS), &submit).await, refusal) {
            (Ok(_), None) => {}
            (Err(error), Some(refusal)) if error.to_string().contains(refusal) => {}
            (answer, _) => wrong.push(format!("`{flags}` should get {refusal:?}: {answer:?}")),
        }
    }
    ensure!(wrong.is_empty(), "{}", wrong.join("\n"));
    narrator.say("passed: what the earlier releases forgot causes no wrong answer");
    Ok(())
}
