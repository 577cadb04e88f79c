//! An operator looks up what its batches cost, and how long they took.

use serde_json::{Value, json};

use crate::network::Network;
use crate::user::{REFUSED, eventually};

#[test]
fn the_list_and_the_monitor_agree_with_the_balance() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1 --window 1h; seq 10 > batch.txt");
    assert!(operator.run("coppice batch list demo").ends_with("No batch is final yet."));
    operator.fails("coppice batch list other", REFUSED, "unknown_rollup");
    let balance = || operator.json("coppice wallet balance")["balance"].as_u64().unwrap();
    let (funds, mut prover) = (balance(), network.prover());
    for flags in ["--label 'blocks 1-9'", "", "--rewind-to 0"] {
        operator.run(&format!("coppice batch submit --wait batch.txt {flags}"));
    }
    prover.0.stop(nix::sys::signal::Signal::SIGTERM);
    operator.run("coppice batch submit batch.txt");

    let list = operator.json("coppice batch list demo");
    let batches = list["batches"].as_array().unwrap();
    let column = |of: fn(&Value) -> &Value| Value::from_iter(batches.iter().map(of).cloned());
    assert_eq!(column(|it| &it["admission"]["batch"]["sequence"]), json!([3, 2, 1, 0]));
    assert_eq!(column(|it| &it["orphaned_by"]["sequence"]), json!([null, null, 2, null]));
    let cost: u64 = batches.iter().map(|it| it["cost"].as_u64().unwrap()).sum();
    assert_eq!((cost, &list["last_final"]), (funds - balance(), &json!(2)));
    let [at, sealed_at] = [&batches[1]["finality"]["at"], &batches[1]["sealed_at"]];
    let latency = at.as_u64().unwrap().saturating_sub(sealed_at.as_u64().unwrap());
    assert_eq!(batches[1]["latency_ms"], latency);
    assert_eq!(operator.json("coppice batch list demo --limit 1")["last_final"], 2);
    let text = operator.run("coppice batch list demo");
    let wanted = ["up to", "ORPHANED", "blocks 1-9", "The last final batch is 2."];
    assert!(wanted.iter().all(|it| text.contains(it)), "{text}");

    let monitor = operator.start("coppice rollup monitor demo --metrics-listen 127.0.0.1:0");
    let line = monitor.read_until("/metrics").pop().unwrap();
    let scrape = format!("curl -s {}", line.rsplit(' ').next().unwrap());
    let figure = |name: &str| {
        let prefix = format!("coppice_rollup_last_final_{name}{{rollup=\"demo\"}} ");
        operator.run(&scrape).lines().find_map(|it| it.strip_prefix(&prefix)?.parse::<f64>().ok())
    };
    eventually("it has read the rollup", || figure("cost").is_some());
    let expected = [Some(2.0), batches[1]["cost"].as_f64(), Some(latency as f64 / 1000.0)];
    assert_eq!(["batch", "cost", "latency_seconds"].map(figure), expected);
}
