//! The duties of a container's first process.
//!
//! Linux gives process 1 no signal for which it does not listen, and makes it the parent of every orphan.
//! So that process runs the command as its child, as `tini` would, and only passes signals on and reaps.

use std::env;
use std::process::{self, Command, ExitCode};

use nix::libc::SI_KERNEL;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::options::guard_secrets;

/// Shells and container engines add this to the number of the signal that has ended a process.
const ENDED_BY_SIGNAL: u8 = 128;

/// Gives the command's exit status if a child has run it. Call it before any thread starts.
pub(crate) fn delegate() -> Option<ExitCode> {
    let signals = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM, Signal::SIGCHLD]);
    let status = if process::id() == 1 { supervise(&signals) } else { None };
    if status.is_none() {
        // The child inherits them blocked.
        _ = signals.thread_unblock();
    }
    status.map(ExitCode::from)
}

/// Gives nothing if no child can be started.
fn supervise(signals: &SigSet) -> Option<u8> {
    signals.thread_block().ok()?;
    let inbox = SignalFd::with_flags(signals, SfdFlags::SFD_CLOEXEC).ok()?;
    let mut command = Command::new(env::current_exe().ok()?);
    // This process's environment may have the password too.
    guard_secrets();
    let child =
        Pid::from_raw(command.args(env::args_os().skip(1)).spawn().ok()?.id().cast_signed());
    loop {
        let Ok(Some(received)) = inbox.read_signal() else { continue };
        let signal = Signal::try_from(received.ssi_signo.cast_signed()).ok();
        // A terminal sends its Ctrl-C to the child too, and a second signal would hurry the stop.
        if signal != Some(Signal::SIGCHLD) && received.ssi_code != SI_KERNEL {
            _ = kill(child, signal);
        }
        while let Ok(ended) = waitpid(None, Some(WaitPidFlag::WNOHANG)) {
            match ended {
                WaitStatus::StillAlive => break,
                WaitStatus::Exited(process, status) if process == child => {
                    return Some(status as u8);
                }
                WaitStatus::Signaled(process, signal, _) if process == child => {
                    return Some(ENDED_BY_SIGNAL + signal as u8);
                }
                _ => {}
            }
        }
    }
}
