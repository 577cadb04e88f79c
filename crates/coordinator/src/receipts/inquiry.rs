//! Asks the others which punctual requests this node's disk may have lost, after a start that cannot rule that out.
//!
//! If a majority had a request, and only a minority has failed, then one that has not failed either
//! has it still, or has put a doubt in the log. So a node that hears from all those, and reads the
//! log afterwards, misses none. It waits a while for the rest too: many may have merely crashed.
//!
//! A peer may lie. So it must show a request that the prover has signed. That goes into the log ahead of
//! the doubt, for those who will have only the doubt to go by.
//!
//! A change of members loses disks too. So each node asks again while both the old and the new members
//! count, and only then says that it is ready to go on without the old.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Checkup, Doubt, Market, Stage};
use coppice_proof::{Address, Digest};
use coppice_protocol::log::{MAX_GROUP, Record, Request};
use coppice_protocol::{Opener, codec};
use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::chores::MAX_PROOFS;
use crate::log::{Identity, Log};
use crate::peers::{Peers, Topic};
use crate::replica::{Exhibits, Memory, Replica};

const PAUSE: Duration = Duration::from_millis(100);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// A peer that gives no answer for this long, while the log goes on, has failed. A slash that needs
/// this node's word waits meanwhile, so this is well below the time after which a lease is excused.
const FAILED_AFTER: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Answer {
    requests: Vec<(Doubt, Digest)>,
    exhibits: Exhibits,
    /// Whether its own inquiry is over.
    is_whole: bool,
}

/// A peer has `None` once it has left a question unanswered while this node was in service.
type Answers = BTreeMap<Address, Option<Answer>>;

pub(crate) struct Inquirer {
    pub(crate) identity: Arc<Identity>,
    pub(crate) opener: Arc<Opener>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
}

/// There is no answer until this node has read its own memos.
pub(crate) async fn answer_inquiry(replica: &Replica) -> Option<Bytes> {
    let answer = |market: &Market| {
        let mut holdings = replica.holdings.lock();
        let is_whole = holdings.memory == Memory::Whole;
        (holdings.memory != Memory::Unread).then(|| Answer {
            requests: holdings.list_for_peer(market),
            exhibits: holdings.exhibits(market, |_, _| true),
            is_whole,
        })
    };
    Some(codec::encode(&replica.look(answer).await?))
}

impl Inquirer {
    /// The two inquiries may overlap, so that a dead member is waited for only once.
    pub(crate) async fn run(self) {
        tokio::join!(self.recover(), self.take_over());
    }

    fn memory(&self) -> Memory {
        self.replica.holdings.lock().memory
    }

    async fn recover(&self) {
        let answers = self.ask_around(|| self.memory() == Memory::Whole).await;
        while self.memory() == Memory::Unread {
            sleep(PAUSE).await;
        }
        if self.memory() != Memory::Whole {
            self.report_doubts(answers).await;
            self.replica.holdings.lock().memory = Memory::Whole;
        }
    }

    async fn take_over(&self) {
        loop {
            let membership = self.replica.membership();
            let change =
                (membership.stage() == Some(Stage::Joint)).then(|| membership.latest().serial);
            if change.is_some() && change != self.replica.holdings.lock().taken_over {
                let answers = self.ask_around(|| false).await;
                while self.memory() != Memory::Whole {
                    sleep(PAUSE).await;
                }
                self.report_doubts(answers).await;
                self.replica.holdings.lock().taken_over = change;
            }
            sleep(PAUSE).await;
        }
    }

    /// Puts in the log those of one peer's `exhibits` that are genuine.
    async fn report_exhibits(&self, exhibits: Exhibits) {
        let mut opened = Vec::new();
        for ((lease, kind), sealed) in exhibits {
            if self.replica.look(|market| market.lacks_exhibit(lease, kind)).await {
                let exhibit = Request::open(&sealed, &self.opener).ok().and_then(|it| it.exhibit());
                opened.extend(exhibit.map(|it| (it, sealed)));
            }
        }
        let record = |market: &Market| {
            let news = opened.iter().filter(|(exhibit, _)| market.heeds_exhibit(*exhibit));
            let news = Vec::from_iter(news.take(MAX_GROUP).map(|(_, sealed)| sealed.clone()));
            (!news.is_empty()).then_some(Record::Exhibits(news))
        };
        while let Some(record) = self.replica.look(record).await {
            if !matches!(self.log.commit(&record).await.as_deref(), Ok([_, ..])) {
                sleep(PAUSE).await;
            }
        }
    }

    async fn report_doubts(&self, answers: Vec<Answer>) {
        let (coordinator, holdings) = (self.replica.own, &self.replica.holdings);
        while self.log.barrier().await.is_err() {
            sleep(PAUSE).await;
        }
        let mut listed = Vec::new();
        for Answer { requests, exhibits, .. } in answers {
            listed.extend(requests);
            self.report_exhibits(exhibits).await;
        }
        let checkup = |market: &Market| {
            let doubts = holdings.lock().doubts(&listed, market, coordinator);
            let doubts = Vec::from_iter(doubts.into_iter().take(MAX_PROOFS));
            let (signed_at, (rates, abstentions, punctual)) =
                (market.lease_time(), Default::default());
            let has_doubts = !doubts.is_empty();
            has_doubts.then_some(Checkup {
                coordinator,
                signed_at,
                rates,
                abstentions,
                punctual,
                doubts,
            })
        };
        while let Some(checkup) = self.replica.look(checkup).await {
            let record = Record::Checkup(self.identity.seal(checkup));
            if !matches!(self.log.commit(&record).await.as_deref(), Ok([Ok(_)])) {
                sleep(PAUSE).await;
            }
        }
    }

    /// It begins at once, since those who let this node through its gate may fail soon after.
    /// Each peer is asked on its own, so that a silent one holds up no other.
    async fn ask_around(&self, is_needless: impl Fn() -> bool) -> Vec<Answer> {
        let answers = Mutex::new(Answers::new());
        let ask_everybody = async {
            let (mut asked, mut asks) = (BTreeSet::new(), FuturesUnordered::new());
            loop {
                let new = self.peers.acquaintances().into_iter().filter(|it| asked.insert(*it));
                asks.extend(new.map(|peer| self.ask_until_whole(peer, &answers)));
                let _ = timeout(PAUSE, asks.by_ref().chain(stream::pending()).count()).await;
            }
        };
        tokio::select! {
            biased;
            () = ask_everybody => {}
            () = self.until_enough(&answers, is_needless) => {}
        }
        answers.into_inner().into_values().flatten().collect()
    }

    async fn ask_until_whole(&self, peer: Address, answers: &Mutex<Answers>) {
        loop {
            let question = self.peers.message(Topic::Inquiry, &());
            match self.peers.ask::<Answer>(peer, question, ANSWER_PATIENCE).await {
                Some(mut answer) => {
                    answer.requests.iter_mut().for_each(|(doubt, _)| doubt.witness = Some(peer));
                    // A peer's own inquiry adds doubts to the log, and nothing to its list.
                    let is_whole = answer.is_whole;
                    answers.lock().entry(peer).or_default().get_or_insert(answer).is_whole =
                        is_whole;
                    if is_whole {
                        return;
                    }
                }
                None if self.replica.is_in_service() => _ = answers.lock().entry(peer).or_default(),
                None => {}
            }
            sleep(PAUSE).await;
        }
    }

    async fn until_enough(&self, answers: &Mutex<Answers>, is_needless: impl Fn() -> bool) {
        let is_enough = |waited| {
            let (own, quorum) = (self.replica.own, self.replica.membership().quorum());
            let answers = answers.lock();
            let answer = |member| answers.get(&member).and_then(Option::as_ref);
            let is_heard = |member: &Address| *member == own || answer(*member).is_some();
            let is_whole = |member| match answer(member) {
                Some(answer) => answer.is_whole,
                None => member == own && self.memory() == Memory::Whole,
            };
            // However many have answered, the slowest has its chance.
            self.peers.acquaintances().iter().all(|peer| answers.contains_key(peer))
                && (quorum.members().iter().all(is_heard)
                    || quorum.is_met(is_whole)
                    || is_needless()
                    || waited >= FAILED_AFTER)
        };
        let mut waited = Duration::ZERO;
        loop {
            let (began, was_in_service) = (Instant::now(), self.replica.is_in_service());
            if was_in_service && is_enough(waited) {
                return;
            }
            sleep(PAUSE).await;
            if was_in_service && !is_enough(waited) && self.log.barrier().await.is_ok() {
                waited += began.elapsed().min(ANSWER_PATIENCE);
            }
        }
    }
}
