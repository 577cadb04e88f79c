//! An upload to one worker at each of a majority of the coordinators.
//!
//! Bytes go to a further holder only if one fails, or takes far longer than another to receive
//! them. A slow check causes no resend. The answer is believed once two holders have given it, so a
//! further holder is also asked if one has answered and the rest keep silent.

use std::iter;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Receipt, SHORT_BLOB_BYTES};
use coppice_proof::JobId;
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{
    ApiError, Directory, MAX_BLOB_BYTES, MAX_CHUNK_BYTES, PutPiece, PutProgress, SignedRequest,
    Wire,
};
use futures::stream::{self, SelectAll};
use futures::{Stream, StreamExt};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::transport::Channel;

use super::Target;
use crate::timeouts::{self, SECOND_ANSWER, SILENT_WORKER, SLOW_HOLDER};
use crate::transport::decode;
use crate::{Client, Error};

/// So no one coordinator or worker can end an upload with a false answer.
const MATCHING_ANSWERS: usize = 2;

/// What a worker has said.
enum Said {
    Received,
    Answer(Result<Receipt, ApiError>),
}

impl Client {
    /// Sends `bytes`, the proof or witness of `job` that `request` names, to a majority's workers.
    /// Gives nothing if it cannot, and the bytes should go to a coordinator.
    pub(crate) async fn put_directly(
        &self,
        request: &SignedRequest,
        job: JobId,
        bytes: &Bytes,
    ) -> Result<Option<Receipt>, Error> {
        if self.workers.is_unused
            || !(SHORT_BLOB_BYTES + 1..=MAX_BLOB_BYTES).contains(&(bytes.len() as u64))
        {
            return Ok(None);
        }
        let directory = self.directory().await?;
        let majority = directory.holders.len().max(self.transport.named_coordinators()) / 2 + 1;
        let targets = self.targets(&directory, job);
        if targets.len() < majority {
            return Ok(None);
        }
        let mut upload = Upload::new(majority, bytes.len());
        let (mut sent_to, mut news) = (0, SelectAll::new());
        loop {
            while upload.wants_another_holder() {
                let Some(target) = targets.get(sent_to) else { return Ok(None) };
                let said = put(self.worker_stub(target), request.clone(), bytes.clone());
                news.push(Box::pin(said.map(move |said| (sent_to, said))));
                upload.start();
                sent_to += 1;
            }
            let overdue = futures::future::OptionFuture::from(upload.overdue_at().map(sleep_until));
            tokio::select! {
                biased;
                Some((place, said)) = news.next() => {
                    if matches!(&said, Said::Answer(Err(error)) if error.retryable) {
                        self.give_up_on(&targets[place]);
                    }
                    if let Some(answer) = upload.hear(place, said) {
                        return Ok(Some(answer?));
                    }
                }
                Some(()) = overdue => {
                    if let Some(slow) = upload.pass_over_one() {
                        self.workers.suspect(&targets[slow]);
                    }
                }
            }
        }
    }

    /// One worker for each coordinator that is not under suspicion, best first.
    fn targets(&self, directory: &Directory, job: JobId) -> Vec<Target> {
        let mut targets: Vec<Target> = Vec::new();
        for target in directory.rank(job).into_iter().filter_map(|it| self.worker_of(it, job)) {
            let is_repeat = targets.iter().any(|it| it.coordinator == target.coordinator);
            if !is_repeat && !self.workers.is_suspect(&target) {
                targets.push(target);
            }
        }
        targets
    }
}

/// One `Put`. The stream ends with the answer, or with the reason why there is none.
fn put(
    mut stub: WorkerClient<Channel>,
    request: SignedRequest,
    mut bytes: Bytes,
) -> impl Stream<Item = Said> {
    let chunks = iter::from_fn(move || {
        (!bytes.is_empty())
            .then(|| PutPiece::Chunk(bytes.split_to(bytes.len().min(MAX_CHUNK_BYTES))))
    });
    let pieces = iter::once(PutPiece::Request(request)).chain(chunks).map(Wire::to_wire);
    let said = async_stream::try_stream! {
        let mut updates = stub.put(stream::iter(pieces)).await?.into_inner();
        let mut was_received = false;
        loop {
            let silent = |_| ApiError::unavailable("the worker has gone silent");
            let update = timeout(SILENT_WORKER, updates.message()).await.map_err(silent)??;
            let update = update.ok_or_else(|| ApiError::unavailable("the worker gave no answer"))?;
            let PutProgress { received, receipt } = decode(update)?;
            if let Some(receipt) = receipt {
                yield Said::Answer(Ok(receipt));
                break;
            } else if received && !std::mem::replace(&mut was_received, true) {
                yield Said::Received;
            }
        }
    };
    said.map(|said: Result<_, ApiError>| said.unwrap_or_else(|error| Said::Answer(Err(error))))
}

/// How one holder's copy stands.
#[derive(Debug, PartialEq)]
enum Copy {
    Sending(Instant),
    /// Still being sent or unanswered, but another holder has taken its place.
    PassedOver,
    Received,
    Answered(Result<Receipt, ApiError>),
    Failed,
}

/// Decides when an upload needs another holder, and when it has its answer. No I/O.
struct Upload {
    majority: usize,
    size: usize,
    copies: Vec<Copy>,
    /// How long the first copy to arrive took.
    quickest: Option<Duration>,
    /// When a second answer is overdue, once there is a first.
    answer_due_at: Option<Instant>,
}

impl Upload {
    fn new(majority: usize, size: usize) -> Upload {
        Upload { majority, size, copies: Vec::new(), quickest: None, answer_due_at: None }
    }

    fn start(&mut self) {
        self.copies.push(Copy::Sending(Instant::now()));
    }

    /// Of holders whose answers differ, only one can be right.
    fn wants_another_holder(&self) -> bool {
        let is_open = |copy: &&Copy| matches!(copy, Copy::Sending(_) | Copy::Received);
        let has_answer = self.copies.iter().any(|copy| matches!(copy, Copy::Answered(_)));
        self.copies.iter().filter(is_open).count() + usize::from(has_answer) < self.majority
    }

    fn hear(&mut self, place: usize, said: Said) -> Option<Result<Receipt, ApiError>> {
        if let (Said::Received, Copy::Sending(since)) = (&said, &self.copies[place]) {
            self.quickest.get_or_insert(since.elapsed());
        }
        self.copies[place] = match said {
            Said::Received => Copy::Received,
            Said::Answer(Err(error)) if error.retryable => Copy::Failed,
            Said::Answer(answer) => Copy::Answered(answer),
        };
        let latest @ Copy::Answered(answer) = &self.copies[place] else { return None };
        self.answer_due_at.get_or_insert(Instant::now() + SECOND_ANSWER);
        let matching = self.copies.iter().filter(|copy| *copy == latest).count();
        (matching >= MATCHING_ANSWERS.min(self.majority)).then(|| answer.clone())
    }

    /// When the oldest copy that is still on its way should have arrived, or else a second answer.
    /// The copies share the client's uplink, so until one has arrived that is the likelier cause.
    fn overdue_at(&self) -> Option<Instant> {
        let allowed = match self.quickest {
            Some(quickest) => SLOW_HOLDER + quickest * self.copies.len() as u32,
            None => timeouts::first_copy(self.size * self.copies.len()),
        };
        let arrival = self.copies.iter().find_map(|copy| match copy {
            Copy::Sending(since) => Some(*since + allowed),
            _ => None,
        });
        arrival.or(self.answer_due_at.filter(|_| self.copies.contains(&Copy::Received)))
    }

    /// Stops counting on the copy that is overdue. Gives its place if it has not even arrived: a
    /// holder that has only not answered is not to blame, since the first answer may be false.
    fn pass_over_one(&mut self) -> Option<usize> {
        let sending = self.copies.iter().position(|copy| matches!(copy, Copy::Sending(_)));
        let oldest = sending.or(self.copies.iter().position(|copy| *copy == Copy::Received));
        self.copies[oldest.expect("only an open copy is overdue")] = Copy::PassedOver;
        self.answer_due_at = self.answer_due_at.map(|_| Instant::now() + SECOND_ANSWER);
        sending
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn started(majority: usize) -> Upload {
        let mut upload = Upload::new(majority, 250_000);
        while upload.wants_another_holder() {
            upload.start();
        }
        upload
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_check_causes_no_resend_and_a_holder_that_takes_no_bytes_is_replaced() {
        let mut upload = started(3);
        (0..2).for_each(|place| assert!(upload.hear(place, Said::Received).is_none()));
        assert_eq!(upload.overdue_at(), Some(Instant::now() + SLOW_HOLDER));
        assert_eq!(upload.pass_over_one(), Some(2));
        assert!(upload.wants_another_holder());

        upload.start();
        upload.hear(3, Said::Received);
        assert!(!upload.wants_another_holder() && upload.overdue_at().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_says_received_and_never_answers_is_replaced() {
        let mut upload = started(2);
        upload.hear(0, Said::Received);
        assert_eq!(upload.hear(1, Said::Answer(Ok(Receipt::Applied))), None);
        assert_eq!(upload.overdue_at(), Some(Instant::now() + SECOND_ANSWER));
        assert_eq!(upload.pass_over_one(), None);
        assert!(upload.wants_another_holder());
    }

    #[tokio::test]
    async fn one_holder_s_answer_is_not_believed_unless_it_is_the_whole_network() {
        let answer = |receipt| Said::Answer(Ok(receipt));
        assert_eq!(started(1).hear(0, answer(Receipt::Applied)), Some(Ok(Receipt::Applied)));

        let mut upload = started(2);
        assert_eq!(upload.hear(0, answer(Receipt::NotNeeded)), None);
        assert_eq!(upload.hear(1, answer(Receipt::Applied)), None);
        assert!(upload.wants_another_holder());
        upload.start();
        assert_eq!(upload.hear(2, answer(Receipt::Applied)), Some(Ok(Receipt::Applied)));
    }
}
