//! The rollup's program, as its zkVM backend sees it.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use alloy_primitives::hex;
use anyhow::{Context, Result, ensure};
use coppice_backend::Program;
use coppice_proof::{Blob, GuestProgram, Plan, PlannedLeaf, Settings, State, SystemName};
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

/// What `prepare` writes.
#[derive(Deserialize)]
struct PlanFile {
    leaves: Vec<Executed>,
}

#[derive(Deserialize)]
struct Executed {
    transactions: u32,
    after: State,
    budget: u64,
}

impl Guest {
    /// The program, and the settings that register it.
    pub(crate) fn load(&self) -> Result<(GuestProgram, Settings)> {
        let key = self.output(self.backend.command().arg("key").arg(&self.elf))?;
        let program = GuestProgram::new(fs::read(&self.elf)?.into());
        let settings = Settings::with_program(program.blob(), &hex::decode(key.trim())?)?;
        Ok((program, settings))
    }

    /// Executes the leaves in the zkVM, for their end states and budgets.
    pub(crate) fn plan(&self, leaves: &[Leaf]) -> Result<Plan> {
        let folder = tempfile::tempdir()?;
        let (mut command, plan) = (self.backend.command(), folder.path().join("plan"));
        command.args(["prepare", "--format", "hex", "--start", &leaves[0].before.to_string()]);
        command.arg("--program").arg(&self.elf).arg("--plan").arg(&plan);
        command.arg("--out").arg(folder.path().join("batch"));
        self.output(command.args(write_leaves(leaves, folder.path())?))?;
        let executed = serde_json::from_slice::<PlanFile>(&fs::read(plan)?)?.leaves;
        ensure!(
            executed
                .iter()
                .map(|it| it.after.0.0)
                .eq(leaves.iter().map(|it| it.header.hash_slow().0)),
            "{} does not end in the node's block hashes; is it this rollup's guest?",
            self.elf.display()
        );
        let planned = |(Executed { transactions, after, budget }, leaf): (_, &Leaf)| {
            let witness = Some(Blob::of(&leaf.witness));
            PlannedLeaf { transactions, after: Some(after), budget, witness }
        };
        Ok(Plan { leaves: executed.into_iter().zip(leaves).map(planned).collect() })
    }

    fn output(&self, command: &mut Command) -> Result<String> {
        let output = command.stderr(Stdio::inherit()).output();
        let output = output.with_context(|| format!("cannot run {}", self.backend))?;
        ensure!(output.status.success(), "{} failed ({})", self.backend, output.status);
        Ok(String::from_utf8(output.stdout)?)
    }
}
