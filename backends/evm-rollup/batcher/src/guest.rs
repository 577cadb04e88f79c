//! The rollup's program, as its zkVM backend sees it.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use alloy_primitives::{B256, hex};
use anyhow::{Context, Result, ensure};
use coppice_backend::Program;
use coppice_proof::{Settings, SystemName, Transactions};
use serde::Deserialize;

use crate::{Leaf, write_leaves};

/// A guest, and the backend that it was built for.
#[derive(Clone, Debug)]
pub struct Guest {
    /// The proof system.
    pub system: SystemName,
    /// Its backend.
    pub backend: Program,
    /// The guest's ELF file.
    pub elf: PathBuf,
}

/// What `prepare` prints for each leaf.
#[derive(Deserialize)]
struct Executed {
    after: B256,
    cycles: u64,
}

impl Guest {
    /// The settings that register this guest.
    pub(crate) fn settings(&self) -> Result<Settings> {
        let printed = self.output(self.backend.command().arg("settings").arg(&self.elf))?;
        Ok(Settings::new(&hex::decode(printed.trim())?)?)
    }

    /// Executes the leaves in the zkVM. Returns the batch that states their end states and cycles,
    /// and the sum of those cycles.
    pub(crate) fn prepare(&self, leaves: &[Leaf]) -> Result<(Transactions, u64)> {
        let folder = tempfile::tempdir()?;
        let (mut command, batch) = (self.backend.command(), folder.path().join("batch"));
        command.args(["prepare", "--format", "hex", "--start", &leaves[0].before.to_string()]);
        command.arg("--guest").arg(&self.elf).arg("--out").arg(&batch);
        let printed = self.output(command.args(write_leaves(leaves, folder.path())?))?;
        let executed = printed.lines().map(serde_json::from_str);
        let executed = executed.collect::<Result<Vec<Executed>, _>>()?;
        ensure!(
            executed.iter().map(|it| it.after).eq(leaves.iter().map(|it| it.header.hash_slow())),
            "{} does not end in the node's block hashes; is it this rollup's guest?",
            self.elf.display()
        );
        Ok((
            Transactions::decode(fs::read(batch)?.into())?,
            executed.iter().map(|it| it.cycles).sum(),
        ))
    }

    fn output(&self, command: &mut Command) -> Result<String> {
        let output = command.stderr(Stdio::inherit()).output();
        let output = output.with_context(|| format!("cannot run {}", self.backend))?;
        ensure!(output.status.success(), "{} failed ({})", self.backend, output.status);
        Ok(String::from_utf8(output.stdout)?)
    }
}
