//! Whoever is on call, with the rules and the dashboard in `deploy/` and a real Prometheus.

use std::path::{Path, PathBuf};
use std::{env, fs};

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::network::Network;
use crate::prover::{ONE_LONG_JOB, SHORT_LEASES, freeze_once_it_holds};
use crate::user::{FAILED, Terminal, User, eventually};

fn shipped(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(file)
}

fn place(url: &str) -> &str {
    url.trim_start_matches("https://")
}

struct Prometheus {
    _server: Terminal,
    admin: User,
    port: PortBlock,
}

impl Prometheus {
    /// CI installs it. Elsewhere, `cargo xtask check` says that it is missing.
    fn is_installed() -> bool {
        let is_installed = User::new().attempt("promtool --version").status.success();
        assert!(is_installed || env::var_os("CI").is_none(), "CI must install Prometheus");
        is_installed
    }

    /// Runs the shipped config, but scrapes more often and knows these hosts.
    fn watch(network: &Network, prover: &str) -> Self {
        let (admin, port) = (User::new(), PortBlock::reserve(1).unwrap());
        let places: Vec<_> = network.urls.iter().map(|url| place(url)).collect();
        let config = fs::read_to_string(shipped("prometheus/prometheus.yml")).unwrap();
        let config = config
            .replace("5s", "1s")
            .replace("- alerts", &format!("- {}", shipped("prometheus/alerts").display()))
            .replace("- bridge-", &format!("- {}", shipped("prometheus/bridge-").display()))
            .replace("- rollup-", &format!("- {}", shipped("prometheus/rollup-").display()))
            .replace(r#"["north:7400", "east:7400", "south:7400"]"#, &format!("{places:?}"))
            .replace("prover:7600", prover);
        admin.write("prometheus.yml", config);
        let flags = "--config.file prometheus.yml --storage.tsdb.path data --web.listen-address";
        let server = admin.start(&format!("prometheus {flags} 127.0.0.1:{}", port.first()));
        Self { _server: server, admin, port }
    }

    #[track_caller]
    fn await_series(&self, query: &str) {
        eventually(&format!("there is {query}"), || self.has(query));
    }

    fn has(&self, query: &str) -> bool {
        let server = format!("http://127.0.0.1:{}", self.port.first());
        let answer = self.admin.attempt(&format!("promtool query instant {server} '{query}'"));
        !answer.stdout.trim_ascii().is_empty()
    }
}

fn firing(alert: &str) -> String {
    format!(r#"ALERTS{{alertname=~"{alert}", alertstate="firing"}}"#)
}

#[test]
fn a_slash_from_while_the_daemon_was_down_raises_the_alert() {
    if !Prometheus::is_installed() {
        return;
    }
    let (network, port) = (Network::with_rules(1, &SHORT_LEASES), PortBlock::reserve(1).unwrap());
    let (owner, metrics) = (network.newcomer(), format!("127.0.0.1:{}", port.first()));
    let run = format!("coppice prover run --stake 5000000 --metrics-listen {metrics}");
    let (prover, prometheus) = (owner.start(&run), Prometheus::watch(&network, &metrics));
    prometheus.await_series("coppice_prover_ready == 1");
    owner.run(ONE_LONG_JOB);
    freeze_once_it_holds(1, &prover, &owner);
    drop(prover);
    owner.start("coppice ledger follow default --from 0").read_until("slash for");
    let _prover = owner.start(&format!("{run} --refuse demo"));
    prometheus.await_series(&firing("CoppiceProverLosing"));
}

fn dashboard_queries() -> Vec<String> {
    let text = fs::read_to_string(shipped("grafana/coppice.json")).unwrap();
    let dashboard: Value = serde_json::from_str(&text.replace("$__rate_interval", "1m")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    targets.map(|target| target["expr"].as_str().unwrap().into()).collect()
}

#[test]
fn a_coordinator_without_a_majority_is_alive_and_not_ready() {
    let mut network = Network::start(3);
    let (user, node) = (User::new(), place(&network.urls[0]).to_owned());
    let probe = |path| user.attempt(&format!("curl -s -w %{{http_code}} {node}/{path}")).stdout;
    eventually("it is ready", || probe("readyz") == b"ready\n200");

    network.nodes.truncate(1);
    eventually("it is not ready", || probe("readyz").ends_with(b"503"));
    assert_eq!(probe("healthz"), b"alive\n200");
}

#[test]
fn an_operator_with_no_key_learns_that_its_rollup_is_late_and_short_of_money() {
    let network = Network::start(1);
    let (operator, watcher) = (network.newcomer(), network.stranger());
    operator.run("coppice rollup register demo --backlog-limit 2; seq 10 > batch.txt");
    watcher.run("coppice rollup check demo");

    operator.run("coppice batch submit batch.txt --sealed-at 1600000000");
    operator.run("coppice batch submit - < batch.txt");
    let troubles = watcher.fails("coppice rollup check demo", FAILED, "unhealthy");
    assert_eq!(
        troubles,
        "demo/0 is late; demo/1 is at risk; the backlog is full; the balance pays for only 0 more batches"
    );

    let monitor = watcher.start("coppice rollup monitor demo --metrics-listen 127.0.0.1:0");
    let line = monitor.read_until("/metrics").pop().unwrap();
    let scrape =
        || watcher.attempt(&format!("curl -s {}", line.rsplit(' ').next().unwrap())).stdout;
    let rules = fs::read_to_string(shipped("prometheus/rollup-alerts.yml")).unwrap();
    eventually("it serves every metric that a rule reads", || {
        let metrics = String::from_utf8(scrape()).unwrap();
        let mut wanted =
            rules.split_whitespace().filter(|word| word.starts_with("coppice_rollup_"));
        wanted.all(|name| metrics.contains(&format!("{name}{{rollup=\"demo\"}}")))
            && metrics.contains("coppice_rollup_late_batches{rollup=\"demo\"} 1")
    });
}

#[test]
fn prometheus_fills_the_dashboard_and_raises_the_alarms_of_a_bad_night() {
    if !Prometheus::is_installed() {
        return;
    }
    let mut network = Network::start(3);
    let (owner, operator, port) =
        (network.stranger(), network.newcomer(), PortBlock::reserve(1).unwrap());
    let metrics = format!("127.0.0.1:{}", port.first());
    let prometheus = Prometheus::watch(&network, &metrics);
    owner.run(&format!("coppice prover init --slots 2 --metrics-listen {metrics}"));
    let mut prover = owner.start("coppice prover run");
    operator
        .run(&format!("promtool test rules {}", shipped("prometheus/alerts-test.yml").display()));
    operator.run("coppice rollup register calm --depth 2; seq 10 > batch.txt");
    operator.run("coppice batch submit --rollup calm --wait batch.txt");
    prometheus.await_series("min(coppice_seal_to_final_seconds_count) == 1");
    prometheus.await_series("coppice_prover_earned_total > 0");
    // A rate takes two scrapes.
    prometheus.await_series("sum_over_time(coppice_prover_ready[1m]) >= 2");
    assert!(!prometheus.has(&firing("CoppiceDeadlineAtRisk|CoppiceBatchLate")));

    prover.stop(Signal::SIGTERM);
    operator.run("coppice rollup register hurried --depth 2 --window 10s");
    operator.run("coppice batch submit --rollup hurried batch.txt");
    // The prover's series ended when it stopped, so look back as a dashboard does.
    for query in dashboard_queries() {
        prometheus.await_series(&format!("count_over_time(({query})[10m:1s])"));
    }
    for alert in ["CoppiceDeadlineAtRisk", "CoppiceBatchLate", "CoppiceNoProvers"] {
        prometheus.await_series(&firing(alert));
    }

    network.nodes.truncate(1);
    prometheus.await_series(&firing("CoppiceNoQuorum"));
}

#[test]
fn a_balance_is_counted_at_the_price_that_the_load_has_set() {
    let network = Network::with_rules(1, &[("speedup", 20)]);
    let (operator, owner) = (network.newcomer(), network.newcomer());
    operator.run("coppice rollup register demo --depth 1 --leaf-work 1s && seq 4 > batch.txt");
    let submit = "coppice batch submit batch.txt --work-per-leaf 7s,9s";
    let cost = |fees: serde_json::Value| {
        fees["fee"].as_u64().unwrap() + fees["handling_fee"].as_u64().unwrap()
    };
    let first = cost(operator.json(submit));
    // Its floor raises the price, and keeps it off the first batch.
    let _daemon = owner.start("coppice prover run --stake 5000000 --min-price 1600");
    eventually("the check counts as a submission would pay", || {
        let next = cost(operator.json(&format!("{submit} --dry-run")));
        let check = operator.attempt("coppice rollup check demo --json").stdout;
        let check: serde_json::Value = serde_json::from_slice(&check).unwrap();
        next > first * 5 / 4 && check["funded_batches"] == check["balance"].as_u64().unwrap() / next
    });
}
