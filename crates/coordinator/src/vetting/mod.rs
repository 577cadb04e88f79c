//! How a batch or a proof earns its place in the log, without its bytes ever going there.
//!
//! 1. The gateway that has the bytes, and [`room`] for them, puts them in a *group* with whatever else is
//!    in its [`queues`], and sends the [`group`] straight to the other coordinators ([`dispatch`],
//!    [`courier`]). Short blobs ride along, and long ones are pushed from worker to worker ([`unpack`]).
//! 2. Each one catches up to where the gateway was, and asks its own market whether the request
//!    could succeed. Only then does it charge the account for a holding, check the bytes and sync
//!    them to disk. One signature covers all its verdicts on the group ([`examine`]). A batch must
//!    also be paid for, and fit on the disk ([`vote`]).
//! 3. As soon as a majority agree on a request ([`tally`]), the request, the finding and their
//!    attestations go into the log ([`gather`]). Nobody waits for the rest. A tight batch and its root also go [`express`].
//!
//! A majority's checks are enough, so the gateway names one majority ([`duty_rota`]). A long inner proof
//! goes to that majority alone, until there is a reason for [`widening`]. Everything else goes to every
//! member. Those that are not on duty, if they are busy with costly checks, stand by: they check only what
//! the log has not accepted a moment later ([`coppice_worker::Checker`] says how long that is), and what
//! their own machines' notices wait for.
//!
//! A proof that finds no room on its way is [`set_aside`], which saves its bond.
//!
//! Clients resend when answers are slow, which is when there is least to spare. So the bytes of a resent
//! request are not pushed. A coordinator that turns out to lack them pulls them.
//!
//! A coordinator that is behind, overloaded or unable to check says nothing. It never says "bad".
//! Its readings tell the market how much it can check ([`coppice_worker::Checker`]), and which slashes must wait
//! ([`crate::arrivals`]).

mod budget;
mod check;
mod courier;
mod dispatch;
mod duty_rota;
mod early_custody;
mod examine;
mod express;
mod gather;
mod group;
mod grouping;
mod last_call;
mod leftovers;
mod queues;
mod room;
mod set_aside;
mod tally;
mod unpack;
mod vote;
mod widening;

use coppice_market::{Market, UploadTarget};
use coppice_proof::Tree;
use coppice_protocol::SignedRequest;
use coppice_protocol::log::{Attestation, NodeSigned, Request};
use coppice_worker::{Cargo, Lane};
use serde::{Deserialize, Serialize};

pub(crate) use self::budget::Budget;
pub(crate) use self::examine::Examiner;
pub(crate) use self::express::Express;
pub(crate) use self::gather::{Gatherer, Ruling};
pub(crate) use self::queues::{Queues, arrival_holders};
pub(crate) use self::room::{Turn, UploadPools};
pub(crate) use self::widening::time_to_last_call;
use crate::replica::{Opinion, batch_of_witness};
use crate::storage::{Body, is_long};

/// A properly signed request, with the bytes that it names.
pub(crate) struct Case {
    pub(crate) sealed: SignedRequest,
    pub(crate) request: Request,
    pub(crate) body: Body,
    /// See [`cargo`]. It is unset in the rare cases that are taken up from the disk.
    pub(crate) cargo: Option<Cargo>,
}

impl Case {
    /// The lane of its bytes.
    fn lane(&self) -> Lane {
        lane_of(&self.request, self.cargo)
    }
}

fn lane_of(request: &Request, cargo: Option<Cargo>) -> Lane {
    let usual = if matches!(request, Request::Deliver(_)) { Lane::Proofs } else { Lane::Bulk };
    cargo.map_or(usual, Cargo::lane)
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

/// Whether a request brings a proof or a witness of a tight batch. Only a short window is a reason to send a witness early.
fn is_tight(request: &Request, market: &Market) -> bool {
    match batch_of_witness(request) {
        Some(batch) => market.is_to_come(batch) || market.is_tight(batch),
        None => request.for_lease().is_some_and(|it| market.is_tight(it.lease.job.batch)),
    }
}

/// What a request brings, if that is placed. Any rollup can send its witnesses early, so that alone does
/// not put them ahead of others' bytes.
pub(crate) fn cargo(request: &Request, market: &Market) -> Option<Cargo> {
    has_majority_copies(request).then(|| {
        match (batch_of_witness(request), is_tight(request, market)) {
            (Some(batch), true)
                if market.is_tight(batch) || market.would_be_tight(batch.rollup, Tree::MAX) =>
            {
                Cargo::TightWitness
            }
            (Some(_), _) => Cargo::Witness,
            (None, true) => Cargo::TightProof,
            (None, false) => Cargo::Proof,
        }
    })
}

/// One coordinator's answer to a group.
#[derive(Serialize, Deserialize)]
struct Report {
    /// One for each case, in order.
    opinions: Vec<Opinion>,
    attestation: NodeSigned<Attestation>,
}
