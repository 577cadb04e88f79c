//! The body of a response, which is paid for as it is made and counted until it has been sent.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame};
use tonic::Status;

use crate::{Debt, Hold, Visitor};

/// What a message costs apart from its bytes.
const MESSAGE_COST: u64 = 1 << 10;

pub(super) struct Outflow {
    body: tonic::body::Body,
    visitor: Arc<Visitor>,
    debt: Option<Debt>,
    _call: Hold,
}

impl Outflow {
    pub(super) fn new(body: tonic::body::Body, visitor: Arc<Visitor>, call: Hold) -> Outflow {
        Outflow { body, visitor, debt: None, _call: call }
    }

    fn account_for(&mut self, bytes: Bytes) -> Bytes {
        let size = bytes.len() as u64;
        self.debt = Some(self.visitor.charge(MESSAGE_COST + size));
        Bytes::from_owner(Unsent { bytes, _hold: self.visitor.hold(size) })
    }
}

/// HTTP/2 keeps a message for as long as its reader likes, even after the call has ended. Only its
/// being dropped shows that it has gone.
struct Unsent {
    bytes: Bytes,
    _hold: Hold,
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
        frame.map_ok(|frame| frame.map_data(|bytes| self.account_for(bytes)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
