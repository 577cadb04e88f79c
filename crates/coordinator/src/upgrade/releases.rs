//! How one release's program becomes another's, with the same process id and arguments.
//!
//! Every release reads these two variables and the key, so their form never changes.

use std::env;
use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use coppice_market::VERSION;
use coppice_protocol::Key;
use nix::fcntl::{FcntlArg, FdFlag, fcntl};

use super::{PREVIOUS, settings};
use crate::{Config, NodeError};

/// The later programs that wait for their turn, nearest first, written like `PATH`.
const SUCCESSORS: &str = "COPPICE_SUCCESSORS";
/// The rules' version of the program that this process was before. The key is then on stdin.
const EXECUTED_BY: &str = "COPPICE_EXECUTED_BY";

/// The programs of the other releases on this machine.
pub struct Releases {
    own: PathBuf,
    successors: Vec<PathBuf>,
}

impl Releases {
    /// Finds them. A program that was started by hand as `coppice-RELEASE` is followed by the
    /// `coppice` beside it.
    pub fn find() -> Releases {
        let own = env::current_exe().unwrap_or_default();
        let is_superseded = own.ends_with(concat!("coppice-", env!("CARGO_PKG_VERSION")));
        let successors = match env::var_os(SUCCESSORS).filter(|list| !list.is_empty()) {
            Some(list) => env::split_paths(&list).collect(),
            None => Vec::from_iter(is_superseded.then(|| own.with_file_name("coppice"))),
        };
        Releases { own, successors }
    }

    /// The previous release's program, which is beside this one.
    pub fn previous(&self) -> Result<PathBuf, NodeError> {
        let path = self.own.with_file_name(format!("coppice-{}", PREVIOUS.name));
        if path.is_file() { Ok(path) } else { Err(NodeError::NoPreviousRelease(path)) }
    }

    /// Whether the previous release has executed this one, because it could not go on.
    pub(crate) fn follows_previous() -> bool {
        env::var(EXECUTED_BY).is_ok_and(|version| version == (VERSION - 1).to_string())
    }

    /// Becomes the `previous` release, which will execute this one again. That is given what it knows of
    /// `config`, which was read from `file`. Returns only if it fails.
    pub fn execute_previous(
        &self,
        previous: &Path,
        (config, file): (&Config, Option<&Path>),
        key: &Key,
    ) -> io::Error {
        let successors = [std::slice::from_ref(&self.own), &self.successors].concat();
        let mut previous = Command::new(previous);
        match settings::hand_down(&mut previous, config, file) {
            Ok(()) => execute(previous, &successors, key),
            Err(cause) => cause,
        }
    }

    /// Whether a later release waits for its turn.
    pub fn has_next(&self) -> bool {
        !self.successors.is_empty()
    }

    /// Becomes the next release. Returns only if that fails.
    pub fn execute_next(&self, key: &Key) -> io::Error {
        let Some((next, later)) = self.successors.split_first() else {
            return io::Error::other("no later release is installed");
        };
        // The operator vouched for the disk as it was at the first start.
        let arguments = env::args_os().skip(1).filter(|argument| argument != "--trust-disk");
        let mut next = Command::new(next);
        next.args(arguments);
        execute(next, later, key)
    }
}

/// The key goes through a pipe, since nobody is there to type a password at the switch.
fn execute(mut command: Command, successors: &[PathBuf], key: &Key) -> io::Error {
    let mut prepare = || {
        let (reader, mut writer) = io::pipe()?;
        writer.write_all(key.secret())?;
        command.stdin(reader).env(EXECUTED_BY, VERSION.to_string());
        command.env(SUCCESSORS, env::join_paths(successors).map_err(io::Error::other)?);
        io::Result::Ok(())
    };
    let cause = prepare().map_or_else(|cause| cause, |()| command.exec());
    let program = command.get_program().display();
    io::Error::new(cause.kind(), format!("cannot execute {program}: {cause}"))
}

/// Shows that this release follows the earlier one that is about to run on `data_dir`. That one's status
/// is the same either way. The mark is a lock, which every program that this process becomes inherits.
pub fn mark_as_followed(data_dir: &Path) -> io::Result<()> {
    let directory = File::open(data_dir)?;
    directory.lock_shared()?;
    fcntl(&directory, FcntlArg::F_SETFD(FdFlag::empty()))?;
    std::mem::forget(directory);
    Ok(())
}

/// Whether the node on `data_dir` will execute this release at the switch, rather than exit.
pub fn is_followed(data_dir: &Path) -> io::Result<bool> {
    match File::open(data_dir)?.try_lock() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}

/// The node's key, if another release's program has executed this one. Call it at most once.
pub fn inherited_key() -> io::Result<Option<Key>> {
    if env::var_os(EXECUTED_BY).is_none() {
        return Ok(None);
    }
    let mut secret = [0; 32];
    io::stdin().read_exact(&mut secret)?;
    Key::from_secret(&secret).map(Some).map_err(io::Error::other)
}
