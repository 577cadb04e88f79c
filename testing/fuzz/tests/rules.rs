//! Keeps the market's `VERSION` honest.
//!
//! Replicas that make different things of one command diverge, and only the version keeps an old
//! program from trying. So what the market makes of fixed runs of commands is pinned to its version.

#![cfg(test)]

use std::{env, fs};

use coppice_market::VERSION;
use coppice_proof::Digest;
use serde::{Deserialize, Serialize};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/rules.toml");
const HEADING: &str = "# Written by `cargo xtask rules`. See tests/rules.rs.\n";
/// The version of the last release. A later one runs on no network yet, so its rules may still change.
/// Making a release sets this to `VERSION`.
const RELEASED: u32 = 8;
/// What chooses the commands.
const PLAYER: [&str; 6] = [
    include_str!("../src/dice.rs"),
    include_str!("../src/market/bridge.rs"),
    include_str!("../src/market/clients.rs"),
    include_str!("../src/market/genesis.rs"),
    include_str!("../src/market/membership.rs"),
    include_str!("../src/market/moves.rs"),
];

#[derive(Serialize, Deserialize)]
struct Pin {
    version: u32,
    player: String,
    behaviour: String,
}

impl Pin {
    /// Whether this may be recorded in the place of `old`. Other commands have other outcomes under
    /// the same rules, and only their author can say that this is all that has changed.
    fn may_replace(&self, old: &Pin, has_same_rules: bool) -> bool {
        let is_excused = self.version > RELEASED || has_same_rules && self.player != old.player;
        self.version > old.version
            || self.version == old.version && (self.behaviour == old.behaviour || is_excused)
    }
}

#[test]
fn the_market_s_rules_have_not_changed_without_its_version() {
    let recorded: Pin = toml::from_str(&fs::read_to_string(FILE).unwrap()).unwrap();
    let present = Pin {
        version: VERSION,
        player: Digest::of_value("player", &PLAYER).to_string(),
        behaviour: coppice_fuzz::behaviour().to_string(),
    };
    let advice = "the market makes something else of the same commands: run `cargo xtask rules`. If \
        `VERSION` in crates/market/src/membership has been released, raise it first. If you have \
        changed only the fuzzer's moves, run `cargo xtask rules --same`";
    if let Ok(how) = env::var("COPPICE_RECORD_RULES") {
        assert!(present.may_replace(&recorded, how == "same"), "{advice}");
        return fs::write(FILE, HEADING.to_owned() + &toml::to_string(&present).unwrap()).unwrap();
    }
    assert_eq!(recorded.version, VERSION, "the version has changed: run `cargo xtask rules`");
    assert_eq!(recorded.behaviour, present.behaviour, "{advice}");
}

#[test]
fn other_outcomes_are_recorded_only_under_an_unreleased_version_or_for_other_commands() {
    let pin = |version, player: &str, behaviour: &str| Pin {
        version,
        player: player.into(),
        behaviour: behaviour.into(),
    };
    let old = pin(2, "moves", "outcomes");
    assert!(pin(3, "moves", "other").may_replace(&old, false));
    assert!(pin(2, "other", "other").may_replace(&old, true));
    assert!(!pin(2, "other", "other").may_replace(&old, false));
    assert!(!pin(2, "moves", "other").may_replace(&old, true));
    assert!(!pin(1, "moves", "outcomes").may_replace(&old, true));

    let may_change = |version| {
        pin(version, "moves", "other").may_replace(&pin(version, "moves", "outcomes"), false)
    };
    assert!(may_change(RELEASED + 1) && !may_change(RELEASED));
}
