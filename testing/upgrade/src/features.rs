//! What is in use across the switch besides the load: workers, a program with witnesses, hot keys and a
//! pending amendment.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use coppice_lab::live::process::Process;
use coppice_market::{AccountView, AgreedAmendment, AmendmentStatus};
use coppice_proof::Address;
use nix::sys::signal::Signal;

use crate::network::{MEMBERS, Network};
use crate::terminal::{Terminal, exit_of, wait_for};

/// A majority, so that no long proof is checked without them.
pub(crate) const WITH_WORKERS: [usize; 3] = [0, 1, 2];
/// Over the 8 KiB that a coordinator keeps to itself.
const WITNESS_BYTES: usize = 20_000;
const PLAN: &str = r#"{"leaves": [{"witness": "leaf-0"}, {"witness": "leaf-1"}]}"#;
const RUN_WORKER: &str = "worker run --config worker.toml";
const SUBMIT: &str = "batch submit --rollup egret --plan plan.json batch.txt --owner default";

pub(crate) struct Features {
    program: PathBuf,
    operator: Terminal,
    account: Address,
    workers: Vec<(Terminal, Process)>,
    /// The amendments and the hot keys, just before the switch.
    before: Option<(Vec<AgreedAmendment>, Vec<Address>)>,
}

impl Features {
    /// Starts the workers, whose ports begin at `first_port`, and has a batch of a program proved.
    pub(crate) async fn begin(
        program: PathBuf,
        directory: &Path,
        network: &Network,
        first_port: u16,
    ) -> Result<Self> {
        let mut workers = Vec::new();
        for (node, port) in WITH_WORKERS.into_iter().zip(first_port..) {
            let coordinator = &network.nodes[node].terminal;
            let init = format!("worker init oak --host 127.0.0.1 --port {port} --config node.toml");
            coordinator.run(&program, &init).await?;
            let terminal = Terminal::new(coordinator.home.join("oak"), network.urls())?;
            terminal.shell("sed -i 's/^#ballast = true/ballast = false/' worker.toml").await?;
            let process = terminal.start(&program, RUN_WORKER).await?;
            workers.push((terminal, process));
        }
        wait_for_workers(network).await?;

        let operator = Terminal::new(directory.join("egret"), network.urls())?;
        let write = |name: &str, bytes: &[u8]| fs::write(operator.home.join(name), bytes);
        write("guest", b"a program")?;
        write("batch.txt", b"a\nb\n")?;
        write("plan.json", PLAN.as_bytes())?;
        write("leaf-0", &[0; WITNESS_BYTES])?;
        write("leaf-1", &[1; WITNESS_BYTES])?;
        for line in [
            "wallet new",
            "wallet faucet",
            "wallet new day",
            "wallet new night",
            "wallet authorize --add day",
            "wallet authorize --add night",
            "rollup register egret --window 1h --program guest --leaf-work 10s",
            &format!("{SUBMIT} --account day --wait"),
        ] {
            operator.run(&program, line).await?;
        }
        let account = operator.run(&program, "wallet address").await?.parse()?;
        Ok(Self { program, operator, account, workers, before: None })
    }

    /// Restarts the workers on their disks, the first with the `latest` program and the others with the
    /// `previous`. The operator goes on with that too.
    pub(crate) async fn restart_with(&mut self, previous: PathBuf, latest: &Path) -> Result<()> {
        for (place, (terminal, worker)) in self.workers.iter_mut().enumerate() {
            // A stop would drain the disk.
            worker.signal(Signal::SIGKILL);
            exit_of(worker).await?;
            *worker =
                terminal.start(if place == 0 { latest } else { &previous }, RUN_WORKER).await?;
        }
        self.program = previous;
        Ok(())
    }

    /// Leaves an amendment pending, and a batch of the program open.
    pub(crate) async fn before_the_switch(&mut self, network: &Network) -> Result<()> {
        wait_for_workers(network).await?;
        for node in &MEMBERS[..MEMBERS.len() / 2 + 1] {
            let amend = "rules set price=900 --keystore key.json";
            network.nodes[*node].terminal.run(&self.program, amend).await?;
        }
        self.operator.run(&self.program, &format!("{SUBMIT} --account night")).await?;
        let (amendments, keys) = self.before.insert(self.read(network).await?);
        let is_pending = matches!(&amendments[..], [it] if it.status == AmendmentStatus::Pending);
        ensure!(is_pending && keys.len() == 2, "not staged: {amendments:?}, {keys:?}");
        Ok(())
    }

    /// Checks that all of it has come through, and still works. No worker was restarted at the switch.
    pub(crate) async fn carry_on(mut self, network: &Network) -> Result<()> {
        let (before, after) = (self.before.take().context("no switch")?, self.read(network).await?);
        ensure!(before == after, "{before:?} has become {after:?}");
        wait_for_workers(network).await?;
        for line in [
            &format!("{SUBMIT} --account day --wait"),
            "batch proof egret/0",
            "batch proof egret/1",
            "wallet authorize --revoke night",
        ] {
            self.operator.run(&self.program, line).await?;
        }
        for (terminal, worker) in &mut self.workers {
            terminal.stop(worker).await?;
        }
        Ok(())
    }

    async fn read(&self, network: &Network) -> Result<(Vec<AgreedAmendment>, Vec<Address>)> {
        let account: AccountView = network.client.account(self.account).await?;
        Ok((network.client.rulebook().await?.amendments, account.hot_keys()))
    }
}

async fn wait_for_workers(network: &Network) -> Result<()> {
    for node in WITH_WORKERS {
        let is_linked = async || {
            Ok(network.nodes[node].status().await.filter(|it| !it.workers.is_empty()).map(drop))
        };
        wait_for(&format!("the worker of node {node}"), is_linked).await?;
    }
    Ok(())
}
