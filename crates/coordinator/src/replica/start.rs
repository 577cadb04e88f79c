//! The checks of a batch's start that the market leaves to history. The gateway makes them for its
//! answer, and each coordinator before it signs a verdict.

use coppice_market::{Refusal, Submission};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;

use super::Replica;
use crate::storage::Storage;

impl Replica {
    /// Refuses a submission that rewinds to a wrong state, or that has to name its start and does not.
    pub(crate) async fn check_start(
        &self,
        request: &Request,
        storage: &Storage,
    ) -> Result<(), ApiError> {
        let Request::Submit(signed) = request else { return Ok(()) };
        match signed.request {
            Submission { batch, rewind: None, start: None, .. } => {
                match self.look(|market| market.start_in_doubt(batch)).await {
                    Some(doubt) if storage.has_undone_rewind(doubt).await? => {
                        Err(Refusal::StartNeeded { state: doubt.state }.into())
                    }
                    _ => Ok(()),
                }
            }
            Submission { batch, rewind, .. } => {
                storage.check_final_state(batch.rollup, rewind).await
            }
        }
    }
}
