//! A backend's process group: the program, and every process that the program starts.
//!
//! Every group that has not been killed is in one list, so that an exit can kill them all without
//! waiting for any other thread. A group leaves the list before its leader is reaped, so an id in
//! the list cannot have passed to another process.
//!
//! A host that is killed runs no code. So a *watchdog* process has a copy of the list, and kills the groups
//! when its pipe from the host closes. Linux's parent-death signal would reach only their leaders.

use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::LazyLock;
use std::{fs, io};

use nix::sys::signal::{Signal, killpg};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::{Pid, getpgid};
use parking_lot::Mutex;

/// Linux counts a backend as if it used this many thousandths of all memory more than it does. So
/// the kernel kills a backend before its host, and kills the largest backend first.
const OOM_SCORE_ADJUSTMENT: i32 = 500;
/// The greatest adjustment that Linux accepts.
const MOST_OOM_SCORE_ADJUSTMENT: i32 = 1_000;

/// The living groups, or nothing after [`kill_all`].
static LIVING: Mutex<Option<BTreeSet<Pid>>> = Mutex::new(Some(BTreeSet::new()));

/// Each line of its input is the whole list. It goes to the background, so the host has no child to reap.
const WATCHDOG_SCRIPT: &str =
    "exec 3<&0; { while read -r line; do list=$line; done; kill -s KILL -- $list; } <&3 &";

/// The pipe to the watchdog. A system without a shell has none.
static WATCHDOG: LazyLock<Option<ChildStdin>> = LazyLock::new(|| {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", WATCHDOG_SCRIPT]).env_clear().current_dir("/").process_group(0);
    let mut shell =
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().ok()?;
    let pipe = shell.stdin.take();
    shell.wait().ok().and(pipe)
});

fn tell_watchdog(groups: &BTreeSet<Pid>) {
    let line = String::from_iter(groups.iter().map(|group| format!("-{group} "))) + "\n";
    if let Some(mut pipe) = WATCHDOG.as_ref() {
        let _ = pipe.write_all(line.as_bytes());
    }
}

/// Kills every backend of this process, and lets no other start. Call it before the process exits:
/// a backend that is starting, or that hangs, does not notice the end of its input.
pub fn kill_all() {
    let mut living = LIVING.lock();
    if let Some(groups) = living.take().filter(|groups| !groups.is_empty()) {
        groups.into_iter().for_each(|group| _ = killpg(group, Signal::SIGKILL));
        tell_watchdog(&BTreeSet::new());
    }
}

/// Starts `command` as the leader of a new group, so that killing a script kills the prover behind it.
pub(super) fn spawn(command: &mut Command) -> io::Result<Child> {
    let mut living = LIVING.lock();
    let groups = living.as_mut().ok_or_else(|| io::Error::other("this process is exiting"))?;
    LazyLock::force(&WATCHDOG);
    let leader = command.process_group(0).spawn()?;
    groups.insert(pid(leader.id()));
    tell_watchdog(groups);
    drop(living);
    raise_oom_score(leader.id());
    Ok(leader)
}

/// Kills the group of a `leader` that has not been reaped.
pub(super) fn kill(leader: &mut Child) {
    let group = pid(leader.id());
    let _ = killpg(group, Signal::SIGKILL);
    let _ = leader.kill();
    if let Some(groups) = &mut *LIVING.lock() {
        groups.remove(&group);
        tell_watchdog(groups);
    }
}

/// Whether a `leader` has failed or been killed. It is not reaped. One that has succeeded may have been
/// only a launcher.
pub(super) fn has_crashed(leader: &Child) -> bool {
    let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
    let status = waitid(Id::Pid(pid(leader.id())), flags);
    matches!(status, Ok(WaitStatus::Signaled(..) | WaitStatus::Exited(_, 1..)))
}

/// Makes the group's processes the kernel's first choice when memory runs out. Processes that they
/// start later inherit the score. A system without `/proc` has no such score.
pub(super) fn raise_oom_score(leader: u32) {
    let Ok(own) = fs::read_to_string("/proc/self/oom_score_adj") else { return };
    let score = own.trim().parse().unwrap_or(0) + OOM_SCORE_ADJUSTMENT;
    let score = score.min(MOST_OOM_SCORE_ADJUSTMENT).to_string();
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).map(pid);
    for member in processes.filter(|&process| getpgid(Some(process)) == Ok(pid(leader))) {
        // The member may have ended, or may belong to another user.
        let _ = fs::write(format!("/proc/{member}/oom_score_adj"), &score);
    }
}

fn pid(process_id: u32) -> Pid {
    Pid::from_raw(process_id.cast_signed())
}
