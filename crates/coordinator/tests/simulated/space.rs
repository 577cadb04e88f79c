//! No client fills a disk, whatever it pays, and bytes that are not paid for harm no other rollup.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, Tree};
use coppice_protocol::{ApiError, Key};
use coppice_testbed::eventually;
use futures::future::join_all;
use futures::{FutureExt, stream};
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{PROOF_BYTES, Stage, WORK, batch_of, first_batch, proof_for, transactions};
use crate::vetting::has_won;

const MIB: u64 = 1 << 20;
const DISK: u64 = 16 * MIB;
/// That of a leaf of the stage's rollup.
const BOND: u64 = 60_000;
/// Long enough for every node to measure its disk, and to tell the market.
const MOMENT: Duration = Duration::from_secs(1);

struct Operator {
    key: Key,
    batch: BatchId,
}

impl Operator {
    async fn register(stage: &Stage, name: &str) -> Operator {
        let (key, rollup) = (Key::from_seed(name.as_bytes()), name.parse().unwrap());
        let registration = Registration {
            name: rollup,
            profile: StandInSettings::new(WORK, WORK).profile(Depth::new(0).unwrap()),
            start: State(Digest::ZERO),
            window: Span::seconds(36_000),
            backlog_limit: 100,
            thrifty: false,
        };
        stage.open_account(&key, Instruction::Register(registration)).await;
        Operator { key, batch: BatchId::new(rollup, Sequence(0)) }
    }

    /// Gives away all its money but `rest`.
    async fn keep_only(&self, stage: &Stage, rest: Amount) {
        let balance = stage.nodes[0].reads.account(self.key.address()).await.unwrap().balance;
        let amount = balance - rest - Rules::default().order_fee;
        let transfer = Instruction::Transfer { to: stage.operator.address(), amount };
        order(stage, &self.key, transfer).await.unwrap();
    }

    async fn submit(&mut self, stage: &Stage, data: Bytes) -> Result<Receipt, ApiError> {
        let receipt = stage.submit_as(self.batch, &self.key, data).await?;
        self.batch.sequence = self.batch.sequence.next();
        Ok(receipt)
    }

    /// Has node 0 alone vote for `data`.
    async fn strand(&self, stage: &Stage, data: &Bytes) {
        stage.strand(&[0], self.batch, &self.key, data).await;
    }

    /// Sends the request for `data`, and panics if the gateway reads on.
    async fn name(&self, stage: &Stage, data: &Bytes, tree: Option<Tree>) -> ApiError {
        let submission = Submission { tree, ..stage.submission(self.batch, data) };
        let unread = stream::poll_fn(|_| panic!("the batch was read"));
        let request = stage.sign(&self.key, submission);
        stage.nodes[0].writes.submit_batch(request, unread).await.unwrap_err()
    }
}

async fn order(stage: &Stage, key: &Key, instruction: Instruction) -> Result<Receipt, ApiError> {
    let nonce = stage.nodes[0].reads.account(key.address()).await?.next_nonce;
    stage.nodes[0].writes.send(stage.sign(key, Order { nonce, id: None, instruction })).await
}

async fn transfer(stage: &Stage) -> Result<Receipt, ApiError> {
    let transfer = Instruction::Transfer { to: [9; 20].into(), amount: Amount(1) };
    order(stage, &stage.operator, transfer).await
}

async fn on_small_disks(depth: u8) -> Stage {
    let stage = Stage::new(3, depth, |_| {}).await;
    stage.disks.iter().for_each(|disk| disk.with(|platter| platter.size = Some(DISK)));
    // Long enough that each node knows why it holds what it does.
    sleep(5 * MOMENT).await;
    stage
}

async fn leave_free(stage: &Stage, nodes: &[usize], free: u64) {
    nodes.iter().for_each(|node| stage.disks[*node].with(|it| it.leave_free(free, DISK)));
    sleep(MOMENT).await;
}

fn assert_all_up(stage: &Stage) {
    for node in &stage.nodes {
        assert!(node.failed().now_or_never().is_none() && node.status().ready);
    }
}

fn is_out_of_space(answer: Result<Receipt, ApiError>) -> bool {
    answer.is_err_and(|it| it.code.as_str() == "out_of_space" && it.retry_after.is_some())
}

/// Proves every job that is offered to `prover`, until the first batch is final.
async fn finish(stage: &Stage, prover: &Key) {
    let is_final = async || {
        for held in stage.assignments(prover).await {
            let claim = stage.sign(prover, Claim::from(held.lease));
            stage.nodes[0].writes.send(claim).await.unwrap();
            assert!(has_won(&stage.deliver(0, prover, held.lease, proof_for(&held)).await));
        }
        stage.nodes[0].reads.batch(first_batch()).await.unwrap().record.finality
    };
    eventually("the open batch to be final", is_final).await;
    for node in &stage.nodes {
        node.reads.final_proof(first_batch()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn unpaid_batches_under_many_names_reach_no_disk_and_get_nobody_refused() {
    let stage = on_small_disks(0).await;
    for number in 0..6 {
        let mut pauper = Operator::register(&stage, &format!("pauper-{number}")).await;
        pauper.keep_only(&stage, Amount::ZERO).await;
        let refusal = pauper.submit(&stage, batch_of(2 * MIB, number)).await.unwrap_err();
        assert!(refusal.is(RefusalCode::InsufficientFunds), "{refusal}");

        let mut vandal = Operator::register(&stage, &format!("vandal-{number}")).await;
        let junk = vec![0xf0 + number; 2 * MIB as usize].into();
        assert_eq!(vandal.submit(&stage, junk).await.unwrap_err().code.as_str(), "unprovable");
    }
    assert_eq!(stage.stored(), [0; 3]);
    stage.submit(&stage.operator, batch_of(4 * MIB, 9)).await.unwrap();
    assert_all_up(&stage);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_cannot_be_paid_for_is_refused_before_it_is_read() {
    let (stage, data) = (Stage::new(3, 0, |_| {}).await, batch_of(MIB, 0));
    let pauper = Operator::register(&stage, "pauper").await;
    // That covers the bytes, and not the merge's escrow. Only the bytes can say what the leaves cost.
    pauper.keep_only(&stage, Amount(20_000)).await;
    assert!(pauper.name(&stage, &data, Tree::new(2)).await.is(RefusalCode::InsufficientFunds));

    // A batch of one leaf has no merge, so it is read. It still reaches no disk.
    let refusal = stage.submit_as(pauper.batch, &pauper.key, data).await.unwrap_err();
    assert!(refusal.is(RefusalCode::InsufficientFunds), "{refusal:?}");
    assert_eq!(stage.stored(), [0; 3]);
    sleep(MOMENT).await;
    assert_eq!(stage.stored(), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn resending_a_request_does_not_keep_its_bytes_on_the_disk() {
    let (stage, data) = (on_small_disks(0).await, batch_of(MIB, 0));
    let operator = Operator::register(&stage, "resender").await;
    operator.strand(&stage, &data).await;
    assert!(stage.stored()[0] > data.len());

    let request = stage.sign(&operator.key, stage.submission(operator.batch, &data));
    for _ in 0..8 {
        sleep(Duration::from(Rules::default().verdict_lifetime) / 6).await;
        stage.nodes[0].writes.submit_batch(request.clone(), stream::empty()).await.unwrap_err();
    }
    assert_eq!(stage.stored(), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn uncommitted_bytes_have_a_cap_and_leave_room_for_a_rollup_that_pays() {
    let stage = on_small_disks(0).await;
    let mut honest = Operator::register(&stage, "honest").await;
    honest.submit(&stage, batch_of(MIB, 100)).await.unwrap();
    let before = stage.stored()[0];
    for number in 0..20 {
        let sybil = Operator::register(&stage, &format!("sybil-{number}")).await;
        sybil.strand(&stage, &batch_of(MIB >> (number / 8), number)).await;
    }
    let uncommitted = (stage.stored()[0] - before) as u64;
    assert!((4 * MIB..DISK / 2).contains(&uncommitted), "{uncommitted}");

    // Now there is no majority without the vote of the node that holds them.
    stage.behave(2, Manner::MissesBatches);
    honest.submit(&stage, batch_of(MIB, 101)).await.unwrap();
    assert_all_up(&stage);
}

#[tokio::test(start_paused = true)]
async fn the_batches_that_lose_a_race_for_one_number_leave_the_disks_at_once() {
    let stage = on_small_disks(0).await;
    let mut operator = Operator::register(&stage, "racer").await;
    operator.strand(&stage, &batch_of(MIB, 0)).await;
    operator.submit(&stage, transactions().bytes().clone()).await.unwrap();
    sleep(10 * MOMENT).await;
    assert!((stage.stored()[0] as u64) < MIB / 4);
}

#[tokio::test(start_paused = true)]
async fn a_rich_operator_fills_no_disk_and_leaves_room_for_other_rollups() {
    let stage = on_small_disks(0).await;
    let mut rich = Operator::register(&stage, "rich").await;
    let mut accepted = 0;
    while rich.submit(&stage, batch_of(MIB, accepted)).await.is_ok() {
        accepted += 1;
    }
    assert!(accepted >= 3 && is_out_of_space(rich.submit(&stage, batch_of(MIB, 99)).await));
    stage.submit(&stage.operator, batch_of(2 * MIB, 100)).await.unwrap();
    assert_all_up(&stage);
}

#[tokio::test(start_paused = true)]
async fn space_is_reserved_for_the_proofs_of_every_batch_that_is_accepted() {
    let stage = on_small_disks(5).await;
    let prover = stage.hire("prover", 32).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    // An offer would lapse while the others submit.
    stage.lease_offers(&prover).await;
    for number in 0..40 {
        let mut rich = Operator::register(&stage, &format!("rich-{number}")).await;
        let _ = rich.submit(&stage, batch_of(MIB >> (number / 10), number)).await;
    }
    finish(&stage, &prover).await;
    assert_all_up(&stage);
}

#[tokio::test(start_paused = true)]
async fn a_short_majority_refuses_new_work_finishes_the_open_batch_and_recovers() {
    let stage = on_small_disks(2).await;
    let mut other = Operator::register(&stage, "other").await;
    let (prover, _) = stage.lease_leaves("prover").await;
    leave_free(&stage, &[1, 2], 3 * MIB).await;

    let data = batch_of(100, 0);
    assert!(is_out_of_space(Err(other.name(&stage, &data, None).await)));
    assert!(is_out_of_space(transfer(&stage).await));
    order(&stage, &prover, Instruction::Unbond(Amount(1))).await.unwrap();
    finish(&stage, &prover).await;
    assert_all_up(&stage);

    leave_free(&stage, &[1], 8 * MIB).await;
    other.submit(&stage, data).await.unwrap();
    transfer(&stage).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_short_node_and_a_dead_one_make_a_short_majority() {
    let stage = on_small_disks(0).await;
    let dead = if stage.leader() == 2 { 1 } else { 2 };
    stage.behave(dead, Manner::CutOff);
    leave_free(&stage, &[3 - dead], 3 * MIB).await;
    assert!(is_out_of_space(stage.submit(&stage.operator, batch_of(100, 0)).await));
    sleep(10 * MOMENT).await;
    assert!(is_out_of_space(transfer(&stage).await));
}

#[tokio::test(start_paused = true)]
async fn forgeries_get_no_space_that_open_batches_need() {
    let stage = on_small_disks(3).await;
    let (forger, leases) = stage.lease_leaves("forger").await;
    // That leaves the open batch what it has reserved, and less than a forgery needs.
    let reserved = stage.nodes[0].inspect(|market, _| market.space_reserved().all);
    leave_free(&stage, &[0, 1, 2], 2 * MIB + reserved + MIB / 16).await;
    let before = stage.stored();
    let forge = |(held, fill): (&Assignment, u8)| {
        stage.deliver(0, &forger, held.lease, vec![fill; PROOF_BYTES as usize].into())
    };
    assert!(join_all(leases.iter().zip(0..).map(forge)).await.iter().all(Result::is_err));
    assert_eq!(stage.stored(), before);
    finish(&stage, &forger).await;
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_long_forgeries_takes_only_the_space_that_is_spare() {
    let stage = on_small_disks(5).await;
    let (forger, leases) = stage.lease_leaves("forger").await;
    let reserved = stage.nodes[0].inspect(|market, _| market.space_reserved().all);
    leave_free(&stage, &[0, 1, 2], 2 * MIB + reserved + MIB / 4).await;
    let before = stage.stored();
    let forge = |(held, fill): (&Assignment, u8)| {
        stage.deliver(0, &forger, held.lease, vec![fill; 64 << 10].into())
    };
    let answers = join_all(leases.iter().zip(0..).map(forge)).await;
    let is_slash = |it: &&_| matches!(it, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. })));
    assert!((1..=4).contains(&answers.iter().filter(is_slash).count()), "{answers:?}");
    for (after, before) in stage.stored().into_iter().zip(before) {
        assert!(after - before <= MIB as usize / 4, "the forgeries took {}", after - before);
    }
}

/// Three minimum stakes beyond its bonds answer all 32 leaves with 64 KiB of junk, while the disks have
/// `free` bytes beside what is reserved. Gives the slashes, and the most that a disk has grown.
async fn burst_of_a_small_stake(free: u64) -> (Vec<Amount>, u64) {
    let (stage, forger) = (on_small_disks(5).await, Key::from_seed(b"forger"));
    stage.open_account(&forger, Instruction::Stake(Amount(32 * BOND + 3_000_000))).await;
    let systems = stage.nodes[0].genesis().market().systems.into_iter().collect();
    let machine = Announcement::new(1, 32, systems);
    stage.nodes[0].writes.send(stage.sign(&forger, machine)).await.unwrap();
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    let leases = stage.lease_offers(&forger).await;
    assert_eq!(stage.nodes[0].reads.account(forger.address()).await.unwrap().bonded.0, 32 * BOND);

    let reserved = stage.nodes[0].inspect(|market, _| market.space_reserved().all);
    leave_free(&stage, &[0, 1, 2], reserved + free).await;
    let used = || stage.disks.iter().map(|disk| disk.with(|it| it.used_bytes())).max().unwrap();
    let before = used();
    let forge = |(held, fill): (&Assignment, u8)| {
        stage.deliver(0, &forger, held.lease, vec![fill; 64 << 10].into())
    };
    let mut slashes = Vec::new();
    for answer in join_all(leases.iter().zip(0..).map(forge)).await {
        if let Ok(Receipt::Delivered(LeaseOutcome::Forged { slashed })) = answer {
            slashes.push(slashed);
        }
    }
    sleep(MOMENT).await;
    (slashes, used() - before)
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_long_forgeries_and_their_copies_in_the_archive_fit_the_spare_space() {
    let (slashes, growth) = burst_of_a_small_stake(4 * MIB + 2 * MIB).await;
    assert!(!slashes.is_empty() && growth <= 2 * MIB + 4 * (160 << 10), "they took {growth}");
}

#[tokio::test(start_paused = true)]
async fn short_disks_keep_the_forgeries_that_take_all_of_a_stake_and_no_more() {
    let (slashes, _) = burst_of_a_small_stake(7 * MIB / 2).await;
    let beyond_bonds: u64 = slashes.iter().map(|slash| slash.0 - BOND).sum();
    assert_eq!((slashes.len(), beyond_bonds), (4, 3_000_000));
}

#[tokio::test(start_paused = true)]
async fn a_forgery_is_slashed_in_full_while_disks_are_short() {
    let stage = on_small_disks(3).await;
    let (forger, leases) = stage.lease_leaves("forger").await;
    leave_free(&stage, &[0, 1, 2], 3 * MIB).await;
    let answer = stage.deliver(0, &forger, leases[0].lease, "trust me".into()).await;
    let is_slashed = matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. })));
    assert!(is_slashed, "the forgery was not punished");
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_space_stays_up_while_the_others_go_on_and_catches_up_afterwards() {
    let stage = on_small_disks(2).await;
    leave_free(&stage, &[0], 4_000).await;
    let (prover, _) = stage.lease_leaves("prover").await;
    finish(&stage, &prover).await;
    for _ in 0..100 {
        transfer(&stage).await.unwrap();
    }
    sleep(30 * MOMENT).await;
    assert_all_up(&stage);
    assert!(stage.nodes[0].status().repairing.is_some());

    leave_free(&stage, &[0], 8 * MIB).await;
    let is_whole = async || stage.nodes[0].status().repairing.is_none().then_some(());
    eventually("the node to have everything", is_whole).await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_that_cannot_store_proofs_offers_no_job_and_slashes_no_punctual_prover() {
    let stage = on_small_disks(1).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
    stage.hire("rival", 1).await;
    leave_free(&stage, &[0, 1, 2], 3 * MIB / 2).await;
    let offers = || stage.nodes[0].inspect(|market, _| market.offers_made());
    let deliver = || stage.deliver(0, &prover, leases[1].lease, proof_for(&leases[1]));
    let before = offers();

    let end = tokio::time::Instant::now() + (leases[1].time_allowed + Span::seconds(60)).into();
    while tokio::time::Instant::now() < end {
        assert!(deliver().await.unwrap_err().retryable);
        sleep(20 * MOMENT).await;
    }
    assert_eq!(offers(), before);
    leave_free(&stage, &[0, 1, 2], 8 * MIB).await;
    assert!(has_won(&deliver().await));
    assert_all_up(&stage);
}

/// Other programs take all of these disks that they can, but for `rest`.
async fn fill(stage: &Stage, nodes: &[usize], rest: u64) {
    sleep(MOMENT).await;
    nodes.iter().for_each(|node| stage.disks[*node].with(|it| it.fill(rest)));
    sleep(MOMENT).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_batch_finishes_though_other_programs_fill_a_majority_of_the_disks() {
    let stage = on_small_disks(0).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    fill(&stage, &[1, 2], 3 * MIB / 2).await;
    let answer = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await;
    assert!(has_won(&answer), "the open batch has stopped: {answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_whole_tree_is_proved_on_large_disks_of_which_other_programs_take_the_last_byte() {
    let stage = Stage::new(3, 5, |_| {}).await;
    stage.disks.iter().for_each(|disk| disk.with(|platter| platter.size = Some(1 << 40)));
    let (prover, _) = stage.lease_leaves("prover").await;
    fill(&stage, &[0, 1, 2], 0).await;
    assert!(is_out_of_space(transfer(&stage).await));
    finish(&stage, &prover).await;
    assert_all_up(&stage);
}

#[tokio::test(start_paused = true)]
async fn uncommitted_bytes_under_many_names_leave_room_for_a_rollup_s_first_batch() {
    let stage = on_small_disks(0).await;
    let mut newcomer = Operator::register(&stage, "newcomer").await;
    for number in 0..20 {
        let sybil = Operator::register(&stage, &format!("sybil-{number}")).await;
        sybil.strand(&stage, &batch_of(MIB >> (number / 8), number)).await;
    }
    stage.behave(2, Manner::MissesBatches);
    let answer = newcomer.submit(&stage, batch_of(MIB, 101)).await;
    assert!(answer.is_ok(), "the newcomer is kept out: {answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_registration_buys_one_way_past_a_majority_s_cap_and_leaves_room_for_rollups_that_pay() {
    let stage = on_small_disks(0).await;
    let mut honest = Operator::register(&stage, "honest").await;
    honest.submit(&stage, batch_of(MIB / 2, 100)).await.unwrap();
    let mut newcomer = Operator::register(&stage, "newcomer").await;
    // Each name is tried again and again, as is one that misses the log by moving its money.
    let crowd = async |names: std::ops::Range<u8>, tries| {
        for (number, node) in names.flat_map(|number| [(number, 0), (number, 1)]) {
            let sybil = Operator::register(&stage, &format!("sybil-{number}-{node}")).await;
            let data = batch_of(MIB / 2, number);
            for _ in 0..tries {
                stage.strand(&[node], sybil.batch, &sybil.key, &data).await;
            }
        }
    };
    crowd(0..12, 1).await;
    newcomer.submit(&stage, batch_of(MIB / 2, 101)).await.unwrap();

    crowd(12..24, 2).await;
    stage.behave(2, Manner::MissesBatches);
    honest.submit(&stage, batch_of(MIB / 2, 102)).await.unwrap();
}
