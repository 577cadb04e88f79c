//! History's own forms of the market's records.
//!
//! The replicated state names every page by its digest, so a page is never rewritten, and a released
//! type here never changes. When one of the market's types gains a field, its conversion stops
//! compiling. Then give old records a value for the field in an `else` block. If new records must keep
//! the field, add a second stored type, and append a variant for it to [`Record`](super::record::Record).
//!
//! Ids, amounts and enums are shared with the market. `cargo xtask layout` lets those enums only grow.

use std::collections::BTreeMap;
use std::iter::once;

use bytes::Bytes;
use coppice_market::{
    AbandonReceipt, Abandonment, AcceptedProof, Admission, Amount, BatchChange, BatchRecord,
    BatchView, Blob, Entry, Evidence, Failing, FailureCause, FailureReason, Finality, LeaseId,
    LeaseOutcome, LeaseRecord, LeaseTime, LevelProgress, ObjectionSummary, OrderRecord, Pot,
    ProvedBatch, Reason, Rewind, RollupEvent, Slash, Term, Timestamp,
};
use coppice_proof::{
    Address, BatchId, Depth, Digest, Epoch, MachineName, Position, Profile, ProofId, Sequence,
    State, Task, Tree,
};
use serde::{Deserialize, Serialize};

/// The stored form of the market's type `Live`.
pub(super) trait Stored<Live> {
    fn store(live: Live) -> Self;
    fn load(self) -> Live;
}

impl<T> Stored<T> for T {
    fn store(live: T) -> T {
        live
    }

    fn load(self) -> T {
        self
    }
}

/// Converts field by field, also inside an `Option` or a `Vec`. `else` has the fields that are not stored.
macro_rules! conversions {
    ($($stored:ident for $live:ident { $($field:ident),* }
        $(else { $($later:ident: $value:expr),* })?;)*) => {$(
        impl Stored<$live> for $stored {
            fn store($live { $($field,)* $($($later: _,)*)? }: $live) -> Self {
                Self { $($field: Stored::store($field)),* }
            }

            fn load(self) -> $live {
                $live { $($field: self.$field.load(),)* $($($later: $value,)*)? }
            }
        }

        impl Stored<Option<$live>> for Option<$stored> {
            fn store(live: Option<$live>) -> Self {
                live.map(Stored::store)
            }

            fn load(self) -> Option<$live> {
                self.map(Stored::load)
            }
        }

        impl Stored<Vec<$live>> for Vec<$stored> {
            fn store(live: Vec<$live>) -> Self {
                live.into_iter().map(Stored::store).collect()
            }

            fn load(self) -> Vec<$live> {
                self.into_iter().map(Stored::load).collect()
            }
        }
    )*};
}

conversions! {
    EntryV1 for Entry { serial, time, corrected_time, from, to, amount, reason };
    OrderRecordV1 for OrderRecord { account, nonce, id, digest };
    RollupEventV1 for RollupEvent { cursor, time, change, batch } else { objection: None };
    ObjectionSummaryV1 for ObjectionSummary { position, provers, cause, reason };
    ProvedBatchV1 for ProvedBatch { batch, profile, data, proofs } else { final_proof: None };
    LeaseRecordV1 for LeaseRecord {
        lease, prover, machine, offered_at, term, ended_at, outcome, proof
    } else { height: 0, children: None };
    SlashV1 for Slash { lease, prover, amount, time, corrected_time, evidence };
    AbandonReceiptV1 for AbandonReceipt { next, count, refund, reserved };
    BatchRecordV1 for BatchRecord {
        admission, data, transaction_count, sealed_at, late, finality, abandonment, failing
    } else { label: None };
    AcceptedProofV1 for AcceptedProof { prover, id, blob };
    LevelProgressV1 for LevelProgress { jobs, leased, proved };
    FinalityV1 for Finality { at, refund, root };
    AbandonmentV1 for Abandonment { at, next_epoch, refund, reserved };
    FailingV1 for Failing { position, cause };
    RewindV1 for Rewind { after, state };
}

/// It loads with the full tree of its depth. A record of any other tree has that tree beside it.
impl Stored<Admission> for AdmissionV1 {
    fn store(live: Admission) -> Self {
        let Admission {
            batch,
            admitted_at,
            deadline,
            fee,
            handling_fee,
            start,
            end,
            rewind,
            depth,
            tree: _,
        } = live;
        let rewind = Stored::store(rewind);
        Self { batch, admitted_at, deadline, fee, handling_fee, start, end, rewind, depth }
    }

    fn load(self) -> Admission {
        let Self { batch, admitted_at, deadline, fee, handling_fee, start, end, rewind, depth } =
            self;
        let (rewind, tree) = (rewind.load(), depth.tree());
        Admission {
            batch,
            admitted_at,
            deadline,
            fee,
            handling_fee,
            start,
            end,
            rewind,
            depth,
            tree,
        }
    }
}

impl Stored<LeaseRecord> for SpanLeaseV1 {
    fn store(live: LeaseRecord) -> Self {
        let LeaseRecord { height, children, .. } = live;
        Self { record: Stored::store(live), height, children, has_stalled: false }
    }

    fn load(self) -> LeaseRecord {
        LeaseRecord { height: self.height, children: self.children, ..self.record.load() }
    }
}

impl Stored<ProvedBatch> for ProvedInSpansV1 {
    fn store(live: ProvedBatch) -> Self {
        let proofs = own_proofs(&live).map(|(job, proof)| (job, Stored::store(proof))).collect();
        let (tree, ProvedBatch { batch, profile, data, proofs: _, final_proof }) =
            (live.tree(), live);
        Self { batch, profile, data, tree, proofs, final_proof }
    }

    fn load(self) -> ProvedBatch {
        let Self { batch, profile, data, tree, proofs, final_proof } = self;
        let own = BTreeMap::from_iter(proofs);
        let covering = |job| once(job).chain(tree.ancestors(job)).find_map(|it| own.get(&it));
        let proof = |job| (*covering(job).expect("the root has a proof of its own")).load();
        ProvedBatch {
            batch,
            profile,
            data,
            proofs: tree.positions().map(proof).collect(),
            final_proof,
        }
    }
}

/// The jobs that no span's proof covers from above, each with its proof.
pub(super) fn own_proofs(proved: &ProvedBatch) -> impl Iterator<Item = (Position, AcceptedProof)> {
    let tree = proved.tree();
    let above = move |job| Some(proved.proofs[tree.slot(tree.parent(job)?)?]);
    let all = tree.positions().zip(proved.proofs.iter().copied());
    all.filter(move |&(job, proof)| above(job) != Some(proof))
}

impl Stored<BatchView> for BatchViewV1 {
    fn store(
        BatchView { record, levels, estimate, awaiting_witness: _, objection: _ }: BatchView,
    ) -> Self {
        Self { record: Stored::store(record), levels: Stored::store(levels), estimate }
    }

    fn load(self) -> BatchView {
        let mut record: BatchRecord = self.record.load();
        let tree = self.levels.first().and_then(|leaves| Tree::new(leaves.jobs));
        record.admission.tree = tree.unwrap_or(record.admission.tree);
        BatchView {
            record,
            levels: self.levels.load(),
            estimate: self.estimate,
            awaiting_witness: Vec::new(),
            objection: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct EntryV1 {
    pub(super) serial: u64,
    pub(super) time: Timestamp,
    pub(super) corrected_time: Option<Timestamp>,
    pub(super) from: Pot,
    pub(super) to: Pot,
    pub(super) amount: Amount,
    pub(super) reason: Reason,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OrderRecordV1 {
    pub(super) account: Address,
    pub(super) nonce: u64,
    pub(super) id: Option<u64>,
    pub(super) digest: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RollupEventV1 {
    pub(super) cursor: u64,
    pub(super) time: Timestamp,
    pub(super) change: BatchChange,
    pub(super) batch: BatchRecordV1,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ProvedBatchV1 {
    pub(super) batch: BatchId,
    pub(super) profile: Profile,
    pub(super) data: Blob,
    pub(super) proofs: Vec<AcceptedProofV1>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LeaseRecordV1 {
    pub(super) lease: LeaseId,
    pub(super) prover: Address,
    pub(super) machine: Option<MachineName>,
    pub(super) offered_at: LeaseTime,
    pub(super) term: Option<Term>,
    pub(super) ended_at: LeaseTime,
    pub(super) outcome: LeaseOutcome,
    pub(super) proof: Option<Blob>,
}

/// A lease of several jobs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SpanLeaseV1 {
    pub(super) record: LeaseRecordV1,
    pub(super) height: u8,
    pub(super) children: Option<[ProofId; 2]>,
    /// Whether it expired, and was never given back.
    pub(super) has_stalled: bool,
}

/// A final batch in which some proofs cover several jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ProvedInSpansV1 {
    pub(super) batch: BatchId,
    pub(super) profile: Profile,
    pub(super) data: Blob,
    pub(super) tree: Tree,
    /// Each proof once, at the highest job that it proves, in the order of [`Tree::positions`].
    pub(super) proofs: Vec<(Position, AcceptedProofV1)>,
    pub(super) final_proof: Option<Blob>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SlashV1 {
    pub(super) lease: LeaseId,
    pub(super) prover: Address,
    pub(super) amount: Amount,
    pub(super) time: Timestamp,
    pub(super) corrected_time: Option<Timestamp>,
    pub(super) evidence: EvidenceV1,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum EvidenceV1 {
    Expiry { claim: Bytes, term: Term, settled_at: LeaseTime },
    Forgery { delivery: Bytes, task: Box<Task>, proof: Blob },
    SpanForgery { delivery: Bytes, task: Box<Task>, inner: Vec<Task>, proof: Blob },
}

impl Stored<Evidence> for EvidenceV1 {
    fn store(live: Evidence) -> Self {
        match live {
            Evidence::Expiry { claim, term, settled_at } => {
                Self::Expiry { claim, term, settled_at }
            }
            Evidence::Forgery { delivery, task, inner, proof } if inner.is_empty() => {
                Self::Forgery { delivery, task, proof }
            }
            Evidence::Forgery { delivery, task, inner, proof } => {
                Self::SpanForgery { delivery, task, inner, proof }
            }
        }
    }

    fn load(self) -> Evidence {
        match self {
            Self::Expiry { claim, term, settled_at } => {
                Evidence::Expiry { claim, term, settled_at }
            }
            Self::Forgery { delivery, task, proof } => {
                Evidence::Forgery { delivery, task, inner: Vec::new(), proof }
            }
            Self::SpanForgery { delivery, task, inner, proof } => {
                Evidence::Forgery { delivery, task, inner, proof }
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BatchViewV1 {
    pub(super) record: BatchRecordV1,
    pub(super) levels: Vec<LevelProgressV1>,
    pub(super) estimate: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AbandonReceiptV1 {
    pub(super) next: BatchId,
    pub(super) count: u32,
    pub(super) refund: Amount,
    pub(super) reserved: Amount,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BatchRecordV1 {
    pub(super) admission: AdmissionV1,
    pub(super) data: Blob,
    pub(super) transaction_count: u32,
    pub(super) sealed_at: Timestamp,
    pub(super) late: bool,
    pub(super) finality: Option<FinalityV1>,
    pub(super) abandonment: Option<AbandonmentV1>,
    pub(super) failing: Option<FailingV1>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AcceptedProofV1 {
    pub(super) prover: Address,
    pub(super) id: ProofId,
    pub(super) blob: Blob,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LevelProgressV1 {
    pub(super) jobs: u16,
    pub(super) leased: u16,
    pub(super) proved: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AdmissionV1 {
    pub(super) batch: BatchId,
    pub(super) admitted_at: Timestamp,
    pub(super) deadline: Timestamp,
    pub(super) fee: Amount,
    pub(super) handling_fee: Amount,
    pub(super) start: State,
    pub(super) end: State,
    pub(super) rewind: Option<RewindV1>,
    pub(super) depth: Depth,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct FinalityV1 {
    pub(super) at: Timestamp,
    pub(super) refund: Amount,
    pub(super) root: ProofId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AbandonmentV1 {
    pub(super) at: Timestamp,
    pub(super) next_epoch: Epoch,
    pub(super) refund: Amount,
    pub(super) reserved: Amount,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct FailingV1 {
    pub(super) position: Position,
    pub(super) cause: FailureCause,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RewindV1 {
    pub(super) after: Option<Sequence>,
    pub(super) state: State,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ObjectionSummaryV1 {
    pub(super) position: Position,
    pub(super) provers: u32,
    pub(super) cause: FailureCause,
    pub(super) reason: FailureReason,
}
