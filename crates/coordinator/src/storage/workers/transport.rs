//! How the built-in worker reaches other workers.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::Blob;
use coppice_protocol::codec::{decode, encode};
use coppice_worker::{Lane, Source, Transport};

use crate::storage::peers::{Peers, Request};

/// Another built-in worker is reached over the connections between the two coordinators.
pub(in crate::storage) struct BuiltInTransport(pub(in crate::storage) Arc<dyn Peers>);

#[async_trait]
impl Transport for BuiltInTransport {
    async fn push(&self, to: &Source, bytes: Bytes, lane: Lane) -> bool {
        match (to.worker, self.0.transport()) {
            (None, _) => self.0.push(to.coordinator, bytes, lane).await,
            (Some(_), Some(transport)) => transport.push(to, bytes, lane).await,
            (Some(_), None) => false,
        }
    }

    async fn get(&self, from: &Source, blob: Blob, lane: Lane) -> Option<Bytes> {
        if from.worker.is_some() {
            return self.0.transport()?.get(from, blob, lane).await;
        }
        let answer = self.0.ask(from.coordinator, encode(&Request::Blob(blob.digest))).await?;
        Some(answer.slice_ref(decode::<Option<&[u8]>>(&answer)??))
    }

    fn set_peers(&self, peers: &[Source]) {
        self.0.transport().inspect(|transport| transport.set_peers(peers));
    }

    fn keep_warm(&self) {
        self.0.transport().inspect(|transport| transport.keep_warm());
    }

    fn unsent_limit(&self) -> u32 {
        self.0.unsent_limit().unwrap_or(u32::MAX)
    }
}
