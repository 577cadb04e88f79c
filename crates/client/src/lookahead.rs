//! An operator's *look*, taken before its next batch is sealed.
//!
//! Whether a batch of the registered work is refused depends on its size, tree and start. So a task keeps asking
//! a majority about a draft that is larger than the batch will be. A batch within that *clearance* is signed and
//! sent at once. Any other takes its own look. The same questions keep the connections open and the members known.
//!
//! Where batches go one after another, their round trips bound the rollup's rate. The look for the next one
//! therefore begins on one coordinator's word, while a majority is confirming the last.
//!
//! A clearance is only advice. If it has gone stale, the batch is refused after it was signed, and
//! ends as any such request does.

use std::convert::Infallible;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coppice_market::{BatchContents, Blob, QuoteQuery, Refusal, RefusalCode, Submission};
use coppice_proof::{BatchId, Digest, State, Tree};
use futures::future::{RemoteHandle, join, try_join};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::finality::in_background;
use crate::sending::Seen;
use crate::{Error, Signer};

/// Each look costs a majority two short reads.
const INTERVAL: Duration = Duration::from_secs(10);
/// It outlasts one slow look. A signature's minute counts from the look, so at least 40 s are left.
const LIFETIME: Duration = Duration::from_secs(20);
/// An operator that cannot pay for the largest batch is cleared for this many times its last.
const GROWTH: u64 = 2;

/// Clones share one task, which ends with the last of them.
#[derive(Clone, Debug)]
pub(crate) struct Lookahead {
    /// What the next batch is expected to be like.
    expected: watch::Sender<Submission>,
    clearance: Arc<Mutex<Option<Clearance>>>,
    /// Held during each look.
    looking: Arc<tokio::sync::Mutex<()>>,
    _task: Arc<RemoteHandle<Infallible>>,
}

/// A majority would have accepted this `draft`.
#[derive(Debug)]
struct Clearance {
    draft: Submission,
    seen: Seen,
    asked_at: Instant,
    /// [`Signer::spending`] at that moment.
    spending: u64,
}

impl Lookahead {
    pub(crate) fn start(signer: Signer, next: BatchId) -> Self {
        signer.client().transport.keep_connections();
        let first =
            crate::BatchOptions::default().submission(next, unknown_data(0), Default::default());
        let ((expected, mut news), clearance) = (watch::channel(first), Arc::<Mutex<_>>::default());
        let looking = Arc::<tokio::sync::Mutex<()>>::default();
        let (latest, turns) = (Arc::clone(&clearance), Arc::clone(&looking));
        let task = in_background(async move {
            loop {
                let turn = turns.lock().await;
                let expected = *news.borrow_and_update();
                let clearance = clear(&signer, expected).await.ok();
                *latest.lock() = clearance;
                drop(turn);
                if let Ok(Err(_)) = timeout(INTERVAL, news.changed()).await {
                    return std::future::pending().await;
                }
            }
        });
        Self { expected, clearance, looking, _task: Arc::new(task) }
    }

    /// Expects the batch after `accepted`, which has brought the rollup to the state `end`.
    pub(crate) fn expect_successor(&self, accepted: Submission, end: State) {
        let batch = BatchId { sequence: accepted.batch.sequence.next(), ..accepted.batch };
        let (data, start) =
            (unknown_data(accepted.data.size * GROWTH), accepted.start.and(Some(end)));
        let successor = Submission { batch, data, rewind: None, start, ..accepted };
        self.expected.send_if_modified(|expected| mem::replace(expected, successor) != successor);
    }

    /// Expects the `next` batch after an abandon.
    pub(crate) fn expect_replacement(&self, next: BatchId) {
        self.expected.send_modify(|expected| (expected.batch, expected.start) = (next, None));
    }

    /// Looks again now, unless there is a clearance. Call it when the backlog has shrunk.
    pub(crate) fn retry(&self) {
        self.expected.send_if_modified(|_| self.clearance.lock().is_none());
    }

    /// What was seen at a fresh clearance that covers `submission`. Each is used once.
    /// A look that is under way is waited for, since it will end before a new one could.
    pub(crate) async fn take(&self, submission: &Submission, signer: &Signer) -> Option<Seen> {
        if let Some(seen) = self.take_at_once(submission, signer) {
            return Some(seen);
        }
        drop(timeout(signer.client().transport.slow_vote(), self.looking.lock()).await);
        self.take_at_once(submission, signer)
    }

    fn take_at_once(&self, submission: &Submission, signer: &Signer) -> Option<Seen> {
        let is_good = |it: &mut Clearance| {
            it.asked_at.elapsed() < LIFETIME
                && it.spending == signer.spending.load(Ordering::Relaxed)
                && covers(&it.draft, submission)
        };
        self.clearance.lock().take_if(is_good).map(|it| it.seen)
    }
}

fn unknown_data(size: u64) -> Blob {
    Blob { digest: Digest::ZERO, size }
}

/// Tries the largest batch that the network took at its genesis, and then the `expected` one.
async fn clear(signer: &Signer, expected: Submission) -> Result<Clearance, Error> {
    let look = |draft: Submission| async move {
        let (asked_at, spending) = (Instant::now(), signer.spending.load(Ordering::Relaxed));
        let seen =
            signer.look_and_read_clock(&draft.into(), Some(&BatchContents::default())).await?;
        Ok(Clearance { draft, seen, asked_at, spending })
    };
    let data = unknown_data(signer.client().genesis().await?.rules.max_batch_bytes);
    match look(Submission { data, tree: Some(Tree::MAX), ..expected }).await {
        Err(Error::Api(refusal))
            if !refusal.is(RefusalCode::BacklogFull) && expected.data.size > 0 =>
        {
            Ok(try_join(look(expected), check_at_highest_price(signer, &expected, 1)).await?.0)
        }
        answer => answer,
    }
}

/// Refuses a `draft` that a rise of the price could put beyond its cap, while its clearance lasts, or beyond
/// a balance that has to pay for so many `batches` like it.
pub(crate) async fn check_at_highest_price(
    signer: &Signer,
    draft: &Submission,
    batches: u64,
) -> Result<(), Error> {
    let (client, usual) =
        (signer.client().trusting_one(), QuoteQuery::new(draft.batch.rollup, draft.data.size));
    let quote = client.quote(QuoteQuery { tree: draft.tree, ..usual });
    let (quote, account) = join(quote, client.account(signer.account())).await;
    let needed = match quote {
        // A look cannot know a backend's work either.
        Err(error) if error.is(RefusalCode::UnknownWork) => return Ok(()),
        quote => quote?.highest_fee,
    };
    let most = account?.balance.scaled(1, batches).min(draft.max_fee.unwrap_or(needed));
    if needed > most {
        Err(Error::Api(Refusal::FeeTooHigh { needed, most }.into()))
    } else {
        Ok(())
    }
}

/// Whether the market's preview accepts `submission` whenever it accepts `draft`.
fn covers(draft: &Submission, submission: &Submission) -> bool {
    let Submission { batch, data, sealed_at: _, rewind, start, tree, max_fee, label: _ } =
        *submission;
    batch == draft.batch
        && data.size <= draft.data.size
        && rewind.is_none()
        && (start.is_none() || start == draft.start)
        && (max_fee.is_none() || max_fee == draft.max_fee)
        && (tree == draft.tree || draft.tree == Some(Tree::MAX))
}
