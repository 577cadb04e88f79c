//! A connection, over which the real SDK speaks real gRPC, or a real worker speaks its link.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Connection, Dial};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Kind, Link, Network, Place, Visitor};

/// Dials a coordinator or a worker from one site.
pub(crate) struct Dialer {
    pub(crate) network: Network,
    pub(crate) place: Place,
}

#[async_trait]
impl Dial for Dialer {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let link = (self.place, Place::at(address)?);
        Ok(Box::new(match link.1 {
            Place::Worker(..) => self.network.visit(link, Visitor::Prover),
            _ => self.network.connect(link, move |network, accepted| {
                network.listener(link.1).map(|listener| listener.connections.send(accepted));
            }),
        }))
    }
}

impl Place {
    /// Resolves `node-N:PORT` or `worker-N-SEAT:PORT`.
    pub(super) fn at(address: &str) -> io::Result<Place> {
        let numbers = address.split(['-', ':']).filter_map(|number| number.parse().ok());
        match Vec::from_iter(numbers)[..] {
            [node, _] => Ok(Place::Node(node)),
            [node, seat, _] => Ok(Place::Worker(node, seat)),
            _ => Err(io::ErrorKind::HostUnreachable.into()),
        }
    }
}

impl Network {
    /// Opens a connection. If `accept` drops the far end, the connection is closed.
    pub(super) fn connect(
        &self,
        link: Link,
        accept: impl FnOnce(&Network, Stream) + Send + 'static,
    ) -> Stream {
        let (near, far) = (Arc::<Mutex<Inbox>>::default(), Arc::<Mutex<Inbox>>::default());
        let stream = Stream::new(self, link, near.clone(), far.clone());
        self.send(link, Kind::Segment, move |network| {
            accept(network, Stream::new(network, (link.1, link.0), far, near));
        });
        stream
    }
}

/// What has arrived at one end of a connection. An empty segment ends it.
#[derive(Default)]
struct Inbox {
    segments: BTreeMap<u64, Bytes>,
    next: u64,
    reader: Option<Waker>,
    /// This end has gone, and answers whatever comes with a reset.
    is_closed: bool,
    is_reset: bool,
}

impl Inbox {
    fn change(&mut self, change: impl FnOnce(&mut Self)) {
        change(self);
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

/// One end of a connection.
pub(crate) struct Stream {
    network: Network,
    link: Link,
    near: Arc<Mutex<Inbox>>,
    far: Arc<Mutex<Inbox>>,
    sent: u64,
}

impl Stream {
    fn new(network: &Network, link: Link, near: Arc<Mutex<Inbox>>, far: Arc<Mutex<Inbox>>) -> Self {
        Self { network: network.clone(), link, near, far, sent: 0 }
    }

    fn send(&mut self, segment: Bytes) {
        let (near, far, number) = (self.near.clone(), self.far.clone(), self.sent);
        let back = (self.link.1, self.link.0);
        self.sent += 1;
        self.network.send_bytes(self.link, Kind::Segment, segment.len(), move |network| {
            let mut far = far.lock();
            if far.is_closed {
                let reset = move |_: &Network| near.lock().change(|inbox| inbox.is_reset = true);
                network.send(back, Kind::Segment, reset);
            } else {
                far.change(|inbox| drop(inbox.segments.insert(number, segment)));
            }
        });
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let inbox = &mut *self.near.lock();
        if inbox.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let Some(segment) = inbox.segments.get_mut(&inbox.next) else {
            inbox.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        let read = segment.split_to(segment.len().min(buffer.remaining()));
        buffer.put_slice(&read);
        if segment.is_empty() && !read.is_empty() {
            inbox.segments.remove(&inbox.next);
            inbox.next += 1;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.send(Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.send(Bytes::new());
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        *self.near.lock() = Inbox { is_closed: true, ..Inbox::default() };
        self.send(Bytes::new());
    }
}
