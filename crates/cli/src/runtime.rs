//! The asynchronous runtime, and the signals that ask a long-running command to stop.

use std::path::PathBuf;

use anyhow::Context;
use coppice_market::MAX_SLOTS;
use tokio::runtime::Builder;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::failure::{Exit, Failure, Outcome};

/// Runs `command` to its end on a multi-threaded runtime.
pub(crate) fn block_on(command: impl Future<Output = Outcome>) -> Outcome {
    // Each of a daemon's jobs has a blocking thread. One that waited for a thread would outlast its lease.
    run(Builder::new_multi_thread().max_blocking_threads(2 * MAX_SLOTS as usize), command)
}

/// The same on just so many `threads`.
pub(crate) fn block_on_threads(threads: usize, command: impl Future<Output = Outcome>) -> Outcome {
    run(Builder::new_multi_thread().worker_threads(threads), command)
}

fn run(builder: &mut Builder, command: impl Future<Output = Outcome>) -> Outcome {
    let runtime = builder.enable_all().build().context("cannot start the runtime")?;
    let outcome = runtime.block_on(command);
    // Work that nobody waits for any more, such as a cancelled proof, must not delay the exit.
    coppice_worker::stop_in_background(runtime);
    outcome
}

/// Waits for `work`. A stop signal drops it instead, which lets it clean up after itself.
pub(crate) async fn unless_stopped<T>(work: impl Future<Output = T>) -> Outcome<T> {
    let mut signals = StopSignals::listen()?;
    tokio::select! {
        done = work => Ok(done),
        () = signals.next() => Err(Failure::new(Exit::Failed, "interrupted", "stopped before the end")),
    }
}

/// The running binary, for commands that start others of its subcommands.
pub(crate) fn this_program() -> Outcome<PathBuf> {
    Ok(std::env::current_exe().context("cannot find this program's own file")?)
}

/// A daemon calls this first. Supervisors and certificate tools send SIGHUP to ask for a reload, and a
/// node follows its certificate's files unasked.
pub(crate) fn ignore_hangups() -> Outcome {
    // The handler outlasts the stream.
    Ok(signal(SignalKind::hangup()).map(drop).context("cannot listen for signals")?)
}

/// Ctrl-C and SIGTERM. Once this exists, they no longer end the process by themselves.
pub(crate) struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    /// Starts listening, so that no signal is missed between now and [`Self::next`].
    pub(crate) fn listen() -> Outcome<Self> {
        let listen = |kind| signal(kind).context("cannot listen for signals");
        Ok(Self {
            interrupt: listen(SignalKind::interrupt())?,
            terminate: listen(SignalKind::terminate())?,
        })
    }

    /// Waits for the next of either signal.
    pub(crate) async fn next(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tokio::sync::Barrier;

    #[test]
    fn a_thousand_jobs_run_at_once() {
        let all = Arc::new(Barrier::new(1_001));
        _ = super::block_on(async {
            for all in std::iter::repeat_n(all.clone(), 1_000) {
                tokio::task::spawn_blocking(move || futures::executor::block_on(all.wait()));
            }
            tokio::time::timeout(Duration::from_mins(1), all.wait())
                .await
                .expect("some have no thread");
            Ok(())
        });
    }
}
