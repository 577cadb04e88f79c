//! The recursive stand-in: one check of a merge covers every job under it.

use bytes::Bytes;
use coppice_proof::*;
use proptest::prelude::*;

use crate::tree::*;

fn system() -> StandIn {
    StandIn::default().recursive()
}

/// Its leaves declare from 1 s to several minutes, so their nonces have several widths.
fn proved(leaves: u16, settings: StandInSettings) -> ProvedTree {
    let work = Vec::from_iter((0..leaves).map(|leaf| Work(1_000 + u64::from(leaf % 7) * 30_000)));
    let transactions = Transactions::new(payments(50))
        .and_then(|it| it.with_leaf_work(&work))
        .expect("a valid batch");
    let profile = settings.recursive_profile(Depth::DEFAULT);
    ProvedTree::prove_in(
        Tree::new(leaves).expect("a valid tree"),
        &profile,
        batch("kestrel", 7),
        transactions,
    )
}

fn root(tree: &ProvedTree) -> Proof {
    tree.proof(tree.manifest.tree().root())
}

/// Proves the job at `position` over children that it does not check, as a span's cheating holder
/// would. `cheat` may change each task first. The ids are those that the changed tasks give.
fn redo(tree: &ProvedTree, position: Position, cheat: &dyn Fn(&mut Task)) -> Proof {
    let mut task = tree.proof(position).task;
    let children = tree.manifest.tree().children(position);
    let children = children.map(|pair| pair.map(|child| redo(tree, child, cheat)));
    let id = |it: &Proof| system().check(&it.task, &it.bytes).unwrap_or(ProofId(Digest::ZERO));
    task.children = children.as_ref().map(|pair| pair.each_ref().map(id));
    cheat(&mut task);
    let below = Vec::from_iter(children.iter().flatten().map(|child| &child.bytes[..]));
    Proof { bytes: system().solve_over(&task, &below, NEVER).expect("the profile is valid"), task }
}

/// A span's holder names its top's children itself, so only the statement is the checker's own.
fn check_as_span(tree: &ProvedTree, made: &Proof) -> Result<ProofId, CheckError> {
    system().check(&Task { children: made.task.children, ..root(tree).task }, &made.bytes)
}

#[test]
fn the_final_proof_of_any_tree_is_its_roots_proof() {
    for leaves in (1..=20).chain([1_023, 1_024]) {
        let tree = proved(leaves, settings());
        let (shape, root) = (tree.manifest.tree(), root(&tree).bytes);
        assert_eq!(system().assemble(shape, std::slice::from_ref(&root)), Ok(root.clone()));
        assert_eq!(tree.check_final(&root), Ok(tree.manifest.end()));
        for position in shape.positions() {
            let most = StandIn::most_carried_bytes(shape.leaves_under(position).len() as u16);
            assert!(tree.proof(position).bytes.len() as u64 <= most);
            assert_eq!(
                tree.check_final(&tree.proof(position).bytes).is_ok(),
                position == shape.root()
            );
        }
    }
    assert!(StandIn::most_carried_bytes(Tree::MAX.leaves()) < 1 << 20);
}

#[test]
fn a_proof_is_padded_only_while_its_seals_are_shorter() {
    let tree = proved(16, StandInSettings { proof_bytes: 1_000, ..settings() });
    assert_eq!(tree.proof(at(1, 0)).bytes.len(), 1_000);
    assert_eq!(root(&tree).bytes.len(), root(&proved(16, settings())).bytes.len());
    assert!(tree.check_final(&root(&tree).bytes).is_ok());
}

#[test]
fn every_damaged_cut_or_lengthened_copy_is_rejected() {
    for proof_bytes in [0, 2_500] {
        let tree = proved(5, StandInSettings { proof_bytes, ..settings() });
        let Proof { task, bytes } = root(&tree);
        for place in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[place] ^= 1 << (place % 8);
            assert_rejected(system().check(&task, &damaged));
            assert_rejected(tree.check_final(&damaged));
            assert_rejected(system().check(&task, &bytes[..place]));
        }
        assert_rejected(system().check(&task, &[&bytes[..], &[0]].concat()));
    }
}

#[test]
fn a_lie_in_any_inner_job_spoils_the_top() {
    let tree = proved(7, settings());
    let top = tree.manifest.tree().root();
    assert!(check_as_span(&tree, &redo(&tree, top, &|_| ())).is_ok());
    let lies: [fn(&mut Task); 5] = [
        |task| task.statement.transactions = Digest::of(b"a lie"),
        |task| task.statement.after = State(Digest::ZERO),
        |task| task.statement.job.position = task.statement.job.position.sibling(),
        |task| task.statement.job.batch = batch("kestrel", 8),
        |task| task.children = Some([ProofId(Digest::ZERO); 2]),
    ];
    for (victim, lie) in tree.manifest.tree().positions().flat_map(|it| lies.map(|lie| (it, lie))) {
        let cheat =
            |task: &mut Task| _ = (task.statement.job.position == victim).then(|| lie(task));
        assert_rejected(check_as_span(&tree, &redo(&tree, top, &cheat)));
    }
}

#[test]
fn a_sound_tree_whose_leaves_had_less_than_their_declared_work_is_rejected() {
    let honest = proved(4, settings());
    let mut cheap = proved(4, settings());
    cheap.manifest.leaves[3].work = Work(1);
    // The cheat states the work that it did, and the state to which that leads.
    let cheat = |task: &mut Task| {
        if task.statement.job.position.is_leaf() {
            task.profile = cheap.profile.for_job(&cheap.manifest, task.statement.job.position);
        }
        if task.statement.after == honest.manifest.end() {
            let (before, digest) = (cheap.manifest.leaves[2].after, cheap.manifest.input_digest(3));
            let message = [&digest.0[..], &1_u64.to_le_bytes()].concat();
            task.statement.after = State(Digest(blake3::keyed_hash(&before.0.0, &message).into()));
        }
    };
    let made = redo(&honest, at(2, 0), &cheat);
    assert!(system().check(&made.task, &made.bytes).is_ok());
    assert_rejected(check_as_span(&honest, &made));
    assert_rejected(honest.check_final(&made.bytes));
}

#[test]
fn a_leaf_whose_nonces_are_no_hits_is_named() {
    let tree = proved(2, settings());
    let ([left, right], task) = ([0, 1].map(|it| tree.proof(at(0, it)).bytes), root(&tree).task);
    let mut idle = right.to_vec();
    idle[right.len() - 64..].fill(0);
    let merged = system().solve_over(&task, &[&left, &idle], NEVER).unwrap();
    let reason = system().check(&task, &merged).unwrap_err().to_string();
    assert!(reason.contains("job 0.1"), "{reason}");
}

#[test]
fn a_merge_that_skips_swaps_or_repeats_a_child_is_rejected() {
    let tree = proved(8, settings());
    let [left, right, part] = [at(2, 0), at(2, 1), at(1, 2)].map(|it| tree.proof(it).bytes);
    let task = root(&tree).task;
    let lists: [&[&[u8]]; 6] = [
        &[],
        &[&left],
        &[&right, &left],
        &[&left, &left],
        &[&left, &part],
        &[&left, &right, &part],
    ];
    for children in lists {
        assert_rejected(
            system().check(&task, &system().solve_over(&task, children, NEVER).unwrap()),
        );
    }
}

#[test]
fn a_proof_is_only_its_provers_and_over_its_own_children() {
    let Proof { task, bytes } = root(&proved(4, settings()));
    let swapped = task.children.map(|[left, right]| [right, left]);
    assert_rejected(system().check(&Task { prover: Address([9; 20]), ..task.clone() }, &bytes));
    assert_rejected(system().check(&Task { children: swapped, ..task.clone() }, &bytes));
    assert_rejected(system().check(&Task { children: None, ..task }, &bytes));
}

#[test]
fn neither_stand_in_takes_the_others_profile() {
    assert_rejected(system().validate(&settings().profile(Depth::DEFAULT)));
    assert_rejected(StandIn::default().validate(&settings().recursive_profile(Depth::DEFAULT)));
    assert_ne!(system().identity(), StandIn::default().identity());
}

#[test]
fn a_final_proof_shows_which_stand_in_made_it_even_if_both_have_one_length() {
    let plain = ProvedTree::small();
    let (shape, plain) = (plain.manifest.tree(), plain.final_proof(&[]));
    let padded =
        root(&proved(8, StandInSettings { proof_bytes: plain.len() as u32, ..settings() }));
    assert_eq!(padded.bytes.len(), plain.len());
    assert_eq!(StandIn::maker_of(&plain, shape), StandIn::plain_name());
    assert_eq!(StandIn::maker_of(&padded.bytes, shape), StandIn::recursive_name());
}

proptest! {
    #[test]
    fn no_header_or_position_causes_a_panic(leaves: u16, level: u8, index: u16, mut body: Vec<u8>) {
        let Proof { mut task, .. } = root(&proved(1, settings()));
        task.statement.job.position = at(level >> (level % 8), index >> (index % 16));
        body.resize(body.len() * 4, 0);
        let (leaves, length) = (leaves >> (leaves % 16), body.len() as u32);
        let proof = Bytes::from([&leaves.to_le_bytes()[..], &length.to_le_bytes(), &[0; 8], &body].concat());
        assert_rejected(system().check(&task, &proof));
    }
}
