//! Every target, on as many inputs as a test can afford, and on the same ones every time.

#![cfg(test)]

use coppice_fuzz::{TARGETS, Target};

macro_rules! briefly {
    ($($name:ident: $inputs:literal,)*) => {
        $(#[test]
        fn $name() {
            Target::named(stringify!($name)).unwrap().run_briefly($inputs);
        })*

        #[test]
        fn no_target_is_left_out() {
            assert!(TARGETS.iter().map(|target| target.name).eq([$(stringify!($name)),*]));
        }
    };
}

briefly! {
    market: 32,
    bridged_market: 32,
    protobuf: 3_000,
    request: 1_000,
    json: 1_000,
    record: 1_000,
    sighting: 1_000,
    snapshot: 300,
    anchor: 1_000,
    raft: 300,
    peers: 8,
    storage: 100,
    log_files: 30,
    transactions: 1_000,
    proof: 3_000,
    final_proof: 1_000,
    backend: 1_000,
    genesis: 2_000,
    scenario: 2_000,
    config: 1_000,
    keystore: 1_000,
}
