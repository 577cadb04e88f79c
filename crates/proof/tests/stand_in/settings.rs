//! Work, size and check cost can be tuned, within the network's limits.

use coppice_proof::*;

use crate::tree::*;

fn padded() -> ProvedTree {
    let settings = StandInSettings { proof_bytes: 10_000, check_hashes: 100, ..settings() };
    let depth = Depth::new(2).expect("a valid depth");
    ProvedTree::prove(settings.profile(depth), batch("kestrel", 0), &payments(9))
}

#[test]
fn a_delivery_needs_its_padding() {
    let Proof { task, bytes } = padded().proof(Position::leaf(0));
    assert_eq!(bytes.len(), 10_000);
    assert_rejected(StandIn::default().check(&task, &bytes[..settings().proof_length()]));
    for at in [settings().proof_length(), 5_000, 9_999] {
        let mut spoilt = bytes.to_vec();
        spoilt[at] ^= 1;
        assert_rejected(StandIn::default().check(&task, &spoilt));
    }
}

#[test]
fn a_final_proof_leaves_the_padding_out() {
    let tree = padded();
    let proof = tree.final_proof(&[]);
    assert_eq!(proof.len(), 7 * settings().proof_length());
    assert_eq!(tree.check_final(&proof), Ok(tree.manifest.end()));
}

#[test]
fn settings_beyond_the_networks_limits_are_refused() {
    let system = StandIn::default();
    let valid = settings().profile(Depth::DEFAULT);
    assert_eq!(system.validate(&valid), Ok(()));
    for settings in [
        StandInSettings { leaf_work: Work(0), ..settings() },
        StandInSettings { merge_work: Work(u64::MAX), ..settings() },
        StandInSettings { proof_bytes: u32::MAX, ..settings() },
        StandInSettings { check_hashes: u64::MAX, ..settings() },
    ] {
        assert_rejected(system.validate(&settings.profile(Depth::DEFAULT)));
    }
    assert_rejected(system.validate(&Profile { settings: Settings::default(), ..valid.clone() }));
    assert_rejected(system.validate(&Profile { system: "plonky2".parse().unwrap(), ..valid }));
}

#[test]
fn an_hour_on_a_fast_core_is_allowed_and_can_be_cancelled() {
    let config = StandInConfig { hashes_per_second: 50_000_000, ..StandInConfig::default() };
    let profile = StandInSettings::new(Work(3_600_000), Work(1)).profile(Depth::DEFAULT);
    let task = Task { profile, ..ProvedTree::small().proof(Position::leaf(0)).task };
    assert_eq!(StandIn::new(config).solve(&task, &|| true), Err(ProveError::Cancelled));
}
