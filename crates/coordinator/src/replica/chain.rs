//! What this node has last heard of the bridge's contract, and whether that keeps it out of service.

use std::iter::once;

use coppice_market::{BalanceSheet, Bridge, PostedSheet};

use super::Replica;

/// What this node's own Ethereum node has said.
#[derive(Default)]
pub(crate) struct ChainNews {
    pub(crate) evidence: Option<Evidence>,
    /// Why the last read of the latest block failed, or showed nothing recent.
    pub(crate) trouble: Option<String>,
    /// Why the last read of the finalized block failed.
    pub(crate) finalized_trouble: Option<String>,
}

/// The contract's latest sheet.
#[derive(Clone, Copy)]
pub(crate) struct Evidence {
    pub(crate) posted: PostedSheet,
    /// Its block's, in seconds since 1970.
    pub(crate) time: u64,
    /// Whether its block was recent when it was read.
    pub(crate) is_recent: bool,
}

/// Why the contract keeps a node out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Bar {
    #[error(
        "its disk may be old, so it serves only once its Ethereum node shows the bridge in a new block, \
         from after its start and under ten minutes old"
    )]
    Unchecked,
    #[error(
        "the bridge has sheet {0}, so it serves only once it has caught up to that. No --trust-disk, \
         resume or rollback lets a network go on from before that sheet"
    )]
    Lacks(u64),
    /// It has committed another sheet under that number, or has just caught up and has none.
    #[error(
        "the bridge's sheet {} is not this network's, so it serves nothing, whatever --trust-disk, \
         resume or rollback say. Check its Ethereum node. If that is true, the network was restored \
         from before that sheet, or the sheet is false: the guardian must freeze the bridge",
        .0.number
    )]
    Contradicted(PostedSheet),
}

impl Replica {
    /// Only for a network that has a bridge.
    pub(crate) async fn look_at_bridge<T>(&self, look: impl FnOnce(&Bridge) -> T) -> T {
        self.look(|market| look(market.bridge().expect("a bridge is for good"))).await
    }

    pub(crate) fn bar(&self) -> Option<Bar> {
        *self.bar.borrow()
    }

    pub(crate) fn set_bar(&self, bar: Option<Bar>) {
        if !self.bar.send_if_modified(|old| std::mem::replace(old, bar) != bar) {
            return;
        }
        match bar {
            Some(bar @ Bar::Contradicted(_)) => tracing::error!(%bar, "the bridge contradicts it"),
            Some(bar) => tracing::info!(%bar, "the bridge keeps it waiting"),
            None => tracing::info!("the bridge lets it serve"),
        }
        if bar.is_some() { self.set_in_service(false) } else { self.note_readiness() }
    }

    pub(crate) async fn until_unbarred(&self) {
        let _ = self.bar.subscribe().wait_for(Option::is_none).await;
    }

    /// The sheets that it has committed, and the one that contradicts it. They need no majority, since
    /// that is what a watcher holds to account.
    pub(crate) fn testify(&self) -> (Vec<BalanceSheet>, Option<PostedSheet>) {
        let is_pending_sure = self.is_pending_sheet_sure();
        let own = |bridge: &Bridge| {
            let pending = bridge.pending_sheet().filter(|_| is_pending_sure).map(|it| it.sheet);
            Vec::from_iter(once(bridge.settled_sheet()).chain(pending))
        };
        let sheets = self.market().bridge().map(own).unwrap_or_default();
        let denied = match self.bar() {
            Some(Bar::Contradicted(posted)) => Some(posted),
            Some(Bar::Unchecked | Bar::Lacks(_)) | None => None,
        };
        // A false Ethereum node may show a true sheet under another number.
        let denied = denied.filter(|it| !sheets.iter().any(|own| own.vouches_for(it.short_hash)));
        (sheets, denied)
    }

    /// A change that it has missed may be a rollback, which has given that sheet up.
    pub(crate) fn is_pending_sheet_sure(&self) -> bool {
        self.lacked_change().is_none()
    }

    /// Why it cannot read Ethereum, and why the contract keeps it from serving.
    pub(crate) fn describe_ethereum(&self) -> Option<String> {
        let news = self.chain.lock();
        let trouble = news.trouble.as_ref().or(news.finalized_trouble.as_ref()).cloned();
        let lines = trouble.into_iter().chain(self.bar().map(|it| it.to_string()));
        lines.reduce(|trouble, bar| format!("{trouble}; {bar}"))
    }
}
