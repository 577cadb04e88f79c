//! The kinds of error, and the nearest that gRPC and HTTP have to each.

use std::fmt;

use coppice_market::RefusalCode;
use tonic::Code;
use tonic::codegen::http::StatusCode;

/// The kind of an [`crate::ApiError`]. Its name in snake case never changes.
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
    /// The batch was abandoned, and will never have a final proof.
    Abandoned,
    /// The bytes were deleted after their batch became final or was abandoned.
    Pruned,
    /// The coordinator cannot answer. The request may or may not have taken effect.
    Unavailable,
    /// The coordinator has too much in hand.
    Busy,
    /// A code from a later version of Coppice.
    Unknown,
    /// The server does not implement the call, as an earlier release may not.
    Unsupported,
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
            _ if matches!(self, Self::Pruned | Self::Abandoned) => StatusCode::GONE,
            Code::InvalidArgument => StatusCode::BAD_REQUEST,
            Code::Unauthenticated | Code::PermissionDenied => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::AlreadyExists | Code::FailedPrecondition => StatusCode::CONFLICT,
            Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    /// The nearest of gRPC's own codes, for clients and proxies that read no further.
    pub(super) fn grpc(self) -> Code {
        use RefusalCode::*;
        match self {
            Self::Unavailable | Self::Refused(TooFewVerdicts | VerdictMismatch) => {
                Code::Unavailable
            }
            Self::Busy | Self::Refused(BacklogFull | OutOfSpace) => Code::ResourceExhausted,
            Self::WrongNetwork | Self::BadSignature => Code::Unauthenticated,
            Self::Refused(NotAuthorized | OwnerOnly | NotYourRollup | NotYourLease) => {
                Code::PermissionDenied
            }
            Self::Malformed
            | Self::DigestMismatch
            | Self::Unprovable
            | Self::Refused(
                OutOfRange | EmptyBatch | TooLarge | UnknownSystem | BadMembers | BadAmendment,
            ) => Code::InvalidArgument,
            Self::NotFound | Self::Pruned | Self::Refused(UnknownRollup | UnknownLease) => {
                Code::NotFound
            }
            Self::Refused(
                NonceConflict | OrderAltered | RollupExists | BatchConflict | DeliveryConflict,
            ) => Code::AlreadyExists,
            Self::NotFinal | Self::Abandoned | Self::Refused(_) => Code::FailedPrecondition,
            Self::Unknown => Code::Unknown,
            Self::Unsupported => Code::Unimplemented,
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
