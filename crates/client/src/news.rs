//! How far a reader of a stream may read. What it reads then comes from a majority.
//!
//! One coordinator's stream tells at once. But a liar may tell of too much, or keep its stream alive and
//! tell of nothing. So a majority is asked now and then too, and a coordinator that was wrong is left.

use std::time::Duration;

use coppice_protocol::{ApiError, MAX_PAGE};
use futures::StreamExt;
use futures::stream::{BoxStream, ReadyChunks};
use tokio::time::sleep;

use crate::transport::Stub;
use crate::{Client, Error};

/// The longest that one coordinator can keep news back.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// The places of a stream's items.
type Places = BoxStream<'static, Result<u64, Error>>;

pub(crate) struct News<'a, F> {
    client: &'a Client,
    /// Opens the stream at a place.
    follow: F,
    stream: ReadyChunks<Places>,
    /// The lengths that a majority gives.
    checks: BoxStream<'a, u64>,
    /// The place after the last item that the stream has told of.
    told: u64,
    /// How far the reader had come at the last check. An honest stream gets there before the next.
    due: u64,
    was_check: bool,
    /// It came with the last news.
    error: Option<Error>,
}

impl<'a, F: Fn(u64) -> Places> News<'a, F> {
    /// The `length` is one coordinator's word for the place after the last item.
    pub(crate) fn new<Attempt>(
        client: &'a Client,
        from: u64,
        follow: F,
        length: impl Fn(Stub) -> Attempt + Copy + Send + Sync + 'a,
    ) -> Self
    where
        Attempt: Future<Output = Result<u64, ApiError>> + Send + 'a,
    {
        let checks = Box::pin(async_stream::stream! {
            if client.trusts_one {
                return;
            }
            loop {
                sleep(CHECK_INTERVAL).await;
                // The stream itself reports an outage.
                if let Ok(length) = client.agreed_count(length).await {
                    yield length;
                }
            }
        });
        let stream = follow(from).ready_chunks(MAX_PAGE);
        let checks = StreamExt::fuse(checks).boxed();
        Self {
            client,
            follow,
            stream,
            checks,
            told: from,
            due: from,
            was_check: false,
            error: None,
        }
    }

    /// A place beyond the `reader`'s, which has read all that it could of the last.
    pub(crate) async fn next(&mut self, reader: u64) -> Option<Result<u64, Error>> {
        if std::mem::take(&mut self.was_check) {
            self.due = reader;
        }
        if reader < self.told {
            self.leave(reader);
        }
        loop {
            if let Some(error) = self.error.take() {
                return Some(Err(error));
            }
            tokio::select! {
                biased;
                told = self.stream.next() => {
                    let told = told?;
                    self.told = told.iter().flatten().last().map_or(self.told, |it| it.saturating_add(1));
                    self.error = told.into_iter().find_map(Result::err);
                    if self.told > reader {
                        return Some(Ok(self.told));
                    }
                }
                Some(length) = self.checks.next() => {
                    if self.told < self.due {
                        self.leave(reader);
                    }
                    if length > reader {
                        self.was_check = true;
                        return Some(Ok(length));
                    }
                }
            }
        }
    }

    /// Whether the last place was a majority's word.
    pub(crate) fn was_check(&self) -> bool {
        self.was_check
    }

    fn leave(&mut self, reader: u64) {
        self.client.move_on();
        self.stream = (self.follow)(reader).ready_chunks(MAX_PAGE);
        (self.told, self.error) = (reader, None);
    }
}
