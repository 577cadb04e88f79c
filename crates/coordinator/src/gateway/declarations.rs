//! Validates the profile that an order gives to a rollup, and gathers the votes on its declaration.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{DeclarationVote, Instruction, Order, Refusal, Signed};
use coppice_proof::{Digest, Profile};
use coppice_protocol::log::{NodeSigned, Record, Request};
use coppice_protocol::{ApiError, NetworkId, SignedRequest, codec};
use coppice_worker::Checkers;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::log::Identity;
use crate::peers::{Peers, Topic};
use crate::replica::Replica;

/// How long a peer may take over its vote. Its backend has as long for the call.
const VOTE_PATIENCE: Duration = Duration::from_secs(10);

/// Votes on declarations, and asks the other coordinators to.
pub(crate) struct Declarations {
    pub(crate) network: NetworkId,
    pub(crate) identity: Arc<Identity>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) checkers: Arc<Checkers>,
}

impl Declarations {
    /// The record for a request without bytes, with the votes that it needs. A profile that this
    /// node's proof system rejects goes no further, so its operator pays nothing.
    pub(super) async fn record(
        &self,
        sealed: SignedRequest,
        request: &Request,
    ) -> Result<Record, ApiError> {
        let Request::Order(order) = request else { return Ok(Record::Request(sealed)) };
        let instruction = &order.request.instruction;
        let Some(profile) = self.replica.look(|market| market.profile_set_by(instruction)).await
        else {
            return Ok(Record::Request(sealed));
        };
        let start = match instruction {
            Instruction::Register(registration) => Some(registration.start),
            _ => None,
        };
        self.checkers.validate(profile.clone(), start).await?;
        let votes = self.gather(order, profile).await?;
        Ok(if votes.is_empty() { Record::Request(sealed) } else { Record::Declared(sealed, votes) })
    }

    /// Collects votes until the market would be content. This node's own may be in the minority.
    async fn gather(
        &self,
        order: &Signed<Order>,
        profile: Profile,
    ) -> Result<Vec<NodeSigned<DeclarationVote>>, ApiError> {
        let question = (order.digest, profile);
        let ask = async |member| {
            let sealed: NodeSigned<DeclarationVote> = if member == self.replica.own {
                self.vote(question.clone()).await?
            } else {
                let message = self.peers.message(Topic::Declaration, &question);
                self.peers.ask(member, message, VOTE_PATIENCE).await?
            };
            Some((sealed.clone().open(self.network)?, sealed))
        };
        let members = self.replica.membership.lock().quorum().members();
        let mut answers = FuturesUnordered::from_iter(members.into_iter().map(ask));
        let (mut votes, mut sealed_votes) = (Vec::new(), Vec::new());
        loop {
            match self.replica.look(|market| market.count_declarations(order, &votes)).await {
                Err(Refusal::TooFewVerdicts { .. }) => {}
                counted => return Ok(counted.map(|_| sealed_votes)?),
            }
            let too_few =
                "no majority of the coordinators' backends agrees on this profile's costs";
            if let Some((vote, sealed)) =
                answers.next().await.ok_or_else(|| ApiError::unavailable(too_few))?
            {
                votes.push(vote);
                sealed_votes.push(sealed);
            }
        }
    }

    /// Answers a peer's request for this node's vote.
    pub(crate) async fn answer(&self, question: &[u8]) -> Option<Bytes> {
        Some(codec::encode(&self.vote(codec::decode(question)?).await?))
    }

    async fn vote(
        &self,
        (order, profile): (Digest, Profile),
    ) -> Option<NodeSigned<DeclarationVote>> {
        let (coordinator, declaration) =
            (self.replica.own, self.checkers.declare(profile.clone()).await.ok()?);
        Some(self.identity.sign(DeclarationVote { coordinator, order, profile, declaration }))
    }
}
