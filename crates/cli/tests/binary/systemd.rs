//! The systemd units, as far as they can be tried without systemd.

use crate::user::User;

const NODE: &str = include_str!("../../../../deploy/systemd/coppice-node.service");
const PROVER: &str = include_str!("../../../../deploy/systemd/coppice-prover.service");

fn setting<'a>(unit: &'a str, key: &str) -> Option<&'a str> {
    unit.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix('='))
}

/// By default systemd stops a unit when the kernel kills any of its processes for lack of memory.
#[test]
fn a_unit_outlives_a_backend_that_runs_out_of_memory() {
    assert_eq!([NODE, PROVER].map(|unit| setting(unit, "OOMPolicy")), [Some("continue"); 2]);
}

#[test]
fn the_node_s_unit_waits_for_the_data_directory_that_init_chooses() {
    let user = User::new();
    user.run("coppice coordinator init ~/var/lib/coppice --host 127.0.0.1");
    let config: toml::Table = user.read("var/lib/coppice/node.toml").parse().unwrap();
    let data = format!("/var/lib/coppice/{}", config["data_dir"].as_str().unwrap());
    assert_eq!(setting(NODE, "RequiresMountsFor"), Some(data.as_str()));
}

#[test]
fn no_backend_can_open_a_password_and_a_prover_s_cannot_open_a_coordinator_s_key() {
    assert_ne!(setting(NODE, "User"), setting(PROVER, "User"));
    let [node, prover] = [NODE, PROVER].map(|unit| setting(unit, "StandardInput").unwrap());
    assert_ne!(node, prover);
    assert_eq!([NODE, PROVER].map(|unit| setting(unit, "LoadCredential")), [None; 2]);
}
