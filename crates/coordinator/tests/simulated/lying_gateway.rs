//! A gateway that lures a daemon into a job that is too large for its line, or keeps it from work.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::Digest;
use coppice_protocol::{Key, Notice, Welcome};
use coppice_prover::{Caution, Config, Daemon, HonestExecutor};
use coppice_testbed::{FUNDS, Lie, Road, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, stage_with_a_stake, start, submit, submit_to};
use crate::stage::{Stage, batch_of};

/// A lease of 23 s brings about 2 MB.
const BYTE_TIME: Duration = Duration::from_micros(10);
const TOO_LARGE: u64 = 3_000_000;
const FITS_ONCE: u64 = 1_600_000;

fn daemon(stage: &Stage, line: Line, key: Key) -> Daemon {
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    Daemon::new(Signer::new(line.client(), key), executor, Config { slots: 1, stake_target: None })
}

async fn a_leaf_costs_no_bond(bytes: u64, lie: Lie) {
    costs_no_bond_with_a_rival_after(10, bytes, &[lie]).await;
}

/// A daemon on a slow line is offered a leaf of so many `bytes`. A quick rival comes later.
async fn costs_no_bond_with_a_rival_after(seconds: u64, bytes: u64, lies: &[Lie]) {
    let tell = |line: Line, &lie: &Lie| line.with_a_liar(lie, Road::Stream);
    costs_no_bond(seconds, bytes, |line| lies.iter().fold(line, tell)).await;
}

async fn costs_no_bond(seconds: u64, bytes: u64, spoil: impl Fn(Line) -> Line) -> Tally {
    costs_no_bond_on(BYTE_TIME, seconds, bytes, spoil).await
}

async fn costs_no_bond_on(
    byte_time: Duration,
    seconds: u64,
    bytes: u64,
    spoil: impl Fn(Line) -> Line,
) -> Tally {
    let (stage, address) = stage_with_a_stake().await;
    let (reads, rival) = (&stage.nodes[0].reads, Key::from_seed(b"rival"));
    stage.open_account(&rival, Instruction::Stake(FUNDS)).await;
    let _daemon = start(&stage, spoil(Line::to(&stage, byte_time)), None);
    sleep(Duration::from_secs(3)).await;
    let batch = submit_to(&stage, "heron", (0, 1_000), batch_of(bytes, 1)).await;
    sleep(Duration::from_secs(seconds)).await;
    let rival = daemon(&stage, Line::to(&stage, Duration::ZERO), rival);
    tokio::spawn(rival.run(CancellationToken::new()));
    eventually("finality", async || reads.batch(batch).await.unwrap().record.finality).await;
    sleep(Duration::from_secs(60)).await;
    let tally = reads.prover(address).await.unwrap().tally;
    assert_eq!(tally.slashed, Amount::ZERO, "it was slashed");
    tally
}

/// Nobody lies. The daemon's report makes the next lease longer, so that the download nearly fits.
#[tokio::test(start_paused = true)]
async fn a_leaf_that_nearly_fits_in_its_lease_costs_no_bond() {
    costs_no_bond_with_a_rival_after(40, TOO_LARGE, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_daemon_proves_a_leaf_that_it_has_time_to_fetch_only_once() {
    let (stage, address) = stage_with_a_stake().await;
    let _daemon = start(&stage, Line::to(&stage, BYTE_TIME), None);
    submit_to(&stage, "heron", (0, 1_000), batch_of(FITS_ONCE, 1)).await;
    // One download takes 16 s.
    sleep(Duration::from_secs(30)).await;
    assert_eq!(stage.nodes[0].reads.prover(address).await.unwrap().tally.won, 1);
}

/// Every offer says that its inputs have so many bytes, or says nothing of them.
fn resized(mut notice: Notice, bytes: Option<u64>) -> Vec<Notice> {
    if let Notice::Offered(offer) = &mut notice {
        offer.input_bytes = bytes;
    }
    vec![notice]
}

#[tokio::test(start_paused = true)]
async fn an_understated_size_costs_no_bond() {
    a_leaf_costs_no_bond(TOO_LARGE, Lie::Notices(|notice| resized(notice, Some(100)))).await;
}

#[tokio::test(start_paused = true)]
async fn a_size_that_is_left_out_costs_no_bond() {
    a_leaf_costs_no_bond(TOO_LARGE, Lie::Notices(|notice| resized(notice, None))).await;
}

#[tokio::test(start_paused = true)]
async fn short_false_inputs_that_come_with_the_offer_cost_no_bond() {
    a_leaf_costs_no_bond(TOO_LARGE, Lie::EnclosesInputs).await;
}

#[tokio::test(start_paused = true)]
async fn short_false_inputs_that_come_at_once_cost_no_bond() {
    a_leaf_costs_no_bond(TOO_LARGE, Lie::Inputs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn short_false_inputs_with_a_good_forecast_cost_no_bond() {
    a_leaf_costs_no_bond(TOO_LARGE, Lie::Inputs(100_000)).await;
}

#[tokio::test(start_paused = true)]
async fn false_inputs_of_the_right_size_cost_no_bond() {
    a_leaf_costs_no_bond(FITS_ONCE, Lie::Inputs(FITS_ONCE as usize)).await;
}

#[tokio::test(start_paused = true)]
async fn false_inputs_of_the_right_size_cost_no_bond_though_the_rival_comes_late() {
    const IS_EARLY: fn(&Notice) -> bool =
        |it| matches!(it, Notice::Offered(offer) if offer.lease.attempt < 8);
    let hide = Lie::Notices(|it| unless(it, IS_EARLY));
    costs_no_bond_with_a_rival_after(32, 1_200_000, &[hide, Lie::Inputs(1_200_000)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_download_that_is_dragged_out_costs_no_bond() {
    let lie = Lie::DragsInputs(Duration::from_secs(6));
    costs_no_bond_with_a_rival_after(30, 700_000, &[lie]).await;
}

#[tokio::test(start_paused = true)]
async fn false_inputs_that_fit_a_false_digest_cost_no_bond() {
    let vouch = Lie::Notices(|mut notice| {
        if let Notice::Offered(offer) = &mut notice {
            offer.input_digest = Some(Digest::of(&vec![7; FITS_ONCE as usize]));
        }
        vec![notice]
    });
    let spoil = |line: Line| line.with_liars(vouch).with_liars(Lie::Inputs(FITS_ONCE as usize));
    costs_no_bond(25, FITS_ONCE, spoil).await;
}

/// The rival would come first if the daemon fetched the inputs again, on finding that it holds the lease.
#[tokio::test(start_paused = true)]
async fn a_claim_that_is_denied_after_a_long_download_costs_no_bond() {
    let tally = costs_no_bond(45, TOO_LARGE, |line| line.with_liars(Lie::DENIED_CLAIM)).await;
    assert_eq!(tally.won, 1, "it did not keep its inputs");
}

/// The line has 20 kB a second, and has not been measured.
#[tokio::test(start_paused = true)]
async fn false_inputs_for_a_first_small_job_on_a_very_slow_line_cost_no_bond() {
    let (bytes, byte_time) = (250_000, Duration::from_micros(50));
    let spoil = |line: Line| line.with_a_liar(Lie::Inputs(250_000), Road::Stream);
    costs_no_bond_on(byte_time, 25, bytes, spoil).await;
}

/// A daemon is killed just after its claim of a leaf that takes longer than a lease to fetch.
async fn a_restart_costs_no_bond(spoil: impl Fn(Line) -> Line) {
    let (stage, address) = stage_with_a_stake().await;
    let (reads, folder) = (&stage.nodes[0].reads, tempfile::tempdir().unwrap());
    let run = |line| {
        let daemon = daemon(&stage, line, Key::from_seed(b"prover"));
        let daemon = daemon.with_caution(Caution::default());
        daemon.keeping_inputs_in(folder.path().into()).run(CancellationToken::new())
    };
    let first = tokio::spawn(run(Line::to(&stage, BYTE_TIME).with_liars(Lie::SwallowsProofs)));
    submit_to(&stage, "heron", (0, 1_000), batch_of(TOO_LARGE, 1)).await;
    let prover = async || reads.prover(address).await.ok();
    eventually("a lease", async || prover().await?.assignments.first()?.expires_at).await;
    first.abort();

    tokio::spawn(run(spoil(Line::to(&stage, BYTE_TIME))));
    sleep(Duration::from_secs(20)).await;
    assert_eq!(prover().await.unwrap().tally.won, 1, "its lease ran out");
    sleep(Duration::from_secs(20)).await;
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0, "the inputs stay");
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_restarted_under_a_lease_does_not_fetch_its_inputs_again() {
    a_restart_costs_no_bond(|line| line).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_daemon_keeps_the_inputs_of_a_lease_that_its_gateway_hides() {
    let hide = Lie::Notices(|mut notice| {
        if let Notice::Welcome(Welcome { prover: Some(prover), .. }) = &mut notice {
            prover.assignments.clear();
        }
        vec![notice]
    });
    a_restart_costs_no_bond(|line| line.with_a_liar(hide, Road::Stream)).await;
}

/// The daemon is the only prover.
async fn work_goes_on(lie: Lie) {
    let (stage, _) = stage_with_a_stake().await;
    let line = Line::to(&stage, Duration::ZERO).with_a_liar(lie, Road::Calls);
    let _daemon = start(&stage, line, Some(FUNDS));
    sleep(Duration::from_secs(3)).await;
    let batch = submit(&stage, 1_000).await;
    sleep(Duration::from_secs(150)).await;
    let finality = stage.nodes[0].reads.batch(batch).await.unwrap().record.finality;
    assert!(finality.is_some(), "the daemon is idle");
}

fn unless(notice: Notice, is_hidden: fn(&Notice) -> bool) -> Vec<Notice> {
    if is_hidden(&notice) { Vec::new() } else { vec![notice] }
}

#[tokio::test(start_paused = true)]
async fn hidden_offers_do_not_idle_a_daemon_for_good() {
    work_goes_on(Lie::Notices(|it| unless(it, |it| matches!(it, Notice::Offered(_))))).await;
}

#[tokio::test(start_paused = true)]
async fn hidden_offers_and_lapses_do_not_idle_a_daemon_for_good() {
    work_goes_on(Lie::Notices(|it| unless(it, |it| !matches!(it, Notice::Welcome(_))))).await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_does_not_go_back_to_a_gateway_that_has_idled_it() {
    let (stage, _) = stage_with_a_stake().await;
    let hide = Lie::Notices(|it| unless(it, |it| !matches!(it, Notice::Welcome(_))));
    let _daemon =
        start(&stage, Line::to(&stage, Duration::ZERO).with_a_liar(hide, Road::Calls), None);
    for (rollup, patience) in [("heron", 100), ("egret", 5), ("ibis", 5), ("crane", 5)] {
        let batch = submit_to(&stage, rollup, (0, 1_000), batch_of(100, 1)).await;
        sleep(Duration::from_secs(patience)).await;
        let finality = stage.nodes[0].reads.batch(batch).await.unwrap().record.finality;
        assert!(finality.is_some(), "the daemon is idle, and {rollup} waits");
        sleep(Duration::from_secs(40)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn overstated_bonds_do_not_idle_a_daemon_for_good() {
    work_goes_on(Lie::Notices(|mut notice| {
        if let Notice::Offered(offer) = &mut notice {
            offer.bond = Amount(u64::MAX);
        }
        vec![notice]
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn overstated_sizes_do_not_idle_a_daemon_for_good() {
    work_goes_on(Lie::Notices(|notice| resized(notice, Some(u64::MAX)))).await;
}

#[tokio::test(start_paused = true)]
async fn swallowed_announcements_do_not_idle_a_daemon_for_good() {
    work_goes_on(Lie::SwallowsAnnouncements(|_| true)).await;
}

#[tokio::test(start_paused = true)]
async fn a_refusal_to_show_its_machine_does_not_stop_a_daemon() {
    work_goes_on(Lie::Refuses("GetMachine")).await;
}

/// A machine that still has slots can be bound by a claim that its gateway has kept.
#[tokio::test(start_paused = true)]
async fn a_farewell_that_the_gateway_swallows_is_said_again_elsewhere() {
    let (stage, address) = stage_with_a_stake().await;
    let lie = Lie::SwallowsAnnouncements(|announcement| announcement.slots == 0);
    let line = Line::to(&stage, Duration::ZERO).with_a_liar(lie, Road::Calls);
    let (daemon, stop) =
        (daemon(&stage, line, Key::from_seed(b"prover")), CancellationToken::new());
    let running = tokio::spawn(daemon.run(stop.clone()));
    let slots = async || stage.nodes[0].reads.prover(address).await.ok().map(|it| it.slots);
    assert_eq!(eventually("its announcement", slots).await, 1);
    sleep(Duration::from_secs(3)).await;
    stop.cancel();
    running.await.unwrap().unwrap();
    assert_eq!(slots().await, Some(0));
}
