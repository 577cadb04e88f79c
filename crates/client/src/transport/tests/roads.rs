//! Calls on a road whose packets are dropped.

use std::io;

use futures::stream::{self, StreamExt};
use hyper_util::rt::TokioIo;
use tokio::io::DuplexStream;
use tokio::time::timeout;
use tonic::body::Body;
use tonic::codegen::http::Request;
use tonic::transport::Endpoint;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_call_waits_while_its_worker_pulses_and_fails_when_that_falls_silent() {
    let black_hole = tower::service_fn(|_| pending::<io::Result<TokioIo<DuplexStream>>>());
    let channel =
        Endpoint::from_static("http://worker.invalid").connect_with_connector_lazy(black_hole);
    let (transport, road, began) = (transport(0), worker::Road::new(channel), Instant::now());
    let pulse = async |_| {
        sleep(Duration::from_secs(1)).await;
        Ok(())
    };
    let pulses = Box::pin(stream::iter(0..30).then(pulse).chain(stream::pending()));
    let call = async {
        let call = Arc::clone(&road).call(Request::new(Body::empty()));
        let answer = timeout(PATIENCE, call).await.expect("the call has outlived its road");
        (
            tonic::Status::from_header_map(answer.headers()).unwrap().code(),
            began.elapsed().as_secs(),
        )
    };
    let attend = transport.keep_open((0, Duty::Assigned), Arc::clone(&road), pulses);
    assert_eq!(tokio::join!(call, attend).0, (tonic::Code::Unavailable, 35));
}
