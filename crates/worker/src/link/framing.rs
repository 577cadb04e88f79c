//! Messages over one byte stream, interleaved so that a long one does not hold up a short one.
//!
//! A message is a head and an attachment. It takes one of three *lanes*, by its length, and is cut
//! into pieces. Each lane is first in, first out. Between two pieces of long messages, all the short
//! messages that wait are sent, and those that wait together share a system call.
//!
//! ```text
//! first piece:  lane (1) | head's length (4) | attachment's length (4) | bytes
//! later piece:  lane (1) | bytes
//! ```

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use coppice_market::Rules;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// A piece takes about half a millisecond at 1 Gbit/s. With its prefix, it fits rustls's buffer.
const PIECE_BYTES: usize = 63 << 10;
/// The longest message of each lane: calls, proofs and lists of digests, and witnesses.
const LANES: [usize; 3] = [16 << 10, 4 << 20, Rules::MOST_PLACED_BYTES as usize + (64 << 10)];
/// The bytes that may wait in each lane. Senders of more wait their turn, and can still give up.
const QUEUED_BYTES: [usize; 3] = [16 << 20, 16 << 20, LANES[2]];
const WRITE_BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
pub(super) struct Lane(usize);

impl Lane {
    pub(super) const SHORT: Lane = Lane(0);
}

pub(super) struct Message {
    pub(super) head: Bytes,
    pub(super) attachment: Bytes,
}

impl Message {
    fn length(&self) -> usize {
        self.head.len() + self.attachment.len()
    }
}

struct Queued {
    message: Message,
    is_started: bool,
    _room: Option<OwnedSemaphorePermit>,
}

/// Queues messages for a [`Writer`].
pub(super) struct Sender {
    queues: [mpsc::UnboundedSender<Queued>; 3],
    room: [Arc<Semaphore>; 3],
}

pub(super) struct Writer([mpsc::UnboundedReceiver<Queued>; 3]);

pub(super) fn queues() -> (Sender, Writer) {
    let [(a, short), (b, medium), (c, long)] = [(); 3].map(|()| mpsc::unbounded_channel());
    let room = QUEUED_BYTES.map(|bytes| Arc::new(Semaphore::new(bytes)));
    (Sender { queues: [a, b, c], room }, Writer([short, medium, long]))
}

impl Sender {
    /// Waits for room, and says which lane the message took. It fails if it is too long for any, or
    /// the writer has gone.
    pub(super) async fn send(&self, message: Message) -> Option<Lane> {
        let lane = LANES.iter().position(|longest| message.length() <= *longest)?;
        let room = self.room[lane].clone().acquire_many_owned(message.length() as u32).await.ok();
        self.queues[lane].send(Queued { message, is_started: false, _room: room }).ok()?;
        Some(Lane(lane))
    }

    /// Queues a `message` of a few bytes behind whatever is in `lane`, without waiting.
    pub(super) fn send_now(&self, Lane(lane): Lane, message: Message) {
        // If the writer has gone, so has the link.
        let _ = self.queues[lane].send(Queued { message, is_started: false, _room: None });
    }
}

impl Writer {
    /// Writes until the stream fails, or the sender is dropped.
    pub(super) async fn run(self, stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut stream = BufWriter::with_capacity(WRITE_BUFFER_BYTES, stream);
        let (Writer(mut queues), mut started) = (self, [None, None, None]);
        loop {
            let mut is_idle = true;
            for (lane, (queue, started)) in queues.iter_mut().zip(&mut started).enumerate() {
                // Those that come meanwhile wait for the next round, so that no lane starves.
                let turns = if lane == Lane::SHORT.0 { queue.len() + 1 } else { 1 };
                for _ in 0..turns {
                    let Some(next) = started.take().or_else(|| queue.try_recv().ok()) else {
                        break;
                    };
                    *started = write_piece(&mut stream, lane, next).await?;
                    is_idle = false;
                }
            }
            if is_idle {
                stream.flush().await?;
                let [short, medium, long] = &mut queues;
                let (lane, next) = tokio::select! {
                    biased;
                    next = short.recv() => (0, next),
                    next = medium.recv() => (1, next),
                    next = long.recv() => (2, next),
                };
                let Some(next) = next else { return Ok(()) };
                started[lane] = Some(next);
            }
        }
    }
}

/// Writes a message's next piece, and gives back what is left of it.
async fn write_piece(
    stream: &mut (impl AsyncWrite + Unpin),
    lane: usize,
    mut queued: Queued,
) -> io::Result<Option<Queued>> {
    let Message { head, attachment } = &mut queued.message;
    let mut prefix = [lane as u8; 9];
    prefix[1..5].copy_from_slice(&(head.len() as u32).to_le_bytes());
    prefix[5..].copy_from_slice(&(attachment.len() as u32).to_le_bytes());
    // Written apart, the prefix would take a TLS record and a system call of its own.
    let prefix = &prefix[..if queued.is_started { 1 } else { 9 }];
    let piece = Buf::chain(head, attachment).take(PIECE_BYTES);
    stream.write_all_buf(&mut Buf::chain(prefix, piece)).await?;
    queued.is_started = true;
    Ok((queued.message.length() > 0).then_some(queued))
}

/// Puts the pieces that come from a stream together again.
pub(super) struct Reader<Stream> {
    stream: Stream,
    partial: [Option<Partial>; 3],
}

struct Partial {
    bytes: BytesMut,
    head_length: usize,
    length: usize,
}

impl<Stream: AsyncRead + Unpin> Reader<Stream> {
    /// The `stream` should be buffered, as TLS is.
    pub(super) fn new(stream: Stream) -> Self {
        Reader { stream, partial: Default::default() }
    }

    /// The next whole message. Each piece that comes sets `silence` to zero.
    pub(super) async fn next(&mut self, silence: &AtomicU32) -> io::Result<Message> {
        loop {
            let lane = usize::from(self.stream.read_u8().await?);
            let slot = self.partial.get_mut(lane).ok_or(io::ErrorKind::InvalidData)?;
            let mut partial = match slot.take() {
                Some(partial) => partial,
                None => {
                    let head_length = self.stream.read_u32_le().await? as usize;
                    let length = head_length + self.stream.read_u32_le().await? as usize;
                    if length > LANES[lane] {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                    Partial { bytes: BytesMut::with_capacity(length), head_length, length }
                }
            };
            let missing = partial.length - partial.bytes.len();
            let mut piece = (&mut partial.bytes).limit(missing.min(PIECE_BYTES));
            while piece.has_remaining_mut() {
                if self.stream.read_buf(&mut piece).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            silence.store(0, Ordering::Relaxed);
            if missing <= PIECE_BYTES {
                let mut attachment = partial.bytes.freeze();
                return Ok(Message { head: attachment.split_to(partial.head_length), attachment });
            }
            *slot = Some(partial);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn short_messages_overtake_long_ones_and_all_arrive_whole() {
        let ((sender, writer), (near, far)) = (queues(), tokio::io::duplex(1_000));
        let lengths = [5 << 20, PIECE_BYTES * 3 - 1, PIECE_BYTES, 0, 7];
        for (number, length) in (0..).zip(lengths) {
            let (head, attachment) = (vec![number].into(), vec![number; length].into());
            sender.send(Message { head, attachment }).await.unwrap();
        }
        tokio::spawn(writer.run(near));
        let (mut reader, silence) = (Reader::new(far), AtomicU32::new(0));
        for number in [3, 4, 1, 2, 0] {
            let Message { head, attachment } = reader.next(&silence).await.unwrap();
            assert_eq!(head[..], [number]);
            assert!(attachment == vec![number; lengths[usize::from(number)]]);
        }
    }

    #[tokio::test]
    async fn a_message_too_long_for_its_lane_ends_the_link() {
        for junk in [&[3][..], &[0, 0, 0, 1, 0, 0, 0, 0, 0], &[2, 9, 0, 0, 0, 255, 255, 255, 255]] {
            let error = Reader::new(junk).next(&AtomicU32::new(0)).await.err().unwrap();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
