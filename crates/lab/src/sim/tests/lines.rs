//! Sites, lines that fill, and the round of custody.

use coppice_proof::{Depth, StandIn};

use super::*;
use crate::scenario::Tcp;

/// The median time of a batch of one leaf, whose witness has 2 MB.
fn median(change: impl Fn(&mut Scenario)) -> f64 {
    let mut scenario = scenario("");
    (scenario.work.spread, scenario.work.witness_bytes) = (0.0, 2_000_000);
    (scenario.network.rtt, scenario.network.jitter) = (Duration::from_millis(100), Duration::ZERO);
    scenario.rollups[0].depth = Depth::new(0);
    change(&mut scenario);
    scenario.validate().unwrap();
    finishes(&scenario).service.seal_to_final_s.p50
}

#[test]
fn a_prover_s_site_costs_its_own_round_trips() {
    let at = |site: &str| {
        median(|it| {
            // With one coordinator, which is at the first site.
            let table = "sites = ['near', 'far']\nrtts = [['2ms', '200ms'], ['200ms', '2ms']]";
            (it.network, it.coordinators) = (toml::from_str(table).unwrap(), 1);
            (it.rollups[0].site, it.provers[0].site) = (Some("near".into()), Some(site.into()));
        })
    };
    // The offer, the request for the witness, the witness and the proof each cross once.
    let extra = at("far") - at("near");
    assert!((extra - 0.396).abs() < 0.01, "{extra} s");
}

#[test]
fn stock_tcp_starts_slowly_after_each_pause_and_tuned_tcp_does_not() {
    let on = |tcp| median(|it| (it.network.tcp, it.provers[0].count) = (tcp, 1));
    let [relayed, tuned, stock] = [None, Some(Tcp::Tuned), Some(Tcp::Stock)].map(on);
    // The witness makes three trips, and its window doubles seven times in each.
    assert!(
        (tuned - relayed).abs() < 0.05 && (stock - relayed - 2.1).abs() < 0.1,
        "{relayed}, {tuned}, {stock}"
    );
}

#[test]
fn a_thin_line_sends_one_copy_after_another() {
    let on = |mbit| {
        median(|it| {
            (it.network.mbit, it.network.tcp, it.provers[0].count) = (mbit, Some(Tcp::Tuned), 1)
        })
    };
    // The witness takes 1 s on each: up, to two members in turn, and down.
    let extra = on(Some(16)) - on(None);
    assert!((3.9..4.5).contains(&extra), "{extra} s");
}

#[test]
fn custody_takes_a_round_unless_the_root_is_the_final_proof() {
    let with =
        |system| median(|it| (it.rollups[0].system, it.provers[0].system) = (system, system));
    let round = with(StandIn::plain_name()) - with(StandIn::recursive_name());
    assert!((round - 0.2).abs() < 0.03, "{round} s");
}
