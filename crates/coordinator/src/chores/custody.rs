//! Puts the final proof of each proved batch on this node's own disk, and tells the market. A majority's
//! word makes the batch final.
//!
//! What is owed is read from the market after every entry, so a failure or a restart only costs a pause.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Custody, Market, Verdict};
use coppice_proof::{BatchId, RollupName};
use coppice_protocol::log::Record;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use crate::log::{Identity, Log};
use crate::replica::Replica;
use crate::storage::Storage;
use crate::storage::key_locks::KeyLocks;

/// How many final proofs are assembled at once, each of them in memory.
const AT_ONCE: usize = 16;
/// The pause after a try that left the batch owed.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The turns to assemble a final proof, which go round the rollups. At most one batch of each rollup is
/// in the queue, so a backlog holds up no other rollup.
struct Turns {
    places_in_queue: KeyLocks<RollupName>,
    permits: Semaphore,
}

impl Turns {
    async fn take(&self, rollup: RollupName) -> SemaphorePermit<'_> {
        let _place = self.places_in_queue.lock(rollup).await;
        self.permits.acquire().await.expect("it is never closed")
    }
}

/// Takes custody of final proofs.
pub(crate) struct Custodian {
    pub(crate) identity: Arc<Identity>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
}

impl Custodian {
    /// Each batch is tried by itself, so that one whose parts are lost holds up no other rollup.
    pub(crate) async fn run(self) {
        let turns = Turns { places_in_queue: KeyLocks::new(), permits: Semaphore::new(AT_ONCE) };
        let (this, turns) = (&self, &turns);
        let (mut in_hand, mut tries) = (BTreeSet::new(), FuturesUnordered::new());
        let mut applied = self.replica.applied.subscribe();
        loop {
            tokio::select! {
                biased;
                Some(batch) = tries.next() => { in_hand.remove(&batch); }
                _ = applied.changed() => {}
            }
            let owed = self.replica.look(|market| Vec::from_iter(self.owed(market))).await;
            for batch in owed.into_iter().filter(|batch| in_hand.insert(*batch)) {
                tries.push(async move {
                    if this.testify(batch, turns).await.is_none() {
                        sleep(RETRY_PAUSE).await;
                    }
                    batch
                });
            }
        }
    }

    /// A verdict counts only once the market knows of this boot, as it does for a node in service.
    fn owed<'a>(&self, market: &'a Market) -> impl Iterator<Item = BatchId> + use<'a> {
        let is_heeded =
            self.replica.is_in_service() && market.coordinator(self.replica.own).is_some();
        market.custody_owed_by(self.replica.own).take_while(move |_| is_heeded)
    }

    /// Gives nothing if the batch is still owed.
    async fn testify(&self, batch: BatchId, turns: &Turns) -> Option<()> {
        let (coordinator, turn) = (self.replica.own, turns.take(batch.rollup).await);
        let (proved, record) = self.replica.look(|market| market.proved_batch(batch)).await?;
        let root = batch.job(proved.tree().root());
        let assembled = self.storage.assemble_for_custody(proved, record).await;
        let times = |it: &Market| (it.lease_time(), it.lease_time() + it.rules().verdict_lifetime);
        let (received_at, expires_at) = self.replica.look(times).await;
        let final_proof = assembled.as_ref().ok().map(|content| content.blob());
        if let Ok(content) = assembled {
            self.storage.put_if_space(content, expires_at).await.ok()?.then_some(())?;
        }
        drop(turn);

        let is_news = |market: &Market| match final_proof {
            Some(_) => market.awaits_custody(batch),
            None => market.wants_report(coordinator, root),
        };
        self.replica.look(is_news).await.then_some(())?;
        let verdict = Verdict { coordinator, boot: self.identity.boot, expires_at, received_at };
        let custody = self.identity.sign(Custody { batch, final_proof, verdict });
        self.log.commit(&Record::Custody(custody)).await.ok()?;
        self.replica.look(|market| self.owed(market).all(|it| it != batch)).await.then_some(())
    }
}
