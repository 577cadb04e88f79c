//! Giving a repeated request the answer that it had the first time.

use coppice_market::{Receipt, Refusal};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;

use crate::storage::{Storage, Unavailable};

impl Storage {
    /// Answers a request that the market has [forgotten](Refusal::Forgotten).
    pub(crate) async fn recall(&self, request: &Request) -> Result<Receipt, ApiError> {
        // The market does not remember how many offers a finished job had, so a lease that it has
        // forgotten may be one that never was.
        let lease = async |id| -> Result<_, ApiError> {
            Ok(self.lease(id).await?.ok_or(Refusal::UnknownLease(id))?)
        };
        let answer = match request {
            Request::Order(signed) => {
                let record = self.order(signed.account, signed.request.nonce).await?;
                record.map(|record| record.answer(signed))
            }
            Request::Submit(signed) => {
                let record = self.batch(signed.request.batch).await?;
                record.map(|record| record.answer(&signed.request))
            }
            Request::Claim(signed) => Some(lease(signed.request.lease).await?.answer_claim(signed)),
            Request::Deliver(signed) => {
                Some(lease(signed.request.lease).await?.answer_delivery(signed))
            }
            Request::Announce(_) | Request::Consent(_) => None,
        };
        Ok(answer.ok_or_else(missing_from_history)??)
    }
}

/// The market knows of something that history should hold, and does not.
pub(crate) fn missing_from_history() -> ApiError {
    ApiError::unavailable("this node's history lacks the answer")
}

impl From<Unavailable> for ApiError {
    fn from(error: Unavailable) -> ApiError {
        ApiError::unavailable(error)
    }
}
