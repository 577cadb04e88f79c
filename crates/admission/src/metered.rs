//! A socket that is not read while its connection is in debt.
//!
//! It lies under TLS and HTTP/2, so it also slows the junk that never becomes a call: pings,
//! settings, resets and empty records. TCP passes the delay on to the sender.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Counted, Debt, Visitor};

/// Waking up for a few bytes costs more than the bytes.
const LEAST_READ_COST: u64 = 1 << 10;

/// A socket whose traffic is charged to a [`Visitor`].
pub struct Metered<Socket> {
    socket: Counted<Socket>,
    visitor: Arc<Visitor>,
    debt: Option<Debt>,
    is_exempt: bool,
}

impl<Socket: Unpin> Metered<Socket> {
    /// Charges the traffic of `socket` to `visitor`.
    pub fn new(socket: Socket, visitor: Arc<Visitor>) -> Self {
        Metered { socket: Counted(socket), visitor, debt: None, is_exempt: false }
    }

    /// Charges nothing from now on, and gives the socket.
    pub fn exempt(&mut self) -> &mut Socket {
        (self.debt, self.is_exempt) = (None, true);
        &mut self.socket.0
    }

    fn sent(&self, count: usize) -> usize {
        self.visitor.note_sent(count as u64);
        count
    }

    fn socket(self: Pin<&mut Self>) -> Pin<&mut Counted<Socket>> {
        Pin::new(&mut self.get_mut().socket)
    }
}

impl<Socket: AsyncRead + Unpin> AsyncRead for Metered<Socket> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_exempt {
            return self.socket().poll_read(context, buffer);
        }
        if let Some(debt) = &mut self.debt {
            ready!(Pin::new(debt).poll(context));
            self.debt = None;
        }
        let before = buffer.filled().len();
        ready!(self.as_mut().socket().poll_read(context, buffer))?;
        let bytes = (buffer.filled().len() - before) as u64;
        self.visitor.hear(bytes);
        self.debt = Some(self.visitor.charge(bytes.max(LEAST_READ_COST)));
        Poll::Ready(Ok(()))
    }
}

impl<Socket: AsyncWrite + Unpin> AsyncWrite for Metered<Socket> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.as_mut().socket().poll_write(context, bytes).map_ok(|count| self.sent(count))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = self.as_mut().socket().poll_write_vectored(context, slices);
        written.map_ok(|count| self.sent(count))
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
