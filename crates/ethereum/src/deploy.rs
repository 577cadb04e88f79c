//! Creating contracts from the bytecode that this program embeds.

use std::collections::BTreeSet;

use alloy_primitives::U256;
use alloy_sol_types::SolValue;
use coppice_market::BridgeFounding;
use coppice_proof::Address;

use crate::abi::{self, BridgeParameters, address_under, bytecode};
use crate::bridge::{BridgeReader, BridgeTerms};
use crate::chain::Chain;
use crate::error::Error;
use crate::poster::Poster;
use crate::token::token_balance;
use crate::transaction::Transaction;

/// Where a contract will be if it is the `deployer`'s next transaction.
pub async fn next_address(chain: &Chain, deployer: Address) -> Result<Address, Error> {
    Ok(address_under(deployer, chain.nonce(deployer, chain.latest().await?).await?))
}

/// Deploys the bridge that a genesis file names, or finds that it has been. The network's id covers the
/// address, so it must be the sender's next transaction.
pub async fn deploy_bridge(
    poster: &mut Poster,
    BridgeFounding { network, contract }: BridgeFounding,
    founders: &BTreeSet<Address>,
    terms: BridgeTerms,
) -> Result<BridgeReader, Error> {
    let (chain, sender, address) = (&poster.chain().clone(), poster.sender(), contract.address);
    poster
        .persist(|| async {
            token_balance(chain, contract.token, address, chain.latest().await?).await
        })
        .await?;
    let arguments = BridgeParameters {
        network: network.0.into(),
        token: abi::address(contract.token),
        unit: U256::from(contract.unit),
        cap: terms.cap.0,
        founders: abi::addresses(founders),
        guardian: abi::address(terms.guardian),
        disputePeriod: terms.dispute_period,
        timeout: terms.timeout,
    };
    let creation = &Transaction::create(bytecode::BRIDGE, &arguments.abi_encode_params());
    let wanted = |at| async move {
        if chain.has_code(address, at).await? {
            return Ok(None);
        }
        let next = address_under(sender, chain.nonce(sender, at).await?);
        if next != address {
            return Err(Error::Refused(format!(
                "the genesis file names a bridge at {address}, but the next contract of {sender} will be \
                 at {next}. Use the deployer's wallet. If that has sent a transaction since, or its deployment \
                 has failed, make the file anew"
            )));
        }
        Ok(Some(creation.clone()))
    };
    poster.finish(wanted).await?;
    let reader = BridgeReader::new(chain.clone(), contract);
    if poster.persist(|| reader.check_founding(network, founders)).await? != terms {
        let message = format!("the bridge at {address} was deployed before, with other terms");
        return Err(Error::WrongContract(message));
    }
    Ok(reader)
}
