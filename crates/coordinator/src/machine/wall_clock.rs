//! The time of day, which may be wrong and may be stepped at any moment.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use coppice_market::{Span, Timestamp};

/// Where a node reads the time of day. Lengths of time come from [`tokio::time`] instead.
pub trait WallClock: Send + Sync {
    /// What this machine believes the time to be.
    fn now(&self) -> Timestamp;
}

/// The operating system's clock, moved by [`crate::Config::clock_offset_file`].
pub(crate) struct SystemClock {
    pub(crate) offset_file: Option<PathBuf>,
}

impl SystemClock {
    fn offset_millis(&self) -> Option<i64> {
        fs::read_to_string(self.offset_file.as_ref()?).ok()?.trim().parse().ok()
    }
}

impl WallClock for SystemClock {
    fn now(&self) -> Timestamp {
        let since_epoch = Span::from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Timestamp(since_epoch.0.saturating_add_signed(self.offset_millis().unwrap_or(0)))
    }
}
