//! The audit of a network whose rules have changed.

use coppice_audit::audit;
use coppice_client::Operator;
use coppice_market::*;
use coppice_testbed::Cluster;

use crate::network::{lease, payments, registration};
use crate::transcript::Transcript;
use crate::{Doctor, THIEF};

fn set(name: &str, value: u64) -> Change {
    Change::Set(RuleValue { name: name.into(), value })
}

fn governs_from(transcript: &mut Transcript, first_entry: u64) {
    transcript.amendments[0].status = AmendmentStatus::InForce { since: Timestamp(0), first_entry };
}

const DOCTORS: &[(&str, Doctor)] = &[
    ("is not the order fee", |it| it.amendments.clear()),
    ("is not the registration fee", |it| it.amendments.clear()),
    ("took more than it may", |it| governs_from(it, u64::MAX)),
    ("is not the order fee", |it| governs_from(it, 0)),
    ("consents of a majority", |it| it.amendments[0].consents.truncate(1)),
    ("consents of a majority", |it| it.amendments[0].amendment.changes.push(set("price", 1))),
    ("no time to leave", |it| it.amendments[0].due_at = it.amendments[0].agreed_at),
];

#[tokio::test(flavor = "multi_thread")]
async fn each_entry_is_judged_by_the_rules_of_its_time() {
    let cluster = Cluster::builder(3).genesis(|genesis| {
        let rules = &mut genesis.rules;
        (rules.offer_lifetime, rules.lease_allowance) =
            (Span::seconds(3_600), Span::seconds(3_600));
        (rules.slash_delay, rules.unbonding_delay) = (Span(500), Span(100));
    });
    let cluster = cluster.start().await;
    let (payer, transfer) =
        (cluster.signer().await, Instruction::Transfer { to: THIEF, amount: Amount(1) });
    payer.order(transfer.clone()).await.unwrap();
    let changes = [("order_fee", 7), ("registration_fee", 9), ("minimum_stake", 8_000_000)];
    cluster.amend(changes.map(|(name, value)| set(name, value)).into()).await;

    payer.order(transfer).await.unwrap();
    Operator::register(payer, registration()).await.unwrap().submit(&payments()).await.unwrap();
    let (forger, offer) = lease(&cluster).await;
    forger.deliver(&offer, "trust me".into()).await.unwrap();

    let truth = Transcript::of(&cluster.client()).await;
    let found = audit(&truth).await.unwrap();
    assert_eq!((found.objections, found.amendments, found.slashes), (vec![], 1, 1));
    for (expected, doctor) in DOCTORS {
        let mut doctored = truth.clone();
        doctor(&mut doctored);
        let objections = audit(&doctored).await.unwrap().objections;
        assert!(objections.iter().any(|it| it.contains(expected)), "{expected}: {objections:?}");
    }
}
