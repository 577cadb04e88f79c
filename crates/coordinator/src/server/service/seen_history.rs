//! This node's side of the [`history_header`].

use coppice_protocol::ApiError;
use coppice_protocol::history_header::{self, Heads, Report};
use hyper::HeaderMap;

use super::Service;
use super::read_costs::LOOKUP_COST;
use crate::storage::entry_of_page;

impl Service {
    /// Refuses a call whose `headers` demand history that this node lacks. Gives [`Report::unchecked`].
    pub(in crate::server) async fn check_history(
        &self,
        headers: &HeaderMap,
    ) -> Result<Option<u64>, ApiError> {
        let Some(demand) = headers.get(history_header::NAME) else { return Ok(None) };
        let mut unchecked = None;
        for heads in history_header::demanded(demand.to_str().unwrap_or_default())? {
            if heads.iter().any(|head| self.node.reads.storage.knows_head(head)) {
                continue;
            }
            match Box::pin(self.has_once_current(&heads)).await? {
                Some(true) => {}
                Some(false) => return Err(history_header::refusal()),
                None => unchecked = unchecked.max(Some(heads.start())),
            }
        }
        Ok(unchecked)
    }

    /// Adds this node's head to the `headers` of an answer that has been made.
    pub(in crate::server) fn name_head(&self, headers: &mut HeaderMap, unchecked: Option<u64>) {
        if let Some(head) = self.node.reads.storage.head().head() {
            let report = Report { head, unchecked }.to_string();
            headers.insert(history_header::NAME, report.try_into().expect("it is plain text"));
        }
    }

    /// A node that only lags has the heads soon, so it says no only after a barrier.
    async fn has_once_current(&self, heads: &Heads) -> Result<Option<bool>, ApiError> {
        let reads = &self.node.reads;
        let entry = entry_of_page(heads.end());
        let is_behind = reads.replica.applied() < entry;
        let found = self.has_any(heads).await;
        if found == Some(true) || !is_behind {
            return Ok(found);
        }
        tokio::select! {
            biased;
            () = reads.replica.reached(entry) => {}
            passed = reads.replica.serve(reads.log.barrier()) => passed?,
        }
        Ok(self.has_any(heads).await)
    }

    /// Nothing if this node cannot tell.
    async fn has_any(&self, heads: &Heads) -> Option<bool> {
        let (storage, mut found) = (&self.node.reads.storage, Some(false));
        for head in heads.iter() {
            if !storage.knows_head(head) && head.position < storage.head().end() {
                self.visitor.charge(LOOKUP_COST).await;
            }
            match storage.has_head(head).await {
                Some(true) => return Some(true),
                Some(false) => {}
                None => found = None,
            }
        }
        found
    }
}
