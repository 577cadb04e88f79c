//! The link between a worker and its coordinator: one stream, which the worker dials.
//!
//! The worker sends a [`Greeting`], and the coordinator accepts or refuses it. From then on each
//! serves its trait to the other ([`rpc`]), in messages that are interleaved by length ([`framing`]).
//! A link has no memory: when it ends, every call on it fails, and the next starts afresh.
//!
//! Workers call each other in the same way: see [`Peers`].

mod coordinator_end;
mod framing;
mod notice;
mod peers;
mod redirect;
mod rpc;
#[cfg(test)]
mod tests;
mod worker_end;

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_proof::{Address, JobId, SpanTask, Task};
use coppice_protocol::{ApiError, NetworkId, SignedRequest, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tonic::Status;

pub use self::coordinator_end::accept;
pub use self::peers::{Dial, MAX_WORKERS, PeerName, Peers};
pub use self::redirect::{Home, places_since_a_move, redirect};
pub use self::worker_end::Uplink;
use crate::blobs::Content;
use crate::{Answer, Lane, Origin, Source, Sweep, WorkerStatus};

/// The version of the link. Raise it when any type that crosses the link changes.
const VERSION: u32 = 1;

/// Each end sends a heartbeat this often. The worker's heartbeat carries its status.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A coordinator drops a worker after this much silence. Each end counts silence in its own
/// heartbeats, so time for which that end was paused, or starved of CPU, does not count.
const WORKER_TIMEOUT: Duration = Duration::from_secs(2);
/// A worker dials again after this much silence.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for the handshakes of TCP and TLS together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a link has ended, or could not be made.
const REDIAL_INTERVAL: Duration = Duration::from_millis(250);

// Several heartbeats in a row must be lost.
const _: () = assert!(WORKER_TIMEOUT.as_millis() >= 8 * HEARTBEAT_INTERVAL.as_millis());
// A coordinator takes one link for each name, so it must drop a dead link before the worker redials.
const _: () = assert!(COORDINATOR_TIMEOUT.as_millis() > 2 * WORKER_TIMEOUT.as_millis());

/// A worker's first words, after the version.
#[derive(Serialize, Deserialize)]
struct Greeting {
    network: NetworkId,
    /// A coordinator goes by the name in the certificate. So in place of that, this has [`RELEASE`].
    status: WorkerStatus,
}

const RELEASE: &str = concat!("release ", env!("CARGO_PKG_VERSION"));

impl Greeting {
    fn new(network: NetworkId, status: WorkerStatus) -> Greeting {
        let name = RELEASE.parse().expect("a release fits in a name");
        Greeting { network, status: WorkerStatus { name, ..status } }
    }

    fn states_release(&self) -> bool {
        self.status.name.to_string().starts_with("release ")
    }

    fn knows_the_tight_lane(&self) -> bool {
        !self.status.name.to_string().starts_with("release 0.4.")
    }
}

/// The calls of [`crate::Worker`].
#[derive(Serialize, Deserialize)]
enum WorkerCall {
    Fetch(Blob, Whence),
    Store(Blob, Whence, LeaseTime),
    Check(Blob, Whence, Box<Task>),
    Push(Blob, Source, Lane),
    /// The reply says whether its attachment is the bytes. A "no" with an attachment means that the read failed.
    Read(Blob, Range<usize>),
    Sweep(Sweep),
    Introduce(Vec<Source>),
    CheckSpan(Blob, Whence, Box<SpanTask>),
    KeepWarm,
}

impl WorkerCall {
    /// The call for a worker that would end its link over the tight lane, if one is needed.
    fn without_the_tight_lane(mut self) -> Option<WorkerCall> {
        match &mut self {
            WorkerCall::KeepWarm => return None,
            WorkerCall::Push(.., lane @ Lane::Tight)
            | WorkerCall::Fetch(_, Whence::Pulled(_, lane @ Lane::Tight))
            | WorkerCall::Store(_, Whence::Pulled(_, lane @ Lane::Tight), _)
            | WorkerCall::Check(_, Whence::Pulled(_, lane @ Lane::Tight), _)
            | WorkerCall::CheckSpan(_, Whence::Pulled(_, lane @ Lane::Tight), _) => {
                *lane = Lane::Proofs
            }
            _ => {}
        }
        Some(self)
    }
}

/// An [`Origin`], less the bytes that are its call's attachment.
#[derive(Serialize, Deserialize)]
enum Whence {
    /// The coordinator has hashed the attachment to this, and TLS has guarded it since.
    Attached(Blob),
    Pushed,
    Pulled(Vec<Source>, Lane),
}

impl Whence {
    fn split(origin: Origin) -> (Whence, Bytes) {
        match origin {
            Origin::Given(content) => (Whence::Attached(content.blob()), content.into_bytes()),
            Origin::Pushed => (Whence::Pushed, Bytes::new()),
            Origin::Pulled(sources, lane) => (Whence::Pulled(sources, lane), Bytes::new()),
        }
    }

    fn with(self, attachment: Bytes) -> Origin {
        match self {
            Whence::Attached(blob) => Origin::Given(Content::with_digest(blob.digest, attachment)),
            Whence::Pushed => Origin::Pushed,
            Whence::Pulled(sources, lane) => Origin::Pulled(sources, lane),
        }
    }
}

/// The calls of [`crate::Coordinator`].
#[derive(Serialize, Deserialize)]
enum CoordinatorCall {
    Recognize(SignedRequest),
    IsRevoked {
        account: Address,
        signer: Address,
    },
    Received(Option<String>, SignedRequest, Blob),
    /// The reply has the blobs and the size. Its attachment is the inputs, as protobuf, if any.
    Inputs(Option<String>, JobId, bool),
    ScreenUpload(Option<String>, SignedRequest),
    /// The reply has the job and the notice, and is otherwise as for `Inputs`.
    NextPush(Option<String>, SignedRequest, bool),
}

/// An [`Answer`], or why there is none.
#[derive(Serialize, Deserialize)]
struct Relayed<T>(Result<(String, Result<T, Refused>), Refused>);

impl<T> Relayed<T> {
    fn new<U>(answer: Result<Answer<U>, ApiError>, pack: impl FnOnce(U) -> T) -> Relayed<T> {
        let pack = |it: Answer<U>| (it.era, it.outcome.map(pack).map_err(Refused::from));
        Relayed(answer.map(pack).map_err(Refused::from))
    }

    fn open<U>(self, unpack: impl FnOnce(T) -> Option<U>) -> Result<Answer<U>, ApiError> {
        let garbled = || ApiError::unavailable("the coordinator's answer made no sense");
        let (era, outcome) = self.0?;
        let outcome = match outcome {
            Ok(packed) => Ok(unpack(packed).ok_or_else(garbled)?),
            Err(refusal) => Err(refusal.into()),
        };
        Ok(Answer { era, outcome })
    }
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
