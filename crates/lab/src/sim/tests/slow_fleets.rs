//! Honest fleets that need far longer for a job than its rollup has declared.

use coppice_market::{Amount, Rules};

use super::{Report, simulate};
use crate::scenario::{Overrides, Scenario};

/// One sound batch of three jobs, with a window of two hours. Eight provers take about `times` its work.
fn with_a_fleet_slower_by(times: f64, others: &str) -> Report {
    let (slowest, fastest) = (0.8 / times, 1.25 / times);
    let text = format!(
        "duration = '5m'
         work = {{ leaf = '10s', merge = '4s', spread = 0.1 }}
         network = {{ rtt = '30ms', jitter = '10ms' }}
         provers = [{others} {{ name = 'fleet', count = 8, speed = [{slowest}, {fastest}], stake = 100 }}]
         [[rollups]]
         name = 'tern'
         every = '10m'
         transactions = 1
         depth = 1
         window = '2h'
         backlog_limit = 20"
    );
    simulate(&Scenario::parse(&text, Overrides::default()).unwrap(), &Rules::default())
}

#[test]
fn a_fleet_that_is_twenty_times_slower_than_declared_proves_a_batch_and_loses_no_stake() {
    let report = with_a_fleet_slower_by(20.0, "");
    assert_eq!((report.service.finalized, report.provers["fleet"].slashed), (1, Amount::ZERO));
}

#[test]
fn a_fleet_that_is_thirty_times_slower_than_declared_has_no_sound_batch_abandoned() {
    let report = with_a_fleet_slower_by(30.0, "");
    assert_eq!(report.service.abandoned, 0, "a sound batch was shown as failing");
    assert_eq!(report.service.finalized, 1);
}

#[test]
fn nor_has_one_that_is_slower_still_while_the_window_has_room() {
    for times in [50.0, 100.0, 200.0] {
        let report = with_a_fleet_slower_by(times, "");
        let (service, slashed) = (report.service, report.provers["fleet"].slashed);
        assert_eq!((service.finalized, service.abandoned, service.late), (1, 0, 0), "{times}");
        assert_eq!(slashed, Amount::ZERO, "{times}");
    }
}

/// The operator replaces each batch once. A third would fail in the same way, and so on for ever.
#[test]
fn a_run_ends_though_its_jobs_need_longer_than_their_window() {
    let text = "duration = '15m'
         work = { leaf = '1s', merge = '1s', spread = 0.1 }
         network = { rtt = '30ms', jitter = '10ms' }
         provers = [{ name = 'fleet', count = 2, speed = [0.02, 0.02], stake = 100 }]
         [[rollups]]
         name = 'tern'
         every = '10m'
         transactions = 1
         depth = 0
         window = '35s'
         backlog_limit = 20";
    let scenario = Scenario::parse(text, Overrides::default()).unwrap();
    let service = simulate(&scenario, &Rules::default()).service;
    assert_eq!((service.accepted, service.abandoned, service.finalized), (4, 2, 0));
}

/// A limit: to the market they are just like stallers that give a job back at the last moment.
#[test]
fn slow_provers_that_run_out_of_time_are_slashed_if_a_fast_one_then_proves_the_job() {
    let report = with_a_fleet_slower_by(30.0, "{ name = 'fast', stake = 100 },");
    assert_eq!((report.service.finalized, report.provers["fast"].jobs_won), (1, 3));
    assert!(report.provers["fleet"].slashed > Amount::ZERO);
}
