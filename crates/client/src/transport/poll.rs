//! One question, asked until a majority of the members gives the same answer.
//!
//! A majority includes an honest coordinator, so its answer was true at some moment of the call.
//! A bare majority is asked first. If one of those is slow, fails or differs, all are asked. While
//! the answers differ they are asked again, since the truth may have changed between two of them.
//!
//! Votes are counted by member, and not by URL. A URL is *proven* to be a member's if it names that
//! member's key, or its published host and port. Any other is an *alias*, such as a proxy's, and
//! only its own word says whose it is. A liar must not vote both at an alias and at its published
//! URL. So a majority is made either of proven URLs alone, or of those that the user gave alone.
//! The published URL of a member that has left is no alias, or it could pass for a present one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_market::Proposal;
use coppice_proof::Address;
use coppice_protocol::history_header::Report;
use coppice_protocol::{ApiError, RpcUrl, Security};
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::wording::{self, Wording};
use super::{Haste, Index, Progress, Transport, waits};
use crate::eras::{Electorate, urls_of};
use crate::seen_history::with_report;
use crate::{Error, notes};

/// How many downloads from one coordinator keep a poll from running out of patience. A liar could
/// otherwise do so for ever, by sending the same false bytes.
const DOWNLOADS_PER_VOTER: usize = 3;

/// The key that `url` is proven to lead to, if any.
fn proven(url: &RpcUrl, electorate: &Proposal) -> Option<Address> {
    if let Security::Holder(address) = url.security {
        return Some(address);
    }
    let is_there = |text: &str| text.parse::<RpcUrl>().is_ok_and(|it| it.place == url.place);
    electorate.members.iter().find(|it| is_there(&it.rpc_url)).map(|it| it.address)
}

type Votes<T> = BTreeMap<Index, Vote<T>>;

struct Vote<T> {
    /// Who the coordinator at an alias says that it is.
    claim: Option<Address>,
    answer: Result<T, ApiError>,
    history: Option<Report>,
}

impl<T: PartialEq> Vote<T> {
    /// A refusal's message may hold a figure that changes, so only its code counts here. See [`wording`].
    fn agrees_with(&self, other: &Self) -> bool {
        match (&self.answer, &other.answer) {
            (Ok(mine), Ok(theirs)) => mine == theirs,
            (Err(mine), Err(theirs)) => mine.code == theirs.code,
            _ => false,
        }
    }
}

impl Transport {
    /// The answer of a majority, which may be a refusal. `size` is the most bytes that an attempt
    /// moves. The `electorates` may change meanwhile.
    pub(crate) async fn poll<T: PartialEq, Attempt>(
        &self,
        electorates: &Mutex<Vec<Electorate>>,
        (haste, size): (Haste, usize),
        attempt: impl Fn(Index, Progress) -> Attempt,
    ) -> Result<T, Error>
    where
        Attempt: Future<Output = Result<T, ApiError>>,
    {
        let started = Instant::now();
        let (progress, mut attempts) = (Progress::since(started), FuturesUnordered::new());
        let (mut asked, mut running, mut votes) =
            (BTreeMap::<_, usize>::new(), BTreeSet::new(), BTreeMap::new());
        let (mut asks_all, mut is_split, mut last_failure) = (false, false, None);
        // Who has answered or failed, and until when the others are awaited for a refusal's figures.
        let (mut heard, mut last_call) = (BTreeSet::new(), None::<Instant>);
        loop {
            let voters = self.voters(&electorates.lock(), asks_all);
            for voter @ (index, _) in voters {
                if (votes.contains_key(&index) && !is_split) || !running.insert(index) {
                    continue;
                }
                let times = *asked.entry(index).and_modify(|times| *times += 1).or_insert(1);
                let rest = (times > 1).then(|| waits::pause(started.elapsed()));
                let limit = haste.attempt_limit(size, started.elapsed());
                let counts = haste != Haste::Download || times <= DOWNLOADS_PER_VOTER;
                let progress = if counts { progress.clone() } else { Progress::since(started) };
                let attempt = &attempt;
                let attempt = move || attempt(index, progress);
                attempts.push(self.fetch_vote(voter, rest, limit, attempt));
            }
            let give_up_at = progress.last_sign_of_life().checked_add(self.patience);
            let slow_at = Instant::now() + self.slow_vote();
            let wake_at = last_call.unwrap_or(give_up_at.map_or(slow_at, |it| it.min(slow_at)));
            tokio::select! {
                biased;
                Some((index, vote)) = attempts.next() => {
                    running.remove(&index);
                    heard.insert(index);
                    match vote {
                        Ok(vote) => _ = votes.insert(index, vote),
                        Err(error) => {
                            last_failure = Some(format!("{}: {}", self.url(index), error.reason()));
                            asks_all = true;
                        }
                    }
                }
                () = sleep_until(wake_at) => asks_all = true,
            }
            let winner = self.count(&votes, &electorates.lock());
            if let Some(index) = winner {
                let wording = self.word(&votes, index, &electorates.lock());
                if wording.as_ref().is_some_and(|it| !it.is_whole)
                    && Instant::now() < *last_call.get_or_insert(slow_at)
                    && self
                        .voters(&electorates.lock(), true)
                        .iter()
                        .any(|it| !heard.contains(&it.0))
                {
                    asks_all = true;
                    continue;
                }
                return self.conclude(votes, index, wording).await;
            }
            last_call = None;
            is_split = votes.values().zip(votes.values().skip(1)).any(|(a, b)| !a.agrees_with(b));
            asks_all |= is_split || running.is_empty();
            let is_in_trouble = (last_failure.is_some() || is_split)
                && !matches!(haste, Haste::Download | Haste::Wait);
            let since = if is_in_trouble { started } else { progress.last_sign_of_life() };
            if since.elapsed() >= self.patience {
                let count = || format!("{} answered, and no majority agrees", votes.len());
                let last_failure = last_failure.unwrap_or_else(count);
                return Err(self.unreachable(started, last_failure));
            }
        }
    }

    /// How long a poll waits for its bare majority.
    pub(crate) fn slow_vote(&self) -> Duration {
        let latency = self.state.lock().latency;
        latency.slow_answer() + latency.haste().leisure()
    }

    /// Whom to ask, and whether each is an alias: all who may have a vote, or a bare majority.
    fn voters(&self, electorates: &[Electorate], all: bool) -> Vec<(Index, bool)> {
        let electorates: Vec<_> = electorates.iter().map(|it| &it.members).collect();
        electorates.iter().for_each(|electorate| self.enlist(&urls_of(electorate)));
        let state = self.state.lock();
        let voter = |&index: &Index| {
            let keys = electorates.iter().map(|it| (it, proven(&state.urls[index], it)));
            let is_alias = index < self.given && keys.clone().any(|(_, key)| key.is_none());
            let is_member = keys.clone().any(|(it, key)| key.is_some_and(|key| it.includes(key)));
            (is_alias || is_member).then_some((index, is_alias))
        };
        let mut voters: Vec<_> = state.round.iter().filter_map(voter).collect();
        voters.sort_by_key(|(index, _)| {
            (!state.last_majority.contains(index), *index >= self.given, *index != state.preferred)
        });
        if !all {
            voters.truncate(electorates.first().map_or(0, |it| it.members.len() / 2 + 1));
        }
        voters
    }

    async fn fetch_vote<T, Attempt: Future<Output = Result<T, ApiError>>>(
        &self,
        (index, is_alias): (Index, bool),
        rest: Option<Duration>,
        limit: Duration,
        attempt: impl FnOnce() -> Attempt,
    ) -> (Index, Result<Vote<T>, ApiError>) {
        OptionFuture::from(rest.map(|rest| sleep(self.jitter(rest)))).await;
        let vote = async {
            let claim = if is_alias { Some(self.address_of(index).await?) } else { None };
            match with_report(attempt()).await {
                (Err(error), _) if error.retryable => Err(error),
                (answer, history) => Ok(Vote { claim, answer, history }),
            }
        };
        (index, self.limit(index, limit, vote).await)
    }

    /// One of those who agree, if they are enough.
    fn count<T: PartialEq>(&self, votes: &Votes<T>, electorates: &[Electorate]) -> Option<Index> {
        votes.iter().find_map(|(&first, vote)| {
            let alike = votes.iter().filter(|(_, other)| other.agrees_with(vote));
            let alike = Vec::from_iter(alike.map(|(index, _)| *index));
            self.are_enough(&alike, votes, electorates).then(|| {
                self.state.lock().last_majority = alike.into_iter().collect();
                first
            })
        })
    }

    /// Whether `these` of the voters are a majority.
    fn are_enough<T>(&self, these: &[Index], votes: &Votes<T>, electorates: &[Electorate]) -> bool {
        let state = self.state.lock();
        let compared_with_half = |Electorate { members, former, .. }: &Electorate| {
            let proven = |index: &Index| proven(&state.urls[*index], members);
            let by_proof = these.iter().filter_map(proven);
            let given = these.iter().filter(|index| **index < self.given);
            let has_left =
                |index: Index| former.iter().any(|it| it.place == state.urls[index].place);
            let claim = |index: &Index| votes[index].claim.filter(|_| !has_left(*index));
            let by_claim = given.filter_map(|index| proven(index).or(claim(index)));
            let count = |keys: BTreeSet<_>| keys.intersection(&members.addresses()).count();
            (2 * count(by_proof.collect()).max(count(by_claim.collect())))
                .cmp(&members.members.len())
        };
        electorates.iter().any(|it| compared_with_half(it).is_gt())
            && electorates.iter().all(|it| !it.is_latest || compared_with_half(it).is_ge())
    }

    /// What to show of the `winner`'s answer, if that is a refusal.
    fn word<T>(
        &self,
        votes: &Votes<T>,
        winner: Index,
        electorates: &[Electorate],
    ) -> Option<Wording> {
        let code = votes[&winner].answer.as_ref().err()?.code;
        let refusals =
            votes.iter().filter_map(|(&index, it)| Some((index, it.answer.as_ref().err()?)));
        let refusals = Vec::from_iter(refusals.filter(|(_, it)| it.code == code));
        Some(wording::agree(&refusals, |these| self.are_enough(these, votes, electorates)))
    }

    /// Notes how far the history of the `winner`'s majority goes, and gives its answer.
    async fn conclude<T: PartialEq>(
        &self,
        mut votes: Votes<T>,
        winner: Index,
        wording: Option<Wording>,
    ) -> Result<T, Error> {
        let alike = votes.values().filter(|vote| vote.agrees_with(&votes[&winner]));
        // The voter that names no head may be the only honest one.
        let reports: Option<_> = alike.map(|vote| vote.history).collect();
        let advance = reports.and_then(|it| self.chains.lock().history.advance(it));
        if let Some(advance) = advance {
            Box::pin(notes::advance(advance)).await;
        }
        let answer = votes.remove(&winner).expect("it has voted").answer;
        Ok(wording.map_or(answer, |it| Err(it.refusal))?)
    }
}
