//! The one thing that a stranger may say on the peer port: see [`Network::introduce`].
//!
//! It is a connection with a server name of its own, which carries a length and a message, and no
//! answer. HTTP/2 would give a stranger far more memory to fill.
//!
//! [`Network::introduce`]: crate::machine::Network::introduce

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use coppice_admission::{CALL, Visitor};

pub(super) const NAME: &str = "introduction.coordinator.coppice.invalid";
/// The anchor of five members after 300 changes.
const MAX_BYTES: u32 = 1 << 20;
/// For checking the signatures of one era, which is as far as a forgery gets.
const CHECKING_COST: u64 = 16 * CALL;
const READING_PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn write(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    message: &[u8],
) -> io::Result<()> {
    stream.write_u32(message.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(message).await?;
    stream.flush().await?;
    // To hang up first could reset the connection, and lose what has not been read.
    stream.read(&mut [0]).await.map(drop)
}

pub(super) async fn read(
    mut stream: impl AsyncRead + Unpin,
    visitor: &Arc<Visitor>,
) -> Option<Bytes> {
    let length = stream.read_u32().await.ok().filter(|length| *length <= MAX_BYTES)?;
    visitor.charge(CHECKING_COST + u64::from(length)).await;
    let _memory = visitor.hold(length.into());
    let mut message = vec![0; length as usize];
    timeout(READING_PATIENCE, stream.read_exact(&mut message)).await.ok()?.ok()?;
    Some(message.into())
}
