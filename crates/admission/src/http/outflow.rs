//! The body of a response, which is paid for as it is made and counted until it has been sent.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame};
use tonic::Status;

use super::Outbox;
use crate::{CALL_MEMORY, Debt, Hold, Share};

/// What a message costs apart from its bytes.
const MESSAGE_COST: u64 = 1 << 10;

pub(super) struct Outflow {
    body: tonic::body::Body,
    outbox: Arc<Outbox>,
    debt: Option<Debt>,
    call: Hold,
    /// The size of the last message, and what counts it. The encoder keeps that memory too.
    last: Option<(u64, Arc<Account>)>,
}

/// An answer that had to wait for room keeps its share. A short one is only counted.
type Account = (Option<Share>, Hold);

impl Outflow {
    pub(super) fn new(body: tonic::body::Body, outbox: Arc<Outbox>, call: Hold) -> Outflow {
        Outflow { body, outbox, debt: None, call, last: None }
    }

    fn account_for(&mut self, bytes: Bytes) -> Bytes {
        let (visitor, size) = (&self.outbox.visitor, bytes.len() as u64);
        self.debt = Some(visitor.charge(MESSAGE_COST + size));
        let share = self.outbox.take(size);
        let hold = visitor.hold(if share.is_some() { 0 } else { size });
        let account = Arc::new((share, hold));
        self.last = Some((size, account.clone()));
        Bytes::from_owner(Unsent { bytes, _account: account })
    }

    /// A stream that goes on keeps a buffer as long as its longest message.
    fn count_buffer(&mut self) {
        if let Some((size, _)) = self.last.take() {
            self.call.grow((CALL_MEMORY + size).saturating_sub(self.call.bytes()));
        }
    }
}

/// HTTP/2 keeps a message for as long as its reader likes, even after the call has ended. Only its
/// being dropped shows that it has gone.
struct Unsent {
    bytes: Bytes,
    _account: Arc<Account>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Body for Outflow {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if let Some(debt) = &mut self.debt {
            ready!(Pin::new(debt).poll(context));
            self.debt = None;
        }
        let frame = Pin::new(&mut self.body).poll_frame(context);
        if frame.is_pending() {
            self.count_buffer();
        }
        frame.map_ok(|frame| frame.map_data(|bytes| self.account_for(bytes)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
