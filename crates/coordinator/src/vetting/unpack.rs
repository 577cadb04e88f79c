//! Turns another coordinator's parcel into cases whose bytes have all come, and match their digests.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Market, Preview};
use coppice_proof::Address;
use coppice_protocol::log::{MAX_GROUP, Request};
use coppice_protocol::{Opener, SignedRequest, codec};
use coppice_worker::{Hop, Origin};
use futures::future::join_all;
use tokio::time::timeout;

use super::examine::CATCH_UP;
use super::group::{Carriage, Duties, Parcel};
use super::{Case, Examiner, Report, cargo, has_majority_copies, lane_of};
use crate::replica::Opinion;
use crate::storage::{Body, Content};

/// A properly signed request, and how its bytes travel.
type Opened = (SignedRequest, Request, Carriage<Content>);

impl Examiner {
    /// Examines a group that another coordinator, its `gateway`, sent.
    pub(crate) async fn answer_parcel(&self, gateway: Address, encoded: Bytes) -> Option<Bytes> {
        let (opened, duties) = self.open_parcel(encoded).await?;
        let arrivals = join_all(opened.into_iter().map(|it| self.receive(gateway, it))).await;
        let cases = Vec::from_iter(arrivals.iter().flatten().cloned());
        let report = self.examine(&cases, &duties).await?;
        self.express.send(gateway, &cases, &report).await;
        let Report { opinions, attestation } = report;
        let mut opinions = opinions.into_iter();
        let opinion =
            |case: Option<_>| case.and_then(|_| opinions.next()).unwrap_or(Opinion::Abstain);
        let opinions = arrivals.into_iter().map(opinion).collect();
        Some(codec::encode(&Report { opinions, attestation }))
    }

    /// A parcel's requests, once this node has caught up with its gateway.
    pub(super) async fn open_parcel(&self, encoded: Bytes) -> Option<(Vec<Opened>, Duties)> {
        let Parcel::<&[u8]> { applied, cases, duties } = codec::decode(&encoded)?;
        if cases.len() > MAX_GROUP {
            return None;
        }
        // A node that is catching up gives no verdict, and needs its cores for the log.
        timeout(CATCH_UP, self.replica.until_in_service_is(true)).await.ok()?;
        let own = |(sealed, it): (_, Carriage<_>)| (sealed, it.map(|data| encoded.slice_ref(data)));
        let (cases, opener) = (cases.into_iter().map(own).collect(), self.opener.clone());
        let opened = self.quick_pool.map(cases, move |(sealed, it)| open(sealed, it, &opener));
        let opened: Vec<_> = opened.await.into_iter().collect::<Option<_>>()?;
        timeout(CATCH_UP, self.replica.reached(applied)).await.ok()?;
        Some((opened, duties))
    }

    pub(super) async fn receive(
        &self,
        gateway: Address,
        (sealed, request, carriage): Opened,
    ) -> Option<Arc<Case>> {
        let (workers, blob) = (&self.storage.workers, request.blob()?);
        let is_placed = has_majority_copies(&request);
        self.replica.until_batch_is_known(&request).await;
        self.replica.may_vet_early(&request).await;
        if let Carriage::Enclosed(content) = carriage {
            return Some(Arc::new(Case {
                sealed,
                request,
                body: Body::Here(content),
                cargo: None,
            }));
        }
        // Once the log has accepted a placed blob, that blob has its holders.
        let cargo_if_wanted = |market: &Market| {
            let is_wanted = matches!(self.replica.preview(&request, market), Ok(Preview::Vet(_)));
            cargo(&request, market).filter(|_| is_wanted)
        };
        let cargo = if is_placed { Some(self.replica.look(cargo_if_wanted).await?) } else { None };
        let (at, origin) = match carriage {
            Carriage::PullFrom(name) => {
                let sources = Vec::from_iter(workers.directory.find(gateway, name));
                (Some(workers.next()), Origin::Pulled(sources, lane_of(&request, cargo)))
            }
            Carriage::PushedTo(name) => (workers.named(name), Origin::Pushed),
            Carriage::Enclosed(_) => return None,
        };
        let at = if is_placed { workers.holder(blob).or(at)? } else { workers.built_in_handle() };
        let body = Box::pin(workers.fetch(at, blob, origin));
        let body = workers.hops().time(cargo, Hop::Receive, body).await?;
        Some(Arc::new(Case { sealed, request, body, cargo }))
    }
}

impl<Data> Carriage<Data> {
    fn map<Other>(self, convert: impl FnOnce(Data) -> Other) -> Carriage<Other> {
        match self {
            Carriage::Enclosed(data) => Carriage::Enclosed(convert(data)),
            Carriage::PushedTo(name) => Carriage::PushedTo(name),
            Carriage::PullFrom(name) => Carriage::PullFrom(name),
        }
    }
}

/// A gateway's word is not enough to have bytes checked or stored: their owner must have signed.
fn open(sealed: SignedRequest, carriage: Carriage<Bytes>, opener: &Opener) -> Option<Opened> {
    let (request, carriage) = (Request::open(&sealed, opener).ok()?, carriage.map(Content::new));
    let named = request.blob()?;
    let is_wrong = matches!(&carriage, Carriage::Enclosed(content) if content.blob() != named);
    (!is_wrong).then_some((sealed, request, carriage))
}
