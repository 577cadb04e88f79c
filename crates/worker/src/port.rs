//! What a worker answers on its public port: probes and metrics.

use std::sync::Arc;

use axum::Router;
use coppice_admission::http::{Handler, Outbox};
use hyper::body::Incoming;
use hyper::{Request, Response};
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::Process;

/// Answers the calls on a worker's public port.
pub struct Port(Router);

impl Port {
    pub(crate) fn new(process: Arc<Process>) -> Port {
        Port(coppice_telemetry::routes(process))
    }
}

impl Handler for Port {
    async fn grpc(&self, _: Arc<Outbox>, _: Request<Incoming>) -> Response<Body> {
        Status::unimplemented("this is a worker; call a coordinator").into_http()
    }

    async fn web(&self, _: Arc<Outbox>, request: Request<Body>) -> Response<Body> {
        let Ok(response) = self.0.clone().oneshot(request).await;
        response.map(Body::new)
    }
}
