//! The replicated log as a node uses it: records go in, and the market's answers come out.

mod recovery;

use coppice_consensus::{Haste, Unavailable};
use coppice_market::{Receipt, Refusal};
use coppice_protocol::ApiError;
use coppice_protocol::log::Record;

pub(crate) use self::recovery::{Recovered, Recovery};
use crate::Node;

/// What the market made of one command.
pub(crate) type Outcome = Result<Receipt, Refusal>;

/// Gives a record's proposer one outcome for each command in it.
pub(crate) type Log = coppice_consensus::Replica<Vec<Outcome>>;

impl Node {
    /// Commits a record, and says what this node's own market made of it.
    pub async fn commit(&self, record: &Record) -> Result<Vec<Outcome>, ApiError> {
        self.log.propose(record.encode()).await.map_err(explain)
    }

    /// Commits a record that holds one command.
    pub(crate) async fn commit_one(
        &self,
        record: &Record,
        haste: Haste,
    ) -> Result<Outcome, ApiError> {
        let outcome = self.log.propose_with(haste, record.encode()).await.map_err(explain)?.pop();
        outcome
            .ok_or_else(|| ApiError::unavailable("the request was damaged on its way to the log"))
    }

    /// Waits until this node has applied all that any node had applied when it was called.
    pub(crate) async fn barrier(&self) -> Result<(), ApiError> {
        self.log.read_barrier().await.map_err(explain)
    }
}

fn explain(reason: Unavailable) -> ApiError {
    match reason {
        Unavailable::Overloaded => ApiError::busy(reason),
        _ => ApiError::unavailable(reason),
    }
}
