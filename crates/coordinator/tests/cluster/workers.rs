//! Workers as processes: they come, go and fail while batches are proved.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::Revocations;
use coppice_market::{Blob, Delivery, Instruction, LeaseId, Span};
use coppice_proof::{Digest, JobId, Plan, Position, ProofSystem, StandIn, Transactions};
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::tls::Certificate;
use coppice_protocol::{
    ApiError, GenesisFile, Hello, JobInputs, Key, ProofUpload, Wire, era_header,
};
use coppice_testbed::{Cluster, eventually};
use coppice_worker::link::Peers;
use coppice_worker::server::{Dialler, WorkerError};
use coppice_worker::{Lane, Source, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tonic::{Request, Status};

use crate::world::World;

const PROOF_BYTES: u32 = 100_000;

async fn page(cluster: &mut Cluster, worker: usize, path: &str) -> String {
    let (address, mut text) = (cluster.worker_config(worker).listen, String::new());
    if let Ok(mut socket) = TcpStream::connect(address).await {
        _ = socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await;
        _ = socket.read_to_string(&mut text).await;
    }
    text
}

async fn until_probe_says(cluster: &mut Cluster, worker: usize, reason: &str) {
    let probe = async || page(cluster, worker, "/readyz").await.contains(reason).then_some(());
    eventually(reason, probe).await;
}

/// Whether provers have both delivered to one of `workers`, and read inputs from one.
async fn have_served_provers(cluster: &mut Cluster, workers: &[usize]) -> bool {
    let mut metrics = String::new();
    for &worker in workers {
        metrics += &page(cluster, worker, "/metrics").await;
    }
    ["coppice_worker_deliveries_total ", "coppice_worker_input_reads_total "].iter().all(|name| {
        let mut values = metrics.lines().filter_map(|line| line.strip_prefix(name));
        values.any(|value| value.parse::<f64>().unwrap() > 0.0)
    })
}

#[tokio::test]
async fn workers_are_added_drained_and_lost_while_batches_are_proved() {
    let mut cluster = Cluster::start(3).await;
    let mut world = World::with_proofs_of(&cluster, 3, PROOF_BYTES).await;
    world.hire(&cluster, 3).await;
    let events = async {
        let mut workers = Vec::new();
        for node in [0, 0, 1, 2] {
            workers.push(cluster.add_worker(node).await);
        }
        let probe = async || have_served_provers(&mut cluster, &workers).await.then_some(());
        eventually("provers to use the workers", probe).await;

        cluster.drain_worker(0).await;
        cluster.wipe_worker(2);
        cluster.restart_worker(2);
        cluster.listed(2).await;
        cluster.whole(1).await;
        cluster.kill(2);
        cluster.restart(2);
        cluster.listed(3).await;
        cluster.whole(2).await;
        cluster.kill_worker(1);
    };
    world.keeps_proving(events).await;
    for node in 0..3 {
        world.audit(&cluster.client_of(node)).await;
    }
}

/// With one coordinator there is no other copy, so only the drain can save a blob.
#[tokio::test]
async fn a_worker_that_has_drained_leaves_nothing_on_its_disk_that_is_needed() {
    let mut cluster = Cluster::start(1).await;
    let worker = cluster.add_worker(0).await;
    let mut world = World::with_proofs_of(&cluster, 6, PROOF_BYTES).await;
    world.hire(&cluster, 1).await;
    let events = async {
        let probe = async || have_served_provers(&mut cluster, &[worker]).await.then_some(());
        eventually("a prover to use the worker", probe).await;
        cluster.drain_worker(worker).await;
    };
    world.keeps_proving(events).await;
    world.audit(&cluster.client()).await;
}

#[tokio::test]
async fn provers_that_cannot_reach_a_worker_use_its_coordinator() {
    let mut cluster = Cluster::start(1).await;
    let [worker, absent] = [0, 0].map(|node| cluster.issue_worker(node));
    cluster.worker_config(worker).advertise = cluster.worker_config(absent).advertise.clone();
    cluster.restart_worker(worker);
    cluster.listed(worker).await;
    let mut world = World::with_proofs_of(&cluster, 3, PROOF_BYTES).await;
    world.hire(&cluster, 2).await;
    world.prove().await;
    world.audit(&cluster.client()).await;
    assert!(!have_served_provers(&mut cluster, &[worker]).await);
}

#[tokio::test]
async fn a_prover_reaches_a_worker_at_a_coordinator_that_lacks_its_work_stream() {
    let mut cluster = Cluster::start(3).await;
    for node in 0..3 {
        cluster.add_worker(node).await;
    }
    let mut world = World::new(&cluster, 0).await;
    let batch = world.operator.submit(&Transactions::new(["one"]).unwrap()).await.unwrap().batch;
    let (prover, stake) = (cluster.signer().await, cluster.genesis().rules.minimum_stake);
    prover.order(Instruction::Stake(stake)).await.unwrap();
    let mut work = prover.work();
    // The stream is then left unread, so it cannot follow the calls.
    let probe = async || {
        _ = tokio::time::timeout(Duration::from_secs(2), work.next()).await;
        let before = input_reads(&mut cluster).await;
        for _ in 0..3 {
            prover.client().move_on();
            prover.client().inputs(JobId { batch, position: Position::leaf(0) }).await.unwrap();
        }
        let after = input_reads(&mut cluster).await;
        before.iter().zip(after).all(|(before, after)| *before != after).then_some(())
    };
    eventually("one read at each worker", probe).await;
}

async fn input_reads(cluster: &mut Cluster) -> Vec<Option<String>> {
    let mut lines = Vec::new();
    for worker in 0..3 {
        let metrics = page(cluster, worker, "/metrics").await;
        let is_count = |line: &&str| line.starts_with("coppice_worker_input_reads_total ");
        lines.push(metrics.lines().find(is_count).map(String::from));
    }
    lines
}

#[tokio::test]
async fn witnesses_go_to_a_worker_and_to_its_coordinator_once_it_is_gone() {
    let mut cluster = Cluster::start(1).await;
    let worker = cluster.add_worker(0).await;
    let mut world = World::new(&cluster, 1).await;
    let mut submit = async || {
        let number = world.operator.next_sequence().0;
        let witnesses =
            [0, 1].map(|leaf| Bytes::from(format!("{leaf} of {number}").repeat(20_000)));
        let plan = Plan::even(2, witnesses.iter().map(|witness| Some(Blob::of(witness))));
        let transactions = Transactions::new(["one", "two"]).unwrap().with_plan(plan).unwrap();
        let options = Default::default();
        world.operator.submit_with_witnesses(options, &transactions, &witnesses).await.unwrap();
    };
    // On a slow machine the first witnesses do not wait for the worker's connection.
    while page(&mut cluster, worker, "/metrics").await.contains("coppice_worker_uploads_total 0") {
        submit().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert!(page(&mut cluster, worker, "/metrics").await.contains("coppice_worker_uploads_total "));

    cluster.drain_worker(worker).await;
    submit().await;
}

#[tokio::test]
async fn one_prover_reads_each_witness_at_the_worker_that_has_it() {
    let mut cluster = Cluster::start(1).await;
    for _ in 0..3 {
        cluster.add_worker(0).await;
    }
    let mut world = World::new(&cluster, 2).await;
    world.hire(&cluster, 1).await;
    let probe = async || {
        let sequence = world.operator.next_sequence();
        let witnesses =
            [0, 1, 2, 3].map(|leaf| Bytes::from(format!("{leaf} of {sequence}").repeat(20_000)));
        let plan = Plan::even(4, witnesses.iter().map(|witness| Some(Blob::of(witness))));
        let batch = Transactions::new(["a", "b", "c", "d"]).unwrap().with_plan(plan).unwrap();
        world.operator.submit_with_witnesses(Default::default(), &batch, &witnesses).await.unwrap();
        world.operator.wait_final(sequence).await.unwrap();
        let is_unused = |line: &Option<String>| line.as_ref().is_none_or(|it| it.ends_with(" 0"));
        (!input_reads(&mut cluster).await.iter().any(is_unused)).then_some(())
    };
    eventually("a read at every worker", probe).await;
}

#[tokio::test]
async fn only_a_listed_worker_may_push_and_get_and_a_revoked_one_is_not_listed() {
    let mut cluster = Cluster::start(1).await;
    let (host, guest) = (cluster.add_worker(0).await, cluster.add_worker(0).await);
    let (host, name) = (cluster.listed(host).await, cluster.listed(guest).await.name);
    let (key, bytes) = (cluster.key(0).clone(), Bytes::from(vec![7; 300_000]));
    let peer_port = cluster.config(0).peer_listen.to_string();
    let hosts = [(Some(host.name), host.address), (None, peer_port)]
        .map(|(worker, address)| Source { coordinator: key.address(), worker, address });
    let is_served = async |key: &Key, host: &Source| {
        let dialler =
            Dialler { certificate: Certificate::for_worker(key, name), routes: [].into() };
        let peers = Peers::new((key.address(), Some(name)), dialler, Handle::current());
        let is_taken = peers.push(host, bytes.clone(), Lane::Proofs).await;
        (is_taken, peers.get(host, Blob::of(&bytes), Lane::Bulk).await == Some(bytes.clone()))
    };
    for host in &hosts {
        let probe = async || (is_served(&key, host).await == (true, true)).then_some(());
        eventually("a listed worker to be served", probe).await;
        assert_eq!(is_served(&Key::random(), host).await, (false, false));
    }

    cluster.revoke_worker(guest);
    until_probe_says(&mut cluster, guest, "has been revoked").await;
    assert_eq!(cluster.worker_status(guest).await, None);
    for host in &hosts {
        let probe = async || (is_served(&key, host).await == (false, false)).then_some(());
        eventually("a revoked worker to be refused", probe).await;
    }
}

#[tokio::test]
async fn the_other_members_refuse_a_worker_that_is_revoked_while_its_coordinator_is_down() {
    let mut cluster = Cluster::start(3).await;
    let (guest, host) = (cluster.add_worker(0).await, cluster.add_worker(1).await);
    let (name, host) = (cluster.listed(guest).await.name, cluster.listed(host).await);
    let (key, peer_port) = (cluster.key(0).clone(), cluster.config(2).peer_listen.to_string());
    let hosts = [(1, Some(host.name), host.address), (2, None, peer_port)].map(
        |(node, worker, address)| Source {
            coordinator: cluster.key(node).address(),
            worker,
            address,
        },
    );
    let until_served_is = async |wanted: bool| {
        for host in &hosts {
            let probe = async || {
                let dialler =
                    Dialler { certificate: Certificate::for_worker(&key, name), routes: [].into() };
                let peers = Peers::new((key.address(), Some(name)), dialler, Handle::current());
                (peers.push(host, "blob".into(), Lane::Proofs).await == wanted).then_some(())
            };
            eventually("the host's word", probe).await;
        }
    };
    until_served_is(true).await;
    cluster.kill(0);
    cluster.revoke_worker(guest);
    let config = cluster.config(0).clone();
    let tell =
        async || Revocations::of(&config).unwrap().tell_members(&config, &key).await.unwrap();
    eventually("both to answer", async || tell().await.is_empty().then_some(())).await;
    until_served_is(false).await;
}

#[tokio::test]
async fn a_coordinator_that_has_lost_its_list_of_revoked_workers_gets_it_back_from_a_peer() {
    let mut cluster = Cluster::start(3).await;
    let worker = cluster.add_worker(0).await;
    let name = cluster.listed(worker).await.name;
    let [own, peers] = [0, 1].map(|node| Revocations::of(cluster.config(node)).unwrap());
    cluster.revoke_worker(worker);
    let probe = async || fs::read_to_string(&peers.path).ok().filter(|it| it.ends_with('\n'));
    eventually("a peer to save the revocation", probe).await;
    assert!(!peers.contains(name).unwrap(), "its own worker may have that name");

    (0..3).for_each(|node| cluster.kill(node));
    fs::remove_file(&own.path).unwrap();
    cluster.restart(0);
    until_probe_says(&mut cluster, worker, "has yet to reach a majority").await;
    cluster.restart(1);
    eventually("the list to return", async || own.contains(name).unwrap().then_some(())).await;
    until_probe_says(&mut cluster, worker, "has been revoked").await;
}

#[tokio::test]
async fn a_restored_newcomer_with_no_data_waits_for_the_revocations_too() {
    let mut cluster = Cluster::builder(1).released().start().await;
    let newcomer = cluster.recruit();
    cluster.restart(newcomer);
    cluster.change_to(&[0, newcomer]).await;
    let anchored = async || cluster.status(newcomer).await.filter(|it| it.anchor == 1);
    eventually("the anchor", anchored).await;
    let worker = cluster.issue_worker(newcomer);
    cluster.kill(0);
    cluster.wipe(newcomer);
    cluster.restart(newcomer);
    cluster.restart_worker(worker);
    until_probe_says(&mut cluster, worker, "has yet to reach a majority").await;
    // A worker may have dialled before the first look at the members.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.worker_status(worker).await, None);
}

/// Of four, the node hears of the revocation before it has heard a majority.
#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_cannot_save_a_peer_s_revocation_links_its_own_workers() {
    let mut cluster = Cluster::start(4).await;
    let [own, peers] = [0, 1].map(|node| Revocations::of(cluster.config(node)).unwrap());
    (0..4).for_each(|node| cluster.kill(node));
    std::os::unix::fs::symlink("no/such/folder", &own.path).unwrap();
    peers.add("gone".parse().unwrap()).unwrap();
    (0..2).for_each(|node| cluster.restart(node));
    tokio::time::sleep(Duration::from_secs(3)).await;
    (2..4).for_each(|node| cluster.restart(node));
    cluster.add_worker(0).await;
}

/// The name may have been added to it.
#[tokio::test]
async fn no_worker_is_served_while_the_list_of_revoked_workers_is_unreadable() {
    let mut cluster = Cluster::start(1).await;
    let worker = cluster.add_worker(0).await;
    let list = Revocations::of(cluster.config(0)).unwrap();
    fs::create_dir(&list.path).unwrap();
    until_probe_says(&mut cluster, worker, "cannot read its revocations").await;
    assert_eq!(cluster.worker_status(worker).await, None);
    fs::remove_dir(&list.path).unwrap();
    cluster.listed(worker).await;
}

#[tokio::test]
async fn two_workers_share_neither_a_name_nor_a_directory() {
    let mut cluster = Cluster::start(1).await;
    let (first, second) = (cluster.add_worker(0).await, cluster.issue_worker(0));
    let (theirs, own) =
        (cluster.worker_config(first).clone(), cluster.worker_config(second).clone());

    for taken in [theirs.data_dir, cluster.config(0).data_dir.clone()] {
        cluster.worker_config(second).data_dir = taken;
        cluster.restart_worker(second);
        assert!(matches!(cluster.stop_worker(second).await, Err(WorkerError::ForeignData(_))));
    }
    fs::copy(theirs.credential, &own.credential).unwrap();
    *cluster.worker_config(second) = own;
    cluster.restart_worker(second);
    until_probe_says(&mut cluster, second, "another worker called").await;
}

#[tokio::test]
async fn a_worker_serves_only_stake_and_passes_on_what_its_coordinator_would_say() {
    let mut cluster = Cluster::start(1).await;
    let worker = cluster.add_worker(0).await;
    until_probe_says(&mut cluster, worker, "200 OK").await;
    let mut world = World::new(&cluster, 1).await;
    let transactions = Transactions::new([vec![1; 10], vec![2; 300_000]]).unwrap();
    let batch = world.operator.submit(&transactions).await.unwrap().batch;
    let [short, long] = [0, 1].map(|index| JobId { batch, position: Position::leaf(index) });
    let url = format!("http://{}", cluster.worker_config(worker).listen);
    let (prover, stake) = (cluster.signer().await, cluster.genesis().rules.minimum_stake);
    prover.order(Instruction::Stake(stake)).await.unwrap();
    let unstaked = cluster.signer().await.sign(Hello::default()).await.unwrap();
    let staked = prover.sign(Hello::default()).await.unwrap();
    let mut port = WorkerClient::connect(url).await.unwrap();
    let names_era = |status: &Status| status.metadata().contains_key(era_header::NAME);

    port.attend(Request::new(unstaked.to_wire())).await.unwrap_err();
    assert!(!names_era(&port.get_inputs(Request::new(short.to_wire())).await.unwrap_err()));

    let _attendance = port.attend(Request::new(staked.to_wire())).await.unwrap();
    for job in [short, long] {
        let inputs = port.get_inputs(Request::new(job.to_wire())).await.unwrap().into_inner();
        assert!(
            JobInputs::from_wire(inputs).unwrap() == prover.client().inputs(job).await.unwrap()
        );
    }

    let mut of_a_later_era = Request::new(short.to_wire());
    let era = Digest::of(b"later").to_string().parse().unwrap();
    of_a_later_era.metadata_mut().insert(era_header::NAME, era);
    let refusal = port.get_inputs(of_a_later_era).await.unwrap_err();
    assert!(names_era(&refusal) && ApiError::from(refusal) == era_header::refusal());

    let (lease, named) = (LeaseId { job: short, attempt: 0 }, Blob::of(b"proof"));
    let request =
        prover.sign(Delivery { lease, terms: None, proof: named, children: None }).await.unwrap();
    let junk = ProofUpload { request, proof: "other".into() };
    let refusal = port.deliver(Request::new(junk.to_wire())).await.unwrap_err();
    assert_eq!(ApiError::from(refusal), ApiError::digest_mismatch(named));
}

/// A prover asks that before it sends a copy, which would take the line from its other proofs.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_says_whether_a_proof_has_come_by_another_way() {
    let rules = |genesis: &mut GenesisFile| {
        genesis.rules.offer_lifetime = Span::seconds(3_600);
        genesis.rules.lease_allowance = Span::seconds(3_600);
    };
    let mut cluster = Cluster::builder(1).genesis(rules).start().await;
    let worker = cluster.add_worker(0).await;
    until_probe_says(&mut cluster, worker, "200 OK").await;
    let (mut world, prover) = (World::new(&cluster, 1).await, cluster.signer().await);
    let system = StandIn::new(cluster.genesis().stand_in);
    prover.order(Instruction::Stake(cluster.genesis().rules.minimum_stake)).await.unwrap();
    prover.announce(1, vec![system.name()]).await.unwrap();
    world.operator.submit(&Transactions::new(["one", "two"]).unwrap()).await.unwrap();
    let offer = async || prover.client().prover(prover.account()).await.ok()??.assignments.pop();
    let offer = eventually("an offer", offer).await;
    let proof = system.solve(&offer.task, &|| false).unwrap();
    prover.claim(offer.lease).await.unwrap();
    let delivery =
        Delivery { lease: offer.lease, terms: None, proof: Blob::of(&proof), children: None };
    let request = prover.sign(delivery).await.unwrap();
    let receipt = prover.client().deliver(&request, proof).await.unwrap();

    let url = format!("http://{}", cluster.worker_config(worker).listen);
    let mut port = WorkerClient::connect(url).await.unwrap();
    let hello = prover.sign(Hello::default()).await.unwrap();
    let _attendance = port.attend(Request::new(hello.to_wire())).await.unwrap();
    let question = ProofUpload { request, proof: Bytes::new() };
    let answer = port.deliver(Request::new(question.to_wire())).await.unwrap();
    assert_eq!(Wire::from_wire(answer.into_inner()), Ok(receipt));
}

#[tokio::test]
async fn a_restored_peer_is_told_of_a_revocation_again_within_a_few_rounds() {
    let mut cluster = Cluster::start(3).await;
    let [own, peers] = [0, 1].map(|node| Revocations::of(cluster.config(node)).unwrap());
    let has = |list: &Revocations, name: &str| {
        fs::read_to_string(&list.path).is_ok_and(|it| it.contains(name)).then_some(())
    };
    own.add("oak".parse().unwrap()).unwrap();
    eventually("the peer to save the revocation", async || has(&peers, "oak")).await;
    cluster.kill(1);
    fs::remove_file(&peers.path).unwrap();
    cluster.restart(1);
    cluster.ready().await;
    // Each of these takes a round on both nodes.
    for name in (0..6).map(|round| format!("ash-{round}")) {
        peers.add(name.parse().unwrap()).unwrap();
        eventually("a round", async || has(&own, &name)).await;
    }
    has(&peers, "oak").expect("only its own coordinator knows of the revocation");
}
