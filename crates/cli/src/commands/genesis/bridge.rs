//! The part of a founding that makes a network's money a token on Ethereum.

use coppice_ethereum::{BridgeReader, BridgeTerms, Chain, NodeUrl, next_address, token_decimals};
use coppice_market::{Amount, Bridge, BridgeContract, Span};
use coppice_proof::Address;
use coppice_protocol::GenesisFile;

use crate::failure::{Failure, Outcome};
use crate::options::EthereumOptions;
use crate::time::length;

/// The ledger counts millionths of a token, so that 64 bits hold any supply.
const LEDGER_DECIMALS: u8 = 6;
/// An amendment's notice is twice this, so a prover has days in which to see one and cash out.
const UNBONDING_DELAY: Span = Span::seconds(3 * 24 * 3_600);
/// One fee can open about six holdings, and a relay pays 1,200 gas to publish each.
const ORDER_FEE: Amount = Amount(50_000);
/// Anybody may end a network whose sheets stop for the timeout, so that must outlast a day's outage.
const LEAST_TIMEOUT: u64 = 24 * Bridge::SHEET_INTERVAL;

#[derive(clap::Args)]
#[command(next_help_heading = "Real money")]
pub(super) struct BridgeOptions {
    /// Make this ERC-20 the network's money, for good. It needs three coordinators or more
    #[arg(long, value_name = "ADDRESS", requires = "deployer", conflicts_with_all = ["faucet", "fund"])]
    token: Option<Address>,
    /// Who will run `coppice bridge deploy`. That must be its very next transaction
    #[arg(long, value_name = "ADDRESS", requires = "token")]
    deployer: Option<Address>,
    /// How many of the token's smallest units are one of the ledger's [default: a millionth of a token]
    #[arg(long, value_name = "N", requires = "token")]
    unit: Option<u64>,
    #[command(flatten)]
    ethereum: EthereumOptions,
}

impl BridgeOptions {
    /// Names the bridge, if there is to be one, and sets the rules that real money calls for.
    pub(super) async fn apply(&self, genesis: &mut GenesisFile) -> Outcome {
        let Some((token, deployer)) = self.token.zip(self.deployer) else { return Ok(()) };
        let chain = self.ethereum.connect(None).await?;
        let decimals = token_decimals(&chain, token).await?;
        let millionth = 10_u64.checked_pow(decimals.saturating_sub(LEDGER_DECIMALS).into());
        let unit = self.unit.or(millionth).ok_or_else(|| {
            Failure::bad_input(
                "bad_token",
                format!("the token has {decimals} decimals; give --unit"),
            )
        })?;
        let address = next_address(&chain, deployer).await?;
        genesis.bridge = Some(BridgeContract { chain_id: chain.id(), address, token, unit });
        (genesis.rules.unbonding_delay, genesis.rules.order_fee) = (UNBONDING_DELAY, ORDER_FEE);
        Ok(())
    }
}

/// The terms of the network's bridge, if it has one. It fails unless that is the contract which the file
/// describes, by the founder's own Ethereum node, and the network could live with it.
pub(super) async fn check(
    genesis: &GenesisFile,
    ethereum: Option<&NodeUrl>,
) -> Outcome<Option<BridgeTerms>> {
    let Some(contract) = genesis.bridge else { return Ok(None) };
    let advice =
        "this network has a bridge, so set `ethereum` in node.toml to your Ethereum node's URL";
    let url = ethereum.ok_or_else(|| Failure::bad_input("bad_config", advice))?;
    let chain = Chain::connect(url, Some(contract.chain_id)).await?;
    let (latest, bridge) = (chain.latest().await?, BridgeReader::new(chain, contract));
    let Some(state) = bridge.state(latest).await? else {
        let advice =
            format!("there is no bridge at {} yet; run `coppice bridge deploy`", contract.address);
        return Err(Failure::bad_input("no_contract", advice));
    };
    // Until then its deployer could have a reorg put other code at that address.
    if bridge.state(bridge.chain().finalized().await?).await?.is_none() {
        let advice = "the bridge's deployment is not finalized yet; try again in a few minutes";
        return Err(Failure::bad_input("no_contract", advice));
    }
    let founders = genesis.coordinators.iter().map(|it| it.address).collect();
    let terms = bridge.check_founding(genesis.id().0, &founders).await?;
    let flaw = if state.is_frozen {
        "the bridge is frozen; make a new genesis file, and deploy another".into()
    } else if state.posted.number > 0 {
        "this network has run already. Start `coppice node` on the empty directory, and it catches up".into()
    } else if u64::from(terms.timeout) < LEAST_TIMEOUT {
        format!(
            "the bridge's timeout is {}, so a short outage would end the network; deploy another with {} or more",
            seconds(terms.timeout.into()),
            seconds(LEAST_TIMEOUT)
        )
    } else {
        return Ok(Some(terms));
    };
    Err(Failure::bad_input("wrong_contract", flaw))
}

/// The genesis file does not have these, so each founder must read them.
pub(super) fn describe(
    BridgeTerms { cap, guardian, dispute_period, timeout }: BridgeTerms,
) -> String {
    format!(
        "The bridge is this network's. Go on only if you agreed to its terms:\n  \
         guardian {guardian}, dispute period {}, timeout {}, cap {cap}\n",
        seconds(dispute_period.into()),
        seconds(timeout.into())
    )
}

fn seconds(count: u64) -> String {
    length(Span::seconds(count))
}
