//! Wall clocks that are stepped under whole running coordinators.

use std::time::Duration;

use coppice_market::{
    Amount, Assignment, Instruction, Order, Receipt, Span, Submission, Timestamp,
};
use coppice_protocol::{BatchesQuery, Key};
use coppice_telemetry::{Monitored, Scrape};
use futures::stream;
use tokio::time::{Instant, advance, sleep};

use crate::network::Manner;
use crate::stage::{Stage, first_batch, key, proof_for, transactions};

const SECOND: Duration = Duration::from_secs(1);
/// Longer than the stage's window.
const DAY_MS: i64 = 86_400_000;

async fn assert_time_is_true(stage: &Stage) {
    let time = stage.nodes[0].reads.market().await.unwrap().time;
    let error = time.0.abs_diff(stage.clocks[0].true_time().0);
    assert!(error <= 1_000, "the time is {error} ms off");
}

#[tokio::test(start_paused = true)]
async fn booting_one_node_after_another_with_a_fast_clock_moves_nothing() {
    let mut stage = Stage::new(5, 0, |_| {}).await;
    for node in 0..5 {
        stage.clocks[node].set_skew(DAY_MS);
        stage.cut_power(&[node]).await;
        sleep(3 * SECOND).await;
        let skews =
            stage.nodes.iter().map(|it| (it.status().clock_skew_ms + 500).div_euclid(1_000));
        assert!(skews.eq((0..5).map(|it| if it == node { DAY_MS / 1_000 } else { 0 })));
        stage.clocks[node].set_skew(0);
        assert_time_is_true(&stage).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_sealed_the_moment_that_the_clocks_are_corrected_gets_its_whole_window() {
    for skew_ms in [DAY_MS, -DAY_MS] {
        let stage = Stage::new(5, 0, |_| {}).await;
        stage.clocks.iter().for_each(|clock| clock.set_skew(skew_ms));
        sleep(SECOND).await;
        stage.clocks.iter().for_each(|clock| clock.set_skew(0));

        let sealed_at = stage.clocks[0].true_time();
        let receipt = stage.submit(&stage.operator, transactions().bytes().clone()).await;
        assert!(matches!(receipt, Ok(Receipt::Admitted(_))), "{receipt:?}");
        sleep(SECOND).await;

        assert_time_is_true(&stage).await;
        let record = stage.nodes[0].reads.batch(first_batch()).await.unwrap().record;
        assert_eq!((record.sealed_at, record.late), (sealed_at, false));
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_clocks_neither_shorten_nor_lengthen_retention() {
    for skew_ms in [DAY_MS, -DAY_MS] {
        let mut stage = Stage::new(3, 1, |_| {}).await;
        stage.retention = 100 * SECOND;
        stage.cut_power(&[0, 1, 2]).await;
        sleep(5 * SECOND).await;
        let (prover, leaves) = stage.lease_leaves("prover").await;
        for leaf in &leaves {
            stage.deliver(0, &prover, leaf.lease, proof_for(leaf)).await.unwrap();
        }
        let root = stage.lease_offers(&prover).await.remove(0);
        stage.deliver(0, &prover, root.lease, proof_for(&root)).await.unwrap();
        sleep(5 * SECOND).await;
        let kept = stage.stored();

        stage.clocks.iter().for_each(|clock| clock.set_skew(skew_ms));
        sleep(90 * SECOND).await;
        assert_eq!(stage.stored(), kept);
        sleep(60 * SECOND).await;
        assert!(stage.stored().iter().zip(kept).all(|(now, before)| *now < before));
    }
}

/// A stage on which kestrel's only job is leased, and whose nodes then sleep through its deadline.
/// The nodes in `skews` have had wrong clocks for some time.
async fn paused_past_the_deadline(skews: &[i64]) -> (Stage, Key, Assignment) {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (prover, mut leases) = stage.lease_leaves("prover").await;
    let skew = |node: usize| skews.get(node).copied().unwrap_or(0);
    stage.clocks.iter().enumerate().for_each(|(node, clock)| clock.set_skew(skew(node)));
    sleep(4 * SECOND).await;
    stage.clocks.iter().enumerate().for_each(|(node, clock)| clock.set_skew(skew(node) + DAY_MS));
    (stage, prover, leases.remove(0))
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_proved_as_a_long_pause_ends_is_late() {
    // A clock that is a day slow agrees with the stale time.
    for skews in [[0, 0], [-DAY_MS, -DAY_MS], [DAY_MS, -DAY_MS]] {
        let (stage, prover, lease) = paused_past_the_deadline(&skews).await;
        stage.deliver(0, &prover, lease.lease, proof_for(&lease)).await.unwrap();

        let record = stage.nodes[4].reads.batch(first_batch()).await.unwrap().record;
        assert!(record.late && record.finality.unwrap().at > record.admission.deadline);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_final_proof_is_stored_as_a_long_pause_ends_is_late() {
    // The verdicts on its custody come at every point between two readings.
    for phase in 0..5 {
        let stage = Stage::new(3, 0, |_| {}).await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        stage.disks.iter().for_each(|disk| disk.with(|it| it.sync_delay = SECOND / 100));
        sleep(phase * SECOND / 50).await;
        let pause = async {
            while !stage.nodes[0].inspect(|market, _| market.awaits_custody(first_batch())) {
                sleep(SECOND / 1_000).await;
            }
            stage.clocks.iter().for_each(|clock| clock.set_skew(DAY_MS));
        };
        let delivery = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0]));
        tokio::join!(delivery, pause).0.unwrap();
        sleep(SECOND).await;

        let record = stage.nodes[0].reads.batch(first_batch()).await.unwrap().record;
        assert!(record.late && record.finality.unwrap().at > record.admission.deadline);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_vetting_a_long_pause_interrupts_is_admitted_at_the_true_time() {
    // The others sign at 50 ms, and the gateway has that at 80 ms. If its clock stays behind, they must notice.
    for (pause_at_ms, gateway_skew) in [(65, DAY_MS), (40, 0)] {
        let stage = Stage::new(3, 0, |_| {}).await;
        *stage.network.distance.lock() = Duration::from_millis(30);
        stage.disks.iter().for_each(|disk| disk.with(|it| it.sync_delay = SECOND / 50));
        let pause = async {
            sleep(Duration::from_millis(pause_at_ms)).await;
            let skews = [gateway_skew, DAY_MS, DAY_MS];
            stage.clocks.iter().zip(skews).for_each(|(clock, skew)| clock.set_skew(skew));
            stage.clocks[1].true_time() + Span(DAY_MS as u64)
        };
        let submission = stage.submit(&stage.operator, transactions().bytes().clone());
        let (receipt, back_at) = tokio::join!(submission, pause);
        let Ok(Receipt::Admitted(admission)) = receipt else { panic!("{receipt:?}") };
        assert!(admission.admitted_at >= back_at, "a pause at {pause_at_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn an_overdue_batch_is_not_shown_as_on_time_as_a_long_pause_ends() {
    let (stage, ..) = paused_past_the_deadline(&[]).await;
    assert!(stage.nodes[0].reads.batch(first_batch()).await.unwrap().record.late);
}

/// Submits a batch that nobody proves, and sleeps until `early_by` before its deadline.
/// From the submission on, each sync of a log takes `log_sync`.
async fn until_a_deadline(stage: &Stage, log_sync: Duration, early_by: Span) {
    let window =
        stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration.window;
    let (data, deadline) =
        (transactions().bytes().clone(), stage.clocks[0].true_time() + Span(90_030));
    let sealed_at = Timestamp(deadline.0 - window.0);
    let submission = Submission { sealed_at, ..stage.submission(first_batch(), &data) };
    let request = stage.sign(&stage.operator, submission);
    stage.nodes[0].writes.submit_batch(request, stream::iter([Ok(data)])).await.unwrap();
    stage.log_disks.iter().for_each(|disk| disk.set_sync_time(log_sync));
    sleep((deadline - stage.clocks[0].true_time() - early_by).into()).await;
}

#[tokio::test(start_paused = true)]
async fn no_read_that_begins_after_the_deadline_shows_the_batch_as_on_time() {
    for (interval, sync_ms) in [(100, 1), (500, 1), (100, 400), (100, 700)] {
        let stage = Stage::new(3, 0, |rules| rules.reading_interval = Span(interval)).await;
        until_a_deadline(&stage, Duration::from_millis(sync_ms), Span::ZERO).await;
        sleep(SECOND / 500).await;
        let (reads, rollup) = (&stage.nodes[1].reads, first_batch().rollup);
        let list = reads.recent_batches(BatchesQuery { rollup, before: None, limit: 1 });
        let (batch, list, at_risk) =
            tokio::join!(reads.batch(first_batch()), list, reads.batches_at_risk(None));
        assert!(batch.unwrap().record.late && list.unwrap()[0].record.late, "{sync_ms} ms");
        assert!(at_risk.unwrap().batches[0].record.late, "{sync_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_clock_is_past_the_deadline_does_not_wait_for_a_mark() {
    let stage = Stage::new(3, 0, |_| {}).await;
    until_a_deadline(&stage, SECOND / 1_000, Span::seconds(80)).await;
    stage.clocks[1].set_skew(DAY_MS);
    assert!(!stage.nodes[1].reads.batch(first_batch()).await.unwrap().record.late);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_lost_at_a_deadline_delays_the_mark_by_its_election_and_three_readings() {
    for interval in [100, 500].map(Span) {
        let stage = Stage::new(3, 0, |rules| rules.reading_interval = interval).await;
        until_a_deadline(&stage, SECOND / 1_000, Span(10)).await;
        let (lost, reader) = (stage.leader(), &stage.nodes[stage.follower()]);
        stage.behave(lost, Manner::Vanished);
        sleep(SECOND / 50).await;
        let election = async {
            while reader.status().leader.is_none_or(|it| it == key(lost).address()) {
                sleep(SECOND / 100).await;
            }
            Instant::now()
        };
        let (view, elected_at) = tokio::join!(reader.reads.batch(first_batch()), election);
        assert!(view.unwrap().record.late);
        assert!(elected_at.elapsed() <= 3 * Duration::from(interval) + SECOND / 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_sealed_during_a_pause_gets_its_whole_window() {
    let stage = Stage::new(5, 0, |_| {}).await;
    stage.clocks.iter().for_each(|clock| clock.set_skew(20_000));
    let (data, sealed_at) =
        (transactions().bytes().clone(), stage.clocks[0].true_time() + Span(9_000));
    let submission = Submission { sealed_at, ..stage.submission(first_batch(), &data) };
    let request = stage.sign(&stage.operator, submission);
    stage.nodes[0].writes.submit_batch(request, stream::iter([Ok(data)])).await.unwrap();

    assert_eq!(
        stage.nodes[0].reads.batch(first_batch()).await.unwrap().record.sealed_at,
        sealed_at
    );
}

#[tokio::test(start_paused = true)]
async fn a_bare_majority_with_a_wrong_clock_soon_serves_without_delay() {
    for skew_ms in [DAY_MS, -DAY_MS, 1_200] {
        let stage = Stage::new(3, 0, |_| {}).await;
        stage.behave(2, Manner::CutOff);
        stage.clocks[0].set_skew(skew_ms);
        sleep(6 * SECOND).await;

        let began = Instant::now();
        stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
        stage.nodes[0].reads.batch(first_batch()).await.unwrap();
        assert!(began.elapsed() < SECOND / 10);
    }
}

#[tokio::test(start_paused = true)]
async fn stake_that_is_unbonded_as_a_pause_ends_waits_its_whole_delay() {
    for pause in [SECOND * 6 / 10, 2 * SECOND] {
        let stage = Stage::new(5, 0, |rules| rules.unbonding_delay = Span::seconds(5)).await;
        let prover = stage.hire("prover", 1).await;
        let order = async |nonce, instruction| {
            stage.nodes[0]
                .writes
                .send(stage.sign(&prover, Order { nonce, id: None, instruction }))
                .await
        };
        advance(pause).await;

        let began = Instant::now();
        order(2, Instruction::Unbond(Amount(1))).await.unwrap();
        while order(3, Instruction::Withdraw(Amount(1))).await.is_err() {
            sleep(SECOND / 50).await;
        }
        assert!(began.elapsed() >= 5 * SECOND, "it left after {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_gives_no_inputs() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (_, leases) = stage.lease_leaves("prover").await;
    let (node, job) = (stage.follower(), leases[0].lease.job);
    stage.nodes[node].reads.inputs(job).await.unwrap();

    stage.behave(node, Manner::CutOff);

    assert!(stage.nodes[node].reads.inputs(job).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_slow_log_or_a_restless_clock_in_a_bare_majority_starves_no_read_and_no_verdict() {
    for (manner, step_ms) in [(Manner::Straggling, 0), (Manner::Sound, 900), (Manner::Sound, -100)]
    {
        let stage = Stage::new(3, 3, |_| {}).await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        let (leader, odd) = (stage.leader(), stage.follower());
        stage.behave((odd + 1) % 3, Manner::CutOff);
        stage.behave(odd, manner);
        let meddle = async {
            for steps in 1.. {
                sleep(SECOND / 10).await;
                stage.clocks[odd].set_skew(steps * step_ms);
            }
        };
        let work = async {
            sleep(15 * SECOND).await;
            for held in &leases {
                let began = Instant::now();
                stage.nodes[leader].reads.batch(first_batch()).await.unwrap();
                stage.deliver(leader, &prover, held.lease, proof_for(held)).await.unwrap();
                assert!(began.elapsed() < 10 * SECOND);
            }
        };
        tokio::select! {
            () = meddle => {}
            () = work => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_every_node_tells_prometheus_when_a_batch_was_marked_late() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    (0..3).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.clocks.iter().for_each(|clock| clock.set_skew(DAY_MS));
    stage.cut_power(&[0, 1, 2]).await;
    stage.give_word(&[0, 1, 2]);
    sleep(10 * SECOND).await;

    for node in &stage.nodes {
        let mut scrape = Scrape::default();
        node.measure(&mut scrape);
        let text = scrape.text();
        let value =
            |name| text.lines().find_map(|it| it.strip_prefix(name)?.trim().parse::<f64>().ok());
        let marked_at = value("coppice_last_late_time_seconds").unwrap();
        let age = value("coppice_market_time_seconds").unwrap() - marked_at;
        assert!((0.0..60.0).contains(&age), "it was marked {age} s ago");
    }
}
