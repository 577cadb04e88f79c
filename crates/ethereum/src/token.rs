//! ERC-20 tokens, and the one that local chains get.

use alloy_primitives::U256;
use alloy_provider::Provider;
use coppice_proof::Address;
use serde_json::Value;

use crate::abi::{self, Token, bytecode};
use crate::chain::{Block, Chain};
use crate::error::Error;
use crate::poster::Poster;
use crate::transaction::Transaction;

/// How many decimal places a `token` has. It fails for what is no ERC-20.
pub async fn token_decimals(chain: &Chain, token: Address) -> Result<u8, Error> {
    chain.read(token, Token::decimalsCall, chain.latest().await?).await
}

/// How much of a `token` an `owner` has, in its smallest units.
pub async fn token_balance(
    chain: &Chain,
    token: Address,
    owner: Address,
    at: Block,
) -> Result<u128, Error> {
    let call = Token::balanceOfCall { owner: abi::address(owner) };
    Ok(chain.read(token, call, at).await?.saturating_to())
}

/// Sets an account's ether to 1,000 and mines a block, which only an anvil does.
pub async fn give_ether(chain: &Chain, owner: Address) -> Result<(), Error> {
    let wei = format!("{:#x}", 10_u128.pow(21));
    chain.node.raw_request::<_, Value>("anvil_setBalance".into(), (owner, wei)).await?;
    Ok(chain.node.raw_request::<_, Value>("anvil_mine".into(), [1]).await.map(drop)?)
}

/// Deploys a token of 18 decimal places that anybody may [`mint`].
pub async fn deploy_test_token(poster: &mut Poster) -> Result<Address, Error> {
    poster.create(bytecode::TEST_TOKEN, &[]).await
}

/// Gives an `account` so many of a test token's smallest units.
pub async fn mint(
    poster: &mut Poster,
    token: Address,
    account: Address,
    amount: u128,
) -> Result<(), Error> {
    token_decimals(poster.chain(), token).await?;
    let call = Token::mintCall { account: abi::address(account), amount: U256::from(amount) };
    poster.send(Transaction::call(token, &call)).await.map(drop)
}
