//! Remote workers, numbered from 0 across the whole cluster.

use std::fs;

use coppice_coordinator::Revocations;
use coppice_proof::MachineName;
use coppice_protocol::tls::Certificate;
use coppice_protocol::{LinkedWorker, Member};
use coppice_worker::server::{self, Config, WorkerError};

use super::Cluster;
use super::host::{Host, Port};
use crate::{PATIENCE, eventually};

pub(super) struct WorkerSeat {
    node: usize,
    name: MachineName,
    config: Config,
    pub(super) host: Option<Host<WorkerError>>,
    _port: Port,
}

impl Cluster {
    /// Starts a new worker of `node`, and waits until that lists it.
    pub async fn add_worker(&mut self, node: usize) -> usize {
        let worker = self.issue_worker(node);
        self.restart_worker(worker);
        self.listed(worker).await;
        worker
    }

    /// Makes a credential and a config for a new worker of `node`, but does not start it.
    pub fn issue_worker(&mut self, node: usize) -> usize {
        let (worker, seat, port) = (self.workers.len(), &self.seats[node], Port::reserve());
        let name = format!("worker-{worker}").parse().expect("a valid name");
        let folder = self.folder.path().join(format!("worker-{worker}"));
        let config = Config {
            genesis: seat.config.genesis.clone(),
            drain_timeout: PATIENCE,
            ballast: false,
            limits: seat.config.limits,
            backends: seat.config.backends.clone(),
            ..Config::new(&folder, &seat.config.peer_listen.to_string(), port.address())
        };
        let credential = Certificate::for_worker(&seat.key, name).to_secret_pem();
        fs::create_dir(folder)
            .and_then(|()| fs::write(&config.credential, credential))
            .expect("a disk");
        self.workers.push(WorkerSeat { node, name, config, host: None, _port: port });
        worker
    }

    /// A worker's config, which takes effect when it is next started.
    pub fn worker_config(&mut self, worker: usize) -> &mut Config {
        &mut self.workers[worker].config
    }

    /// What its coordinator says of a worker, if it answers and lists it.
    pub async fn worker_status(&self, worker: usize) -> Option<LinkedWorker> {
        let WorkerSeat { node, name, .. } = self.workers[worker];
        self.status(node).await?.workers.into_iter().find(|status| status.name == name)
    }

    /// Waits until its coordinator lists a worker.
    pub async fn listed(&self, worker: usize) -> LinkedWorker {
        let wanted = format!("worker {worker} to be listed");
        eventually(&wanted, async || self.worker_status(worker).await).await
    }

    /// Starts a worker that is down, without waiting for it to be listed.
    pub fn restart_worker(&mut self, worker: usize) {
        let WorkerSeat { config, host, .. } = &mut self.workers[worker];
        assert!(host.is_none(), "worker {worker} is running already");
        let config = config.clone();
        *host = Some(Host::start(|stop| server::run(config, async { _ = stop.await })));
    }

    /// Ends a worker without warning. What it had written survives, as after `kill -9`.
    pub fn kill_worker(&mut self, worker: usize) {
        self.take_worker(worker).kill().expect("the worker was well");
    }

    /// Kills a worker and empties its disk.
    pub fn wipe_worker(&mut self, worker: usize) {
        self.kill_worker(worker);
        fs::remove_dir_all(&self.workers[worker].config.data_dir).expect("the disk can be emptied");
    }

    /// Asks a worker to stop, and waits until it has drained and gone.
    pub async fn drain_worker(&mut self, worker: usize) {
        self.stop_worker(worker).await.expect("the worker was well, and has drained");
    }

    /// Asks a worker to stop, and gives what it ended with.
    pub async fn stop_worker(&mut self, worker: usize) -> Result<(), WorkerError> {
        let host = self.take_worker(worker);
        tokio::task::spawn_blocking(|| host.stop()).await.expect("a worker never panics")
    }

    /// Revokes a worker's credential.
    pub fn revoke_worker(&self, worker: usize) {
        let WorkerSeat { node, name, .. } = self.workers[worker];
        let revocations = Revocations::of(&self.seats[node].config).expect("a sound config");
        revocations.add(name).expect("a disk");
    }

    /// Each worker's coordinator, but with the worker's public port in place of its own, and no peer port.
    pub(crate) fn worker_ports(&self) -> impl Iterator<Item = Member> {
        self.workers.iter().map(|worker| Member {
            rpc_url: format!("https://{}", worker.config.listen),
            peer: String::new(),
            ..self.seats[worker.node].member()
        })
    }

    fn take_worker(&mut self, worker: usize) -> Host<WorkerError> {
        self.workers[worker].host.take().expect("the worker is running")
    }
}
