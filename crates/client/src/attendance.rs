//! Which workers a prover attends: the one that its work stream names, those that have its inputs, and a fallback at each coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use coppice_market::Span;
use coppice_proof::Address;
use coppice_protocol::{ApiError, Hello, InputSource, NetworkId, SignedRequest, WorkerPlace};
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Signer;
use crate::finality::in_background;
use crate::transport::{Duty, Index, Place, Transport};

/// The least and the longest pause before a worker that has failed is attended again.
const WORKER_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
/// The pause before a coordinator with no workers is asked again. Each question costs it a handshake.
const NO_WORKERS_PAUSE: Duration = Duration::from_mins(5);

/// Each road costs its worker a seat and a pulse every second.
const MOST_SOURCE_ROADS: usize = 8;

/// One coordinator, as a prover deals with it.
#[derive(Clone)]
pub(crate) struct Gateway {
    pub(crate) signer: Signer,
    pub(crate) network: NetworkId,
    pub(crate) index: Index,
    pub(crate) coordinator: Address,
}

impl Gateway {
    /// Each coordinator gets a hello of its own, which outranks those that others have seen.
    pub(crate) async fn hello(&self) -> SignedRequest {
        let Span(serial) = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().into();
        let (machine, instance) = (self.signer.machine().machine, self.signer.instance());
        let hello = Hello { serial, machine, instance, coordinator: Some(self.coordinator) };
        self.signer.sign_for(self.network, hello, self.signer.client().reckoned_expiry().await)
    }

    /// Keeps one connection to a worker that the coordinator has named.
    pub(crate) async fn attend(self, duty: Duty, WorkerPlace { name, address }: WorkerPlace) {
        let Some(place) = name.map(|name| (name, address)) else { return };
        let transport = self.signer.client().transport.clone();
        repeat(transport, || self.attend_until_it_fails(duty, &place)).await;
    }

    async fn attend_until_it_fails(&self, duty: Duty, (name, address): &Place) {
        let (transport, worker) = (&self.signer.client().transport, (self.coordinator, *name));
        let hello = self.hello().await;
        let Err(error) = transport.attend((self.index, duty), worker, address, hello).await;
        tracing::debug!(address, %error, "a road to a worker has closed");
    }
}

/// The tasks that keep roads to the workers which have had a prover's inputs. Dropping this closes the roads.
#[derive(Default)]
pub(crate) struct Sources(BTreeMap<Place, RemoteHandle<()>>);

impl Sources {
    /// Has a job's inputs read where the `gateway` says that they are, if a road is open by then.
    pub(crate) fn hear(&mut self, gateway: &Gateway, InputSource { job, worker }: InputSource) {
        let Some(name) = worker.name else { return };
        gateway.signer.client().transport.note_source(job, gateway.index, name);
        if self.0.len() < MOST_SOURCE_ROADS {
            let attend =
                || in_background(gateway.clone().attend(Duty::Source(name), worker.clone()));
            self.0.entry((name, worker.address.clone())).or_insert_with(attend);
        }
    }
}

/// The tasks that keep a prover's fallback roads. Dropping this closes the roads.
pub(crate) struct Fallback {
    signer: Signer,
    network: NetworkId,
    tasks: Mutex<BTreeMap<Index, RemoteHandle<()>>>,
}

impl Fallback {
    pub(crate) fn new(signer: Signer, network: NetworkId) -> Self {
        Self { signer, network, tasks: Mutex::default() }
    }

    /// Runs one task for each coordinator that a call may go to, and no other.
    pub(crate) fn cover_the_round(&self) {
        let (round, mut tasks) = (self.signer.client().transport.round(), self.tasks.lock());
        tasks.retain(|index, _| round.contains(index));
        for index in round {
            tasks.entry(index).or_insert_with(|| {
                let (signer, network) = (self.signer.clone(), self.network);
                in_background(repeat(signer.client().transport.clone(), move || {
                    attend_any(signer.clone(), network, index)
                }))
            });
        }
    }
}

/// Attends any one worker of the coordinator at `index`, until that worker fails.
async fn attend_any(signer: Signer, network: NetworkId, index: Index) -> Result<(), ApiError> {
    let transport = signer.client().transport.clone();
    let found = tokio::try_join!(transport.address_of(index), transport.workers_of(index));
    transport.hang_up();
    let (coordinator, (_, places)) = found?;
    let gateway = Gateway { signer, network, index, coordinator };
    match places.first() {
        Some(place) => gateway.attend_until_it_fails(Duty::Fallback, place).await,
        None => sleep(transport.jitter(NO_WORKERS_PAUSE)).await,
    }
    Ok(())
}

/// Makes `attempt` for ever. The pause between two doubles for as long as attempts end soon.
async fn repeat<Attempt: Future>(transport: Arc<Transport>, attempt: impl Fn() -> Attempt) {
    let [least, longest] = WORKER_PAUSES;
    let mut pause = least;
    loop {
        let began = Instant::now();
        attempt().await;
        pause = if began.elapsed() > longest { least } else { longest.min(2 * pause) };
        sleep(transport.jitter(pause)).await;
    }
}
