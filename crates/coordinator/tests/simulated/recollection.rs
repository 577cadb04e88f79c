//! What the coordinators know of a punctual request after stalls, restarts and changes of members.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{
    Arrival, Assignment, Blob, Claim, FailureCause, GiveBack, Instruction, LeaseOutcome, Order,
    Rules, Span,
};
use coppice_protocol::log::Request;
use coppice_protocol::{AttemptsQuery, Key, Opener, ProofUpload, SignedRequest};
use coppice_testbed::eventually;
use tokio::time::{sleep, timeout};

use crate::guises::guise;
use crate::network::Manner;
use crate::punctual::{leave_free, leave_with};
use crate::stage::{PROOF_BYTES, Stage, proof_for};
use crate::vetting::has_won;

const SECOND: Duration = Duration::from_secs(1);

/// So many nodes whose checks take `check_time`, and a prover that holds one lease.
pub(crate) async fn one_lease(size: usize, check_time: Duration) -> (Stage, Key, Assignment) {
    let edit = |rules: &mut Rules| (rules.speedup, rules.slash_delay) = (30, Span::seconds(3));
    let stage = Stage::with_checks_of(check_time, size, 0, edit).await;
    let (prover, mut leases) = stage.lease_leaves("prover").await;
    (stage, prover, leases.remove(0))
}

/// Waits until the lease clock is so far `ahead` of the expiry, as this `node` sees it.
pub(crate) async fn until_expiry(stage: &Stage, node: usize, held: &Assignment, ahead: Span) {
    while Some(stage.nodes[node].inspect(|it, _| it.lease_time()) + ahead) < held.expires_at {
        sleep(SECOND / 100).await;
    }
}

/// Waits for the lease to end.
pub(crate) async fn outcome(stage: &Stage, node: usize, held: &Assignment) -> LeaseOutcome {
    for _ in 0..700 {
        let page = stage.nodes[node].reads.attempts(AttemptsQuery { job: held.lease.job, from: 0 });
        let ended = page.await.into_iter().flat_map(|page| page.ended);
        if let Some(record) = ended.into_iter().find(|it| it.lease == held.lease) {
            return record.outcome;
        }
        sleep(SECOND).await;
    }
    panic!("the lease has not ended");
}

/// Whether it is slashed well within any wait for a request.
pub(crate) async fn is_slashed_soon(stage: &Stage, held: &Assignment) -> bool {
    until_expiry(stage, 0, held, Span::ZERO).await;
    timeout(15 * SECOND, outcome(stage, 0, held)).await == Ok(slash_of(held))
}

pub(crate) async fn until_recovered(stage: &Stage, node: usize) {
    let status = || stage.nodes[node].status();
    eventually("recovery", async || (status().ready && status().repairing.is_none()).then_some(()))
        .await;
}

fn slash_of(held: &Assignment) -> LeaseOutcome {
    LeaseOutcome::Expired { slashed: held.bond }
}

pub(crate) fn forgery(stage: &Stage, prover: &Key, held: &Assignment, fill: u8) -> ProofUpload {
    let proof = Bytes::from(vec![fill; PROOF_BYTES as usize]);
    ProofUpload { request: stage.sign(prover, Claim::from(held).deliver(Blob::of(&proof))), proof }
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_though_every_disk_is_lost_in_turn() {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    leave_with(&stage, &[1, 2], &guise(&stage, &prover, &held, 0)).await;

    for node in [1, 2, 0] {
        stage.swap_disks(node, None).await;
        stage.behave(node, Manner::MissesProofs);
        until_recovered(&stage, node).await;
    }
    stage.cut_power(&[0, 1, 2]).await;

    assert_eq!(outcome(&stage, 0, &held).await, LeaseOutcome::Excused);
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_it_never_reaches_the_holder_that_lost_it_and_the_other_dies() {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    leave_with(&stage, &[1, 2], &guise(&stage, &prover, &held, 0)).await;

    stage.swap_disks(1, Some(stage.back_up(1))).await;
    stage.behave(1, Manner::MissesProofs);
    until_recovered(&stage, 1).await;
    stage.behave(2, Manner::CutOff);

    assert_eq!(outcome(&stage, 0, &held).await, LeaseOutcome::Excused);
}

#[tokio::test(start_paused = true)]
async fn a_staller_is_slashed_on_time_though_one_node_has_lost_its_disk_and_another_is_down() {
    let (mut stage, _, held) = one_lease(3, Duration::ZERO).await;
    stage.swap_disks(1, None).await;
    until_recovered(&stage, 1).await;
    stage.behave(2, Manner::CutOff);

    until_expiry(&stage, 0, &held, Span::ZERO).await;
    assert_eq!(timeout(5 * SECOND, outcome(&stage, 0, &held)).await, Ok(slash_of(&held)));
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_one_node_has_saves_no_bond_though_all_have_restarted_before() {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    stage.cut_power(&[0, 1, 2]).await;
    sleep(8 * SECOND).await;
    leave_with(&stage, &[1], &guise(&stage, &prover, &held, 0)).await;

    assert_eq!(outcome(&stage, 0, &held).await, slash_of(&held));
}

/// The `holders` have a proof. Node 2 restarts with its watermark, on its own blobs or on none.
async fn restart_the_process(holders: &[usize], loses_blobs: bool) -> bool {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    leave_with(&stage, holders, &guise(&stage, &prover, &held, 0)).await;
    for loses_blobs in [false, loses_blobs] {
        sleep(3 * SECOND).await;
        stage.restart(2, loses_blobs).await;
        stage.behave(2, Manner::MissesProofs);
    }
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn a_process_that_restarts_can_deny_a_proof_unless_its_disk_has_lost_a_memo() {
    assert!(restart_the_process(&[1], false).await, "a withheld proof cost no bond");
    assert!(!restart_the_process(&[1, 2], false).await);
    assert!(!restart_the_process(&[1, 2], true).await, "it trusted a disk that lacks a memo");
}

/// These nodes are `cut_off` just before the expiry. The first is sent the proof so long `after` that.
/// Says whether its arrival for the proof stands in the end.
async fn deliver_in_a_stall(cut_off: &[usize], after: Duration) -> (Stage, Assignment, bool) {
    let (stage, prover, held) = one_lease(3, Duration::ZERO).await;
    let cut_off = Vec::from_iter(cut_off.iter().map(|it| (stage.follower() + it) % 3));
    let (node, upload) = (&stage.nodes[cut_off[0]], guise(&stage, &prover, &held, 0));
    let request = Request::open(&upload.request, &Opener::new(node.genesis().id())).unwrap();
    until_expiry(&stage, 0, &held, Span(300)).await;
    cut_off.iter().for_each(|&node| stage.behave(node, Manner::CutOff));
    sleep(after).await;
    let _ = timeout(SECOND / 10, node.writes.deliver(upload)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));
    let (lease, request, mut has_arrival) = (held.lease, request.digest(), false);
    for _ in 0..100 {
        sleep(SECOND / 20).await;
        node.inspect(|market, _| {
            if market.expiry(lease).is_some() {
                has_arrival = market.received_at(node.address(), lease, request).is_some();
            }
        });
    }
    (stage, held, has_arrival)
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_stalled_does_not_vouch_for_a_late_proof() {
    for after_ms in [900, 1_800] {
        let (stage, held, has_arrival) =
            deliver_in_a_stall(&[0], Duration::from_millis(after_ms)).await;
        assert!(!has_arrival, "it went by its stale lease clock");
        assert_eq!(outcome(&stage, 0, &held).await, slash_of(&held));
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_stall_nor_an_outage_makes_a_punctual_proof_late() {
    for (cut_off, after_ms) in [(&[0][..], 150), (&[0, 1, 2], 150), (&[0, 1, 2], 2_000)] {
        assert!(deliver_in_a_stall(cut_off, Duration::from_millis(after_ms)).await.2);
    }
}

#[tokio::test(start_paused = true)]
async fn forgeries_that_are_being_checked_take_only_what_their_job_has_reserved_for_memos() {
    let (stage, prover, held) = one_lease(3, 3 * SECOND).await;
    leave_free(&stage, &[0, 1, 2], (2 << 20) + (160 << 10)).await;
    let before = stage.stored()[0];
    let forgery = forgery(&stage, &prover, &held, 7);
    for copies in 0..12 {
        let mut request = forgery.request.clone();
        request.payload = [&request.payload[..], &[15 << 3, 1].repeat(copies)].concat().into();
        request.signature =
            prover.sign(coppice_protocol::Purpose::REQUEST, request.network, &request.payload);
        let upload = ProofUpload { request, ..forgery.clone() };
        let _ = timeout(SECOND / 10, stage.nodes[copies % 3].writes.deliver(upload)).await;
    }
    let taken = (stage.stored()[0] - before) as u64;
    assert!((1..=Rules::MEMO_BYTES_PER_LEASE).contains(&taken), "{taken}");
}

/// All have the `upload` when its job is given back, and then lose power. Another proves the job.
async fn give_back_after(upload: impl Fn(&Stage, &Key, &Assignment) -> ProofUpload) -> bool {
    let (mut stage, prover, held) = one_lease(3, 3 * SECOND).await;
    until_expiry(&stage, 0, &held, Span::seconds(5)).await;
    leave_with(&stage, &[0, 1, 2], &upload(&stage, &prover, &held)).await;
    let report =
        GiveBack { lease: held.lease, terms: None, cause: FailureCause::Other, objection: None };
    stage.nodes[0].writes.send(stage.sign(&prover, report)).await.unwrap();
    stage.cut_power(&[0, 1, 2]).await;
    until_recovered(&stage, 0).await;
    let rescuer = stage.hire("rescuer", 1).await;
    let offered =
        async || stage.lease_offers(&rescuer).await.pop().filter(|it| it.expires_at.is_some());
    let rescue = eventually("an offer", offered).await;
    assert!(has_won(&stage.deliver(0, &rescuer, rescue.lease, proof_for(&rescue)).await));
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_a_proof_still_saves_the_bond_of_a_give_back_and_a_forgery_does_not() {
    assert!(!give_back_after(|stage, prover, held| guise(stage, prover, held, 0)).await);
    assert!(give_back_after(|stage, prover, held| forgery(stage, prover, held, 7)).await);
}

pub(crate) async fn authorize(stage: &Stage, prover: &Key, nonce: u64, key: Option<&Key>) {
    let instruction = Instruction::Authorize(key.map(Key::address));
    let order = stage.sign(prover, Order { nonce, id: None, instruction });
    stage.nodes[stage.follower()].writes.send(order).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_delivery_is_paid_though_its_key_was_revoked_and_authorized_again() {
    let (stage, prover, held) = one_lease(3, Duration::ZERO).await;
    let (hot_key, proof) = (Key::from_seed(b"hot"), proof_for(&held));
    let (network, delivery) =
        (stage.nodes[0].genesis().id(), Claim::from(&held).deliver(Blob::of(&proof)));
    let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
    let upload = ProofUpload { request, proof };
    authorize(&stage, &prover, 2, Some(&hot_key)).await;
    leave_with(&stage, &[0], &upload).await;
    authorize(&stage, &prover, 3, None).await;
    sleep(SECOND).await;
    authorize(&stage, &prover, 4, Some(&hot_key)).await;
    leave_with(&stage, &[0, 1], &upload).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    assert_eq!(outcome(&stage, 0, &held).await, LeaseOutcome::Won { reward: held.reward });
}

#[tokio::test(start_paused = true)]
async fn a_revoked_key_s_forgery_that_one_node_has_saves_no_bond_though_all_restart() {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    let (hot_key, network) = (Key::from_seed(b"hot"), stage.nodes[0].genesis().id());
    authorize(&stage, &prover, 2, Some(&hot_key)).await;
    let proof = forgery(&stage, &prover, &held, 7).proof;
    let delivery = Claim::from(&held).deliver(Blob::of(&proof));
    let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
    leave_with(&stage, &[1], &ProofUpload { request, proof }).await;
    authorize(&stage, &prover, 3, None).await;

    stage.cut_power(&[0, 1, 2]).await;

    assert_eq!(outcome(&stage, 0, &held).await, slash_of(&held));
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_revive_a_give_back_that_was_parked_behind_a_revoked_key() {
    let mut parked = 0;
    for lead_ms in 0..4 {
        let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
        let (hot_key, network) = (Key::from_seed(b"hot"), stage.nodes[0].genesis().id());
        authorize(&stage, &prover, 2, Some(&hot_key)).await;
        let report = GiveBack {
            lease: held.lease,
            terms: None,
            cause: FailureCause::Other,
            objection: None,
        };
        let report = SignedRequest::new(&hot_key, network, prover.address(), report);
        let give_back = async {
            sleep(Duration::from_millis(lead_ms)).await;
            stage.nodes[stage.follower()].writes.send(report).await
        };
        if tokio::join!(authorize(&stage, &prover, 3, None), give_back).1.is_ok() {
            continue;
        }
        parked += 1;

        until_expiry(&stage, 0, &held, Span::seconds(8)).await;
        authorize(&stage, &prover, 4, Some(&hot_key)).await;
        stage.cut_power(&[0, 1, 2]).await;

        assert_eq!(outcome(&stage, 0, &held).await, slash_of(&held));
    }
    assert!(parked > 0);
}

/// Two of three are replaced, while no proof can pass between nodes.
async fn replace_two(stage: &mut Stage) {
    for newcomer in [3, 4] {
        stage.start(newcomer).await;
        stage.behave(newcomer, Manner::MissesProofs);
        let staying = Vec::from_iter(newcomer - 2..=newcomer);
        stage.agree_by(&staying[..2], &staying).await;
        let is_over = async || stage.nodes[newcomer - 3].failed().await;
        timeout(60 * SECOND, is_over()).await.unwrap();
        stage.behave(newcomer - 3, Manner::CutOff);
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_the_members_that_had_it_leave_before_the_expiry() {
    let mut stage = Stage::new(3, 0, |rules| rules.speedup = 10).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, &[0, 1], &guise(&stage, &prover, &leases[0], 0)).await;

    replace_two(&mut stage).await;

    assert!(Some(stage.nodes[2].inspect(|it, _| it.lease_time())) < leases[0].expires_at);
    assert_eq!(outcome(&stage, 2, &leases[0]).await, LeaseOutcome::Excused);
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_paid_though_the_members_that_named_it_have_left_and_a_staller_is_slashed() {
    for is_proved in [true, false] {
        let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
        let upload = guise(&stage, &prover, &held, 0);
        leave_with(&stage, if is_proved { &[0, 1] } else { &[] }, &upload).await;
        until_expiry(&stage, 0, &held, Span::ZERO).await;
        sleep(SECOND).await;

        replace_two(&mut stage).await;
        sleep(Duration::from(Arrival::LIFETIME) / 5).await;
        (2..5).for_each(|node| stage.behave(node, Manner::Sound));

        assert_eq!(has_won(&stage.nodes[2].writes.deliver(upload).await), is_proved);
        assert_eq!(outcome(&stage, 2, &held).await == slash_of(&held), !is_proved);
    }
}
