//! A prover's line to the market.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use coppice_market::{LeaseId, RefusalCode};
use coppice_proof::JobId;
use coppice_protocol::{
    ApiError, Enclosure, Heartbeat, JobInputs, MAX_SLOWDOWN, NetworkId, Notice, Wire, WorkReport,
    WorkUpdate, WorkerPlace, proto,
};
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    task::JoinSet,
    time::sleep,
};
use tonic::Status;

use crate::{
    Error, Pushes, Signer,
    attendance::{Fallback, Gateway, Sources},
    stream_calls::{Shortcut, StreamCalls},
    transport::{Duty, Feed, Haste, Index, Messages, Stub, decode},
};

/// A fleet tends to start all at once, and its handshakes take a while. A prover that is starting
/// has had no answer to judge that by, and is in no hurry.
const FIRST_LEISURE: Duration = Duration::from_secs(4);

/// A prover's notices, on a stream that reconnects and sends heartbeats by itself.
///
/// Each connection starts with a [`Notice::Welcome`], which replaces all that was said before.
pub struct WorkStream {
    notices: BoxStream<'static, Result<Item, Error>>,
    /// What came with the latest notice.
    enclosures: Vec<Enclosure>,
    /// The jobs of the latest notice whose inputs are pushed, if that was an offer.
    pushed: Vec<JobId>,
    /// Set once somebody reads them.
    pushes: Arc<OnceLock<Arc<Pushes>>>,
    beat: Arc<watch::Sender<Beat>>,
    signer: Signer,
}

/// A notice, with its enclosures, and those of its jobs whose inputs are pushed.
type Item = (Notice, Vec<Enclosure>, Vec<JobId>);

/// What heartbeats say, and how often. No heartbeat goes out before a welcome has set the pace.
#[derive(Default)]
struct Beat {
    leases: Vec<LeaseId>,
    interval: Option<Duration>,
    slowdown: u32,
}

impl WorkStream {
    pub(crate) fn new(signer: Signer) -> Self {
        let beat = Arc::new(watch::Sender::new(Beat::default()));
        let (shared, shortcut) = (Arc::clone(&beat), Arc::<Shortcut>::default());
        let hurried = signer.clone().by_way_of(Arc::clone(&shortcut));
        let pushes = Arc::<OnceLock<_>>::default();
        let wanted = Arc::clone(&pushes);
        let notices = async_stream::stream! {
            let network = loop {
                match signer.client().network().await {
                    Ok(network) => break network,
                    Err(error) => yield Err(error),
                }
            };
            let fallback = Arc::new(Fallback::new(signer.clone(), network));
            loop {
                let (beat, shortcut) = (Arc::clone(&shared), Arc::clone(&shortcut));
                let (pushes, fallback) = (Arc::clone(&wanted), Arc::clone(&fallback));
                let line = Line { signer: signer.clone(), network, beat, shortcut, pushes, fallback };
                for await notice in signer.client().transport.follow(line) {
                    yield notice;
                }
            }
        };
        Self {
            notices: notices.boxed(),
            enclosures: Vec::new(),
            pushed: Vec::new(),
            pushes,
            beat,
            signer: hurried,
        }
    }

    /// The next notice. It is safe to cancel, and after an error another call tries again.
    pub async fn next(&mut self) -> Result<Notice, Error> {
        let notice;
        (notice, self.enclosures, self.pushed) =
            self.notices.try_next().await?.expect("the stream never ends");
        Ok(notice)
    }

    /// The inputs of `job`, if the latest notice was its offer and they came with it.
    /// For a span, ask about each job of its row.
    pub fn take_inputs(&mut self, job: JobId) -> Option<JobInputs> {
        let at = self.enclosures.iter().position(|enclosure| enclosure.job == job)?;
        Some(self.enclosures.swap_remove(at).inputs)
    }

    /// Has the inputs of tight batches pushed from now on. The caller must read them, and must ask
    /// before its first call of [`WorkStream::next`].
    pub fn pushes(&self) -> Arc<Pushes> {
        Arc::clone(self.pushes.get_or_init(Arc::default))
    }

    /// Whether the latest notice was the offer of `job`, and its inputs come by [`WorkStream::pushes`].
    pub fn is_pushed(&self, job: JobId) -> bool {
        self.pushed.contains(&job)
    }

    /// The prover's signer, made to send claims and short proofs on this stream when it can, which
    /// costs both ends less. Its answers arrive only while [`WorkStream::next`] is being awaited.
    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// Sets the leases that heartbeats list from now on.
    pub fn working_on(&self, leases: Vec<LeaseId>) {
        self.beat.send_modify(|beat| beat.leases = leases);
    }
}

struct Line {
    signer: Signer,
    network: NetworkId,
    beat: Arc<watch::Sender<Beat>>,
    shortcut: Arc<Shortcut>,
    pushes: Arc<OnceLock<Arc<Pushes>>>,
    fallback: Arc<Fallback>,
}

impl Feed for Line {
    type Message = (proto::WorkUpdate, Arc<Mutex<StreamCalls>>);
    type Item = Item;

    async fn open(&self, index: Index, mut stub: Stub) -> Result<Messages<Self>, Status> {
        // The connection drives the reports on a task of its own. They must stop once nobody reads
        // the notices, or an abandoned stream would go on vouching for leases.
        let (reading, abandoned) = oneshot::channel::<()>();
        let (stream_calls, outbox) = StreamCalls::new(index);
        let later =
            stream::select(outbox.map(WorkReport::Errand), heartbeats(self.beat.subscribe()));
        let client = self.signer.client();
        let coordinator = client.transport.address_of(index).await?;
        let gateway =
            Gateway { signer: self.signer.clone(), network: self.network, index, coordinator };
        let hello = gateway.hello().await;
        let reports = stream::iter([WorkReport::Hello(hello.clone())]).chain(later);
        let reports = reports.map(Wire::<proto::WorkReport>::to_wire).take_until(abandoned);
        let updates = match stub.work(reports).await.map_err(ApiError::from) {
            Err(error) if error.is(RefusalCode::Expired) => {
                client.reset_lease_clock().await;
                return Err(ApiError::unavailable(error).into());
            }
            answer => answer?.into_inner().inspect(move |_| _ = &reading),
        };
        let stream_calls = Arc::new(Mutex::new(stream_calls));
        let (mut attendance, mut following) = (JoinSet::new(), JoinSet::new());
        let (pushes, mut has_worker) = (self.pushes.get().cloned(), false);
        let (fallback, mut sources) = (Arc::clone(&self.fallback), Sources::default());
        let hear = move |mut update: proto::WorkUpdate| {
            if has_worker && gateway.signer.client().transport.has_road(index) {
                fallback.cover_the_round();
            }
            let mut is_to_follow = update.has_short_window && following.is_empty();
            if let Some(Ok::<WorkerPlace, _>(place)) = update.worker.take().map(decode) {
                has_worker = place.name.is_some();
                is_to_follow |= !following.is_empty();
                drop(std::mem::take(&mut attendance));
                attendance.spawn(gateway.clone().attend(Duty::Assigned, place));
            }
            for source in update.input_sources.drain(..).filter_map(|it| decode(it).ok()) {
                sources.hear(&gateway, source);
            }
            if let Some(pushes) = pushes.clone().filter(|_| is_to_follow) {
                let transport = Arc::clone(&gateway.signer.client().transport);
                drop(std::mem::take(&mut following));
                following.spawn(pushes.follow(transport, index, hello.clone(), has_worker));
            }
            (update, Arc::clone(&stream_calls))
        };
        Ok(updates.map_ok(hear).boxed())
    }

    fn read(
        &mut self,
        (mut update, stream_calls): Self::Message,
    ) -> Result<Vec<Self::Item>, ApiError> {
        // A notice from a later version has no kind that we know.
        update.notices.retain(|notice| notice.kind.is_some());
        let WorkUpdate { notices, replies, enclosures, pushed, .. } = decode(update)?;
        if let Some(Notice::Welcome(welcome)) = notices.first() {
            let interval = Some(welcome.heartbeat_interval.into());
            self.beat.send_modify(|beat| (beat.interval, beat.slowdown) = (interval, 1));
            self.shortcut.lead_to(&stream_calls, welcome.max_errands);
        }
        if let Some(&Notice::Slowdown(factor)) = notices.last() {
            self.beat.send_modify(|beat| beat.slowdown = factor.clamp(1, MAX_SLOWDOWN));
        }
        replies.into_iter().for_each(|reply| stream_calls.lock().hear(reply));
        let mut enclosures = VecDeque::from(enclosures);
        let with_enclosure = |notice| {
            let Notice::Offered(offer) = &notice else { return (notice, Vec::new(), Vec::new()) };
            let mut row = match &offer.span {
                Some(span) => span.row().map(|it| it.task.statement.job).collect(),
                None => vec![offer.lease.job],
            };
            let take = |&job| enclosures.remove(enclosures.iter().position(|it| it.job == job)?);
            let enclosed = row.iter().filter_map(take).collect();
            row.retain(|job| pushed.contains(job));
            (notice, enclosed, row)
        };
        Ok(notices.into_iter().map(with_enclosure).collect())
    }

    fn slowdown(&self) -> u32 {
        self.beat.borrow().slowdown
    }

    fn haste(&self) -> Haste {
        if self.beat.borrow().interval.is_none() {
            Haste::Leisurely(FIRST_LEISURE)
        } else {
            Haste::Usual
        }
    }
}

/// Heartbeats for as long as there is something to list. An idle prover sends nothing.
fn heartbeats(mut beat: watch::Receiver<Beat>) -> impl Stream<Item = WorkReport> {
    async_stream::stream! {
        while let Some((heartbeat, interval)) = next_heartbeat(&mut beat).await {
            yield WorkReport::Heartbeat(heartbeat);
            sleep(interval).await;
        }
    }
}

async fn next_heartbeat(beat: &mut watch::Receiver<Beat>) -> Option<(Heartbeat, Duration)> {
    let beat =
        beat.wait_for(|beat| beat.interval.is_some() && !beat.leases.is_empty()).await.ok()?;
    Some((Heartbeat { leases: beat.leases.clone() }, beat.interval? * beat.slowdown))
}

impl Signer {
    /// Opens this machine's work stream. It connects when its first notice is asked for.
    pub fn work(&self) -> WorkStream {
        WorkStream::new(self.clone())
    }
}
