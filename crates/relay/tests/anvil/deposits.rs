//! Founding a bridge, and putting tokens in.

use alloy_primitives::U256;
use coppice_ethereum::{
    BridgeReader, Chain, Error, Poster, deploy_bridge, deposit, deposit_each, freeze, mint,
};
use coppice_market::{Amount, BridgeContract, BridgeFounding, DEAD_ADDRESS};
use coppice_proof::{Address, Digest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::world::{FUNDS, NETWORK, World, addresses, chargeCall, chargeSenderCall, keys, terms};

#[tokio::test]
async fn deposits_are_read_back_in_order_and_a_repeat_makes_no_second() {
    let Some(world) = World::start().await else { return };
    let (poster, bridge, owner) = (&mut world.poster(), &world.bridge, world.owner.address());
    let nonce = poster.next_nonce().await.unwrap() + 1;
    let first = deposit(poster, bridge, owner, Amount(70), None).await.unwrap();
    assert_eq!(deposit(poster, bridge, owner, Amount(70), Some(nonce)).await, Ok(first));
    let other = deposit(poster, bridge, owner, Amount(71), Some(nonce)).await.unwrap_err();
    assert_eq!(other, Error::NonceUsed(nonce));
    let credits = Vec::from_iter(keys("prover", 300).iter().map(|it| (it.address(), Amount(2))));
    deposit_each(poster, bridge, &credits).await.unwrap();

    let finalized = bridge.chain().finalized().await.unwrap();
    let state = bridge.state(finalized).await.unwrap().unwrap();
    assert_eq!((state.inflow_count, state.deposited), (301, Amount(670)));
    let all = bridge.inflows(1..=301, finalized).await.unwrap();
    assert_eq!(all[0], first.inflow);
    assert_eq!(Vec::from_iter(all[1..].iter().map(|it| (it.account, it.amount))), credits);
    assert_eq!(bridge.inflows(2..=257, finalized).await.unwrap(), all[1..257]);
    assert!(bridge.inflows(301..=302, finalized).await.is_err());
    assert_eq!(world.tokens(owner).await, FUNDS - 670);
}

#[tokio::test]
async fn only_the_bridge_that_the_genesis_file_describes_passes_the_check() {
    let Some(world) = World::start().await else { return };
    let (contract, founders) = (world.bridge.contract(), addresses(&world.members));
    let (founding, terms) =
        (BridgeFounding { network: NETWORK, contract }, terms(world.owner.address()));
    let nonce = world.poster().next_nonce().await;
    deploy_bridge(&mut world.poster(), founding, &founders, terms).await.unwrap();

    let check = async |contract, network, founders| {
        let reader = BridgeReader::new(world.anvil.chain(), contract);
        reader.check_founding(network, &founders).await.unwrap_err().to_string()
    };
    let (unit, token) = (1, contract.address);
    for (said, cause) in [
        (check(contract, Digest::ZERO, founders.clone()).await, "another network's"),
        (check(contract, NETWORK, addresses(&keys("other", 5))).await, "other founders"),
        (
            check(BridgeContract { unit, ..contract }, NETWORK, founders.clone()).await,
            "another unit",
        ),
        (
            check(BridgeContract { token, ..contract }, NETWORK, founders.clone()).await,
            "another token",
        ),
    ] {
        assert!(said.contains(cause), "{said}");
    }
    let contract = BridgeContract { address: terms.guardian, ..contract };
    let elsewhere = BridgeFounding { contract, ..founding };
    let refusal =
        deploy_bridge(&mut world.poster(), elsewhere, &founders, terms).await.unwrap_err();
    assert!(refusal.to_string().contains("make the file anew"), "{refusal}");
    assert_eq!(world.poster().next_nonce().await, nonce);
    let wrong = Chain::connect(world.anvil.url(), Some(1)).await.unwrap_err();
    assert_eq!(wrong, Error::WrongChain { expected: 1, found: Chain::LOCAL_ID });
}

#[tokio::test]
async fn a_deposit_that_cannot_be_made_says_why_and_moves_no_token() {
    let Some(world) = World::with_hostile_token().await else { return };
    let (owner, contract) = (world.owner.address(), world.bridge.contract());
    let refused = async |mut poster: Poster, account, amount, cause: &str| {
        let refusal = deposit(&mut poster, &world.bridge, account, Amount(amount), None).await;
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    };
    let nonce = world.poster().next_nonce().await;
    refused(world.poster(), owner, 0, "above zero").await;
    refused(world.poster(), owner, FUNDS + 1, "for a deposit of 1000000000, and not").await;
    refused(world.poster(), owner, FUNDS, "room for 500000000").await;
    for lost in [Address::ZERO, DEAD_ADDRESS, contract.address, contract.token] {
        refused(world.poster(), lost, 5, "nobody could spend").await;
    }
    assert_eq!(world.poster().next_nonce().await, nonce);

    let penniless = keys("penniless", 1).remove(0);
    mint(&mut world.poster(), contract.token, penniless.address(), 1 << 60).await.unwrap();
    refused(Poster::new(world.anvil.chain(), penniless), owner, 5, "for gas").await;
    world.tell_token(chargeCall { fee: U256::ONE }).await;
    refused(world.poster(), owner, 5, "takes a fee").await;
    world.tell_token(chargeCall { fee: U256::ZERO }).await;
    world.tell_token(chargeSenderCall { fee: U256::ONE }).await;
    refused(world.poster(), owner, 6, "takes a fee").await;
    freeze(&mut world.poster(), &world.bridge).await.unwrap();
    refused(world.poster(), owner, 7, "frozen").await;
    assert_eq!((world.tokens(owner).await, world.tokens(contract.address).await), (FUNDS, 0));
}

#[tokio::test]
async fn a_node_that_fails_is_reported_without_the_secret_in_its_url() {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let place = node.local_addr().unwrap();
    let failure = async |scheme: &str| {
        let url = format!("{scheme}://me:secret@{place}/secret?key=secret").parse().unwrap();
        let error = Chain::connect(&url, None).await.unwrap_err();
        let shown = format!("{error} {error:?} {:?}", Chain::new(&url, 1));
        assert!(error.is_transient() && !shown.contains("secret"), "{shown}");
    };
    let refuse = async {
        loop {
            let (mut stream, _) = node.accept().await.unwrap();
            _ = stream.read(&mut [0; 4096]).await;
            _ = stream
                .write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 7\r\n\r\n/secret")
                .await;
        }
    };
    tokio::select! { _ = async { tokio::join!(failure("http"), failure("https")) } => {}, () = refuse => {} }
}

#[tokio::test]
async fn a_node_that_repeats_the_secret_in_its_url_is_not_quoted_on_it() {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let place = node.local_addr().unwrap();
    let url = format!("http://me:secret1@{place}/v2/secret2?key=secret3").parse().unwrap();
    let refuse = async {
        let (mut stream, _) = node.accept().await.unwrap();
        _ = stream.read(&mut [0; 4096]).await;
        let error = r#"{"code":-32002,"message":"bad key: secret1, /v2/secret2?key=secret3"}"#;
        let body = format!(r#"{{"jsonrpc":"2.0","id":0,"error":{error}}}"#);
        let answer = format!("HTTP/1.1 401 No\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(answer.as_bytes()).await.unwrap();
        stream
    };
    let (connected, _stream) = tokio::join!(Chain::connect(&url, None), refuse);
    assert_eq!(connected.unwrap_err(), Error::Node("bad key: ***, /v2/***?key=***".into()));
}

#[tokio::test]
async fn the_secret_is_left_out_of_an_error_wherever_in_its_answer_a_node_puts_that() {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/v2/secret1", node.local_addr().unwrap()).parse().unwrap();
    let error = r#"{"code":-32002,"message":"bad key secret1"}"#;
    let as_result = format!(r#"{{"jsonrpc":"2.0","id":0,"result":{error}}}"#);
    let in_a_batch = format!(r#"[{{"jsonrpc":"2.0","id":0,"error":{error}}}]"#);
    for body in [error, &as_result, &in_a_batch] {
        let refuse = async {
            let (mut stream, _) = node.accept().await.unwrap();
            _ = stream.read(&mut [0; 4096]).await;
            let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            stream.write_all(answer.as_bytes()).await.unwrap();
            stream
        };
        let (connected, _stream) = tokio::join!(Chain::connect(&url, None), refuse);
        assert_eq!(connected.unwrap_err(), Error::Node("bad key ***".into()), "{body}");
    }
}
