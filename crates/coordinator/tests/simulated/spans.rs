//! A span's inputs, and its deliveries, which name two children beside their proof.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{
    Address, BatchId, Capabilities, Depth, Digest, Position, ProofId, ProofSystem, Sequence,
    StandIn, StandInSettings, State, Task, Tree, Work,
};
use coppice_protocol::{ApiError, Key, ProofUpload};
use coppice_prover::{Caution, Config, Daemon, HonestExecutor};
use coppice_testbed::{Lie, eventually};
use futures::stream;
use tokio_util::sync::CancellationToken;

use crate::daemon::Line;
use crate::stage::{PROOF_BYTES, Stage, transactions};

const DEPTH: u8 = 3;

fn batch(sequence: u64) -> BatchId {
    BatchId::new("egret".parse().unwrap(), Sequence(sequence))
}

async fn register(stage: &Stage, work: Work, window: Span) -> Key {
    let settings = StandInSettings { proof_bytes: PROOF_BYTES, ..StandInSettings::new(work, work) };
    let registration = Registration {
        name: batch(0).rollup,
        profile: settings.recursive_profile(Depth::new(DEPTH).unwrap()),
        start: State(Digest::ZERO),
        window,
        backlog_limit: 4,
        thrifty: false,
    };
    let operator = Key::from_seed(b"egret");
    stage.open_account(&operator, Instruction::Register(registration)).await;
    operator
}

/// The proof of a subtree or a leaf, and the children that its delivery names.
fn prove(offer: &Assignment) -> (Bytes, Option<[ProofId; 2]>) {
    prove_with_help(offer, |_| false)
}

/// The same, if a rival has proved the jobs that are `borrowed`.
fn prove_with_help(
    offer: &Assignment,
    borrowed: impl Fn(Position) -> bool,
) -> (Bytes, Option<[ProofId; 2]>) {
    let (system, tree) = (StandIn::default().recursive(), Depth::new(DEPTH).unwrap().tree());
    let jobs = offer.span.iter().flat_map(|it| &it.jobs).map(|job| &job.task);
    let jobs = jobs.chain(offer.span.is_none().then_some(&offer.task));
    let mut made = BTreeMap::<_, (Bytes, ProofId)>::new();
    let mut top = Default::default();
    for task in jobs {
        let position = task.statement.job.position;
        let below = tree.children(position).map(|pair| pair.map(|it| made[&it].clone()));
        let prover = if borrowed(position) { Address([7; 20]) } else { task.prover };
        let children = below.clone().map(|it| it.map(|(_, id)| id));
        let task = Task { children, prover, ..task.clone() };
        let proofs = Vec::from_iter(below.iter().flatten().map(|(proof, _)| &proof[..]));
        let proof = system.solve_over(&task, &proofs, &|| false).unwrap();
        made.insert(position, (proof.clone(), system.check(&task, &proof).unwrap()));
        top = (proof, task.children);
    }
    top
}

/// A prover that has claimed a subtree.
async fn lease_a_span(stage: &Stage) -> (Key, Assignment) {
    lease_a_span_of(stage, Work(5_000)).await
}

/// The same, if each job takes so much `work`.
async fn lease_a_span_of(stage: &Stage, work: Work) -> (Key, Assignment) {
    let operator = register(stage, work, Span::seconds(36_000)).await;
    let prover = stage.hire("server", 8).await;
    stage.submit_as(batch(0), &operator, transactions().bytes().clone()).await.unwrap();
    let leases = stage.lease_offers(&prover).await;
    (prover, leases.into_iter().find(|it| it.span.is_some()).expect("a span is offered"))
}

async fn deliver(
    (stage, node): (&Stage, usize),
    prover: &Key,
    lease: &Assignment,
    (proof, children): (Bytes, Option<[ProofId; 2]>),
) -> Result<Receipt, ApiError> {
    let delivery = Delivery { children, ..Claim::from(lease).deliver(Blob::of(&proof)) };
    let request = stage.sign(prover, delivery);
    stage.nodes[node].writes.deliver(ProofUpload { request, proof }).await
}

fn swapped((proof, children): (Bytes, Option<[ProofId; 2]>)) -> (Bytes, Option<[ProofId; 2]>) {
    (proof, children.map(|[left, right]| [right, left]))
}

#[tokio::test(start_paused = true)]
async fn the_same_proof_with_other_children_is_no_repeat_of_a_win() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, lease) = lease_a_span(&stage).await;
    let won = Receipt::Delivered(LeaseOutcome::Won { reward: lease.reward });
    assert_eq!(deliver((&stage, 0), &prover, &lease, prove(&lease)).await, Ok(won));
    assert_eq!(deliver((&stage, 1), &prover, &lease, prove(&lease)).await, Ok(won));
    let refusal = deliver((&stage, 2), &prover, &lease, swapped(prove(&lease))).await.unwrap_err();
    assert!(refusal.is(RefusalCode::DeliveryConflict), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn two_deliveries_of_one_proof_get_each_its_own_verdict() {
    for gateways in [[0, 0], [0, 1], [1, 0]] {
        let stage = Stage::with_checks_of(Duration::from_millis(50), 3, 0, |_| {}).await;
        let (prover, lease) = lease_a_span(&stage).await;
        let (bad, good) = futures::join!(
            deliver((&stage, gateways[0]), &prover, &lease, swapped(prove(&lease))),
            deliver((&stage, gateways[1]), &prover, &lease, prove(&lease)),
        );
        let is_forged = matches!(bad, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. })));
        let is_won = matches!(good, Ok(Receipt::Delivered(LeaseOutcome::Won { .. })));
        assert!(is_forged && good.is_err() || is_won && bad.is_err(), "{bad:?}, {good:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_audit_holds_a_span_s_forgery_to_the_children_that_its_prover_named() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, lease) = lease_a_span(&stage).await;
    deliver((&stage, 0), &prover, &lease, swapped(prove(&lease))).await.unwrap();
    let (reads, genesis) = (&stage.nodes[1].reads, stage.nodes[1].genesis());
    let (mut report, membership) =
        (reads.slash(lease.lease).await.unwrap(), reads.membership().await.unwrap());
    let history = coppice_audit::RuleHistory::new(genesis, Vec::new());
    let check = |report: &_| {
        let systems = genesis.systems();
        coppice_audit::check_slash(report, &history, 0..=u64::MAX, false, &systems, &membership)
    };
    check(&report).unwrap();
    if let Evidence::Forgery { task, .. } = &mut report.slash.evidence {
        task.children = Some([ProofId(Digest::ZERO); 2]);
    }
    assert!(check(&report).unwrap_err().to_string().contains("other children"));
}

#[tokio::test(start_paused = true)]
async fn a_span_that_takes_in_a_rival_s_leaf_is_slashed_and_the_audit_agrees() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, lease) = lease_a_span(&stage).await;
    let last = lease.span.as_ref().unwrap().row().last().unwrap().position();
    let proof = prove_with_help(&lease, |job| job == last);
    let outcome = deliver((&stage, 0), &prover, &lease, proof).await.unwrap();
    assert!(matches!(outcome, Receipt::Delivered(LeaseOutcome::Forged { .. })), "{outcome:?}");

    let (reads, genesis) = (&stage.nodes[1].reads, stage.nodes[1].genesis());
    let (report, members) =
        (reads.slash(lease.lease).await.unwrap(), reads.membership().await.unwrap());
    let (history, systems) =
        (coppice_audit::RuleHistory::new(genesis, Vec::new()), genesis.systems());
    let grounds =
        coppice_audit::check_slash(&report, &history, 0..=u64::MAX, false, &systems, &members);
    assert!(format!("{:?}", grounds.unwrap()).contains("not the span's own"));
}

/// A notice may name another row than its offer. The proof of that row is refused, and is no forgery.
#[tokio::test(start_paused = true)]
async fn a_delivery_claims_a_span_only_over_the_row_that_it_names() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, lease) = lease_a_span(&stage).await;
    let send = async |told: &Assignment, (proof, children): (Bytes, _)| {
        let delivery = Claim::by_delivery_of(told).deliver(Blob::of(&proof));
        let request = stage.sign(&prover, Delivery { children, ..delivery });
        stage.nodes[0].writes.deliver(ProofUpload { request, proof }).await
    };
    let notice = Assignment { input_digest: Some(Digest::ZERO), ..lease.clone() };
    let refusal = send(&notice, prove_with_help(&lease, Position::is_leaf)).await.unwrap_err();
    assert!(refusal.is(RefusalCode::WrongTerms), "{refusal}");
    let won = Receipt::Delivered(LeaseOutcome::Won { reward: lease.reward });
    assert_eq!(send(&lease, prove(&lease)).await, Ok(won));
}

/// Has a hired `prover` offer so many `slots` from now on.
async fn offer_slots(stage: &Stage, prover: &Key, slots: u32) {
    let node = &stage.nodes[0];
    let view = node.reads.prover(prover.address()).await.unwrap();
    let announcement = Announcement {
        serial: view.announcement_serial + 1,
        slots,
        systems: view.systems,
        machine: None,
        instance: 0,
        capabilities: Capabilities::ALL,
        conditions: Default::default(),
    };
    node.writes.send(stage.sign(prover, announcement)).await.unwrap();
}

/// Both have the same task, and the proof of either is a forgery under the other.
#[tokio::test(start_paused = true)]
async fn a_daemon_that_owes_two_spans_with_one_top_makes_both_good() {
    let stage = Stage::new(3, 0, |rules| rules.make_good = Rules::default().make_good).await;
    // Longer merges would be offered singly.
    let (prover, subtree) = lease_a_span_of(&stage, Work(10)).await;
    let (reads, address) = (&stage.nodes[0].reads, prover.address());
    let let_expire = async |lease: &Assignment| {
        offer_slots(&stage, &prover, 0).await;
        tokio::time::sleep((lease.time_allowed + Span::seconds(2)).into()).await;
    };
    let_expire(&subtree).await;

    let rival = stage.hire("rival", 8).await;
    let leaves = stage.lease_offers(&rival).await;
    offer_slots(&stage, &rival, 0).await;
    for leaf in &leaves {
        deliver((&stage, 0), &rival, leaf, prove(leaf)).await.unwrap();
    }
    offer_slots(&stage, &prover, 8).await;
    let crown = eventually("a crown", async || stage.lease_offers(&prover).await.pop()).await;
    assert_eq!(crown.task, subtree.task);
    let_expire(&crown).await;
    assert_eq!(reads.prover(address).await.unwrap().owed.len(), 2);

    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), prover.clone());
    let daemon = Daemon::new(signer, executor, Config { slots: 8, stake_target: None });
    tokio::spawn(daemon.run(CancellationToken::new()));
    let settled = async || reads.prover(address).await.ok().filter(|it| it.owed.is_empty());
    assert_eq!(eventually("no debt", settled).await.tally.slashed, Amount::ZERO);
}

/// Has the root of a batch delivered, and says whether the batch was final as soon as it had won.
async fn is_final_with_its_root(stage: &Stage, prover: &Key, lease: &Assignment) -> bool {
    let (node, id) = (&stage.nodes[0], lease.lease.job.batch);
    let has_won = async {
        while node.inspect(|market, _| market.expiry(lease.lease).is_some()) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        node.inspect(|market, _| !market.batch(id).is_some_and(|it| it.record.is_open()))
    };
    futures::join!(deliver((stage, 0), prover, lease, prove(lease)), has_won).1
}

#[tokio::test(start_paused = true)]
async fn a_root_s_verdicts_are_its_custody_and_a_majority_has_it_after_a_power_cut() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    *stage.network.distance.lock() = Duration::from_millis(20);
    let (prover, lease) = lease_a_span(&stage).await;
    assert!(is_final_with_its_root(&stage, &prover, &lease).await);
    stage.cut_power(&[0, 1, 2]).await;
    let copies = stage.stored().into_iter().filter(|bytes| *bytes >= PROOF_BYTES as usize);
    assert!(copies.count() >= 2);
    stage.restart(0, true).await;
    let read = async || stage.nodes[0].reads.final_proof(batch(0)).await.ok();
    assert_eq!(eventually("the final proof", read).await, prove(&lease).0);
}

#[tokio::test(start_paused = true)]
async fn a_root_that_waits_for_an_earlier_batch_gets_its_custody_afterwards() {
    let stage = Stage::new(3, 0, |_| {}).await;
    *stage.network.distance.lock() = Duration::from_millis(20);
    let (prover, first) = lease_a_span(&stage).await;
    let (rival, operator) = (stage.hire("rival", 1).await, Key::from_seed(b"egret"));
    let data = transactions().bytes().clone();
    let submission = Submission { tree: Tree::new(1), ..stage.submission(batch(1), &data) };
    let request = stage.sign(&operator, submission);
    stage.nodes[0].writes.submit_batch(request, stream::iter([Ok(data)])).await.unwrap();
    let mut leases = stage.lease_offers(&rival).await.into_iter();
    let second = leases.find(|it| it.lease.job.batch == batch(1)).unwrap();
    assert!(!is_final_with_its_root(&stage, &rival, &second).await);
    assert!(is_final_with_its_root(&stage, &prover, &first).await);
    let finality = async || stage.nodes[1].reads.batch(batch(1)).await.unwrap().record.finality;
    eventually("the second batch's finality", finality).await;
}

/// Has a stock daemon prove two batches with no call of `GetInputs`, and gives the leases that won the second.
async fn prove_without_a_fetch(window: Span) -> Vec<LeaseRecord> {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (key, reads) = (Key::from_seed(b"server"), &stage.nodes[0].reads);
    let (address, stake) = (key.address(), Rules::default().minimum_stake.scaled(2, 1));
    stage.open_account(&key, Instruction::Stake(stake)).await;
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let line = Line::to(&stage, Duration::ZERO).with_liars(Lie::Refuses("GetInputs"));
    let (client, config) = (line.client(), Config { slots: 8, stake_target: None });
    let daemon = Daemon::new(Signer::new(client.clone(), key), executor, config);
    tokio::spawn(daemon.with_caution(Caution::default()).run(CancellationToken::new()));
    eventually("its announcement", async || reads.prover(address).await.ok()).await;
    let operator = register(&stage, Work(700), window).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    for batch in [0, 1].map(batch) {
        stage.submit_as(batch, &operator, transactions().bytes().clone()).await.unwrap();
        eventually("finality", async || reads.batch(batch).await.unwrap().record.finality).await;
    }
    let mut ended = client.leases(batch(1)).await.unwrap().ended;
    ended.retain(|it| matches!(it.outcome, LeaseOutcome::Won { .. }));
    ended
}

#[tokio::test(start_paused = true)]
async fn the_row_of_a_tight_batch_s_span_is_pushed() {
    let won = prove_without_a_fetch(Span::seconds(8)).await;
    assert!(won.iter().any(|it| it.height > 1), "{won:?}");
}
