//! No command shows an amount on one coordinator's word, unless it is told to.

use bytes::Bytes;
use coppice_protocol::Key;
use coppice_testbed::{Call, Reply, eventually};
use tokio::task::spawn_blocking;

use super::{NODES, Stage};

/// Two amounts, and their encodings in protobuf.
const TRUE: (&str, [u8; 3]) = ("777777", [0xb1, 0xbc, 0x2f]);
const FALSE: (&str, [u8; 3]) = ("777778", [0xb2, 0xbc, 0x2f]);

fn falsify(bytes: Bytes) -> Bytes {
    let mut bytes = Vec::from(bytes);
    while let Some(at) = bytes.windows(TRUE.1.len()).position(|it| it == TRUE.1) {
        bytes[at..][..FALSE.1.len()].copy_from_slice(&FALSE.1);
    }
    bytes.into()
}

/// The only coordinator that the user has named changes that amount wherever it occurs.
async fn lie(call: Call) -> Reply {
    if call.node == 0 { call.forward_altering(falsify).await } else { call.forward().await }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coordinator_falsifies_no_amount() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run(&format!("coppice stake deposit {}", TRUE.0)).await.succeeded();
    stage.proxies.follow(lie);

    let address = person.signer.account();
    for command in [
        "wallet balance",
        "stake show",
        "prover status",
        "ledger list",
        "ledger list --from 0",
        &format!("ledger list {address}"),
    ] {
        let shown = async |flag| person.run(&format!("coppice {command} {flag}")).await.text;
        let text = shown("").await.replace(',', "");
        assert!(text.contains(TRUE.0) && !text.contains(FALSE.0), "{text}");
        // A client that has found the other members may ask one of those.
        let is_false =
            async || shown("--trust-one").await.replace(',', "").contains(FALSE.0).then_some(());
        eventually("the false amount", is_false).await;
    }
    let report = person.run("coppice wallet transfer 0x0707070707070707070707070707070707070707 1");
    assert!(report.await.text.replace(',', "").contains(TRUE.0));

    let follower = person.user.start("coppice ledger follow --from 0 --json");
    let told = spawn_blocking(move || follower.read_until("77777")).await.unwrap().concat();
    assert!(told.contains(TRUE.0) && !told.contains(FALSE.0), "{told}");
}
