//! The way into vetting: where a case waits for its group.
//!
//! Batches have a queue of their own, so that no proof waits for one. So do long proofs, which go to
//! fewer coordinators, and those of tight batches. Each backend has all of those again, so that one which hangs holds up no other
//! system's cases. Programs and witnesses have one for each worker that they come to, so that a slow worker holds up
//! only its own, and its clients see that. The witnesses of tight batches have the last.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Market, Preview};
use coppice_proof::{Address, SystemName};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::gather::Waiting;
use super::grouping::Grouping;
use super::{Case, Examiner, Gatherer, Ruling, Turn, has_majority_copies, is_tight};
use crate::replica::Replica;

const QUEUE: usize = 8_192;
/// The longest that a copy waits for the original's check, and then for its commit. The original's
/// gateway may have died.
const COPY_PATIENCE: Duration = Duration::from_secs(10);
const COMMIT_PATIENCE: Duration = Duration::from_millis(500);

pub(crate) struct Queues {
    replica: Arc<Replica>,
    pub(super) examiner: Arc<Examiner>,
    built_in: Arc<Lines>,
    /// By the [number](crate::storage::WorkerHandle::number) of the worker that has the bytes.
    uploads: parking_lot::Mutex<BTreeMap<Option<u64>, mpsc::Sender<Waiting>>>,
    tight_witnesses: mpsc::Sender<Waiting>,
    /// Each is made when first needed, since an amendment may add a backend.
    backends: parking_lot::Mutex<BTreeMap<SystemName, Arc<Lines>>>,
    pub(super) gatherer: Arc<Gatherer>,
}

struct Lines {
    batches: mpsc::Sender<Waiting>,
    /// A member may hold these back, and their group with them.
    early_batches: mpsc::Sender<Waiting>,
    proofs: mpsc::Sender<Waiting>,
    long_proofs: mpsc::Sender<Waiting>,
    tight_proofs: mpsc::Sender<Waiting>,
}

fn queue(gatherer: &Arc<Gatherer>, grouping: Grouping) -> mpsc::Sender<Waiting> {
    let (queue, waiting) = mpsc::channel(QUEUE);
    gatherer.tasks.spawn(gatherer.clone().form_groups(waiting, grouping));
    queue
}

fn lines(gatherer: &Arc<Gatherer>) -> Arc<Lines> {
    Arc::new(Lines {
        batches: queue(gatherer, Grouping::BATCHES),
        early_batches: queue(gatherer, Grouping::BATCHES),
        proofs: queue(gatherer, Grouping::PROOFS),
        long_proofs: queue(gatherer, Grouping::PROOFS),
        tight_proofs: queue(gatherer, Grouping::TIGHT_PROOFS),
    })
}

impl Queues {
    /// Sets the `gatherer` to empty each queue.
    pub(crate) fn start(gatherer: Gatherer) -> Queues {
        let gatherer = Arc::new(gatherer);
        Queues {
            replica: gatherer.replica.clone(),
            examiner: gatherer.examiner.clone(),
            built_in: lines(&gatherer),
            uploads: Default::default(),
            tight_witnesses: queue(&gatherer, Grouping::TIGHT_WITNESSES),
            backends: Default::default(),
            gatherer,
        }
    }

    /// Has the coordinators vet `case`, and commits what they found once a majority and `spare`
    /// more agree.
    pub(crate) async fn vet(
        &self,
        case: Arc<Case>,
        spare: usize,
        turn: Arc<Turn>,
    ) -> Result<Ruling, ApiError> {
        if let Some(reason) = self.examiner.find_fault(&case).await {
            return Ok(Ruling::Unprovable(reason));
        }
        self.enqueue(case, spare, Some(turn)).await?.await.unwrap_or(Ok(Ruling::NoMajority))
    }

    /// Puts a case in its queue. The case goes round whether or not anybody waits for its ruling.
    pub(super) async fn enqueue(
        &self,
        case: Arc<Case>,
        spare: usize,
        turn: Option<Arc<Turn>>,
    ) -> Result<oneshot::Receiver<Result<Ruling, ApiError>>, ApiError> {
        let Lines { batches, early_batches, proofs, long_proofs, tight_proofs } =
            &*self.lines_for(&case.request).await;
        let appraise = |market: &Market| {
            let holders =
                has_majority_copies(&case.request).then(|| arrival_holders(&case.request, market));
            (is_tight(&case.request, market), holders.unwrap_or_default())
        };
        let (is_tight, holders) = self.replica.look(appraise).await;
        let queue = match &case.request {
            early if self.replica.is_early(early).await => early_batches,
            Request::Submit(_) => batches,
            Request::Upload(_) if is_tight => &self.tight_witnesses,
            Request::Upload(_) => &self.uploads_for(&case),
            long if has_majority_copies(long) && is_tight => tight_proofs,
            long if has_majority_copies(long) => long_proofs,
            _ => proofs,
        };
        let (ruling, ruled) = oneshot::channel();
        let waiting = Waiting {
            case,
            spare,
            is_tight,
            queued_at: Instant::now(),
            holders,
            ruling,
            _turn: turn,
        };
        if let Err(refused) = queue.try_send(waiting) {
            let reason = ApiError::busy("too much is waiting to be vetted");
            return Err(self.turn_away(refused.into_inner().case, reason).await);
        }
        Ok(ruled)
    }

    /// Gives the `reason` for which a case that has come whole finds no room, once it is set aside.
    ///
    /// The disk may have no space for that. So a punctual proof also holds the frontier until its resend.
    pub(crate) async fn turn_away(&self, case: Arc<Case>, reason: ApiError) -> ApiError {
        let check_state = self.replica.holdings.lock().check_state(&case.request);
        check_state.inspect(|check_state| check_state.await_resend());
        Box::pin(self.gatherer.set_aside(case)).await;
        reason
    }

    /// Waits a while if `request` is a copy of one whose check is queued here, and says if it was.
    ///
    /// Clients resend when checks are slow. Sending every copy to every coordinator would slow them
    /// further, and the original will most likely be in the log by the time that it could be vetted.
    pub(crate) async fn give_way_to_original(&self, request: &Request) -> bool {
        let check_state = self.replica.holdings.lock().check_state(request);
        let Some(check_state) =
            check_state.filter(|check_state| check_state.turn.try_lock().is_err())
        else {
            return false;
        };
        if timeout(COPY_PATIENCE, async { drop(check_state.turn.lock().await) }).await.is_ok() {
            sleep(COMMIT_PATIENCE).await;
        }
        true
    }

    /// A queue ends once its worker has gone, and it is empty.
    fn uploads_for(&self, case: &Case) -> mpsc::Sender<Waiting> {
        let (workers, mut queues) = (&self.gatherer.workers, self.uploads.lock());
        queues.retain(|number, _| number.is_none_or(|number| workers.is_attached(number)));
        let new = || queue(&self.gatherer, Grouping::UPLOADS);
        queues.entry(case.worker(workers).number()).or_insert_with(new).clone()
    }

    async fn lines_for(&self, request: &Request) -> Arc<Lines> {
        let backends = Vec::from_iter(self.examiner.checkers.backends());
        if !backends.is_empty()
            && let Ok(Preview::Vet(terms)) =
                self.replica.look(|market| self.replica.preview(request, market)).await
            && let Some(system) = terms.system().filter(|system| backends.contains(system))
        {
            let mut made = self.backends.lock();
            return made.entry(system).or_insert_with(|| lines(&self.gatherer)).clone();
        }
        self.built_in.clone()
    }
}

/// The members whose arrivals for a delivery are in the log.
pub(crate) fn arrival_holders(request: &Request, market: &Market) -> Vec<Address> {
    let Request::Deliver(signed) = request else { return Vec::new() };
    let had = |it: &Address| market.received_at(*it, signed.request.lease, signed.digest).is_some();
    market.membership().enrolled().map(|member| member.address).filter(had).collect()
}
