//! A network whose money is a token.

use coppice_ethereum::{
    BridgeTerms, Poster, deploy_bridge, deploy_test_token, deposit, mint, next_address,
};
use coppice_market::BridgeContract;
use coppice_protocol::Key;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn the_overview_follows_the_bridge_and_an_account_lists_its_deposit_and_cash_out() {
    let Some(mut browser) = Browser::open().await else { return };
    let Some(chain) = coppice_testbed::anvil().await else { return };
    let (mut poster, key) =
        (Poster::new(chain.chain(), chain.key(0).await.unwrap()), Key::random());
    let (guardian, token) = (poster.sender(), deploy_test_token(&mut poster).await.unwrap());
    mint(&mut poster, token, guardian, 9_000).await.unwrap();
    let address = next_address(poster.chain(), guardian).await.unwrap();
    let contract = BridgeContract { chain_id: poster.chain().id(), address, token, unit: 1 };
    let mut file = None;
    let cluster = Cluster::builder(3).config(|it| it.ethereum = Some(chain.url().clone()));
    let cluster = cluster.genesis(|it| {
        (it.faucet, it.bridge) = (None, Some(contract));
        file = Some(it.market());
    });
    let file = file.unwrap();
    let founders = file.coordinators.iter().map(|it| it.address).collect();
    let terms = BridgeTerms { cap: Amount(9_000), guardian, dispute_period: 1, timeout: 1 << 20 };
    let bridge = deploy_bridge(&mut poster, file.bridge.unwrap(), &founders, terms).await.unwrap();
    let cluster = cluster.start().await;

    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.sees(".card", "none yet").await;
    let (owner, amount) = (key.address(), Amount(9_000));
    deposit(&mut poster, &bridge, owner, amount, None).await.unwrap();
    browser.sees(".card", "9,000 units in 1 deposit").await;
    let cash_out = Instruction::CashOut { to: guardian, amount };
    Signer::new(cluster.client(), key).order(cash_out).await.unwrap();
    chain.skip(std::time::Duration::from_hours(1)).await.unwrap();
    browser.sees(".card", "No. 1, waiting for").await;
    browser.sees("th", "Behind Ethereum").await;
    browser.searches(&owner.to_string()).await;
    browser.sees("td", "Deposit 1 on Ethereum").await;
    browser.sees("td", "Cashed out to").await;
    browser.close().await;
}
