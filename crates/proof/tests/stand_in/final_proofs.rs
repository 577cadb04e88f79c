//! A final proof covers exactly its batch's transactions.

use coppice_proof::*;

use crate::tree::*;

fn full_tree(transactions: usize) -> ProvedTree {
    ProvedTree::prove(
        settings().profile(Depth::DEFAULT),
        batch("kestrel", 0),
        &payments(transactions),
    )
}

#[test]
fn any_count_of_transactions_fills_the_whole_tree() {
    for count in [1, 2, 255, 256, 257, 40_000] {
        let tree = full_tree(count);
        assert_eq!(tree.manifest.leaves.len(), 256);
        assert_eq!(tree.check_final(&tree.final_proof(&[])), Ok(tree.manifest.end()));
    }
}

#[test]
fn a_rollup_may_register_any_smaller_tree() {
    for depth in (0..8).filter_map(Depth::new) {
        let tree = ProvedTree::prove(settings().profile(depth), batch("tern", 3), &payments(50));
        assert_eq!(tree.check_final(&tree.final_proof(&[])), Ok(tree.manifest.end()));
    }
}

#[test]
fn one_transaction_added_dropped_changed_or_moved_fails_the_proof() {
    for count in [3, 300] {
        let mut tree = full_tree(count);
        let proof = tree.final_proof(&[]);
        let edits: [fn(&mut Vec<String>, usize); 6] = [
            |list, at| list.insert(at, "an extra payment".into()),
            |list, at| list.insert(at + 2, String::new()),
            |list, at| drop(list.remove(at)),
            |list, at| list[at].push('0'),
            |list, at| list.swap(at, at + 1),
            // The same bytes in the same order, with one boundary moved.
            |list, at| {
                let first = list[at + 1].remove(0);
                list[at].push(first);
            },
        ];
        for (edit, at) in edits.iter().flat_map(|edit| (0..count - 1).map(move |at| (edit, at))) {
            let mut edited = payments(count);
            edit(&mut edited, at);
            tree.transactions = Transactions::new(edited).unwrap();
            assert_rejected(tree.check_final(&proof));
        }
    }
}

#[test]
fn the_checker_brings_its_own_batch_start_state_and_difficulty() {
    let tree = ProvedTree::small();
    let proof = tree.final_proof(&[]);
    let check = |profile, batch, start| {
        StandIn::default().check_final(
            profile,
            profile.depth.tree(),
            batch,
            start,
            &tree.transactions,
            &proof,
        )
    };
    let harder =
        StandInSettings { merge_work: Work(9000), ..settings() }.profile(tree.profile.depth);
    assert!(check(&tree.profile, tree.batch, START).is_ok());
    assert_rejected(check(&tree.profile, batch("kestrel", 8), START));
    assert_rejected(check(&tree.profile, batch("mossgate", 7), START));
    assert_rejected(check(&tree.profile, tree.batch, State(Digest::of(b"elsewhere"))));
    assert_rejected(check(&harder, tree.batch, START));
}

#[test]
fn a_part_of_the_tree_is_not_a_final_proof() {
    let tree = ProvedTree::small();
    let proof = tree.final_proof(&[]);
    let left_half =
        Depth::new(2).unwrap().tree().positions().map(|position| tree.proof(position).bytes);
    assert_rejected(tree.check_final(&left_half.collect::<Vec<_>>().concat()));
    assert_rejected(tree.check_final(&tree.proof(at(3, 0)).bytes));
    assert_rejected(tree.check_final(&proof[..proof.len() - 1]));
    assert_rejected(tree.check_final(&[&proof[..], &[0]].concat()));
    assert_rejected(tree.check_final(&[]));
    assert_rejected(StandIn::default().assemble(tree.manifest.tree(), &[proof]));
}

#[test]
fn a_junk_leaf_under_valid_merges_is_named() {
    let tree = ProvedTree::small();
    let junk = vec![7; settings().proof_length()].into();
    let outcome = tree.check_final(&tree.final_proof(&[(Position::leaf(5), junk)]));
    let reason = "job 0.5: the proof was not made for these transactions, states and terms";
    assert_eq!(outcome, Err(CheckError::rejected(reason)));
}

#[test]
fn any_flipped_bit_fails_the_proof() {
    let tree = ProvedTree::prove(
        settings().profile(Depth::new(1).unwrap()),
        batch("tern", 0),
        &payments(2),
    );
    let proof = tree.final_proof(&[]);
    let passes = |bit: &usize| {
        let mut spoilt = proof.to_vec();
        spoilt[bit / 8] ^= 1 << (bit % 8);
        tree.check_final(&spoilt).is_ok()
    };
    assert_eq!((0..8 * proof.len()).filter(passes).count(), 0);
}

#[test]
fn a_final_proof_holds_for_its_own_number_of_leaves_alone() {
    let shape = |leaves| Tree::new(leaves).unwrap();
    for leaves in [3, 5, 6, 7, 13, 300] {
        let (data, profile) =
            (Transactions::new(payments(50)).unwrap(), settings().profile(Depth::DEFAULT));
        let tree = ProvedTree::prove_in(shape(leaves), &profile, batch("tern", 3), data.clone());
        let proof = tree.final_proof(&[]);
        assert_eq!(tree.check_final(&proof), Ok(tree.manifest.end()));
        let other = shape(leaves + 1);
        assert_rejected(StandIn::default().check_final(
            &tree.profile,
            other,
            tree.batch,
            START,
            &data,
            &proof,
        ));
    }
}
