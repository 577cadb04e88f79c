//! Only a member can speak on the peer port, and only under its own name.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::Client;
use coppice_protocol::Key;
use coppice_protocol::tls::{self, Certificate, SERVER_NAME, Verifier};
use coppice_testbed::{Cluster, PATIENCE, eventually};
use futures::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::client::conn::http2;
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ClientConfig;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

fn showing(certificate: Option<&Certificate>) -> ClientConfig {
    tls::client(Verifier::new(|_| true), certificate)
}

async fn connect(cluster: &Cluster, config: ClientConfig) -> io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(&cluster.genesis().coordinators[0].peer).await?;
    let connector = TlsConnector::from(Arc::new(config));
    connector.connect(SERVER_NAME.try_into().unwrap(), socket).await
}

/// Succeeds if node 0 begins to speak HTTP/2.
async fn knock(cluster: &Cluster, config: ClientConfig) -> io::Result<u8> {
    connect(cluster, config).await?.read_u8().await
}

#[tokio::test]
async fn the_peer_port_opens_only_to_the_holder_of_a_member_s_key() {
    let cluster = Cluster::start(3).await;
    let (member, stranger) = (Certificate::new(cluster.key(1)), Certificate::new(&Key::random()));
    knock(&cluster, showing(Some(&member))).await.unwrap();

    knock(&cluster, showing(None)).await.unwrap_err();
    knock(&cluster, showing(Some(&stranger))).await.unwrap_err();

    let copied = CertifiedKey::new(member.key().cert.clone(), stranger.key().key.clone());
    let mut thief = showing(None);
    thief.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(copied));
    knock(&cluster, thief).await.unwrap_err();
}

/// Such a node lets a stranger finish the handshake, which may bring an introduction.
#[tokio::test]
async fn a_node_that_is_out_of_service_takes_no_call_from_a_stranger_either() {
    let mut cluster = Cluster::start(3).await;
    (1..3).for_each(|node| cluster.kill(node));
    eventually("it to be alone", async || cluster.status(0).await.filter(|it| !it.ready)).await;
    knock(&cluster, showing(Some(&Certificate::new(cluster.key(1))))).await.unwrap();
    knock(&cluster, showing(Some(&Certificate::new(&Key::random())))).await.unwrap_err();
}

#[tokio::test]
async fn a_member_does_not_pass_for_another_by_sitting_at_its_place() {
    let mut cluster = Cluster::start(3).await;
    let members = cluster.genesis().coordinators.clone();
    cluster.kill(0);
    cluster.config(0).peers.insert(members[1].address, members[2].peer.clone());
    cluster.config(0).watermark = false;
    cluster.kill(1);
    cluster.restart(0);

    // Taking node 2's answers for node 1's, node 0 would have heard from all, and open its gate.
    let client = Client::builder(cluster.urls()).trusting_one();
    let client = client.patience(Duration::from_secs(3)).build().unwrap();
    client.market().await.unwrap_err();
}

/// It may still connect, to ask where it stands. But its key may be the very reason why it went.
#[tokio::test]
async fn a_member_that_was_removed_is_refused_a_long_message_before_it_is_read() {
    let mut cluster = Cluster::start(4).await;
    cluster.change_to(&[0, 1, 3]).await;
    let stream = connect(&cluster, showing(Some(&Certificate::new(cluster.key(2))))).await.unwrap();
    let handshake = http2::handshake(TokioExecutor::new(), TokioIo::new(stream));
    let (mut calls, connection) = handshake.await.unwrap();
    tokio::spawn(connection);

    // Node 0 may be the last to learn that consensus has dropped it.
    let answer = eventually("a refusal", async || {
        let never_sent = StreamBody::new(stream::pending::<io::Result<Frame<Bytes>>>());
        let call = Request::post("https://peer/").header("content-length", 200 << 20);
        timeout(PATIENCE / 30, calls.send_request(call.body(never_sent).unwrap())).await.ok()
    });
    assert_eq!(answer.await.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
}
