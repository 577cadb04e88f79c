//! The public API, as methods of [`Node`]. Every node serves all of it.
//!
//! What this node has applied is committed, so an answer found here is true, but it may be old.
//! Reads therefore pass a barrier first, and so does every "no": a client takes a refusal as final.

mod cluster;
mod follow;
mod lists;
mod reads;
mod standing;
mod tree;
mod writes;

use coppice_protocol::ApiError;
use futures::stream::BoxStream;

pub(crate) use self::cluster::RollCall;
pub(crate) use self::follow::{Cursor, Follower};
use crate::Node;

/// A response stream. It speaks at least once a [`coppice_protocol::PULSE`], if only to say that
/// there is no news, and ends with an error when this node loses touch with the majority.
pub type Feed<T> = BoxStream<'static, Result<T, ApiError>>;

fn out_of_service() -> ApiError {
    ApiError::unavailable("this coordinator is not in touch with a majority")
}

impl Node {
    /// Does `work`, unless this node is or falls out of service. The client is then better off
    /// elsewhere, and the sooner it hears so the better.
    pub(crate) async fn serve<T>(
        &self,
        work: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            () = self.until_in_service_is(false) => Err(out_of_service()),
            result = work => result,
        }
    }
}
