//! Becoming a holder because another coordinator asks.
//!
//! Its word is not enough to have bytes checked or stored. Their owner must have signed for them,
//! and this node's own market must want them.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Market, Preview, SHORT_BLOB_BYTES};
use coppice_proof::Address;
use coppice_protocol::codec;
use coppice_worker::Content;
use futures::future::join_all;
use tokio::time::timeout;

use super::outbox::{Copies, Copy, MAX_GROUP};
use super::{Source, Upload, Uploads};
use crate::replica::Answer;
use crate::timeouts::{CATCH_UP_TIMEOUT, RECEIPT_DELAY};

impl Uploads {
    /// Answers a call from another coordinator's outbox.
    pub(crate) async fn answer_copies(
        self: &Arc<Self>,
        sender: Address,
        call: Bytes,
    ) -> Option<Bytes> {
        let Copies::<&[u8]> { applied, copies, shared } = codec::decode(&call)?;
        if copies.len() + shared.len() > MAX_GROUP {
            return None;
        }
        for proof in shared.into_iter().filter(|proof| proof.len() as u64 <= SHORT_BLOB_BYTES) {
            self.storage.blobs.cache(&Content::new(call.slice_ref(proof)));
        }
        let owned = |Copy { request, bytes }| (request, bytes.map(|it| call.slice_ref(it)));
        let (copies, opener) = (copies.into_iter().map(owned).collect(), self.opener.clone());
        let open = move |(request, bytes): (_, Option<Bytes>)| {
            let (upload, content) = (Upload::open(request, &opener).ok()?, bytes.map(Content::new));
            content.as_ref().is_none_or(|it| it.blob() == upload.blob).then_some((upload, content))
        };
        let copies = self.quick_pool.map(copies, open).await;
        let copies: Vec<_> = copies.into_iter().collect::<Option<_>>()?;
        // A vote counts only once the market knows of this boot.
        let caught_up = async {
            self.replica.reached(applied).await;
            self.replica.until_in_service_is(true).await;
        };
        timeout(CATCH_UP_TIMEOUT, caught_up).await.ok()?;
        let answers = copies.into_iter().map(async |(upload, content)| {
            self.take_copy(sender, upload, content).await.unwrap_or(Answer::Abstains)
        });
        Some(codec::encode(&join_all(answers).await))
    }

    /// It answers for a proof as soon as it has the bytes, and for a batch once it has voted.
    async fn take_copy(
        self: &Arc<Self>,
        sender: Address,
        upload: Arc<Upload>,
        content: Option<Content>,
    ) -> Option<Answer> {
        let holding = self.replica.holdings.lock().find(&upload.request);
        if let Some(holding) = holding.filter(|holding| holding.has_bytes()) {
            return Some(holding.answer.borrow().clone().unwrap_or(Answer::Holds));
        }
        let content = match content {
            Some(content) => content,
            None => Box::pin(self.fetch(sender, &upload)).await?,
        };
        if upload.is_batch() {
            return Box::pin(self.hold_batch(&upload, content, sender)).await.ok()??.1.await.ok();
        }
        if upload.blob.is_short() {
            // It may have been accepted already, and its parent be offered next.
            self.storage.blobs.cache(&content);
        }
        let holding = self.hold(&upload, Some(Source::Here(content)), sender).await.ok()??;
        if upload.blob.is_short() {
            return Some(Answer::Holds);
        }
        // If it fails at once, the sender had better ask another.
        Some(timeout(RECEIPT_DELAY, holding.answered()).await.unwrap_or(Answer::Holds))
    }

    async fn fetch(&self, sender: Address, upload: &Upload) -> Option<Content> {
        let is_wanted =
            |market: &Market| matches!(upload.request.preview(market), Ok(Preview::Check(_)));
        self.replica.look(is_wanted).await.then_some(())?;
        self.storage.fetch_from(sender, upload.blob).await
    }
}
