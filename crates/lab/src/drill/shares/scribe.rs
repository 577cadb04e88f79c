//! Writes a share's history as it happens, on a thread of its own so that no client waits for it.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};

use super::file::Writer;
use crate::drill::Progress;
use crate::live::Recorder;

/// Longer would compress a little better, and lose more if the share were killed.
const WRITING_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Scribe {
    progress: watch::Receiver<Progress>,
    ending: mpsc::Sender<Option<String>>,
    thread: JoinHandle<Result<()>>,
}

impl Scribe {
    pub(super) fn start(mut writer: Writer, recorder: Recorder) -> Self {
        let (tally, progress) = watch::channel(Progress::default());
        let (ending, ended) = mpsc::channel();
        let thread = spawn_blocking(move || {
            loop {
                let ended = ended.recv_timeout(WRITING_INTERVAL);
                let news = recorder.take();
                tally.send_modify(|progress| progress.note(&news, recorder.clock.now()));
                writer.append(&news)?;
                match ended {
                    Ok(breakdown) => return writer.end(breakdown),
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                    Err(RecvTimeoutError::Timeout) => {}
                }
            }
        });
        Self { progress, ending, thread }
    }

    /// How far the written history has come. It fails once writing has.
    pub(super) fn progress(&self) -> Result<Progress> {
        ensure!(!self.thread.is_finished(), "the history could not be written");
        Ok(*self.progress.borrow())
    }

    /// Writes the rest, and why the share broke down if it did.
    pub(super) async fn finish(self, breakdown: Option<String>) -> Result<()> {
        // If the thread has ended, it is about to say why.
        let _ = self.ending.send(breakdown);
        self.thread.await?.context("cannot write the history")
    }
}
