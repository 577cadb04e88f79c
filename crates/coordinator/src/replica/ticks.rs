//! Copies of the market for the reads that wait for a [tick](coppice_protocol::tick_header).
//!
//! A copy is made only if somebody waits, and all who wait for one tick share it.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_market::{LeaseTime, Market, Span};
use coppice_pages::Page;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::Replica;

tokio::task_local! {
    /// What [`Replica::look`] shows in place of the latest market.
    pub(super) static MARKET_AT_TICK: Page<Market>;
}

/// The ticks that are awaited. There is one for each period at most.
#[derive(Default)]
pub(super) struct Ticks(Mutex<BTreeMap<LeaseTime, Arc<SetOnce<Page<Market>>>>>);

impl Ticks {
    /// Call it after each entry, while the `market` is still locked.
    pub(super) fn pass(&self, market: &Page<Market>) {
        let mut awaited = self.0.lock();
        while let Some(tick) = awaited.first_entry().filter(|it| *it.key() <= market.lease_time()) {
            _ = tick.remove().set(market.clone());
        }
    }
}

impl Replica {
    /// The market at the next tick of this `period`.
    pub(crate) async fn next_tick(&self, period: Span) -> Page<Market> {
        let wait = |market: &Market| {
            let tick = LeaseTime((market.lease_time().0 + 1).next_multiple_of(period.0));
            self.ticks.0.lock().entry(tick).or_default().clone()
        };
        self.look(wait).await.wait().await.clone()
    }

    /// Does a `read` whose every look is at this `market`. It must change nothing.
    pub(crate) async fn as_of<T>(market: Page<Market>, read: impl Future<Output = T>) -> T {
        MARKET_AT_TICK.scope(market, read).await
    }
}
