//! The cases that go round together, and the parcel that names them.

use std::sync::Arc;

use bytes::Bytes;
use coppice_proof::{Address, MachineName};
use coppice_protocol::SignedRequest;
use coppice_worker::{Source, Staged};
use serde::{Deserialize, Serialize};

use super::{Case, has_majority_copies};
use crate::storage::{Body, WorkerHandle, Workers, is_long};

/// A group on its way to another coordinator, which borrows each case's `Data` from the message.
#[derive(Serialize, Deserialize)]
pub(super) struct Parcel<Data> {
    /// How much of the log the gateway had applied when it found these requests worth vetting.
    pub(super) applied: u64,
    pub(super) cases: Vec<(SignedRequest, Carriage<Data>)>,
    pub(super) duties: Duties,
}

/// How a case's bytes travel. A worker without a name is the built-in worker.
#[derive(Serialize, Deserialize)]
pub(super) enum Carriage<Data> {
    /// They have most likely been sent before. If not, they are pulled from this worker of the gateway.
    PullFrom(Option<MachineName>),
    /// They are short.
    Enclosed(Data),
    /// They are being pushed to this worker of the receiver.
    PushedTo(Option<MachineName>),
}

impl<Data> Carriage<Data> {
    /// That of bytes which are to be pulled from the worker `at`, one of this coordinator's `workers`.
    pub(super) fn pulled_from(at: &WorkerHandle, workers: &Workers) -> Self {
        Carriage::PullFrom(workers.source(at).and_then(|it| it.worker))
    }
}

/// Who checks a group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Duties {
    /// Who is asked to check without delay.
    pub(super) on_duty: Vec<Address>,
    /// How many members take turns at such groups. It is zero if every member is sent this group.
    pub(super) in_turn: usize,
}

impl Duties {
    /// The part of all such groups that is sent to one member. Whatever a gateway says, that is at
    /// least half.
    pub(super) fn share(&self) -> f64 {
        match self.in_turn {
            0 => 1.0,
            members => (self.on_duty.len() as f64 / members as f64).clamp(0.5, 1.0),
        }
    }
}

/// Either all of its cases are placed, or none is.
#[derive(Default)]
pub(super) struct Group {
    pub(super) cases: Vec<Arc<Case>>,
    pub(super) duties: Duties,
    /// For each case, whether its bytes had gone round before this group was formed.
    pub(super) has_spread: Vec<bool>,
    /// The built-in worker pushes the long blobs that are in this process, and serves their pulls.
    _staged: Vec<Staged>,
}

impl Group {
    pub(super) fn new(cases: Vec<(Arc<Case>, bool)>, duties: Duties, workers: &Workers) -> Group {
        let (cases, has_spread): (Vec<_>, _) = cases.into_iter().unzip();
        let stage = |case: &Arc<Case>| match &case.body {
            Body::Here(it) if is_long(it.blob()) => Some(workers.built_in.stage(it.clone())),
            _ => None,
        };
        Group { _staged: cases.iter().filter_map(stage).collect(), cases, duties, has_spread }
    }

    pub(super) fn is_placed(&self) -> bool {
        self.cases.first().is_some_and(|case| has_majority_copies(&case.request))
    }

    pub(super) fn bytes(&self) -> u64 {
        self.cases.iter().map(|case| case.body.blob().size).sum()
    }

    /// The parcel for a coordinator to whose workers the cases are pushed, as far as `pushes` say.
    pub(super) fn parcel(
        &self,
        applied: u64,
        pushes: &[Option<Source>],
        workers: &Workers,
    ) -> Parcel<&Bytes> {
        let cases = self.cases.iter().enumerate().map(|(place, case)| {
            let carriage = match (&case.body, pushes.get(place)) {
                (Body::Here(it), _) if !is_long(it.blob()) => Carriage::Enclosed(it.bytes()),
                (_, Some(Some(target))) => Carriage::PushedTo(target.worker),
                _ => Carriage::pulled_from(&case.worker(workers), workers),
            };
            (case.sealed.clone(), carriage)
        });
        Parcel { applied, cases: cases.collect(), duties: self.duties.clone() }
    }
}

impl Case {
    /// The worker of this gateway that has the bytes.
    pub(super) fn worker(&self, workers: &Workers) -> WorkerHandle {
        match &self.body {
            Body::Here(_) => workers.built_in_handle(),
            Body::At(at, _) => at.clone(),
        }
    }
}
