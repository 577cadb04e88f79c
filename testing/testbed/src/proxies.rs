//! A proxy before each coordinator, at which a test can lose, hold back or falsify any call.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc};

use async_trait::async_trait;
use bytes::{BufMut, Bytes, BytesMut};
use coppice_client::{Connection, Dial, Tcp};
use coppice_protocol::{ApiError, PULSE, Wire};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use parking_lot::Mutex;
use prost::Message;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::{Channel, Endpoint, Server, server::TcpIncoming};
use tonic::{Status, body::Body};
use tower::{ServiceExt, service_fn};

use crate::{Builder, Cluster};

/// What comes before each message of gRPC: a flag, and the length in four bytes.
const PREFIX_BYTES: usize = 5;

/// The answer to a [`Call`].
pub type Reply = http::Response<Body>;
type Script = Arc<dyn Fn(Call) -> BoxFuture<'static, Reply> + Send + Sync>;

/// A call that has reached a proxy.
#[derive(Clone)]
pub struct Call {
    /// The coordinator that it is for.
    pub node: usize,
    head: http::request::Parts,
    body: Bytes,
    coordinator: Channel,
}

impl Call {
    /// The method's name, such as `Send`.
    pub fn method(&self) -> &str {
        self.head.uri.path().rsplit('/').next().unwrap_or_default()
    }

    /// Its first message, which travels as a `W`.
    pub fn read<W: Message + Default, T: Wire<W>>(&self) -> T {
        let (prefix, rest) = self.body.split_at(PREFIX_BYTES);
        let length = u32::from_be_bytes(prefix[1..].try_into().expect("four bytes"));
        let message = W::decode(&rest[..length as usize]).expect("the method takes this message");
        T::from_wire(message).expect("the client is sound")
    }

    /// Lets the coordinator have it.
    pub async fn forward(self) -> Reply {
        pass_on(self.coordinator, self.head, Body::new(Full::new(self.body))).await
    }

    /// The same, and changes each piece of the answer with `alter`, which must keep its length.
    pub async fn forward_altering(self, alter: fn(Bytes) -> Bytes) -> Reply {
        let alter = move |body: Body| Body::new(body.map_frame(move |it| it.map_data(alter)));
        self.forward().await.map(alter)
    }

    /// Answers with one message, which travels as a `W`.
    pub fn answer<W: Message>(self, value: impl Wire<W>) -> Reply {
        self.answer_raw(&value.to_wire())
    }

    /// The same with a message that none of our types need stand for.
    pub fn answer_raw(self, message: &impl Message) -> Reply {
        let (message, mut frame) = (message.encode_to_vec(), BytesMut::zeroed(1));
        frame.put_u32(message.len() as u32);
        frame.put_slice(&message);
        let mut trailers = http::HeaderMap::new();
        Status::ok("").add_header(&mut trailers).expect("a plain status");
        let body = Full::new(frame.freeze()).with_trailers(async { Some(Ok(trailers)) });
        let head = http::Response::builder().header("content-type", "application/grpc");
        head.body(Body::new(body)).expect("a sound header")
    }

    /// Answers with a stream that stays alive, and whose messages are all empty.
    pub fn pulse_for_ever(self) -> Reply {
        let pulses = stream::repeat(()).then(async |()| {
            sleep(PULSE / 4).await;
            Ok::<_, Status>(Frame::data(Bytes::from_static(&[0; PREFIX_BYTES])))
        });
        let head = http::Response::builder().header("content-type", "application/grpc");
        head.body(Body::new(StreamBody::new(pulses))).expect("a sound header")
    }

    /// Answers with an error.
    pub fn fail(self, error: impl Into<ApiError>) -> Reply {
        Status::from(error.into()).into_http()
    }
}

async fn pass_on(coordinator: Channel, head: http::request::Parts, body: Body) -> Reply {
    let reply = coordinator.oneshot(http::Request::from_parts(head, body)).await;
    reply.unwrap_or_else(|_| Status::unavailable("the coordinator is down").into_http())
}

/// Dials the coordinator behind each proxy in its place.
struct Bypass(BTreeMap<String, String>);

#[async_trait]
impl Dial for Bypass {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        Tcp.dial(self.0.get(address).map_or(address, String::as_str)).await
    }
}

/// The proxies of a cluster. Its genesis file names them, so a client finds no way round.
/// Only the cluster's own clients have one, so that a test can learn the truth.
pub struct Proxies {
    urls: Vec<String>,
    script: Arc<Mutex<Script>>,
    _servers: Vec<AbortOnDropHandle<()>>,
}

impl Proxies {
    /// Starts a cluster behind proxies that pass everything on.
    pub async fn before(cluster: Builder) -> (Cluster, Proxies) {
        let (mut urls, mut ports) = (Vec::new(), Vec::new());
        let cluster = cluster.genesis(|genesis| {
            for member in &mut genesis.coordinators {
                let port = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).expect("a free port");
                member.rpc_url = format!("http://{}", port.local_addr().expect("it is bound"));
                urls.push(member.rpc_url.clone());
                ports.push(port.with_nodelay(Some(true)));
            }
        });
        let mut cluster = cluster.start().await;
        let address = |url: &String| url.trim_start_matches("http://").to_owned();
        let behind = cluster.cleartext_urls();
        let bypass = urls.iter().map(address).zip(behind.iter().map(address));
        cluster.dialer = Arc::new(Bypass(bypass.collect()));
        let script = Arc::new(Mutex::new(Arc::new(|call: Call| call.forward().boxed()) as Script));
        let places = ports.into_iter().zip(behind).enumerate();
        let servers = places.map(|(node, (port, url))| {
            AbortOnDropHandle::new(tokio::spawn(serve(node, port, url, Arc::clone(&script))))
        });
        let _servers = servers.collect();
        (cluster, Proxies { urls, script, _servers })
    }

    /// Where clients reach each node by way of its proxy.
    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// Has `script` deal with every call from now on, but for work streams.
    pub fn follow<F: Future<Output = Reply> + Send + 'static>(
        &self,
        script: impl Fn(Call) -> F + Send + Sync + 'static,
    ) {
        *self.script.lock() = Arc::new(move |call| script(call).boxed());
    }

    /// Passes everything on again.
    pub fn mend(&self) {
        self.follow(Call::forward);
    }
}

async fn serve(node: usize, port: TcpIncoming, url: String, script: Arc<Mutex<Script>>) {
    let coordinator = Endpoint::new(url).expect("a sound URL").connect_lazy();
    let proxy = service_fn(move |request: http::Request<Body>| {
        let (coordinator, script) = (coordinator.clone(), Arc::clone(&script.lock()));
        let (head, body) = request.into_parts();
        let reply = async move {
            if head.uri.path().ends_with("/Work") {
                return pass_on(coordinator, head, body).await;
            }
            match body.collect().await.map(|body| body.to_bytes()) {
                Ok(body) if !body.is_empty() => {
                    script(Call { node, head, body, coordinator }).await
                }
                _ => Status::cancelled("the client has gone").into_http(),
            }
        };
        reply.map(Ok::<_, Infallible>)
    });
    Server::builder().serve_with_incoming(proxy, port).await.expect("the proxy serves");
}
