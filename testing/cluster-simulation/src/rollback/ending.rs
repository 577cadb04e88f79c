//! A rollback that loses a sheet which the bridge has. That is the end of the network.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_market::{ChainComparison, PostedSheet};
use coppice_telemetry::Monitored;

use super::checks::Books;
use crate::log_watch::count;
use crate::world::World;

/// How long the operators go on trying, once a node has said that the contract contradicts it.
const TO_GIVE_UP: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Ending {
    /// The present generation, and the latest finalized sheet when it began.
    inherited: Option<(u64, PostedSheet)>,
    since: Option<Duration>,
}

impl Ending {
    /// Says whether the network has ended, and everybody has escaped.
    pub(super) fn inspect(&mut self, world: &World, books: &Books) -> Result<bool> {
        let Some(ethereum) = &world.plot.ethereum else { return Ok(false) };
        let chain = &mut *ethereum.chain.lock();
        let (finalized, generation) = (chain.blocks[chain.finalized].posted(), books.generation());
        if self.inherited.is_none_or(|(known, _)| known != generation) {
            (self.inherited, self.since) = (Some((generation, finalized)), None);
        }
        let ((_, inherited), payer) = (self.inherited.expect("it has been set"), books.payer());
        for host in world.hosts().filter(|it| generation > 0 && it.generation() == generation) {
            let Some(node) = host.node() else { continue };
            let has_paid = node.inspect(|it, _| it.account(payer.account).next_nonce > 0);
            ensure!(
                !(payer.paid() > 0 && has_paid && lacks(&node, inherited)),
                "a payment was acknowledged in a history that lacks sheet {}",
                inherited.number
            );
            let says_so = || node.readiness().is_err_and(|it| it.contains("is not this network's"));
            if !ethereum.liars.contains(&host.number) && lacks(&node, finalized) && says_so() {
                self.since.get_or_insert(world.now());
            }
        }
        let has_ended = self.since.is_some_and(|since| world.now() > since + TO_GIVE_UP);
        if has_ended {
            chain.mine(0).wind_up();
            let when = if inherited == finalized { "before" } else { "after" };
            count(format!("bridge: a network ends by a lost sheet, finalized {when} the rollback"));
        }
        Ok(has_ended)
    }
}

fn lacks(node: &Node, sheet: PostedSheet) -> bool {
    let comparison = node.inspect(|it, _| it.bridge().map(|it| it.compare_with_chain(sheet)));
    matches!(comparison, Some(ChainComparison::Ahead | ChainComparison::Differs))
}
