//! Provers that could make more bytes than the disk can store.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use coppice_market::{Assignment, Claim};
use coppice_protocol::GenesisFile;
use coppice_testbed::FUNDS;
use futures::channel::mpsc;
use futures::{StreamExt, join};
use tokio::time::{Instant, sleep};

use crate::stage::{Stage, first_batch, member, proof_for, transactions};
use crate::vetting::has_won;

/// Four proofs share a sync of half a second, so the disk stores eight a second.
const PROOF_BYTES: u32 = 1_000_000;
const SYNC: Duration = Duration::from_millis(500);
const PROVING: Duration = Duration::from_secs(2);
const JOBS: usize = 200;

/// The jobs a second that a prover of so many `slots` wins, and its median wait for an answer in the
/// second half of the run. Every delivery must win.
async fn goodput(slots: u32) -> (f64, Duration) {
    let mut genesis = GenesisFile::new("stage", vec![member(0)]);
    genesis.faucet = Some(FUNDS);
    let stage = Stage::with_proofs_of(PROOF_BYTES, genesis, Duration::ZERO, 8).await;
    let prover = stage.hire("prover", slots).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    stage.disks[0].with(|platter| platter.sync_delay = SYNC);

    let ((offered, offers), wins) = (mpsc::unbounded(), RefCell::new(Vec::new()));
    let listen = async {
        let (mut seen, offered) = (BTreeSet::new(), offered);
        while seen.len() < JOBS {
            let all = stage.assignments(&prover).await.into_iter();
            all.filter(|it| seen.insert(it.lease))
                .for_each(|it| offered.unbounded_send(it).unwrap());
            sleep(Duration::from_millis(50)).await;
        }
    };
    let prove = async |offer: Assignment| {
        stage.nodes[0].writes.send(stage.sign(&prover, Claim::from(offer.lease))).await.unwrap();
        sleep(PROVING).await;
        let sent = Instant::now();
        let answer = stage.deliver(0, &prover, offer.lease, proof_for(&offer)).await;
        assert!(has_won(&answer), "{answer:?}");
        wins.borrow_mut().push((Instant::now(), sent.elapsed()));
    };
    join!(listen, offers.for_each_concurrent(None, prove));

    let wins = wins.take();
    let rate = (JOBS - 1) as f64 / (wins[JOBS - 1].0 - wins[0].0).as_secs_f64();
    let mut waits = Vec::from_iter(wins[JOBS / 2..JOBS].iter().map(|(_, wait)| *wait));
    (rate, *waits.select_nth_unstable(JOBS / 4).1)
}

#[tokio::test(start_paused = true)]
async fn with_three_times_the_provers_goodput_stays_near_the_disk_s_and_queues_stay_short() {
    // A job takes 3 s with its sync, so 24 slots fill the disk. Unpaced, 72 would each wait for 7 s.
    let [full, overloaded] = [goodput(24).await, goodput(72).await];
    println!("{full:?} at the capacity, and {overloaded:?} at three times that");
    assert!(full.0.min(overloaded.0) >= 0.8 * 8.0);
    assert!(overloaded.1 < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_sole_coordinator_holds_its_readers_through_a_stall_of_its_disk() {
    let stage = Stage::new(1, 0, |_| ()).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    stage.log_disks[0].set_sync_time(Duration::from_secs(4));
    sleep(Duration::from_secs(1)).await;
    stage.log_disks[0].set_sync_time(Duration::from_millis(1));
    for _ in 0..50 {
        stage.nodes[0].reads.batch(first_batch()).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
}
