//! The only coordinator that the user has named lies about what is no amount.

use bytes::Bytes;
use coppice_market::{
    AgreedAmendment, Amendment, AmendmentStatus, Change, LeaseTime, RuleValue, Timestamp,
};
use coppice_protocol::{Key, proto};
use coppice_testbed::Call;
use tokio::task::spawn_blocking;

use super::{NODES, Stage};

#[tokio::test(flavor = "multi_thread")]
async fn a_made_up_limit_refuses_no_batch() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice rollup register x").await.succeeded();
    let mut rulebook = stage.onlooker.rulebook().await.unwrap();
    let changes = vec![Change::Set(RuleValue { name: "max_batch_bytes".into(), value: 100_000 })];
    rulebook.amendments.push(AgreedAmendment {
        amendment: Amendment { serial: 1, changes },
        era: 0,
        consents: Vec::new(),
        agreed_at: LeaseTime(1),
        due_at: LeaseTime(1),
        status: AmendmentStatus::InForce { since: Timestamp(1), first_entry: 1 },
    });
    stage.proxies.follow(move |call| {
        let rulebook = rulebook.clone();
        async move {
            match (call.node, call.method()) {
                (0, "GetRules") => call.answer::<proto::Rulebook>(rulebook),
                _ => call.forward().await,
            }
        }
    });
    person.user.write("batch.txt", "alice pays bob\n".repeat(100_000));
    person.run("coppice batch submit batch.txt").await.succeeded();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_machine_is_given_another_s_earnings() {
    fn rename(bytes: Bytes) -> Bytes {
        let mut bytes = Vec::from(bytes);
        while let Some(at) = bytes.windows(4).position(|it| it == b"busy") {
            bytes[at..][..4].copy_from_slice(b"lazy");
        }
        bytes.into()
    }
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    let daemon = person.user.start("coppice prover run --machine busy --stake 5000000");
    // The leases of a wide batch are read in another way than those of a narrow one.
    person.run("coppice rollup register x --system stand-in --depth 3 --leaf-work 1ms --merge-work 1ms").await.succeeded();
    let submit = "coppice batch submit batch.txt --wait";
    person.run(&format!("{submit} && {submit} --leaves 1")).await.succeeded();
    drop(daemon);
    stage.proxies.follow(async |call: Call| match (call.node, call.method()) {
        (0, "WatchTree" | "ListAttempts") => call.forward_altering(rename).await,
        _ => call.forward().await,
    });
    let text = person.run("coppice ledger export").await.text;
    assert!(text.contains("busy") && !text.contains("lazy"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_only_pulses_hides_no_event_and_no_entry() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice rollup register x && coppice batch submit batch.txt").await.succeeded();
    stage.proxies.follow(async |call: Call| match (call.node, call.method()) {
        (0, "WatchRollup" | "FollowLedger") => call.pulse_for_ever(),
        _ => call.forward().await,
    });
    let account = person.signer.account();
    let followers = [
        "batch watch x --cursor 0",
        "ledger follow --from 0",
        &format!("ledger follow {account} --from 0"),
    ]
    .map(|line| person.user.start(&format!("coppice {line}")));
    spawn_blocking(move || followers.map(|it| it.read_until("x/0"))).await.unwrap();
}
