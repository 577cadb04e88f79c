//! The one error that the API returns, and how it rides in a gRPC status.

use std::{collections::HashMap, fmt};

use bytes::Bytes;
use coppice_market::{Blob, Refusal, RefusalCode, Span};
use coppice_proof::{Address, BatchId, CheckError, InvalidTransactions};
use prost::Message;
use tonic::codegen::http::StatusCode;
use tonic::{Code, Status};
use tonic_types::{ErrorDetails, StatusExt};

use crate::{Malformed, NetworkId};

const DOMAIN: &str = "coppice";
const RETRYABLE: &str = "retryable";

/// The kind of an [`ApiError`]. Its name in snake case never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// The market refused, and the code is the refusal's own.
    #[strum(disabled)]
    Refused(RefusalCode),
    /// The message does not follow the schema.
    Malformed,
    /// The request was signed for another network.
    WrongNetwork,
    /// The signature is not the stated signer's.
    BadSignature,
    /// The bytes sent are not those that the request names.
    DigestMismatch,
    /// The proof system rejects this profile or these transactions.
    Unprovable,
    /// There is no such thing.
    NotFound,
    /// The batch has no final proof yet.
    NotFinal,
    /// The bytes were deleted after their batch became final.
    Pruned,
    /// The coordinator cannot answer. The request may or may not have taken effect.
    Unavailable,
    /// The coordinator has too much in hand.
    Busy,
    /// A code from a later version of Coppice.
    Unknown,
}

impl ErrorCode {
    /// Every code.
    pub fn all() -> impl Iterator<Item = Self> {
        use strum::IntoEnumIterator;
        Self::iter().chain(RefusalCode::iter().map(Self::Refused))
    }

    /// The stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Refused(code) => code.into(),
            code => code.into(),
        }
    }

    /// The nearest HTTP status.
    pub fn http(self) -> StatusCode {
        match self.grpc() {
            _ if self == Self::Pruned => StatusCode::GONE,
            Code::InvalidArgument => StatusCode::BAD_REQUEST,
            Code::Unauthenticated | Code::PermissionDenied => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::AlreadyExists | Code::FailedPrecondition => StatusCode::CONFLICT,
            Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    /// The nearest of gRPC's own codes, for clients and proxies that read no further.
    fn grpc(self) -> Code {
        use RefusalCode::*;
        match self {
            Self::Unavailable | Self::Refused(TooFewVerdicts | VerdictMismatch) => {
                Code::Unavailable
            }
            Self::Busy | Self::Refused(BacklogFull) => Code::ResourceExhausted,
            Self::WrongNetwork | Self::BadSignature => Code::Unauthenticated,
            Self::Refused(NotAuthorized | OwnerOnly | NotYourRollup | NotYourLease) => {
                Code::PermissionDenied
            }
            Self::Malformed
            | Self::DigestMismatch
            | Self::Unprovable
            | Self::Refused(OutOfRange | EmptyBatch | TooLarge | UnknownSystem | BadMembers) => {
                Code::InvalidArgument
            }
            Self::NotFound | Self::Pruned | Self::Refused(UnknownRollup | UnknownLease) => {
                Code::NotFound
            }
            Self::Refused(NonceConflict | RollupExists | BatchConflict | DeliveryConflict) => {
                Code::AlreadyExists
            }
            Self::NotFinal | Self::Refused(_) => Code::FailedPrecondition,
            Self::Unknown => Code::Unknown,
        }
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl From<RefusalCode> for ErrorCode {
    fn from(code: RefusalCode) -> Self {
        Self::Refused(code)
    }
}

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
        Self::new(ErrorCode::Unavailable, format!("{reason}; try another coordinator"))
    }

    /// The coordinator has reached a bound, which `reason` names.
    pub fn busy(reason: impl fmt::Display) -> Self {
        Self::new(ErrorCode::Busy, format!("{reason}; wait a moment and send it again"))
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

    /// The data and inner proofs of `batch` are gone.
    pub fn pruned(batch: BatchId) -> Self {
        let message = format!("batch {batch} is final and its inputs are gone; drop the job");
        Self::new(ErrorCode::Pruned, message)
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

    /// Whether this error has `code`, which may be a [`RefusalCode`].
    pub fn is(&self, code: impl Into<ErrorCode>) -> bool {
        self.code == code.into()
    }

    /// As a `google.rpc.Status`, for an error that ends no call of its own.
    pub(crate) fn encode(self) -> Bytes {
        Bytes::copy_from_slice(Status::from(self).details())
    }

    /// The inverse of [`ApiError::encode`].
    pub(crate) fn decode(encoded: Bytes) -> Result<Self, Malformed> {
        let status = tonic_types::Status::decode(&encoded[..]).map_err(Malformed::new)?;
        Ok(Status::with_details(status.code.into(), status.message, encoded).into())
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

impl From<ApiError> for Status {
    fn from(error: ApiError) -> Self {
        let metadata = HashMap::from([(RETRYABLE.into(), error.retryable.to_string())]);
        let mut details = ErrorDetails::with_error_info(error.code.as_str(), DOMAIN, metadata);
        if let Some(delay) = error.retry_after {
            details.set_retry_info(Some(delay.into()));
        }
        Status::with_error_details(error.code.grpc(), error.message, details)
    }
}

impl From<Malformed> for Status {
    fn from(error: Malformed) -> Self {
        ApiError::from(error).into()
    }
}

impl From<Status> for ApiError {
    fn from(status: Status) -> Self {
        let details = status.get_error_details();
        let Some(info) = details.error_info().filter(|info| info.domain == DOMAIN) else {
            return from_transport(&status);
        };
        let code = ErrorCode::all().find(|code| code.as_str() == info.reason);
        Self {
            code: code.unwrap_or(ErrorCode::Unknown),
            message: status.message().into(),
            retryable: info.metadata.get(RETRYABLE).is_some_and(|value| value == "true"),
            retry_after: details.retry_info().and_then(|info| info.retry_delay).map(Span::from),
        }
    }
}

/// Reads a status that came from the connection or from gRPC itself, not from a coordinator.
fn from_transport(status: &Status) -> ApiError {
    if status.code() == Code::OutOfRange {
        let message = format!("{}; send something smaller", status.message());
        return ApiError::new(RefusalCode::TooLarge.into(), message);
    }
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    ApiError::unavailable(causes.last().map_or(status.message().into(), ToString::to_string))
}
