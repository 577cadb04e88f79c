//! gRPC's standard reflection service, so that a stock tool needs no copy of `proto/`.

use std::sync::LazyLock;

use coppice_admission::http::{Intake, SMALL_MESSAGE_BYTES};
use coppice_protocol::proto;
use hyper::{Request, Response};
use tonic::body::Body;
use tonic::service::Routes;
use tonic_reflection::server::Builder;
use tower::ServiceExt;

/// Both versions, since Python's client still asks for the older.
static VERSIONS: LazyLock<Routes> = LazyLock::new(|| {
    let schema = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let newer = schema().build_v1().expect("the schema compiled");
    let older = schema().build_v1alpha().expect("the schema compiled");
    Routes::new(newer.max_decoding_message_size(SMALL_MESSAGE_BYTES))
        .add_service(older.max_decoding_message_size(SMALL_MESSAGE_BYTES))
        .prepare()
});

pub(super) async fn answer(request: Request<Intake>) -> Response<Body> {
    let Ok(response) = VERSIONS.clone().oneshot(request).await;
    response
}
