//! Whether a rollback may go back to a node's data. That is asked before anything is signed or changed.

use std::time::Duration;

use anyhow::Context;
use coppice_coordinator::{Config, Inspection};
use coppice_ethereum::Observer;
use coppice_market::{BridgeContract, PostedSheet};
use coppice_protocol::{Anchor, GenesisFile};
use tokio::time::timeout;

use super::resume::BRIDGE_DECIDES;
use crate::failure::{Exit, Failure, Outcome};

const ETHEREUM_PATIENCE: Duration = Duration::from_secs(60);

pub(super) enum Verdict {
    /// With what the operator should know, and the anchor at the log's last era, if that is known.
    Fit(Vec<String>, Option<Box<Anchor>>),
    /// The bridge has the sheet with this number, and the data does not. So it can never serve.
    LacksSheet(u64),
}

/// Fails if the stopped node's data is not whole or cannot be checked, unless its operator `allows_incomplete`.
pub(super) async fn examine(
    config: &Config,
    genesis: &GenesisFile,
    allows_incomplete: bool,
) -> Outcome<Verdict> {
    let inspection = match Inspection::of_node(config).await {
        Err(error) if allows_incomplete => {
            Inspection { unchecked: Some(error.to_string()), ..Inspection::default() }
        }
        inspection => inspection?,
    };
    let mut remarks = Vec::new();
    if let Some(contract) = genesis.bridge {
        match latest_sheet(config, contract).await {
            Ok(posted) if inspection.lacks_sheet(posted) => {
                return Ok(Verdict::LacksSheet(posted.number));
            }
            Ok(_) if inspection.unchecked.is_none() => {}
            Err(error) if !allows_incomplete => {
                let message = format!(
                    "cannot tell whether this data has the bridge's latest sheet: {error:#}. Nothing \
                     was changed. No node will serve without its Ethereum node, so mend that first, \
                     or add --allow-incomplete"
                );
                return Err(Failure::new(Exit::Failed, "bad_rollback", message));
            }
            _ => remarks.push(BRIDGE_DECIDES.to_owned()),
        }
    }
    if let Some(lacks) = inspection.lacks() {
        if !allows_incomplete {
            return Err(refuse(format!(
                "this node's data is not whole: {lacks}. Begin on a member whose data is whole; if \
                 this data is newer than that, move it away first. If nothing better is left, add \
                 --allow-incomplete: what no other member's disk has is then lost for good"
            )));
        }
        remarks.push(format!("The data is incomplete: {lacks}."));
    }
    remarks.extend(inspection.unchecked.map(|it| format!("The data was not fully checked: {it}.")));
    let anchor = inspection.anchor.and_then(|text| Anchor::from_toml(&text, genesis).ok());
    Ok(Verdict::Fit(remarks, anchor.and_then(|it| it.back_at(it.present().serial)).map(Box::new)))
}

/// At the latest block, since that is the one by which the nodes will judge.
async fn latest_sheet(config: &Config, contract: BridgeContract) -> anyhow::Result<PostedSheet> {
    let url = config.ethereum.as_ref().context("the config file does not set `ethereum`")?;
    let observer = Observer::new(url, contract)?;
    let read = timeout(ETHEREUM_PATIENCE, observer.latest()).await;
    let state = read.context("its Ethereum node does not answer")??;
    Ok(state.context("its Ethereum node does not have the bridge's contract")?.posted)
}

pub(super) fn refuse(reason: String) -> Failure {
    Failure::bad_input("bad_rollback", format!("cannot roll back: {reason}"))
}
