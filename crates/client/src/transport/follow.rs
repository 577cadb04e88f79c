//! One stream, carried on across as many connections as it takes.

use std::{sync::Arc, time::Duration};

use coppice_protocol::{ApiError, PULSE};
use futures::{StreamExt, stream::BoxStream};
use tokio::time::sleep;
use tonic::Status;

use super::{Index, Stub, Transport};
use crate::Error;

/// Two missed pulses mean that a coordinator is frozen or out of reach, unless all are as slow.
const SILENCE: Duration = PULSE.saturating_mul(2).saturating_add(Duration::from_millis(200));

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
}

impl Transport {
    /// The items of `feed`, until the network turns it down.
    pub(crate) fn follow<F: Feed>(
        self: &Arc<Self>,
        feed: F,
    ) -> BoxStream<'static, Result<F::Item, Error>> {
        let mut follower = Follower { transport: Arc::clone(self), feed, open: None };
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
    open: Option<(Index, Messages<F>)>,
}

impl<F: Feed> Follower<F> {
    /// The items of the next message, or none if the stream had to be dropped.
    async fn next_items(&mut self) -> Result<Vec<F::Item>, Error> {
        let (transport, feed) = (&self.transport, &self.feed);
        let home = transport.home();
        let back_home = transport.preferred() == home;
        let (index, (messages, message)) = match self.open.take() {
            Some((index, mut messages)) if index == home || !back_home => {
                let silence = SILENCE.max(PULSE + transport.state.lock().pace.slow_answer());
                let message = transport.limit(index, silence, receive(&mut messages)).await;
                (index, (messages, message))
            }
            // A stream counts as open once it has spoken, so a mute coordinator loses the race.
            _ => {
                let open = |index, stub, _| async move {
                    let mut messages = feed.open(index, stub).await?;
                    let first = receive(&mut messages).await?;
                    Ok((messages, Ok(first)))
                };
                transport.race(0, open).await?
            }
        };

        match message.and_then(|message| self.feed.read(message)) {
            Ok(items) => {
                self.open = Some((index, messages));
                Ok(items)
            }
            Err(error) if error.retryable => {
                drop(messages);
                tracing::debug!(url = %transport.url(index), %error, "a stream broke");
                transport.leave(index);
                let pause = transport.jitter(RECONNECT_PAUSE);
                sleep(pause).await;
                Ok(Vec::new())
            }
            Err(error) => Err(error.into()),
        }
    }
}

async fn receive<M>(messages: &mut BoxStream<'_, Result<M, Status>>) -> Result<M, ApiError> {
    Ok(messages.next().await.ok_or_else(|| ApiError::unavailable("the stream ended"))??)
}
