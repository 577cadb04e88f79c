//! How a backend is started.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

use coppice_proof::SystemName;
use serde::{Deserialize, Serialize};

/// The program that one machine runs for each proof system.
pub type Programs = BTreeMap<SystemName, Program>;

/// A program and its arguments. As text they are quoted as in a shell, but no shell is run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Program {
    path: PathBuf,
    arguments: Vec<String>,
    /// The only GPU that it is shown. This is no part of its text.
    pub(crate) gpu: Option<String>,
}

/// Text that names no program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("give a program and its arguments, quoted as in a shell")]
pub struct InvalidProgram;

impl Program {
    /// The program at `path`, which is looked for on the `PATH` if it has no slash.
    pub fn new(
        path: impl Into<PathBuf>,
        arguments: impl IntoIterator<Item = impl Into<String>>,
    ) -> Self {
        let arguments = arguments.into_iter().map(Into::into).collect();
        Self { path: path.into(), arguments, gpu: None }
    }

    /// Reads a relative path as starting at `folder`. A bare name is still left to the `PATH`.
    pub fn anchor(&mut self, folder: &Path) {
        if self.path.components().count() > 1 {
            self.path = folder.join(&self.path);
        }
    }

    /// The command that runs it. It parses strangers' bytes, so it is not told the wallet's password.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.path);
        command.args(&self.arguments);
        command.envs(self.gpu.iter().map(|id| ("CUDA_VISIBLE_DEVICES", id)));
        command.env_remove("COPPICE_PASSWORD").env_remove("COPPICE_PASSWORD_FILE");
        command
    }
}

impl FromStr for Program {
    type Err = InvalidProgram;

    fn from_str(text: &str) -> Result<Self, InvalidProgram> {
        let mut words = shlex::split(text).ok_or(InvalidProgram)?.into_iter();
        Ok(Self::new(words.next().ok_or(InvalidProgram)?, words))
    }
}

impl fmt::Display for Program {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = self.path.to_string_lossy();
        let words = [&*path].into_iter().chain(self.arguments.iter().map(String::as_str));
        let line = shlex::Quoter::new().allow_nul(true).join(words);
        formatter.pad(&line.expect("only a nul cannot be quoted"))
    }
}

impl TryFrom<String> for Program {
    type Error = InvalidProgram;

    fn try_from(text: String) -> Result<Self, InvalidProgram> {
        text.parse()
    }
}

impl From<Program> for String {
    fn from(program: Program) -> Self {
        program.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_survives_being_written_down() {
        let program = Program::new("my provers/run", ["--label", "it's mine"]);
        assert_eq!(program.to_string().parse(), Ok(program));
        assert_eq!(" ".parse::<Program>(), Err(InvalidProgram));
    }

    #[test]
    fn a_backend_is_told_neither_the_password_nor_its_file() {
        let command = Program::new("run", ["--fast"]).command();
        let removed = command.get_envs().filter(|(_, value)| value.is_none()).map(|(name, _)| name);
        assert_eq!(Vec::from_iter(removed), ["COPPICE_PASSWORD", "COPPICE_PASSWORD_FILE"]);
    }

    #[test]
    fn only_a_relative_path_is_anchored() {
        for (given, anchored) in [("./run", "/etc/./run"), ("run", "run"), ("/bin/run", "/bin/run")]
        {
            let mut program: Program = given.parse().unwrap();
            program.anchor(Path::new("/etc"));
            assert_eq!(program.to_string(), anchored);
        }
    }
}
