//! Founding a bridge, and putting tokens in.

use coppice_ethereum::{BridgeReader, Chain, Error, deploy_bridge, deposit, deposit_each};
use coppice_market::{Amount, BridgeContract, BridgeFounding};
use coppice_proof::Digest;

use crate::world::{FUNDS, NETWORK, World, addresses, keys, terms};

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
