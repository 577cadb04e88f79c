//! An [`ApiError`] as HTTP carries it.

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::response::{IntoResponse, Response};
use coppice_protocol::ApiError;
use serde_json::{Value, json};

pub(super) struct Failure(pub(super) ApiError);

impl Failure {
    pub(super) fn to_json(&self) -> Value {
        let ApiError { code, message, retryable, .. } = &self.0;
        json!({ "error": { "code": code.as_str(), "message": message, "retryable": retryable } })
    }
}

impl<E: Into<ApiError>> From<E> for Failure {
    fn from(error: E) -> Failure {
        Failure(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let wait = self.0.retryable.then_some([(RETRY_AFTER, "1")]);
        (self.0.code.http(), wait, json_line(self.to_json().to_string())).into_response()
    }
}

/// It ends its line, or a shell's prompt would follow straight on from `curl`.
pub(super) fn json_line(json: String) -> Response {
    ([(CONTENT_TYPE, "application/json")], json + "\n").into_response()
}
