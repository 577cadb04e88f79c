//! The settings with which a node falls back to release 0.1.1.
//!
//! That release exits at a `[history_store]`, and at a backend that the genesis file does not list. It
//! needs neither, so it is given a config file without them. It passes its own arguments on to the
//! next release, so the true ones wait in a variable.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, io};

use anyhow::Context;
use coppice_coordinator::Config;
use coppice_protocol::{GenesisFile, durable};

/// The earlier release's config file, in the data directory.
const FILE: &str = "node-0.1.1.toml";
/// The arguments with which the node was started, quoted as for a shell.
const TRUE_ARGUMENTS: &str = "COPPICE_TRUE_ARGUMENTS";
/// The variable that gives a backend, and the one in which its value waits.
const BACKEND: [&str; 2] = ["COPPICE_BACKEND", "COPPICE_TRUE_BACKEND"];
/// The flags whose place the file takes. Each has a value.
const REPLACED: [&str; 2] = ["--config", "--backend"];

/// The command that runs the `previous` release on what it knows of `config`.
pub(super) fn command(previous: &Path, config: &Config) -> anyhow::Result<Command> {
    let genesis = GenesisFile::load(&config.genesis)?;
    let mut earlier = Config { history_store: None, ..config.clone() };
    earlier.backends.retain(|name, _| genesis.backends.contains_key(name));
    let (mut command, arguments) = (Command::new(previous), Vec::from_iter(env::args_os().skip(1)));
    if earlier == *config {
        command.args(arguments);
        return Ok(command);
    }
    let earlier = earlier.relative_to(&env::current_dir()?);
    let file = earlier.data_dir.join(FILE);
    durable::replace(&file, toml::to_string(&earlier)?.as_bytes())
        .with_context(|| format!("cannot write {}", file.display()))?;

    // The operator vouched for the disk as it was at the first start.
    let lasting = arguments.iter().filter(|it| *it != "--trust-disk").map(|it| it.as_bytes());
    command.env(TRUE_ARGUMENTS, OsString::from_vec(shlex::bytes::try_join(lasting)?));
    command.args(without_replaced(&arguments)).arg("--config").arg(file);
    move_variable(&mut command, BACKEND[0], BACKEND[1]);
    Ok(command)
}

/// If the previous release has passed its arguments on, starts again with the true ones. The key
/// stays on standard input.
pub(super) fn take_back() -> io::Result<()> {
    let Some(arguments) = env::var_os(TRUE_ARGUMENTS) else { return Ok(()) };
    let arguments = shlex::bytes::split(arguments.as_bytes()).ok_or(io::ErrorKind::InvalidInput)?;
    let mut command = Command::new(env::current_exe()?);
    command.args(arguments.into_iter().map(OsString::from_vec)).env_remove(TRUE_ARGUMENTS);
    move_variable(&mut command, BACKEND[1], BACKEND[0]);
    Err(command.exec())
}

fn move_variable(command: &mut Command, from: &str, to: &str) {
    command.env_remove(from).envs(env::var_os(from).map(|value| (to, value)));
}

fn without_replaced(arguments: &[OsString]) -> Vec<OsString> {
    let (mut kept, mut arguments) = (Vec::new(), arguments.iter());
    while let Some(argument) = arguments.next() {
        let text = argument.to_string_lossy();
        match text.split_once('=') {
            Some((flag, _)) if REPLACED.contains(&flag) => {}
            None if REPLACED.contains(&&*text) => _ = arguments.next(),
            _ => kept.push(argument.clone()),
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_flag_goes_with_its_value_in_either_form() {
        let given = "node --config a --backend=b=c --trust-disk --backend d=e --config=f --peer g";
        let given = Vec::from_iter(given.split(' ').map(OsString::from));
        assert_eq!(without_replaced(&given), ["node", "--trust-disk", "--peer", "g"]);
    }
}
