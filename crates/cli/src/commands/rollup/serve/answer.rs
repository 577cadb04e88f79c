//! A [`Failure`] as the service tells of it.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use coppice_protocol::ErrorCode;
use serde_json::{Value, json};

use crate::failure::{Exit, Failure};

fn status(failure: &Failure) -> StatusCode {
    let of_the_api = ErrorCode::all().find(|code| code.as_str() == failure.code);
    match (failure.code.as_str(), of_the_api, failure.exit) {
        ("too_large", ..) => StatusCode::PAYLOAD_TOO_LARGE,
        ("bad_token", ..) => StatusCode::UNAUTHORIZED,
        ("forbidden", ..) => StatusCode::FORBIDDEN,
        ("bad_content_type", ..) => StatusCode::UNSUPPORTED_MEDIA_TYPE,
        ("expired", ..) => StatusCode::SERVICE_UNAVAILABLE,
        (_, Some(code), _) => code.http(),
        (_, None, Exit::BadInput) => StatusCode::BAD_REQUEST,
        (_, None, Exit::Refused) => StatusCode::CONFLICT,
        (_, None, Exit::Unreachable) => StatusCode::SERVICE_UNAVAILABLE,
        (_, None, _) => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

/// Whether the same request may well succeed if it is sent again, with the token read afresh.
pub(super) fn is_retryable(failure: &Failure) -> bool {
    [StatusCode::UNAUTHORIZED, StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE]
        .contains(&status(failure))
}

/// `may_apply` says that a signed copy of the request may yet take effect, or has.
pub(super) fn describe(failure: &Failure) -> Value {
    let mut error = json!(failure);
    error["retryable"] = is_retryable(failure).into();
    error["may_apply"] = matches!(failure.exit, Exit::Unreachable).into();
    json!({ "error": error })
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (status(&self), Json(describe(&self))).into_response()
    }
}

pub(super) fn malformed(problem: impl std::fmt::Display) -> Failure {
    Failure::bad_input(ErrorCode::Malformed.as_str(), problem)
}
