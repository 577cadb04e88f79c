//! What a coordinator that may have lost its disk can deny.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Assignment, Blob, Claim, LeaseOutcome, Rules, Span};
use coppice_protocol::{Key, ProofUpload, SignedRequest};
use coppice_testbed::eventually;
use tokio::time::{sleep, timeout};

use crate::guises::guise;
use crate::network::Manner;
use crate::punctual::{Censor, Drops, leave_free, leave_with};
use crate::recollection::{
    authorize, forgery, is_slashed_soon, one_lease, outcome, until_expiry, until_recovered,
};
use crate::stage::{PROOF_BYTES, Stage, proof_for};

/// Longer than a node that starts waits for a check.
const SLOW_CHECK: Duration = Duration::from_secs(6);

/// What becomes of a proof that is sent to the first node.
#[derive(Clone, Copy)]
enum First {
    NeverHasIt,
    HasItForAWhile,
    /// Nothing leaves the node between the proof's coming and the loss of its disk.
    TellsNobody,
}

/// The first node has a proof alone, loses its disk and recovers. Then the second gets that proof.
async fn lose_it_in_between(first: First, has_backup: bool) -> (Stage, Assignment) {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    let (upload, backup) = (guise(&stage, &prover, &held, 0), has_backup.then(|| stage.back_up(1)));
    leave_with(&stage, if let First::HasItForAWhile = first { &[1] } else { &[] }, &upload).await;
    sleep(Duration::from_millis(300)).await;
    if let First::TellsNobody = first {
        stage.behave(1, Manner::CutOff);
        let _ =
            timeout(Duration::from_millis(10), stage.nodes[1].writes.deliver(upload.clone())).await;
        assert!(stage.stored()[1] > PROOF_BYTES as usize);
    }
    stage.swap_disks(1, backup).await;
    until_recovered(&stage, 1).await;
    leave_with(&stage, &[2], &upload).await;
    (stage, held)
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_its_first_holder_loses_its_disk_before_the_second_gets_it() {
    for first in [First::HasItForAWhile, First::TellsNobody] {
        for has_backup in [false, true] {
            let (stage, held) = lose_it_in_between(first, has_backup).await;
            assert!(!is_slashed_soon(&stage, &held).await, "a punctual proof was slashed");
        }
    }
}

// Known issue: a limit, since no node can tell this from the run above in which the first tells nobody.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a withheld proof cost no bond")]
async fn a_proof_that_one_node_has_costs_its_bond_though_another_has_lost_its_disk() {
    let (stage, held) = lose_it_in_between(First::NeverHasIt, false).await;
    assert!(is_slashed_soon(&stage, &held).await, "a withheld proof cost no bond");
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_it_never_was_in_two_places_and_its_last_holder_dies() {
    let (stage, held) = lose_it_in_between(First::HasItForAWhile, false).await;
    stage.behave(2, Manner::CutOff);
    assert!(!is_slashed_soon(&stage, &held).await, "a punctual proof was slashed");
}

// Known issue: a limit, since no node can tell this from a staller's lease.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a punctual proof was slashed")]
async fn a_proof_is_not_slashed_if_each_of_its_holders_fails_before_it_can_tell_anybody() {
    let (stage, held) = lose_it_in_between(First::TellsNobody, false).await;
    stage.behave(2, Manner::CutOff);
    assert!(!is_slashed_soon(&stage, &held).await, "a punctual proof was slashed");
}

/// A hot key leaves a valid proof with node 1 alone, and is revoked. Well after that node 2 `reboots`.
async fn is_a_revoked_key_s_proof_slashed(reboots: bool) -> bool {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    leave_with(&stage, &[1], &from_a_hot_key(&stage, &prover, &held).await).await;
    authorize(&stage, &prover, 3, None).await;
    sleep(Duration::from_secs(5)).await;
    stage.cut_power(if reboots { &[2] } else { &[] }).await;
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn a_revoked_key_s_proof_that_one_node_has_costs_its_bond_though_another_reboots_later() {
    assert!(is_a_revoked_key_s_proof_slashed(false).await);
    assert!(is_a_revoked_key_s_proof_slashed(true).await, "a reboot saved its bond");
}

/// Authorizes a hot key, which signs for a valid proof.
async fn from_a_hot_key(stage: &Stage, prover: &Key, held: &Assignment) -> ProofUpload {
    let (hot_key, proof) = (Key::from_seed(b"hot"), proof_for(held));
    authorize(stage, prover, 2, Some(&hot_key)).await;
    let (network, delivery) =
        (stage.nodes[0].genesis().id(), Claim::from(held).deliver(Blob::of(&proof)));
    let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
    ProofUpload { request, proof }
}

/// Both followers have the proof. One loses its disk, and the other can log its arrival only under a new leader.
#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_a_holder_loses_its_disk_and_the_leader_keeps_its_arrivals_out() {
    for has_backup in [false, true] {
        let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
        let (leader, upload) = (stage.leader(), guise(&stage, &prover, &held, 0));
        let holders = [1, 2].map(|it| (leader + it) % 3);
        let backup = has_backup.then(|| stage.back_up(holders[0]));
        stage.tamper(leader, Arc::new(Censor(Drops(upload.request.payload.clone()))));
        leave_with(&stage, &holders, &upload).await;
        stage.swap_disks(holders[0], backup).await;
        stage.behave(holders[0], Manner::MissesProofs);

        until_expiry(&stage, holders[1], &held, Span::ZERO).await;
        let ended = timeout(Duration::from_secs(15), outcome(&stage, holders[1], &held)).await;
        assert!(!matches!(ended, Ok(LeaseOutcome::Expired { .. })), "a punctual proof was slashed");
        until_recovered(&stage, holders[0]).await;
    }
}

/// The holders' calls hang, so the proof goes no further.
#[tokio::test(start_paused = true)]
async fn a_revoked_key_s_proof_is_not_slashed_if_its_holders_come_back_on_old_disks_in_turn() {
    let (mut stage, prover, held) = one_lease(3, Duration::ZERO).await;
    let upload = from_a_hot_key(&stage, &prover, &held).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Frozen));
    for node in &stage.nodes[1..] {
        let _ = timeout(Duration::from_millis(100), node.writes.deliver(upload.clone())).await;
    }
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));
    authorize(&stage, &prover, 3, None).await;

    // Neither can tell that its disk is old.
    for node in [1, 2] {
        let backup = stage.back_up(node);
        stage.swap_disks(node, Some(backup)).await;
        until_recovered(&stage, node).await;
    }

    assert!(!is_slashed_soon(&stage, &held).await, "a punctual proof was slashed");
}

/// Three members become five. Then node 2 goes down, if it `dies`.
async fn is_slashed_after_two_have_joined(holders: &[usize], dies: bool) -> bool {
    let edit = |rules: &mut Rules| (rules.speedup, rules.slash_delay) = (10, Span::seconds(3));
    let mut stage = Stage::new(3, 0, edit).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, holders, &guise(&stage, &prover, &leases[0], 0)).await;
    for newcomer in [3, 4] {
        stage.start(newcomer).await;
        stage.behave(newcomer, Manner::MissesProofs);
    }
    stage.agree_by(&[0, 1], &[0, 1, 2, 3, 4]).await;
    eventually("the change", async || (stage.nodes[0].status().anchor == 1).then_some(())).await;
    assert!(Some(stage.nodes[0].inspect(|it, _| it.lease_time())) < leases[0].expires_at);
    if dies {
        stage.behave(2, Manner::CutOff);
    }
    is_slashed_soon(&stage, &leases[0]).await
}

#[tokio::test(start_paused = true)]
async fn after_a_change_of_members_a_proof_saves_its_bond_only_if_the_old_ones_cannot_deny_it() {
    assert!(is_slashed_after_two_have_joined(&[2], false).await, "a withheld proof cost no bond");
    assert!(!is_slashed_after_two_have_joined(&[1, 2], true).await, "a punctual proof was slashed");
}

/// Three become five. Then one holder leaves, and the other comes back on an old disk.
#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_after_two_changes_of_members_and_the_loss_of_its_last_copy() {
    let edit = |rules: &mut Rules| (rules.speedup, rules.slash_delay) = (10, Span::seconds(3));
    let mut stage = Stage::new(3, 0, edit).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, &[1, 2], &guise(&stage, &prover, &leases[0], 0)).await;
    for newcomer in [3, 4] {
        stage.start(newcomer).await;
        stage.behave(newcomer, Manner::MissesProofs);
    }
    stage.agree_by(&[0, 1], &[0, 1, 2, 3, 4]).await;
    eventually("the change", async || (stage.nodes[0].status().anchor == 1).then_some(())).await;
    stage.agree_by(&[0, 1, 3], &[0, 1, 3, 4]).await;
    stage.nodes[2].failed().await;
    stage.swap_disks(1, Some(stage.back_up(1))).await;
    until_recovered(&stage, 1).await;

    assert!(Some(stage.nodes[0].inspect(|it, _| it.lease_time())) < leases[0].expires_at);
    assert!(!is_slashed_soon(&stage, &leases[0]).await, "a punctual proof was slashed");
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_one_node_has_costs_its_bond_though_another_has_been_replaced() {
    let edit = |rules: &mut Rules| (rules.speedup, rules.slash_delay) = (10, Span::seconds(3));
    let mut stage = Stage::new(3, 0, edit).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, &[1], &guise(&stage, &prover, &leases[0], 0)).await;
    stage.start(3).await;
    stage.behave(3, Manner::MissesProofs);
    stage.agree_by(&[0, 1], &[0, 1, 3]).await;
    stage.nodes[2].failed().await;

    assert!(is_slashed_soon(&stage, &leases[0]).await, "a withheld proof cost no bond");
}

/// A hot key leaves different junk with each of the `holders`, and is revoked. All lose power.
async fn leave_junk(
    (mut stage, prover, held): (Stage, Key, Assignment),
    holders: &[usize],
    is_short: bool,
) -> (Stage, Assignment) {
    let (hot_key, network) = (Key::from_seed(b"hot"), stage.nodes[0].genesis().id());
    authorize(&stage, &prover, 2, Some(&hot_key)).await;
    if is_short {
        leave_free(&stage, holders, 3 << 20).await;
    }
    for (fill, &holder) in (0..).zip(holders) {
        let proof = forgery(&stage, &prover, &held, fill).proof;
        let delivery = Claim::from(&held).deliver(Blob::of(&proof));
        let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
        leave_with(&stage, &[holder], &ProofUpload { request, proof }).await;
    }
    authorize(&stage, &prover, 3, None).await;
    stage.cut_power(&[0, 1, 2]).await;
    (stage, held)
}

async fn is_junk_slashed(holders: &[usize], is_short: bool) -> bool {
    let (stage, held) = leave_junk(one_lease(3, SLOW_CHECK).await, holders, is_short).await;
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn junk_saves_no_bond_though_all_reboot_and_its_check_is_slow() {
    // A node's second check has to wait for its first.
    for holders in [&[1, 1][..], &[1, 1, 2, 2]] {
        assert!(is_junk_slashed(holders, false).await, "{holders:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn junk_that_a_short_disk_could_not_keep_saves_no_bond_though_all_reboot() {
    assert!(is_junk_slashed(&[1], true).await, "junk saved a bond");
    assert!(is_junk_slashed(&[1, 1], true).await, "junk that awaited its check saved a bond");
}

/// Node 2 reboots while a second piece of junk waits for its check. Its holder then finds it out.
async fn is_junk_slashed_after_a_reboot(holder: Manner) -> bool {
    let (mut stage, prover, held) = one_lease(3, SLOW_CHECK).await;
    for fill in 0..2 {
        leave_with(&stage, &[1], &forgery(&stage, &prover, &held, fill)).await;
    }
    stage.cut_power(&[2]).await;
    stage.behave(2, Manner::MissesProofs);
    sleep(3 * SLOW_CHECK).await;
    stage.behave(1, holder);
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn junk_that_its_holder_has_found_out_saves_no_bond_though_another_has_a_gap() {
    assert!(is_junk_slashed_after_a_reboot(Manner::Sound).await);
}

#[tokio::test(start_paused = true)]
async fn junk_that_is_found_out_as_all_reboot_saves_no_bond_though_its_holder_goes_down() {
    let (stage, held) = leave_junk(one_lease(3, SLOW_CHECK).await, &[1, 1], false).await;
    sleep(3 * SLOW_CHECK).await;
    stage.behave(1, Manner::CutOff);
    assert!(is_slashed_soon(&stage, &held).await, "junk saved a bond");
}

#[tokio::test(start_paused = true)]
async fn junk_that_its_holder_has_found_out_saves_no_bond_though_that_then_goes_down() {
    assert!(is_junk_slashed_after_a_reboot(Manner::CutOff).await, "junk saved a bond");
}

/// Node 1 has space for the open batch and nothing else, and gets so many `pieces` of junk. All lose power.
async fn is_junk_slashed_on_a_disk_without_space_for_it(pieces: u8, after: Duration) -> bool {
    let (mut stage, prover, held) = one_lease(3, SLOW_CHECK).await;
    leave_free(&stage, &[1], (2 << 20) + (160 << 10)).await;
    for fill in 0..pieces {
        leave_with(&stage, &[1], &forgery(&stage, &prover, &held, fill)).await;
    }
    sleep(after).await;
    stage.cut_power(&[0, 1, 2]).await;
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn junk_that_was_checked_and_never_stored_saves_no_bond_though_all_reboot() {
    assert!(is_junk_slashed_on_a_disk_without_space_for_it(1, SLOW_CHECK).await);
}

// Known issue: a limit, since no byte of the second piece is left, so a valid proof would leave just the same.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "junk saved a bond")]
async fn junk_that_was_neither_checked_nor_stored_saves_no_bond_though_all_reboot() {
    assert!(
        is_junk_slashed_on_a_disk_without_space_for_it(2, Duration::ZERO).await,
        "junk saved a bond"
    );
}

/// The holder checks its second piece of junk only after it has given an arrival. It deletes both
/// when its verdicts have expired.
async fn is_swept_junk_slashed(reboots_again: bool) -> bool {
    let edit = |rules: &mut Rules| {
        (rules.speedup, rules.slash_delay) = (30, Span::seconds(3));
        rules.verdict_lifetime = Span::seconds(10);
    };
    let stage = Stage::with_checks_of(SLOW_CHECK, 3, 0, edit).await;
    let (prover, mut leases) = stage.lease_leaves("prover").await;
    let (mut stage, held) = leave_junk((stage, prover, leases.remove(0)), &[1, 1], false).await;
    let is_swept = async || (stage.stored()[1] < PROOF_BYTES as usize).then_some(());
    eventually("the sweep", is_swept).await;
    assert!(Some(stage.nodes[0].inspect(|it, _| it.lease_time())) < held.expires_at);
    if reboots_again {
        stage.cut_power(&[1]).await;
    }
    is_slashed_soon(&stage, &held).await
}

#[tokio::test(start_paused = true)]
async fn junk_that_its_holder_has_swept_away_saves_no_bond() {
    assert!(is_swept_junk_slashed(false).await);
}

#[tokio::test(start_paused = true)]
async fn junk_that_its_holder_has_swept_away_saves_no_bond_though_that_reboots_again() {
    assert!(is_swept_junk_slashed(true).await, "junk saved a bond");
}

/// Of seven, one is dead. Three go down as the proof is sent, and are back just before the expiry.
#[tokio::test(start_paused = true)]
async fn a_proof_that_a_minority_got_in_an_outage_is_paid_if_the_others_are_back_in_time() {
    let (mut stage, prover, held) = one_lease(7, Duration::ZERO).await;
    let upload = guise(&stage, &prover, &held, 0);
    stage.behave(6, Manner::CutOff);
    until_expiry(&stage, 0, &held, Span::seconds(4)).await;
    (3..6).for_each(|node| stage.behave(node, Manner::CutOff));
    let _ = timeout(Duration::from_secs(3), stage.nodes[0].writes.deliver(upload)).await;

    stage.restart_processes(&[3, 4, 5]).await;

    assert_eq!(outcome(&stage, 0, &held).await, LeaseOutcome::Won { reward: held.reward });
}

/// The same, but calls to the dead one hang, and the outage is too short to end the call. A client
/// would wait for that call, so nobody sends the proof again.
#[tokio::test(start_paused = true)]
async fn a_gateway_that_waits_for_a_silent_member_gives_a_proof_to_those_that_come_back() {
    for do_they_restart in [false, true] {
        let (mut stage, prover, held) = one_lease(7, Duration::ZERO).await;
        let (gateway, upload) = (stage.leader(), guise(&stage, &prover, &held, 0));
        let (silent, away) = ((gateway + 1) % 7, [2, 3, 4].map(|it| (gateway + it) % 7));
        stage.behave(silent, Manner::Vanished);
        until_expiry(&stage, gateway, &held, Span::seconds(3)).await;
        away.iter().for_each(|&node| stage.behave(node, Manner::CutOff));
        let node = stage.nodes[gateway].clone();
        let call = tokio::spawn(async move { node.writes.deliver(upload).await });

        sleep(Duration::from_millis(400)).await;
        away.iter().for_each(|&node| stage.behave(node, Manner::Sound));
        stage.restart_processes(if do_they_restart { &away } else { &[] }).await;

        assert_eq!(
            outcome(&stage, gateway, &held).await,
            LeaseOutcome::Won { reward: held.reward }
        );
        drop(call);
    }
}
