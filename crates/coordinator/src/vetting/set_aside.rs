//! A proof's arrivals wait for no check.
//!
//! Vetting keeps a proof in memory until it is decided, so slow checks use up every room on its way. A
//! proof that finds none is *set aside*: each member syncs it unchecked, and so logs an arrival for it.
//! From there on it is like one that a restart has left. It is [checked](super::leftovers) from the disk,
//! which voids the arrivals of junk, and its prover or its holders send it round again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::SignedRequest;
use coppice_protocol::log::Request;
use futures::future::join_all;
use tokio::time::timeout;

use super::gather::PATIENCE;
use super::group::{Carriage, Parcel};
use super::{Case, Examiner, Gatherer, arrival_holders};
use crate::machine::Lane;
use crate::peers::Topic;
use crate::storage::WorkerHandle;

/// How long a proof waits for the disk to take those before it. Its sender has it still.
const DISK_PATIENCE: Duration = Duration::from_secs(5);

impl Examiner {
    /// Sets a proof aside, and then does what is to be done `afterwards`. Both are seen through even
    /// if the caller gives up, since junk whose bytes were dropped would keep its arrival.
    async fn set_aside(
        self: &Arc<Self>,
        case: Arc<Case>,
        afterwards: impl Future<Output = ()> + Send + 'static,
    ) -> Option<()> {
        matches!(case.request, Request::Deliver(_)).then_some(())?;
        let share = timeout(DISK_PATIENCE, self.unsynced.take(case.body.blob().size)).await.ok()?;
        let examiner = self.clone();
        self.tasks.spawn(async move {
            let stored = examiner.store_unchecked(&case).await;
            drop((case, share));
            if stored.is_some() {
                afterwards.await;
            }
        });
        Some(())
    }

    /// Sets aside the proofs that another coordinator, their `gateway`, has named.
    pub(crate) async fn answer_set_aside(
        self: &Arc<Self>,
        gateway: Address,
        encoded: Bytes,
    ) -> Option<Bytes> {
        let set_aside = async |it| self.set_aside(self.receive(gateway, it).await?, async {}).await;
        join_all(self.open_parcel(encoded).await?.0.into_iter().map(set_aside)).await;
        Some(Bytes::new())
    }
}

impl Gatherer {
    /// Has every member set aside a case for which this gateway has no room, if that case is a proof.
    pub(super) async fn set_aside(self: &Arc<Self>, case: Arc<Case>) {
        let is_resent = self.replica.holdings.lock().has_spread(&case.request, 0);
        let (gatherer, sealed, request) = (self.clone(), case.sealed.clone(), case.request.clone());
        let pass_on = async move {
            if !is_resent {
                gatherer.ask_all_to_set_aside(sealed, request).await;
            }
        };
        self.examiner.set_aside(case, pass_on).await;
    }

    /// Names a proof that this node has stored to each member whose arrival the log lacks.
    pub(super) async fn ask_all_to_set_aside(
        self: Arc<Self>,
        sealed: SignedRequest,
        request: Request,
    ) {
        let Some(at) = request.blob().and_then(|blob| self.workers.holder(blob)) else { return };
        let holders = self.replica.look(|market| arrival_holders(&request, market)).await;
        let others = self.replica.colleagues().into_iter().filter(|it| !holders.contains(it));
        let ask = |peer| self.ask_to_set_aside(peer, vec![(sealed.clone(), at.clone())]);
        _ = timeout(PATIENCE, join_all(others.map(ask))).await;
    }

    /// Has `peer` pull each of the `proofs` from the worker that has it here.
    pub(super) async fn ask_to_set_aside(
        &self,
        peer: Address,
        proofs: Vec<(SignedRequest, WorkerHandle)>,
    ) {
        let name = |(sealed, at)| (sealed, Carriage::<Bytes>::pulled_from(&at, &self.workers));
        let (applied, cases) = (self.replica.applied(), proofs.into_iter().map(name).collect());
        let parcel = Parcel { applied, cases, duties: Default::default() };
        _ = self.peers.call(peer, Lane::Proofs, self.peers.message(Topic::SetAside, &parcel)).await;
    }
}
