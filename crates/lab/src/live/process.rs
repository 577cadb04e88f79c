//! Child processes that never outlive their parent.
//!
//! A `Process` is killed when it is dropped. That covers every orderly exit, but not a parent that
//! is itself killed, so each child also asks the kernel to kill it when its parent goes: see
//! [`die_with_parent`]. The kernel's signal reaches even a child that a fault has frozen.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, mpsc};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getppid};
use tokio::sync::oneshot;

/// Tells a child which process it must not outlive.
const PARENT_VARIABLE: &str = "COPPICE_LAB_PARENT";

type Spawn = (Command, oneshot::Sender<io::Result<Process>>);

/// The kernel takes the end of the spawning *thread* for the parent's death, and a runtime's threads
/// come and go. So every child is started by this thread, which lasts as long as the process.
static SPAWNER: LazyLock<mpsc::Sender<Spawn>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<Spawn>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            // If the caller has gone, dropping the process kills it.
            let _ = reply.send(command.spawn().map(Process));
        }
    });
    sender
});

/// A running child, killed when this is dropped.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// Starts `command`, once it is [tied](tie) to this process.
    pub async fn spawn(mut command: Command) -> io::Result<Self> {
        tie(&mut command);
        let (reply, spawned) = oneshot::channel();
        SPAWNER.send((command, reply)).expect("the spawner runs for ever");
        spawned.await.expect("the spawner answers every request")
    }

    pub(crate) fn id(&self) -> u32 {
        self.0.id()
    }

    /// Sends `signal`, unless the child has already ended.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            // An unreaped child keeps its id, so this cannot hit a stranger.
            let _ = kill(Pid::from_raw(self.id().cast_signed()), signal);
        }
    }

    /// How the child ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Has the child die with the thread that spawns it. Its process group is its own, so that Ctrl-C reaches
/// only the parent.
pub(crate) fn tie(command: &mut Command) {
    command.env(PARENT_VARIABLE, std::process::id().to_string()).process_group(0);
}

/// A command that runs `program` with its errors appended to `log`, and without the user's
/// `COPPICE_*` variables, which speak of some other network.
pub fn command(program: &Path, log: &Path) -> io::Result<Command> {
    let log: File = OpenOptions::new().create(true).append(true).open(log)?;
    let mut command = Command::new(program);
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"COPPICE_") {
            command.env_remove(name);
        }
    }
    command.stdin(std::process::Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// If the lab started this process, ties its life to the lab's. The binary calls this first.
pub fn die_with_parent() {
    let Ok(parent) = std::env::var(PARENT_VARIABLE) else { return };
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL).expect("SIGKILL is a valid signal");
    // The parent may have died before the kernel was asked to watch it.
    if getppid().to_string() != parent {
        std::process::exit(1);
    }
}

/// Raises the limit on open files as far as it goes, for this process and its children, and
/// returns it.
pub(crate) fn raise_open_file_limit() -> io::Result<u64> {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    // Some systems report an unlimited ceiling and then refuse it.
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard))
}
