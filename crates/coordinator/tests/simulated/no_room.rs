//! What coordinators have no room for costs its sender time, and nothing else.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{
    Assignment, Instruction, LeaseOutcome, Order, Refusal, Registration, Rules, Span,
};
use coppice_proof::{BatchId, Sequence, StandIn};
use coppice_protocol::GenesisFile;
use coppice_testbed::FUNDS;
use futures::future::join_all;
use futures::stream;
use tokio::time::{sleep, timeout};

use crate::network::Manner;
use crate::recollection::{outcome, until_expiry};
use crate::stage::{Stage, batch_of, first_batch, member, proof_for, transactions};
use crate::vetting::has_won;

const SECOND: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;

/// An account may then have 4 MiB uncommitted.
fn lower_limits(rules: &mut Rules) {
    (rules.max_batch_bytes, rules.max_proof_bytes, rules.max_slots) = (MIB, MIB, 16);
}

/// One prover sends a proof for each of its `slots` to one gateway, once, shortly before the expiry.
/// If the disks `are_short`, it sends each to every gateway, and again while that is busy.
/// Each check takes two seconds. The last proof is junk, and only that may be slashed.
async fn burst(slots: u32, proof_bytes: u32, are_short: bool, edit: fn(&mut Rules)) {
    let mut genesis = GenesisFile::new("stage", (0..3).map(member).collect());
    (genesis.faucet, genesis.stand_in.max_padding_bytes) = (Some(FUNDS), proof_bytes);
    (genesis.rules.speedup, genesis.rules.storage_price.0) = (60, 0);
    edit(&mut genesis.rules);
    let system = StandIn::new(genesis.stand_in);
    let prove = |held: &Assignment| system.solve(&held.task, &|| false).unwrap();
    let depth = slots.next_power_of_two().ilog2() as u8;
    let stage = Stage::with_proofs_of(proof_bytes, genesis, 2 * SECOND, depth).await;
    let prover = stage.hire("farm", slots).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    let leases = stage.lease_offers(&prover).await;
    assert_eq!(leases.len(), slots as usize);
    let (stalled, honest) = leases.split_last().unwrap();

    if are_short {
        sleep(SECOND).await;
        stage.disks.iter().for_each(|disk| disk.with(|platter| platter.fill(0)));
    }
    until_expiry(&stage, 0, &leases[0], Span::seconds(3)).await;
    let junk = Bytes::from(vec![7; proof_bytes as usize]);
    let proofs = leases.iter().zip(honest.iter().map(prove).chain([junk]));
    if are_short {
        let insist = async |node, lease, proof: Bytes| {
            while stage
                .deliver(node, &prover, lease, proof.clone())
                .await
                .is_err_and(|it| it.retryable)
            {
                sleep(4 * SECOND).await;
            }
        };
        let calls = proofs.flat_map(|(held, proof)| {
            [0, 1, 2].map(|node| insist(node, held.lease, proof.clone()))
        });
        _ = timeout(300 * SECOND, join_all(calls)).await;
    } else {
        let calls = proofs.map(|(held, proof)| stage.deliver(0, &prover, held.lease, proof));
        _ = timeout(2 * SECOND, join_all(calls)).await;
    }

    for held in honest {
        let outcome = outcome(&stage, 0, held).await;
        assert!(matches!(outcome, LeaseOutcome::Won { .. }), "{}: {outcome:?}", held.lease);
    }
    let outcome = outcome(&stage, 0, stalled).await;
    assert!(matches!(outcome, LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. }));
}

#[tokio::test(start_paused = true)]
async fn a_farm_whose_proofs_outgrow_its_account_s_limit_is_slashed_only_for_junk() {
    burst(16, 500_000, false, lower_limits).await;
}

#[tokio::test(start_paused = true)]
async fn proofs_that_outgrow_the_memory_for_vetting_are_paid_and_junk_among_them_is_slashed() {
    burst(72, 4_000_000, false, |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn proofs_that_find_neither_memory_nor_disk_are_paid_when_they_are_sent_again() {
    burst(80, 4_000_000, true, |_| {}).await;
}

/// Their pushes are quick, or are never made. The one peer that is left is slow to report.
#[tokio::test(start_paused = true)]
async fn proofs_that_wait_for_room_on_their_way_to_a_majority_count_as_an_overload() {
    let mut genesis = GenesisFile::new("stage", (0..3).map(member).collect());
    (genesis.faucet, genesis.stand_in.max_padding_bytes) = (Some(FUNDS), 4_000_000);
    (genesis.rules.speedup, genesis.rules.storage_price.0) = (60, 0);
    let system = StandIn::new(genesis.stand_in);
    let stage = Stage::with_proofs_of(4_000_000, genesis, 2 * SECOND, 6).await;
    let prover = stage.hire("farm", 48).await;
    stage.behave(2, Manner::CutOff);
    sleep(20 * SECOND).await;
    stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
    let leases = stage.lease_offers(&prover).await;
    let calls = leases.iter().map(|held| {
        stage.deliver(0, &prover, held.lease, system.solve(&held.task, &|| false).unwrap())
    });
    _ = timeout(3 * SECOND, join_all(calls)).await;

    let node = &stage.nodes[0];
    let workload = node.inspect(|market, _| market.coordinator(node.address()).unwrap().workload);
    assert!(workload.delay > Span::seconds(1), "{workload:?}");
}

#[tokio::test(start_paused = true)]
async fn a_proof_gets_a_grace_while_the_lines_between_coordinators_are_full() {
    let stage = Stage::new(3, 6, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = async |turn: u32, held: &Assignment| {
        sleep(SECOND / 30 * turn).await;
        stage.deliver(turn as usize % 3, &prover, held.lease, proof_for(held)).await
    };
    let [stuck, stalled, others @ ..] = &leases[..] else { unreachable!() };
    until_expiry(&stage, 0, stuck, Span::seconds(5)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Slow));
    join_all((0..).zip(others).map(|(turn, held)| deliver(turn, held))).await;
    sleep(2 * SECOND).await;

    let answer = deliver(0, stuck).await;
    assert!(has_won(&answer), "{answer:?}");
    assert_eq!(outcome(&stage, 0, stalled).await, LeaseOutcome::Expired { slashed: stalled.bond });
}

#[tokio::test(start_paused = true)]
async fn a_proof_gets_a_grace_though_the_lines_are_so_full_that_no_push_has_ended_yet() {
    let stage = Stage::new(3, 3, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = |(node, held): (usize, &Assignment)| {
        stage.deliver(node % 3, &prover, held.lease, proof_for(held))
    };
    let [stuck, stalled, others @ ..] = &leases[..] else { unreachable!() };
    until_expiry(&stage, 0, stuck, Span::seconds(5)).await;
    (0..3).for_each(|node| stage.behave(node, Manner::Frozen));
    timeout(7 * SECOND, join_all(others.iter().enumerate().map(deliver))).await.unwrap_err();
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    let answer = deliver((0, stuck)).await;
    assert!(has_won(&answer), "{answer:?}");
    sleep(600 * SECOND).await;
    assert_eq!(outcome(&stage, 0, stalled).await, LeaseOutcome::Expired { slashed: stalled.bond });
}

#[tokio::test(start_paused = true)]
async fn an_account_that_is_at_its_limit_on_every_gateway_gets_its_batches_in() {
    let stage = Stage::new(3, 0, lower_limits).await;
    let kestrel = stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    let (data, mut requests) = (batch_of(MIB, 7), Vec::new());
    for nonce in 2..14 {
        let name = format!("rollup-{nonce}").parse().unwrap();
        let instruction = Instruction::Register(Registration { name, ..kestrel.clone() });
        let order = stage.sign(&stage.operator, Order { nonce, id: None, instruction });
        stage.nodes[0].writes.send(order).await.unwrap();
        let submission = stage.submission(BatchId::new(name, Sequence(0)), &data);
        requests.push(stage.sign(&stage.operator, submission));
    }
    sleep(SECOND).await;

    let calls = requests
        .into_iter()
        .zip(stage.nodes.iter().cycle())
        .map(|(request, node)| node.writes.submit_batch(request, stream::iter([Ok(data.clone())])));
    join_all(calls).await.into_iter().for_each(|answer| _ = answer.unwrap());
}

#[tokio::test(start_paused = true)]
async fn nodes_that_share_a_file_system_refuse_a_batch_that_their_ballasts_could_not_hold() {
    let stage = Stage::new(3, 8, |_| {}).await;
    for (share, refusal) in [(60 * MIB, Some(Refusal::OUT_OF_SPACE.into())), (200 * MIB, None)] {
        for disk in &stage.disks {
            disk.with(|platter| (platter.size, platter.share) = (Some(1 << 40), Some(share)));
        }
        sleep(SECOND).await;
        let answer = stage.submit(&stage.operator, transactions().bytes().clone()).await;
        assert_eq!(answer.err(), refusal);
    }
}
