//! A give-back's way to the other coordinators.
//!
//! A give-back needs no vetting, so it could overtake a forgery that is still being checked, and end its
//! lease for nothing. Its gateway therefore passes it on, and proposes it once a majority has *cleared* it.
//! A coordinator clears it if it holds no proof of that lease that may be forged, and puts off the check of
//! any that comes later. Two majorities share a member, so no forgery that a majority had first is lost.
//! One that has found a forgery never clears it, but falls silent once its verdict has had a head start.
//!
//! Each coordinator gives an arrival either way, so the wait makes no give-back late. Silence holds none up
//! for longer than [`PATIENCE`]. Its record has the votes, and without a majority's the market keeps the lease open.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{ClearanceVote, LeaseTime, Market, Preview, Span};
use coppice_protocol::log::{NodeSigned, Record, Request};
use coppice_protocol::{ApiError, SignedRequest, codec};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::ArrivalJournal;
use crate::peers::Topic;
use crate::replica::Clearance;

/// How long a peer has to catch up with the gateway, and to answer it. A check is put off for as long.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a coordinator waits for a check before it says no. The rest of the patience is for the answer.
const CHECK_PATIENCE: Duration = Duration::from_secs(1);
/// How often a gateway asks, before it tells the prover to send the give-back again.
const MOST_ROUNDS: usize = 5;
/// How often a coordinator looks at a check. Only a prover that has delivered already waits for this.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A coordinator's vote, or nothing if it holds the give-back up.
type Answer = Option<NodeSigned<ClearanceVote>>;

impl ArrivalJournal {
    /// Passes a give-back on, and makes its record. Fails if it has to wait long for a check.
    pub(crate) async fn pass_on(
        &self,
        sealed: SignedRequest,
        request: &Request,
    ) -> Result<Record, ApiError> {
        for _ in 0..MOST_ROUNDS {
            if let Some(votes) = self.ask_round(&sealed, request).await {
                return Ok(Record::Cleared(sealed, votes));
            }
        }
        Err(ApiError::busy("a proof under this lease is still being checked"))
    }

    /// The votes, if a majority clears the give-back, or nobody that answers holds it up.
    async fn ask_round(
        &self,
        sealed: &SignedRequest,
        request: &Request,
    ) -> Option<Vec<NodeSigned<ClearanceVote>>> {
        let message = self.peers.message(Topic::GiveBack, &(self.replica.applied(), sealed));
        let members = [vec![self.replica.own], self.replica.colleagues()].concat();
        let (sender, mut answers) = mpsc::channel(members.len());
        for member in members {
            let (arrivals, request) = (self.clone(), request.clone());
            let (message, sender) = (message.clone(), sender.clone());
            // The arrivals must not depend on the caller's patience.
            self.tasks.spawn(async move {
                let answer = match member == arrivals.replica.own {
                    true => arrivals.take_give_back(request).await,
                    false => arrivals.peers.ask(member, message, PATIENCE).await,
                };
                _ = sender.send((member, answer)).await;
            });
        }
        drop(sender);

        let quorum = self.replica.membership.lock().quorum();
        let (mut votes, mut is_held_up) = (BTreeMap::new(), false);
        while let Some((member, answer)) = answers.recv().await {
            is_held_up |= matches!(answer, Some(None));
            votes.extend(answer.flatten().map(|vote| (member, vote)));
            if quorum.is_met(|member| votes.contains_key(&member)) {
                return Some(votes.into_values().collect());
            }
        }
        (!is_held_up).then(|| votes.into_values().collect())
    }

    /// Answers a give-back that another gateway has passed on.
    pub(crate) async fn answer_give_back(&self, encoded: Bytes) -> Option<Bytes> {
        let (applied, sealed): (u64, SignedRequest) = codec::decode(&encoded)?;
        let request = Request::open(&sealed, &self.opener).ok()?;
        timeout(PATIENCE, self.replica.reached(applied)).await.ok()?;
        Some(codec::encode(&self.take_give_back(request).await?))
    }

    /// Holds a give-back for the sake of its arrival, and says whether this node clears it.
    async fn take_give_back(&self, request: Request) -> Option<Answer> {
        let Request::GiveBack(signed) = &request else { return None };
        let (coordinator, digest) = (self.replica.own, signed.digest);
        let vote = |expires_at, received_at| {
            let vote = ClearanceVote { coordinator, request: digest, expires_at, received_at };
            Some(self.identity.sign(vote))
        };
        let admit = |market: &Market| {
            matches!(request.preview(market), Ok(Preview::Vet(_))).then(|| {
                let is_held = self.replica.is_in_service()
                    && self.replica.holdings.lock().admit_give_back(signed, market);
                let check_state =
                    self.replica.holdings.lock().check_state(&request).filter(|_| is_held);
                (check_state.map(|it| it.receive(market.lease_time())), market.lease_time())
            })
        };
        // The log will refuse it, or has it already. If that changes, this vote must count for nothing.
        let Some((received_at, now)) = self.replica.look(admit).await else {
            return Some(vote(LeaseTime::default(), None));
        };
        let (prover, lease) = (signed.account, signed.request.lease);
        if received_at.is_some() {
            let arrivals = self.clone();
            self.tasks.spawn(async move { arrivals.write_memo(&request, now).await });
        }
        let give_up_at = Instant::now() + CHECK_PATIENCE;
        loop {
            let clearance =
                self.replica.holdings.lock().clear_give_back(prover, lease, now, PATIENCE);
            match clearance {
                Clearance::Given => return Some(vote(now + Span::from(PATIENCE), received_at)),
                Clearance::LeftToOthers => return None,
                Clearance::HeldUp if Instant::now() >= give_up_at => return Some(None),
                Clearance::HeldUp => sleep(POLL_INTERVAL).await,
            }
        }
    }
}
