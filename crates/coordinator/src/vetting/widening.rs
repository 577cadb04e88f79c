//! When a placed blob goes to every member, and not just to the majority on duty.
//!
//! | it is widened | because |
//! |---|---|
//! | when a member on duty fails, abstains or disagrees | that majority can agree no more |
//! | when one is far slower than another | it may be frozen |
//! | during a change of members | every proposed member must come to hold every blob |
//! | at once, if its batch is tight | any member may be the gateway of the machine that needs it |
//! | within [`LAST_CALL`] of its lease's expiry | see below |
//!
//! Suppose that checks are queued past the expiry, and one holder lies that it had nothing. With the
//! members that were never sent the proof, that holder would make a majority for a slash. The liar may
//! be the gateway, so every holder enforces the last rule.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_market::{Market, Span};
use coppice_proof::Digest;
use coppice_protocol::SignedRequest;
use coppice_protocol::log::Request;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Case;
use crate::replica::CheckState;

/// A proof that is undecided this close to its lease's expiry is offered to every member.
const LAST_CALL: Span = Span::seconds(5);
/// How long the members on duty are waited for, at the most.
const MOST_PATIENCE: Duration = Duration::from_secs(10);
/// What a majority is taken to need until one has reported, which keeps the first wait under 250 ms.
const FIRST_USUAL: Duration = Duration::from_millis(20);
/// What a healthy link carries at the least: 20 MB a second.
const BYTES_PER_MILLISECOND: u64 = 20_000;
/// How often a holder looks for proofs to offer. A proof's own gateway has at least this long.
pub(super) const INTERVAL: Duration = Duration::from_millis(250);
/// A last call that has failed is made again after this long. The arrivals of one that has not come sooner.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// How long `request` may still wait before every member must be offered it.
pub(crate) fn time_to_last_call(request: &Request, market: &Market) -> Duration {
    let Request::Deliver(signed) = request else { return Duration::MAX };
    let soon = market.lease_time() + LAST_CALL;
    match market.expiry(signed.request.lease) {
        Some(expiry) => (expiry.max(soon) - soon).into(),
        None => Duration::MAX,
    }
}

/// Whether this is a delivery that lacks a majority's arrivals, and can still get them.
fn needs_arrivals(request: &Request, market: &Market) -> bool {
    let Request::Deliver(signed) = request else { return false };
    market.make_good_until(signed.request.lease) > Some(market.lease_time())
        && !market.has_majority_of_arrivals(signed.request.lease, signed.digest)
}

/// How long a healthy link takes over so many `bytes`, at the most.
pub(super) fn time_for_bytes(bytes: u64) -> Duration {
    Duration::from_millis(bytes / BYTES_PER_MILLISECOND)
}

/// Decides when the members that are not on duty are sent one group.
pub(super) struct Widening {
    pub(super) token: CancellationToken,
    sent_at: Instant,
    /// How long a majority has lately taken to report.
    usual: Duration,
    /// What is allowed on top of that, for the group's kind and for its bytes.
    slack: Duration,
    /// How long after `sent_at` the group is widened.
    after: Duration,
}

impl Widening {
    pub(super) fn new(
        bytes: u64,
        slack: Duration,
        usual: Duration,
        at_the_latest: Duration,
    ) -> Widening {
        let for_bytes = time_for_bytes(bytes);
        let (after, token) =
            (at_the_latest.min(MOST_PATIENCE + for_bytes), CancellationToken::new());
        if after.is_zero() {
            token.cancel();
        }
        let usual = if usual.is_zero() { FIRST_USUAL } else { usual };
        Widening { token, sent_at: Instant::now(), usual, slack: slack + for_bytes, after }
    }

    /// To widen whenever members are slow would add to the work just when there is too much of it.
    /// So the wait goes by the first member to report, and by how long a majority usually takes.
    pub(super) fn note_report(&mut self) {
        let expected = self.sent_at.elapsed().max(self.usual);
        self.after = self.after.min(self.slack + 3 * expected);
    }

    /// Waits for `work`, and widens the group if its time comes meanwhile.
    pub(super) async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        if !self.token.is_cancelled() {
            match timeout_at(self.sent_at + self.after, &mut work).await {
                Ok(result) => return result,
                Err(_) => self.token.cancel(),
            }
        }
        work.await
    }
}

/// The proofs that this node may have to send round, until the log decides them. By their requests' digests.
#[derive(Default)]
pub(crate) struct Undecided(Mutex<BTreeMap<(Digest, Occasion), Held>>);

/// When a holder sends a proof round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Occasion {
    /// It is a placed proof.
    LastCall,
    /// Its group did not wait for its check. A forger will not send it again.
    FoundForged,
}

struct Held {
    request: (SignedRequest, Request),
    check_state: Weak<CheckState>,
    since: Instant,
    /// When this node last offered the proof to every member, and that round while it lasts.
    offered: Option<(Instant, Weak<()>)>,
}

/// A proof to offer to every member. The last part is held for as long as that takes.
pub(super) type Due = (SignedRequest, Request, Arc<()>);

impl Undecided {
    pub(super) fn note(
        &self,
        Case { sealed, request, .. }: &Case,
        check_state: &Arc<CheckState>,
        occasion: Occasion,
    ) {
        self.0.lock().entry((request.digest(), occasion)).or_insert_with(|| Held {
            request: (sealed.clone(), request.clone()),
            offered: None,
            check_state: Arc::downgrade(check_state),
            since: Instant::now(),
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub(super) fn take_due(&self, market: &Market) -> Vec<Due> {
        let mut due = Vec::new();
        self.0.lock().retain(|&(_, occasion), held| {
            let check_state = held
                .check_state
                .upgrade()
                .filter(|check_state| !check_state.accepted.is_cancelled());
            let Some(check_state) = check_state else { return false };
            let (sealed, request) = &held.request;
            let is_forged = check_state.validity() == Some(false);
            let is_due = match (occasion, &held.offered) {
                (Occasion::FoundForged, offered) => is_forged && offered.is_none(),
                (Occasion::LastCall, _) if is_forged => false,
                (Occasion::LastCall, None) => {
                    held.since.elapsed() >= INTERVAL && time_to_last_call(request, market).is_zero()
                }
                (Occasion::LastCall, Some((at, round))) => {
                    at.elapsed() >= REPEAT_AFTER
                        && round.strong_count() == 0
                        && needs_arrivals(request, market)
                }
            };
            if is_due {
                let round = Arc::new(());
                held.offered = Some((Instant::now(), Arc::downgrade(&round)));
                due.push((sealed.clone(), request.clone(), round));
            }
            true
        });
        due
    }
}
