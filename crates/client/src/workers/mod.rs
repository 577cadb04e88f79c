//! Long bytes go straight to workers ([`put`]) and come straight from them ([`get`]).
//!
//! The [`Directory`] that names the workers is one coordinator's word. So a holder counts only if
//! the client knows its coordinator already, and a worker must show that coordinator's signature.
//! Whatever fails here is done again through a coordinator.

mod get;
mod put;

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_proof::{Address, JobId};
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{Directory, Holder, RpcUrl, Security, WorkerAddress};
use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::transport::Channel;

use crate::timeouts::{DIRECTORY_LIFETIME, IDLE_WORKER_CONNECTION, SUSPICION};
use crate::transport::{Server, call};
use crate::{Client, Error};

/// What a client knows of the network's workers.
#[derive(Default)]
pub(crate) struct Workers {
    /// Whether the client sends one copy to one coordinator instead.
    pub(crate) is_unused: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    directory: Option<Arc<Directory>>,
    /// When to ask for it again. A work stream tells of every change, so then this is unset.
    stale_at: Option<Instant>,
    /// By `host:port`, each with the time of its last use.
    channels: BTreeMap<String, (Channel, Instant)>,
    /// Until when each `host:port` that failed is tried last.
    suspects: BTreeMap<String, Instant>,
}

/// One port that takes and gives blobs.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Target {
    coordinator: Address,
    url: RpcUrl,
    server: Server,
}

impl Workers {
    pub(crate) fn new(is_unused: bool) -> Workers {
        Workers { is_unused, ..Workers::default() }
    }

    /// Takes the directory that came on a work stream.
    pub(crate) fn hear(&self, directory: Directory) {
        let state = &mut *self.state.lock();
        (state.directory, state.stale_at) = (Some(Arc::new(directory)), None);
    }

    fn suspect(&self, target: &Target) {
        let (suspects, now) = (&mut self.state.lock().suspects, Instant::now());
        suspects.retain(|_, until| now < *until);
        suspects.insert(target.url.place.clone(), now + SUSPICION);
    }

    fn is_suspect(&self, target: &Target) -> bool {
        let state = self.state.lock();
        state.suspects.get(&target.url.place).is_some_and(|until| Instant::now() < *until)
    }
}

impl Client {
    /// The coordinators and their workers, as one coordinator last heard of them.
    pub async fn directory(&self) -> Result<Arc<Directory>, Error> {
        let is_fresh = |state: &State| state.stale_at.is_none_or(|at| Instant::now() < at);
        let known = Some(self.workers.state.lock()).filter(|state| is_fresh(state));
        if let Some(directory) = known.and_then(|state| state.directory.clone()) {
            return Ok(directory);
        }
        let directory = Arc::<Directory>::new(call!(self, get_directory, ()).await?);
        let state = &mut *self.workers.state.lock();
        state.stale_at = Some(Instant::now() + DIRECTORY_LIFETIME);
        Ok(state.directory.insert(directory).clone())
    }

    /// A holder's own port, if it is a coordinator that this client knows.
    fn coordinator_of(&self, holder: &Holder) -> Option<Target> {
        let url = self.transport.known_url(&holder.url.parse().ok()?)?;
        let is_another = matches!(url.security, Security::Holder(it) if it != holder.coordinator);
        let (coordinator, server) = (holder.coordinator, Server::Coordinator);
        (!is_another).then_some(Target { coordinator, url, server })
    }

    /// The holder's worker for the proof or witness of `job`.
    fn worker_of(&self, holder: &Holder, job: JobId) -> Option<Target> {
        let own = self.coordinator_of(holder)?;
        let WorkerAddress { name, address, .. } = holder.rank(job).first()?;
        let Some(place) = address else { return Some(own) };
        let security = match own.url.security {
            Security::Cleartext => Security::Cleartext,
            Security::Holder(_) | Security::Authority => Security::Holder(holder.coordinator),
        };
        let url = RpcUrl { security, ..place.parse().ok()? };
        Some(Target { url, server: Server::Worker(*name), ..own })
    }

    /// A connection that is open anyway is used first: an overloaded port is slowest at handshakes.
    fn worker_stub(&self, Target { url, server, .. }: &Target) -> WorkerClient<Channel> {
        let channel = self.transport.open_channel(url).unwrap_or_else(|| {
            let (channels, now) = (&mut self.workers.state.lock().channels, Instant::now());
            channels.retain(|_, (_, used_at)| now < *used_at + IDLE_WORKER_CONNECTION);
            let connect = || (self.transport.connect(url, *server), now);
            let (channel, used_at) = channels.entry(url.to_string()).or_insert_with(connect);
            *used_at = now;
            channel.clone()
        });
        WorkerClient::new(channel)
    }

    /// The connection may be dead without TCP knowing, so the next attempt gets a new one.
    fn give_up_on(&self, target: &Target) {
        self.workers.suspect(target);
        self.workers.state.lock().channels.remove(&target.url.to_string());
    }
}
