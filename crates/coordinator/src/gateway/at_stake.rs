//! Whether a request shows that its sender has something at stake.
//!
//! A request that has been answered shows nothing, since anybody may have a copy: a slash's
//! evidence is public.

use coppice_admission::Role;
use coppice_market::{Amount, FarmSize, Preview};
use coppice_proof::Address;
use coppice_protocol::log::Request;
use coppice_protocol::{Action, ApiError, SignedRequest};
use coppice_worker::{Hop, Screening};

use super::Writes;
use crate::vetting::cargo;

impl Writes {
    /// The account and role behind a staked prover's hello, or behind a claim, a give-back, a delivery, a
    /// batch or an upload that the market is waiting for.
    pub(crate) fn account_behind(&self, sealed: &SignedRequest) -> Option<(Address, Role)> {
        let signed = sealed.open::<Action>(self.opener.network()).ok()?;
        let (account, market) = (signed.account, self.replica.market());
        let role = if matches!(signed.request, Action::Submit(_) | Action::Upload(_)) {
            Role::Operator
        } else {
            Role::Prover
        };
        let is_working = match signed.request {
            Action::Order(_)
            | Action::Announce(_)
            | Action::Consent(_)
            | Action::Amend(_)
            | Action::Abandon(_) => false,
            Action::Hello(hello) => {
                let money = market.account(account);
                hello.is_for(self.coordinator)
                    && market.may_work(account, signed.signer).is_ok()
                    && (money.stake >= market.rules().working_stake() || money.bonded > Amount(0))
            }
            Action::Claim(_)
            | Action::GiveBack(_)
            | Action::Submit(_)
            | Action::Deliver(_)
            | Action::Upload(_) => {
                let request = Request::new(signed).ok()?;
                matches!(self.replica.preview(&request, &market), Ok(Preview::Vet(_)))
            }
        };
        is_working.then_some((account, role))
    }

    /// How much the account has at stake, in machines.
    pub(crate) fn farm_size(&self, account: Address) -> FarmSize {
        self.replica.market().farm_size(account)
    }

    /// Judges a program or a witness that a worker has yet to read.
    pub(crate) async fn screen_upload(&self, sealed: SignedRequest) -> Result<Screening, ApiError> {
        let request = Request::open(&sealed, &self.opener)?;
        let Request::Upload(signed) = &request else { return Err(ApiError::misdirected()) };
        let awaited = || {
            Screening::Awaited(signed.request.blob, signed.account, self.farm_size(signed.account))
        };
        // Only an answer to the client needs a majority's confirmation.
        let cargo = self.replica.look(|market| cargo(&request, market)).await;
        let screened = self.storage.workers.hops().time(cargo, Hop::Screen, self.screen(&request));
        if let Ok(None) = self.replica.serve(screened).await {
            return Ok(awaited());
        }
        let arrival = self.replica.answer(self.screen(&request)).await?;
        Ok(arrival.map_or_else(awaited, Screening::Answered))
    }

    /// The account behind a delivery whose proof is wanted, or nothing if it has its answer.
    pub(crate) async fn screen_delivery(
        &self,
        sealed: &SignedRequest,
    ) -> Result<Option<Address>, ApiError> {
        let request = Request::open(sealed, &self.opener)?;
        let Request::Deliver(_) = request else { return Ok(None) };
        Ok(self.replica.serve(self.screen(&request)).await?.is_none().then(|| request.account()))
    }
}
