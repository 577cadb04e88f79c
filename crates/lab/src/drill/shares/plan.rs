//! What every share must agree on.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use coppice_market::Rules;
use coppice_protocol::GenesisFile;
use serde::{Deserialize, Serialize};

use super::meeting::Meetings;
use crate::drill::Probe;
use crate::live::cluster::{GENESIS, Site, found_at};
use crate::live::{Pace, Stage};
use crate::scenario::Scenario;

const TERMS: &str = "drill.json";

/// A drill that is ready to be played in shares.
#[derive(Debug)]
pub struct Plan {
    pub(super) stage: Stage,
    pub(super) genesis: GenesisFile,
    pub(super) shares: usize,
}

/// The part of a plan that is not in its genesis file.
#[derive(Serialize, Deserialize)]
struct Terms {
    shares: usize,
    pace: Pace,
    hashes_per_second: u64,
    scenario: Scenario,
}

impl Plan {
    /// Writes a plan to `directory`, with a founded coordinator for each of `sites`.
    pub async fn prepare(
        directory: &Path,
        stage: &Stage,
        rules: Rules,
        sites: &[Site],
        shares: usize,
    ) -> Result<()> {
        let mut genesis = stage.genesis("drill", rules);
        genesis.balances.extend(Probe::funds(stage.cast.seed));
        genesis.balances.extend(Meetings::funds(stage.cast.seed, shares, genesis.rules.order_fee));
        found_at(directory, genesis, sites).await?;

        let &Stage { pace, hashes_per_second, .. } = stage;
        let mut scenario = stage.scenario.clone();
        // Real machines have their own lines and settings.
        (scenario.network.mbit, scenario.network.tcp) = (None, None);
        let terms = Terms { shares, pace, hashes_per_second, scenario };
        Ok(fs::write(directory.join(TERMS), serde_json::to_vec_pretty(&terms)?)?)
    }

    /// Reads the plan in `directory`, which must have a share with this `number`.
    pub fn load(directory: &Path, number: usize) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(directory.join(TERMS))?)?);
        let Terms { shares, pace, hashes_per_second, scenario } = read().with_context(|| {
            format!("{} is not what `coppice drill prepare` makes", directory.display())
        })?;
        scenario.validate()?;
        ensure!(number < shares, "the plan has {shares} shares, numbered from 0");
        let stage = Stage::calibrated(scenario, pace, hashes_per_second);
        Ok(Self { stage, genesis: GenesisFile::load(&directory.join(GENESIS))?, shares })
    }

    /// The stage with only one share's cast. It is dealt like cards, so that shares are alike.
    pub(super) fn hand(&self, number: usize) -> Stage {
        fn deal<T: Clone>(pack: &[T], number: usize, shares: usize) -> Vec<T> {
            pack.iter().skip(number).step_by(shares).cloned().collect()
        }
        let mut stage = self.stage.clone();
        stage.cast.provers = deal(&stage.cast.provers, number, self.shares);
        stage.cast.rollups = deal(&stage.cast.rollups, number, self.shares);
        stage
    }
}
