//! How an error rides in a gRPC status.

use std::collections::HashMap;

use bytes::Bytes;
use coppice_market::{RefusalCode, Span};
use prost::Message;
use tonic::{Code, Status};
use tonic_types::{ErrorDetails, StatusExt};

use crate::{ApiError, ErrorCode, Malformed};

const DOMAIN: &str = "coppice";
const RETRYABLE: &str = "retryable";

impl ApiError {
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
    // tonic also gives this code for a bare HTTP 404, which a proxy sends while it is being set up.
    if status.code() == Code::Unimplemented && !status.message().contains("HTTP status") {
        let message = "the server does not implement this call, or its compression; check the URL, \
                       and the release that the network runs";
        return ApiError::new(ErrorCode::Unsupported, message);
    }
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    ApiError::unavailable(causes.last().map_or(status.message().into(), ToString::to_string))
}
