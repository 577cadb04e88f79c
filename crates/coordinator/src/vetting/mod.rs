//! How a batch or a proof earns its place in the log, without its bytes ever going there.
//!
//! 1. The gateway that has the bytes, and [`room`] for them, puts them in a *group* with whatever else is
//!    in its [`queues`], and sends the group straight to every coordinator ([`gather`], [`courier`]).
//! 2. Each one catches up to where the gateway was, and asks its own market whether the request
//!    could succeed. Only then does it charge the account for a holding, check the bytes and sync
//!    them to disk. One signature covers all its verdicts on the group ([`examine`]). A batch must
//!    also be paid for, and fit on the disk ([`vote`]).
//! 3. As soon as a majority agree on a request ([`tally`]), the request, the finding and their
//!    attestations go into the log. Nobody waits for the rest.
//!
//! Everyone stores every proof, but a majority's checks are enough. So the gateway names one
//! ([`duty_rota`]). The others, if they are busy with costly checks, stand by: they check only what
//! the log has not accepted a moment later ([`coppice_worker::Checker`] says how long that is).
//!
//! Clients resend when answers are slow, which is when there is least to spare. So a resent request
//! goes out by name, and its bytes follow only to a coordinator that turns out to lack them.
//!
//! A coordinator that is behind, overloaded or unable to check says nothing. It never says "bad".
//! Its readings tell the market how much it can check ([`coppice_worker::Checker`]), and which slashes must wait
//! ([`crate::receipts`]).

mod check;
mod courier;
mod duty_rota;
mod examine;
mod gather;
mod leftovers;
mod queues;
mod room;
mod tally;
mod vote;

use coppice_market::UploadTarget;
use coppice_proof::Address;
use coppice_protocol::SignedRequest;
use coppice_protocol::log::{Attestation, Request, Sealed};
use serde::{Deserialize, Serialize};

pub(crate) use self::examine::Examiner;
pub(crate) use self::gather::{Gatherer, Ruling};
pub(crate) use self::queues::Queues;
pub(crate) use self::room::{Rooms, Turn};
use crate::replica::Opinion;
use crate::storage::{Body, is_long};

/// A properly signed request, with the bytes that it names.
pub(crate) struct Case {
    pub(crate) sealed: SignedRequest,
    pub(crate) request: Request,
    pub(crate) body: Body,
}

/// Whether a request's blob is *placed*: kept by a majority only, and there by any worker. It must agree
/// with the market's [`coppice_market::Copies`].
pub(crate) fn has_majority_copies(request: &Request) -> bool {
    let is_placed = match request {
        Request::Upload(signed) => matches!(signed.request.target, UploadTarget::Witness(_)),
        request => matches!(request, Request::Deliver(_)),
    };
    is_placed && request.blob().is_some_and(is_long)
}

/// A group on its way to the other coordinators, who borrow each case's `Data` from the message.
#[derive(Serialize, Deserialize)]
struct Parcel<Data> {
    /// How much of the log the gateway had applied when it found these requests worth vetting.
    applied: u64,
    /// A case comes without its bytes if they have most likely been sent before.
    cases: Vec<(SignedRequest, Option<Data>)>,
    /// Who is asked to check without delay.
    on_duty: Vec<Address>,
}

/// One coordinator's answer to a group.
#[derive(Serialize, Deserialize)]
struct Report {
    /// One for each case, in order.
    opinions: Vec<Opinion>,
    attestation: Sealed<Attestation>,
}
