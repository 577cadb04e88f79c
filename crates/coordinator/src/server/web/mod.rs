//! What the public port answers when a request is not gRPC: for curl, browsers and probes.
//!
//! Each module here adds its routes to one [`router`]. They all stand behind the door, which has
//! charged for a request before it arrives and charges for the answer as it leaves. Nothing here
//! writes, and a request comes with no body.

mod api;
mod explorer;
mod failure;

use axum::Router;
use axum::http::Uri;
use coppice_protocol::{ApiError, ErrorCode};

use self::failure::Failure;

pub(super) fn router() -> Router {
    Router::new().merge(api::routes()).merge(explorer::routes()).fallback(nothing_here)
}

async fn nothing_here(uri: Uri) -> Failure {
    let message = format!("there is nothing at {}; /v1 lists what there is", uri.path());
    ApiError::new(ErrorCode::NotFound, message).into()
}
