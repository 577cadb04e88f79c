//! Holds the market against the contract, which no restore takes back.
//!
//! The contract may have paid by its latest sheet. So a market that lacks that sheet must never serve, or
//! the same money could be spent here and claimed there. No operator's word overrides this.
//!
//! A disk may be old, and so may the Ethereum node that was restored with it. So a node is *cross-checked* only
//! once a recent block from after its start has agreed with its market: any earlier one may lack a sheet that
//! was posted before the restore. That is kept with the watermark: it lasts through restarts of the process
//! while Ethereum is away, and no restart makes up for its lack.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{ChainComparison, ContractState, PostedSheet, Span, Timestamp};
use tokio::time::{Instant, sleep, timeout};

use super::{ChainFollower, POLL_INTERVAL, within};
use crate::replica::{Bar, Evidence};

/// The longest that one read may take.
const PATIENCE: Duration = Duration::from_secs(30);
/// The age, in seconds, up to which a block is recent.
const RECENT: u64 = 600;
/// How often the evidence is held against the market, which may have caught up.
const JUDGING_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node has to show that it only lagged, before it sends its clients elsewhere.
const CATCHING_UP: Duration = Duration::from_millis(500);

impl ChainFollower {
    pub(super) async fn follow_latest_block(self: Arc<Self>) {
        loop {
            let trouble = match within(PATIENCE, self.ethereum.latest()).await {
                Ok(Some(state)) => self.take_evidence(state).await.err(),
                Ok(None) => Some("its Ethereum node does not have the bridge's contract".into()),
                Err(trouble) => Some(trouble),
            };
            let before = std::mem::replace(&mut self.replica.chain.lock().trouble, trouble.clone());
            match (before, trouble) {
                (None, Some(trouble)) => tracing::warn!(trouble, "cannot follow Ethereum"),
                (Some(_), None) => tracing::info!("following Ethereum again"),
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Says what is wrong with the Ethereum node, if anything is.
    async fn take_evidence(&self, state: ContractState) -> Result<(), String> {
        let ContractState { time, posted, .. } = state;
        if self.compare(posted).await == ChainComparison::Behind {
            return Err(format!("its Ethereum node is still at sheet {}", posted.number));
        }
        let age = (self.replica.wall_time().0 / 1_000).saturating_sub(time);
        let is_recent = age < RECENT;
        self.replica.chain.lock().evidence = Some(Evidence { posted, time, is_recent });
        let is_stale = || format!("its Ethereum node's latest block is {} minutes old", age / 60);
        is_recent.then_some(()).ok_or_else(is_stale)
    }

    /// It never waits for Ethereum.
    pub(super) async fn judge_market(self: Arc<Self>) {
        let consensus = &self.log.consensus;
        // It is dated only when it is used, since the wall clock may be set after the start.
        let mut in_doubt_since = Instant::now();
        loop {
            let evidence = self.replica.chain.lock().evidence;
            let lack = match evidence {
                Some(evidence) => self.find_lack(evidence.posted).await,
                None => None,
            };
            match lack {
                Some(Bar::Contradicted(_)) => {
                    consensus.set_cross_checked(false);
                    in_doubt_since = Instant::now();
                }
                _ if consensus.is_cross_checked() => in_doubt_since = Instant::now(),
                None if evidence.is_some_and(|it| self.is_later(it, in_doubt_since)) => {
                    consensus.set_cross_checked(true);
                }
                _ => {}
            }
            self.replica
                .set_bar(lack.or((!consensus.is_cross_checked()).then_some(Bar::Unchecked)));
            sleep(JUDGING_INTERVAL).await;
        }
    }

    fn is_later(&self, Evidence { time, is_recent, .. }: Evidence, moment: Instant) -> bool {
        let age = self.replica.wall_time() - Timestamp(time.saturating_mul(1_000));
        is_recent && age <= Span::from(moment.elapsed())
    }

    /// Each finding stands on its own, since a node that was once contradicted may now only be cut off.
    async fn find_lack(&self, posted: PostedSheet) -> Option<Bar> {
        let judge = async |has_caught_up| match self.compare(posted).await {
            ChainComparison::Agrees | ChainComparison::Behind => None,
            // Both sheets are committed, so this waits for no majority, which may be the thieves.
            ChainComparison::Differs if self.replica.is_pending_sheet_sure() => {
                Some(Bar::Contradicted(posted))
            }
            _ if has_caught_up => Some(Bar::Contradicted(posted)),
            _ => Some(Bar::Lacks(posted.number)),
        };
        let lack = match judge(false).await {
            Some(lack @ Bar::Lacks(_)) => lack,
            certain => return certain,
        };
        if !self.replica.is_in_service() && self.replica.bar() != Some(Bar::Contradicted(posted)) {
            self.replica.set_bar(Some(lack));
        }
        // A sheet is signed only after its commit, so a true market has it after a barrier.
        judge(matches!(timeout(CATCHING_UP, self.log.barrier()).await, Ok(Ok(())))).await
    }

    async fn compare(&self, posted: PostedSheet) -> ChainComparison {
        self.replica.look_at_bridge(|bridge| bridge.compare_with_chain(posted)).await
    }
}
