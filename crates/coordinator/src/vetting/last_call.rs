//! Each holder of an undecided proof enforces the last rule of [widening](super::widening).

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use tokio::time::sleep;

use super::widening::{Due, INTERVAL};
use super::{Budget, Case, Queues};
use crate::storage::{Body, Content};

const READ_AT_ONCE: usize = 8;

impl Queues {
    /// Offers each proof that this node holds to every member, when its [occasion](super::widening::Occasion) comes.
    pub(crate) async fn make_last_calls(&self) {
        let (examiner, memory) = (&*self.examiner, &Budget::default());
        let offer = |(sealed, request, round): Due| async move {
            let Some(share) = memory.try_take(request.blob()?.size) else {
                let asked = self.gatherer.clone().ask_all_to_set_aside(sealed, request);
                examiner.tasks.spawn(asked.map(|()| drop(round)));
                return Some(());
            };
            let bytes = examiner.storage.read_own(request.blob()?).await?;
            let body = Body::Here(examiner.quick_pool.run(|| Content::new(bytes)).await);
            (Some(body.blob()) == request.blob()).then_some(())?;
            let ruled = self
                .enqueue(Arc::new(Case { sealed, request, body, cargo: None }), 0, None)
                .await
                .ok()?;
            examiner.tasks.spawn(ruled.map(|_| drop((share, round))));
            Some(())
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
