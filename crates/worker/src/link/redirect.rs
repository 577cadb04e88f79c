//! A *redirect* tells a worker that has no link where its coordinator has moved to.
//!
//! The coordinator repeats it for as long as a worker on its roll is away. A drain takes a worker off the roll,
//! so the worker saves the redirect for its next start. A wrong place costs only time, since whoever answers there must prove the coordinator's key.

use std::path::PathBuf;
use std::{fs, io};

use coppice_market::{Membership, Proposal};
use coppice_proof::Address;
use coppice_protocol::durable;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{CONNECT_TIMEOUT, COORDINATOR_TIMEOUT, hear, say};

/// Where a worker looks for its coordinator's peer port.
pub struct Home {
    places: Mutex<Places>,
    /// The file that has the latest redirect.
    note: PathBuf,
}

struct Places {
    /// The first is from the worker's settings, and the others are from the latest redirect, or hints since.
    all: Vec<String>,
    /// Counts the attempts, so that the places take turns.
    turn: usize,
}

impl Home {
    /// It starts with the `configured` place, which it never gives up.
    pub fn new(configured: String, note: PathBuf) -> Home {
        let noted = fs::read_to_string(&note).unwrap_or_default();
        let all = [configured].into_iter().chain(noted.lines().map(String::from)).collect();
        Home { places: Mutex::new(Places { all, turn: 0 }), note }
    }

    /// The place to dial now.
    pub fn next(&self) -> String {
        let Places { all, turn } = &mut *self.places.lock();
        let place = all[*turn % all.len()].clone();
        *turn += 1;
        place
    }

    /// Also tries these `places`, which another member has named. It may be behind, so no place is given up.
    pub(crate) fn take_hint(&self, mut places: Vec<String>) {
        let all = &mut self.places.lock().all;
        places.retain(|place| !all.contains(place));
        all.extend(places);
    }

    /// Takes in a redirect. The other end of `stream` must have proved to be this worker's coordinator.
    pub async fn hear(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let places: Option<Vec<String>> = timeout(COORDINATOR_TIMEOUT, hear(&mut stream)).await??;
        let places = places.unwrap_or_default();
        let (note, text) = (self.note.clone(), places.join("\n"));
        self.places.lock().all.splice(1.., places);
        spawn_blocking(move || durable::replace(&note, text.as_bytes())).await??;
        say(&mut stream, &()).await
    }
}

/// Tells the worker at the other end that its coordinator is at one of these `places`.
pub async fn redirect<Stream: AsyncRead + AsyncWrite + Unpin>(
    connecting: impl Future<Output = io::Result<Stream>>,
    places: &[String],
) -> io::Result<()> {
    let mut stream = timeout(CONNECT_TIMEOUT, connecting).await??;
    let tell = async {
        say(&mut stream, &places).await?;
        hear::<()>(&mut stream).await.map(drop)
    };
    timeout(COORDINATOR_TIMEOUT, tell).await?
}

/// Where the member with the address `own` may have its peer port.
///
/// A member that has never moved has none, so its workers keep to the route that their operator chose.
pub fn places_since_a_move(chain: &Membership, own: Address) -> Option<Vec<String>> {
    let place =
        |era: &Proposal| Some(era.members.iter().find(|it| it.address == own)?.peer.clone());
    let mut places =
        Vec::from_iter([chain.latest(), chain.present()].into_iter().filter_map(place));
    places.dedup();
    let mut ever = chain.agreements().filter_map(|agreed| place(&agreed.proposal));
    ever.any(|earlier| Some(&earlier) != places.first()).then_some(places)
}
