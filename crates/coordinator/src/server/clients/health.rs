//! gRPC's standard health service, by which a balancer learns whether a coordinator can serve.

use std::sync::Arc;

use async_trait::async_trait;
use coppice_admission::http::{Intake, SMALL_MESSAGE_BYTES};
use coppice_protocol::proto::coordinator_server::SERVICE_NAME;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tonic::body::Body;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};
use tower::ServiceExt;

use crate::replica::Replica;

pub(super) async fn answer(
    replica: Arc<Replica>,
    request: hyper::Request<Intake>,
) -> hyper::Response<Body> {
    let server =
        HealthServer::new(Readiness(replica)).max_decoding_message_size(SMALL_MESSAGE_BYTES);
    let Ok(response) = server.oneshot(request).await;
    response
}

struct Readiness(Arc<Replica>);

#[async_trait]
impl Health for Readiness {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        query: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match is_about_us(query) {
            true => Ok(Response::new(report(self.0.is_ready()))),
            false => Err(Status::not_found(format!("the only service here is {SERVICE_NAME}"))),
        }
    }

    async fn watch(
        &self,
        query: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        if !is_about_us(query) {
            let unknown = HealthCheckResponse { status: ServingStatus::ServiceUnknown.into() };
            return Ok(Response::new(stream::iter([Ok(unknown)]).chain(stream::pending()).boxed()));
        }
        let now = self.0.is_ready();
        let changes = stream::unfold((self.0.clone(), !now), |(replica, next)| async move {
            replica.until_ready_is(next).await;
            Some((next, (replica, !next)))
        });
        Ok(Response::new(stream::iter([now]).chain(changes).map(report).map(Ok).boxed()))
    }
}

/// The empty name stands for the server as a whole.
fn is_about_us(query: Request<HealthCheckRequest>) -> bool {
    ["", SERVICE_NAME].contains(&query.get_ref().service.as_str())
}

fn report(is_ready: bool) -> HealthCheckResponse {
    let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
    HealthCheckResponse { status: status.into() }
}
