//! Getting an answer out of a network, some of whose coordinators are down, frozen or cut off.
//!
//! Each client has its own *round* of the coordinators: a *home* first, and the rest shuffled, so
//! that a failed coordinator's clients scatter evenly. Calls start at the *preferred* coordinator,
//! which is whichever last proved quicker than the one before. A client that is away from home
//! looks in now and then, and moves back when it can, so load evens out again after a failure.
//!
//! `race` is one call, `follow` is one stream, and `spare` spreads a busy client's calls. All time
//! is tokio's, and all randomness comes from the seed, so a client can run in a simulation.

mod canvass;
mod dial;
mod follow;
mod pace;
mod race;
mod spare;
#[cfg(test)]
mod tests;
mod trust;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coppice_protocol::{
    ApiError, MAX_RESPONSE_BYTES, NodeStatus, RpcUrl, Wire,
    proto::coordinator_client::CoordinatorClient,
};
pub use dial::{Connection, Dial, Tcp};
pub(crate) use dial::{Connector, parse_url};
pub(crate) use follow::{Feed, Messages};
use futures::future::join_all;
pub(crate) use pace::Haste;
use pace::Pace;
use parking_lot::Mutex;
pub(crate) use race::Progress;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::sync::Notify;
use tokio::time::Instant;
use tonic::transport::Channel;
pub use trust::Roots;

/// The longest between two looks at home, while away.
const HOMESICKNESS: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The generated client of one coordinator.
pub(crate) type Stub = CoordinatorClient<Channel>;

/// Makes the unary call `$method` until it is answered. `$size` is the bytes that it moves, if many.
macro_rules! call {
    ($client:expr, $method:ident, $query:expr) => {
        call!($client, $method, $query, 0)
    };
    ($client:expr, $method:ident, $query:expr, $size:expr) => {
        $client.transport.unary($query, $size, |mut stub, query| async move {
            stub.$method(tonic::Request::new(query)).await
        })
    };
}
pub(crate) use call;

/// A coordinator, by its place in the list of URLs.
pub(crate) type Index = usize;

pub(crate) struct Transport {
    connector: Connector,
    patience: Duration,
    state: Mutex<State>,
    /// Rung whenever a coordinator fails this client, which may mean that it has left.
    pub(crate) trouble: Notify,
}

struct State {
    /// Every coordinator that was ever known. It only grows, so an index stays good.
    urls: Vec<RpcUrl>,
    round: Vec<Index>,
    /// That of the latest membership taken in. A coordinator that is behind may give an older one.
    serial: Option<u64>,
    channels: Vec<Option<Channel>>,
    preferred: Index,
    /// Chosen when the last spare let a call down.
    spare: Option<Index>,
    /// How many unanswered calls started at each coordinator.
    waiting: BTreeMap<Index, usize>,
    /// The coordinator of each stream that is open and speaking.
    streams: Vec<Index>,
    /// When to look at home next. Set while away.
    look_home_at: Option<Instant>,
    pace: Pace,
    random: SmallRng,
}

impl Transport {
    pub(crate) fn new(
        urls: Vec<RpcUrl>,
        connector: Connector,
        patience: Duration,
        seed: u64,
    ) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut round = Vec::from_iter(0..urls.len());
        round.swap(0, (seed % urls.len() as u64) as usize);
        round[1..].shuffle(&mut random);
        let state = State {
            channels: vec![None; urls.len()],
            preferred: round[0],
            spare: None,
            waiting: BTreeMap::new(),
            streams: Vec::new(),
            look_home_at: None,
            pace: Pace::default(),
            random,
            urls,
            round,
            serial: None,
        };
        Self { connector, patience, state: Mutex::new(state), trouble: Notify::new() }
    }

    /// Asks every coordinator about itself, once.
    pub(crate) async fn statuses(&self) -> Vec<(String, Result<NodeStatus, ApiError>)> {
        let ask = |index| async move { (self.url(index), self.status(index).await) };
        let mut round = self.state.lock().round.clone();
        round.sort_unstable();
        join_all(round.into_iter().map(ask)).await
    }

    async fn status(&self, index: Index) -> Result<NodeStatus, ApiError> {
        let mut stub = self.stub(index);
        let ask = async { decode(stub.get_node_status(()).await?.into_inner()) };
        self.limit(index, STATUS_TIMEOUT, ask).await
    }

    /// Gives `attempt` so long. A connection that stays silent may be dead without TCP knowing, so
    /// the next attempt gets a new one, unless a stream shows that it is alive.
    async fn limit<T>(
        &self,
        index: Index,
        limit: Duration,
        attempt: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        pace::within(limit, attempt).await.unwrap_or_else(|| {
            self.state.lock().disconnect(index);
            Err(ApiError::unavailable(format!("silent for {limit:.1?}")))
        })
    }

    fn url(&self, index: Index) -> String {
        self.state.lock().urls[index].to_string()
    }

    fn stub(&self, index: Index) -> Stub {
        let url = self.state.lock().urls[index].clone();
        let connect = || dial::channel(&url, &self.connector);
        let channel = self.state.lock().channels[index].get_or_insert_with(connect).clone();
        Stub::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    fn home(&self) -> Index {
        self.state.lock().round[0]
    }

    /// The round, turned so that `index` comes last if it is still there.
    fn after(&self, index: Index) -> Vec<Index> {
        let mut round = self.state.lock().round.clone();
        let place = round.iter().position(|other| *other == index);
        round.rotate_left(place.map_or(0, |place| place + 1));
        round
    }

    /// The coordinator that calls start at.
    pub(crate) fn preferred(self: &Arc<Self>) -> Index {
        let mut state = self.state.lock();
        if state.look_home_at.is_some_and(|due| due <= Instant::now()) {
            state.look_home_at = Some(Instant::now() + state.jitter(HOMESICKNESS));
            if !state.pace.is_strained() {
                tokio::spawn(Arc::clone(self).look_home(state.preferred));
            }
        }
        state.preferred
    }

    async fn look_home(self: Arc<Self>, away: Index) {
        let ready = self.status(self.home()).await.is_ok_and(|status| status.ready);
        self.prefer(away, if ready { self.home() } else { away });
    }

    /// Prefers the next coordinator of the round, if `index` is still the preferred one.
    pub(crate) fn leave(&self, index: Index) {
        self.trouble.notify_one();
        self.prefer(index, self.after(index)[0]);
    }

    /// Moves the preference, unless another call has already, and stops using `from` as the spare.
    fn prefer(&self, from: Index, to: Index) {
        let mut state = self.state.lock();
        if state.preferred == from && from != to {
            tracing::debug!(from = %state.urls[from], to = %state.urls[to], "changed coordinator");
            state.preferred = to;
            state.look_home_at =
                (to != state.round[0]).then(|| Instant::now() + state.jitter(HOMESICKNESS));
        }
        if from != to {
            state.replace_spare(from);
        }
        state.hang_up();
    }

    /// Takes the coordinators at `members` into the round, and those at `gone` out of it. Each
    /// newcomer gets a random place, so it becomes the home of its share of all clients.
    pub(crate) fn revise(&self, serial: u64, members: &[RpcUrl], gone: &[RpcUrl]) {
        let state = &mut *self.state.lock();
        if state.serial >= Some(serial) {
            return;
        }
        state.serial = Some(serial);
        for url in members {
            if !state.round.iter().any(|index| state.urls[*index].reaches(url)) {
                let place = state.random.random_range(0..=state.round.len());
                state.round.insert(place, state.urls.len());
                state.urls.push(url.clone());
                state.channels.push(None);
            }
        }
        if !members.is_empty() {
            let is_among = |list: &[RpcUrl], url: &RpcUrl| list.iter().any(|it| url.reaches(it));
            let stays = |url| is_among(members, url) || !is_among(gone, url);
            state.round.retain(|index| stays(&state.urls[*index]));
        }
        if !state.round.contains(&state.preferred) {
            state.preferred = state.round[0];
        }
        if state.preferred != state.round[0] && state.look_home_at.is_none() {
            state.look_home_at = Some(Instant::now() + state.jitter(HOMESICKNESS));
        }
    }

    /// Between half of `span` and all of it.
    pub(crate) fn preferred_url(&self) -> RpcUrl {
        let state = self.state.lock();
        state.urls[state.preferred].clone()
    }

    pub(crate) fn jitter(&self, span: Duration) -> Duration {
        self.state.lock().jitter(span)
    }
}

impl State {
    /// Gives up the connection to `index`, unless a stream keeps it open anyway. A second one would
    /// have to queue for its handshake, which an overloaded coordinator attends to last of all.
    fn disconnect(&mut self, index: Index) -> Option<Channel> {
        self.channels[index].take_if(|_| !self.streams.contains(&index))
    }

    /// Between half of `span` and all of it, so that clients that fail together return apart.
    fn jitter(&mut self, span: Duration) -> Duration {
        self.random.random_range(span / 2..=span)
    }
}

/// Reads a coordinator's answer. One that makes no sense is as good as none.
pub(crate) fn decode<T: Wire<W>, W>(answer: W) -> Result<T, ApiError> {
    T::from_wire(answer).map_err(|error| ApiError::unavailable(format!("a bad answer, {error}")))
}
