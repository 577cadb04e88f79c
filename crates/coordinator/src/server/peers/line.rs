//! A connection that ends when its other end falls silent, however slow it is.
//!
//! An HTTP/2 ping queues behind the data, so its time limit would end a thin line that is busy. Here
//! pings only make an idle line speak, and any byte is a sign of life. An end that keeps getting bytes,
//! and has nothing to say, sends receipts.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tokio_rustls::TlsStream;

use super::WINDOW_BYTES;

/// For HTTP/2, whose own limit on a ping cannot be turned off.
pub(super) const PING_TIMEOUT: Duration = Duration::from_hours(24);
/// An empty HTTP/2 frame of an unassigned type, which every release ignores: RFC 9113, section 5.5.
const RECEIPT: [u8; 9] = [0, 0, 0, 0xf0, 0, 0, 0, 0, 0];
/// Several fit into the shortest patience of any lane.
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(250);
/// An honest end sends no more than its window, and the heads of its frames.
const MOST_READ_AHEAD_BYTES: usize = WINDOW_BYTES as usize + (1 << 20);

pub(super) struct Line<Socket> {
    stream: TlsStream<Socket>,
    read_ahead: BytesMut,
    ping_interval: Duration,
    patience: Duration,
    heard_at: Instant,
    /// When this end saw that a ping was due. A pause of its own is thus not the other's silence.
    pinged_at: Option<Instant>,
    alarm: Pin<Box<Sleep>>,
    /// When the first bytes came that nothing has been written after.
    owed_since: Option<Instant>,
    /// HTTP/2 flushes only whole frames. So a receipt then splits none, and TLS has room for all of it.
    is_flushed: bool,
}

impl<Socket: AsyncBufRead + AsyncWrite + Unpin> Line<Socket> {
    /// HTTP/2 must ping after `ping_interval` of silence. Reads fail after `patience` more of it.
    pub(super) fn new(
        stream: TlsStream<Socket>,
        ping_interval: Duration,
        patience: Duration,
    ) -> Self {
        Line {
            stream,
            read_ahead: BytesMut::new(),
            ping_interval,
            patience,
            heard_at: Instant::now(),
            pinged_at: None,
            alarm: Box::pin(sleep(ping_interval)),
            owed_since: None,
            is_flushed: false,
        }
    }

    fn poll_stream(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        // This looks beneath TLS, which shows nothing until a whole record has come.
        if let Poll::Ready([_, ..]) = Pin::new(self.stream.get_mut().0).poll_fill_buf(context)? {
            self.hear(context)?;
        }
        let filled = buffer.filled().len();
        if Pin::new(&mut self.stream).poll_read(context, buffer)?.is_pending() {
            return self.poll_silence(context).map(Err);
        }
        // Bytes may have come since that look.
        Poll::Ready(if buffer.filled().len() > filled { self.hear(context) } else { Ok(()) })
    }

    /// HTTP/2 may read nothing while a `write` is stuck, so this listens in its place.
    fn unless_silent<T>(
        &mut self,
        context: &mut Context,
        write: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if write.is_ready() {
            return write;
        }
        let mut bytes = [0; 4 << 10];
        while self.read_ahead.len() < MOST_READ_AHEAD_BYTES {
            let mut buffer = ReadBuf::new(&mut bytes);
            ready!(self.poll_stream(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                break;
            }
            self.read_ahead.extend_from_slice(buffer.filled());
            // The reader is this same task, and the socket will not wake it for these bytes.
            context.waker().wake_by_ref();
        }
        self.poll_silence(context).map(Err)
    }

    fn hear(&mut self, context: &mut Context) -> io::Result<()> {
        let now = Instant::now();
        (self.heard_at, self.pinged_at) = (now, None);
        if now >= *self.owed_since.get_or_insert(now) + ARRIVAL_INTERVAL && self.is_flushed {
            self.owed_since = None;
            _ = Pin::new(&mut self.stream).poll_write(context, &RECEIPT)?;
            self.is_flushed = Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
        }
        Ok(())
    }

    fn poll_silence(&mut self, context: &mut Context) -> Poll<io::Error> {
        loop {
            ready!(self.alarm.as_mut().poll(context));
            let now = Instant::now();
            let mut next = self.heard_at + self.ping_interval;
            if next <= now {
                let end = *self.pinged_at.get_or_insert(now) + self.patience;
                if end <= now {
                    return io::Error::new(io::ErrorKind::TimedOut, "it has fallen silent").into();
                }
                next = end.min(now + self.ping_interval);
            }
            self.alarm.as_mut().reset(next);
        }
    }
}

impl<Socket: AsyncBufRead + AsyncWrite + Unpin> AsyncRead for Line<Socket> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.read_ahead.is_empty() {
            return self.poll_stream(context, buffer);
        }
        let count = self.read_ahead.len().min(buffer.remaining());
        buffer.put_slice(&self.read_ahead.split_to(count));
        if self.read_ahead.is_empty() {
            self.read_ahead = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl<Socket: AsyncBufRead + AsyncWrite + Unpin> AsyncWrite for Line<Socket> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        (self.owed_since, self.is_flushed) = (None, false);
        let write = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.unless_silent(context, write)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let flush = Pin::new(&mut self.stream).poll_flush(context);
        self.unless_silent(context, flush).map_ok(|()| self.is_flushed = true)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let shutdown = Pin::new(&mut self.stream).poll_shutdown(context);
        self.unless_silent(context, shutdown)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use coppice_protocol::Key;
    use coppice_protocol::tls::{self, Certificate, Verifier};
    use http_body_util::{BodyExt, Full};
    use hyper::body::Incoming;
    use hyper::server::conn::http2;
    use hyper::{Request, Response};
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use rustls::sign::SingleCertAndKey;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, duplex, split};
    use tokio_rustls::{TlsAcceptor, TlsConnector};
    use tonic::body::Body;
    use tonic::transport::Endpoint;
    use tower::ServiceExt;

    use super::super::FRAME_BYTES;
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Has `message` echoed over a line of 4 kB a second, which takes nothing after `cut_at`.
    async fn echo(message: Bytes, cut_at: Instant) -> Option<Bytes> {
        let ((near, one), (far, other)) = (duplex(64 << 10), duplex(64 << 10));
        let (one, other) = (split(one), split(other));
        for (mut from, mut to) in [(one.0, other.1), (other.0, one.1)] {
            tokio::spawn(async move {
                let mut packet = [0; 1_000];
                while let Ok(count @ 1..) = from.read(&mut packet).await {
                    sleep(SECOND * count as u32 / 4_000).await;
                    if Instant::now() >= cut_at {
                        return sleep(60 * SECOND).await;
                    }
                    _ = to.write_all(&packet[..count]).await;
                }
            });
        }
        let own = Certificate::new(&Key::from_seed(b"oak"));
        let key = Arc::new(SingleCertAndKey::from(own.key()));
        let acceptor = TlsAcceptor::from(Arc::new(tls::server(Verifier::for_anybody(), key)));
        let tls = TlsConnector::from(Arc::new(tls::client(Verifier::new(|_| true), Some(&own))));
        let near = tls.connect(tls::SERVER_NAME.try_into().unwrap(), BufReader::new(near));
        let (near, far) = tokio::try_join!(near, acceptor.accept(BufReader::new(far))).unwrap();
        let line = |stream| TokioIo::new(Line::new(stream, SECOND, 2 * SECOND));

        let repeat = hyper::service::service_fn(async |call: Request<Incoming>| {
            call.collect().await.map(|body| Response::new(Full::new(body.to_bytes())))
        });
        let mut server = http2::Builder::new(TokioExecutor::new());
        server.initial_stream_window_size(WINDOW_BYTES).max_frame_size(FRAME_BYTES);
        tokio::spawn(server.serve_connection(line(far.into()), repeat));
        let mut near = Some(line(near.into()));
        let connector = tower::service_fn(move |_| std::future::ready(near.take().ok_or("used")));
        let channel = Endpoint::from_static("http://peer")
            .http2_keep_alive_interval(SECOND)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(WINDOW_BYTES)
            .connect_with_connector_lazy(connector);
        let call = Request::post("/").body(Body::new(Full::new(message))).unwrap();
        Some(channel.clone().oneshot(call).await.ok()?.collect().await.ok()?.to_bytes())
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_lasts_for_minutes_on_a_thin_line_and_for_seconds_after_a_cut() {
        let message = Bytes::from_iter((0..600_000).map(|place| (place % 251) as u8));
        let echoed = echo(message.clone(), Instant::now() + 330 * SECOND).await;
        assert!(echoed.is_some_and(|it| it == message));
        for seconds in (10..290).step_by(20) {
            let cut_at = Instant::now() + seconds * SECOND;
            assert!(echo(message.clone(), cut_at).await.is_none());
            assert!((2 * SECOND..=3 * SECOND).contains(&cut_at.elapsed()));
        }
    }
}
