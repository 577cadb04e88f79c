//! Reading and changing who the coordinators are.

use std::time::Duration;

use coppice_market::{Consent, Membership, Proposal, Refusal, RefusalCode, Stage};
use coppice_protocol::{ApiError, GenesisFile, MarketStatus, Wire};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use crate::{
    Client, Error, Signer,
    transport::{AnyEra, Stub, decode, no_answer, urls_of},
};

/// The longest and the shortest that a client goes between two looks at the membership.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
/// How long it tries to have a new era confirmed, before it goes back to looking.
const CONFIRMING: Duration = Duration::from_secs(10);

impl Client {
    /// The coordinators, past, present and proposed, checked against the genesis file.
    pub async fn membership(&self) -> Result<Membership, Error> {
        self.ask_membership(false).await
    }

    /// The same as one coordinator sees it. That may be out of date, but needs no majority.
    pub async fn local_membership(&self) -> Result<Membership, Error> {
        self.ask_membership(true).await
    }

    /// The same from each coordinator, asked once, and listed as by [`Client::node_statuses`].
    pub async fn local_memberships(
        &self,
    ) -> Result<Vec<(String, Result<Membership, ApiError>)>, Error> {
        let genesis = self.genesis().await?;
        Ok(self.transport.ask_each(|stub| checked_membership(stub, &genesis, true)).await)
    }

    /// Learns the present coordinators from any that answers, and forgets those who have left. It gives
    /// that answer.
    pub async fn discover(&self) -> Result<Membership, Error> {
        self.local_membership().await.inspect(|membership| self.take_in(membership))
    }

    fn take_in(&self, membership: &Membership) {
        self.transport.note_moves(membership);
        let ever: Vec<_> =
            membership.eras.iter().flat_map(|it| urls_of(&it.agreement.proposal)).collect();
        self.transport.revise(membership.present().serial, &urls_of(membership.present()), &ever);
    }

    /// Keeps this client and its clones on the present coordinators, wherever it started. It never
    /// ends: spawn it beside anything that runs for long.
    pub async fn follow_membership(self) {
        // The last change that was agreed. Its members may be all who are left at the next look.
        let mut agreed: Option<Proposal> = None;
        loop {
            if let Ok(membership) = Box::pin(self.look_for_members(agreed.as_ref())).await {
                self.take_in(&membership);
                if agreed.as_ref().is_none_or(|it| it.serial <= membership.latest().serial) {
                    agreed = Some(membership.latest().clone());
                }
                let _ = timeout(CONFIRMING, self.confirm_if_news(&membership)).await;
            }
            sleep(SHORTEST_PAUSE).await;
            let pause = self.transport.jitter(LONGEST_PAUSE);
            let _ = timeout(pause, self.until_members_are_in_doubt()).await;
        }
    }

    /// A coordinator ends its streams when a change is agreed. A client that has none is told nothing.
    async fn until_members_are_in_doubt(&self) {
        while timeout(SHORTEST_PAUSE, self.transport.trouble.notified()).await.is_err()
            && self.transport.has_a_stream()
        {}
    }

    /// Asks the known members. If they are silent or handing over, it asks the `agreed` ones too.
    async fn look_for_members(&self, agreed: Option<&Proposal>) -> Result<Membership, Error> {
        let from_successors = async {
            loop {
                sleep(SHORTEST_PAUSE / 2).await;
                if let Some(agreed) = agreed
                    && let Some(membership) = self.completed(agreed).await
                {
                    return membership;
                }
            }
        };
        let known = tokio::select! {
            biased;
            known = self.local_membership() => known?,
            later = from_successors => return Ok(later),
        };
        match known.stage() {
            Some(Stage::Joint) => Ok(self.completed(known.latest()).await.unwrap_or(known)),
            _ => Ok(known),
        }
    }

    /// A chain that has reached the era of `change`, from one of its new places. Until there is one,
    /// no other call goes there: a newcomer counts for nothing, and may never come.
    async fn completed(&self, change: &Proposal) -> Option<Membership> {
        let genesis = self.genesis().await.ok()?;
        let ask = |stub| checked_membership(stub, &genesis, true);
        let places = self.transport.beyond_the_round(&urls_of(change));
        let mut answers: FuturesUnordered<_> =
            places.into_iter().map(|index| self.transport.ask_once(index, ask)).collect();
        while let Some(answer) = answers.next().await {
            if let Some(chain) = answer.ok().filter(|it| it.present().serial >= change.serial) {
                return Some(chain);
            }
        }
        None
    }

    async fn ask_membership(&self, local: bool) -> Result<Membership, Error> {
        let genesis = self.genesis().await?;
        let genesis = &*genesis;
        let ask = |_, stub, _| checked_membership(stub, genesis, local);
        self.transport.hedge_with(self.transport.haste(), 0, ask).await.map(|(_, it)| it)
    }
}

/// One coordinator's membership. One that lacks its signatures is as good as none.
pub(crate) async fn checked_membership(
    mut stub: Stub,
    genesis: &GenesisFile,
    local: bool,
) -> Result<Membership, ApiError> {
    let mut request = tonic::Request::new(local.to_wire());
    if local {
        request.extensions_mut().insert(AnyEra);
    }
    let answer = stub.get_membership(request).await;
    let membership = decode(answer.map_err(no_answer)?.into_inner())?;
    genesis.check_membership(&membership).map_err(ApiError::unavailable)?;
    Ok(membership)
}

impl Signer {
    /// Consents, as a coordinator, to a proposal from [`Membership::propose`]. The change begins
    /// when a majority has consented to the same one.
    pub async fn consent(&self, proposal: Proposal) -> Result<(), Error> {
        self.give_consent(None, proposal).await
    }

    /// The same, but refused once the members are no longer those with the serial `era`. A list that
    /// was made from them would undo any change that has been completed since.
    pub async fn consent_in_era(&self, era: u64, proposal: Proposal) -> Result<(), Error> {
        self.give_consent(Some(era), proposal).await
    }

    async fn give_consent(&self, era: Option<u64>, proposal: Proposal) -> Result<(), Error> {
        let mut others = self.client().transport.round_size() - 1;
        loop {
            let MarketStatus { time: signed_at, lease_time, .. } =
                self.client().trusting_one().market().await?;
            // The market refuses that date in any era that begins after this look.
            if let Some(era) = era
                && let membership = self.client().agreed_membership().await?
                && membership.present().serial != era
                && membership.agreements().all(|it| it.proposal != proposal)
            {
                return Err(ApiError::from(Refusal::StaleConsent).into());
            }
            let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
            let stale = match self.settle(consent.into(), None).await {
                Err(error) if error.is(RefusalCode::StaleConsent) => error,
                answer => return answer.map(drop),
            };
            // The same consent, with a later date, may have come first.
            let pledges = self.client().agreed_membership().await?.pledges;
            let mut own = pledges.iter().filter(|it| it.coordinator == self.account());
            if own.any(|it| it.consent.proposal == proposal) {
                return Ok(());
            }
            // Or the date was false.
            others = others.checked_sub(1).ok_or(stale)?;
            self.client().move_on();
        }
    }
}
