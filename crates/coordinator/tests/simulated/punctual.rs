//! Proofs that came in time and are not in the log, and proofs that came too late.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::*;
use coppice_protocol::{AttemptsQuery, Key, ProofUpload, SignedRequest};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::guises::guise;
use crate::network::{Manner, Tamper};
use crate::stage::{PROOF_BYTES, Stage, proof_for};
use crate::vetting::has_won;

const SECOND: Duration = Duration::from_secs(1);

/// Three nodes, and a prover that holds two short leases.
pub(crate) async fn two_leases() -> (Stage, Key, Vec<Assignment>) {
    let stage = Stage::new(3, 1, |rules| (rules.speedup, rules.slash_delay) = (60, Span(1_000)));
    let stage = stage.await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    (stage, prover, leases)
}

/// Gives each node its own upload, which goes no further. That is all that a censoring leader leaves.
async fn strand(stage: &Stage, upload: impl Fn(usize) -> ProofUpload) {
    let behave = |manner| (0..stage.nodes.len()).for_each(|node| stage.behave(node, manner));
    behave(Manner::MissesProofs);
    let sent = stage.nodes.iter().enumerate().map(|(it, node)| node.writes.deliver(upload(it)));
    assert!(join_all(sent).await.iter().all(Result::is_err));
    behave(Manner::Sound);
}

pub(crate) async fn is_slashed(stage: &Stage, held: &Assignment) -> bool {
    stage.nodes[0].reads.slash(held.lease).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_proof_in_another_guise_at_each_node_puts_off_no_slash() {
    // A long proof would be paid, since its holders offer it to every member in time.
    let stage = Stage::with_short_proofs(3, 1, |rules| {
        (rules.speedup, rules.slash_delay) = (60, Span(1_000))
    })
    .await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    strand(&stage, |node| guise(&stage, &prover, &leases[0], node)).await;

    sleep(Duration::from(leases[0].time_allowed.max(leases[1].time_allowed)) + 5 * SECOND).await;

    assert!(is_slashed(&stage, &leases[0]).await && is_slashed(&stage, &leases[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_long_proof_in_another_guise_at_each_node_is_paid_once_and_puts_off_no_slash() {
    let (stage, prover, leases) = two_leases().await;
    strand(&stage, |node| guise(&stage, &prover, &leases[0], node)).await;

    sleep(Duration::from(leases[0].time_allowed.max(leases[1].time_allowed)) + 5 * SECOND).await;

    assert!(is_slashed(&stage, &leases[1]).await && !is_slashed(&stage, &leases[0]).await);
    let tally = stage.nodes[0].reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!((tally.won, tally.rewards, tally.slashed), (1, leases[0].reward, leases[1].bond));
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_all_had_in_time_and_that_never_reaches_the_log_costs_no_bond() {
    let (stage, prover, leases) = two_leases().await;
    strand(&stage, |_| guise(&stage, &prover, &leases[0], 0)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));

    sleep(Duration::from(leases[0].time_allowed) + 70 * SECOND).await;

    assert_eq!(stage.nodes[0].inspect(|market, _| market.expiry(leases[0].lease)), None);
    assert!(!is_slashed(&stage, &leases[0]).await && is_slashed(&stage, &leases[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_late_proof_takes_no_disk_space() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    sleep(Duration::from(leases[0].time_allowed) + SECOND).await;
    let before = stage.stored();

    let answer = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await;

    assert!(answer.unwrap_err().is(RefusalCode::LeaseExpired));
    assert_eq!(stage.stored(), before);
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_two_proofs_of_a_lease_at_most() {
    let (stage, prover, leases) = two_leases().await;
    let before = stage.stored()[0];
    for fill in 0..4 {
        let proof = Bytes::from(vec![fill; PROOF_BYTES as usize]);
        let request = stage.sign(&prover, Claim::from(&leases[0]).deliver(Blob::of(&proof)));
        strand(&stage, |_| ProofUpload { request: request.clone(), proof: proof.clone() }).await;
    }
    assert_eq!((stage.stored()[0] - before) / PROOF_BYTES as usize, 2);
}

#[tokio::test(start_paused = true)]
async fn a_jam_on_a_majority_s_links_is_reported_and_one_narrow_link_is_not() {
    for (narrow, is_jammed) in [(1, false), (3, true)] {
        let stage = &Stage::new(3, 4, |_| {}).await;
        let (prover, leases) = &stage.lease_leaves("prover").await;
        (3 - narrow..3).for_each(|node| stage.behave(node, Manner::Narrow));
        let deliveries = leases.iter().zip(0..).map(|(held, place)| async move {
            sleep(SECOND / 10 * place).await;
            has_won(&stage.deliver(0, prover, held.lease, proof_for(held)).await)
        });
        let delay = async {
            sleep(16 * SECOND).await;
            let node = &stage.nodes[0];
            node.inspect(|market, _| market.coordinator(node.address()).unwrap().workload.delay)
        };

        let (_, delay) = tokio::join!(join_all(deliveries), delay);

        assert_eq!(delay > Span::seconds(1), is_jammed, "{delay}");
    }
}

/// Keeps every message with these bytes from a node.
pub(crate) struct Drops(pub(crate) Bytes);

impl Tamper for Drops {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        (!message.windows(self.0.len()).any(|window| window == self.0)).then_some(message)
    }
}

/// The leader alone drops it, and only as a proposal.
pub(crate) struct Censor(pub(crate) Drops);

impl Tamper for Censor {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        if lane == Lane::Log { self.0.message(lane, message) } else { Some(message) }
    }
}

#[tokio::test(start_paused = true)]
async fn a_give_back_that_is_kept_out_of_the_log_until_expiry_costs_no_bond() {
    let (stage, prover, leases) = two_leases().await;
    let report = GiveBack {
        lease: leases[0].lease,
        terms: None,
        cause: FailureCause::Other,
        objection: None,
    };
    let request = stage.sign(&prover, report);
    (0..3).for_each(|node| stage.tamper(node, Arc::new(Drops(request.payload.clone()))));
    sleep(Duration::from(leases[0].time_allowed) - SECOND / 2).await;

    let followers = (0..3).filter(|node| *node != stage.leader());
    let sent = followers.map(|node| stage.nodes[node].writes.send(request.clone()));
    let _ = timeout(SECOND, join_all(sent)).await;
    stage.network.tampers.lock().clear();
    sleep(10 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await, "a job that nobody proved cost a bond");
}

#[tokio::test(start_paused = true)]
async fn an_early_give_back_that_one_gateway_had_is_free_however_long_it_is_kept_out() {
    let (stage, prover, leases) = two_leases().await;
    let report = GiveBack {
        lease: leases[0].lease,
        terms: None,
        cause: FailureCause::Other,
        objection: None,
    };
    let request = stage.sign(&prover, report);
    (0..3).for_each(|node| stage.tamper(node, Arc::new(Censor(Drops(request.payload.clone())))));
    let _ = timeout(SECOND, stage.nodes[stage.follower()].writes.send(request)).await;

    sleep(Duration::from(leases[0].time_allowed) + 2 * SECOND).await;
    stage.network.tampers.lock().clear();
    sleep(20 * SECOND).await;

    assert_eq!(stage.nodes[0].inspect(|market, _| market.assignment(leases[0].lease)), None);
    assert!(!is_slashed(&stage, &leases[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_all_had_in_time_is_paid_though_all_lose_power_at_the_expiry() {
    let (mut stage, prover, leases) = two_leases().await;
    sleep(Duration::from(leases[0].time_allowed) - SECOND / 2).await;
    strand(&stage, |_| guise(&stage, &prover, &leases[0], 0)).await;

    stage.cut_power(&[0, 1, 2]).await;
    sleep(60 * SECOND).await;

    let tally = stage.nodes[0].reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!(tally.won, 1);
    assert!(is_slashed(&stage, &leases[1]).await, "the restart has let a staller off");
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_is_still_being_checked_holds_up_no_other_slash() {
    let edit = |rules: &mut Rules| (rules.speedup, rules.slash_delay) = (60, Span(1_000));
    let stage = Stage::with_checks_of(12 * SECOND, 3, 2, edit).await;
    let (prover, mut leases) = stage.lease_leaves("prover").await;
    leases.sort_by_key(|it| it.expires_at);
    let expiry = Duration::from(leases[0].time_allowed.max(leases[1].time_allowed));
    let deliver = async |held: &Assignment, ahead| {
        sleep(expiry - ahead).await;
        stage.deliver(0, &prover, held.lease, proof_for(held)).await
    };
    // The second has to wait for the first one's check.
    let (first, slow) = (deliver(&leases[2], 3 * SECOND), deliver(&leases[0], 2 * SECOND));
    let other = async {
        sleep(expiry + 4 * SECOND).await;
        is_slashed(&stage, &leases[1]).await
    };

    let (_, answer, is_other_slashed) = tokio::join!(first, slow, other);

    assert!(has_won(&answer) && is_other_slashed, "{answer:?}");
}

/// A hot key leaves a proof with the `holders`, and is revoked. Then it sends the proof to all, again
/// and again if it `persists`. Gives the lease, and its outcome 13 s after the expiry.
async fn revoke_after_delivery(
    holders: &[usize],
    is_valid: bool,
    is_past_expiry: bool,
    persists: bool,
) -> (Assignment, Option<LeaseOutcome>) {
    let (stage, prover, leases) = two_leases().await;
    let held = leases[0].clone();
    let authorize = async |nonce, key| {
        let order = Order { nonce, id: None, instruction: Instruction::Authorize(key) };
        stage.nodes[0].writes.send(stage.sign(&prover, order)).await.unwrap();
    };
    let (hot_key, network) = (Key::from_seed(b"hot"), stage.nodes[0].genesis().id());
    authorize(2, Some(hot_key.address())).await;
    let proof = if is_valid { proof_for(&held) } else { vec![7; PROOF_BYTES as usize].into() };
    let delivery = Claim::from(&held).deliver(Blob::of(&proof));
    let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
    let upload = ProofUpload { request, proof };
    let expiry = Instant::now() + Duration::from(held.time_allowed);
    leave_with(&stage, holders, &upload).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    sleep_until(if is_past_expiry { expiry + 3 * SECOND } else { Instant::now() + SECOND }).await;
    authorize(3, None).await;
    sleep(SECOND).await;
    while Instant::now() < expiry + 13 * SECOND {
        for node in stage.nodes.iter().filter(|_| persists) {
            let answer = node.writes.deliver(upload.clone()).await;
            assert!(answer.unwrap_err().is(RefusalCode::NotAuthorized));
        }
        sleep(SECOND / 4).await;
    }
    assert_eq!(stage.nodes[0].inspect(|market, _| market.expiry(held.lease)), None);
    let page = stage.nodes[0].reads.attempts(AttemptsQuery { job: held.lease.job, from: 0 }).await;
    let outcome = page.unwrap().ended.iter().find(|it| it.lease == held.lease).map(|it| it.outcome);
    (held, outcome)
}

#[tokio::test(start_paused = true)]
async fn a_valid_proof_that_a_majority_had_is_paid_promptly_though_its_hot_key_is_then_revoked() {
    for (holders, is_past_expiry) in [(&[0, 1, 2][..], true), (&[1, 2], false)] {
        let (held, outcome) = revoke_after_delivery(holders, true, is_past_expiry, false).await;
        assert_eq!(outcome, Some(LeaseOutcome::Won { reward: held.reward }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgery_whose_hot_key_is_then_revoked_costs_just_the_bond() {
    let (held, outcome) = revoke_after_delivery(&[0, 1, 2], false, false, true).await;
    assert_eq!(outcome, Some(LeaseOutcome::Expired { slashed: held.bond }));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_key_s_proof_that_no_majority_had_saves_no_bond() {
    for holders in [&[1][..], &[]] {
        let (held, outcome) = revoke_after_delivery(holders, true, false, true).await;
        assert_eq!(outcome, Some(LeaseOutcome::Expired { slashed: held.bond }));
    }
}

/// The key is revoked just ahead of the give-back, and is authorized again when it suits the prover.
#[tokio::test(start_paused = true)]
async fn a_give_back_that_is_parked_behind_a_revoked_key_makes_no_stall_free() {
    let mut parked = 0;
    for lead_ms in 0..4 {
        let (stage, prover, leases) = two_leases().await;
        let gateway = &stage.nodes[stage.follower()].writes;
        let authorize = async |nonce, key| {
            let order = Order { nonce, id: None, instruction: Instruction::Authorize(key) };
            gateway.send(stage.sign(&prover, order)).await.unwrap();
        };
        let (hot_key, network) = (Key::from_seed(b"hot"), stage.nodes[0].genesis().id());
        authorize(2, Some(hot_key.address())).await;
        let report = GiveBack {
            lease: leases[0].lease,
            terms: None,
            cause: FailureCause::Other,
            objection: None,
        };
        let give_back = async {
            sleep(Duration::from_millis(lead_ms)).await;
            gateway.send(SignedRequest::new(&hot_key, network, prover.address(), report)).await
        };
        if tokio::join!(authorize(3, None), give_back).1.is_ok() {
            continue;
        }
        parked += 1;

        sleep(Duration::from(leases[0].time_allowed) - 2 * SECOND).await;
        authorize(4, Some(hot_key.address())).await;
        sleep(10 * SECOND).await;

        assert!(is_slashed(&stage, &leases[0]).await, "it held the job to the end for nothing");
    }
    assert!(parked > 0);
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_is_sent_again_to_a_node_that_is_starting_is_not_called_late() {
    let edit = |rules: &mut Rules| rules.speedup = 60;
    let mut stage = Stage::new(3, 4, edit).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (leader, follower) = (stage.leader(), stage.follower());
    let uploads = Vec::from_iter(leases.iter().map(|held| guise(&stage, &prover, held, 0)));
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));
    let sent = [leader, follower].map(|node| &stage.nodes[node].writes);
    join_all(uploads.iter().flat_map(|it| sent.map(|node| node.deliver(it.clone())))).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));
    stage.behave(follower, Manner::CutOff);
    let longest = leases.iter().map(|it| it.time_allowed).max().unwrap();
    sleep(Duration::from(longest) + SECOND).await;

    stage.cut_power(&[follower]).await;

    let resend = async |upload: &ProofUpload| loop {
        match stage.nodes[leader].writes.deliver(upload.clone()).await {
            Err(error) if !error.is(RefusalCode::LeaseExpired) => sleep(SECOND / 100).await,
            answer => return answer,
        }
    };
    let answers = join_all(uploads.iter().map(resend)).await;
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_the_coordinators_hold_is_paid_after_its_first_receipts_have_run_out() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    strand(&stage, |_| guise(&stage, &prover, &leases[0], 0)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));
    sleep(Duration::from(leases[0].time_allowed + Arrival::LIFETIME) + 20 * SECOND).await;

    (0..3).for_each(|node| stage.behave(node, Manner::Sound));
    sleep(10 * SECOND).await;

    assert_eq!(stage.nodes[0].reads.prover(prover.address()).await.unwrap().tally.won, 1);
}

/// Gives these nodes the `upload`, which goes no further. It does not wait for their checks.
pub(crate) async fn leave_with(stage: &Stage, nodes: &[usize], upload: &ProofUpload) {
    let behave = |manner| (0..stage.nodes.len()).for_each(|node| stage.behave(node, manner));
    behave(Manner::MissesProofs);
    let sent = nodes.iter().map(|&node| stage.nodes[node].writes.deliver(upload.clone()));
    let _ = timeout(SECOND, join_all(sent)).await;
}

pub(crate) async fn leave_free(stage: &Stage, nodes: &[usize], free: u64) {
    nodes.iter().for_each(|&node| stage.disks[node].with(|it| it.leave_free(free, 16 << 20)));
    sleep(SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_is_being_checked_on_short_disks_is_remembered_through_a_power_cut() {
    let mut stage = Stage::with_checks_of(3 * SECOND, 3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let upload = guise(&stage, &prover, &leases[0], 0);
    leave_free(&stage, &[0, 1, 2], 3 << 20).await;
    leave_with(&stage, &[0, 1, 2], &upload).await;

    stage.cut_power(&[0, 1, 2]).await;
    sleep(Duration::from(leases[0].time_allowed) + 30 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await, "a punctual proof was forgotten");
    let answer = stage.nodes[0].writes.deliver(upload).await;
    assert!(has_won(&answer), "{answer:?}");
}

/// Of any majority that had the proof, one has the space for a memo.
#[tokio::test(start_paused = true)]
async fn a_minority_s_full_disks_and_a_power_cut_of_all_cost_no_bond() {
    let mut stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_free(&stage, &[1], 1 << 18).await;
    leave_with(&stage, &[0, 1], &guise(&stage, &prover, &leases[0], 0)).await;

    stage.cut_power(&[0, 1, 2]).await;
    sleep(Duration::from(leases[0].time_allowed) + 200 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_paid_though_the_majority_that_had_it_is_away_for_minutes() {
    let mut stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, &[0, 1], &guise(&stage, &prover, &leases[0], 0)).await;
    stage.behave(2, Manner::Sound);

    (0..2).for_each(|node| stage.behave(node, Manner::CutOff));
    sleep(Duration::from(leases[0].time_allowed) + 200 * SECOND).await;
    stage.cut_power(&[0, 1]).await;
    sleep(60 * SECOND).await;

    assert_eq!(stage.nodes[0].reads.prover(prover.address()).await.unwrap().tally.won, 1);
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_one_holder_loses_its_disk_and_then_the_other_stays_down() {
    let mut stage = Stage::new(3, 0, |rules| rules.speedup = 30).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, &[1, 2], &guise(&stage, &prover, &leases[0], 0)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    stage.swap_disks(1, None).await;
    sleep(8 * SECOND).await;
    let (status, now) = (stage.nodes[1].status(), stage.nodes[1].inspect(|it, _| it.lease_time()));
    assert!(status.ready && Some(now) < leases[0].expires_at, "{status:?}");
    stage.behave(2, Manner::CutOff);
    sleep(Duration::from(leases[0].time_allowed + Arrival::LIFETIME) + 10 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await, "a punctual proof was slashed");
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_its_hot_key_is_revoked_while_it_is_being_checked() {
    let stage = Stage::with_checks_of(3 * SECOND, 3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let authorize = async |nonce, key| {
        let order = Order { nonce, id: None, instruction: Instruction::Authorize(key) };
        stage.nodes[0].writes.send(stage.sign(&prover, order)).await.unwrap();
    };
    let (hot_key, proof) = (Key::from_seed(b"hot"), proof_for(&leases[0]));
    authorize(2, Some(hot_key.address())).await;
    let delivery = Claim::from(&leases[0]).deliver(Blob::of(&proof));
    let network = stage.nodes[0].genesis().id();
    let request = SignedRequest::new(&hot_key, network, prover.address(), delivery);
    let revoke = async {
        sleep(SECOND).await;
        authorize(3, None).await;
    };

    let _ = tokio::join!(stage.nodes[0].writes.deliver(ProofUpload { request, proof }), revoke);
    sleep(Duration::from(leases[0].time_allowed) + 30 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await, "a punctual proof was slashed");
}

/// A restarted daemon knows nothing of its proof, begins the job again, and sends this report.
#[tokio::test(start_paused = true)]
async fn a_proof_is_not_slashed_if_a_restarted_daemon_then_runs_out_of_time_for_its_job() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    leave_with(&stage, &[0, 1, 2], &guise(&stage, &prover, &leases[0], 0)).await;
    sleep(Duration::from(leases[0].time_allowed) - 2 * SECOND).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    let report = GiveBack {
        lease: leases[0].lease,
        terms: None,
        cause: FailureCause::OutOfTime,
        objection: None,
    };
    stage.nodes[0].writes.send(stage.sign(&prover, report)).await.unwrap();
    let rescuer = stage.hire("rescuer", 1).await;
    sleep(SECOND).await;
    for held in stage.lease_offers(&rescuer).await {
        assert!(has_won(&stage.deliver(0, &rescuer, held.lease, proof_for(&held)).await));
    }
    sleep(30 * SECOND).await;

    assert!(!is_slashed(&stage, &leases[0]).await, "a punctual proof was slashed");
}
