//! Believing peers about what cannot be checked, when one of them may lie.
//!
//! History and final proofs are the same on every honest node, so two peers that give the same
//! bytes are right. One is never enough, however long the others have been silent, unless there are no
//! others. That peer is then half of the members or all of them, and fewer than half may lie.

use std::time::Duration;

use coppice_protocol::codec::{decode, encode};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::peers::{Neighbours, Request};

const PATIENCE: Duration = Duration::from_secs(2);

impl Neighbours {
    /// The answer to `request` that two peers give, or the only one, if they do.
    pub(super) async fn corroborate<T: DeserializeOwned>(&self, request: &Request) -> Option<T> {
        let ask = |peer| self.peers.ask(peer, encode(request));
        let mut answers: FuturesUnordered<_> = self.all().into_iter().map(ask).collect();
        let is_sole = self.peers.has_sole_peer();
        let seconded = async {
            let mut heard = Vec::new();
            while let Some(answer) = answers.next().await {
                if let Some(answer) =
                    answer.as_ref().filter(|answer| is_sole || heard.contains(*answer))
                    && let Some(Some(answer)) = decode(answer)
                {
                    return Some(answer);
                }
                heard.extend(answer);
            }
            None
        };
        timeout(PATIENCE, seconded).await.ok()?
    }
}
