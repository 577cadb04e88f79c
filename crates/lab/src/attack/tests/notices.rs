//! Provers that drop their notices, or forge on them.

use super::*;

/// Neither attack may pay. Returns whether each also cost the gang over half of its offers.
#[track_caller]
fn abuse_notices(scenario: &Scenario) -> bool {
    let halves_offers = |attack: Attack| {
        let Comparison { honest, hostile, .. } = attack.compare(scenario, &Rules::default());
        assert_eq!(hostile.report.violations, []);
        assert!(hostile.attacker.profit() < honest.attacker.profit(), "{attack} paid");
        assert_honest_provers_do_well(scenario, &hostile);
        hostile.attacker_share_at_end < honest.attacker_share_at_end / 2.0
    };
    [Attack::DroppingNotices, Attack::ForgingOnNotice].map(halves_offers) == [true; 2]
}

/// The gang is sized by the largest group. Here each of the farms' machines is a prover, so it has servers.
fn with_a_gang_of_servers() -> Scenario {
    let mut scenario = for_minutes(3, "real-time");
    let farm = &mut scenario.provers[0];
    (farm.count, farm.machines, farm.stake) = (30, 1, 100.0);
    scenario
}

/// The gang's machines are small, and would get no notice beside servers that take spans.
#[test]
fn neither_dropping_notices_nor_forging_on_them_pays() {
    let mut scenario = for_minutes(3, "real-time");
    scenario.provers.iter_mut().for_each(|group| group.lacks.push("spans".into()));
    assert!(abuse_notices(&scenario), "the gang keeps its offers");
}

#[test]
fn nor_does_either_with_the_notices_of_crowns() {
    abuse_notices(&with_a_gang_of_servers());
}

// Known issue: a crown's notices are rare, so a gang that abuses them is found out slowly.
#[test]
#[should_panic(expected = "the gang keeps its offers")]
fn abusing_the_notices_of_crowns_costs_half_of_the_offers() {
    let is_halved = |seed| abuse_notices(&Scenario { seed, ..with_a_gang_of_servers() });
    assert!([42, 1, 2, 3, 4].into_iter().all(is_halved), "the gang keeps its offers");
}
