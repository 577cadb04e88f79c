//! Giving a registered rollup its contract.

use coppice_client::Client;
use coppice_ethereum::{BridgeReader, Poster, RollupHead, deploy_roster};
use coppice_proof::{Address, BatchQuery, RollupName, Sequence};

use crate::error::Error;

/// Whom a rollup's contracts trust.
#[derive(Clone, Copy, Debug)]
pub struct RollupParties {
    /// The only sender that may settle.
    pub settler: Address,
    /// Who names the members to a roster.
    pub governor: Address,
    /// Seconds until those count.
    pub notice: u32,
}

/// A rollup's contracts.
#[derive(Clone, Copy, Debug)]
pub struct Deployed {
    /// The one that settles.
    pub contract: Address,
    /// Its roster, unless it asks the network's bridge.
    pub roster: Option<Address>,
}

/// Deploys a contract that starts with the batch numbered `from`, and pins that batch's system and settings.
/// It asks the network's bridge for the members if that is on this chain, and otherwise a new roster.
pub async fn deploy_rollup(
    client: &Client,
    poster: &mut Poster,
    (name, from): (RollupName, Sequence),
    RollupParties { settler, governor, notice }: RollupParties,
) -> Result<Deployed, Error> {
    let (genesis, rollup) = (client.genesis().await?, client.agreed_rollup(name).await?);
    let state = match from.0.checked_sub(1).map(Sequence) {
        None => rollup.registration.start,
        Some(last) => {
            let record = client.agreed_batch(BatchQuery::latest(name, last)).await?;
            if record.finality.is_none() {
                let advice =
                    format!("{name}/{last} is not final, so no contract can start after it");
                return Err(Error::Mismatch(advice));
            }
            record.admission.end
        }
    };
    let profile = client.profile_in(&rollup, from).await?;
    let chain = poster.chain().clone();
    let bridge = genesis.market().bridge.filter(|it| it.contract.chain_id == chain.id());
    let certifier = match bridge {
        Some(founding) => BridgeReader::check(chain, founding).await?.contract().address,
        None => {
            let members = client.agreed_membership().await?.present().addresses();
            deploy_roster(poster, genesis.id(), &members, governor, notice).await?
        }
    };
    let head = RollupHead { next: from, state };
    let contract =
        coppice_ethereum::deploy_rollup(poster, certifier, settler, (name, &profile), head);
    Ok(Deployed { contract: contract.await?, roster: bridge.is_none().then_some(certifier) })
}
