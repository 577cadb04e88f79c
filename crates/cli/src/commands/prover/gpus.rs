//! The GPUs of this server, as a backend lists them.

use std::process::Stdio;
use std::time::Duration;

use coppice_backend::Program;
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::timeout;

/// A driver that is not yet loaded takes seconds for each GPU.
const PATIENCE: Duration = Duration::from_mins(1);

/// One entry of what `PROGRAM gpus` prints.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub(super) struct Gpu {
    pub(super) id: String,
    pub(super) name: String,
    /// How many fit in its memory at once.
    pub(super) jobs: u32,
}

/// The GPUs that have room for a job of the `program`. The error says why there is none.
pub(super) async fn list(program: &Program) -> Result<Vec<Gpu>, String> {
    let mut command = Command::from(program.command());
    let output = command.arg("gpus").stdin(Stdio::null()).kill_on_drop(true).output();
    let output = timeout(PATIENCE, output).await.map_err(|_| "it does not answer")?;
    let output = output.map_err(|error| error.to_string())?;
    let mut gpus: Vec<Gpu> = serde_json::from_slice(&output.stdout).map_err(|_| {
        let errors = String::from_utf8_lossy(&output.stderr);
        errors.lines().next().unwrap_or("it prints no list").to_owned()
    })?;
    let first = gpus.first().ok_or("it lists none")?.name.clone();
    gpus.retain(|gpu| gpu.jobs > 0);
    if gpus.is_empty() { Err(format!("the {first} has too little memory")) } else { Ok(gpus) }
}
