//! Which coordinator a call goes to first, and which next.
//!
//! Each client has its own *round* of the coordinators: a *home* first, and the rest shuffled, so
//! that a failed coordinator's clients scatter evenly. Calls start at the *preferred* coordinator,
//! which is whichever last proved quicker than the one before. A client that is away from home
//! looks in now and then, and moves back when it can, so load evens out again after a failure.
//! But a liar is always ready, so a client that suspects one takes a new home.

use std::{sync::Arc, time::Duration};

use coppice_protocol::RpcUrl;
use rand::Rng;
use tokio::time::Instant;

use super::{Index, State, Transport};

/// The longest between two looks at home, while away.
const HOMESICKNESS: Duration = Duration::from_secs(30);

impl Transport {
    pub(super) fn home(&self) -> Index {
        self.state.lock().round[0]
    }

    /// The round, turned so that `index` comes last if it is still there.
    pub(super) fn after(&self, index: Index) -> Vec<Index> {
        let mut round = self.state.lock().round.clone();
        turn_past(&mut round, index);
        round
    }

    /// The coordinator that calls start at.
    pub(crate) fn preferred(self: &Arc<Self>) -> Index {
        let mut state = self.state.lock();
        if state.look_home_at.is_some_and(|due| due <= Instant::now()) {
            state.look_home_at = Some(state.next_look_home());
            if !state.latency.is_strained() {
                tokio::spawn(Arc::clone(self).look_home(state.preferred));
            }
        }
        state.preferred
    }

    pub(crate) fn preferred_url(&self) -> RpcUrl {
        let state = self.state.lock();
        state.urls[state.preferred].clone()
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

    /// Leaves `index` for good: the round is turned, so that the next is the home and `index` is last.
    pub(crate) fn move_home_from(&self, index: Index) {
        turn_past(&mut self.state.lock().round, index);
        self.leave(index);
    }

    /// Moves the preference, unless another call has already, and stops using `from` as the spare.
    pub(super) fn prefer(&self, from: Index, to: Index) {
        let mut state = self.state.lock();
        if state.preferred == from && from != to {
            tracing::debug!(from = %state.urls[from], to = %state.urls[to], "changed coordinator");
            state.preferred = to;
            state.look_home_at = (to != state.round[0]).then(|| state.next_look_home());
        }
        if from != to {
            state.replace_spare(from);
        }
        state.hang_up();
    }

    /// Puts those of `members` that the round lacks at its end, so that it keeps its home.
    pub(crate) fn enlist(&self, members: &[RpcUrl]) {
        let state = &mut *self.state.lock();
        for url in members {
            if !state.reaches(url) {
                state.add(state.round.len(), url);
            }
        }
    }

    /// Indexes for those of `members` that the round lacks. They stay out of it.
    pub(crate) fn beyond_the_round(&self, members: &[RpcUrl]) -> Vec<Index> {
        let state = &mut *self.state.lock();
        let lacking = Vec::from_iter(members.iter().filter(|url| !state.reaches(url)));
        let index_of = |url| {
            let known = state.urls.iter().position(|it| it == url);
            known.unwrap_or_else(|| state.new_index(url))
        };
        lacking.into_iter().map(index_of).collect()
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
            if !state.reaches(url) {
                let place = state.random.random_range(0..=state.round.len());
                state.add(place, url);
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
            state.look_home_at = Some(state.next_look_home());
        }
    }
}

fn turn_past(round: &mut [Index], index: Index) {
    let place = round.iter().position(|other| *other == index);
    round.rotate_left(place.map_or(0, |place| place + 1));
}

impl State {
    fn reaches(&self, url: &RpcUrl) -> bool {
        self.round.iter().any(|index| self.urls[*index].reaches(url))
    }

    fn add(&mut self, place: usize, url: &RpcUrl) {
        let index = self.new_index(url);
        self.round.insert(place, index);
    }

    fn new_index(&mut self, url: &RpcUrl) -> Index {
        self.urls.push(url.clone());
        self.channels.push(None);
        self.urls.len() - 1
    }

    fn next_look_home(&mut self) -> Instant {
        Instant::now() + self.jitter(HOMESICKNESS)
    }
}
