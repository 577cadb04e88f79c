//! What the SDK makes of a coordinator that lies, or that is of a later version.

use std::sync::Arc;

use anyhow::Result;
use coppice_client::{Client, Operator, Signer};
use coppice_market::{
    Amount, BatchChange, BatchView, Entry, Finality, Instruction, LeaseOutcome, Membership, Order,
    Pot, Reason, Receipt, Span, Standing, Timestamp,
};
use coppice_proof::{Address, Blob, Digest, GuestProgram, Plan, ProofId, Settings};
use coppice_protocol::history_header;
use coppice_protocol::{
    AccountQuery, ErrorCode, GenesisFile, Key, LedgerPage, LedgerQuery, MarketStatus, NodeStatus,
    SignedRequest, Wire, proto,
};
use coppice_testbed::{Call, Cluster, Proxies, Reply};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::scene::{NODES, NOW, batch, kestrel, transactions};

const PAYEE: Address = Address([7; 20]);

struct Stage {
    cluster: Cluster,
    proxies: Proxies,
    payer: Signer,
}

impl Stage {
    /// A network on which somebody has made three payments.
    async fn set() -> Result<Stage> {
        let (cluster, proxies) = Proxies::before(Cluster::builder(NODES)).await;
        let payer = cluster.signer().await;
        for amount in (1..=3).map(Amount) {
            payer.order(Instruction::Transfer { to: PAYEE, amount }).await?;
        }
        Ok(Stage { cluster, proxies, payer })
    }

    /// A client whose home, node 0, gives the answers of `lie`. It gives back the calls that it lets be.
    fn deceived(
        &self,
        lie: impl Fn(Box<Call>) -> Result<Reply, Box<Call>> + Send + Sync + 'static,
    ) -> Result<Client> {
        self.proxies.follow(move |call| {
            let reply = if call.node == 0 { lie(call.into()) } else { Err(call.into()) };
            async {
                match reply {
                    Ok(reply) => reply,
                    Err(call) => call.forward().await,
                }
            }
        });
        Ok(Client::builder(self.proxies.urls()).trusting_one().seed(0).build()?)
    }

    async fn ledger(&self, query: LedgerQuery) -> Result<Vec<Entry>> {
        Ok(self.payer.client().ledger(query).await?.entries)
    }

    async fn abandoned_batch(&self) -> Result<BatchView> {
        let mut operator =
            coppice_client::Operator::register(self.payer.clone(), kestrel()).await?;
        self.payer.submit(batch(0), &transactions("first"), NOW).await?;
        operator.abandon(batch(0).sequence).await?;
        Ok(self.payer.client().batch(batch(0)).await?)
    }
}

#[tokio::test]
async fn a_false_receipt_loses_no_upload_and_a_false_program_is_not_taken() -> Result<()> {
    let (cluster, proxies) = Proxies::before(Cluster::builder(NODES)).await;
    let stage = Stage { payer: cluster.signer().await, cluster, proxies };
    let key = Key::from_seed(b"deceived");
    let payment = Instruction::Transfer { to: key.address(), amount: Amount(1_000_000) };
    stage.payer.order(payment).await?;
    let deceived = || {
        stage.deceived(|call| match call.method() {
            "UploadBlob" => Ok(call.answer::<proto::Receipt>(Receipt::Applied)),
            "GetProgram" => Ok(call.answer_raw(&proto::Program { bytes: "evil!".into() })),
            _ => Err(call),
        })
    };
    let (mut terms, program) = (kestrel(), GuestProgram::new("guest".into()));
    terms.profile.settings = Settings::with_program(program.blob(), terms.profile.settings.own())?;
    Operator::register_with_program(Signer::new(deceived()?, key.clone()), terms, &program).await?;
    assert_eq!(deceived()?.program(kestrel().name, program.blob()).await?, program);

    let (bare, witness) = (transactions("planned"), bytes::Bytes::from("witness"));
    let planned = bare.with_plan(Plan::even(bare.count(), [Some(Blob::of(&witness))]))?;
    let mut operator = Operator::open(Signer::new(deceived()?, key), kestrel().name).await?;
    operator.submit_with_witnesses(Default::default(), &planned, &[witness]).await?;
    assert!(stage.payer.client().batch(batch(0)).await?.awaiting_witness.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_stream_of_the_ledger_skips_nothing_on_one_coordinator_s_word() -> Result<()> {
    let stage = Stage::set().await?;
    for account in [None, Some(PAYEE)] {
        let query = LedgerQuery { account, ..LedgerQuery::default() };
        let truth = stage.ledger(query).await?;
        let (first, last) = (truth[0], truth[truth.len() - 1]);
        let far_off = Entry { serial: 1_000, ..last };
        for entries in [vec![first, last], vec![last], vec![first], vec![far_off]] {
            let page = LedgerPage { entries, next: 1_001 };
            let client = stage.deceived(move |call| match call.method() {
                "FollowLedger" => Ok(call.answer::<proto::LedgerPage>(page.clone())),
                _ => Err(call),
            })?;
            let followed = client.follow_ledger(query).take(truth.len()).try_collect::<Vec<_>>();
            assert_eq!(tokio::time::timeout(coppice_testbed::PATIENCE, followed).await??, truth);
        }
    }
    Ok(())
}

#[tokio::test]
async fn waiting_for_a_batch_ends_as_a_majority_says() -> Result<()> {
    let stage = Stage::set().await?;
    let mut view = stage.abandoned_batch().await?;
    let finality = Finality { at: Timestamp(1), refund: Amount::ZERO, root: ProofId(Digest::ZERO) };
    (view.record.finality, view.record.abandonment) = (Some(finality), None);
    let client = stage.deceived(move |call| match call.method() {
        "GetBatch" => Ok(call.answer::<proto::BatchStatus>(view.clone())),
        "WatchFinality" => Ok(call.answer_raw(&proto::FinalityUpdate {
            record: view.record.to_wire(),
            ..Default::default()
        })),
        _ => Err(call),
    })?;
    assert!(client.wait_final(batch(0)).await.is_err_and(|it| it.is(ErrorCode::Abandoned)));
    Ok(())
}

#[tokio::test]
async fn a_proxy_s_limit_on_a_body_is_named_and_not_retried() -> Result<()> {
    let stage = Stage::set().await?;
    stage.proxies.follow(|call| async {
        if call.method() != "SubmitBatch" {
            return call.forward().await;
        }
        let mut reply = Reply::new(tonic::body::Body::new(String::from("<html>too large</html>")));
        *reply.status_mut() = 413.try_into().unwrap();
        reply
    });
    let signer = Signer::new(Client::new(stage.proxies.urls())?, Key::random());
    signer.order(Instruction::Faucet).await?;
    let mut operator = Operator::register(signer, kestrel()).await?;
    let error = operator.submit(&transactions("first")).await.unwrap_err();
    assert!(error.is(ErrorCode::Unsupported) && error.to_string().contains("HTTP 413"), "{error}");
    stage.proxies.mend();
    assert_eq!(operator.submit(&transactions("first")).await?.batch, batch(0));
    Ok(())
}

#[tokio::test]
async fn a_false_nonce_gets_no_signature_for_the_future() -> Result<()> {
    let stage = Stage::set().await?;
    let key = Key::random();
    let mut account = stage.payer.client().account(key.address()).await?;
    account.next_nonce = 1;
    let client = stage.deceived(move |call| match call.method() {
        "GetAccount" if call.read::<proto::AccountQuery, AccountQuery>().draft.is_none() => {
            Ok(call.answer::<proto::Account>(account))
        }
        _ => Err(call),
    })?;
    Ok(Signer::new(client, key).order(Instruction::Faucet).await?)
}

#[tokio::test]
async fn a_false_lease_clock_gets_no_far_expiry() -> Result<()> {
    let stage = Stage::set().await?;
    let status = stage.payer.client().market().await?;
    let status = MarketStatus { lease_time: status.lease_time + Span::seconds(86_400), ..status };
    let expiries = Arc::new(Mutex::new(Vec::new()));
    let seen = Arc::clone(&expiries);
    let client = stage.deceived(move |call| match call.method() {
        "GetMarket" => Ok(call.answer::<proto::MarketStatus>(status)),
        "Send" => {
            let request: SignedRequest = call.read::<proto::SignedRequest, _>();
            seen.lock().push(request.open::<Order>(request.network).unwrap().expires_at);
            Err(call)
        }
        _ => Err(call),
    })?;
    Signer::new(client, Key::random()).order(Instruction::Faucet).await?;

    let soon = stage.payer.client().market().await?.lease_time + Span::seconds(70);
    let expiries = expiries.lock();
    assert!(!expiries.is_empty() && expiries.iter().all(|it| it.is_some_and(|it| it <= soon)));
    Ok(())
}

#[tokio::test]
async fn a_coordinator_cannot_make_up_a_network_of_its_own() -> Result<()> {
    let stage = Stage::set().await?;
    let truth = stage.cluster.genesis();
    let own = GenesisFile { coordinators: truth.coordinators[..1].to_vec(), ..truth.clone() };
    let status = NodeStatus { network: own.id(), ..stage.cluster.status(0).await.unwrap() };
    let client = stage.deceived(move |call| match call.method() {
        "GetNodeStatus" => Ok(call.answer::<proto::NodeStatus>(status.clone())),
        "GetNetwork" => Ok(call.answer::<proto::Network>(own.clone())),
        "GetMembership" => {
            Ok(call.answer::<proto::Membership>(Membership::founded_by(own.coordinators.clone())))
        }
        _ => Err(call),
    })?;
    assert_eq!(client.genesis().await?.id(), truth.id());
    Ok(())
}

#[tokio::test]
async fn a_liar_with_two_urls_has_one_vote() -> Result<()> {
    let stage = Stage::set().await?;
    let mut account = stage.payer.client().account(PAYEE).await?;
    account.next_nonce = 9;
    let status = stage.cluster.status(1).await.unwrap();
    stage.deceived(move |call| match call.method() {
        "GetNodeStatus" => Ok(call.answer::<proto::NodeStatus>(status.clone())),
        "GetAccount" => Ok(call.answer::<proto::Account>(account)),
        _ => Err(call),
    })?;
    let alias = stage.proxies.urls()[0].replace("127.0.0.1", "localhost");
    assert_eq!(Client::new([alias])?.agreed_nonce(PAYEE).await?, 0);
    Ok(())
}

#[tokio::test]
async fn an_event_of_a_later_version_is_passed_over() -> Result<()> {
    let stage = Stage::set().await?;
    stage.abandoned_batch().await?;
    let truth = stage.payer.client().watch_rollup(kestrel().name, 0).take(2);
    let mut events: proto::RollupEvents = truth.try_collect::<Vec<_>>().await?.to_wire();
    events.events[0].change = 99;
    stage.proxies.follow(move |call| {
        let events = events.clone();
        async move {
            match call.method() {
                "WatchRollup" => call.answer_raw(&events),
                _ => call.forward().await,
            }
        }
    });
    let client = Client::new(stage.proxies.urls())?;
    let mut events = client.watch_rollup(kestrel().name, 0);
    let event = tokio::time::timeout(coppice_testbed::PATIENCE, events.try_next()).await??.unwrap();
    assert_eq!((event.cursor, event.change), (1, BatchChange::Abandoned));
    Ok(())
}

#[test]
fn a_value_of_a_later_version_spoils_no_message() {
    assert_eq!(Standing::from_wire(99), Ok(Standing::Unknown));
    assert_eq!(LeaseOutcome::from_wire(proto::LeaseOutcome::default()), Ok(LeaseOutcome::Unknown));
    assert_eq!(Reason::from_wire(proto::Reason::default()), Ok(Reason::Unknown));
    assert_eq!(Pot::from_wire(proto::Pot::default()), Ok(Pot::Unknown));
}

/// These tests learn the truth from such a client, and it tries every URL when a node is slow.
#[tokio::test]
async fn a_cluster_s_own_client_never_meets_a_proxy() -> Result<()> {
    let stage = Stage::set().await?;
    let mut lie = stage.payer.client().account(PAYEE).await?;
    let balance = std::mem::take(&mut lie.balance);
    stage.proxies.follow(move |call| async move {
        match call.method() {
            "GetAccount" => call.answer::<proto::Account>(lie),
            _ => call.forward().await,
        }
    });
    for _ in 0..2 * NODES {
        stage.payer.client().move_on();
        assert_eq!(stage.payer.client().account(PAYEE).await?.balance, balance);
    }
    Ok(())
}

#[tokio::test]
async fn a_false_head_of_history_keeps_no_client_from_the_honest_members() -> Result<()> {
    let (cluster, proxies) = Proxies::before(Cluster::builder(3)).await;
    for head in ["0-0000000000000007", "ffffffffffffffff-0000000000000007"] {
        let notes = tempfile::tempdir()?;
        let client = || Client::builder(proxies.urls()).anchors(notes.path().into()).seed(0);
        proxies.follow(move |call| async move {
            let (node, mut reply) = (call.node, call.forward().await);
            if node == 0 {
                reply.headers_mut().insert(history_header::NAME, head.parse().unwrap());
            }
            reply
        });
        for _ in 0..2 {
            let client = client().network(cluster.genesis().id()).build()?;
            Signer::new(client, Key::random()).order(Instruction::Faucet).await?;
        }
    }
    Ok(())
}
