//! Users who stay with the previous release: its command line, prover and Python examples.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use coppice_lab::live::process::Process;

use crate::terminal::Terminal;

/// The batch that is final before the upgrade. It replaces one that was abandoned.
const EARLY_BATCH: &str = "heron/0@1";

pub(crate) struct OldUsers {
    program: PathBuf,
    operator: Terminal,
    prover: Terminal,
    daemon: Process,
    /// The final proof of [`EARLY_BATCH`], as the founding release served it.
    early_proof: Vec<u8>,
}

impl OldUsers {
    /// Abandons a batch and has its replacement proved, on a network that has no other prover. The
    /// prover keeps running.
    pub(crate) async fn begin(program: PathBuf, directory: &Path, urls: String) -> Result<Self> {
        let operator = Terminal::new(directory.join("operator"), urls.clone())?;
        let prover = Terminal::new(directory.join("prover"), urls)?;
        let transactions: String = (0..1_000).map(|number| format!("{number}\n")).collect();
        fs::write(operator.home.join("batch.txt"), transactions)?;
        for line in [
            "wallet new",
            "wallet faucet",
            "rollup register heron --window 1h --depth 2",
            "batch submit batch.txt",
            "batch abandon heron/0",
        ] {
            operator.run(&program, line).await?;
        }
        prover.run(&program, "prover init --slots 1").await?;
        let daemon = prover.start(&program, "prover run").await?;
        operator.run(&program, "batch submit --wait batch.txt --out early.proof").await?;
        let early_proof = fs::read(operator.home.join("early.proof"))?;
        Ok(Self { program, operator, prover, daemon, early_proof })
    }

    /// Restarts the daemon, and goes on with `program` and the same wallets, notes and settings.
    pub(crate) async fn restart_with(&mut self, program: PathBuf) -> Result<()> {
        self.prover.stop(&mut self.daemon).await?;
        self.daemon = self.prover.start(&program, "prover run").await?;
        self.program = program;
        Ok(())
    }

    /// Does the main job again, while the network has no other prover: with the daemon that ran through
    /// the upgrade, and then with a restarted one.
    pub(crate) async fn carry_on(&mut self) -> Result<()> {
        self.operator.run(&self.program, "batch submit --wait batch.txt").await?;
        self.restart_with(self.program.clone()).await?;
        let Self { program, operator, prover, daemon, early_proof } = self;
        operator.run(program, "batch submit --wait batch.txt").await?;
        prover.run(program, "prover status").await?;
        prover.stop(daemon).await?;

        let abandoned = operator.run(program, "batch status heron/0@0").await?;
        ensure!(abandoned.contains("ABANDONED"), "the abandon is forgotten:\n{abandoned}");
        let fetch = format!("batch proof {EARLY_BATCH} --out late.proof");
        for line in ["status --wait", "coordinator list", &fetch] {
            operator.run(program, line).await?;
        }
        let late_proof = fs::read(operator.home.join("late.proof"))?;
        ensure!(late_proof == *early_proof, "{EARLY_BATCH} has another proof");
        Ok(())
    }

    /// Has the Python prover in `source` prove a batch for the Python operator, which checks it.
    pub(crate) async fn run_python_examples(&self, source: &Path) -> Result<()> {
        let (Self { operator, .. }, examples) = (self, source.join("examples"));
        let Some(python) = coppice_testbed::python(&examples.join("python/requirements.txt"))
        else {
            return Ok(());
        };
        let stubs = "-m grpc_tools.protoc --python_out=. --grpc_python_out=. -I";
        let mut protoc = operator.command(&python, stubs)?;
        protoc.arg(source.join("proto"));
        for file in fs::read_dir(source.join("proto/coppice/v1"))? {
            protoc.arg(file?.path());
        }
        operator.finish(protoc).await?;

        let modules = env::join_paths([&operator.home, &examples.join("python")])?;
        let script = |name: &str| {
            let mut command = operator.command(&python, "-B")?;
            command.arg(examples.join(name)).env("PYTHONPATH", &modules);
            anyhow::Ok(command)
        };
        let _prover = Process::spawn(script("python/prover.py")?).await?;
        let mut rollup = script("tests/python/signing_operator.py")?;
        rollup.arg("osprey").stdin(File::open(operator.home.join("batch.txt"))?);
        let printed = operator.finish(rollup).await?;
        ensure!(printed.starts_with("osprey/0 is proved"), "the Python operator said: {printed}");
        Ok(())
    }

    /// Audits the whole history with `program`, which reads the notes that the founding release left.
    pub(crate) async fn audit_with(&self, program: &Path, flags: &str) -> Result<()> {
        self.operator.run(program, &format!("audit {flags}")).await.map(drop)
    }
}
