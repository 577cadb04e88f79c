//! Giving a registered rollup its contract.

use coppice_client::Client;
use coppice_ethereum::{BridgeReader, Poster, RollupHead, deploy_roster};
use coppice_proof::{Address, Profile, RollupName, Sequence};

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
    let (genesis, mut opening) = (client.genesis().await?, opening_of(client, name, from).await?);
    let chain = poster.chain().clone();
    let bridge = genesis.market().bridge.filter(|it| it.contract.chain_id == chain.id());
    let certifier = match bridge {
        Some(founding) => BridgeReader::check(chain, founding).await?.contract().address,
        None => {
            let members = client.agreed_membership().await?.present().addresses();
            let roster = deploy_roster(poster, genesis.id(), &members, governor, notice).await?;
            opening = opening_of(client, name, from).await?;
            roster
        }
    };
    let (head, ref profile) = opening;
    let contract =
        coppice_ethereum::deploy_rollup(poster, certifier, settler, (name, profile), head).await?;
    match opening_of(client, name, from).await {
        Ok(now) if now == opening => {
            Ok(Deployed { contract, roster: bridge.is_none().then_some(certifier) })
        }
        Ok(_) | Err(Error::Mismatch(_)) => Err(Error::Mismatch(format!(
            "the start or the terms of {name}/{from} have changed while the contract at {contract} \
             was being finalized, so it cannot take that batch. Deploy another"
        ))),
        Err(error) => Err(coppice_ethereum::Error::InDoubt(format!(
            "the contract is at {contract}, but {name}/{from} may no longer start where it does: {error}"
        ))
        .into()),
    }
}

/// What a contract pins that takes no batch before `from`. Each transaction takes minutes to be finalized,
/// and the operator may rewind meanwhile, so this is read again after each.
async fn opening_of(
    client: &Client,
    name: RollupName,
    from: Sequence,
) -> Result<(RollupHead, Profile), Error> {
    let rollup = client.agreed_rollup(name).await?;
    let first = LineageReader::default().read(client, name, from).await?.opening(from)?;
    Ok((RollupHead { next: from, ..first }, client.profile_in(&rollup, first.next).await?))
}
