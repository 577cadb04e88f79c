//! A socket that is not read while its connection is in debt.
//!
//! It lies under TLS and HTTP/2, so it also slows the junk that never becomes a call: pings,
//! settings, resets and empty records. TCP passes the delay on to the sender.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_read_buf;

use crate::{Class, Debt, Visitor};

/// Waking up for a few bytes costs more than the bytes.
const LEAST_READ_COST: u64 = 1 << 10;

/// TLS asks for 4 kB at a time, which would be sixty system calls for one proof. So once a regular
/// has filled such a request, this much is read ahead. The buffer is freed whenever it is empty.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// A socket whose reads are charged to its connection.
pub struct Metered<Socket> {
    socket: Socket,
    visitor: Arc<Visitor>,
    debt: Option<Debt>,
    ahead: BytesMut,
    /// The last read took all that it had room for, so more is likely to be waiting.
    is_streaming: bool,
}

impl<Socket: Unpin> Metered<Socket> {
    /// Charges all that is read from `socket` to `visitor`.
    pub fn new(socket: Socket, visitor: Arc<Visitor>) -> Self {
        Metered { socket, visitor, debt: None, ahead: BytesMut::new(), is_streaming: false }
    }

    fn socket(self: Pin<&mut Self>) -> Pin<&mut Socket> {
        Pin::new(&mut self.get_mut().socket)
    }
}

impl<Socket: AsyncRead + Unpin> AsyncRead for Metered<Socket> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Metered { socket, visitor, debt, ahead, is_streaming } = self.get_mut();
        if ahead.is_empty() {
            if let Some(owed) = debt {
                ready!(Pin::new(owed).poll(context));
                *debt = None;
            }
            let (bytes, room) = if *is_streaming && visitor.class() == Class::Regular {
                let mut read = BytesMut::with_capacity(READ_AHEAD_BYTES);
                ready!(poll_read_buf(Pin::new(socket), context, &mut read))?;
                *ahead = read;
                (ahead.len(), buffer.remaining())
            } else {
                let room = buffer.remaining();
                ready!(Pin::new(socket).poll_read(context, buffer))?;
                (room - buffer.remaining(), room)
            };
            *is_streaming = bytes >= room;
            visitor.hear(bytes as u64);
            *debt = Some(visitor.charge((bytes as u64).max(LEAST_READ_COST)));
        }
        let count = ahead.len().min(buffer.remaining());
        buffer.put_slice(&ahead[..count]);
        ahead.advance(count);
        if ahead.is_empty() {
            *ahead = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl<Socket: AsyncWrite + Unpin> AsyncWrite for Metered<Socket> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket().poll_shutdown(context)
    }
}
