//! The body of a request, which has to keep coming, and from a stranger has to be short.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use coppice_protocol::ApiError;
use hyper::body::{Body, Frame, Incoming};
use tokio::time::{Instant, Sleep, sleep_until};
use tonic::Status;

use super::framing::Framing;
use crate::{Class, Hold, Visitor};

/// MemoryBudget for any message but a proof, a chunk of a batch or a heartbeat.
pub const SMALL_MESSAGE_BYTES: usize = 8 << 10;
/// An upload that falls this far behind the slowest rate is given up. A quick start buys no more.
const TIMEOUT: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_SECOND: f64 = 16_000.0;

/// The body of a gRPC call, whose memory is counted against its connection.
pub struct Intake {
    body: Option<Incoming>,
    /// What was read ahead, and is to be read again.
    peeked: Option<Bytes>,
    visitor: Arc<Visitor>,
    /// How much has come, until the connection is a regular.
    unvouched: Option<usize>,
    /// The memory that it takes: an upload's every byte, or else its longest message.
    hold: Hold,
    framing: Framing,
    upload: Option<Upload>,
}

/// A body that is kept in memory until it is complete.
struct Upload {
    deadline: Instant,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl Intake {
    /// A body whose messages are dealt with one by one, and which may be silent.
    pub fn endless(body: Incoming, visitor: Arc<Visitor>) -> Intake {
        let (hold, framing) = (visitor.hold(0), Framing::default());
        Intake {
            body: Some(body),
            peeked: None,
            visitor,
            unvouched: Some(0),
            hold,
            framing,
            upload: None,
        }
    }

    /// A body that is kept whole in memory, and so must keep coming.
    pub fn timed(body: Incoming, visitor: Arc<Visitor>) -> Intake {
        let upload = Upload { deadline: Instant::now() + TIMEOUT, alarm: None };
        Intake { upload: Some(upload), ..Intake::endless(body, visitor) }
    }

    /// At least the first `count` bytes, if there are so many.
    pub async fn peek(&mut self, count: usize) -> Result<Bytes, ApiError> {
        let mut start = BytesMut::new();
        while start.len() < count
            && let Some(bytes) = poll_fn(|context| self.poll_bytes(context)).await?
        {
            start.extend_from_slice(&bytes);
        }
        Ok(self.peeked.insert(start.freeze()).clone())
    }

    /// Makes `bytes` the whole body, and leaves the real one unread.
    pub fn replace(&mut self, bytes: Bytes) {
        (self.peeked, self.body) = (Some(bytes), None);
    }

    fn poll_bytes(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, ApiError>> {
        let Some(body) = &mut self.body else { return Poll::Ready(Ok(None)) };
        self.unvouched = self.unvouched.filter(|_| self.visitor.class() == Class::Stranger);
        if self.unvouched.is_some_and(|count| count > 2 * SMALL_MESSAGE_BYTES) {
            let reason = "so much may be sent only after a request that the market has a use for";
            return Poll::Ready(Err(ApiError::busy(reason)));
        }
        let frame = match (Pin::new(body).poll_frame(context), &mut self.upload) {
            (Poll::Ready(frame), _) => frame.transpose().map_err(ApiError::unavailable)?,
            (Poll::Pending, Some(upload)) => return upload.poll_overdue(context).map(Err),
            (Poll::Pending, None) => return Poll::Pending,
        };
        let bytes = frame.and_then(|frame| frame.into_data().ok());
        match &bytes {
            Some(bytes) => self.count(bytes),
            None => self.body = None,
        }
        Poll::Ready(Ok(bytes))
    }

    fn count(&mut self, bytes: &[u8]) {
        self.unvouched = self.unvouched.map(|count| count + bytes.len());
        let kept = match &mut self.upload {
            Some(Upload { deadline, .. }) => {
                let earned = Duration::from_secs_f64(bytes.len() as f64 / SLOWEST_BYTES_PER_SECOND);
                *deadline = (*deadline + earned).min(Instant::now() + TIMEOUT);
                bytes.len()
            }
            None => self.framing.follow(bytes),
        };
        self.hold.grow(kept as u64);
    }
}

impl Upload {
    fn poll_overdue(&mut self, context: &mut Context<'_>) -> Poll<ApiError> {
        let alarm = self.alarm.get_or_insert_with(|| Box::pin(sleep_until(self.deadline)));
        alarm.as_mut().reset(self.deadline);
        alarm.as_mut().poll(context).map(|()| ApiError::unavailable("the upload is too slow"))
    }
}

impl Body for Intake {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let bytes = match self.peeked.take() {
            Some(bytes) => Some(bytes),
            None => ready!(self.poll_bytes(context))?,
        };
        Poll::Ready(bytes.map(|bytes| Ok(Frame::data(bytes))))
    }
}
