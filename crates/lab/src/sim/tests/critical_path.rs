//! The report's split of a batch's time.

use super::*;

#[test]
fn the_parts_of_one_batch_add_up_and_a_short_fleet_shows_as_waiting() {
    let play = |provers: &str| {
        let one_batch = BASE.replace("\"1m\"", "\"1s\"").replace(", spread = 0.1", "");
        let text = one_batch.replace("count = 200", provers);
        let report =
            simulate(&Scenario::parse(&text, Overrides::default()).unwrap(), &Rules::default());
        let (service, path) = (report.service, report.service.critical_path_s.unwrap());
        let total = path.proving + path.transfer + path.checks + path.consensus + path.waiting;
        assert!((total - service.seal_to_final_s.max).abs() < 0.002, "{report}");
        assert!((path.proving - 10.0).abs() < 0.02, "one leaf and eight merges: {report}");
        assert!(service.seal_to_proof_s.max >= service.seal_to_final_s.max);
        path.waiting
    };
    assert!(play("count = 16") > play("count = 300") + 20.0);
}
