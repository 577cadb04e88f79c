//! A batch names its leaves' witnesses, and no other bytes prove them.

use coppice_proof::*;

const WITNESS: &[u8] = b"the accounts";

fn describe(transactions: &Transactions) -> Result<(Profile, Manifest), CheckError> {
    let profile = StandInSettings::new(Work(1), Work(1)).profile(Depth::new(1).expect("a depth"));
    let manifest = StandIn::default().describe(&profile, State(Digest::ZERO), transactions)?;
    Ok((profile, manifest))
}

fn plain() -> Transactions {
    Transactions::new(["a", "b", "c"]).expect("a batch")
}

#[test]
fn a_leaf_is_proved_only_with_its_own_witness() {
    let batch = plain().with_witnesses(&[None, Some(Blob::of(WITNESS))]).unwrap();
    let (profile, manifest) = describe(&batch).unwrap();
    let proves = |index: u16, witness: &[u8]| {
        let statement = manifest.leaf_statement("kestrel/0".parse().unwrap(), index);
        let task =
            Task { profile: profile.clone(), statement, children: None, prover: Address::ZERO };
        let input = &batch.bytes()[manifest.input_range(index)];
        StandIn::default().prove_leaf(&task, input, witness, None, &|| false).is_ok()
    };
    assert!(proves(0, b"") && proves(1, WITNESS));
    assert!(!proves(0, WITNESS) && !proves(1, b"") && !proves(1, b"the Accounts"));
}

#[test]
fn work_and_witnesses_are_declared_in_either_order() {
    let (work, witnesses) = ([Work(5), Work(7)], [Some(Blob::of(WITNESS)), None]);
    for batch in [
        plain().with_leaf_work(&work).unwrap().with_witnesses(&witnesses),
        plain().with_witnesses(&witnesses).unwrap().with_leaf_work(&work),
    ] {
        let leaves = describe(&batch.unwrap()).unwrap().1.leaves;
        assert!(leaves.iter().map(|it| (it.work, it.witness)).eq(work.into_iter().zip(witnesses)));
    }
}

#[test]
fn a_witness_has_from_one_byte_to_64_mib() {
    let is_accepted = |size| {
        let witnesses = [Some(Blob { size, ..Blob::of(WITNESS) }), None];
        describe(&plain().with_witnesses(&witnesses).unwrap()).is_ok()
    };
    assert_eq!([0, 1, 64 << 20, (64 << 20) + 1].map(is_accepted), [false, true, true, false]);
}
