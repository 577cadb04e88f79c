//! What the log holds, once its signatures have been recovered.
//!
//! Recovering a signer says who spoke. Whether they had the right to is decided by the market.

mod batches;
mod orders;
mod reports;
mod work;

use bytes::Bytes;
use coppice_proof::{Address, Digest};

pub use self::batches::*;
pub use self::orders::*;
pub use self::reports::*;
pub use self::work::*;
use crate::{
    AmendmentConsent, Anchoring, BatchFinding, Claim, DeclarationVote, Endorsement, LeaseTime,
    ProofFinding, Refusal, Vetted,
};

/// One input to the market.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// An account's owner moves money or changes a setting.
    Order(Signed<Order>),
    /// A prover says how many jobs it can hold.
    Announce(Signed<Announcement>),
    /// A prover turns an offer into a lease.
    Claim(Signed<Claim>),
    /// An operator submits a batch, which a majority has checked and stored.
    Submit(Vetted<Submission, BatchFinding>),
    /// An operator gives up its open batches from a number on.
    Abandon(Signed<Abandon>),
    /// A prover delivers a proof, which a majority has checked and stored.
    Deliver(Vetted<Delivery, ProofFinding>),
    /// A coordinator reads its clock.
    Reading(Reading),
    /// A coordinator has stopped hearing about some leases.
    Hint(Hint),
    /// A coordinator votes for a change of members.
    Consent(Signed<Consent>),
    /// A proposed member holds all the data.
    Ready(Readiness),
    /// A coordinator says how its checkers are doing.
    Checkup(Checkup),
    /// A prover reports that it cannot prove a job. It counts as cleared, so it is only for models of a network.
    GiveBack(Signed<GiveBack>),
    /// A coordinator has saved a trust anchor.
    Anchored(Anchoring),
    /// An abandon has come before its batch, and so must never apply.
    VoidAbandon(Signed<Abandon>),
    /// A coordinator signs for a stage of the change whose proposal has this digest.
    Endorse(Digest, Endorsement),
    /// A coordinator says which undecided deliveries and give-backs it received in time.
    Arrivals(ArrivalBatch),
    /// An order gives a rollup a backend's profile, and coordinators vote on its declaration.
    Declared(Signed<Order>, Vec<DeclarationVote>),
    /// An operator uploads a program or a witness, which a majority has stored.
    Upload(Vetted<Upload, ()>),
    /// A coordinator votes for an amendment of the rules.
    Amend(Signed<AmendmentConsent>),
    /// A coordinator has a proved batch's final proof on its own disk, or cannot put it together.
    Custody(crate::Custody),
    /// A give-back as the log has it, with the votes of the coordinators that have cleared it.
    VotedGiveBack(Signed<GiveBack>, Vec<crate::ClearanceVote>),
    /// A coordinator says what it has seen of the bridge's contract.
    Sighting(crate::Sighting),
}

/// A client's request, and who signed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed<T> {
    /// The account that the request acts for.
    pub account: Address,
    /// The key that signed: the account's own, its hot key, or a stranger's.
    pub signer: Address,
    /// The digest of the signed payload. That of an order or an announcement tells a repeat from a
    /// conflict, and so leaves out [`Order::id`] and the expiry.
    pub digest: Digest,
    /// From this time on it cannot apply. If it has applied, it still gets its first answer.
    pub expires_at: Option<LeaseTime>,
    /// The account's next nonce when it was signed. A batch expires with the terms of that moment.
    pub seen_nonce: Option<u64>,
    /// The payload and signature as they arrived. The market keeps it as evidence, unread.
    pub envelope: Bytes,
    /// What is asked.
    pub request: T,
}

impl<T> Signed<T> {
    /// Refuses a request whose expiry the lease clock has reached. Check for a repeat first.
    pub fn check_expiry(&self, now: LeaseTime) -> Result<(), Refusal> {
        if self.expires_at.is_some_and(|it| it <= now) { Err(Refusal::Expired) } else { Ok(()) }
    }
}
