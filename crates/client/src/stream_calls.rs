//! Calls that ride on a prover's work stream.
//!
//! The stream is only another road to its coordinator. A call is hedged as any other is, and an
//! attempt takes this road if it happens to be bound there. So hedges and failover are the same
//! with it and without.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use coppice_market::Receipt;
use coppice_protocol::{ApiError, Call, Errand, Reply, Wire};
use futures::channel::mpsc;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    Client, Error,
    transport::{Haste, Index, Stub, decode},
};

type Answer = Result<Receipt, ApiError>;

/// Leads to whichever connection a work stream is on now.
#[derive(Debug, Default)]
pub(crate) struct Shortcut(Mutex<Weak<Mutex<StreamCalls>>>);

/// The stream calls of one connection's stream. Dropping this fails them all.
#[derive(Debug)]
pub(crate) struct StreamCalls {
    coordinator: Index,
    outbox: mpsc::Sender<Errand>,
    /// One whose caller has gone stays here, since the coordinator still counts it.
    unanswered: BTreeMap<u64, oneshot::Sender<Answer>>,
    most: usize,
    next_number: u64,
}

/// Bounds the stream calls of a stream, whatever its coordinator would allow.
const MOST_STREAM_CALLS: usize = 256;

impl Shortcut {
    /// Sends calls to `stream_calls` from now on, `most` at a time.
    pub(crate) fn lead_to(&self, stream_calls: &Arc<Mutex<StreamCalls>>, most: u32) {
        stream_calls.lock().most = MOST_STREAM_CALLS.min(most as usize);
        *self.0.lock() = Arc::downgrade(stream_calls);
    }

    /// Makes `call` until it is answered.
    pub(crate) async fn call(&self, client: &Client, call: Call) -> Result<Receipt, Error> {
        let attempt = |index, stub, _| {
            let stream_calls = self.0.lock().upgrade();
            let reply =
                stream_calls.and_then(|stream_calls| stream_calls.lock().start(index, &call));
            let call = &call;
            async move {
                match reply {
                    Some(reply) => {
                        reply.await.map_err(|_| ApiError::unavailable("the stream ended"))?
                    }
                    None => Box::pin(call_alone(stub, call.clone())).await,
                }
            }
        };
        client.transport.hedge_with(Haste::Urgent, 0, attempt).await.map(|(_, receipt)| receipt)
    }
}

async fn call_alone(mut stub: Stub, call: Call) -> Answer {
    let response = match call {
        Call::Send(request) => stub.send(tonic::Request::new(request.to_wire())).await,
        Call::Deliver(upload) => stub.deliver(tonic::Request::new(upload.to_wire())).await,
    };
    decode(response?.into_inner())
}

impl StreamCalls {
    /// For a stream to `coordinator`, which is to carry whatever the receiver gives.
    pub(crate) fn new(coordinator: Index) -> (Self, mpsc::Receiver<Errand>) {
        let (outbox, stream_calls) = mpsc::channel(MOST_STREAM_CALLS);
        let unanswered = BTreeMap::new();
        (Self { coordinator, outbox, unanswered, most: 0, next_number: 0 }, stream_calls)
    }

    fn start(&mut self, coordinator: Index, call: &Call) -> Option<oneshot::Receiver<Answer>> {
        if coordinator != self.coordinator || self.unanswered.len() >= self.most {
            return None;
        }
        let (number, (sender, reply)) = (self.next_number, oneshot::channel());
        self.outbox.try_send(Errand { number, call: call.clone() }).ok()?;
        self.unanswered.insert(number, sender);
        self.next_number += 1;
        Some(reply)
    }

    pub(crate) fn hear(&mut self, Reply { number, answer }: Reply) {
        if let Some(caller) = self.unanswered.remove(&number) {
            _ = caller.send(answer);
        }
    }
}
