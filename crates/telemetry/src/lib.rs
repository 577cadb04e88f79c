//! What a long-running program tells its supervisor and Prometheus.
//!
//! | path | answers 200 when | use it to |
//! |---|---|---|
//! | `/healthz` | the process is alive | restart one that hangs |
//! | `/readyz` | it can do its job; otherwise 503, and why not | steer traffic, and pace a rollout |
//! | `/metrics` | always | scrape, in OpenMetrics text |
//!
//! Health never depends on other machines. Restarting a node that has lost its peers helps nobody.

mod histograms;
mod process;
mod scrape;
mod scraper;
mod version;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::histogram::Histogram;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

pub use crate::histograms::Histograms;
pub use crate::scrape::Scrape;
use crate::scraper::Scraper;
pub use crate::version::{set_version, version};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_CONNECTIONS: usize = 32;
const CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
/// After `accept` fails, as it does when the process has no file to spare.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A program that can say how it is doing.
pub trait Monitored: Send + Sync + 'static {
    /// Whether it can do its job just now, or else why not.
    fn readiness(&self) -> Result<(), String>;

    /// Adds its metrics as they stand. Those of the process are there already.
    fn measure(&self, scrape: &mut Scrape);
}

/// The three paths, to be served among others.
pub fn routes(program: Arc<dyn Monitored>) -> Router {
    Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(metrics).with_state(Arc::new(Scraper::new(program.clone()))))
        .with_state(program)
}

/// Serves the three paths alone, in cleartext, until it is dropped.
pub async fn serve(listener: TcpListener, program: Arc<dyn Monitored>) -> Infallible {
    let (routes, seats) = (routes(program), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    loop {
        let seat = seats.clone().acquire_owned().await.expect("the semaphore is never closed");
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let exchange = http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes.clone()));
        tokio::spawn(async move {
            let _ = timeout(CONNECTION_LIFETIME, exchange).await;
            drop(seat);
        });
    }
}

async fn readiness(State(program): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    match program.readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

async fn metrics(State(scraper): State<Arc<Scraper>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPEN_METRICS)], scraper.text().await)
}
