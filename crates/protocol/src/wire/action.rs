//! How a signed action travels.
//!
//! A coordinator ignores a field that it does not know, and refuses an action that it does not know.
//! So a new condition on a request is a new action, and never a new field: a submission that expects
//! a start, has an uneven tree or caps its fee travels as `submit_extended`, one with a label as
//! `submit_labelled`, and an announcement with conditions as `announce_conditional`. Any other has the
//! bytes that it always had.

use coppice_market::{Announcement, Conditions, Submission};

use super::macros::{convert, required};
use super::tree::{choice_from_wire, choice_to_wire};
use super::{Malformed, Wire, field, present};
use crate::proto::action::Kind;
use crate::{Action, proto};

impl Wire<proto::Action> for Action {
    fn to_wire(self) -> proto::Action {
        let kind = match self {
            Action::Order(order) => Kind::Order(order.to_wire()),
            Action::Announce(announcement) => announcement_to_wire(announcement),
            Action::Claim(claim) => Kind::Claim(claim.to_wire()),
            Action::Submit(submission) => submission_to_wire(submission),
            Action::Deliver(delivery) => Kind::Deliver(delivery.to_wire()),
            Action::Upload(upload) => Kind::Upload(upload.to_wire()),
            Action::Hello(hello) => Kind::Hello(hello.to_wire()),
            Action::Consent(consent) => Kind::Consent(consent.to_wire()),
            Action::Amend(consent) => Kind::Amend(consent.to_wire()),
            Action::Abandon(abandon) => Kind::Abandon(abandon.to_wire()),
            Action::GiveBack(report) => Kind::GiveBack(report.to_wire()),
        };
        proto::Action { kind: Some(kind) }
    }

    fn from_wire(wire: proto::Action) -> Result<Action, Malformed> {
        match present(wire.kind)? {
            Kind::Order(order) => field("order", order).map(Action::Order),
            Kind::Announce(announcement) => announcement_from_wire(announcement)
                .map(Action::Announce)
                .map_err(|error| error.within("announce")),
            Kind::AnnounceConditional(wire) => {
                conditional_from_wire(wire).map_err(|error| error.within("announce_conditional"))
            }
            Kind::Claim(claim) => field("claim", claim).map(Action::Claim),
            Kind::Submit(submission) => submission_from_wire(submission, None)
                .map(Action::Submit)
                .map_err(|error| error.within("submit")),
            Kind::SubmitExtended(wire) => extended_from_wire(wire)
                .map(Action::Submit)
                .map_err(|error| error.within("submit_extended")),
            Kind::SubmitLabelled(wire) => labelled_from_wire(wire)
                .map(Action::Submit)
                .map_err(|error| error.within("submit_labelled")),
            Kind::Deliver(delivery) => field("deliver", delivery).map(Action::Deliver),
            Kind::Upload(upload) => field("upload", upload).map(Action::Upload),
            Kind::Hello(hello) => field("hello", hello).map(Action::Hello),
            Kind::Consent(consent) => field("consent", consent).map(Action::Consent),
            Kind::Amend(consent) => field("amend", consent).map(Action::Amend),
            Kind::Abandon(abandon) => field("abandon", abandon).map(Action::Abandon),
            Kind::GiveBack(report) => field("give_back", report).map(Action::GiveBack),
        }
    }
}
required!(Action as proto::Action);

fn submission_to_wire(submission: Submission) -> Kind {
    let Submission { batch, data, sealed_at, rewind, start, tree, max_fee, label } = submission;
    let (depth, leaves) = choice_to_wire(tree);
    let submission = proto::Submission {
        batch: batch.to_wire(),
        data: data.to_wire(),
        sealed_at: sealed_at.to_wire(),
        rewind: rewind.to_wire(),
        depth,
    };
    if let (None, None, None, None) = (start, leaves, max_fee, label) {
        return Kind::Submit(submission);
    }
    let extended = proto::ExtendedSubmission {
        submission: Some(submission),
        start: start.to_wire(),
        leaves,
        max_fee: max_fee.to_wire(),
    };
    match label {
        None => Kind::SubmitExtended(extended),
        Some(label) => Kind::SubmitLabelled(proto::LabelledSubmission {
            submission: Some(extended),
            label: label.to_wire(),
        }),
    }
}

fn labelled_from_wire(wire: proto::LabelledSubmission) -> Result<Submission, Malformed> {
    let proto::LabelledSubmission { submission, label } = wire;
    let extended = present(submission).and_then(extended_from_wire);
    let extended = extended.map_err(|error| error.within("submission"))?;
    Ok(Submission { label: Some(field("label", label)?), ..extended })
}

fn extended_from_wire(wire: proto::ExtendedSubmission) -> Result<Submission, Malformed> {
    let proto::ExtendedSubmission { submission, start, leaves, max_fee } = wire;
    let plain = present(submission).and_then(|wire| submission_from_wire(wire, leaves));
    let plain = plain.map_err(|error| error.within("submission"))?;
    Ok(Submission { start: field("start", start)?, max_fee: field("max_fee", max_fee)?, ..plain })
}

fn submission_from_wire(
    wire: proto::Submission,
    leaves: Option<u32>,
) -> Result<Submission, Malformed> {
    let proto::Submission { batch, data, sealed_at, rewind, depth } = wire;
    Ok(Submission {
        batch: field("batch", batch)?,
        data: field("data", data)?,
        sealed_at: field("sealed_at", sealed_at)?,
        rewind: field("rewind", rewind)?,
        start: None,
        tree: choice_from_wire(depth, leaves)?,
        max_fee: None,
        label: None,
    })
}

fn announcement_to_wire(said: Announcement) -> Kind {
    let Announcement { serial, slots, systems, machine, instance, capabilities, conditions } = said;
    let plain = proto::Announcement {
        serial,
        slots,
        systems: systems.to_wire(),
        machine: machine.to_wire(),
        instance,
        capabilities: capabilities.to_wire(),
    };
    if conditions == Conditions::default() {
        return Kind::Announce(plain);
    }
    Kind::AnnounceConditional(proto::ConditionalAnnouncement {
        announcement: Some(plain),
        min_price: conditions.min_price.to_wire(),
        refused_rollups: conditions.refused_rollups.to_wire(),
    })
}

fn conditional_from_wire(wire: proto::ConditionalAnnouncement) -> Result<Action, Malformed> {
    let proto::ConditionalAnnouncement { announcement, min_price, refused_rollups } = wire;
    let plain = present(announcement).and_then(announcement_from_wire);
    let plain = plain.map_err(|error| error.within("announcement"))?;
    let conditions = Conditions {
        min_price: field("min_price", min_price)?,
        refused_rollups: field("refused_rollups", refused_rollups)?,
    };
    Ok(Action::Announce(Announcement { conditions, ..plain }))
}

fn announcement_from_wire(wire: proto::Announcement) -> Result<Announcement, Malformed> {
    let proto::Announcement { serial, slots, systems, machine, instance, capabilities } = wire;
    Ok(Announcement {
        serial,
        slots,
        systems: field("systems", systems)?,
        machine: field("machine", machine)?,
        instance,
        capabilities: field("capabilities", capabilities)?,
        conditions: Conditions::default(),
    })
}
