//! A push's notice, as it crosses a link.

use coppice_market::{Amount, Assignment, LeaseId, LeaseTime, Span};
use coppice_proof::{Digest, MachineName, Task, Work};
use serde::{Deserialize, Serialize};

/// An `Option<Assignment>`, in the bytes that the workers of release 0.4 read.
#[derive(Serialize, Deserialize)]
pub(super) enum LinkedNotice {
    None,
    OfOneJob(Box<OfOneJob>),
    OfSpan(Box<Assignment>),
}

macro_rules! of_one_job {
    ($($field:ident: $kind:ty),*) => {
        #[derive(Serialize, Deserialize)]
        pub(super) struct OfOneJob { $($field: $kind),* }

        impl From<Option<Box<Assignment>>> for LinkedNotice {
            fn from(notice: Option<Box<Assignment>>) -> Self {
                match notice.map(|it| *it) {
                    None => Self::None,
                    Some(Assignment { $($field,)* span: None }) => {
                        Self::OfOneJob(Box::new(OfOneJob { $($field),* }))
                    }
                    Some(notice) => Self::OfSpan(Box::new(notice)),
                }
            }
        }

        impl From<LinkedNotice> for Option<Box<Assignment>> {
            fn from(notice: LinkedNotice) -> Self {
                match notice {
                    LinkedNotice::None => None,
                    LinkedNotice::OfOneJob(it) => {
                        Some(Box::new(Assignment { $($field: it.$field,)* span: None }))
                    }
                    LinkedNotice::OfSpan(notice) => Some(notice),
                }
            }
        }
    };
}

of_one_job! {
    lease: LeaseId,
    task: Task,
    work: Work,
    reward: Amount,
    bond: Amount,
    offered_at: LeaseTime,
    time_allowed: Span,
    expires_at: Option<LeaseTime>,
    machine: Option<MachineName>,
    input_bytes: Option<u64>,
    input_digest: Option<Digest>
}
