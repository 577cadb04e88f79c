//! What a node's client sends to an S3 server, and what it makes of the answers.

use std::collections::BTreeMap;
use std::{fs, sync::Arc};

use coppice_coordinator::HistoryStoreConfig;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

/// Like a bucket with Object Lock, it refuses a write that has no checksum.
struct Server {
    /// By their paths in a URL.
    objects: Mutex<BTreeMap<String, String>>,
    /// The body of each 404.
    not_found: &'static str,
    /// It refuses every path that has this in it.
    forbidden: Mutex<Option<&'static str>>,
}

impl Server {
    async fn start(not_found: &'static str, url: &str) -> Bench {
        let (objects, forbidden) = Default::default();
        let server = Arc::new(Server { objects, not_found, forbidden });
        let (listener, own) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), server.clone());
        let folder = tempfile::tempdir().unwrap();
        let credentials = folder.path().join("credentials.toml");
        fs::write(&credentials, "access_key_id = \"me\"\nsecret_access_key = \"hush\"").unwrap();
        let config = HistoryStoreConfig {
            url: url.into(),
            local_bytes: 0,
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            region: None,
            credentials: Some(credentials),
        };
        let task = tokio::spawn(async move {
            loop {
                own.answer(BufReader::new(listener.accept().await.unwrap().0)).await;
            }
        });
        Bench { server, client: config.client().unwrap(), _task: AbortOnDropHandle::new(task) }
    }

    async fn answer(&self, mut socket: BufReader<TcpStream>) {
        let mut head = String::new();
        while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
        let header = |name| head.lines().find_map(|line| line.strip_prefix(name));
        let mut body = vec![0; header("content-length: ").map_or(0, |it| it.parse().unwrap())];
        socket.read_exact(&mut body).await.unwrap();
        let [method, path, ..] = Vec::from_iter(head.split(' '))[..] else { panic!("{head}") };
        let stored = self.objects.lock().get(path).cloned();
        let (status, body) = match (method, stored) {
            _ if self.forbidden.lock().is_some_and(|it| path.contains(it)) => (403, String::new()),
            ("PUT", _) if header("x-amz-checksum-sha256: ").is_none() => (400, String::new()),
            ("PUT", _) => {
                self.objects.lock().insert(path.into(), String::from_utf8(body).unwrap());
                (200, String::new())
            }
            (_, Some(object)) => (200, object),
            (_, None) => (404, self.not_found.into()),
        };
        let answer = format!(
            "HTTP/1.1 {status} X\r\nconnection: close\r\netag: \"1\"\r\ncontent-length: {}\r\n\
             last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n{}",
            body.len(),
            if method == "HEAD" { "" } else { &body }
        );
        socket.write_all(answer.as_bytes()).await.unwrap();
    }
}

struct Bench {
    server: Arc<Server>,
    client: Arc<dyn ObjectStore>,
    _task: AbortOnDropHandle<()>,
}

impl Bench {
    async fn read(&self, name: &str) -> object_store::Result<bytes::Bytes> {
        self.client.get(&name.into()).await?.bytes().await
    }
}

#[tokio::test]
async fn only_no_such_key_is_a_missing_object() {
    let no_bucket = "<Error><Code>NoSuchBucket</Code></Error>";
    for body in [NO_SUCH_KEY, no_bucket, "<h1>404 Not Found</h1>", ""] {
        let bench = Server::start(body, "s3://bucket/prefix").await;
        let head = bench.client.head(&"catalog".into()).await.unwrap_err();
        for error in [bench.read("catalog").await.unwrap_err(), head] {
            assert_eq!(matches!(error, Error::NotFound { .. }), body == NO_SUCH_KEY, "{error}");
        }
    }
}

#[tokio::test]
async fn a_write_has_a_checksum_and_goes_under_the_prefix_as_it_is_written() {
    let bench = Server::start(NO_SUCH_KEY, "s3://bucket/~team/é").await;
    bench.client.put(&"catalog".into(), "new".into()).await.unwrap();
    assert_eq!(
        Vec::from_iter(bench.server.objects.lock().keys()),
        ["/bucket/~team/%C3%A9/catalog"]
    );
}

#[tokio::test]
async fn what_an_earlier_release_stored_under_an_encoded_prefix_is_still_read() {
    let bench = Server::start(NO_SUCH_KEY, "s3://bucket/~team").await;
    let earlier = ["volume", "catalog"].map(|it| (format!("/bucket/%257Eteam/{it}"), "old".into()));
    bench.server.objects.lock().extend(earlier);
    assert_eq!(bench.read("catalog").await.unwrap(), "old");
    bench.client.put(&"catalog".into(), "new".into()).await.unwrap();
    assert_eq!(bench.read("catalog").await.unwrap(), "new");
    assert_eq!(bench.client.head(&"volume".into()).await.unwrap().size, 3);

    *bench.server.forbidden.lock() = Some("~team");
    assert_eq!(bench.read("volume").await.unwrap(), "old");
    assert!(matches!(bench.read("other").await, Err(Error::PermissionDenied { .. })));
    *bench.server.forbidden.lock() = Some("%257Eteam");
    assert!(matches!(bench.read("other").await, Err(Error::NotFound { .. })));
}
