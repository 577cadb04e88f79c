//! Tells the other members of this coordinator's workers, and tells those workers of everybody's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::Member;
use coppice_proof::Address;
use coppice_protocol::codec;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::machine::Tasks;
use crate::peers::{Peers, Topic};
use crate::replica::Replica;
use crate::storage::Workers;

/// How often the workers are announced, besides whenever one comes or goes.
const INTERVAL: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);

/// Keeps every member's directory of workers current.
pub(crate) struct Announcer {
    pub(crate) peers: Arc<Peers>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) workers: Arc<Workers>,
    pub(crate) tasks: Tasks,
}

impl Announcer {
    /// A process that has had no remote worker tells each member so just once, since an earlier one may have had some.
    pub(crate) async fn run(self) {
        let Announcer { peers, replica, workers, tasks } = self;
        let (mut has_had_workers, told) = (false, Arc::new(Mutex::new(BTreeSet::new())));
        loop {
            workers.review();
            let listings = workers.listings();
            let place = |member: &Member| (member.address, peers.place_of(member));
            let members = replica.membership.lock().enrolled().map(place).collect();
            workers.directory.set_members(replica.own, members);
            workers.directory.hear(replica.own, listings.clone());
            has_had_workers |= !listings.is_empty();
            let mut due = replica.colleagues();
            due.retain(|member| has_had_workers || !told.lock().contains(member));
            if !due.is_empty() {
                let (peers, told) = (peers.clone(), told.clone());
                let message = peers.message(Topic::Workers, &listings);
                tasks.spawn(async move {
                    let answers = peers.ask_each::<()>(due, message, PATIENCE).await;
                    told.lock().extend(answers.into_iter().map(|(member, ())| member));
                });
            }
            // A market that replays the log may still list a key that has been removed.
            let mut all = workers.directory.all();
            all.retain(|source| peers.id_of(source.coordinator).is_some());
            let keep_warm = replica.has_short_window.load(Ordering::Relaxed);
            for at in workers.not_introduced_to(&all, keep_warm) {
                let all = all.clone();
                tasks.spawn(async move {
                    at.worker.introduce(all).await;
                    if keep_warm {
                        at.worker.keep_warm().await;
                    }
                });
            }
            let _ = timeout(INTERVAL, workers.changed.notified()).await;
        }
    }
}

/// Takes in another member's announcement.
pub(crate) fn answer_announcement(
    workers: &Workers,
    member: Address,
    body: &[u8],
) -> Option<Bytes> {
    workers.directory.hear(member, codec::decode(body)?);
    Some(Bytes::new())
}
