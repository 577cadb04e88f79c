//! No upgrade makes a bridge, so the money of an earlier release's network never becomes tokens.

use anyhow::{Context, Result, ensure};
use coppice_client::Signer;
use coppice_market::{Amount, Instruction, RefusalCode};
use coppice_protocol::Key;

use crate::network::Network;

/// The network has the id and the price of the file that founded it, and refuses every cash-out.
pub(crate) async fn check(Network { client, genesis, .. }: &Network) -> Result<()> {
    let served = client.genesis().await?;
    ensure!((served.id(), served.bridge) == (genesis.id(), None), "it has another id, or a bridge");
    let rules = client.rulebook().await?.rules;
    let price = rules.iter().find(|it| it.name == "price").context("it has no price")?;
    ensure!(price.value == genesis.rules.price.0, "its price has become {}", price.value);

    let owner = Signer::new(client.clone(), Key::random());
    owner.order(Instruction::Faucet).await?;
    let (to, all) = (owner.account(), client.account(owner.account()).await?.balance);
    for amount in [Amount(1), all] {
        let answer = owner.order(Instruction::CashOut { to, amount }).await;
        ensure!(answer.as_ref().is_err_and(|it| it.is(RefusalCode::NoBridge)), "{answer:?}");
    }
    ensure!(client.account(to).await?.balance == all, "a refused cash-out cost money");
    ensure!(client.market().await?.supply.cashed_out == Amount::ZERO, "money has left");
    Ok(())
}
