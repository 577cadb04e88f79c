//! `coppice wallet balance`

use coppice_client::Client;
use coppice_market::Amount;
use coppice_proof::Address;
use serde::Serialize;

use crate::account::Account;
use crate::failure::Outcome;
use crate::options::{EthereumOptions, NetworkOptions, Whose};
use crate::output::Output;
use crate::table::Table;

const EXAMPLES: &str = "\
If the network has a bridge, an Ethereum node also shows the money that is on its way in or out.

Examples:
  coppice wallet balance
  coppice wallet balance 0x5aAe.. --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    ethereum: EthereumOptions,
}

#[derive(Serialize)]
struct Balance {
    #[serde(flatten)]
    account: Account,
    #[serde(skip_serializing_if = "Option::is_none")]
    bridge: Option<InTransit>,
}

/// An account's money between the ledger and the token.
#[derive(Serialize)]
struct InTransit {
    /// All that was ever cashed out to it.
    cashed_out: Amount,
    is_frozen: bool,
    #[serde(flatten)]
    on_chain: Option<OnChain>,
}

/// What only an Ethereum node can tell. Until a freeze, the last three add up to what was cashed out.
#[derive(Serialize)]
struct OnChain {
    arriving: Amount,
    waiting: Amount,
    claimable: Amount,
    claimed: Amount,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { whose, network, ethereum } = arguments;
    let (client, address) = (network.client()?, whose.address()?);
    let balance = match client.genesis().await?.bridge {
        Some(_) => read_bridged(&client, address, &ethereum).await?,
        None => Balance { account: Account::read(&client, address).await?, bridge: None },
    };
    let mut table = balance.account.table();
    balance.bridge.iter().for_each(|it| it.add_to(&mut table));
    output.print(&balance, table);
    Ok(())
}

async fn read_bridged(
    client: &Client,
    address: Address,
    ethereum: &EthereumOptions,
) -> Outcome<Balance> {
    let view = async || client.bridge().await.map(|it| it.expect("the genesis file names it"));
    // No deposit may count twice, or not at all, so none is credited while the account is read.
    let mut before = view().await?;
    let account = loop {
        let account = Account::read(client, address).await?;
        let earlier = std::mem::replace(&mut before, view().await?);
        if earlier.deposit_count == before.deposit_count {
            break account;
        }
    };
    let cashed_out = client.holding(address).await?.cashed_out;
    let mut in_transit = InTransit { cashed_out, is_frozen: before.is_frozen, on_chain: None };
    if ethereum.is_given() {
        let bridge = ethereum.bridge_of(client).await?;
        let latest = bridge.chain().latest().await?;
        let state = bridge.live_state(latest).await?;
        let unread = bridge.inflows(before.deposit_count + 1..=state.inflow_count, latest).await?;
        let mature = bridge.mature_holdings(latest).await?.proof(address);
        let mature = mature.map_or(Amount::ZERO, |(holding, _)| holding.cashed_out);
        let claimed = bridge.paid(address, latest).await?;
        in_transit.is_frozen |= state.is_frozen;
        in_transit.on_chain = Some(OnChain {
            arriving: unread.iter().filter(|it| it.account == address).map(|it| it.amount).sum(),
            waiting: cashed_out.saturating_sub(mature),
            claimable: mature.saturating_sub(claimed),
            claimed,
        });
    }
    Ok(Balance { account, bridge: Some(in_transit) })
}

impl InTransit {
    /// Leaves out what is zero.
    fn add_to(&self, table: &mut Table) {
        if self.is_frozen {
            table.field("FROZEN", "this balance no longer counts; run `coppice bridge escape`");
        }
        let Some(OnChain { arriving, waiting, claimable, claimed }) = self.on_chain else {
            let advice = "--ethereum-url shows what is arriving and claimable";
            table.field("cashed out", format!("{} in all; {advice}", self.cashed_out));
            return;
        };
        let lines = [
            ("arriving", arriving, ", deposited, and not yet credited"),
            ("waiting", waiting, ", cashed out, until a balance sheet with it is mature"),
            ("claimable", claimable, ", with `coppice wallet claim`"),
            ("claimed", claimed, " in all"),
        ];
        for (name, amount, meaning) in lines.into_iter().filter(|it| it.1 > Amount::ZERO) {
            table.field(name, format!("{amount}{meaning}"));
        }
    }
}
