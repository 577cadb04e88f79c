//! An example or a script, running in a process of its own.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use coppice_testbed::PATIENCE;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;

/// The top of the repository.
pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");

/// The examples' packages, and stubs that were made as their README says.
pub(crate) struct Python {
    interpreter: PathBuf,
    stubs: TempDir,
}

impl Python {
    pub(crate) async fn find() -> Result<Option<Python>> {
        let requirements = Path::new(ROOT).join("examples/python/requirements.txt");
        let Some(interpreter) = coppice_testbed::python(&requirements) else { return Ok(None) };
        let python = Python { interpreter, stubs: tempfile::tempdir()? };
        let mut readme = include_str!("../../README.md").lines();
        let line = readme.find_map(|line| line.strip_prefix("python -m grpc_tools"));
        let line = line.context("the README says how to make stubs")?;
        let line = format!("\"$0\" -m grpc_tools{}", line.replace("examples/python", "\"$1\""));
        let mut shell = Command::new("sh");
        shell
            .current_dir(ROOT)
            .args(["-c", &line])
            .arg(&python.interpreter)
            .arg(python.stubs.path());
        Program::start(&mut shell)?.finish().await.map(|()| Some(python))
    }

    /// A command that runs the script at `path` under `examples/`.
    pub(crate) fn script(&self, path: &str) -> Command {
        let mut command = Command::new(&self.interpreter);
        let modules = format!("{}:{ROOT}/examples/python", self.stubs.path().display());
        command.env("PYTHONPATH", modules).args(["-B", &format!("{ROOT}/examples/{path}")]);
        command
    }
}

/// Dropping it kills it. What it complains of goes to the test's own output.
pub(crate) struct Program {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Program {
    pub(crate) fn start(command: &mut Command) -> Result<Program> {
        let command = command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn()?;
        let output = BufReader::new(child.stdout.take().context("it is piped")?).lines();
        Ok(Program { child, output })
    }

    /// Gives it a line for each of the `numbers`.
    pub(crate) async fn feed(&mut self, numbers: Range<u64>) -> Result<()> {
        let lines: String = numbers.map(|number| format!("{number}\n")).collect();
        Ok(self.child.stdin.as_mut().context("it is piped")?.write_all(lines.as_bytes()).await?)
    }

    pub(crate) async fn line(&mut self) -> Result<String> {
        timeout(PATIENCE, self.output.next_line()).await??.context("the program has ended")
    }

    /// Ends its input, and waits for it to succeed.
    pub(crate) async fn finish(mut self) -> Result<()> {
        let status = timeout(PATIENCE, self.child.wait()).await??;
        ensure!(status.success(), "the program failed: {status}");
        Ok(())
    }
}
