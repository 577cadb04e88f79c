//! Proposes payments that nobody ordered, and verdicts that no majority gave.

use std::sync::Arc;

use async_trait::async_trait;
use coppice_market::{Amount, BootId, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::log::{Head, Record, Segment};
use coppice_protocol::{Key, SignedRequest};

use super::{Rogue, Seat, trial};
use crate::network::Tamper;

struct InventedCommands(Arc<Seat>);

impl Tamper for InventedCommands {}

impl InventedCommands {
    /// Under its own name, and then under the victim's.
    async fn rob(&self, victim: Address) {
        let Seat { node, key, .. } = &*self.0;
        let nonce = node.reads.account(victim).await.unwrap().next_nonce;
        let instruction = Instruction::Transfer { to: key.address(), amount: Amount(1) };
        let theft = SignedRequest::new(key, self.0.network(), victim, Order { nonce, instruction });
        self.0.propose(Record::Request(theft.clone())).await;
        self.0.propose(Record::Request(SignedRequest { signer: victim, ..theft })).await;
    }

    /// Makes up the numbers with its own vote twice, strangers' streams, and those under others' names.
    async fn rule_alone(&self, request: SignedRequest) -> Option<()> {
        let seat = &self.0;
        let own = Record::Vote(seat.false_vote(&seat.key, &request).await?);
        seat.propose(own.clone()).await;
        seat.propose(own).await;
        for (boot, member) in (0..).map(BootId).zip(&seat.node.genesis().coordinators) {
            let stranger = Key::from_seed(&[&request.payload[..], &member.address.0].concat());
            let vote = Record::Vote(seat.false_vote(&stranger, &request).await?).encode();
            let (segment, _) =
                Segment::sign(&stranger, seat.network(), boot, Head::default(), &[vote]);
            let mut renamed = segment.to_vec();
            let name = renamed.windows(20).position(|it| it == stranger.address().0).unwrap();
            renamed[name..][..20].copy_from_slice(&member.address.0);
            seat.node.propose(segment).await.unwrap();
            seat.node.propose(renamed.into()).await.unwrap();
        }
        seat.propose(Record::Request(request)).await;
        Some(())
    }
}

#[async_trait]
impl Rogue for InventedCommands {
    fn new(seat: Arc<Seat>) -> Self {
        Self(seat)
    }

    async fn meddle(&self) {
        self.rob(Key::from_seed(b"operator").address()).await;
        for request in self.0.overheard() {
            self.rule_alone(request).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn is_refused_by_every_replica() {
    trial::<InventedCommands>().await;
}
