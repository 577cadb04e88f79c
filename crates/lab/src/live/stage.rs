//! A scenario, in the terms that a real network understands.

use std::time::Instant;

use coppice_market::{Amount, Registration, Rules};
use coppice_proof::{Address, StandInConfig, calibrate};
use coppice_protocol::{GenesisFile, Key};
use serde::{Deserialize, Serialize};

use crate::cast::{Cast, Prover, Rollup, Seed};
use crate::live::Backends;
use crate::live::network::Conditions;
use crate::scenario::{Network, Scenario};

/// Enough that no operator ever runs short, however long the run.
const OPERATOR_FUNDS: Amount = Amount(100_000_000_000_000);

/// Under `--burn`, the puzzle takes this share of the fastest prover's mean time, so that even a
/// lucky attempt has room for an unlucky puzzle. Plain hashing fills the rest.
const PUZZLE_SHARE: f64 = 0.5;

/// How a scenario's durations are spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// Divides every duration.
    pub speedup: u32,
    /// Whether provers hash for all of their proving time, or wait most of it out.
    pub burn: bool,
}

impl Pace {
    /// Real time, mostly spent waiting.
    pub const REAL: Self = Self { speedup: 1, burn: false };
}

/// A scenario with its cast, ready to be played by real processes.
#[derive(Clone, Debug)]
pub struct Stage {
    /// What is played.
    pub scenario: Scenario,
    /// Who plays it.
    pub cast: Cast,
    /// How fast.
    pub pace: Pace,
    /// The programs for its real proofs, if it has any.
    pub backends: Backends,
    /// What one core of this machine does, if anything depends on it.
    pub(crate) hashes_per_second: u64,
}

impl Stage {
    /// Draws the cast, and spends a moment measuring the machine if the play calls for that.
    pub fn new(scenario: Scenario, pace: Pace) -> Self {
        let start = Instant::now();
        let is_timed = pace.burn || !scenario.work.check.is_zero();
        let hashes_per_second = if is_timed { calibrate(|| start.elapsed()) } else { 0 };
        Self::calibrated(scenario, pace, hashes_per_second)
    }

    /// The same stage as on the machine that measured `hashes_per_second`.
    pub(crate) fn calibrated(scenario: Scenario, pace: Pace, hashes_per_second: u64) -> Self {
        let (cast, backends) = (Cast::draw(&scenario), Backends::default());
        Self { cast, scenario, pace, backends, hashes_per_second }
    }

    /// A genesis, still without coordinators, that funds the cast. A prover gets its stake and
    /// nothing more, so it can top that up only out of its rewards.
    pub fn genesis(&self, name: &str, rules: Rules) -> GenesisFile {
        let mut genesis = GenesisFile::new(name, Vec::new());
        genesis.rules = self.scenario.make_room(rules).sped_up(self.pace.speedup);
        genesis.stand_in = self.stand_in();
        genesis.backends = self.backends.pins();
        let (seed, minimum) = (self.cast.seed, genesis.rules.minimum_stake);
        let provers = self.cast.provers.iter().map(|prover| {
            (prover_key(seed, prover.owner).address(), Amount(prover.stake(minimum.0)))
        });
        let operators = self.cast.rollups.iter();
        let operators =
            operators.map(|rollup| (self.operator_key(rollup).address(), OPERATOR_FUNDS));
        genesis.balances = provers.chain(operators).collect();
        genesis
    }

    /// The terms on which `rollup` registers.
    pub fn registration(&self, rollup: &Rollup) -> Registration {
        rollup.registration(self.pace.speedup, self.check_hashes())
    }

    /// The account for which `prover` works.
    pub fn address_of(&self, prover: &Prover) -> Address {
        prover_key(self.cast.seed, prover.owner).address()
    }

    pub(crate) fn operator_key(&self, rollup: &Rollup) -> Key {
        Key::from_seed(&self.cast.seed.bytes(&format!("operator of {}", rollup.name), 0))
    }

    /// What lies between processes. Nothing does unless it is slow or can be cut.
    pub(crate) fn network(&self) -> Option<Conditions> {
        let Scenario { network, coordinators, faults, .. } = &self.scenario;
        let (speedup, coordinators) = (self.pace.speedup, *coordinators);
        (*network != Network::default() || !faults.is_empty()).then(|| Conditions {
            network: network.clone(),
            speedup,
            coordinators,
        })
    }

    fn stand_in(&self) -> StandInConfig {
        let mut config = StandInConfig::default();
        config.max_padding_bytes = config.max_padding_bytes.max(self.scenario.work.proof_bytes);
        config.max_check_hashes = config.max_check_hashes.max(self.check_hashes());
        if self.pace.burn {
            let fastest = self.cast.provers.iter().map(|prover| prover.speed).fold(1.0, f64::max);
            config.hashes_per_second = self.hashes_in(PUZZLE_SHARE / fastest).max(1);
        }
        config
    }

    fn check_hashes(&self) -> u64 {
        self.hashes_in(self.scenario.work.check.as_secs_f64())
    }

    /// How many hashes one core does in some seconds of scenario time.
    fn hashes_in(&self, seconds: f64) -> u64 {
        (self.hashes_per_second as f64 * seconds) as u64 / u64::from(self.pace.speedup)
    }
}

pub(crate) fn prover_key(seed: Seed, number: u32) -> Key {
    Key::from_seed(&seed.bytes("prover", number.into()))
}
