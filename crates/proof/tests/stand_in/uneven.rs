//! A batch that declares each leaf's work.

use coppice_proof::*;

use crate::tree::*;

const WORK: [Work; 4] = [Work(1), Work(60_000), Work(2_000), Work(9_000)];

fn declaring(work: &[Work]) -> Transactions {
    Transactions::new(payments(2)).and_then(|it| it.with_leaf_work(work)).expect("a small batch")
}

fn profile() -> Profile {
    settings().profile(Depth::new(2).expect("a valid depth"))
}

#[test]
fn each_leaf_is_proved_and_checked_at_its_declared_work() {
    let tree = ProvedTree::prove_encoded(profile(), batch("tern", 0), declaring(&WORK));
    assert_eq!([0, 1, 2, 3].map(|index| tree.manifest.work(at(0, index))), WORK);
    assert_eq!(tree.manifest.work(at(2, 0)), settings().merge_work);
    assert_eq!(tree.check_final(&tree.final_proof(&[])), Ok(tree.manifest.end()));

    let task = tree.proof(at(0, 1)).task;
    let at_registered_work = solve(&Task { profile: profile(), ..task.clone() });
    assert_rejected(StandIn::default().check(&task, &at_registered_work));
    assert_rejected(tree.check_final(&tree.final_proof(&[(at(0, 1), at_registered_work)])));
}

#[test]
fn a_declaration_that_does_not_fit_the_tree_or_the_limits_is_rejected() {
    let whole = declaring(&WORK).iter().next().unwrap().to_vec();
    let damaged = [whole[..whole.len() - 1].to_vec(), [&whole[..], &[0]].concat()];
    let unfit = [&WORK[..3], &[Work(1); 5], &[], &[Work(0); 4], &[Work(u64::MAX); 4]];
    let damaged = damaged.map(|first| Transactions::new([first]).unwrap());
    for transactions in unfit.map(declaring).into_iter().chain(damaged) {
        assert_rejected(StandIn::default().describe(
            &profile(),
            profile().depth.tree(),
            START,
            &transactions,
        ));
    }
}

#[test]
fn only_the_first_transaction_can_be_a_declaration() {
    let later = Transactions::new([&b"payment"[..]].into_iter().chain(declaring(&WORK).iter()));
    let manifest = StandIn::default()
        .describe(&profile(), profile().depth.tree(), START, &later.unwrap())
        .unwrap();
    assert_eq!(manifest.work(at(0, 1)), settings().leaf_work);
}

#[test]
fn the_jobs_of_a_batch_differ_in_their_leaf_work_alone() {
    let with = |settings: StandInSettings| settings.profile(profile().depth);
    assert!(
        profile().shares_batch_with(&with(StandInSettings { leaf_work: Work(5), ..settings() }))
    );
    assert!(
        !profile().shares_batch_with(&with(StandInSettings { check_hashes: 77, ..settings() }))
    );
    assert!(!profile().shares_batch_with(&profile().for_tree(Depth::DEFAULT.tree())));
}

#[test]
fn a_stray_declaration_is_sealed_once_and_no_two_lists_make_one_batch() {
    let stray = declaring(&WORK).iter().next().unwrap().to_vec();
    let seal = |list: &[&[u8]]| Transactions::new(list).unwrap().sealed_for(profile().system);
    let (alone, second) = (seal(&[&stray]).unwrap(), seal(&[&[], &stray]).unwrap());
    assert_ne!(alone.bytes(), second.bytes());
    assert_eq!(alone.sealed_for(profile().system).unwrap().bytes(), alone.bytes());
}
