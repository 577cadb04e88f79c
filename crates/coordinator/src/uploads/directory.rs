//! Keeps the [`Directory`] of every member's workers.
//!
//! It is only advice to clients, so it is exchanged outside the log, and taken on each member's word.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Market, Member};
use coppice_proof::Address;
use coppice_protocol::{Directory, Holder, MAX_WORKERS, RpcUrl, WorkerAddress, codec};
use coppice_worker::Listing;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::peers::{Peers, Topic};
use crate::replica::Replica;
use crate::storage::Storage;
use crate::timeouts::DIRECTORY_INTERVAL;

const MAX_ADDRESS_BYTES: usize = 300;

/// Asks the other members for their workers.
pub(crate) struct Discovery {
    pub(crate) peers: Arc<Peers>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) latest: Mutex<Arc<Directory>>,
}

impl Discovery {
    /// The latest directory. It is the same `Arc` for as long as nothing changes.
    pub(crate) fn directory(&self) -> Arc<Directory> {
        self.latest.lock().clone()
    }

    /// Tells a peer of this coordinator's workers.
    pub(crate) fn answer(&self) -> Bytes {
        codec::encode(&self.storage.workers.listed())
    }

    pub(crate) async fn run(self: Arc<Self>) {
        let mut known: BTreeMap<Address, Vec<WorkerAddress>> = BTreeMap::new();
        let is_sound = |workers: &[WorkerAddress]| {
            workers.len() <= MAX_WORKERS
                && workers
                    .iter()
                    .all(|it| it.address.as_ref().is_none_or(|it| it.len() <= MAX_ADDRESS_BYTES))
        };
        loop {
            known.insert(self.replica.own, self.storage.workers.listed());
            let directory = self.replica.look(|market| compile(&known, market)).await;
            if directory != *self.directory() {
                *self.latest.lock() = Arc::new(directory);
            }
            let (peers, question) =
                (self.replica.colleagues(), self.peers.message(Topic::Workers, &()));
            let answers = self.peers.ask_each::<Vec<_>>(peers, question, 2 * DIRECTORY_INTERVAL);
            let (answers, ()) = tokio::join!(answers, sleep(DIRECTORY_INTERVAL));
            known.extend(answers.into_iter().filter(|(_, workers)| is_sound(workers)));
        }
    }
}

/// Lists the members whose votes count. Of one that has not answered yet, the built-in worker.
fn compile(known: &BTreeMap<Address, Vec<WorkerAddress>>, market: &Market) -> Directory {
    let (membership, Listing { name, address, weight }) =
        (market.membership(), Listing::built_in());
    let built_in = WorkerAddress { name, address, weight };
    let voters = membership.quorum().members();
    let holder = |member: &Member| Holder {
        coordinator: member.address,
        url: RpcUrl::of(member).to_string(),
        in_service: market.is_present(member.address),
        workers: known.get(&member.address).cloned().unwrap_or_else(|| vec![built_in.clone()]),
    };
    let is_listed =
        |it: &&Member| voters.contains(&it.address) && it.rpc_url.parse::<RpcUrl>().is_ok();
    Directory { holders: membership.enrolled().filter(is_listed).map(holder).collect() }
}
