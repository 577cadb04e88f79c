//! The link between a worker and its coordinator: one stream, which the worker dials.
//!
//! The worker sends a [`Greeting`], and the coordinator accepts or refuses it. From then on each
//! serves its trait to the other ([`rpc`]), in messages that are interleaved by length ([`framing`]).
//! A link has no memory: when it ends, every call on it fails, and the next starts afresh.

mod coordinator_end;
mod framing;
mod rpc;
mod worker_end;

use std::io;
use std::ops::Range;

use bytes::Bytes;
use coppice_market::Blob;
use coppice_protocol::{ApiError, NetworkId, SignedRequest, WorkerStatus, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tonic::Status;

pub use self::coordinator_end::accept;
pub(crate) use self::worker_end::Uplink;
use crate::{Needs, Order};

/// The server name by which a worker says, on its coordinator's peer port, that it brings a link.
pub const SERVER_NAME: &str = "worker.coordinator.coppice.invalid";
/// Raise it when any type that crosses the link changes.
const VERSION: u32 = 1;

/// A worker's first words, after the version.
#[derive(Serialize, Deserialize)]
struct Greeting {
    network: NetworkId,
    status: WorkerStatus,
}

/// The calls of [`crate::Worker`].
#[derive(Serialize, Deserialize)]
enum WorkerCall {
    /// If `has_content`, that is the attachment.
    Store {
        order: Box<Order>,
        has_content: bool,
    },
    /// The reply says whether its attachment is the bytes.
    Read(Blob, Range<usize>),
    Sweep(Needs),
}

/// The calls of [`crate::Coordinator`].
#[derive(Serialize, Deserialize)]
enum CoordinatorCall {
    Admit(SignedRequest),
    Uploaded(SignedRequest),
    Recognize(SignedRequest),
}

/// An [`ApiError`] as gRPC carries it: a code, a message and details.
#[derive(Serialize, Deserialize)]
struct Refused(i32, String, Bytes);

impl From<ApiError> for Refused {
    fn from(error: ApiError) -> Refused {
        let status = Status::from(error);
        Refused(status.code().into(), status.message().into(), status.details().to_vec().into())
    }
}

impl From<Refused> for ApiError {
    fn from(Refused(code, message, details): Refused) -> ApiError {
        Status::with_details(code.into(), message, details).into()
    }
}

/// Sends one message of the handshake, of at most 64 kB.
async fn say(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let message = codec::encode_after(&VERSION.to_le_bytes(), message);
    stream.write_u16_le(message.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(&message).await?;
    stream.flush().await
}

/// Gives nothing if the message is of another version.
async fn hear<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<T>> {
    let mut message = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut message).await?;
    Ok(codec::decode_after(&VERSION.to_le_bytes(), &message))
}
