//! A majority checks each proof, and the rest step in for a holder that fails.

use std::time::Duration;

use coppice_market::{Assignment, LeaseOutcome, Receipt};
use coppice_proof::{JobId, Position};
use coppice_protocol::Key;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::network::Manner;
use crate::stage::{Stage, first_batch, proof_for};
use crate::verification::has_won;

const CHECK: Duration = Duration::from_millis(40);
const LEAVES: u32 = 128;

struct Rush {
    stage: Stage,
    prover: Key,
    leases: Vec<Assignment>,
}

impl Rush {
    async fn new() -> Rush {
        Rush::of(LEAVES).await
    }

    async fn of(leaves: u32) -> Rush {
        let stage = Stage::with_checks_of(CHECK, 5, leaves.ilog2() as u8, |_| {}).await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        Rush { stage, prover, leases }
    }

    /// Sends each leaf's proof once, `spacing` apart, and gives the longest that one took to win.
    async fn deliver(&self, spacing: Duration, gateways: &[usize]) -> Duration {
        let deliver = async |(at, held): (usize, &Assignment)| {
            sleep(spacing * at as u32).await;
            let (sent, gateway) = (Instant::now(), gateways[at % gateways.len()]);
            let answer =
                self.stage.deliver(gateway, &self.prover, held.lease, proof_for(held)).await;
            assert!(has_won(&answer), "{answer:?}");
            sent.elapsed()
        };
        join_all(self.leases.iter().enumerate().map(deliver)).await.into_iter().max().unwrap()
    }

    async fn strike(&self, after: Duration, nodes: [usize; 2], manner: Manner) {
        sleep(after).await;
        nodes.into_iter().for_each(|node| self.stage.behave(node, manner));
    }

    /// Two followers, and then the other three nodes.
    fn sides(&self) -> ([usize; 2], [usize; 3]) {
        let after_leader = |step| (self.stage.leader() + step) % 5;
        ([1, 2].map(after_leader), [3, 4, 5].map(after_leader))
    }
}

#[tokio::test(start_paused = true)]
async fn five_keep_up_with_more_proofs_than_any_one_could_check() {
    let slowest = Rush::new().await.deliver(CHECK * 3 / 4, &[0]).await;
    assert!(slowest < 8 * CHECK, "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_does_not_make_everybody_check() {
    let rush = Rush::new().await;
    let started = Instant::now();
    rush.deliver(CHECK / 4, &[0, 1, 2, 3, 4]).await;
    assert!(started.elapsed() < CHECK * LEAVES * 7 / 10, "{:?}", started.elapsed());
}

/// Some proof has both of the two as holders when they fail, and the next few are still sent to them.
#[tokio::test(start_paused = true)]
async fn those_who_stand_by_step_in_and_what_they_vouch_for_survives() {
    for manner in [Manner::Frozen, Manner::CutOff, Manner::Slow, Manner::MissesProofs] {
        let mut rush = Rush::new().await;
        let (failing, rest) = rush.sides();
        let (slowest, ()) = tokio::join!(
            rush.deliver(CHECK * 5 / 4, &rest),
            rush.strike(20 * CHECK, failing, manner)
        );
        // A holder that fails at once is replaced at once.
        let is_silent = matches!(manner, Manner::Frozen | Manner::Slow);
        assert!(slowest < 50 * CHECK && (slowest >= 10 * CHECK) == is_silent, "{slowest:?}");

        rush.stage.cut_power(&[0, 1, 2, 3, 4]).await;
        rush.strike(Duration::from_secs(5), [rest[1], rest[2]], Manner::Frozen).await;
        for index in 0..LEAVES as u16 / 2 {
            let merge = JobId { batch: first_batch(), position: Position { level: 1, index } };
            rush.stage.nodes[failing[0]].reads.inputs(merge).await.unwrap();
        }
    }
}

/// A dead node fails at once, so beside colleagues who take a while it has the least in hand. Given
/// duties, it would leave each to one who stands by, and who must not learn to wait ever longer.
#[tokio::test(start_paused = true)]
async fn waits_do_not_feed_on_each_other_while_a_node_is_dead() {
    let rush = Rush::of(2 * LEAVES).await;
    let ([dead, gateway], far) = rush.sides();
    rush.stage.behave(dead, Manner::CutOff);
    far.into_iter().for_each(|node| rush.stage.behave(node, Manner::Slow));

    let slowest = rush.deliver(CHECK * 5 / 4, &[gateway]).await;

    assert!(slowest < Duration::from_secs(3), "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn to_stand_by_is_not_to_vouch() {
    let mut rush = Rush::new().await;
    let ((failing, rest), cheated) = (rush.sides(), rush.leases.split_off(rush.leases.len() - 1));
    let forge = async {
        rush.strike(20 * CHECK, failing, Manner::Frozen).await;
        let forgery = proof_for(&rush.leases[0]);
        rush.stage.deliver(rest[0], &rush.prover, cheated[0].lease, forgery).await
    };
    let (_, answer) = tokio::join!(rush.deliver(CHECK, &rest), forge);
    assert!(matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))), "{answer:?}");
}
