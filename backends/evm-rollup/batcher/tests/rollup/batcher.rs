//! The batcher between a real anvil and a real network.

use std::fs;

use coppice_evm_batcher::Traffic;
use serde_json::json;

use crate::anvil::Anvil;
use crate::network::{Network, Running};
use crate::settlement;

/// Mines a block that funds new senders, and then `blocks` blocks of their transactions.
fn traffic(anvil: &Anvil, blocks: usize) {
    let mut traffic = Traffic::start(anvil.node.clone()).unwrap();
    (0..blocks).for_each(|_| _ = traffic.block(9).unwrap());
}

/// Waits until `batch` is verified, and requires it to end in anvil's block `number`.
#[track_caller]
fn assert_verified(batcher: &mut Running, anvil: &Anvil, batch: &str, number: u64) {
    let line = batcher.wait_for("is verified");
    assert!(line.starts_with(&format!("{batch} is verified up to block {number}:")), "{line}");
    let header = anvil.header(number).unwrap().unwrap();
    assert!(batcher.wait_for("block hash, proved").ends_with(&header.hash().to_string()));
    assert!(batcher.wait_for("state root, proved").ends_with(&header.state_root.to_string()));
}

/// One story, since each network takes some seconds to start.
#[test]
fn the_rollup_follows_its_chain_through_restarts_and_reorgs() {
    let (anvil, network) = (Anvil::start(), Network::start());

    // Blocks 2 to 7 make a full batch and a smaller one.
    traffic(&anvil, 6);
    let mut batcher = network.batcher(&anvil, "--once");
    assert_verified(&mut batcher, &anvil, "heron/0", 5);
    assert_verified(&mut batcher, &anvil, "heron/1", 7);
    assert!(batcher.finish(), "{:?}", batcher.seen);

    // It is killed before it has uploaded a batch's witnesses, or soon after. The next run
    // submits nothing, and verifies only that batch.
    network.hold();
    traffic(&anvil, 3);
    let mut batcher = network.batcher(&anvil, "");
    batcher.wait_for("heron/2 is submitted: blocks 8 to 11");
    batcher.kill();
    let mut batcher = network.batcher(&anvil, "--max-wait 1h");
    network.release();
    assert_verified(&mut batcher, &anvil, "heron/2", 11);
    assert!(!batcher.seen.iter().any(|line| line.contains("submitted")), "{:?}", batcher.seen);

    // A reorg reaches the second of two open batches. The first stays.
    network.hold();
    traffic(&anvil, 7);
    batcher.wait_for("heron/4 is submitted: blocks 16 to 19");
    anvil.tell("anvil_reorg", json!([2, []]));
    batcher.wait_for("abandoned 1 open batches; the next is heron/4@1");
    batcher.wait_for("heron/4@1 is submitted: blocks 16 to 19");
    network.release();
    assert_verified(&mut batcher, &anvil, "heron/3", 15);
    assert_verified(&mut batcher, &anvil, "heron/4@1", 19);

    // While it is down, the chain goes back past a final batch and an open one.
    let snapshot = anvil.tell("evm_snapshot", json!([]));
    traffic(&anvil, 3);
    assert_verified(&mut batcher, &anvil, "heron/5@1", 23);
    network.hold();
    traffic(&anvil, 3);
    batcher.wait_for("heron/6@1 is submitted");
    batcher.kill();
    anvil.tell("evm_revert", json!([snapshot]));
    anvil.tell("anvil_mine", json!([1]));
    traffic(&anvil, 2);
    let mut batcher = network.batcher(&anvil, "--once");
    batcher.wait_for("the next is heron/6@2");
    network.release();
    let line = batcher.wait_for("heron/6@2 is submitted: blocks 20 to 23");
    assert!(line.ends_with(&format!("rewound to {}", anvil.hash(19))), "{line}");
    assert_verified(&mut batcher, &anvil, "heron/6@2", 23);
    assert!(batcher.finish(), "{:?}", batcher.seen);
    assert!((0..=6).all(|sequence| network.has_proof(sequence)));

    // Three blocks make an uneven tree.
    traffic(&anvil, 2);
    let mut batcher = network.batcher(&anvil, "--once");
    assert!(batcher.wait_for("heron/7@2 is submitted").contains(" 3 leaves"));
    assert_verified(&mut batcher, &anvil, "heron/7@2", 26);
    assert!(batcher.finish(), "{:?}", batcher.seen);
    settlement::assert_claim_ids_agree(
        [0, 4, 7].map(|it| network.path(&format!("heron-{it}.batch"))),
    );

    // Another chain is refused, and nothing of the rollup's is abandoned for it.
    let other = Anvil::start();
    other.tell("anvil_mine", json!([1]));
    network.batcher(&other, "").wait_for("is not on this chain");
}

#[test]
fn a_batch_that_its_operator_abandons_is_submitted_again_with_its_witnesses() {
    // Leaves inside a span are never shown as proved, so these machines have one slot each.
    let (anvil, network) = (Anvil::start(), Network::with_machines(4, 1));
    network.hold();
    traffic(&anvil, 4);
    let mut batcher = network.batcher(&anvil, "");
    batcher.wait_for("heron/0: 4 of 7 jobs are proved");
    network.run("batch abandon heron/0");
    network.release();
    assert_verified(&mut batcher, &anvil, "heron/0@1", 5);
}

#[test]
fn blocks_that_overfill_a_leaf_are_cut_again_up_to_one_that_fits_in_none() {
    let (anvil, network) = (Anvil::start(), Network::start());
    let mut traffic = Traffic::start(anvil.node.clone()).unwrap();
    // The rollup starts after block 2, which deploys the token.
    for transactions in [100, 8, 8, 8, 8, 8, 8, 40] {
        traffic.block(transactions).unwrap();
    }
    let cycles = anvil.leaf(4..=4).blocks[0].len() * 3 / 2;
    let mut batcher = network.batcher_with_leaves_of(
        cycles,
        &anvil,
        "--start-block 2 --blocks-per-leaf 4 --max-wait 0s",
    );
    for (batch, blocks) in [(0, "3 to 6"), (1, "7 to 7"), (2, "8 to 8")] {
        let line = batcher.wait_for_any(&["is submitted", "trying again"]);
        assert!(
            line.starts_with(&format!("heron/{batch} is submitted: blocks {blocks}")),
            "{line}"
        );
    }
    batcher.wait_for("heron/2 is verified up to block 8");
}

#[test]
fn a_file_counts_as_verified_only_for_the_bytes_and_the_batch_that_were() {
    let (anvil, network) = (Anvil::start(), Network::start());
    let file = network.path("heron-0.proof");
    fs::write(&file, "another network's").unwrap();
    traffic(&anvil, 6);
    let run = || {
        let mut batcher = network.batcher(&anvil, "--once");
        assert_verified(&mut batcher, &anvil, "heron/0", 5);
        assert!(batcher.finish(), "{:?}", batcher.seen);
        fs::read(&file).unwrap()
    };
    let proof = run();
    fs::write(&file, &proof[1..]).unwrap();
    assert_eq!(run(), proof);
    for ending in ["proof", "proof.verified"] {
        let [first, second] = [0, 1].map(|it| network.path(&format!("heron-{it}.{ending}")));
        fs::copy(second, first).unwrap();
    }
    assert_eq!(run(), proof);
}

#[test]
fn a_proof_of_another_program_is_not_verified_and_holds_up_no_later_batch() {
    let (anvil, network) = (Anvil::start(), Network::start());
    traffic(&anvil, 4);
    assert!(network.batcher(&anvil, "--once --proofs elsewhere").finish());
    fs::write(network.path("guest.elf"), "another guest").unwrap();
    network.run("rollup set-terms heron --program guest.elf");

    let mut batcher = network.batcher(&anvil, "--once");
    assert!(!batcher.finish() && !network.has_proof(0), "{:?}", batcher.seen);
    traffic(&anvil, 3);
    let mut batcher = network.batcher(&anvil, "--once");
    batcher.wait_for("heron/0 cannot be verified");
    assert_verified(&mut batcher, &anvil, "heron/1", 9);
    assert!(batcher.finish(), "{:?}", batcher.seen);
}
