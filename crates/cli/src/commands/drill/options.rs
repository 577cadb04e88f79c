//! What several kinds of drill have in common.

use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use coppice_lab::drill::Progress;
use coppice_lab::live::Pace;

use crate::streams::Stderr;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(super) struct PaceOptions {
    /// Divide every duration by this, the market's included but not Raft's
    #[arg(long, value_name = "K", default_value = "1")]
    speedup: NonZeroU32,
    /// Make provers hash for all of their proving time, instead of waiting most of it out
    #[arg(long)]
    burn: bool,
}

impl PaceOptions {
    pub(super) fn pace(&self) -> Pace {
        Pace { speedup: self.speedup.get(), burn: self.burn }
    }
}

#[derive(clap::Args)]
pub(super) struct PackingOptions {
    /// Pack this many provers into each process
    #[arg(long, value_name = "N", default_value = "1")]
    pub(super) provers_per_process: NonZeroUsize,
}

/// Prints a run's progress now and then.
pub(super) fn progress_printer() -> impl FnMut(&Progress) {
    let mut due = Instant::now();
    move |progress| {
        if due <= Instant::now() {
            due = Instant::now() + PROGRESS_INTERVAL;
            _ = writeln!(Stderr, "{progress}");
        }
    }
}
