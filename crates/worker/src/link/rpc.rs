//! Calls in both directions over one stream, with cancellation and heartbeats.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{io, panic};

use bytes::Bytes;
use coppice_protocol::{codec, release};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::HEARTBEAT_INTERVAL;
use super::framing::{self, Lane, Message, Reader, Sender, Writer};
use crate::WorkerStatus;

/// The most calls that one end serves at once. Any more end the link: no sound peer has so many.
const MAX_CALLS: usize = 1 << 18;
/// BBR takes no round trip from the receipt of a lone short packet. On a connection that has only such heartbeats its
/// estimate grows stale, and it stalls the next burst for 200 ms and a round trip to get a new one. Of two packets in flight one counts.
const ECHO_AFTER: Duration = Duration::from_millis(2);

/// The head of a message. Calls and replies are encoded apart, each as its own type.
#[derive(Serialize, Deserialize)]
enum Head<'a> {
    Call(u64, &'a [u8]),
    Reply(u64, &'a [u8]),
    Cancel(u64),
    /// Its attachment states the sender's [`release`].
    Heartbeat(Option<Box<WorkerStatus>>),
}

/// What one end of a link does for the other.
pub(super) trait Server: Send + Sync + 'static {
    /// How much silence ends the link.
    const TIMEOUT: Duration;

    type Call: DeserializeOwned + Send;

    /// Gives the encoded reply, and its attachment.
    fn answer(
        &self,
        call: Self::Call,
        attachment: Bytes,
    ) -> impl Future<Output = (Bytes, Bytes)> + Send;

    /// Whether bursts cross an ocean here, so that each heartbeat needs [an echo](ECHO_AFTER).
    fn needs_echoes(&self) -> bool {
        false
    }

    /// What to send with a heartbeat.
    fn status(&self) -> Option<WorkerStatus> {
        None
    }

    /// Hears what came with a heartbeat.
    fn hear(&self, _: WorkerStatus) {}
}

/// Makes calls to the other end.
pub(super) struct Caller {
    sender: Sender,
    /// The last number used, and who waits for each reply. Unset once the link has ended.
    pending: Mutex<Option<(u64, Repliers)>>,
}

type Repliers = BTreeMap<u64, oneshot::Sender<Message>>;

/// Tells the other end if a call is given up.
struct Pending<'a> {
    caller: &'a Caller,
    number: u64,
    /// A cancellation follows its call in the same lane, or it could overtake it.
    lane: Option<Lane>,
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        if let (Some(_), Some(lane)) = (self.caller.claim(self.number), self.lane) {
            let head = codec::encode(&Head::Cancel(self.number));
            self.caller.sender.send_now(lane, Message { head, attachment: Bytes::new() });
        }
    }
}

impl Caller {
    /// The reply and its attachment, unless the link ends first.
    pub(super) async fn call<Reply: DeserializeOwned>(
        &self,
        call: &(impl Serialize + Sync),
        attachment: Bytes,
    ) -> Option<(Reply, Bytes)> {
        let (replier, reply) = oneshot::channel();
        let mut pending = {
            let mut pending = self.pending.lock();
            let (number, repliers) = pending.as_mut()?;
            *number += 1;
            repliers.insert(*number, replier);
            Pending { caller: self, number: *number, lane: None }
        };
        let head = codec::encode(&Head::Call(pending.number, &codec::encode(call)));
        pending.lane = Some(self.sender.send(Message { head, attachment }).await?);
        let Message { head, attachment } = reply.await.ok()?;
        Some((codec::decode(&head)?, attachment))
    }

    fn claim(&self, number: u64) -> Option<oneshot::Sender<Message>> {
        self.pending.lock().as_mut()?.1.remove(&number)
    }
}

/// One end of a link. Dropping it fails every call that waits for a reply, and every later one.
pub(super) struct End {
    pub(super) caller: Arc<Caller>,
    writer: Option<Writer>,
}

impl Drop for End {
    fn drop(&mut self) {
        *self.caller.pending.lock() = None;
    }
}

impl End {
    pub(super) fn new() -> End {
        let ((sender, writer), pending) = (framing::queues(), Some(Default::default()).into());
        End { caller: Arc::new(Caller { sender, pending }), writer: Some(writer) }
    }

    /// Carries calls both ways until the link ends, and says why. Calls being served are dropped.
    pub(super) async fn run<S: Server>(
        mut self,
        stream: impl AsyncRead + AsyncWrite,
        server: S,
    ) -> io::Error {
        let (incoming, outgoing) = tokio::io::split(stream);
        let (server, silence) = (Arc::new(server), AtomicU32::new(0));
        let writer = self.writer.take().expect("an end is run once");
        // Unbiased, or a writer that is never idle would use up every poll that tokio allows the task.
        tokio::select! {
            ended = writer.run(outgoing) => ended.expect_err("the caller holds the sender"),
            Err(error) = self.read(Reader::new(incoming), &server, &silence) => error,
            () = self.beat(&*server, &silence) => {
                io::Error::new(io::ErrorKind::TimedOut, format!("nothing came for {:?}", S::TIMEOUT))
            }
        }
    }

    /// Sends heartbeats, until too many have passed with nothing heard.
    async fn beat<S: Server>(&self, server: &S, silence: &AtomicU32) {
        while HEARTBEAT_INTERVAL * silence.fetch_add(1, Ordering::Relaxed) < S::TIMEOUT {
            let head = codec::encode(&Head::Heartbeat(server.status().map(Box::new)));
            let attachment = Bytes::from_static(release::STATEMENT.as_bytes());
            let send = || {
                let message = Message { head: head.clone(), attachment: attachment.clone() };
                self.caller.sender.send_now(Lane::SHORT, message);
            };
            send();
            if server.needs_echoes() {
                sleep(ECHO_AFTER).await;
                send();
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    async fn read<S: Server>(
        &self,
        mut reader: Reader<impl AsyncRead + Unpin>,
        server: &Arc<S>,
        silence: &AtomicU32,
    ) -> io::Result<Infallible> {
        let invalid = || io::Error::new(io::ErrorKind::InvalidData, "a message made no sense");
        let (mut tasks, mut serving) = (JoinSet::new(), BTreeMap::<u64, AbortHandle>::new());
        loop {
            let Message { head, attachment } = reader.next(silence).await?;
            while let Some(ended) = tasks.try_join_next() {
                match ended {
                    Ok(number) => _ = serving.remove(&number),
                    Err(error) if error.is_panic() => panic::resume_unwind(error.into_panic()),
                    Err(_cancelled) => {}
                }
            }
            match codec::decode(&head).ok_or_else(invalid)? {
                Head::Call(_, _) if tasks.len() >= MAX_CALLS => return Err(invalid()),
                Head::Call(number, call) => {
                    let call = codec::decode(call).ok_or_else(invalid)?;
                    let (server, caller) = (server.clone(), self.caller.clone());
                    let task = tasks.spawn(async move {
                        let (reply, attachment) = server.answer(call, attachment).await;
                        let head = codec::encode(&Head::Reply(number, &reply));
                        caller.sender.send(Message { head, attachment }).await;
                        number
                    });
                    serving.insert(number, task);
                }
                Head::Reply(number, reply) => {
                    if let Some(replier) = self.caller.claim(number) {
                        let _ = replier.send(Message { head: head.slice_ref(reply), attachment });
                    }
                }
                Head::Cancel(number) => serving.remove(&number).iter().for_each(AbortHandle::abort),
                Head::Heartbeat(status) => {
                    release::check(&attachment).map_err(|it| io::Error::other(it.message))?;
                    status.into_iter().for_each(|it| server.hear(*it));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Idle;

    impl Server for Idle {
        const TIMEOUT: Duration = Duration::from_secs(1);
        type Call = ();

        async fn answer(&self, (): (), _: Bytes) -> (Bytes, Bytes) {
            Default::default()
        }
    }

    /// Sends one heartbeat with this `statement`. Gives the other end's, and why that has ended the link.
    async fn exchange(statement: &'static str) -> (Bytes, String) {
        let ((near, far), (sender, writer)) = (tokio::io::duplex(1 << 16), framing::queues());
        let (incoming, outgoing) = tokio::io::split(far);
        let head = codec::encode(&Head::Heartbeat(None));
        let ended = tokio::spawn(End::new().run(near, Idle));
        let heard = Reader::new(incoming).next(&AtomicU32::new(0)).await.unwrap();
        sender.send_now(Lane::SHORT, Message { head, attachment: statement.into() });
        tokio::spawn(writer.run(outgoing));
        (heard.attachment, ended.await.unwrap().to_string())
    }

    #[tokio::test(start_paused = true)]
    async fn each_end_states_its_release_and_ends_a_link_to_one_that_is_too_far() {
        let (stated, reason) = exchange("coppice/9.0.0").await;
        assert_eq!(stated, release::STATEMENT);
        assert!(reason.contains("releases 9.0.0 and"), "{reason}");
        assert!(exchange("").await.1.contains("nothing came"));
    }
}
