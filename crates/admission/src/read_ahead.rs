//! A read buffer that exists only while bytes are pouring in.
//!
//! TLS asks for 4 kB at a time, which would be sixty system calls for one proof. A fixed buffer would
//! take gigabytes over a port's idle connections.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_read_buf;

const BUFFER_BYTES: usize = 128 << 10;

/// A socket that reads ahead after a read has filled its caller's buffer, until no bytes wait.
pub struct ReadAhead<Socket> {
    /// The socket.
    pub socket: Socket,
    buffer: BytesMut,
    is_pouring: bool,
}

impl<Socket> ReadAhead<Socket> {
    /// Takes no memory yet.
    pub fn new(socket: Socket) -> Self {
        ReadAhead { socket, buffer: BytesMut::new(), is_pouring: false }
    }
}

impl<Socket: AsyncRead + Unpin> AsyncRead for ReadAhead<Socket> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let ReadAhead { socket, buffer, is_pouring } = self.get_mut();
        if !*is_pouring {
            ready!(Pin::new(socket).poll_read(context, out))?;
            *is_pouring = out.remaining() == 0;
            return Poll::Ready(Ok(()));
        }
        if buffer.is_empty() {
            buffer.reserve(BUFFER_BYTES);
            if poll_read_buf(Pin::new(socket), context, buffer)?.is_pending() {
                (*buffer, *is_pouring) = (BytesMut::new(), false);
                return Poll::Pending;
            }
        }
        let count = buffer.len().min(out.remaining());
        out.put_slice(&buffer[..count]);
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl<Socket: AsyncWrite + Unpin> AsyncWrite for ReadAhead<Socket> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn every_byte_comes_in_order_and_an_idle_socket_keeps_no_buffer() {
        let ((mut near, far), sent) = (duplex(1 << 20), (0..100_000u32).flat_map(u32::to_le_bytes));
        let (mut far, sent) = (ReadAhead::new(far), Vec::from_iter(sent));
        near.write_all(&sent).await.unwrap();
        for expected in sent.chunks(4_000) {
            let mut piece = [0; 4_000];
            far.read_exact(&mut piece).await.unwrap();
            assert_eq!(piece, expected);
        }
        assert!(far.read_u8().now_or_never().is_none());
        assert_eq!(far.buffer.capacity(), 0);
    }
}
