//! Believing peers about what cannot be checked, when one of them may lie.
//!
//! History and final proofs are the same on every honest node, so two peers that give the same
//! bytes are right. Insisting on two would strand the last copy of something, though. So one answer
//! is taken when nobody contradicts it and a majority has been heard. That many nodes can lack a
//! thing only when a minority has failed already, which leaves no room for a liar too.

use std::collections::BTreeSet;

use coppice_protocol::codec::decode;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::peers::{Neighbours, Request};
use crate::timeouts::CORROBORATION_TIMEOUT;

/// An answer, and how many stand behind it.
pub(super) enum Word<T> {
    Seconded(T),
    Sole(T),
}

impl<T> Word<T> {
    pub(super) fn into_inner(self) -> T {
        let (Word::Seconded(answer) | Word::Sole(answer)) = self;
        answer
    }
}

impl Neighbours {
    /// The peers' answer to `request`, if there is one that can be believed.
    pub(super) async fn corroborate<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Option<Word<T>> {
        let asks = self.all().into_iter().map(|peer| self.hear(peer, request));
        let mut replies: FuturesUnordered<_> = asks.collect();
        let give_up_at = Instant::now() + CORROBORATION_TIMEOUT;
        let (mut heard, mut answers) = (0, BTreeSet::new());
        while let Ok(Some(reply)) = timeout_at(give_up_at, replies.next()).await {
            heard += usize::from(reply.is_some());
            if let Some(seconded) = reply.flatten().and_then(|answer| answers.replace(answer)) {
                return decode::<Option<T>>(&seconded)?.map(Word::Seconded);
            }
        }
        if answers.len() > 1 {
            tracing::warn!(?request, "peers contradict each other; waiting for two that agree");
            return None;
        }
        let sole = answers.pop_first().filter(|_| heard >= self.short_of_majority())?;
        decode::<Option<T>>(&sole)?.map(Word::Sole)
    }
}
