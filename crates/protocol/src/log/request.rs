//! A client's write, once its signature has been checked.

use coppice_market::{
    Abandon, AmendmentConsent, Announcement, BatchTask, Blob, Claim, Command, Consent, Delivery,
    GiveBack, LeaseRequest, Market, Order, Preview, Refusal, Signed, Submission, Upload, Verdict,
    Vetted,
};
use coppice_proof::{Address, Digest, SpanTask, SystemName};

use super::Finding;
use crate::{Action, ApiError, Malformed, Opener, SignedRequest};

/// Every [`Action`] that can enter the log.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant is the action of the same name")]
pub enum Request {
    Order(Signed<Order>),
    Announce(Signed<Announcement>),
    Claim(Signed<Claim>),
    Submit(Signed<Submission>),
    Deliver(Signed<Delivery>),
    Consent(Signed<Consent>),
    Abandon(Signed<Abandon>),
    GiveBack(Signed<GiveBack>),
    Upload(Signed<Upload>),
    Amend(Signed<AmendmentConsent>),
}

/// What a request's bytes have to be checked against.
pub enum Terms {
    /// It names none.
    NoBytes,
    /// It is a submission.
    Batch(BatchTask),
    /// It is a delivery.
    Proof(Box<SpanTask>),
    /// It is an upload, whose bytes need only have their digest.
    Upload,
}

impl Terms {
    /// The proof system that checks the bytes.
    pub fn system(&self) -> Option<SystemName> {
        match self {
            Terms::NoBytes | Terms::Upload => None,
            Terms::Batch(task) => Some(task.profile.system),
            Terms::Proof(span) => Some(span.top.profile.system),
        }
    }
}

/// Evaluates `$body` on the `Signed` inside any kind of request.
macro_rules! on_signed {
    ($request:expr, $signed:ident => $body:expr) => {
        match $request {
            Request::Order($signed) => $body,
            Request::Announce($signed) => $body,
            Request::Claim($signed) => $body,
            Request::Submit($signed) => $body,
            Request::Deliver($signed) => $body,
            Request::Consent($signed) => $body,
            Request::Amend($signed) => $body,
            Request::Abandon($signed) => $body,
            Request::GiveBack($signed) => $body,
            Request::Upload($signed) => $body,
        }
    };
}

impl Request {
    /// Checks the signature on a `sealed` request, and reads it.
    pub fn open(sealed: &SignedRequest, opener: &Opener) -> Result<Request, ApiError> {
        Request::new(opener.open(sealed)?)
    }

    /// Refuses an action that never enters the log.
    pub fn new(signed: Signed<Action>) -> Result<Request, ApiError> {
        let Signed { account, signer, digest, expires_at, seen_nonce, envelope, request } = signed;
        macro_rules! signed {
            ($request:expr) => {
                Signed {
                    account,
                    signer,
                    digest,
                    expires_at,
                    seen_nonce,
                    envelope,
                    request: $request,
                }
            };
        }
        Ok(match request {
            Action::Order(order) => Request::Order(signed!(order)),
            Action::Announce(announcement) => Request::Announce(signed!(announcement)),
            Action::Claim(claim) => Request::Claim(signed!(claim)),
            Action::Submit(submission) => Request::Submit(signed!(submission)),
            Action::Deliver(delivery) => Request::Deliver(signed!(delivery)),
            Action::Consent(consent) => Request::Consent(signed!(consent)),
            Action::Amend(consent) => Request::Amend(signed!(consent)),
            Action::Abandon(abandon) => Request::Abandon(signed!(abandon)),
            Action::GiveBack(report) => Request::GiveBack(signed!(report)),
            Action::Upload(upload) => Request::Upload(signed!(upload)),
            Action::Hello(_) => return Err(Malformed::new("a hello only opens Work").into()),
        })
    }

    /// The account in whose name it was signed.
    pub fn account(&self) -> Address {
        on_signed!(self, signed => signed.account)
    }

    /// The same request as the account's own key would have signed it. That is for a preview alone.
    #[must_use]
    pub fn as_if_by_owner(mut self) -> Request {
        on_signed!(&mut self, signed => signed.signer = signed.account);
        self
    }

    /// The digest of all that the client signed.
    pub fn digest(&self) -> Digest {
        on_signed!(self, signed => signed.digest)
    }

    /// The bytes that have to be vetted before the request may enter the log.
    pub fn blob(&self) -> Option<Blob> {
        match self {
            Request::Submit(signed) => Some(signed.request.data),
            Request::Deliver(signed) => Some(signed.request.proof),
            Request::Upload(signed) => Some(signed.request.blob),
            Request::Order(_)
            | Request::Announce(_)
            | Request::Claim(_)
            | Request::GiveBack(_)
            | Request::Consent(_)
            | Request::Amend(_)
            | Request::Abandon(_) => None,
        }
    }

    /// What it says of its lease, if it is a delivery or a give-back.
    pub fn for_lease(&self) -> Option<LeaseRequest> {
        match self {
            Request::Deliver(signed) => Some(signed.into()),
            Request::GiveBack(signed) => Some(signed.into()),
            _ => None,
        }
    }

    /// What `market` would make of the request.
    pub fn preview(&self, market: &Market) -> Result<Preview<Terms>, Refusal> {
        fn map<T>(preview: Preview<T>, terms: impl FnOnce(T) -> Terms) -> Preview<Terms> {
            match preview {
                Preview::Vet(found) => Preview::Vet(terms(found)),
                Preview::Answered(arrival) => Preview::Answered(arrival),
            }
        }
        let no_bytes = |()| Terms::NoBytes;
        Ok(match self {
            Request::Order(signed) => map(market.preview_order(signed)?, no_bytes),
            Request::Announce(signed) => map(market.preview_announcement(signed)?, no_bytes),
            Request::Claim(signed) => map(market.preview_claim(signed)?, no_bytes),
            Request::GiveBack(signed) => map(market.preview_give_back(signed)?, no_bytes),
            Request::Consent(signed) => map(market.preview_consent(signed)?, no_bytes),
            Request::Amend(signed) => map(market.preview_amendment(signed)?, no_bytes),
            Request::Abandon(signed) => map(market.preview_abandon(signed)?, no_bytes),
            Request::Submit(signed) => map(market.preview_submission(signed)?, Terms::Batch),
            Request::Upload(signed) => map(market.preview_upload(signed)?, |()| Terms::Upload),
            Request::Deliver(signed) => {
                map(market.preview_delivery(signed)?, |task| Terms::Proof(task.into()))
            }
        })
    }

    /// The market's command for a request without bytes.
    pub(super) fn plain(self) -> Option<Command> {
        match self {
            Request::Order(signed) => Some(Command::Order(signed)),
            Request::Announce(signed) => Some(Command::Announce(signed)),
            Request::Claim(signed) => Some(Command::Claim(signed)),
            Request::GiveBack(signed) => Some(Command::VotedGiveBack(signed, Vec::new())),
            Request::Consent(signed) => Some(Command::Consent(signed)),
            Request::Amend(signed) => Some(Command::Amend(signed)),
            Request::Abandon(signed) => Some(Command::Abandon(signed)),
            Request::Submit(_) | Request::Deliver(_) | Request::Upload(_) => None,
        }
    }

    /// The market's command for a request with bytes, if `finding` is of the matching kind.
    pub(super) fn vetted(self, finding: Finding, verdicts: Vec<Verdict>) -> Option<Command> {
        match (self, finding) {
            (Request::Submit(signed), Finding::Batch(finding)) => {
                Some(Command::Submit(Vetted { signed, finding: *finding, verdicts }))
            }
            (Request::Upload(signed), Finding::Stored) => {
                Some(Command::Upload(Vetted { signed, finding: (), verdicts }))
            }
            (Request::Deliver(signed), Finding::Proof(finding)) => {
                Some(Command::Deliver(Vetted { signed, finding, verdicts }))
            }
            _ => None,
        }
    }
}
