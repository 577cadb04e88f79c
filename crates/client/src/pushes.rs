//! The stream on which a prover's gateway, or that gateway's worker, sends inputs unasked.
//!
//! It is only a shortcut. It may be silent or wrong, so its reader checks what comes, and fetches what does not.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use coppice_protocol::{ApiError, MAX_PUSHED_BYTES, PushedInputs, SignedRequest, Wire};
use tokio::sync::{Mutex, Notify, mpsc};
use tokio::time::{Instant, sleep};

use crate::transport::{Index, Transport, decode};

/// The least and the longest pause before a stream that has failed is opened again.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// How often a prover that has been told of a worker looks whether its road has opened or closed.
const ROAD_INTERVAL: Duration = Duration::from_millis(250);
/// Room for a notice and the children's tasks, beside the inputs.
const MAX_MESSAGE_BYTES: usize = MAX_PUSHED_BYTES as usize + (1 << 20);

/// The inputs that are pushed to one machine, by whichever gateway its work stream is on.
#[derive(Debug)]
pub struct Pushes {
    sender: mpsc::Sender<PushedInputs>,
    inbox: Mutex<mpsc::Receiver<PushedInputs>>,
    open_streams: AtomicUsize,
    let_down: Notify,
    slots: AtomicU32,
}

impl Default for Pushes {
    fn default() -> Self {
        let (sender, inbox) = mpsc::channel(1);
        let (open_streams, let_down, slots) = Default::default();
        Self { sender, inbox: inbox.into(), open_streams, let_down, slots }
    }
}

impl Pushes {
    /// The next inputs. It is safe to cancel.
    pub async fn next(&self) -> PushedInputs {
        self.inbox.lock().await.recv().await.expect("it holds the sender")
    }

    /// Has the connections that open from now on warmed for the inputs of so many `slots` at once.
    pub fn expect_slots(&self, slots: u32) {
        self.slots.store(slots, Ordering::Relaxed);
    }

    /// Whether any can come just now.
    pub fn are_open(&self) -> bool {
        self.open_streams.load(Ordering::Relaxed) > 0
    }

    /// Closes the stream for a while, since it is too slow. On a thin line it would halve a download's rate.
    pub fn suspend(&self) {
        self.let_down.notify_waiters();
    }

    /// Keeps a stream open beside the work stream that began with `hello` at the coordinator `index`.
    /// It takes the road to that coordinator's worker whenever there is one, and warms each road once.
    pub(crate) async fn follow(
        self: Arc<Self>,
        transport: Arc<Transport>,
        index: Index,
        hello: SignedRequest,
        has_worker: bool,
    ) {
        let ([least, longest], _pin) = (PAUSES, transport.pin_calls());
        let (mut pause, mut warmed) = (Duration::ZERO, None);
        loop {
            let (began, had_road) = (Instant::now(), transport.has_road(index));
            let road_changes = async {
                while transport.has_road(index) == had_road {
                    if has_worker || had_road {
                        sleep(ROAD_INTERVAL).await
                    } else {
                        pending().await
                    }
                }
            };
            let warm = async {
                if warmed.replace(had_road) != Some(had_road) {
                    transport.warm(index, &hello, self.slots.load(Ordering::Relaxed)).await;
                }
                pending().await
            };
            tokio::select! {
                biased;
                () = road_changes => continue,
                () = self.let_down.notified() => tracing::debug!("pushed inputs were too slow"),
                Err(error) = self.read(&transport, index, hello.clone()) => {
                    tracing::debug!(%error, "fetching inputs, since none are pushed")
                }
                never = warm => never,
            }
            pause =
                if began.elapsed() > longest { least } else { (2 * pause).clamp(least, longest) };
            sleep(transport.jitter(pause)).await;
        }
    }

    async fn read(
        &self,
        transport: &Transport,
        index: Index,
        hello: SignedRequest,
    ) -> Result<Infallible, ApiError> {
        let mut stub = transport.stub(index).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut stream =
            stub.watch_inputs(tonic::Request::new(hello.to_wire())).await?.into_inner();
        let _open = Open::count(&self.open_streams);
        loop {
            let pushed = stream.message().await?;
            let pushed = pushed.ok_or_else(|| ApiError::unavailable("the stream ended"))?;
            _ = self.sender.send(decode(pushed)?).await;
        }
    }
}

/// Counts one open stream until it is dropped.
struct Open<'a>(&'a AtomicUsize);

impl<'a> Open<'a> {
    fn count(streams: &'a AtomicUsize) -> Self {
        streams.fetch_add(1, Ordering::Relaxed);
        Self(streams)
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
