//! Proposes payments that nobody ordered, and verdicts that no majority gave.

use std::sync::Arc;

use async_trait::async_trait;
use coppice_market::{Amount, BootId, Delivery, Instruction, Order, ProofFinding};
use coppice_proof::{Address, Digest, ProofId};
use coppice_protocol::log::{Attestation, Finding, Record};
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
        let theft = SignedRequest::new(
            key,
            self.0.network(),
            victim,
            Order { nonce, id: None, instruction },
        );
        self.0.propose(Record::Request(theft.clone())).await;
        self.0.propose(Record::Request(SignedRequest { signer: victim, ..theft })).await;
    }

    /// Makes up the numbers with its own verdict twice, others' names, and a stranger's key.
    async fn rule_alone(&self, request: SignedRequest) -> Option<()> {
        let (seat, delivery) = (&self.0, request.open::<Delivery>(self.0.network()).ok()?);
        let lease = seat.node.reads.prover(delivery.account).await.ok()?.assignments.pop()?;
        let is_bad = delivery.request.proof.size < 100;
        let valid = is_bad.then_some(ProofId(Digest::ZERO));
        let finding = ProofFinding { task: lease.task.digest(), valid };
        let own = seat.attestation(&[(request.clone(), finding)]);

        let members = (0..).map(BootId).zip(&seat.node.genesis().coordinators);
        let as_others = members.map(|(boot, member)| {
            seat.seal(Attestation { coordinator: member.address, boot, ..own.clone() })
        });
        let stranger = Key::from_seed(b"stranger");
        let unknown = Attestation { coordinator: stranger.address(), ..own.clone() };
        let unknown = coppice_protocol::log::NodeSigned::new(&stranger, seat.network(), unknown);
        let attestations = as_others.chain([seat.seal(own.clone()), unknown]).collect();
        let findings = vec![(request.clone(), Finding::Proof(finding))];
        seat.propose(Record::Vetted { findings, attestations }).await;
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
