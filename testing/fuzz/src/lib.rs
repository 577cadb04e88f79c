//! Fuzz targets for the market and for every decoder.
//!
//! A target is a function of bytes that panics if it finds a bug. `cargo test` gives each a fixed
//! run of inputs, and `cargo xtask fuzz` gives each to libFuzzer. See `docs/testing.md`.
//!
//! Random bytes seldom get past a decoder's first field. So a target either starts from `seeds`
//! that the real encoders wrote, or reads its input as `dice` that choose what happens next. The
//! targets use only public seams, so that nothing is built into the product for their sake.

mod cluster;
mod decoders;
mod dice;
mod market;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::decoders::{anchor, backend, files, proofs, protobuf, replication};
use self::dice::Dice;
pub use self::market::behaviour;

/// Something to fuzz.
pub struct Target {
    /// Its name on the command line.
    pub name: &'static str,
    /// Tries one input.
    pub run: fn(&[u8]),
    /// Inputs that already get a long way.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    /// The target called `name`.
    pub fn named(name: &str) -> Option<&'static Target> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Tries every seed, and then the same `count` damaged copies of them every time.
    pub fn run_briefly(&self, count: usize) {
        let seeds = (self.seeds)();
        assert!(!seeds.is_empty(), "with no seeds, nothing would be tried");
        seeds.iter().for_each(|seed| (self.run)(seed));
        for (number, seed) in seeds.iter().cycle().take(count).enumerate() {
            let (mut input, chance) = (seed.clone(), noise(number as u64, 128));
            let mut dice = Dice(&chance);
            (0..dice.pick(&[1, 1, 2, 8])).for_each(|_| dice.damage(&mut input));
            (self.run)(&input);
        }
    }
}

/// Every target.
pub const TARGETS: &[Target] = &[
    target("market", market::commands, market::seeds),
    target("bridged_market", market::bridged_commands, market::bridged_seeds),
    target("protobuf", protobuf::messages, protobuf::message_seeds),
    target("request", protobuf::request, protobuf::request_seeds),
    target("json", protobuf::json, protobuf::json_seeds),
    target("record", replication::record, replication::record_seeds),
    target("sighting", replication::sighting, replication::sighting_seeds),
    target("snapshot", replication::snapshot, replication::snapshot_seeds),
    target("anchor", anchor::anchor, anchor::seeds),
    target("raft", cluster::raft::messages, cluster::raft::seeds),
    target("peers", cluster::garbled_peer, dice_seeds),
    target("storage", cluster::storage::damaged_disk, dice_seeds),
    target("log_files", decoders::log_files::damaged_directory, dice_seeds),
    target("transactions", proofs::transactions, proofs::transaction_seeds),
    target("proof", proofs::proof, proofs::proof_seeds),
    target("final_proof", proofs::final_proof, proofs::final_proof_seeds),
    target("backend", backend::messages, backend::seeds),
    target("genesis", files::genesis, files::genesis_seeds),
    target("scenario", files::scenario, files::scenario_seeds),
    target("config", files::config, files::config_seeds),
    target("keystore", files::keystore, files::keystore_seeds),
];

const fn target(name: &'static str, run: fn(&[u8]), seeds: fn() -> Vec<Vec<u8>>) -> Target {
    Target { name, run, seeds }
}

/// For a target that reads its input as dice: a run in which nothing goes wrong, and a few more.
fn dice_seeds() -> Vec<Vec<u8>> {
    (0..8).map(|seed| noise(seed, 16 * (seed * seed) as usize)).collect()
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}
