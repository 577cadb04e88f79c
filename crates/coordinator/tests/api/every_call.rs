//! Every call of the SDK that signs, under every fault. Whoever makes the same call again after an
//! error has its request applied exactly once.

use std::sync::Arc;

use coppice_client::{Client, Error, Operator, Signer};
use coppice_market::{
    Amount, Instruction, Member, Proposal, Receipt, Refusal, RefusalCode, Registration, Span,
};
use coppice_proof::{Address, Sequence};
use coppice_protocol::{ApiError, BatchPiece, Key, SignedRequest, proto};
use coppice_testbed::{Call, Cluster, Proxies, Reply, eventually};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::scene::{NODES, kestrel, transactions};

const PAYEE: Address = Address([7; 20]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Transfer,
    Stake,
    Unbond,
    Withdraw,
    Authorize,
    OrderAt,
    Register,
    Submit,
    SubmitByHotKey,
    Abandon,
    Consent,
}
use Kind::*;

const KINDS: [Kind; 11] = [
    Transfer,
    Stake,
    Unbond,
    Withdraw,
    Authorize,
    OrderAt,
    Register,
    Submit,
    SubmitByHotKey,
    Abandon,
    Consent,
];

/// One account that is ready for one kind of call.
struct Row {
    kind: Kind,
    owner: Signer,
    /// The key that makes the call.
    key: Key,
    terms: Registration,
    proposal: Proposal,
    nonce: u64,
}

/// What one process holds.
struct Process {
    signer: Signer,
    operator: Option<Operator>,
}

impl Row {
    async fn prepare(cluster: &Cluster, number: usize) -> Result<Row, Error> {
        let kind = KINDS[number];
        let mut key = if kind == Consent { cluster.key(0).clone() } else { Key::random() };
        let (owner, client) = (Signer::new(cluster.client(), key.clone()), cluster.client());
        let name = "x".repeat(number + 1).parse().unwrap();
        let terms = Registration { name, ..kestrel() };
        owner.order(Instruction::Faucet).await?;
        if matches!(kind, Unbond | Withdraw) {
            owner.order(Instruction::Stake(Amount(50))).await?;
            owner.order(Instruction::Unbond(Amount(25))).await?;
            let withdraw = async || owner.order(Instruction::Withdraw(Amount(1))).await.ok();
            eventually("the unbonding delay", withdraw).await;
        }
        if matches!(kind, Submit | SubmitByHotKey | Abandon) {
            let mut operator = Operator::register(owner.clone(), terms.clone()).await?;
            operator.submit(&transactions("first")).await?;
        }
        if kind == SubmitByHotKey {
            key = Key::random();
            owner.order(Instruction::Authorize(Some(key.address()))).await?;
        }
        let membership = client.membership().await?;
        let (rpc_url, peer) = ("https://oak.invalid:1".into(), "oak.invalid:2".into());
        let newcomer = Member { address: PAYEE, rpc_url, peer };
        let proposal =
            membership.propose([&membership.present().members[..], &[newcomer]].concat());
        let nonce = client.account(owner.account()).await?.next_nonce;
        Ok(Row { kind, owner, key, terms, proposal, nonce })
    }

    async fn process(&self, client: Client) -> Process {
        let signer = Signer::with_hot_key(client, self.owner.account(), self.key.clone());
        Process { operator: Operator::open(signer.clone(), self.terms.name).await.ok(), signer }
    }

    async fn call(&self, Process { signer, operator }: &mut Process) -> Result<(), Error> {
        let amount = Amount(5);
        match (self.kind, operator) {
            (Transfer, _) => signer.order(Instruction::Transfer { to: PAYEE, amount }).await,
            (Stake, _) => signer.order(Instruction::Stake(amount)).await,
            (Unbond, _) => signer.order(Instruction::Unbond(amount)).await,
            (Withdraw, _) => signer.order(Instruction::Withdraw(amount)).await,
            (Authorize, _) => signer.order(Instruction::Authorize(Some(PAYEE))).await,
            (OrderAt, _) => signer.order_at(self.nonce, Instruction::Stake(amount)).await,
            (Register, _) => Operator::register(signer.clone(), self.terms.clone()).await.map(drop),
            (Consent, _) => signer.consent(self.proposal.clone()).await,
            (Abandon, Some(operator)) => operator.abandon(Sequence(0)).await.map(drop),
            (_, operator) => {
                operator.as_mut().unwrap().submit(&transactions("next")).await.map(drop)
            }
        }
    }

    async fn times_applied(&self) -> u64 {
        let client = self.owner.client();
        let rollup = async || client.rollup(self.terms.name).await.unwrap();
        match self.kind {
            Submit | SubmitByHotKey => rollup().await.next_sequence.0 - 1,
            Abandon => rollup().await.epoch.0.into(),
            Consent => client.membership().await.unwrap().pledges.len() as u64,
            _ => client.account(self.owner.account()).await.unwrap().next_nonce - self.nonce,
        }
    }
}

struct Table {
    cluster: Cluster,
    proxies: Proxies,
    rows: Vec<Row>,
}

impl Table {
    async fn lay() -> Table {
        let cluster = Cluster::builder(NODES).genesis(|it| it.rules.unbonding_delay = Span(1));
        let (cluster, proxies) = Proxies::before(cluster).await;
        let rows = join_all((0..KINDS.len()).map(|number| Row::prepare(&cluster, number))).await;
        Table { rows: rows.into_iter().map(Result::unwrap).collect(), cluster, proxies }
    }

    async fn processes(&self, urls: &[String]) -> Vec<Process> {
        let client = || Client::builder(urls).trusting_one().seed(0).build().unwrap();
        join_all(self.rows.iter().map(|row| row.process(client()))).await
    }

    async fn call(&self, processes: &mut [Process]) -> Vec<Result<(), Error>> {
        join_all(self.rows.iter().zip(processes).map(|(row, process)| row.call(process))).await
    }

    async fn each_succeeds_and_applies_once(&self, processes: &mut [Process]) {
        for (row, answer) in self.rows.iter().zip(self.call(processes).await) {
            assert_eq!((answer, row.times_applied().await), (Ok(()), 1), "{:?}", row.kind);
        }
    }

    /// Holds back each row's writes until `gate` is open. The future ends when all rows have
    /// made one, and gives a copy of each.
    fn hold(&self, gate: watch::Receiver<bool>) -> impl Future<Output = Vec<Call>> + use<> {
        let held = Arc::new(Mutex::new(Vec::<Call>::new()));
        let kept = Arc::clone(&held);
        self.proxies.follow(move |call| {
            let (signer, mut gate) = (signer_of(&call), gate.clone());
            let kept = &mut *kept.lock();
            if signer.is_some() && kept.iter().all(|it| signer_of(it) != signer) {
                kept.push(call.clone());
            }
            async move {
                let is_lost = signer.is_some() && gate.wait_for(|is_open| *is_open).await.is_err();
                if is_lost {
                    call.fail(ApiError::unavailable("lost"))
                } else {
                    call.forward().await
                }
            }
        });
        async move {
            let all = async || Some(held.lock().clone()).filter(|it| it.len() == KINDS.len());
            eventually("every call to sign", all).await
        }
    }

    /// Gives up every call once it has signed. No write has got through.
    async fn call_in_vain(&self) -> (Vec<Process>, Vec<Call>) {
        let mut processes = self.processes(&self.proxies.urls()[..1]).await;
        let copies = tokio::select! {
            copies = self.hold(watch::channel(false).1) => copies,
            answers = self.call(&mut processes) => panic!("{answers:?}"),
        };
        self.proxies.mend();
        (processes, copies)
    }
}

fn signer_of(call: &Call) -> Option<Address> {
    match call.method() {
        "Send" => Some(call.read::<proto::SignedRequest, SignedRequest>().signer),
        "SubmitBatch" => match call.read::<proto::BatchPiece, _>() {
            BatchPiece::Request(request) => Some(request.signer),
            BatchPiece::Chunk(_) => None,
        },
        _ => None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_s_request_is_lost_and_a_copy_comes_after_the_repeat() {
    let table = Table::lay().await;
    let (mut processes, copies) = table.call_in_vain().await;
    table.each_succeeds_and_applies_once(&mut processes).await;
    join_all(copies.into_iter().map(Call::forward)).await;
    for row in &table.rows {
        assert_eq!(row.times_applied().await, 1, "{:?}", row.kind);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_s_request_applies_and_its_answer_is_lost() {
    let table = Table::lay().await;
    let (mut processes, copies) = table.call_in_vain().await;
    join_all(copies.into_iter().map(Call::forward)).await;
    table.each_succeeds_and_applies_once(&mut processes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_s_twin_from_another_process_comes_first() {
    let (table, gate) = (Table::lay().await, watch::Sender::new(false));
    let mut processes = table.processes(&table.proxies.urls()[..1]).await;
    let mut twins = table.processes(&table.cluster.urls()).await;
    let all_have_signed = table.hold(gate.subscribe());
    let twins = async {
        all_have_signed.await;
        table.each_succeeds_and_applies_once(&mut twins).await;
        gate.send_replace(true);
    };
    let (answers, ()) = tokio::join!(table.call(&mut processes), twins);
    for (row, answer) in table.rows.iter().zip(answers) {
        match row.kind {
            OrderAt => assert!(answer.is_err_and(|it| it.is(RefusalCode::NonceConflict))),
            kind => assert_eq!(answer, Ok(()), "{kind:?}"),
        }
        let is_an_order = matches!(row.kind, Transfer | Stake | Unbond | Withdraw | Authorize);
        assert_eq!(row.times_applied().await, 1 + u64::from(is_an_order), "{:?}", row.kind);
    }
}

/// The liar is the only coordinator whose URL the clients are given.
async fn one_coordinator_lies<F: Future<Output = Reply> + Send + 'static>(lie: fn(Call) -> F) {
    let table = Table::lay().await;
    table.proxies.follow(move |call| async move {
        let is_for_the_liar = call.node == 0 && signer_of(&call).is_some();
        if is_for_the_liar { lie(call).await } else { call.forward().await }
    });
    let mut processes = table.processes(&table.proxies.urls()[..1]).await;
    table.each_succeeds_and_applies_once(&mut processes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_drops_a_call_s_request_and_says_that_it_applied() {
    one_coordinator_lies(|call| async { call.answer::<proto::Receipt>(Receipt::Applied) }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_applies_a_call_s_request_and_says_that_it_expired() {
    one_coordinator_lies(|call| async {
        call.clone().forward().await;
        call.fail(Refusal::Expired)
    })
    .await;
}
