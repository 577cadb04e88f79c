//! The programs and the witness of a story that has uploads.

use bytes::Bytes;
use coppice_market::{Blob, RollupView, Upload, UploadTarget};
use coppice_proof::{BatchQuery, GuestProgram, Plan, Sequence, Transactions};

use crate::stage::Stage;

/// That of every batch.
pub(super) const WITNESS: Bytes = Bytes::from_static(b"a witness");

pub(super) fn programs() -> [GuestProgram; 2] {
    ["one program", "another"].map(|it| GuestProgram::new(it.into()))
}

pub(super) fn with_witness(batch: &Transactions) -> Transactions {
    batch.with_plan(Plan::even(batch.count(), [Some(Blob::of(&WITNESS))])).unwrap()
}

/// Each upload that the `rollup` names, and whether it is stored.
pub(super) async fn named_by(rollup: &RollupView, stage: &Stage) -> Vec<(Upload, bool)> {
    let name = rollup.registration.name;
    let mut named = Vec::from_iter(rollup.versions.iter().filter_map(|it| {
        Some((
            Upload { target: UploadTarget::Program(name), blob: it.program? },
            !it.awaits_program,
        ))
    }));
    for number in rollup.next_final.0..rollup.next_sequence.0 {
        let batch =
            stage.nodes[0].reads.batch(BatchQuery::latest(name, Sequence(number))).await.unwrap();
        let target = UploadTarget::Witness(batch.record.admission.batch);
        named
            .push((Upload { target, blob: Blob::of(&WITNESS) }, batch.awaiting_witness.is_empty()));
    }
    named
}
