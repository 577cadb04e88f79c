//! A network with something of everything in its ledger.

use std::sync::Arc;

use coppice_client::{Operator, Signer};
use coppice_market::{Amount, Assignment, Instruction, Policy, Registration, Span};
use coppice_proof::{Depth, Digest, Sequence, StandInSettings, State, Transactions, Work};
use coppice_prover::{Config, Daemon, HonestExecutor};
use coppice_testbed::{Cluster, eventually};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const STAKE: Amount = Amount(10_000_000);

pub(crate) struct Network {
    /// First, so that they stop before the cluster does.
    clients: JoinSet<()>,
    pub(crate) cluster: Cluster,
    operator: Option<Operator>,
}

pub(crate) fn registration() -> Registration {
    Registration {
        name: "kestrel".parse().unwrap(),
        profile: StandInSettings::new(Work(1_000), Work(1_000)).profile(Depth::new(0).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 1,
        thrifty: false,
    }
}

pub(crate) fn payments() -> Transactions {
    Transactions::new(["alice pays bob", "bob pays carol"]).unwrap()
}

/// A prover that claims the one job, and wants no other.
pub(crate) async fn lease(cluster: &Cluster) -> (Signer, Assignment) {
    let (prover, systems) = (cluster.signer().await, cluster.genesis().systems());
    prover.order(Instruction::Stake(STAKE)).await.unwrap();
    prover.announce(1, systems.names().collect()).await.unwrap();
    let offered = async || prover.client().prover(prover.account()).await.ok()??.assignments.pop();
    let offer = eventually("an offer", offered).await;
    prover.announce(0, systems.names().collect()).await.unwrap();
    prover.claim(&offer).await.unwrap().unwrap();
    (prover, offer)
}

impl Network {
    /// Two batches are final: one after a forgery and an expiry, and one with a refund. Another was
    /// abandoned under a held lease, and so refunded in two parts.
    pub(crate) async fn with_a_past() -> Network {
        let cluster = Cluster::builder(3).genesis(|genesis| {
            let rules = &mut genesis.rules;
            (rules.policy, rules.offer_lifetime) = (Policy::Timeout, Span::seconds(3_600));
            (rules.make_good, rules.slash_delay) = (Span(1), Span::seconds(2));
        });
        let cluster = cluster.start().await;
        let mut operator =
            Operator::register(cluster.signer().await, registration()).await.unwrap();
        operator.submit(&payments()).await.unwrap();
        let (holder, offer) = lease(&cluster).await;
        operator.abandon(Sequence(0)).await.unwrap();
        let is_closed =
            async || (holder.client().market().await.ok()?.supply.escrowed.0 == 0).then_some(());
        eventually(&format!("the end of {}", offer.lease), is_closed).await;
        operator.submit(&payments()).await.unwrap();

        let (forger, offer) = lease(&cluster).await;
        forger.deliver(&offer, "trust me".into()).await.unwrap();
        let (staller, offer) = lease(&cluster).await;
        eventually("a slash", async || staller.client().slash(offer.lease).await.ok()).await;

        let executor = Arc::new(HonestExecutor::new(cluster.genesis().systems()));
        let config = Config { slots: 1, stake_target: Some(STAKE) };
        let (daemon, mut clients) =
            (Daemon::new(cluster.signer().await, executor, config), JoinSet::new());
        clients.spawn(async { daemon.run(CancellationToken::new()).await.unwrap() });
        operator.wait_final(Sequence(0)).await.unwrap();
        operator.submit(&payments()).await.unwrap();
        operator.wait_final(Sequence(1)).await.unwrap();
        Network { clients, cluster, operator: Some(operator) }
    }

    /// From now on batches are proved and payments made without a pause.
    pub(crate) async fn keep_busy(&mut self) {
        let mut operator = self.operator.take().unwrap();
        self.clients.spawn(async move {
            while let Ok(admission) = operator.submit(&payments()).await {
                operator.wait_final(admission.batch.sequence).await.unwrap();
            }
        });
        let to = self.cluster.signer().await.account();
        for _ in 0..8 {
            let (payer, amount) = (self.cluster.signer().await, Amount(1));
            self.clients.spawn(async move {
                while payer.order(Instruction::Transfer { to, amount }).await.is_ok() {}
            });
        }
    }
}
