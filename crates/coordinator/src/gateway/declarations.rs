//! Gathers a majority's votes on what a proof system declares for a new rollup's profile.
//!
//! The declaration sets the rollup's fees and limits for good, so no one coordinator may choose it.

use std::sync::Arc;

use bytes::Bytes;
use coppice_proof::{Address, CheckError, Declaration, Profile};
use coppice_protocol::log::{CertifiedRegistration, DeclarationVote, Sealed};
use coppice_protocol::{ApiError, NetworkId, SignedRequest, codec};
use coppice_worker::LocalWorker;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::log::Identity;
use crate::peers::{Peers, Topic};
use crate::replica::Replica;
use crate::timeouts::DECLARATION_VOTE_TIMEOUT;

type Vote = Sealed<DeclarationVote>;

/// Votes on declarations, and asks the other coordinators to.
pub(crate) struct Declarations {
    pub(crate) network: NetworkId,
    pub(crate) identity: Arc<Identity>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) worker: Arc<LocalWorker>,
}

impl Declarations {
    /// The `request` to register `profile`, with a quorum of votes. A profile that this node's own
    /// proof system rejects goes no further, which saves its operator the registration fee.
    pub(super) async fn certify(
        &self,
        request: SignedRequest,
        profile: &Profile,
    ) -> Result<CertifiedRegistration, ApiError> {
        let (declaration, own_vote) = self.vote(profile).await?;
        let (own, quorum) = (self.replica.own, self.replica.membership.lock().quorum());
        let others = quorum.members().into_iter().filter(|&member| member != own);
        let mut answers: FuturesUnordered<_> =
            others.map(|peer| self.ask(peer, profile, &declaration)).collect();
        let mut votes = vec![(own, own_vote)];
        while !quorum.is_met(|member| votes.iter().any(|(voter, _)| *voter == member)) {
            let too_few = || ApiError::unavailable("no majority agrees on this profile's costs");
            votes.extend(answers.next().await.ok_or_else(too_few)?);
        }
        let votes = votes.into_iter().map(|(_, vote)| vote).collect();
        Ok(CertifiedRegistration { request, declaration, votes })
    }

    /// Answers a peer's request for this node's vote.
    pub(crate) async fn answer(&self, question: &[u8]) -> Option<Bytes> {
        let (_, vote) = self.vote(&codec::decode(question)?).await.ok()?;
        Some(codec::encode(&vote))
    }

    async fn vote(&self, profile: &Profile) -> Result<(Declaration, Vote), CheckError> {
        let declaration = self.worker.checkers.validate(profile.clone()).await?;
        let vote = DeclarationVote::new(self.replica.own, profile, &declaration);
        Ok((declaration, self.identity.seal(vote)))
    }

    /// A peer's vote, if it is properly signed and for this `declaration`.
    async fn ask(
        &self,
        peer: Address,
        profile: &Profile,
        declaration: &Declaration,
    ) -> Option<(Address, Vote)> {
        let question = self.peers.message(Topic::Declaration, profile);
        let vote: Vote = self.peers.ask(peer, question, DECLARATION_VOTE_TIMEOUT).await?;
        vote.clone().open(self.network)?.is(peer, profile, declaration).then_some((peer, vote))
    }
}
