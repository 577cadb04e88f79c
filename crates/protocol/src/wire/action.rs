//! How a signed action travels.
//!
//! A coordinator ignores a field that it does not know, and refuses an action that it does not know.
//! So a new condition on a request is a new action, and never a new field: a submission that expects
//! a start travels as `submit_with_start`. Any other submission has the bytes that it always had.

use coppice_market::Submission;
use coppice_proof::State;

use super::macros::{convert, required};
use super::{Malformed, Wire, field, present};
use crate::proto::action::Kind;
use crate::{Action, proto};

impl Wire<proto::Action> for Action {
    fn to_wire(self) -> proto::Action {
        let kind = match self {
            Action::Order(order) => Kind::Order(order.to_wire()),
            Action::Announce(announcement) => Kind::Announce(announcement.to_wire()),
            Action::Claim(claim) => Kind::Claim(claim.to_wire()),
            Action::Submit(submission) => submission_to_wire(submission),
            Action::Deliver(delivery) => Kind::Deliver(delivery.to_wire()),
            Action::Upload(upload) => Kind::Upload(upload.to_wire()),
            Action::Hello(hello) => Kind::Hello(hello.to_wire()),
            Action::Consent(consent) => Kind::Consent(consent.to_wire()),
            Action::Abandon(abandon) => Kind::Abandon(abandon.to_wire()),
            Action::GiveBack(report) => Kind::GiveBack(report.to_wire()),
        };
        proto::Action { kind: Some(kind) }
    }

    fn from_wire(wire: proto::Action) -> Result<Action, Malformed> {
        match present(wire.kind)? {
            Kind::Order(order) => field("order", order).map(Action::Order),
            Kind::Announce(announcement) => field("announce", announcement).map(Action::Announce),
            Kind::Claim(claim) => field("claim", claim).map(Action::Claim),
            Kind::Submit(submission) => {
                submission_from_wire(submission, None).map_err(|error| error.within("submit"))
            }
            Kind::SubmitWithStart(wire) => {
                with_start_from_wire(wire).map_err(|error| error.within("submit_with_start"))
            }
            Kind::Deliver(delivery) => field("deliver", delivery).map(Action::Deliver),
            Kind::Upload(upload) => field("upload", upload).map(Action::Upload),
            Kind::Hello(hello) => field("hello", hello).map(Action::Hello),
            Kind::Consent(consent) => field("consent", consent).map(Action::Consent),
            Kind::Abandon(abandon) => field("abandon", abandon).map(Action::Abandon),
            Kind::GiveBack(report) => field("give_back", report).map(Action::GiveBack),
        }
    }
}
required!(Action as proto::Action);

fn submission_to_wire(submission: Submission) -> Kind {
    let Submission { batch, data, sealed_at, rewind, start, depth } = submission;
    let submission = proto::Submission {
        batch: batch.to_wire(),
        data: data.to_wire(),
        sealed_at: sealed_at.to_wire(),
        rewind: rewind.to_wire(),
        depth: depth.to_wire(),
    };
    match start {
        None => Kind::Submit(submission),
        Some(start) => Kind::SubmitWithStart(proto::SubmissionWithStart {
            submission: Some(submission),
            start: start.to_wire(),
        }),
    }
}

fn with_start_from_wire(wire: proto::SubmissionWithStart) -> Result<Action, Malformed> {
    let start = Some(field("start", wire.start)?);
    let action = present(wire.submission).and_then(|wire| submission_from_wire(wire, start));
    action.map_err(|error| error.within("submission"))
}

fn submission_from_wire(
    wire: proto::Submission,
    start: Option<State>,
) -> Result<Action, Malformed> {
    let proto::Submission { batch, data, sealed_at, rewind, depth } = wire;
    Ok(Action::Submit(Submission {
        batch: field("batch", batch)?,
        data: field("data", data)?,
        sealed_at: field("sealed_at", sealed_at)?,
        rewind: field("rewind", rewind)?,
        start,
        depth: field("depth", depth)?,
    }))
}
