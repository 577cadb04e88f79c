//! A client refuses a network that has lost what a majority showed it, and no other.
//!
//! Two stages have one genesis file. So the second is what a restore of all machines makes of the first.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use coppice_client::{Builder, Client, Connection, Dial, Error, Signer};
use coppice_coordinator::machine::disk::HistoryStore;
use coppice_market::{Amount, Instruction, Order};
use coppice_proof::Digest;
use coppice_protocol::history_header::{self, Head, Heads};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{Key, LedgerQuery};
use coppice_testbed::{Bucket, Mood};
use futures::StreamExt;
use futures::future::join_all;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{copy_bidirectional, duplex};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::{Endpoint, Uri};
use tonic::{Request, Status};
use tower::service_fn;

use crate::line::Line;
use crate::network::Manner;
use crate::stage::{Stage, first_batch, key, member, proof_for};

/// A line that can be led to other nodes, which breaks its connections.
struct Switch(Mutex<(Arc<Line>, Vec<AbortOnDropHandle<()>>)>);

impl Switch {
    fn to(stage: &Stage) -> Arc<Switch> {
        Arc::new(Switch(Mutex::new((Line::to(stage, Duration::ZERO).into(), Vec::new()))))
    }

    fn lead_by(&self, line: Line) {
        *self.0.lock() = (line.into(), Vec::new());
    }
}

#[async_trait]
impl Dial for Switch {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let line = self.0.lock().0.clone();
        let (mut node, (near, mut far)) = (line.dial(address).await?, duplex(1 << 16));
        let carry = tokio::spawn(async move { _ = copy_bidirectional(&mut far, &mut node).await });
        self.0.lock().1.push(AbortOnDropHandle::new(carry));
        Ok(Box::new(near))
    }
}

fn builder(stage: &Stage) -> Builder {
    let urls = (0..stage.nodes.len()).map(|node| member(node).rpc_url);
    Client::builder(urls).dialer(Switch::to(stage)).seed(0).patience(Duration::from_secs(10))
}

/// A new process on the machine that has these `notes`.
fn process(stage: &Stage, notes: &Path) -> Client {
    builder(stage).anchors(notes.into()).build().unwrap()
}

async fn stake(stage: &Stage, client: &Client) -> Result<(), Error> {
    Signer::new(client.clone(), stage.operator.clone()).order(Instruction::Stake(Amount(1))).await
}

/// Somebody else adds so many pages to history.
async fn grow(stage: &Stage, name: &str, pages: u64) {
    let other = Key::from_seed(name.as_bytes());
    stage.open_account(&other, Instruction::Stake(Amount(2))).await;
    for nonce in 2..pages {
        let order = Order { nonce, id: None, instruction: Instruction::Stake(Amount(1)) };
        stage.nodes[0].writes.send(stage.sign(&other, order)).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
}

fn noted(stage: &Stage, notes: &Path) -> Vec<Heads> {
    let files = fs::read_dir(notes.join(stage.nodes[0].genesis().id().to_string())).unwrap();
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter_map(|name| Some(name.strip_suffix(".history")?.parse().unwrap())).collect()
}

/// One call, where the SDK would try again.
async fn ask_once(stage: &Stage, node: usize, demanded: &[Heads]) -> Result<(), Status> {
    let (line, url) = (Arc::new(Line::to(stage, Duration::ZERO)), member(node).rpc_url);
    let connect = service_fn(move |uri: Uri| {
        let line = line.clone();
        async move { line.dial(uri.authority().unwrap().as_str()).await.map(TokioIo::new) }
    });
    let channel = Endpoint::new(url).unwrap().connect_with_connector_lazy(connect);
    let (mut request, demand) = (Request::new(()), history_header::demanding(demanded));
    request.metadata_mut().insert(history_header::NAME, demand.parse().unwrap());
    CoordinatorClient::new(channel).get_market(request).await.map(drop)
}

#[track_caller]
fn assert_refused<T>(answer: Result<T, Error>) {
    let Err(error @ Error::Unreachable { .. }) = answer else { panic!("it was believed") };
    assert!(error.to_string().contains("accept-rollback"), "{error}");
}

async fn assert_refuses(stage: &Stage, client: &Client) {
    let (operator, reads) = (stage.operator.address(), &stage.nodes[0].reads);
    let before = reads.account(operator).await.unwrap();
    assert_refused(client.batches_at_risk(None).await);
    assert_refused(client.follow_ledger(LedgerQuery::default()).next().await.unwrap());
    assert_refused(stake(stage, client).await);
    assert_eq!(reads.account(operator).await.unwrap(), before);
}

#[tokio::test(start_paused = true)]
async fn a_lost_payment_is_missed_however_far_the_fork_grows_until_the_rollback_is_accepted() {
    let (stage, notes) = (Stage::new(3, 0, |_| {}).await, tempfile::tempdir().unwrap());
    grow(&stage, "lost", 20).await;
    stake(&stage, &process(&stage, notes.path())).await.unwrap();
    let note = noted(&stage, notes.path());

    let fork = Stage::new(3, 0, |_| {}).await;
    assert_refuses(&fork, &process(&fork, notes.path())).await;
    grow(&fork, "later", 200).await;
    let elsewhere = tempfile::tempdir().unwrap();
    stake(&fork, &process(&fork, elsewhere.path())).await.unwrap();
    assert!(noted(&fork, elsewhere.path())[0].start() > note[0].end());
    assert_refuses(&fork, &process(&fork, notes.path())).await;
    assert_eq!(noted(&fork, notes.path()), note);

    process(&fork, notes.path()).accept_rollback().await.unwrap();
    stake(&fork, &process(&fork, notes.path())).await.unwrap();
    assert_refuses(&stage, &process(&stage, notes.path())).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_client_needs_no_notes_to_miss_it() {
    let (stage, fork) = (Stage::new(3, 0, |_| {}).await, Stage::new(3, 0, |_| {}).await);
    let switch = Switch::to(&stage);
    let client = builder(&stage).dialer(switch.clone()).build().unwrap();
    stake(&stage, &client).await.unwrap();
    grow(&fork, "later", 50).await;

    // A member that is down must not hide the reason.
    switch.lead_by(Line::to(&fork, Duration::ZERO).without(&[2]));
    assert_refuses(&fork, &client).await;
    client.accept_rollback().await.unwrap();
    stake(&fork, &client).await.unwrap();
}

/// The streams were opened, and their headers sent, before the batch was final.
#[tokio::test(start_paused = true)]
async fn the_note_covers_a_finality_that_was_waited_for() {
    let (stage, notes) = (Stage::new(3, 0, |_| {}).await, tempfile::tempdir().unwrap());
    let (prover, leases) = stage.lease_leaves("prover").await;
    let prove = async {
        sleep(Duration::from_secs(2)).await;
        stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();
    };
    let client = process(&stage, notes.path());
    tokio::join!(client.wait_final(first_batch()), prove).0.unwrap();

    let later = tempfile::tempdir().unwrap();
    process(&stage, later.path()).agreed_nonce(prover.address()).await.unwrap();
    assert_eq!(noted(&stage, notes.path()), noted(&stage, later.path()));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_or_was_wiped_makes_a_majority_for_an_old_note() {
    let (mut stage, notes) = (Stage::new(3, 0, |_| {}).await, tempfile::tempdir().unwrap());
    let (leader, laggard) = (stage.leader(), stage.follower());
    let third = 3 - leader - laggard;
    let without = |stage: &Stage, node| {
        let line = Line::to(stage, Duration::ZERO).without(&[node]);
        builder(stage).dialer(Arc::new(line)).anchors(notes.path().into()).build().unwrap()
    };
    stage.behave(laggard, Manner::CutOff);
    stake(&stage, &without(&stage, laggard)).await.unwrap();
    let mend = async {
        sleep(Duration::from_millis(20)).await;
        stage.behave(laggard, Manner::Sound);
    };
    let note = noted(&stage, notes.path());
    tokio::join!(ask_once(&stage, laggard, &note), mend).0.unwrap();

    grow(&stage, "other", 600).await;
    stage.swap_disks(laggard, None).await;
    stage.until_these_serve(&[laggard]).await;
    stake(&stage, &without(&stage, third)).await.unwrap();

    grow(&stage, "another", 600).await;
    stage.cut_power(&[0, 1, 2]).await;
    stage.until_these_serve(&[0, 1, 2]).await;
    stake(&stage, &process(&stage, notes.path())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_note_in_a_store_that_is_out_is_let_pass_and_kept_until_it_can_be_looked_up() {
    let (mut stage, bucket) = (Stage::new(1, 0, |_| {}).await, Arc::<Bucket>::default());
    let (objects, place, network) = (bucket.clone(), String::new(), stage.nodes[0].genesis().id());
    stage.history_store = Some(HistoryStore {
        objects,
        place,
        bucket: String::new(),
        local_bytes: 64 << 10,
        key: key(0),
        network,
    });
    let (sound, lost) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    stake(&stage, &process(&stage, sound.path())).await.unwrap();
    let old = noted(&stage, sound.path()).remove(0);
    let folder = lost.path().join(network.to_string());
    let rival = Head::new(old.start(), Digest::ZERO);
    fs::create_dir(&folder)
        .and_then(|()| fs::write(folder.join(format!("{rival}.history")), ""))
        .unwrap();
    stage.restart(0, false).await;
    stage.until_these_serve(&[0]).await;
    grow(&stage, "other", 1_000).await;

    for mood in [Mood::Hangs, Mood::Fails] {
        *bucket.mood.lock() = mood;
        stage.restart(0, false).await;
        stage.until_these_serve(&[0]).await;
        for notes in [&sound, &lost] {
            stake(&stage, &process(&stage, notes.path())).await.unwrap();
            assert_eq!(noted(&stage, notes.path()).len(), 2, "the old note, and the latest");
        }
    }
    *bucket.mood.lock() = Mood::Works;
    sleep(Duration::from_secs(60)).await;
    assert_refused(stake(&stage, &process(&stage, lost.path())).await);
    stake(&stage, &process(&stage, sound.path())).await.unwrap();
    assert!(matches!(&noted(&stage, sound.path())[..], [latest] if *latest > old));
}

#[tokio::test(start_paused = true)]
async fn processes_that_share_their_notes_refuse_nothing_sound_and_leave_one_note() {
    let (stage, notes) = (Stage::new(3, 0, |_| {}).await, tempfile::tempdir().unwrap());
    join_all((0..12).map(async |number| {
        let signer = Signer::new(process(&stage, notes.path()), Key::from_seed(&[9, number]));
        sleep(Duration::from_millis(7) * u32::from(number)).await;
        signer.order(Instruction::Faucet).await.unwrap();
        for _ in 0..3 {
            signer.order(Instruction::Stake(Amount(1))).await.unwrap();
        }
    }))
    .await;
    for _ in 0..4 {
        stake(&stage, &process(&stage, notes.path())).await.unwrap();
    }
    assert_eq!(noted(&stage, notes.path()).len(), 1);
}

/// It was started before the backup, and so has seen nothing that was lost.
#[tokio::test(start_paused = true)]
async fn a_process_that_goes_on_with_the_fork_removes_no_other_s_note() {
    let (stage, fork) = (Stage::new(3, 0, |_| {}).await, Stage::new(3, 0, |_| {}).await);
    let notes = tempfile::tempdir().unwrap();
    let early = process(&fork, notes.path());
    early.genesis().await.unwrap();
    stake(&stage, &process(&stage, notes.path())).await.unwrap();
    grow(&fork, "later", 50).await;
    stake(&fork, &early).await.unwrap();
    assert_refuses(&fork, &process(&fork, notes.path())).await;
}
