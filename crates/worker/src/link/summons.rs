//! A *summons* tells a worker that has no link where its coordinator has moved to.
//!
//! The coordinator repeats it for as long as the worker is away, so the worker saves nothing. A wrong
//! place costs only time, since whoever answers there must prove the coordinator's key.

use std::io;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::{CONNECT_TIMEOUT, COORDINATOR_TIMEOUT, hear, say};

/// Where a worker looks for its coordinator's peer port.
pub struct Home(Mutex<Places>);

struct Places {
    /// The first is from the worker's settings, and the others are from the latest summons.
    all: Vec<String>,
    /// Counts the attempts, so that the places take turns.
    turn: usize,
}

impl Home {
    /// It starts with the `configured` place, which it never gives up.
    pub fn new(configured: String) -> Home {
        Home(Mutex::new(Places { all: vec![configured], turn: 0 }))
    }

    /// The place to dial now.
    pub fn next(&self) -> String {
        let Places { all, turn } = &mut *self.0.lock();
        let place = all[*turn % all.len()].clone();
        *turn += 1;
        place
    }

    /// Takes in a summons. The other end of `stream` must have proved to be this worker's coordinator.
    pub async fn hear(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let places: Option<Vec<String>> = timeout(COORDINATOR_TIMEOUT, hear(&mut stream)).await??;
        self.0.lock().all.splice(1.., places.unwrap_or_default());
        say(&mut stream, &()).await
    }
}

/// Tells the worker at the other end that its coordinator is at one of these `places`.
pub async fn summon<Stream: AsyncRead + AsyncWrite + Unpin>(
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
