//! One daemon on a server whose GPUs the example backend plays, each with a flaw of its own.

use crate::network::{Network, backend_flag};
use crate::user::{BAD_INPUT, eventually};

const SERVER: &str = r#"
[ "$1" = gpus ] && exec echo '[{"id": "a", "name": "Small", "jobs": 2},
  {"id": "b", "name": "Large", "jobs": 3}, {"id": "c", "name": "Tiny", "jobs": 0}]'
echo >> "starts-$CUDA_VISIBLE_DEVICES"
exec coppice backend example --flaw-file "flaw-$CUDA_VISIBLE_DEVICES"
"#;

#[test]
fn init_finds_the_gpus_and_one_that_fails_costs_no_job_and_stops_no_other() {
    let network = Network::with_backend(1, &[("lease_allowance", 3_600_000)]);
    let (owner, operator) = (network.newcomer(), network.newcomer());
    owner.write("server", SERVER);
    let settings =
        owner.json("coppice prover init --backend 'example=sh server'")["settings"].take();
    assert_eq!((settings["slots"].as_u64(), settings["gpus"].as_bool()), (Some(5), Some(true)));

    owner.run("rm starts-a starts-b");
    let daemon = owner.start("coppice prover run");
    eventually("both have started", || daemon.log().matches("is fit for work").count() == 2);
    owner.write("flaw-a", "crashes-proving");
    operator.run("coppice rollup register real --system example --depth 3 && seq 10 > batch.txt");
    operator.run(&format!("coppice batch submit --wait batch.txt{}", backend_flag("flaw")));
    let log = daemon.log();
    assert!(log.contains("a job that another has proved") && !log.contains("gave up"), "{log}");
    assert_eq!(owner.read("starts-b"), "\n");
    assert!(!owner.path("starts-c").exists());
}

#[test]
fn a_daemon_that_is_told_to_use_gpus_and_finds_none_says_why_and_waits_for_them() {
    let network = Network::with_backend(1, &[]);
    let owner = network.newcomer();
    assert!(
        owner.fails("coppice prover run --gpus", BAD_INPUT, "bad_backend").contains("--backend")
    );
    let late = "[ -e loaded ] || { echo the driver is not loaded >&2; exit 1; }";
    owner.write("server", format!("{late}{SERVER}"));
    let flags = "--gpus --backend 'example=sh server'";
    let init = format!("coppice prover init {flags}");
    assert!(owner.fails(&init, BAD_INPUT, "bad_backend").contains("the driver is not loaded"));

    let daemon = owner.start(&format!("coppice prover run --stake 1000000 {flags}"));
    eventually("it says why it waits", || daemon.log().contains("the driver is not loaded"));
    owner.write("loaded", "");
    eventually("both have started", || daemon.log().matches("is fit for work").count() == 2);
    eventually("it is announced", || daemon.log().contains("announced"));
    assert_eq!(owner.json("coppice prover status")["prover"]["slots"], 5);
}
