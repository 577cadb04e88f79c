//! The answer to `Warm`, on a coordinator's port or a worker's.

use bytes::Bytes;
use coppice_protocol::tcp::BALLAST_BYTES;
use coppice_protocol::{ApiError, proto};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use tonic::{Status, Streaming};

use crate::{Class, Visitor};

static ZEROS: [u8; 2 * BALLAST_BYTES] = [0; _];

/// One reply to each message of a regular. Nothing is kept, and the bytes are charged like any others.
pub fn echo_ballast(
    visitor: &Visitor,
    messages: Streaming<proto::Ballast>,
) -> Result<BoxStream<'static, Result<proto::Ballast, Status>>, ApiError> {
    if visitor.class() == Class::Stranger {
        return Err(ApiError::unavailable("only a connection that acts for stake is warmed"));
    }
    Ok(Box::pin(messages.map_ok(|message| {
        let padding = Bytes::from_static(&ZEROS[..ZEROS.len().min(message.reply_bytes as usize)]);
        proto::Ballast { padding, ..Default::default() }
    })))
}
