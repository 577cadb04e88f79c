//! The real [`crate::machine::Network`]: HTTP/2 over mutual TLS, with a connection of its own for
//! each lane to each peer. Each end knows the other by the holder of its certificate.
//!
//! A call is a POST whose body is the message. The reply's body is the answer, or with status 503
//! the reason why there is none. Nothing is wrapped around them, so that a group of proofs is not
//! copied for each peer.

mod answer;
mod dial;
mod introduction;
mod line;
mod room;

use bytes::{BufMut, Bytes, BytesMut};
use coppice_protocol::MAX_RESPONSE_BYTES;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::io::{AsyncRead, BufReader};

pub(super) use self::answer::{Runtimes, serve};
pub(super) use self::dial::Dialler;

/// The server name by which a dialler says that a connection will carry proofs or bulk. Both ends
/// keep those on the [heavy runtime](crate::Machine::heavy_runtime).
const HEAVY_NAME: &str = "heavy.coordinator.coppice.invalid";
/// The header in which a caller gives the address that its own peer port is bound to.
const LISTENS_AT: &str = "coppice-listens-at";
/// PeerQuota for the largest batch that any genesis file allows, and the rest of its group.
const MAX_MESSAGE_BYTES: usize = MAX_RESPONSE_BYTES + (8 << 20);
/// Enough to keep a fast link between distant sites full.
const WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES: u32 = 256 << 10;
const READ_BYTES: usize = 128 << 10;

/// TLS asks for 4 kB at a time, which would be sixty system calls for one proof.
fn buffered<Socket: AsyncRead>(socket: Socket) -> BufReader<Socket> {
    BufReader::with_capacity(READ_BYTES, socket)
}

/// A whole message, in a buffer of its own size. HTTP/2 holds a body to the length that it states.
async fn read_message(mut body: impl Body<Data = Bytes> + Unpin, most: usize) -> Option<Bytes> {
    let length = body.size_hint().exact().filter(|length| *length <= most as u64)?;
    let mut message = BytesMut::with_capacity(length as usize);
    while let Some(frame) = body.frame().await {
        message.put(frame.ok()?.into_data().ok()?);
    }
    (message.len() as u64 == length).then(|| message.freeze())
}
