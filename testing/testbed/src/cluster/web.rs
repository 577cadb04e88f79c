//! A node's public port as curl sees it: HTTP/1.1, in cleartext.

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

use super::Cluster;

impl Cluster {
    /// A running node's whole answer to a request for `path`.
    pub async fn get(&self, node: usize, path: &str) -> Response<Bytes> {
        let (head, body) = self.begin_get(node, path, &[]).await.into_parts();
        Response::from_parts(head, body.collect().await.expect("the node answers").to_bytes())
    }

    /// The start of its answer to a request with `headers`, for an answer that may never end.
    pub async fn begin_get(
        &self,
        node: usize,
        path: &str,
        headers: &[(&str, &str)],
    ) -> Response<Incoming> {
        let address = self.seats[node].config.listen;
        let socket = TcpStream::connect(address).await.expect("the node listens");
        let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await.expect("HTTP");
        tokio::spawn(connection);
        let request = Request::get(path).header("host", address.to_string());
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let request = request.body(Empty::<Bytes>::new()).expect("a valid path and headers");
        sender.send_request(request).await.expect("the node answers")
    }
}
