//! The Docker files, as far as they can be tried without Docker.

use crate::user::User;

const COMPOSE: &str = include_str!("../../../../deploy/docker/compose.yaml");

/// `docker compose down` forgets a volume that has no name.
#[test]
fn each_founder_has_one_named_volume_for_its_data_and_another_for_its_key_and_anchor() {
    for founder in ["north", "east", "south"] {
        assert!(COMPOSE.contains(&format!("- {founder}-home:/var/lib/coppice\n")), "{founder}");
        assert!(COMPOSE.contains(&format!("- {founder}-data:/var/lib/coppice/data\n")));
    }
    assert!(COMPOSE.contains("- prover-home:/var/lib/coppice\n"));
}

#[test]
fn a_founder_that_has_lost_its_key_does_not_found_a_second_network() {
    let founder = User::new();
    founder.write("script", include_str!("../../../../deploy/docker/scripts/coordinator"));
    founder.run("mkdir cards; for host in north east south; do echo old > cards/$host.card; done");

    let output = founder.attempt("CARDS=cards sh script north");
    assert!(!output.status.success());
    assert_eq!(founder.read("cards/north.card"), "old\n");
    assert!(String::from_utf8_lossy(&output.stderr).contains("down --volumes"));
}

#[test]
fn the_containers_outlast_docker_s_restart_and_the_prover_keeps_its_name_and_its_time_to_stop() {
    for line in ["restart: unless-stopped", "hostname: prover", "stop_grace_period: 10m"] {
        assert!(COMPOSE.lines().any(|it| it.trim() == line), "{line}");
    }
}
