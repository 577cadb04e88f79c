//! Whether a rewind has orphaned a final batch, as every command that calls a batch final shows it.

use std::fmt::{self, Display};
use std::time::Duration;

use coppice_client::Client;
use coppice_market::BatchRecord;
use coppice_proof::BatchId;
use serde::Serialize;
use tokio::time::timeout;

/// Both fields are null if the search has failed.
#[derive(Serialize)]
pub(super) struct Standing {
    orphaned: Option<bool>,
    orphaned_by: Option<BatchId>,
}

impl Standing {
    /// The search reads every later batch, and gets so much `patience`.
    pub(super) async fn of(client: &Client, record: &BatchRecord, patience: Duration) -> Self {
        let found = match record.finality {
            Some(_) => timeout(patience, client.orphaned_by(record.admission.batch)).await,
            None => Ok(Ok(None)),
        };
        let found = found.ok().and_then(Result::ok);
        Self { orphaned: found.map(|it| it.is_some()), orphaned_by: found.flatten() }
    }
}

/// A clause to follow the word "final", or nothing.
impl Display for Standing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.orphaned, self.orphaned_by) {
            (_, Some(rewinder)) => write!(
                formatter,
                ", but ORPHANED: {rewinder} has rewound past it, so the rollup no longer builds on it"
            ),
            (None, None) => formatter.write_str(
                ", but perhaps orphaned: not all later batches could be read within --timeout",
            ),
            (Some(_), None) => Ok(()),
        }
    }
}
