//! A call whose answer may be many megabytes.
//!
//! A download is given up for lack of progress, and never for its length. It is hedged as any
//! call is, since a coordinator may send slowly on purpose. But copies share the client's line. So
//! when two copies of one length have run side by side for a moment, the one that would end later
//! withdraws. The winner is not hedged again for as long as it keeps its pace.

use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_protocol::{
    ApiError, MAX_RESPONSE_BYTES, proto::coordinator_client::CoordinatorClient,
};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::{body::Body, codegen::http};
use tower::{ServiceExt, util::BoxCloneService};

use super::{Channel, Haste, Index, Progress, Transport};
use crate::Error;

/// How much an answer is expected to weigh, before its first bytes say.
const USUAL_BYTES: usize = 1 << 20;
/// How often a copy's progress is looked at.
const LOOK: Duration = Duration::from_millis(100);
/// A rate is taken over the last second. It takes six looks to win a race.
const LOOKS_KEPT: usize = 11;
const LOOKS_TO_RACE: usize = 6;
/// A copy does not withdraw for one that is so many times slower. That takes little of the line, and
/// could seem about to end for as long as it liked, by slowing down as it goes.
const LAGGARD: f64 = 4.0;
/// A copy that gets no byte in 20 s is given up. Looks are counted, since this process may be paused.
const IDLE_LOOKS: u32 = 200;
/// gRPC puts a flag and a length of four bytes before a message.
const HEADER_BYTES: usize = 5;

type Metered = BoxCloneService<http::Request<Body>, http::Response<Body>, tonic::transport::Error>;

/// Counts the bytes of one answer.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Mutex<(Vec<u8>, usize)>>);

impl Meter {
    pub(super) fn count(&self, bytes: &[u8]) {
        let (header, count) = &mut *self.0.lock();
        header.extend(bytes.iter().take(HEADER_BYTES - header.len()));
        *count += bytes.len();
    }

    /// The answer's length, and how much of it is still to come.
    fn read(&self) -> Option<(usize, usize)> {
        let (header, count) = &*self.0.lock();
        let length = u32::from_be_bytes(header.get(1..HEADER_BYTES)?.try_into().ok()?) as usize;
        Some((length, length.saturating_sub(count - HEADER_BYTES)))
    }

    /// A client whose answers are counted here.
    pub(crate) fn stub(self, channel: Channel) -> CoordinatorClient<Metered> {
        let metered = channel.map_response(move |response: http::Response<Body>| {
            response.map(|body| {
                Body::new(body.map_frame(move |frame| {
                    frame.data_ref().into_iter().for_each(|data: &Bytes| self.count(data));
                    frame
                }))
            })
        });
        CoordinatorClient::new(metered.boxed_clone()).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }
}

impl Transport {
    /// Makes attempts until one is answered.
    pub(crate) async fn download<Answer, Attempt>(
        self: &Arc<Self>,
        attempt: impl Fn(Meter, Channel) -> Attempt,
    ) -> Result<Answer, Error>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        let race = &Race { transport: self, copies: Mutex::default() };
        let copy = |index, _, progress| {
            let meter = Meter::default();
            let call = attempt(meter.clone(), self.channel(index));
            async move {
                if let Some(answer) = race.run(index, &meter, &progress, call).await {
                    return answer;
                }
                // To fail at once would only start another copy.
                while race.copies.lock().values().any(Copy::keeps_its_pace) {
                    sleep(LOOK).await;
                }
                Err(ApiError::unavailable("another coordinator sent faster"))
            }
        };
        self.hedge_with(Haste::Download, USUAL_BYTES, copy).await.map(|(_, answer)| answer)
    }

    /// Makes one attempt at the coordinator at `index`, for as long as its bytes keep coming.
    pub(crate) async fn download_from<Answer, Attempt>(
        &self,
        index: Index,
        progress: Progress,
        attempt: impl FnOnce(Meter, Channel) -> Attempt,
    ) -> Result<Answer, ApiError>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        let race = Race { transport: self, copies: Mutex::default() };
        let meter = Meter::default();
        let call = attempt(meter.clone(), self.channel(index));
        race.run(index, &meter, &progress, call).await.expect("a copy that is alone cannot lose")
    }
}

struct Race<'a> {
    transport: &'a Transport,
    /// Those that have had their first bytes.
    copies: Mutex<BTreeMap<Index, Copy>>,
}

/// Takes a copy out of its race, however it ends.
struct Place<'a>(&'a Mutex<BTreeMap<Index, Copy>>, Index);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Race<'_> {
    /// Gives nothing if the copy has lost, and withdraws.
    async fn run<Answer>(
        &self,
        index: Index,
        meter: &Meter,
        progress: &Progress,
        call: impl Future<Output = Result<Answer, ApiError>>,
    ) -> Option<Result<Answer, ApiError>> {
        let (mut call, mut seen, mut idle_looks) = (Box::pin(call), None, 0);
        let _place = Place(&self.copies, index);
        while idle_looks < IDLE_LOOKS {
            if let Ok(answer) = timeout(LOOK, &mut call).await {
                return Some(answer);
            }
            let reading = meter.read();
            idle_looks = if reading == seen { idle_looks + 1 } else { 0 };
            seen = reading;
            let Some((length, left)) = reading else { continue };
            if self.look(index, length, left)? {
                progress.note();
            } else if idle_looks == 0 {
                progress.note_sign_of_life();
            }
        }
        self.transport.state.lock().disconnect(index);
        Some(Err(ApiError::unavailable(format!("silent for {:.1?}", LOOK * IDLE_LOOKS))))
    }

    /// Notes a copy's progress. Says whether it needs no hedge, unless it has lost.
    fn look(&self, index: Index, length: usize, left: usize) -> Option<bool> {
        let mut copies = self.copies.lock();
        let own = copies.entry(index).or_default();
        own.length = length;
        own.looks.truncate(LOOKS_KEPT - 1);
        own.looks.push_front((Instant::now(), left));

        let least_rate = copies[&index].rate() / LAGGARD;
        let is_racing = |copy: &Copy| {
            copy.length == length && copy.looks.len() >= LOOKS_TO_RACE && copy.rate() >= least_rate
        };
        if is_racing(&copies[&index]) {
            let racing = copies.iter_mut().filter(|(_, copy)| is_racing(copy));
            let (&first, best) = racing.min_by_key(|(_, copy)| copy.time_left())?;
            if first != index && best.rate() > 0.0 {
                best.pace = Some(best.rate());
                return None;
            }
        }
        Some(copies[&index].keeps_its_pace())
    }
}

#[derive(Default)]
struct Copy {
    length: usize,
    /// How many bytes were still to come at the latest looks, newest first.
    looks: VecDeque<(Instant, usize)>,
    /// The bytes a second at which it last won a race.
    pace: Option<f64>,
}

impl Copy {
    fn left(&self) -> usize {
        self.looks[0].1
    }

    /// In bytes a second.
    fn rate(&self) -> f64 {
        self.moved() as f64 / self.span().max(LOOK).as_secs_f64()
    }

    /// How many bytes came between the first and the last of the looks.
    fn moved(&self) -> usize {
        self.looks[self.looks.len() - 1].1 - self.left()
    }

    fn span(&self) -> Duration {
        self.looks[0].0 - self.looks[self.looks.len() - 1].0
    }

    fn time_left(&self) -> Duration {
        time_for(self.left(), self.rate())
    }

    fn keeps_its_pace(&self) -> bool {
        self.pace.is_some_and(|pace| self.rate() >= pace / 2.0)
    }
}

fn time_for(bytes: usize, bytes_per_second: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1.0))
}
