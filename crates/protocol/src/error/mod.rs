//! The one error that the API returns.

mod code;
mod status;

use std::fmt;

use coppice_market::{Blob, Refusal, Span};
use coppice_proof::{Address, BatchId, BatchQuery, CheckError, InvalidTransactions, JobId};
use tonic::Code;

pub use self::code::ErrorCode;
use crate::{Malformed, NetworkId};

const TRY_ANOTHER: &str = "; try another coordinator";

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// What programs match on.
    pub code: ErrorCode,
    /// What went wrong and what to do about it, for people.
    pub message: String,
    /// Set if this is no answer at all, and the same request should go to any coordinator again.
    /// Otherwise the request was turned down, and changed nothing.
    pub retryable: bool,
    /// How long until the same request is likely to succeed, where that is known.
    pub retry_after: Option<Span>,
}

impl ApiError {
    /// An error with a `message` that says what to do.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let retryable = code == ErrorCode::Busy || code.grpc() == Code::Unavailable;
        Self { code, message: message.to_string(), retryable, retry_after: None }
    }

    /// The coordinator cannot answer, because of `reason`.
    pub fn unavailable(reason: impl fmt::Display) -> Self {
        Self::new(ErrorCode::Unavailable, format!("{reason}{TRY_ANOTHER}"))
    }

    /// The message, less any advice to try another coordinator, for one who has tried them all.
    pub fn reason(&self) -> &str {
        self.message.strip_suffix(TRY_ANOTHER).unwrap_or(&self.message)
    }

    /// The coordinator has reached a bound, which `reason` names.
    pub fn busy(reason: impl fmt::Display) -> Self {
        Self::new(ErrorCode::Busy, format!("{reason}; wait a moment and send it again"))
    }

    /// A request was sent to a call that does not take its kind.
    pub fn misdirected() -> Self {
        let message = "this call takes another kind of action; see `Action` in request.proto";
        Self::new(ErrorCode::Malformed, message)
    }

    /// There is no `thing`, such as "batch kestrel/7".
    pub fn not_found(thing: impl fmt::Display) -> Self {
        Self::new(ErrorCode::NotFound, format!("there is no {thing}; check the name and network"))
    }

    /// `batch` has no final proof yet.
    pub fn not_final(batch: BatchId) -> Self {
        let message = format!("batch {batch} is not final yet; watch its rollup, then ask again");
        Self::new(ErrorCode::NotFinal, message)
    }

    /// `batch` will never be final.
    pub fn abandoned(batch: BatchId) -> Self {
        let batch = BatchQuery::from(batch);
        let message =
            format!("batch {batch} was abandoned by its operator; it will never be final");
        Self::new(ErrorCode::Abandoned, message)
    }

    /// The data and inner proofs of `batch` are gone.
    pub fn pruned(batch: BatchId) -> Self {
        let message = format!("batch {batch} is over and its inputs are gone; drop the job");
        Self::new(ErrorCode::Pruned, message)
    }

    /// The witness or the long children of `job` are gone, since it has been proved.
    pub fn inputs_pruned(job: JobId) -> Self {
        let message = format!("job {job} is proved and its inputs are gone; drop the job");
        Self::new(ErrorCode::Pruned, message)
    }

    /// Every copy of an input of `job` is gone, although it is needed.
    pub fn inputs_lost(job: JobId) -> Self {
        let message = format!("no coordinator has the inputs of {job}; give the job back");
        Self::new(ErrorCode::InputsLost, message)
    }

    /// The bytes that came with a request are not the `named` ones.
    pub fn digest_mismatch(named: Blob) -> Self {
        let Blob { digest, size } = named;
        let message = format!("the request names {size} bytes with BLAKE3 {digest}; send those");
        Self::new(ErrorCode::DigestMismatch, message)
    }

    /// Something `meant` for one network reached a coordinator of the `actual` one.
    pub fn wrong_network(meant: NetworkId, actual: NetworkId) -> Self {
        let message = format!("this is network {actual}, not {meant}; check the URL and genesis");
        Self::new(ErrorCode::WrongNetwork, message)
    }

    pub(crate) fn bad_signature(signer: Address) -> Self {
        let message = format!("{signer} did not sign this; sign as request.proto describes");
        Self::new(ErrorCode::BadSignature, message)
    }

    /// Whether this error has `code`, which may be a [`coppice_market::RefusalCode`].
    pub fn is(&self, code: impl Into<ErrorCode>) -> bool {
        self.code == code.into()
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        Self { retry_after: refusal.retry_after(), ..Self::new(refusal.code().into(), refusal) }
    }
}

impl From<Malformed> for ApiError {
    fn from(error: Malformed) -> Self {
        Self::new(ErrorCode::Malformed, format!("{error}; check the message against the schema"))
    }
}

impl From<CheckError> for ApiError {
    fn from(error: CheckError) -> Self {
        match error {
            CheckError::Rejected(reason) => {
                Self::new(ErrorCode::Unprovable, format!("{reason}; change it and send again"))
            }
            CheckError::Unavailable(_) => Self::unavailable(error),
        }
    }
}

impl From<InvalidTransactions> for ApiError {
    fn from(error: InvalidTransactions) -> Self {
        match error {
            InvalidTransactions::Empty => Refusal::EmptyBatch.into(),
            _ => Malformed::new(error).into(),
        }
    }
}
