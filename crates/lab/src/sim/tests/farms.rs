//! Many machines under one stake.

use super::*;

fn farms(more: &str) -> Scenario {
    let mut scenario = scenario(&format!("machines = 50\n{more}"));
    (scenario.provers[0].count, scenario.provers[0].stake) = (4, 500.0);
    scenario
}

#[test]
fn four_farms_of_fifty_machines_do_the_work_of_two_hundred_provers() {
    let (farms, provers) = (finishes(&farms("")), finishes(&scenario("")));
    let [farms_p99, provers_p99] = [&farms, &provers].map(|it| it.service.seal_to_final_s.p99);
    assert!(farms_p99 < 1.1 * provers_p99, "{farms_p99} s against {provers_p99} s");
    assert!(farms.extra_work < provers.extra_work + 0.02);
    assert_eq!(farms.provers["fleet"].provers_never_paid, 0);
}

#[test]
fn each_machine_has_a_speed_and_absences_of_its_own() {
    let scenario = farms("speed = [1, 2]\nuptime = '1m'\ndowntime = '5s'\nleave = '10m'");
    let cast = Cast::draw(&scenario);
    let [first, second] = [&cast.provers[50], &cast.provers[51]];
    assert_eq!((cast.provers.len(), first.owner, second.owner), (200, 50, 50));
    assert!(first.speed != second.speed && first.visits().next() != second.visits().next());
    finishes(&scenario);
}
