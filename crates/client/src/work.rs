//! A prover's line to the market.

use std::{sync::Arc, time::Duration};

use coppice_market::LeaseId;
use coppice_protocol::{
    ApiError, Heartbeat, Hello, Notice, SignedRequest, Wire, WorkReport, proto,
};
use futures::{Stream, StreamExt, TryStreamExt, stream::BoxStream};
use tokio::{
    sync::{oneshot, watch},
    time::sleep,
};
use tonic::Status;

use crate::{
    Error, Signer,
    transport::{Feed, Messages, Stub, decode},
};

/// A prover's notices, on a stream that reconnects and sends heartbeats by itself.
///
/// Each connection starts with a [`Notice::Welcome`], which replaces all that was said before.
pub struct Work {
    notices: BoxStream<'static, Result<Notice, Error>>,
    beat: Arc<watch::Sender<Beat>>,
}

/// What heartbeats say, and how often. No heartbeat goes out before a welcome has set the pace.
#[derive(Default)]
struct Beat {
    leases: Vec<LeaseId>,
    interval: Option<Duration>,
}

impl Work {
    pub(crate) fn new(signer: Signer) -> Self {
        let beat = Arc::new(watch::Sender::new(Beat::default()));
        let shared = Arc::clone(&beat);
        let notices = async_stream::stream! {
            let hello = loop {
                match signer.sign(Hello {}).await {
                    Ok(hello) => break hello,
                    Err(error) => yield Err(error),
                }
            };
            loop {
                let line = Line { hello: hello.clone(), beat: Arc::clone(&shared) };
                for await notice in signer.client().transport.follow(line) {
                    yield notice;
                }
            }
        };
        Self { notices: notices.boxed(), beat }
    }

    /// The next notice. It is safe to cancel, and after an error another call tries again.
    pub async fn next(&mut self) -> Result<Notice, Error> {
        self.notices.try_next().await.map(|notice| notice.expect("the stream never ends"))
    }

    /// Sets the leases that heartbeats list from now on.
    pub fn working_on(&self, leases: Vec<LeaseId>) {
        self.beat.send_modify(|beat| beat.leases = leases);
    }
}

struct Line {
    hello: SignedRequest,
    beat: Arc<watch::Sender<Beat>>,
}

impl Feed for Line {
    type Message = proto::WorkUpdate;
    type Item = Notice;

    async fn open(&self, mut stub: Stub) -> Result<Messages<Self>, Status> {
        // The connection drives the reports on a task of its own. They must stop once nobody reads
        // the notices, or an abandoned stream would go on vouching for leases.
        let (reading, abandoned) = oneshot::channel::<()>();
        let reports = reports(self.hello.clone(), self.beat.subscribe()).take_until(abandoned);
        let updates = stub.work(reports).await?.into_inner();
        Ok(updates.inspect(move |_| _ = &reading).boxed())
    }

    fn read(&mut self, message: Self::Message) -> Result<Vec<Notice>, ApiError> {
        let notices: Vec<Notice> = decode(message)?;
        if let Some(Notice::Welcome(welcome)) = notices.first() {
            self.beat.send_modify(|beat| beat.interval = Some(welcome.heartbeat_interval.into()));
        }
        Ok(notices)
    }
}

/// The hello, and then heartbeats for as long as there is something to list. An idle prover sends
/// nothing.
fn reports(
    hello: SignedRequest,
    mut beat: watch::Receiver<Beat>,
) -> impl Stream<Item = proto::WorkReport> {
    async_stream::stream! {
        yield WorkReport::Hello(hello).to_wire();
        while let Some((heartbeat, interval)) = next_heartbeat(&mut beat).await {
            yield WorkReport::Heartbeat(heartbeat).to_wire();
            sleep(interval).await;
        }
    }
}

async fn next_heartbeat(beat: &mut watch::Receiver<Beat>) -> Option<(Heartbeat, Duration)> {
    let beat =
        beat.wait_for(|beat| beat.interval.is_some() && !beat.leases.is_empty()).await.ok()?;
    Some((Heartbeat { leases: beat.leases.clone() }, beat.interval?))
}
