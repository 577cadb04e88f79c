//! The audit of a real network, and of doctored copies of its answers.

#![cfg(test)]

mod amendments;
mod bridge;
mod network;
mod resuming;
mod spans;
mod transcript;

use coppice_audit::audit;
use coppice_market::*;
use coppice_proof::{Address, Digest, StandIn};
use coppice_protocol::{Key, SignedRequest};

use crate::network::Network;
use crate::transcript::Transcript;

const THIEF: Address = Address([7; 20]);

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_network_passes() {
    let mut network = Network::with_a_past().await;
    network.keep_busy().await;
    let mut ends = Vec::new();
    while ends.len() < 5 {
        let found = audit(&network.cluster.client()).await.unwrap();
        assert_eq!((&found.objections, &found.unconfirmed), (&vec![], &vec![]));
        assert!(found.slashes >= 2 && found.rewards >= 1, "{found:?}");
        ends.push(found.supply.next_serial);
        ends.dedup();
    }
}

type Doctor = fn(&mut Transcript);

const LEDGER: &[(&str, Doctor)] = &[
    ("gap or a repeat", |it| _ = it.entries.remove(2)),
    ("gap or a repeat", |it| _ = it.entries.pop()),
    ("the totals are", |it| it.supply.burnt += Amount(1)),
    ("does not bear out", |it| it.accounts.values_mut().for_each(|it| it.stake += Amount(1))),
    ("does not bear out", |it| it.entry(is_reward).to = Pot::Balance(THIEF)),
    ("what the faucet gives", |it| it.entry(|it| it.reason == Reason::Faucet).amount += Amount(1)),
    ("reason does not allow", |it| it.entry(is_slash).to = Pot::Balance(THIEF)),
    ("reason does not allow", |it| it.entry(is_reward).from = Pot::Mint),
    ("did not pay", |it| it.entry(|it| it.reason == Reason::Refund).to = Pot::Balance(THIEF)),
    ("was not abandoned", |it| it.batches.values_mut().for_each(|it| it.abandonment = None)),
    ("was not abandoned", |it| it.split(|it| it.reason == Reason::Refund && is_of_epoch_1(it))),
    ("in escrow again", |it| it.split(|it| it.reason == Reason::Refund)),
    ("overdraws", |it| it.entry(|it| it.reason == Reason::Stake).amount = Amount(u64::MAX)),
    ("in no accepted batch's tree", |it| {
        if let Reason::Reward(lease) = &mut it.entry(is_reward).reason {
            lease.job.position.index += 1;
        }
    }),
    ("pays for a job again", |it| it.split(is_reward)),
    ("come with its batch's fee", |it| it.split(|it| matches!(it.reason, Reason::HandlingFee(_)))),
    ("slashes a lease again", |it| it.split(is_slash)),
];

const EVIDENCE: &[(&str, Doctor)] = &[
    ("there is no evidence", |it| it.slashes.clear()),
    ("for another slash", |it| it.expiry().slash.amount += Amount(1)),
    ("settled too soon", |it| {
        if let Evidence::Expiry { term, settled_at, .. } = &mut it.expiry().slash.evidence {
            *settled_at = term.claimed_at;
        }
    }),
    ("no time to make good", |it| {
        if let Evidence::Expiry { term, settled_at, .. } = &mut it.expiry().slash.evidence {
            *settled_at = term.make_good_until(coppice_market::Span(1));
        }
    }),
    ("did not sign this", |it| {
        if let Evidence::Expiry { claim, .. } = &mut it.expiry().slash.evidence {
            let mut signed = SignedRequest::decode(claim.clone()).unwrap();
            signed.signer = THIEF;
            *claim = signed.encode();
        }
    }),
    ("of another proof", |it| it.forgery().proof = Some("other bytes".into())),
    ("no majority", |it| it.forgery().verdicts = None),
    ("no majority", |it| {
        if let Evidence::Forgery { task, .. } = &mut it.forgery().slash.evidence {
            task.statement.transactions = Digest::ZERO;
        }
    }),
    ("no majority", |it| {
        let members = &mut it.membership.eras[0].agreement.proposal.members;
        (1..).zip(&mut members[1..]).for_each(|(byte, it)| it.address = Address([byte; 20]));
    }),
    ("the proof is valid", |it| {
        let (network, checker) = (it.genesis.id(), StandIn::new(it.genesis.stand_in));
        let report = it.forgery();
        let Slash { lease, prover, .. } = report.slash;
        if let Evidence::Forgery { task, delivery, .. } = &mut report.slash.evidence {
            let proof = report.proof.insert(checker.solve(task, &|| false).unwrap());
            let honest = Claim::from(lease).deliver(Blob::of(proof));
            *delivery = SignedRequest::new(&Key::random(), network, prover, honest).encode();
        }
    }),
];

fn is_reward(entry: &Entry) -> bool {
    matches!(entry.reason, Reason::Reward(_))
}

fn is_of_epoch_1(entry: &Entry) -> bool {
    matches!(entry.from, Pot::Escrow(batch) if batch.epoch.0 == 1)
}

fn is_slash(entry: &Entry) -> bool {
    matches!(entry.reason, Reason::Slash(_))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_doctored_answer_is_caught() {
    let network = Network::with_a_past().await;
    let truth = Transcript::of(&network.cluster.client()).await;
    assert_eq!(audit(&truth).await.unwrap().objections, [""; 0]);

    for (expected, doctor) in LEDGER.iter().chain(EVIDENCE) {
        let mut doctored = truth.clone();
        doctor(&mut doctored);
        let objections = audit(&doctored).await.unwrap().objections;
        assert!(objections.iter().any(|it| it.contains(expected)), "{expected}: {objections:?}");
        resuming::assert_same_findings(&truth, &doctored).await;
    }
    resuming::assert_same_findings(&truth, &truth).await;
    resuming::assert_rewrites_are_noticed(&truth).await;

    let (mut framed, network) = (truth.clone(), truth.genesis.id());
    let slash = &mut framed.expiry().slash;
    if let Evidence::Expiry { claim, .. } = &mut slash.evidence {
        let offer = Claim::from(slash.lease);
        *claim = SignedRequest::new(&Key::random(), network, slash.prover, offer).encode();
    }
    assert_eq!(audit(&framed).await.unwrap().unconfirmed.len(), 1);
    resuming::assert_same_findings(&truth, &framed).await;
}
