//! A long inner proof has a majority's copies, and no road leads back to a copy at every member.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Assignment, Blob, Delivery, FailureCause, LeaseOutcome, Receipt, Span};
use coppice_protocol::{ApiError, Key, ProofUpload};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{Manner, Tamper, body};
use crate::recollection::{outcome, until_expiry};
use crate::stage::{PROOF_BYTES, Stage, first_batch, proof_for};
use crate::vetting::has_won;
use crate::worker_host::WorkerHost;
use crate::workers::Farm;

const SECOND: Duration = Duration::from_secs(1);

/// The nodes that have synced `proof` on their own disks.
pub(crate) fn holders(stage: &Stage, proof: &Bytes) -> Vec<usize> {
    let lacks =
        |node: &usize| stage.nodes[*node].workers().built_in.blobs.doubtful(&[Blob::of(proof)]);
    (0..stage.nodes.len()).filter(|node| lacks(node).is_empty()).collect()
}

/// Proves the whole batch through each node or worker in turn, and reads each job's inputs at every node.
/// Gives the bytes that won.
async fn prove_all(stage: &Stage, hosts: &[WorkerHost], prover: &Key) -> usize {
    let mut jobs = 0;
    while let leases @ [_, ..] = &stage.lease_offers(prover).await[..] {
        // Long enough for repair to fetch whatever it wants of the level below.
        sleep(6 * SECOND).await;
        for held in leases {
            let reads = stage.nodes.iter().map(|node| node.reads.inputs(held.lease.job));
            assert!(join_all(reads).await.iter().all(Result::is_ok));
            let (node, proof) = (jobs % stage.nodes.len(), proof_for(held));
            let answer = match hosts.get(jobs % hosts.len().max(1)) {
                Some(host) => stage.deliver_at(host, prover, held.lease, proof).await,
                None => stage.deliver(node, prover, held.lease, proof).await,
            };
            assert!(has_won(&answer), "{answer:?}");
            jobs += 1;
        }
    }
    jobs * PROOF_BYTES as usize
}

async fn assert_one_final_proof(stage: &Stage) {
    let reads = stage.nodes.iter().map(|node| node.reads.final_proof(first_batch()));
    let proofs = Vec::from_iter(join_all(reads).await.into_iter().map(Result::unwrap));
    assert!(proofs.iter().all(|proof| *proof == proofs[0]));
}

#[tokio::test(start_paused = true)]
async fn each_byte_won_is_written_by_a_majority_and_no_more() {
    for (size, has_workers) in [(1, false), (3, false), (5, false), (7, false), (5, true)] {
        let Farm { stage, hosts, prover, .. } =
            Farm::with(size, if has_workers { 2 } else { 0 }).await;
        let won = prove_all(&stage, &hosts, &prover).await;
        assert_eq!(won, 31 * PROOF_BYTES as usize);
        assert_one_final_proof(&stage).await;

        let disks = stage.disks.iter().chain(hosts.iter().map(|host| &host.disk));
        let written: u64 = disks.map(|disk| disk.with(|platter| platter.bytes_written)).sum();
        let (each, majority) = (written as f64 / won as f64, (size / 2 + 1) as f64);
        assert!((majority..majority + 0.1).contains(&each), "{each} with {size} coordinators");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_proof_takes_no_more_round_trips_than_a_short_one() {
    for workers in [0, 2] {
        let Farm { stage, prover, leases, .. } = Farm::with(5, workers).await;
        let time = async |leaf: usize, proof| {
            sleep(SECOND).await;
            let sent = Instant::now();
            stage.deliver(stage.leader(), &prover, leases[leaf].lease, proof).await.unwrap();
            sent.elapsed()
        };
        let mut long = Duration::MAX;
        for (leaf, held) in leases[..4].iter().enumerate() {
            long = long.min(time(leaf, proof_for(held)).await);
        }
        let short = time(4, "a short forgery".into()).await;
        assert!(long <= short, "{long:?} against {short:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_abstention_widens_at_once() {
    let stage = Stage::new(5, 2, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    [1, 2].into_iter().for_each(|node| stage.disks[node].with(|platter| platter.fill(0)));
    sleep(SECOND).await;
    for held in &leases {
        let answer = timeout(SECOND / 10, stage.deliver(0, &prover, held.lease, proof_for(held)));
        assert!(has_won(&answer.await.unwrap()));
        assert_eq!(holders(&stage, &proof_for(held)), [0, 3, 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn holders_offer_an_undecided_proof_to_every_member_before_its_expiry() {
    let stage = Stage::with_checks_of(600 * SECOND, 5, 0, |rules| rules.speedup = 10).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (gateway, proof) = (stage.follower(), proof_for(&leases[0]));
    let delivery = stage.deliver(gateway, &prover, leases[0].lease, proof.clone());
    timeout(SECOND, delivery).await.unwrap_err();
    // The gateway will never widen it.
    stage.behave(gateway, Manner::CutOff);

    sleep(Duration::from(leases[0].time_allowed) - 8 * SECOND).await;
    assert_eq!(holders(&stage, &proof).len(), 3);
    sleep(4 * SECOND).await;
    assert_eq!(holders(&stage, &proof).len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_frozen_member_delays_a_long_proof_by_under_a_quarter_of_a_second() {
    let Farm { stage, prover, leases, .. } = Farm::with(5, 0).await;
    for (number, held) in leases.iter().enumerate() {
        if number == 4 {
            stage.behave(stage.follower(), Manner::Frozen);
        }
        let delivery = stage.deliver(stage.leader(), &prover, held.lease, proof_for(held));
        assert!(has_won(&timeout(SECOND / 4, delivery).await.unwrap()));
    }
}

#[tokio::test(start_paused = true)]
async fn busy_workers_do_not_all_check_a_proof_that_is_offered_to_every_member() {
    let stage = Stage::with_checks_of(SECOND / 2, 5, 5, |rules| rules.speedup = 10).await;
    let hosts = join_all((0..5).map(|node| stage.add_worker(node, "oak"))).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    sleep(Duration::from(leases[0].time_allowed) - 4 * SECOND).await;

    let began = Instant::now();
    let deliver = async |(number, held): (u32, &Assignment)| {
        sleep(SECOND / 20 * number).await;
        stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(held)).await
    };
    assert!(join_all((0..).zip(&leases).map(deliver)).await.iter().all(has_won));
    // Three checks of each proof take the five workers 9.6 s, and five checks 16 s.
    assert!(leases.len() == 32 && began.elapsed() < 13 * SECOND, "{:?}", began.elapsed());
}

/// Sends a `node` the delivery of a lease that is `held`, without the proof's bytes.
async fn ask(
    stage: &Stage,
    node: usize,
    prover: &Key,
    held: &Assignment,
) -> Result<Receipt, ApiError> {
    let delivery = Delivery {
        lease: held.lease,
        terms: None,
        proof: Blob::of(&proof_for(held)),
        children: None,
    };
    let request = stage.sign(prover, delivery);
    stage.nodes[node].writes.deliver(ProofUpload { request, proof: Bytes::new() }).await
}

#[tokio::test(start_paused = true)]
async fn a_resend_needs_no_bytes_and_makes_no_copy_while_a_majority_has_the_original() {
    let Farm { stage, prover, leases, .. } = Farm::with(5, 0).await;
    let (held, proof) = (&leases[0], proof_for(&leases[0]));
    let unknown = timeout(SECOND / 10, ask(&stage, 1, &prover, held)).await.unwrap();
    assert_eq!(unknown, Err(ApiError::digest_mismatch(Blob::of(&proof))));

    stage.disks.iter().for_each(|disk| disk.with(|platter| platter.sync_delay = SECOND));
    let resends = async {
        sleep(SECOND * 3 / 4).await;
        join_all((1..5).map(|node| ask(&stage, node, &prover, held))).await
    };
    let (original, resends) =
        tokio::join!(stage.deliver(0, &prover, held.lease, proof.clone()), resends);
    assert!(has_won(&original) && resends.iter().all(has_won), "{resends:?}");
    sleep(5 * SECOND).await;
    assert_eq!(holders(&stage, &proof).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_asked_sends_its_own_copy_round_if_the_first_gateway_is_gone() {
    let stage = Stage::with_checks_of(SECOND / 5, 5, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (gateway, proof) = (stage.follower(), proof_for(&leases[0]));
    let delivery = stage.deliver(gateway, &prover, leases[0].lease, proof.clone());
    timeout(SECOND / 10, delivery).await.unwrap_err();
    stage.behave(gateway, Manner::CutOff);

    let holder = holders(&stage, &proof).into_iter().find(|node| *node != gateway).unwrap();
    assert!(has_won(&timeout(2 * SECOND, ask(&stage, holder, &prover, &leases[0])).await.unwrap()));
}

/// Changes every prefix that its node is asked for.
struct FalsePrefixes;

impl Tamper for FalsePrefixes {
    fn answer(&self, lane: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        let prefixes = postcard::from_bytes::<Option<Vec<Option<Vec<u8>>>>>(&answer);
        match (lane, body(message).first(), prefixes) {
            (Lane::Bulk, Some(9), Ok(Some(prefixes))) => {
                postcard::to_stdvec(&Some(vec![Some(vec![7u8; 348]); prefixes.len()]))
                    .unwrap()
                    .into()
            }
            _ => answer,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn false_prefixes_spoil_no_final_proof_and_cause_no_fetch_of_whole_proofs() {
    for liar in 0..5 {
        let stage = Stage::new(5, 3, |_| {}).await;
        stage.tamper(liar, Arc::new(FalsePrefixes));
        let (prover, _) = stage.lease_leaves("prover").await;
        stage.network.pulled_proofs();
        while let [held, ..] = &stage.lease_offers(&prover).await[..] {
            assert!(has_won(&stage.deliver(0, &prover, held.lease, proof_for(held)).await));
        }
        assert_one_final_proof(&stage).await;
        let proofs = stage.network.pulled_proofs();
        assert!(proofs <= 2, "{proofs} were fetched, and only two nodes lack the root");
    }
}

#[tokio::test(start_paused = true)]
async fn if_every_copy_is_lost_the_batch_is_failing_and_nobody_is_slashed() {
    let mut farm = Farm::new(5).await;
    farm.prove_leaves().await;
    let merges = farm.stage.lease_offers(&farm.prover).await;
    let stake =
        async || farm.stage.nodes[0].reads.account(farm.prover.address()).await.unwrap().stake;
    let before = stake().await;
    // One holder of some proofs cannot even report, so a member that never held them must.
    farm.stage.behave(4, Manner::CutOff);
    farm.hosts.clear();

    sleep(Duration::from(merges[0].time_allowed) + 80 * SECOND).await;
    let batch = farm.stage.nodes[0].reads.batch(first_batch()).await.unwrap();
    assert_eq!(batch.record.failing.map(|it| it.cause), Some(FailureCause::InputsLost));
    let held = farm.stage.assignments(&farm.prover).await;
    assert!(merges.iter().all(|merge| held.iter().all(|it| it.lease != merge.lease)));
    assert_eq!(stake().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_last_call_that_reaches_nobody_is_made_again() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let held = &leases[0];
    until_expiry(&stage, 0, held, Span::seconds(7)).await;
    (1..3).for_each(|node| stage.behave(node, Manner::MissesProofs));
    stage.deliver(0, &prover, held.lease, proof_for(held)).await.unwrap_err();
    until_expiry(&stage, 0, held, Span::seconds(3)).await;
    (1..3).for_each(|node| stage.behave(node, Manner::Sound));
    let outcome = outcome(&stage, 0, held).await;
    assert!(matches!(outcome, LeaseOutcome::Won { .. }), "{outcome:?}");
}
