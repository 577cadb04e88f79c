//! What coordinators have no room for costs its sender time, and nothing else.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Assignment, Instruction, LeaseOutcome, Order, Registration, Rules, Span};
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
/// Each check takes two seconds. The last proof is junk, and only that may be slashed.
async fn burst(slots: u32, proof_bytes: u32, edit: fn(&mut Rules)) {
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

    until_expiry(&stage, 0, &leases[0], Span::seconds(3)).await;
    let junk = Bytes::from(vec![7; proof_bytes as usize]);
    let proofs = leases.iter().zip(honest.iter().map(prove).chain([junk]));
    let calls = proofs.map(|(held, proof)| stage.deliver(0, &prover, held.lease, proof));
    _ = timeout(2 * SECOND, join_all(calls)).await;

    for held in honest {
        let outcome = outcome(&stage, 0, held).await;
        assert!(matches!(outcome, LeaseOutcome::Won { .. }), "{}: {outcome:?}", held.lease);
    }
    let outcome = outcome(&stage, 0, stalled).await;
    assert!(matches!(outcome, LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. }));
}

#[tokio::test(start_paused = true)]
async fn a_farm_whose_proofs_outgrow_its_account_s_limit_is_slashed_only_for_junk() {
    burst(16, 500_000, lower_limits).await;
}

#[tokio::test(start_paused = true)]
async fn proofs_that_outgrow_the_memory_for_vetting_are_paid_and_junk_among_them_is_slashed() {
    burst(72, 4_000_000, |_| {}).await;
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
