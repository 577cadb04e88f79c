//! A gateway passes on a rewind to a state in which no batch ended. The market cannot tell, so the
//! batch must get no verdict.

use coppice_market::{Rewind, Submission};
use coppice_proof::{Address, BatchId, Digest, Sequence, State};
use coppice_protocol::codec;

use crate::stage::{Stage, batch_of, first_batch, key, proof_for};
use crate::vetting::has_won;

#[tokio::test(start_paused = true)]
async fn every_coordinator_compares_the_state_of_a_rewind_with_its_own_history() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
    let node = &stage.nodes[1];
    let end = node.reads.batch(first_batch()).await.unwrap().record.admission.end;

    let (batch, data) = (BatchId { sequence: Sequence(1), ..first_batch() }, batch_of(100, 7));
    for (state, is_vouched) in [(State(Digest::of(b"made up")), false), (end, true)] {
        let rewind = Some(Rewind { after: Some(Sequence(0)), state });
        let submission = Submission { rewind, ..stage.submission(batch, &data) };
        let cases = vec![(stage.sign(&stage.operator, submission), Some(&data))];
        // The version and the topic, and then the parcel.
        let parcel = ([1_u8, 1], 0_u64, cases, Vec::<Address>::new(), 0_usize);
        let message = codec::encode_after(node.genesis().id().0.as_bytes(), &parcel);
        let report = node.answer_peer(key(0).address(), message).await.unwrap();
        // One opinion, of the first kind: a finding.
        assert_eq!(report.starts_with(&[1, 0]), is_vouched);
    }
}
