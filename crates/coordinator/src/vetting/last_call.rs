//! Each holder of an undecided proof enforces the last rule of [widening](super::widening).

use std::sync::Arc;

use coppice_protocol::log::Request;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::widening::INTERVAL;
use super::{Case, Queues};
use crate::storage::{Body, Content};

const READ_AT_ONCE: usize = 8;

impl Queues {
    /// Offers each proof that this node holds to every member, once, if its last call comes.
    pub(crate) async fn make_last_calls(&self) {
        let examiner = &*self.examiner;
        let offer = |(sealed, request): (_, Request)| async move {
            let bytes = examiner.storage.read_own(request.blob()?).await?;
            let body = Body::Here(examiner.quick_pool.run(|| Content::new(bytes)).await);
            (Some(body.blob()) == request.blob()).then_some(())?;
            self.enqueue(Arc::new(Case { sealed, request, body }), 0, None).await.ok().map(drop)
        };
        loop {
            sleep(INTERVAL).await;
            if !examiner.undecided.is_empty() {
                let due = examiner.replica.look(|market| examiner.undecided.take_due(market)).await;
                stream::iter(due).map(offer).buffer_unordered(READ_AT_ONCE).count().await;
            }
        }
    }
}
