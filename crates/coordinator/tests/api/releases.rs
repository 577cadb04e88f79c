//! A client states its release, and is served only if that is near the server's.

use coppice_client::Client;
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{ApiError, proto};
use coppice_testbed::{Cluster, eventually};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tonic::transport::Endpoint;

#[tokio::test]
async fn the_sdk_states_its_release() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    tokio::spawn(async move { client.market().await });
    let (heard, mut agents) = mpsc::unbounded_channel();
    let note = service_fn(move |request: Request<_>| {
        let sent = heard.send(request.headers()["user-agent"].clone());
        async { sent.map(|()| Response::new(String::new())) }
    });
    let socket = TokioIo::new(listener.accept().await.unwrap().0);
    tokio::spawn(http2::Builder::new(TokioExecutor::new()).serve_connection(socket, note));
    let (agent, own) =
        (agents.recv().await.unwrap(), concat!("coppice/", env!("CARGO_PKG_VERSION")));
    assert!(agent.to_str().unwrap().split(' ').any(|product| product == own), "{agent:?}");
}

#[tokio::test]
async fn json_is_refused_to_a_release_that_is_too_old_or_too_new() {
    let cluster = Cluster::start(1).await;
    for (agent, is_served) in [
        ("curl/8", true),
        ("coppice/0.4.0", true),
        ("coppice/0.3.0", false),
        ("coppice/9.0.0", false),
    ] {
        let ask = async || {
            let answer = cluster.begin_get(0, "/v1/market", &[("user-agent", agent)]).await;
            (answer.status() != 503).then_some(answer)
        };
        let status = eventually("an answer", ask).await.status();
        assert_eq!(status, if is_served { 200 } else { 501 }, "{agent}");
    }
}

#[tokio::test]
async fn both_ports_tell_a_release_that_is_too_old_to_upgrade() {
    let mut cluster = Cluster::start(1).await;
    let worker = cluster.add_worker(0).await;
    cluster.listed(worker).await;
    let dial = |place| {
        let endpoint = Endpoint::from_shared(format!("http://{place}")).unwrap();
        endpoint.user_agent("coppice/0.2.1").unwrap().connect_lazy()
    };
    let job = proto::JobId::default;
    let mut own = CoordinatorClient::new(dial(cluster.config(0).listen));
    let mut workers = WorkerClient::new(dial(cluster.worker_config(worker).listen));
    for answer in [own.get_inputs(job()).await, workers.get_inputs(job()).await] {
        let refusal = ApiError::from(answer.unwrap_err());
        assert!(refusal.message.ends_with("upgrade the program that has 0.2.1"), "{refusal}");
    }
}
