//! The gateway's part for a client that sends only one copy: it asks the other holders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use coppice_market::{LeaseRecord, Market, Quorum};
use coppice_proof::Address;
use coppice_protocol::ApiError;
use coppice_worker::Content;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until, timeout};

use super::outbox::Copy;
use super::{Source, Upload, Uploads};
use crate::replica::{Answer, Holding};
use crate::timeouts::{COPY_TIMEOUT, DECISION_TIMEOUT, LAST_ANSWERS_TIMEOUT, SLOW_COPY};

impl Uploads {
    /// Has a majority vote on `content`. At the market's decision it gives the lease's record, if
    /// that is at hand. Otherwise it gives what kept a majority from voting.
    pub(crate) async fn relay(
        self: &Arc<Self>,
        upload: &Arc<Upload>,
        content: Content,
    ) -> Result<Result<Option<LeaseRecord>, Answer>, ApiError> {
        let (own, bytes) = (self.replica.own, content.bytes().clone());
        let mut tally = Tally::new(self.replica.membership.lock().quorum());
        let earlier = self.replica.holdings.lock().find(&upload.request);
        let (voters, mut rest) = self.choose_voters(upload, earlier.is_some(), &tally.quorum).await;
        // After a resend the others most likely have long bytes, and can fetch them from here.
        let has_failed = |it: Arc<Holding>| !it.has_bytes() && it.answer.borrow().is_some();
        let bytes = (upload.blob.is_short() || earlier.is_none_or(has_failed)).then_some(bytes);
        let held = if upload.is_batch() {
            let held = self.hold_batch(upload, content.clone(), own).await?;
            held.map(|(holding, answer)| (holding, Some(answer)))
        } else {
            let source = voters.contains(&own).then(|| Source::Here(content.clone()));
            self.hold(upload, source, own).await?.map(|holding| (holding, None))
        };
        let Some((holding, mut own_answer)) = held else { return Ok(Ok(None)) };

        let mut ask = |member| {
            let answer = match own_answer.take_if(|_| member == own) {
                Some(answer) => Either::Left(answer.map(Result::ok)),
                None if member == own => Either::Right(self.own_answer(upload, &holding, &content)),
                None => {
                    let copy = Copy { request: upload.sealed.clone(), bytes: bytes.clone() };
                    Either::Left(self.outboxes.ask(member, upload, copy).map(Result::ok))
                }
            };
            answer.map(move |answer| (member, answer))
        };
        let mut answers: FuturesUnordered<_> = voters.into_iter().map(&mut ask).collect();
        if upload.blob.is_short() {
            self.share(&rest, &content);
        }

        let mut deadline = Instant::now() + COPY_TIMEOUT;
        while !tally.is_agreed() && !answers.is_empty() {
            let (member, answer) = tokio::select! {
                biased;
                record = holding.ended() => return Ok(Ok(record)),
                Some(answer) = answers.next() => answer,
                () = sleep_until(deadline) => break,
            };
            if answer != Some(Answer::Holds) {
                answers.extend(rest.drain(..).map(&mut ask));
            }
            tally.answers.extend(answer.map(|answer| (member, answer)));
            if tally.quorum.is_met(|member| tally.answers.contains_key(&member)) {
                deadline = deadline.min(Instant::now() + LAST_ANSWERS_TIMEOUT);
            }
        }
        if upload.is_batch() || !tally.is_majority(&Answer::Holds) {
            return Ok(Err(tally.obstacle()));
        }
        // Their checks may wait behind a backlog, and a resend would not shorten it.
        drop(answers);
        drop((bytes, content));
        // But it may help after a change of members, if those that hold the bytes are too few now.
        while tally.is_majority(&Answer::Holds) {
            if let Ok(record) = timeout(DECISION_TIMEOUT, holding.ended()).await {
                return Ok(Ok(record));
            }
            tally.quorum = self.replica.membership.lock().quorum();
        }
        Ok(Err(Answer::Abstains))
    }

    /// Like a peer's: an expected vote counts, unless the try has failed by the time that the
    /// others could have answered.
    async fn own_answer(
        self: &Arc<Self>,
        upload: &Arc<Upload>,
        holding: &Holding,
        content: &Content,
    ) -> Option<Answer> {
        if !holding.has_bytes() && holding.answer.borrow().is_none() {
            let source = Some(Source::Here(content.clone()));
            Box::pin(self.hold(upload, source, self.replica.own)).await.ok()??;
        }
        Some(timeout(SLOW_COPY, holding.answered()).await.unwrap_or(Answer::Holds))
    }

    /// Gives a short proof to the members that are not asked to vote on it.
    fn share(&self, members: &[Address], proof: &Content) {
        for &member in members {
            match member == self.replica.own {
                true => self.storage.blobs.cache(proof),
                false => self.outboxes.share(member, proof.bytes().clone()),
            }
        }
    }

    /// A majority, and the rest. They take turns, but a resend is always held here, and so is a light
    /// upload, whose signature has been checked here already. A batch goes to all.
    ///
    /// A light upload gets one voter more, so that its answer does not wait for the slowest.
    async fn choose_voters(
        &self,
        upload: &Upload,
        is_resend: bool,
        quorum: &Quorum,
    ) -> (Vec<Address>, Vec<Address>) {
        let (own, mut members) = (self.replica.own, self.replica.colleagues());
        if upload.is_batch() {
            members.push(own);
            return (members, Vec::new());
        }
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let rank = |market: &Market| {
            let is_light = upload.is_light(market);
            let is_kept = is_resend || is_light;
            members.extend((!is_kept).then_some(own));
            let first = (turn * members.len().div_ceil(2)).checked_rem(members.len());
            members.rotate_left(first.unwrap_or(0));
            members.sort_by_cached_key(|&it| {
                !market.is_present(it) || it != own && self.outboxes.is_suspect(it)
            });
            members.splice(..0, is_kept.then_some(own));
            usize::from(is_light)
        };
        let spare = self.replica.look(rank).await;
        let is_enough = |&count: &usize| quorum.is_met(|member| members[..count].contains(&member));
        let majority = (0..members.len()).find(is_enough).unwrap_or(members.len());
        let rest = members.split_off(members.len().min(majority + spare));
        (members, rest)
    }
}

/// The members' answers so far. They only explain a failure to the client, and decide nothing.
struct Tally {
    quorum: Quorum,
    answers: BTreeMap<Address, Answer>,
}

impl Tally {
    fn new(quorum: Quorum) -> Tally {
        Tally { quorum, answers: BTreeMap::new() }
    }

    fn is_majority(&self, answer: &Answer) -> bool {
        self.quorum.is_met(|member| self.answers.get(&member) == Some(answer))
    }

    fn is_agreed(&self) -> bool {
        self.answers.values().any(|answer| self.is_majority(answer))
    }

    /// What a majority says. Failing that, a lack of space if those that may have some are too few.
    fn obstacle(&self) -> Answer {
        let has_answered = |member| self.answers.contains_key(&member);
        let may_have_space = |it| self.answers.get(&it).is_some_and(|it| *it != Answer::NoSpace);
        match self.answers.values().find(|answer| self.is_majority(answer)) {
            Some(answer) => answer.clone(),
            None if self.quorum.is_met(has_answered) && !self.quorum.is_met(may_have_space) => {
                Answer::NoSpace
            }
            None => Answer::Abstains,
        }
    }
}
