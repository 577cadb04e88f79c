//! What a dev network's founders and operators do on its chain: relay, deploy and settle.

use std::convert::Infallible;

use anyhow::Result;
use coppice_client::Client;
use coppice_proof::{RollupName, Sequence};
use coppice_relay::{RollupParties, Settled, Settler, deploy_rollup};
use futures::future::{pending, try_join_all};

use super::News;
use crate::live::Stage;
use crate::live::chain::{Complaints, LocalBridge};

/// Goes on for ever, unless a contract cannot be deployed. Without a chain it does nothing.
pub(super) async fn attend(
    bridge: Option<&LocalBridge>,
    stage: &Stage,
    client: &Client,
    tell: &impl Fn(News),
) -> Result<Infallible> {
    let Some(bridge) = bridge else { return pending().await };
    let rollups = stage.cast.rollups.iter().map(|it| settle(bridge, it.name, client, tell));
    let relay =
        bridge.relay(client, |it| tell(News::Posted { sheet: it.sheet.number, block: it.block }));
    tokio::try_join!(relay, try_join_all(rollups)).map(|(never, _)| never)
}

async fn settle(
    bridge: &LocalBridge,
    rollup: RollupName,
    client: &Client,
    tell: &impl Fn(News),
) -> Result<Infallible> {
    let mut poster = bridge.poster().await?;
    let parties = RollupParties { settler: poster.sender(), governor: poster.sender(), notice: 0 };
    let deployed = deploy_rollup(client, &mut poster, (rollup, Sequence(0)), parties).await?;
    let settler = Settler::new(client.clone(), poster, rollup, deployed.contract).await?;
    let mut complaints = Complaints::default();
    let following = settler.follow(|step| {
        for Settled { sequence, block } in
            complaints.note(step).into_iter().flat_map(|it| it.settled)
        {
            tell(News::Settled { rollup, sequence, block });
        }
    });
    Ok(following.await)
}
