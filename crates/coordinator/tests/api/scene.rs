//! A cluster with an operator, its rollup and a staked prover, from which most tests start.

use std::fmt::Debug;

use anyhow::Result;
use bytes::Bytes;
use coppice_client::{Builder, Client, Error, Operator, Signer, WorkStream};
use coppice_market::{
    Assignment, Instruction, LeaseOutcome, Policy, Registration, Span, Timestamp,
};
use coppice_proof::{self as proof, BatchId, Depth, Digest, Sequence, State, Transactions};
use coppice_protocol::{ErrorCode, GenesisFile, JobInputs, Key, Notice};
use coppice_testbed::Cluster;

pub(crate) const NODES: usize = 3;
pub(crate) const MAX_BATCH_BYTES: u64 = 8 << 20;
pub(crate) const MAX_PROOF_BYTES: u64 = 300_000;
pub(crate) const START: State = State(Digest::ZERO);
/// A seal time that the market pulls back to the present.
pub(crate) const NOW: Timestamp = Timestamp(u64::MAX);

pub(crate) struct Scene {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
    /// The account behind `operator`.
    pub(crate) owner: Signer,
    pub(crate) operator: Operator,
    /// It has one slot.
    pub(crate) prover: Signer,
    pub(crate) work: WorkStream,
}

/// Kestrel's terms: trees of two leaves and one merge, and two batches at a time.
pub(crate) fn kestrel() -> Registration {
    let settings = proof::StandInSettings::new(proof::Work(1_000), proof::Work(500));
    Registration {
        name: "kestrel".parse().expect("a valid name"),
        profile: settings.profile(Depth::new(1).expect("a valid depth")),
        start: START,
        window: Span::seconds(3_600),
        backlog_limit: 2,
        thrifty: false,
    }
}

pub(crate) fn batch(sequence: u64) -> BatchId {
    BatchId::new(kestrel().name, Sequence(sequence))
}

pub(crate) fn transactions(label: &str) -> Transactions {
    Transactions::new((0..4).map(|number| format!("{label} {number}"))).expect("a small batch")
}

/// Nothing lapses, expires or is raced, however slow the machine.
fn unhurried(GenesisFile { rules, .. }: &mut GenesisFile) {
    rules.policy = Policy::Timeout;
    rules.offer_lifetime = Span::seconds(3_600);
    rules.lease_allowance = Span::seconds(3_600);
    rules.unbonding_delay = Span::seconds(3_600);
    rules.max_batch_bytes = MAX_BATCH_BYTES;
    rules.max_proof_bytes = MAX_PROOF_BYTES;
}

impl Scene {
    pub(crate) async fn start() -> Result<Self> {
        Self::with_client(|client| client).await
    }

    pub(crate) async fn with_client(edit: impl FnOnce(Builder) -> Builder) -> Result<Self> {
        let cluster = Cluster::builder(NODES).genesis(unhurried).start().await;
        let client = edit(Client::builder(cluster.urls()).trusting_one()).build()?;
        let [owner, prover] = [(); 2].map(|()| Signer::new(client.clone(), Key::random()));
        tokio::try_join!(owner.order(Instruction::Faucet), prover.order(Instruction::Faucet))?;
        let operator = Operator::register(owner.clone(), kestrel()).await?;
        prover.order(Instruction::Stake(cluster.genesis().rules.minimum_stake)).await?;
        prover.announce(1, vec![kestrel().profile.system]).await?;
        let work = prover.work();
        Ok(Self { cluster, client, owner, operator, prover, work })
    }

    /// The job that the prover has in hand, once it has one.
    pub(crate) async fn offer(&mut self) -> Result<Assignment> {
        loop {
            let open = self.client.prover(self.prover.account()).await?;
            if let Some(assignment) = open.and_then(|mut prover| prover.assignments.pop()) {
                return Ok(assignment);
            }
            while !matches!(self.work.next().await?, Notice::Offered(_) | Notice::Welcome(_)) {}
        }
    }

    pub(crate) async fn prove(&self, Assignment { task, lease, .. }: &Assignment) -> Result<Bytes> {
        let systems = self.cluster.genesis().systems();
        let system = systems.get(task.profile.system)?;
        Ok(match self.client.inputs(lease.job).await? {
            JobInputs::Merge(children) => system.merge(task, &children, &|| false)?,
            leaf => system.prove_leaf(task, &leaf.leaf_input(None).unwrap(), &|| false)?,
        })
    }

    /// Claims, proves and delivers the next `count` jobs. A batch has three.
    pub(crate) async fn win_jobs(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let offer = self.offer().await?;
            self.prover.claim(offer.lease).await?;
            let outcome = self.prover.deliver(offer.lease, self.prove(&offer).await?).await?;
            assert!(matches!(outcome, LeaseOutcome::Won { .. }), "{outcome}");
        }
        Ok(())
    }

    /// Runs `action`, and checks that the ledger, the accounts and the rollups are as before.
    pub(crate) async fn changes_nothing<T>(&self, action: impl Future<Output = T>) -> T {
        let before = self.picture().await.expect("the cluster answers");
        let result = action.await;
        assert_eq!(self.picture().await.expect("the cluster answers"), before);
        result
    }

    /// Checks that `call` is turned down with `code`, says what to do, and changes nothing.
    pub(crate) async fn refuses<T: Debug>(
        &self,
        code: impl Into<ErrorCode>,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Error {
        let error = self.changes_nothing(call).await.expect_err("the input is bad");
        assert_eq!(error.code(), code.into().as_str(), "{error}");
        assert!(error.to_string().contains("; "), "no advice in: {error}");
        error
    }

    async fn picture(&self) -> Result<impl PartialEq + Debug + use<>> {
        let client = &self.client;
        let (market, rest) = tokio::try_join!(client.market(), async {
            tokio::try_join!(
                client.rollups(),
                client.account(self.owner.account()),
                client.account(self.prover.account()),
                client.prover(self.prover.account()),
            )
        })?;
        Ok((market.supply, rest))
    }
}
