//! Observations: how a node learns that its machine was restored together with its memory.
//!
//! Such a restore takes back the disk, the [watermark](super::watermark) and the incarnation, and
//! perhaps the running process. Nothing on the machine shows the loss, so the peers remember for it.
//!
//! - **A [`Moment`] never falls** within one incarnation, unless the machine is restored.
//! - **Each node keeps the latest moment that it has seen of each peer,** and shows it to that peer
//!   with every request and answer. Peers that have nothing else to say compare moments regularly.
//! - **A node that is shown a moment later than its present one has been restored.** It takes no
//!   further part in Raft, and passes the gate as a node with an old disk does. Only the node itself
//!   can judge: to a peer, an earlier moment looks like a delayed message.
//! - **A node seals its moments,** so no peer can stop it with a moment that never was.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Watermark;
use super::moment::Moment;
use crate::disk::ObservationStore;
use crate::{NodeId, Transport};

/// Far more peers than a cluster has in its life.
const MAX_PEERS: usize = 1 << 10;
/// A crash forgets the observations of about this long. Each save is one small write, and no sync.
const SAVING_PAUSE: Duration = Duration::from_millis(100);
/// The node's signature of this statement is the secret behind its seals, and is never sent.
const SECRET_STATEMENT: &[u8] = b"the secret that seals this node's moments";

/// A moment, with a keyed hash that only its node can make or check.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct KeyedMoment {
    moment: Moment,
    seal: [u8; 16],
}

/// What one end of a call tells the other.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Moments {
    /// The sender's present moment. A node has none until it has caught up.
    own: Option<KeyedMoment>,
    /// The latest moment that the sender has seen of the receiver.
    sighted: Option<KeyedMoment>,
}

impl Moments {
    /// Whether the receiver has ever sent a moment. Release 0.1 sends none, and is sent none.
    pub(crate) fn are_understood(&self) -> bool {
        self.sighted.is_some()
    }
}

/// The latest moment that this node has seen of each peer.
pub(crate) struct Observations {
    latest: Mutex<BTreeMap<NodeId, KeyedMoment>>,
    store: Box<dyn ObservationStore>,
    watermark: Watermark,
    secret: [u8; blake3::KEY_LEN],
}

impl Observations {
    pub(crate) fn new(
        store: Box<dyn ObservationStore>,
        watermark: Watermark,
        transport: &dyn Transport,
    ) -> Self {
        let latest = Mutex::new(postcard::from_bytes(&store.load()).unwrap_or_default());
        let secret = blake3::derive_key("coppice moment 1", &transport.sign(SECRET_STATEMENT));
        Self { latest, store, watermark, secret }
    }

    pub(crate) fn tell(&self, peer: NodeId) -> Moments {
        let own = self.watermark.moment().map(|moment| self.seal(moment));
        Moments { own, sighted: self.latest.lock().get(&peer).copied() }
    }

    pub(crate) fn hear(&self, peer: NodeId, told: Moments) -> io::Result<()> {
        if let Some(theirs) = told.own {
            let mut latest = self.latest.lock();
            let has_room = latest.len() < MAX_PEERS;
            if latest.get(&peer).map_or(has_room, |known| known.moment < theirs.moment) {
                latest.insert(peer, theirs);
            }
        }
        let genuine = told.sighted.filter(|it| self.seal(it.moment).seal == it.seal);
        genuine.map_or(Ok(()), |it| self.watermark.note_observation(it.moment))
    }

    fn seal(&self, moment: Moment) -> KeyedMoment {
        let encoded = postcard::to_extend(&moment, Vec::new()).expect("a moment serialises");
        let hash = blake3::keyed_hash(&self.secret, &encoded);
        KeyedMoment { moment, seal: *hash.as_bytes().first_chunk().expect("a hash is longer") }
    }

    /// Keeps the observations for this node's next process.
    pub(crate) async fn keep_saving(&self) -> Infallible {
        let mut saved = Vec::new();
        loop {
            sleep(SAVING_PAUSE).await;
            let latest = postcard::to_extend(&*self.latest.lock(), Vec::new());
            let latest = latest.expect("moments serialise");
            if latest != saved {
                self.store.save(latest.clone()).await;
                saved = latest;
            }
        }
    }
}
