//! Giving a registered rollup its contract.

use coppice_client::Client;
use coppice_ethereum::{BridgeReader, Poster, RollupHead, deploy_roster};
use coppice_proof::{Address, RollupName, Sequence};

use crate::error::Error;
use crate::lineage::LineageReader;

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

/// Deploys a contract that starts with the batch numbered `from`, or with the first after it that is no orphan,
/// and pins that batch's system and settings.
/// It asks the network's bridge for the members if that is on this chain, and otherwise a new roster.
pub async fn deploy_rollup(
    client: &Client,
    poster: &mut Poster,
    (name, from): (RollupName, Sequence),
    RollupParties { settler, governor, notice }: RollupParties,
) -> Result<Deployed, Error> {
    let (genesis, rollup) = (client.genesis().await?, client.agreed_rollup(name).await?);
    let first = LineageReader::default().read(client, name, from).await?.opening(from)?;
    let profile = client.profile_in(&rollup, first.next).await?;
    let chain = poster.chain().clone();
    let bridge = genesis.market().bridge.filter(|it| it.contract.chain_id == chain.id());
    let certifier = match bridge {
        Some(founding) => BridgeReader::check(chain, founding).await?.contract().address,
        None => {
            let members = client.agreed_membership().await?.present().addresses();
            deploy_roster(poster, genesis.id(), &members, governor, notice).await?
        }
    };
    let head = RollupHead { next: from, ..first };
    let contract =
        coppice_ethereum::deploy_rollup(poster, certifier, settler, (name, &profile), head);
    Ok(Deployed { contract: contract.await?, roster: bridge.is_none().then_some(certifier) })
}
