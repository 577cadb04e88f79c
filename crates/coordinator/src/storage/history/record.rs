//! The things that history holds, and the topics under which each is found.

use bytes::Bytes;
use coppice_market::{
    BatchView, Blob, LeaseId, LeaseOutcome, LeaseRecord, Pot, ProvedBatch, Reason, RollupEvent,
};
use coppice_proof::{BatchId, Epoch, Label, Tree};
use serde::{Deserialize, Serialize};

use super::keys::Topic;
use super::stored::{
    AbandonReceiptV1, BatchRecordV1, BatchViewV1, EntryV1, EvidenceV1, LeaseRecordV1,
    ObjectionSummaryV1, OrderRecordV1, ProvedBatchV1, ProvedInSpansV1, RollupEventV1, SlashV1,
    SpanLeaseV1, Stored, own_proofs,
};
use crate::storage::artifact::Artifact;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    Entry(EntryV1),
    Order(OrderRecordV1),
    Rollup(Box<RollupEventV1>),
    Proved(Box<ProvedBatchV1>),
    Lease(LeaseRecordV1),
    /// A forgery says under which lease its verdicts are filed.
    Slash {
        slash: Box<SlashV1>,
        verdicts: Option<LeaseId>,
    },
    Unfinished(Box<BatchViewV1>),
    /// The verdicts on all the forgeries in one command, filed under the first one's lease.
    Verdicts(LeaseId, Bytes),
    EndOfEpoch(Box<EndOfEpoch>),
    /// The event of a batch whose tree is not the full one of its depth.
    RollupWithTree(Box<RollupEventV1>, Tree),
    /// The event of a batch to which provers object.
    RollupWithObjection(Box<RollupEventV1>, Tree, ObjectionSummaryV1),
    /// A lease beyond its job's paid attempts. Those before it may have left no record.
    LaterLease(LeaseRecordV1),
    /// A final batch's accepted proofs, with the name of the final proof that they make.
    ProvedAndNamed(Box<ProvedBatchV1>, Blob),
    /// A lease that expired, and was never given back.
    StalledLease(LeaseRecordV1),
    /// The only entry of a slash that found nothing but unbonding money.
    UnbondingSlash(EntryV1),
    /// A lease of several jobs, however it ended.
    SpanLease(Box<SpanLeaseV1>),
    /// A final batch's accepted proofs, if it has fewer of them than jobs.
    ProvedInSpans(Box<ProvedInSpansV1>),
    /// A lease, of one job or several, that was given back and then delivered after all.
    RecantedLease(Box<SpanLeaseV1>),
    /// Any event of a batch that has a label.
    RollupWithLabel(Box<RollupEventV1>, Tree, Option<ObjectionSummaryV1>, Box<Label>),
    /// An abandoned batch that has a label.
    UnfinishedWithLabel(Box<BatchViewV1>, Box<Label>),
}

/// What one abandon did, so that answering it again reads none of its other batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EndOfEpoch {
    pub(super) epoch: Epoch,
    /// The first batch that was abandoned, as it stood then. Its leaves and its label are not kept.
    pub(super) first: BatchRecordV1,
    pub(super) receipt: AbandonReceiptV1,
}

impl Record {
    pub(super) fn of_lease(record: LeaseRecord) -> Record {
        match record.lease.attempt < LeaseRecord::PAID_ATTEMPTS {
            _ if record.height > 0 => Record::SpanLease(Box::new(Stored::store(record))),
            true => Record::Lease(Stored::store(record)),
            false => Record::LaterLease(Stored::store(record)),
        }
    }

    /// The lease that it records, and whether that was given back.
    pub(super) fn lease(&self) -> Option<(LeaseRecord, bool)> {
        let (lease, has_stalled): (LeaseRecord, _) = match self {
            Record::Lease(it) | Record::LaterLease(it) => ((*it).load(), false),
            Record::StalledLease(it) => ((*it).load(), true),
            Record::SpanLease(it) => ((**it).load(), it.has_stalled),
            Record::RecantedLease(it) => return Some(((**it).load(), true)),
            _ => return None,
        };
        let is_unproved =
            matches!(lease.outcome, LeaseOutcome::GivenBack | LeaseOutcome::Expired { .. });
        Some((lease, is_unproved && !has_stalled))
    }

    pub(super) fn of_proved(proved: &ProvedBatch) -> Record {
        if own_proofs(proved).count() < proved.proofs.len() {
            return Record::ProvedInSpans(Box::new(Stored::store(proved.clone())));
        }
        let stored = Box::new(Stored::store(proved.clone()));
        match proved.final_proof {
            Some(final_proof) => Record::ProvedAndNamed(stored, final_proof),
            None => Record::Proved(stored),
        }
    }

    pub(super) fn of_rollup_event(event: RollupEvent) -> Record {
        let (objection, label) = (event.objection.clone(), event.batch.label);
        let (admission, stored) = (event.batch.admission, Box::new(Stored::store(event)));
        if let Some(label) = label {
            let objection = Stored::store(objection);
            return Record::RollupWithLabel(stored, admission.tree, objection, Box::new(label));
        }
        if let Some(objection) = objection {
            return Record::RollupWithObjection(stored, admission.tree, Stored::store(objection));
        }
        match admission.tree == admission.depth.tree() {
            true => Record::Rollup(stored),
            false => Record::RollupWithTree(stored, admission.tree),
        }
    }

    pub(super) fn into_rollup_event(self) -> Option<RollupEvent> {
        match self {
            Record::Rollup(event) => Some((*event).load()),
            Record::RollupWithLabel(event, tree, objection, label) => {
                let mut event = Record::RollupWithTree(event, tree).into_rollup_event()?;
                (event.objection, event.batch.label) = (objection.load(), Some(*label));
                Some(event)
            }
            Record::RollupWithObjection(event, tree, objection) => {
                let event = Record::RollupWithTree(event, tree).into_rollup_event()?;
                Some(RollupEvent { objection: Some(objection.load()), ..event })
            }
            Record::RollupWithTree(event, tree) => {
                let mut event: RollupEvent = (*event).load();
                event.batch.admission.tree = tree;
                Some(event)
            }
            _ => None,
        }
    }

    pub(super) fn of_unfinished(view: &BatchView) -> Record {
        let stored = Box::new(Stored::store(view.clone()));
        match view.record.label {
            Some(label) => Record::UnfinishedWithLabel(stored, Box::new(label)),
            None => Record::Unfinished(stored),
        }
    }

    pub(super) fn into_unfinished(self) -> Option<BatchView> {
        let (mut view, label): (BatchView, _) = match self {
            Record::Unfinished(view) => ((*view).load(), None),
            Record::UnfinishedWithLabel(view, label) => ((*view).load(), Some(*label)),
            _ => return None,
        };
        view.record.label = label;
        Some(view)
    }

    pub(super) fn proved(&self) -> Option<ProvedBatch> {
        let (proved, final_proof) = match self {
            Record::Proved(proved) => (proved, None),
            Record::ProvedAndNamed(proved, final_proof) => (proved, Some(*final_proof)),
            Record::ProvedInSpans(proved) => return Some(ProvedInSpansV1::clone(proved).load()),
            _ => return None,
        };
        Some(ProvedBatch { final_proof, ..ProvedBatchV1::clone(proved).load() })
    }

    /// The topics under which it is found, with its position in each.
    pub(super) fn topics(&self) -> impl Iterator<Item = (Topic, u64)> + use<> {
        let alone = |topic| [Some((topic, 0)), None, None, None];
        let of_lease = |lease: LeaseId| {
            let in_series = (Topic::LaterLeases(lease.job), lease.attempt.into());
            let is_later = lease.attempt >= LeaseRecord::PAID_ATTEMPTS;
            [Some((Topic::Lease(lease), 0)), is_later.then_some(in_series), None, None]
        };
        let topics = match self {
            Record::Entry(entry) | Record::UnbondingSlash(entry) => {
                let [from, to] =
                    [entry.from, entry.to].map(|pot| pot.account().map(Topic::Account));
                // Each slash is listed once, by its first entry.
                let [slashes, own_slashes] = match (self, entry.from, entry.reason) {
                    (_, Pot::Stake(prover), Reason::Slash(_))
                    | (Record::UnbondingSlash(_), Pot::Unbonding(prover), _) => {
                        [None, Some(prover)].map(|whose| Some(Topic::Slashes(whose)))
                    }
                    _ => [None; 2],
                };
                // A slash is burnt, so it goes to no account.
                [Some(Topic::Ledger), from, to.or(slashes), own_slashes]
                    .map(|topic| Some((topic?, entry.serial)))
            }
            Record::Rollup(event)
            | Record::RollupWithTree(event, _)
            | Record::RollupWithObjection(event, ..)
            | Record::RollupWithLabel(event, ..) => {
                let BatchId { rollup, sequence, epoch } = event.batch.admission.batch;
                let abandonment = event.batch.abandonment;
                [
                    Some((Topic::Rollup(rollup), event.cursor)),
                    event.batch.finality.map(|_| (Topic::Finality(rollup, sequence), 0)),
                    abandonment.map(|_| (Topic::Abandoned(rollup, sequence), epoch.0.into())),
                    None,
                ]
            }
            Record::Order(order) => alone(Topic::Order(order.account, order.nonce)),
            Record::Proved(proved) | Record::ProvedAndNamed(proved, _) => {
                alone(Topic::Proofs(proved.batch))
            }
            Record::ProvedInSpans(proved) => alone(Topic::Proofs(proved.batch)),
            Record::Unfinished(view) | Record::UnfinishedWithLabel(view, _) => {
                alone(Topic::Unfinished(view.record.admission.batch))
            }
            Record::Lease(record) => alone(Topic::Lease(record.lease)),
            Record::LaterLease(record) | Record::StalledLease(record) => of_lease(record.lease),
            Record::SpanLease(span) | Record::RecantedLease(span) => of_lease(span.record.lease),
            Record::Slash { slash, .. } => alone(Topic::Slash(slash.lease)),
            Record::Verdicts(lease, _) => alone(Topic::Verdicts(*lease)),
            Record::EndOfEpoch(end) => alone(Topic::EndOfEpoch(end.receipt.next.rollup, end.epoch)),
        };
        topics.into_iter().flatten()
    }

    /// What must now be kept for good, with the blobs from which it is made.
    pub(super) fn artifact(&self) -> Option<(Artifact, Vec<Blob>)> {
        match self {
            Record::Slash { slash, .. } => match slash.evidence {
                EvidenceV1::Forgery { proof, .. } | EvidenceV1::SpanForgery { proof, .. } => {
                    Some((Artifact::Forgery(proof), vec![proof]))
                }
                EvidenceV1::Expiry { .. } => None,
            },
            _ => self.proved().map(|it| (Artifact::FinalProof(it.batch), blobs_of(&it))),
        }
    }
}

/// A final batch's accepted proofs, its data and, last, its final proof.
pub(in crate::storage) fn blobs_of(proved: &ProvedBatch) -> Vec<Blob> {
    let proofs = own_proofs(proved).map(|(_, proof)| proof.blob);
    proofs.chain([proved.data]).chain(proved.final_proof).collect()
}
