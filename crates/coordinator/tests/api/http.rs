//! The reads and streams as curl meets them.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result};
use coppice_client::{BatchOptions, Operator};
use coppice_market::Registration;
use coppice_proof::{Digest, Sequence, Transactions, Tree};
use coppice_protocol::tls::{self, SERVER_NAME, Verifier};
use coppice_testbed::{Cluster, FUNDS, eventually};
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::{Bytes, Incoming};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;

use crate::scene::{NODES, START, Scene, kestrel, transactions};

const LAST_REQUEST: &[u8] = b"GET /v1/node HTTP/1.1\r\nhost: oak\r\nconnection: close\r\n\r\n";

/// Asks again for as long as the node is unavailable, which a busy machine can make any node.
async fn get_patiently(cluster: &Cluster, node: usize, path: &str) -> Response<Bytes> {
    let probe = async || {
        let answer = cluster.get(node, path).await;
        if answer.status() != 503 {
            return Some(answer);
        }
        assert_unavailable(&parse(&answer).1);
        None
    };
    eventually(&format!("an answer to {path}"), probe).await
}

async fn read(cluster: &Cluster, path: &str) -> (u16, Value) {
    parse(&get_patiently(cluster, 0, path).await)
}

fn parse(answer: &Response<Bytes>) -> (u16, Value) {
    assert_eq!(answer.headers()["content-type"], "application/json", "{answer:?}");
    (answer.status().as_u16(), serde_json::from_slice(answer.body()).expect("JSON"))
}

/// Only slowness is excused. A node whose history cannot be read is `unavailable` too.
#[track_caller]
fn assert_unavailable(answer: &Value) {
    const SLOWNESS: [&str; 4] =
        ["behind the others", "not in touch with a majority", "reach a leader", "answer in time"];
    let error = &answer["error"];
    let message = error["message"].as_str().unwrap_or_default();
    assert!(SLOWNESS.iter().any(|excuse| message.contains(excuse)), "{error}");
    assert_eq!((&error["code"], &error["retryable"]), (&json!("unavailable"), &json!(true)));
}

/// A stream of server-sent events, and what has come of the next.
struct Events(Incoming, Vec<u8>);

impl Events {
    async fn open(cluster: &Cluster, node: usize, path: &str, last: Option<u64>) -> Events {
        let last = last.map(|id| id.to_string()).unwrap_or_default();
        let headers = [("accept", "text/event-stream"), ("last-event-id", &last)];
        let answer = cluster.begin_get(node, path, &headers).await;
        assert_eq!(answer.status(), 200);
        assert_eq!(answer.headers()["content-type"], "text/event-stream");
        Events(answer.into_body(), Vec::new())
    }

    /// The first line and the data of the next event that is not a pulse.
    async fn next(&mut self) -> Result<(String, Value)> {
        loop {
            while let Some(end) = memchr::memmem::find(&self.1, b"\n\n") {
                let event = String::from_utf8(self.1.drain(..end + 2).collect())?;
                if let Some((first, data)) = event.split_once("\ndata: ") {
                    return Ok((first.into(), serde_json::from_str(data)?));
                }
            }
            let frame = self.0.frame().await.context("the stream has ended")??;
            self.1.extend(frame.into_data().unwrap_or_default());
        }
    }
}

/// A stream from one node, read as a browser would. A node that lags the others may end it with a
/// `failure` at any time, and the reader then comes back with the last id that it saw.
struct EventSource {
    node: usize,
    path: String,
    events: Events,
}

impl EventSource {
    async fn open(cluster: &Cluster, node: usize, path: &str, last: Option<u64>) -> EventSource {
        let events = Events::open(cluster, node, path, last).await;
        EventSource { node, path: path.into(), events }
    }

    /// Notes each event's cursor, which is its `field`, until `end` have been `seen`.
    async fn read_into(
        &mut self,
        cluster: &Cluster,
        seen: &mut Vec<u64>,
        field: &str,
        end: u64,
    ) -> Result<()> {
        while (seen.len() as u64) < end {
            let probe = async || self.next_or_reopen(cluster, seen.last().copied()).await;
            let (first, data) = eventually("an event that is not a failure", probe).await;
            let number = data[field].as_str().with_context(|| format!("no {field} in {data}"))?;
            assert_eq!(first, format!("id: {number}"));
            seen.push(number.parse()?);
        }
        Ok(())
    }

    async fn next_or_reopen(
        &mut self,
        cluster: &Cluster,
        last: Option<u64>,
    ) -> Option<(String, Value)> {
        let (first, data) = self.events.next().await.expect("only a failure ends the stream");
        if first != "event: failure" {
            return Some((first, data));
        }
        assert_unavailable(&data);
        assert!(self.events.next().await.is_err(), "nothing follows a failure");
        self.events = Events::open(cluster, self.node, &self.path, last).await;
        None
    }
}

#[tokio::test]
async fn a_batch_can_be_followed_to_its_proof_in_json() -> Result<()> {
    let (mut scene, data) = (Scene::start().await?, transactions("json"));
    scene.operator.submit(&data).await?;
    let (prover, offer) = (scene.prover.account(), scene.offer().await?);
    let stake = scene.cluster.genesis().rules.minimum_stake;
    let ok = async |scene: &Scene, path: &str| {
        let (status, answer) = read(&scene.cluster, path).await;
        assert_eq!(status, 200, "{path}: {answer}");
        answer
    };

    let account = json!({
        "next_nonce": "2",
        "balance": (FUNDS - stake).0.to_string(),
        "stake": stake.0.to_string(),
        "bonded": offer.bond.0.to_string(),
        "unbonding": "0",
        "withdrawable_at": "0",
        "hot_key": null,
        "other_hot_keys": [],
    });
    assert_eq!(ok(&scene, &format!("/v1/accounts/{prover}")).await, account);
    let view = ok(&scene, &format!("/v1/provers/{prover}")).await;
    assert_eq!((&view["standing"], &view["slots"]), (&json!("STANDING_BUSY"), &json!(1)));
    assert_eq!(view["assignments"][0]["task"]["prover"], format!("{prover:x}"));
    let page = ok(&scene, &format!("/v1/ledger?account={prover}&limit=1")).await;
    assert_eq!(page["entries"].as_array().map(Vec::len), Some(1));
    assert_eq!(page["entries"][0]["from"], json!({ "mint": {} }));
    let inputs = ok(&scene, "/v1/jobs/kestrel/0/0/1/inputs").await;
    assert_eq!(inputs, json!({ "leaf": "0x000000066a736f6e2032000000066a736f6e2033" }));
    assert_eq!(ok(&scene, "/v1/rollups?after=kestrel").await, json!({ "rollups": [] }));
    assert_eq!(ok(&scene, "/v1/rollups/%6bestrel").await["next_sequence"], "1");
    let quote = ok(&scene, "/v1/rollups/kestrel/quote?data_bytes=0&depth=0&leaf_work=3000").await;
    assert_eq!((&quote["least_cost"], &quote["fee"]), (&json!("3000"), &json!("4500")));
    assert_eq!(quote["refusal"]["code"], "empty_batch");
    assert_eq!(ok(&scene, "/v1/network").await["id"], scene.cluster.genesis().id().to_string());
    assert_eq!(ok(&scene, "/v1").await["/v1/market"], "GetMarket");
    for path in ["/v1/node", "/v1/market", "/v1/membership", "/v1/membership?local=true"] {
        ok(&scene, path).await;
    }

    scene.win_jobs(3).await?;
    let proof = scene.operator.verified_proof(Sequence(0), START, &data).await?;
    let batch = ok(&scene, "/v1/batches/kestrel/0").await;
    assert_eq!(batch["record"]["admission"]["end"], proof.end.to_string());
    let download = get_patiently(&scene.cluster, 1, "/v1/batches/kestrel/0/proof").await;
    assert_eq!(download.body(), &proof.bytes);
    let name = &download.headers()["content-disposition"];
    assert_eq!(name, r#"attachment; filename="kestrel-0.proof""#);
    Ok(())
}

#[tokio::test]
async fn an_answer_of_megabytes_comes_whole() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&Transactions::new([vec![0xab; 1 << 20]])?).await?;
    let (_, inputs) = read(&scene.cluster, "/v1/jobs/kestrel/0/0/1/inputs").await;
    assert!(inputs["leaf"] == format!("0x00100000{}", "ab".repeat(1 << 20)));
    Ok(())
}

#[tokio::test]
async fn an_error_has_its_stable_code_and_a_fitting_status() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("open")).await?;
    for (path, status, code) in [
        ("/v1/accounts/0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAe1", 400, "malformed"),
        ("/v1/ledger?account=0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAe1", 400, "malformed"),
        ("/v1/rollups/heron", 404, "unknown_rollup"),
        ("/v1/rollups/heron/events", 404, "unknown_rollup"),
        ("/v1/batches/kestrel/1", 404, "not_found"),
        ("/v1/slashes/kestrel/0/0/0/0", 404, "not_found"),
        ("/v1/batches/kestrel/0/proof", 409, "not_final"),
        ("/v1/batches/kestrel/first", 400, "malformed"),
        ("/v1/jobs/kestrel/0/300/0/inputs", 400, "malformed"),
        ("/v1/accounts/0x1234", 400, "malformed"),
        ("/v1/rollups/%ff", 400, "malformed"),
        ("/v1/ledger?form=7", 400, "malformed"),
        ("/v1/weather", 404, "not_found"),
    ] {
        let (actual, answer) = read(&scene.cluster, path).await;
        assert_eq!((actual, &answer["error"]["code"]), (status, &json!(code)), "{path}");
        assert_eq!(answer["error"]["retryable"], false);
    }
    Ok(())
}

#[tokio::test]
async fn events_resume_on_another_node_with_no_gap_and_no_repeat() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (mut cursors, mut serials) = (Vec::new(), Vec::new());
    for node in 0..NODES {
        let (path, last) = ("/v1/rollups/kestrel/events?cursor=0", cursors.last().copied());
        let mut events = EventSource::open(&scene.cluster, node, path, last).await;
        let path = format!("/v1/ledger/events?from={}", serials.len());
        let mut ledger = EventSource::open(&scene.cluster, node, &path, None).await;

        scene.operator.submit(&transactions(&format!("through {node}"))).await?;
        events.read_into(&scene.cluster, &mut cursors, "cursor", 2 * node as u64 + 1).await?;
        let written = scene.client.market().await?.supply.next_serial;
        ledger.read_into(&scene.cluster, &mut serials, "serial", written).await?;

        scene.cluster.kill(node);
        scene.win_jobs(3).await?;
        scene.cluster.restart(node);
        scene.cluster.ready().await;
    }
    assert_eq!(cursors, [0, 1, 2, 3, 4]);
    assert_eq!(serials, Vec::from_iter(0..serials.len() as u64));
    Ok(())
}

#[tokio::test]
async fn a_node_without_a_majority_says_so_in_a_way_that_brings_browsers_back() -> Result<()> {
    let Scene { mut cluster, .. } = Scene::start().await?;
    let path = "/v1/rollups/kestrel/events";
    let early = Events::open(&cluster, 0, path, None).await;
    (1..NODES).for_each(|node| cluster.kill(node));
    let is_out = async || (read(&cluster, "/v1/node").await.1["ready"] == false).then_some(());
    eventually("the node to give up", is_out).await;

    for mut events in [early, Events::open(&cluster, 0, path, None).await] {
        let (first, data) = events.next().await?;
        assert_eq!((&*first, &data["error"]["retryable"]), ("event: failure", &json!(true)));
        assert!(events.next().await.is_err());
    }
    for path in [path, "/v1/market"] {
        let (status, answer) = parse(&cluster.get(0, path).await);
        assert_eq!((status, &answer["error"]["code"]), (503, &json!("unavailable")));
    }
    Ok(())
}

async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: &[u8]) -> String {
    let mut answer = Vec::new();
    let _ = stream.write_all(request).await;
    let _ = stream.read_to_end(&mut answer).await;
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn the_port_speaks_http_1_in_tls_and_bounds_what_it_is_sent() -> Result<()> {
    let mut cluster = Cluster::start(1).await;
    let port = cluster.config(0).listen.port();
    let connect = || TcpStream::connect((Ipv4Addr::LOCALHOST, port));

    let mut config = tls::client(Verifier::new(|_| true), None);
    config.alpn_protocols = vec![b"http/1.1".into()];
    let connector = TlsConnector::from(Arc::new(config));
    let secure = connector.connect(SERVER_NAME.try_into()?, connect().await?).await?;
    assert!(exchange(secure, LAST_REQUEST).await.starts_with("HTTP/1.1 200"));

    let long_head = format!("GET /v1/node HTTP/1.1\r\ncookie: {}\r\n\r\n", "z".repeat(200_000));
    assert!(!exchange(connect().await?, long_head.as_bytes()).await.contains("200 OK"));
    let endless_body = b"POST /v1/node HTTP/1.1\r\ncontent-length: 9000000000\r\n\r\nzzz";
    assert!(exchange(connect().await?, endless_body).await.starts_with("HTTP/1.1 405"));
    let grpc = b"POST /coppice.v1.Coordinator/GetNetwork HTTP/1.1\r\nconnection: close\r\n\
                 content-type: application/grpc\r\ncontent-length: 5\r\n\r\n\0\0\0\0\0";
    assert!(exchange(connect().await?, grpc).await.starts_with("HTTP/1.1 40"));
    Ok(())
}

#[tokio::test]
async fn a_request_s_head_may_have_32_kib_and_not_a_byte_more() -> Result<()> {
    const START: &str = "GET /v1 HTTP/1.1\r\nconnection: close\r\ncookie:";
    const END: &str = "\r\n\r\n";
    let mut cluster = Cluster::start(1).await;
    let port = cluster.config(0).listen.port();
    for (bytes, is_taken) in [(32 << 10, true), ((32 << 10) + 1, false), (40_000, false)] {
        for filler in ["z", " "] {
            let head = [START, &filler.repeat(bytes - START.len() - END.len()), END].concat();
            let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
            let answer = exchange(stream, head.as_bytes()).await;
            assert_eq!(answer.starts_with("HTTP/1.1 200"), is_taken, "{bytes} bytes");
        }
    }
    Ok(())
}

/// A browser asks first, since `Last-Event-ID` is not among the headers that any page may send.
#[tokio::test]
async fn a_page_of_another_site_may_say_where_its_events_resume() -> Result<()> {
    let mut cluster = Cluster::start(1).await;
    let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, cluster.config(0).listen.port())).await?;
    let preflight = b"OPTIONS /v1/ledger/events HTTP/1.1\r\nconnection: close\r\n\
                      origin: https://elm.example\r\naccess-control-request-method: GET\r\n\
                      access-control-request-headers: last-event-id\r\n\r\n";
    let answer = exchange(stream, preflight).await;
    assert!(answer.starts_with("HTTP/1.1 204"), "{answer}");
    for header in ["access-control-allow-origin: *", "access-control-allow-headers: *"] {
        assert!(answer.contains(header), "{answer}");
    }
    Ok(())
}

/// The far end is loopback all the same, and nothing leaves the machine.
#[tokio::test]
async fn another_machine_may_read_in_cleartext_but_not_speak_grpc() -> Result<()> {
    let route = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    if route.connect((Ipv4Addr::new(192, 0, 2, 1), 9)).is_err() {
        assert!(std::env::var_os("CI").is_none(), "continuous integration has a network");
        return Ok(());
    }
    let (mut cluster, outside) = (Cluster::start(1).await, route.local_addr()?.ip());
    let node = cluster.config(0).listen;
    let from_outside = async || {
        let socket = TcpSocket::new_v4()?;
        socket.bind((outside, 0).into())?;
        socket.connect(node).await
    };
    assert!(exchange(from_outside().await?, LAST_REQUEST).await.starts_with("HTTP/1.1 200"));
    assert_eq!(exchange(from_outside().await?, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await, "");
    Ok(())
}

/// Prometheus drops a whole scrape for one line that it cannot parse.
#[tokio::test]
async fn a_rollup_s_name_cannot_break_the_metrics() -> Result<()> {
    let scene = Scene::start().await?;
    let registration = Registration { name: r#"a"} 1 \"#.parse()?, ..kestrel() };
    let mut operator = Operator::register(scene.owner.clone(), registration).await?;
    let batch = operator.submit(&transactions("first")).await?.batch;
    scene.cluster.client_of(0).batch(batch).await?;

    let metrics = String::from_utf8(scene.cluster.get(0, "/metrics").await.into_body().into())?;
    let line = metrics.lines().find(|line| line.starts_with("coppice_backlog{"));
    assert_eq!(line, Some(r#"coppice_backlog{rollup="a\"} 1 \\"} 1.0"#));
    Ok(())
}

#[tokio::test]
async fn json_names_its_era_and_is_refused_to_a_reader_of_another() {
    let cluster = Cluster::start(1).await;
    let digest = cluster.client().membership().await.unwrap().present().digest().to_string();
    let (era, other) = (format!("{}/{digest}", cluster.genesis().id()), Digest::ZERO.to_string());
    for path in ["/v1/market", "/v1/ledger/events", "/v1/batches/kestrel/0/proof"] {
        let is_served = async || {
            let answer = cluster.begin_get(0, path, &[("coppice-era", &digest)]).await;
            (answer.status() != 503).then_some(answer)
        };
        let served = eventually("an answer", is_served).await;
        let refused = cluster.begin_get(0, path, &[("coppice-era", &other)]).await;
        assert_eq!(refused.status(), 503);
        for answer in [served, refused] {
            assert_eq!(answer.headers()["coppice-era"], era);
            assert_eq!(answer.headers()["access-control-expose-headers"], "coppice-era");
        }
    }
}

#[tokio::test]
async fn the_metrics_show_a_batch_that_no_prover_in_service_would_take() -> Result<()> {
    let mut scene = Scene::start().await?;
    let registration = Registration { name: "uneven".parse()?, ..kestrel() };
    let mut operator = Operator::register(scene.owner.clone(), registration).await?;
    let options = BatchOptions { tree: Tree::new(3), ..BatchOptions::default() };
    operator.submit_with(options, &transactions("first")).await?;
    scene.operator.submit(&transactions("first")).await?;

    let lines =
        [r#"provers{rollup="uneven"} 1"#, r#"provers{rollup="kestrel"} 0"#, "coppice_provers 1"];
    let has_all = async || {
        let metrics = scene.cluster.get(0, "/metrics").await.into_body();
        lines.iter().all(|line| String::from_utf8_lossy(&metrics).contains(line)).then_some(())
    };
    eventually("the gauges", has_all).await;
    Ok(())
}
