//! How a request gets an answer that is final, or says that it is not.
//!
//! Every order, batch, program, abandon and consent takes the same three steps.
//!
//! 1. *Look.* A majority says whether it would refuse the request, which is not yet signed. So the
//!    usual refusals leave no signature behind. An operator takes this step ahead of time (`lookahead`).
//! 2. *Send.* The signed request goes to one coordinator after another, until one answers.
//! 3. *Confirm.* That answer is ignored, and a majority is asked for theirs. A repeat gets the first
//!    answer, and if the first coordinator dropped the request, it applies now.
//!
//! A signature cannot be taken back. So from step 2 on the request is *in doubt*, until a majority
//! says that it has applied, or refuses it for a reason that lasts, or says that it has expired.
//!
//! A batch's copies share the client's line, and on a thin one they starve each other. So a batch
//! that has not got through to a network that is in service is signed again, and sent *alone*.

use std::sync::atomic::Ordering;

use coppice_market::{
    AccountView, Admission, BatchContents, LeaseTime, Receipt, RefusalCode, Submission,
};
use coppice_protocol::{AccountQuery, Action, ApiError, Draft, ErrorCode, SignedRequest, Wire};
use futures::future::try_join;
use tokio::time::Instant;

use crate::expiry::expiry;
use crate::read::batch_view;
use crate::sending::{Acceptance, HeadStart, Payload, Seen};
use crate::transport::{Progress, Stub, decode};
use crate::write::upload;
use crate::{Client, Error, Signer};

/// How often one call signs its request again because it expired on its way, or did not get through.
const MOST_RENEWALS: usize = 3;
/// So many bytes get through the slowest line in time, though every coordinator is sent a copy.
const LIGHT_BYTES: usize = 16 << 10;

/// Whether a refusal shows that no signed copy can ever apply. Only one does that rests on the
/// request's own bytes, or on what never goes back.
fn is_final(refusal: &ApiError) -> bool {
    use ErrorCode::*;
    match refusal.code {
        Refused(code) => lasts(code),
        Malformed | WrongNetwork | BadSignature => true,
        // A batch expires with the terms under which it was signed.
        Unprovable => true,
        DigestMismatch | NotFound | NotFinal | Abandoned | Pruned => false,
        Unavailable | Busy | Unknown | Unsupported => false,
    }
}

fn lasts(refusal: RefusalCode) -> bool {
    use RefusalCode::*;
    match refusal {
        // The request is wrong in itself.
        EmptyBatch | BadMembers | OwnerOnly => true,
        NoBridge | Unpayable => true,
        // Its chance has gone for good.
        NonceConflict | OrderAltered | BatchConflict | WrongEpoch | AlreadyFinal => true,
        RollupExists | StaleConsent | StaleAbandon | Retired | StartNeeded | BridgeFrozen => true,
        // The reason has always held, so no look has ever let the request be signed.
        NonceGap | SequenceGap | NothingToAbandon | UnknownRollup | BadRewind => true,
        NotCoordinator => true,
        // An amendment, or a change of terms, can end the reason.
        OutOfRange | TooLarge | FeeTooHigh | BadAmendment | TooManyVersions | BacklogFull => false,
        UnknownSystem | SpansAreOff | SystemRetired | SystemSuspended | ProgramMissing
        | UnknownWork => false,
        NotAwaited => false,
        // So can a change of owner or of keys.
        NotYourRollup | NotOffered | NotAuthorized | TooManyHotKeys | UnknownHotKey => false,
        // So can money, other requests, or time.
        InsufficientFunds | InsufficientStake | StakeBonded | NotUnbonded | StillUnbonding => false,
        NoFaucet | AlreadyFunded | OutOfSpace | WrongStart | AlreadyAccepted => false,
        TooFewVerdicts | VerdictMismatch | ChangeUnderWay | Forgotten => false,
        // Another copy may have a later expiry.
        Expired => false,
        // No request that is settled here gets these.
        StaleAnnouncement | TooManyMachines | StaleReading | StaleSighting | UnknownLease => false,
        NotYourLease | WrongTerms | WrongChildren | NotClaimed | LeaseEnded | LeaseExpired => false,
        DeliveryConflict | GivenBack => false,
    }
}

impl Signer {
    /// Has `action` applied, if it has not been. A submission or a program comes with its `payload`.
    pub(crate) async fn settle(
        &self,
        action: Action,
        payload: Option<Payload<'_>>,
    ) -> Result<Receipt, Error> {
        let started = Instant::now();
        let is_heavy = payload.is_some_and(|it| it.data.len() > LIGHT_BYTES);
        let mut answer = Box::pin(self.look_send_and_confirm(&action, payload, false)).await;
        let payload = payload.map(|it| Payload { head_start: None, ..it });
        for _ in 0..MOST_RENEWALS {
            let is_renewed = match &answer {
                Err(Error::Unreachable { .. }) => is_heavy && self.client().is_in_service().await,
                answer => answer.as_ref().is_err_and(|error| error.is(RefusalCode::Expired)),
            };
            if !is_renewed {
                break;
            }
            answer = Box::pin(self.look_send_and_confirm(&action, payload, is_heavy)).await;
        }
        self.spending.fetch_add(matches!(action, Action::Order(_)).into(), Ordering::Relaxed);
        // An early batch was signed in spite of its gap.
        let may_close = |it: &ApiError| {
            it.is(RefusalCode::SequenceGap) && self.doubts.lock().expiry(&action).is_some()
        };
        match answer {
            Err(Error::Api(it)) if !is_final(&it) || may_close(&it) => {
                let may_apply = Box::pin(self.may_yet_apply(&action)).await;
                Err(if may_apply { Error::Unsettled(it) } else { Error::Api(it) })
            }
            Ok(_) | Err(Error::Api(_)) => {
                self.doubts.lock().remove(&action);
                answer
            }
            Err(Error::Unreachable { last_failure, .. }) => {
                Err(Error::Unreachable { waited: started.elapsed(), last_failure })
            }
            Err(_) => answer,
        }
    }

    /// Sends a batch ahead of its turn. Anything but a majority's receipt leaves it in doubt, for [`Signer::settle`].
    pub(crate) async fn send_early(
        &self,
        submission: Submission,
        payload: Payload<'_>,
    ) -> Option<Admission> {
        let action = submission.into();
        let answer = Box::pin(self.look_send_and_confirm(&action, Some(payload), false)).await;
        let Ok(Receipt::Admitted(admission)) = answer else { return None };
        self.doubts.lock().remove(&action);
        Some(admission)
    }

    async fn look_send_and_confirm(
        &self,
        action: &Action,
        payload: Option<Payload<'_>>,
        is_alone: bool,
    ) -> Result<Receipt, Error> {
        let seen = match payload.and_then(|it| it.head_start) {
            Some(head_start) => head_start.seen,
            None => {
                Box::pin(self.look_and_read_clock(action, payload.map(|it| it.contents))).await?
            }
        };
        let expiry = expiry(seen.lease_time, payload.map_or(0, |it| it.data.len()));
        let network = self.client().network().await?;
        let request = match *action {
            Action::Submit(batch) => {
                let early_start = payload.and_then(|it| it.head_start?.early_start);
                let batch = Submission { start: batch.start.or(early_start), ..batch };
                SignedRequest::batch(&self.key, network, self.account(), batch, expiry, seen.nonce)
            }
            _ => self.sign_for(network, action.clone(), Some(expiry)),
        };
        self.doubts.lock().add(action, expiry);
        match (action, payload) {
            (Action::Submit(submission), Some(payload)) => {
                self.client().submit_and_confirm(&request, submission, payload, is_alone).await
            }
            (&Action::Upload(upload), Some(Payload { data, .. })) => {
                Box::pin(self.client().upload_and_confirm((upload, &request), data, is_alone)).await
            }
            _ => self.client().send_and_confirm(&request).await,
        }
    }

    /// Whether some signed copy may apply, or may have. The doubt ends if a majority says that the
    /// latest has expired, which it never says of a request that has applied.
    async fn may_yet_apply(&self, action: &Action) -> bool {
        let expiry = self.doubts.lock().expiry(action);
        // Nothing says when an earlier process's copy expires.
        let Some(expiry) = expiry.filter(|_| !self.is_repeating) else { return self.is_repeating };
        let answer = self.look(action, None, expiry).await;
        let doubts = &mut *self.doubts.lock();
        // A clone may have signed it again meanwhile.
        let is_over = answer.is_err_and(|error| error.is(RefusalCode::Expired))
            && doubts.expiry(action) == Some(expiry);
        if is_over {
            doubts.remove(action);
        }
        !is_over
    }

    /// Fails as a majority says that `action` would.
    pub(crate) async fn look_and_read_clock(
        &self,
        action: &Action,
        contents: Option<&BatchContents>,
    ) -> Result<Seen, Error> {
        self.client().know_the_members().await?;
        let look = self.look(action, contents, LeaseTime(u64::MAX));
        let (lease_time, nonce) = try_join(self.client().agreed_lease_time(), look).await?;
        Ok(Seen { lease_time, nonce })
    }

    /// Fails as a majority says that `action` would, if it were signed with this `expiry`. Otherwise
    /// gives the account's next nonce.
    async fn look(
        &self,
        action: &Action,
        contents: Option<&BatchContents>,
        expiry: LeaseTime,
    ) -> Result<u64, Error> {
        let draft = Draft::new(self.key.address(), self.account(), action.clone(), expiry);
        let draft = Draft { contents: contents.cloned(), ..draft };
        let query = AccountQuery { address: self.account(), draft: Some(draft) };
        self.client().agreed_count(|stub| ask(stub, query.clone())).await
    }
}

async fn ask(mut stub: Stub, query: AccountQuery) -> Result<u64, ApiError> {
    let answer = stub.get_account(tonic::Request::new(query.to_wire())).await?;
    decode(answer.into_inner()).map(|account: AccountView| account.next_nonce)
}

impl Client {
    async fn send_and_confirm(&self, request: &SignedRequest) -> Result<Receipt, Error> {
        if let Err(error @ Error::Unreachable { .. }) = self.send(request).await {
            return Err(error);
        }
        self.send_to_a_majority(request).await
    }

    /// Does as [`Client::send`], and gives the answer on which a majority agrees.
    pub async fn send_to_a_majority(&self, request: &SignedRequest) -> Result<Receipt, Error> {
        self.agreed(0, |mut stub, _| async move {
            decode(stub.send(tonic::Request::new(request.clone().to_wire())).await?.into_inner())
        })
        .await
    }

    /// Only a coordinator that has no such batch is sent the data again.
    async fn submit_and_confirm(
        &self,
        request: &SignedRequest,
        submission: &Submission,
        Payload { data, head_start, when_told, passage, .. }: Payload<'_>,
        is_alone: bool,
    ) -> Result<Receipt, Error> {
        let sent = if is_alone {
            let attempt = |stub, progress| upload(stub, request.clone(), data.clone(), progress);
            self.transport.alone(data.len(), |_, stub, progress| attempt(stub, progress)).await
        } else {
            let stage = head_start.map(|it| it.stage.clone());
            let advance = |it: &mut Acceptance| *it = Acceptance::Sent.max(*it);
            let passage = passage.cloned();
            let is_sent = move || {
                stage.iter().for_each(|stage| stage.send_modify(advance));
                passage.iter().for_each(|passage| passage.send_modify(|it| it.has_left = true));
            };
            self.submit_and_tell(request, data.clone(), is_sent).await
        };
        if let Ok(Receipt::Admitted(admission)) = &sent {
            when_told(admission);
        }
        match (sent, head_start) {
            (Err(error @ Error::Unreachable { .. }), _) => return Err(error),
            // It will be sent again in its turn, and that answer is confirmed.
            (Err(error), Some(HeadStart { early_start: Some(_), .. })) => return Err(error),
            (Ok(_), Some(head_start)) => _ = head_start.stage.send_replace(Acceptance::Told),
            _ => {}
        }
        let confirm = |stub: Stub, progress: Progress| async move {
            match batch_view(stub.clone(), submission.batch.into()).await {
                Ok(view) => Ok(view.record.answer(submission)?),
                Err(error) if error.retryable => Err(error),
                Err(_) => upload(stub, request.clone(), data.clone(), progress).await,
            }
        };
        self.agreed(data.len(), confirm).await
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::Refusal;

    use super::*;

    /// A faucet that is nearly dry pays once the account lacks less than is left.
    #[test]
    fn a_signed_order_that_the_faucet_refuses_may_yet_apply() {
        assert!(!is_final(&Refusal::NoFaucet.into()));
    }
}
