//! Where the cases of a proof system that is a separate program are dealt with.
//!
//! Each such system has queues, groups and threads of its own. So a backend that is slow, hung or
//! down delays no other system's proofs. Nor does it cost any prover its bond: the node tells the
//! market, in a [`Checkup`], how much it can check and which punctual proofs it could not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Checkup, Preview};
use coppice_proof::{CheckError, Profile, ProofSystem, SystemName, Systems};
use coppice_protocol::BackendStatus;
use coppice_protocol::log::{Record, Request, Sealed, Terms};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::{Checker, Queues};
use crate::Node;
use crate::machine::Backends;

/// How often the desks are looked at, and how often the market is told if there is no news.
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const ROUTINE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ABSTENTIONS_PER_CHECKUP: usize = 1_024;

pub(crate) struct Desk {
    pub(super) system: Arc<dyn ProofSystem>,
    pub(super) checker: Checker,
    pub(super) queues: Queues,
    validating: Arc<Mutex<()>>,
}

impl Desk {
    /// Anybody may ask this for nothing, so it never has more than one of the threads.
    pub(crate) async fn validate(&self, profile: Profile) -> Result<(), CheckError> {
        let (system, turn) = (self.system.clone(), self.validating.clone().lock_owned().await);
        self.checker
            .run(move || {
                let _turn = turn;
                system.validate(&profile)
            })
            .await
    }
}

/// One for each backend that the genesis file lists.
pub(crate) struct Desks(BTreeMap<SystemName, Desk>);

impl Desks {
    /// The desks, and what starts their tasks.
    pub(crate) fn new(
        systems: &Systems,
        backends: &Backends,
    ) -> (Desks, impl FnOnce(&Arc<Node>) + use<>) {
        let (mut desks, mut starts) = (BTreeMap::new(), Vec::new());
        for system in systems.iter().filter(|system| system.is_remote()).cloned() {
            let (name, (queues, start)) = (system.name(), Queues::new());
            let checker = Checker::new(backends.workers(name));
            desks.insert(name, Desk { system, checker, queues, validating: Arc::default() });
            starts.push(start);
        }
        let open = |node: &Arc<Node>| {
            if !starts.is_empty() {
                node.tasks.spawn(node.clone().report_on_backends());
            }
            starts.into_iter().for_each(|start| start(node));
        };
        (Desks(desks), open)
    }

    pub(crate) fn get(&self, system: SystemName) -> Option<&Desk> {
        self.0.get(&system)
    }

    pub(super) fn dealing_with(&self, terms: &Terms) -> Option<&Desk> {
        match terms {
            Terms::Batch(task) => self.get(task.profile.system),
            Terms::Proof(task) => self.get(task.profile.system),
            Terms::NoBytes => None,
        }
    }

    pub(crate) fn statuses(&self) -> Vec<BackendStatus> {
        let status = |(&system, desk): (_, &Desk)| BackendStatus {
            system,
            outage: desk.system.outage(),
            abstentions: desk.checker.abstentions(),
        };
        self.0.iter().map(status).collect()
    }
}

impl Node {
    /// The queues in which `request` waits for its group.
    pub(super) async fn queues_for(&self, request: &Request) -> &Queues {
        if !self.desks.0.is_empty()
            && let Ok(Preview::Vet(terms)) =
                self.replica.look(|market| request.preview(market)).await
            && let Some(desk) = self.desks.dealing_with(&terms)
        {
            return &desk.queues;
        }
        &self.queues
    }

    async fn report_on_backends(self: Arc<Self>) {
        let (mut told_at, mut were_out) = (Instant::now(), Vec::new());
        loop {
            sleep(LOOK_INTERVAL).await;
            self.until_in_service_is(true).await;
            let checkup = self.checkup();
            let are_out: Vec<_> = checkup.rates.iter().map(|&(_, rate)| rate == 0).collect();
            let has_news = are_out != were_out || !checkup.abstentions.is_empty();
            if has_news || told_at.elapsed() >= ROUTINE_INTERVAL {
                (told_at, were_out) = (Instant::now(), are_out);
                let record = Record::Checkup(Sealed::new(&self.key, self.network, checkup));
                // Whatever the market has not heard is in the next one too.
                let _ = self.commit(&record).await;
            }
        }
    }

    fn checkup(&self) -> Checkup {
        let (coordinator, market) = (self.address(), self.replica.market());
        let rate = |(&system, desk): (_, &Desk)| match desk.system.outage() {
            Some(_) => (system, 0),
            None => (system, desk.checker.checks_per_second(market.rules())),
        };
        let rates = self.desks.0.iter().map(rate).collect();
        let holdings = self.replica.holdings.lock();
        let unheard = holdings
            .unchecked(market.lease_time())
            .filter(|abstention| market.heeds_abstention(coordinator, abstention.lease));
        let abstentions = unheard.take(MAX_ABSTENTIONS_PER_CHECKUP).collect();
        Checkup { coordinator, signed_at: market.now(), rates, abstentions }
    }
}
