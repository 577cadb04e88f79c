//! Batches, the stand-in's proofs, and final proofs.

use bytes::Bytes;
use coppice_proof::*;

use crate::cluster::RECORDING;

pub(crate) fn transactions(input: &[u8]) {
    let Ok(transactions) = Transactions::decode(Bytes::copy_from_slice(input)) else { return };
    assert_eq!(Transactions::new(transactions.iter()).as_ref(), Ok(&transactions));

    let depth = Depth::new(input[input.len() - 1] % 9).expect("a valid depth");
    let profile = StandInSettings::new(Work(1), Work(1)).profile(depth);
    let manifest = StandIn::default().describe(
        &profile,
        profile.depth.tree(),
        State(Digest::ZERO),
        &transactions,
    );
    let Ok(manifest) = manifest else {
        let declares_work = input[4..].starts_with(b"coppice stand-in leaf work\0");
        return assert!(declares_work, "the stand-in can prove any other batch");
    };
    let leaves = (0..depth.tree().leaves()).map(|index| &input[manifest.input_range(index)]);
    assert_eq!(leaves.collect::<Vec<_>>().concat(), input, "the leaves do not cover the batch");
}

pub(crate) fn transaction_seeds() -> Vec<Vec<u8>> {
    let batch = |count| Transactions::new(vec!["alice pays bob"; count]).expect("a batch");
    // The last byte, a `b`, chooses a depth of 8.
    let uneven = batch(2).with_leaf_work(&[Work(300); 256]).expect("a batch");
    [batch(1), batch(3), batch(20), uneven].map(|batch| batch.bytes().to_vec()).into()
}

/// The input is a task and a proof. Only a pair that was really proved may pass.
pub(crate) fn proof(input: &[u8]) {
    let Ok((task, bytes)) = postcard::take_from_bytes::<Task>(input) else { return };
    if RECORDING.stand_in().check(&task, bytes).is_ok() {
        let proof = Proof { task, bytes: Bytes::copy_from_slice(bytes) };
        assert!(RECORDING.story.proofs.contains(&proof), "a forgery passed");
    }
}

pub(crate) fn proof_seeds() -> Vec<Vec<u8>> {
    let encode = |task| postcard::to_stdvec(task).expect("a task can be encoded");
    let proofs = RECORDING.story.proofs.iter();
    proofs.map(|Proof { task, bytes }| [encode(task), bytes.to_vec()].concat()).collect()
}

/// The input is all that a checker is given. Only what was really proved may pass.
type Final = (Profile, BatchId, State, Bytes, Bytes);

pub(crate) fn final_proof(input: &[u8]) {
    let Ok(given) = postcard::from_bytes::<Final>(input) else { return };
    let (profile, batch, start, data, proof) = &given;
    let Ok(transactions) = Transactions::decode(data.clone()) else { return };
    if RECORDING
        .stand_in()
        .check_final(profile, profile.depth.tree(), *batch, *start, &transactions, proof)
        .is_ok()
    {
        assert_eq!(given, real_final(), "a forgery passed");
    }
}

pub(crate) fn final_proof_seeds() -> Vec<Vec<u8>> {
    vec![postcard::to_stdvec(&real_final()).expect("it can be encoded")]
}

fn real_final() -> Final {
    let story = &RECORDING.story;
    let Task { profile, statement, .. } = story.proofs.last().expect("the root").task.clone();
    (profile, statement.job.batch, statement.before, story.data.clone(), story.final_proof.clone())
}
