//! Fetches each guest program once, however many jobs need it.

use coppice_proof::{GuestProgram, ProgramCache};
use tokio::sync::Mutex;

use crate::Job;

#[derive(Debug, Default)]
pub(super) struct Programs {
    cache: parking_lot::Mutex<ProgramCache>,
    /// Held during a download, which the other jobs of its rollup would only repeat.
    downloading: Mutex<()>,
}

impl Programs {
    /// The job's program, on one coordinator's word. The proof system rejects a wrong one. The
    /// gateway that made the offer may have misnamed it, so a job that `was_rejected` asks again.
    pub(super) async fn of(&self, job: &Job, was_rejected: bool) -> Option<GuestProgram> {
        let declaration =
            if was_rejected { job.declaration().await } else { job.assignment().declaration };
        let name = declaration.program?;
        let cached = || self.cache.lock().get(name);
        if let Some(program) = cached() {
            return Some(program);
        }
        let _turn = self.downloading.lock().await;
        if let Some(program) = cached() {
            return Some(program);
        }
        let program = job.download_program().await?;
        self.cache.lock().insert(program.clone());
        Some(program)
    }
}
