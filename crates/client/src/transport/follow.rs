//! One stream, carried on across as many connections as it takes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coppice_protocol::{ApiError, PULSE};
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::{Channel, Haste, Index, Stub, Transport, waits};
use crate::Error;

/// A coordinator's streams all break together. This spreads their return.
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);

/// What one connection's stream yields.
pub(crate) type Messages<F> = BoxStream<'static, Result<<F as Feed>::Message, Status>>;

/// A place in a stream, from which it can be opened on any coordinator.
pub(crate) trait Feed: Send + Sync + 'static {
    type Message: Send;
    type Item: Send;

    /// Opens the stream at this place, on the coordinator at `index`.
    fn open(
        &self,
        index: Index,
        stub: Stub,
    ) -> impl Future<Output = Result<Messages<Self>, Status>> + Send;

    /// Moves past `message`, and gives its items. On an error it must not move.
    fn read(&mut self, message: Self::Message) -> Result<Vec<Self::Item>, ApiError>;

    /// How many times less often than once a [`PULSE`] an overloaded coordinator means to speak.
    fn slowdown(&self) -> u32 {
        1
    }

    /// How soon opening it is tried elsewhere too.
    fn haste(&self) -> Haste {
        Haste::Usual
    }
}

impl Transport {
    /// The items of `feed`, until a majority of the coordinators turns it down.
    pub(crate) fn follow<F: Feed>(
        self: &Arc<Self>,
        feed: F,
    ) -> BoxStream<'static, Result<F::Item, Error>> {
        let (transport, refusals) = (Arc::clone(self), Refusals::default());
        let mut follower = Follower { transport, feed, open: None, refusals };
        Box::pin(async_stream::stream! {
            loop {
                match follower.next_items().await {
                    Ok(items) => for item in items {
                        yield Ok(item);
                    },
                    Err(error @ Error::Unreachable { .. }) => yield Err(error),
                    Err(error) => break yield Err(error),
                }
            }
        })
    }
}

struct Follower<F: Feed> {
    transport: Arc<Transport>,
    feed: F,
    open: Option<(Anchor, Messages<F>)>,
    refusals: Refusals,
}

/// The coordinators that have turned a stream down since it last spoke.
#[derive(Default)]
struct Refusals(Mutex<BTreeSet<Index>>);

impl Refusals {
    /// Any one coordinator may lie, so a refusal is no answer until a majority has given one.
    fn weigh(&self, transport: &Transport, index: Index, error: ApiError) -> ApiError {
        if error.retryable {
            return error;
        }
        let (mut refusers, state) = (self.0.lock(), transport.state.lock());
        refusers.insert(index);
        let count = state.round.iter().filter(|index| refusers.contains(index)).count();
        ApiError { retryable: count <= state.round.len() / 2, ..error }
    }
}

/// An open stream, and what it said last.
type Heard<F> = (Anchor, Messages<F>, Result<<F as Feed>::Message, ApiError>);

impl<F: Feed> Follower<F> {
    /// The items of the next message, or none if the stream had to be dropped.
    async fn next_items(&mut self) -> Result<Vec<F::Item>, Error> {
        let (transport, feed, refusals) = (&self.transport, &self.feed, &self.refusals);
        let home = transport.home();
        let preferred = transport.preferred();
        // Away from home, a stream that has a road follows the calls, so that they can take the road.
        let stays = |&(Anchor { index, .. }, _): &(Anchor, _)| {
            index == home || index == preferred || preferred != home && !transport.has_road(index)
        };
        let (anchor, messages, message) = match self.open.take().filter(stays) {
            Some((anchor, messages)) => transport.listen(feed, refusals, anchor, messages).await?,
            None => Box::pin(transport.open(feed, refusals)).await?,
        };

        let items = message.and_then(|message| self.feed.read(message));
        match items.map_err(|error| refusals.weigh(transport, anchor.index, error)) {
            Ok(items) => {
                refusals.0.lock().clear();
                self.open = Some((anchor, messages));
                Ok(items)
            }
            Err(error) if error.retryable => {
                let index = anchor.index;
                drop((anchor, messages));
                tracing::debug!(url = %transport.url(index), %error, "a stream broke");
                transport.leave(index);
                sleep(transport.jitter(RECONNECT_PAUSE)).await;
                Ok(Vec::new())
            }
            Err(error) => Err(error.into()),
        }
    }
}

impl Transport {
    /// A stream counts as open once it has spoken, so a mute coordinator is passed over.
    async fn open<F: Feed>(
        self: &Arc<Self>,
        feed: &F,
        refusals: &Refusals,
    ) -> Result<Heard<F>, Error> {
        let open = |index, stub, _| async move {
            let weigh = |error| refusals.weigh(self, index, error);
            let mut messages = feed.open(index, stub).await.map_err(|it| weigh(it.into()))?;
            let first = receive(&mut messages).await.map_err(weigh)?;
            Ok((messages, first))
        };
        let (index, (messages, first)) = self.hedge_with(feed.haste(), 0, open).await?;
        Ok((Anchor::new(self, index), messages, Ok(first)))
    }

    /// Waits for a stream's next message. One that is silent is hedged like a call: it is given up
    /// only once another has spoken, as its coordinator may be no busier than the rest.
    async fn listen<F: Feed>(
        self: &Arc<Self>,
        feed: &F,
        refusals: &Refusals,
        anchor: Anchor,
        mut messages: Messages<F>,
    ) -> Result<Heard<F>, Error> {
        let (index, started) = (anchor.index, Instant::now());
        let pulse = PULSE * feed.slowdown();
        let late = || started.elapsed().saturating_sub(pulse);
        let silence = self.state.lock().latency.silence_after(pulse);
        if let Some(message) = waits::within(silence, receive(&mut messages)).await {
            self.state.lock().latency.note_pulse(late());
            return Ok((anchor, messages, message));
        }

        tracing::debug!(url = %self.url(index), "a stream is silent");
        drop(anchor);
        let suspect = self.state.lock().disconnect(index);
        self.leave(index);
        let elsewhere = async {
            sleep(self.jitter(RECONNECT_PAUSE)).await;
            Box::pin(self.open(feed, refusals)).await
        };
        let message = tokio::select! {
            biased;
            Ok(message) = receive(&mut messages) => message,
            opened = elsewhere => return opened,
        };
        let anchor = Anchor::new(self, index);
        self.go_back(index, suspect, late());
        Ok((anchor, messages, Ok(message)))
    }

    /// Returns to a coordinator that was left in vain, and to the connection that it had.
    fn go_back(&self, index: Index, connection: Option<Channel>, late: Duration) {
        let mut state = self.state.lock();
        state.latency.note_in_vain(late, 0);
        state.channels[index] = connection.or(state.channels[index].take());
        let away = state.preferred;
        if state.round.contains(&index) {
            drop(state);
            self.prefer(away, index);
        }
    }
}

/// Keeps the connection that a stream is on for calls too, until it is dropped.
struct Anchor {
    transport: Arc<Transport>,
    index: Index,
}

impl Anchor {
    fn new(transport: &Arc<Transport>, index: Index) -> Anchor {
        transport.state.lock().streams.push(index);
        Anchor { transport: Arc::clone(transport), index }
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        let streams = &mut self.transport.state.lock().streams;
        let place = streams.iter().position(|index| *index == self.index);
        streams.swap_remove(place.expect("it was put there when it was made"));
    }
}

async fn receive<M>(messages: &mut BoxStream<'_, Result<M, Status>>) -> Result<M, ApiError> {
    Ok(messages.next().await.ok_or_else(|| ApiError::unavailable("the stream ended"))??)
}
