//! Three coordinators, whose network has the example backend beside the stand-in.

use nix::sys::signal::Signal;
use nix::unistd::Pid;
use serde_json::{Value, json};

use super::supervision::is_running;
use crate::network::{Network, backend_flag, flags};
use crate::user::{BAD_INPUT, FAILED, Terminal, User, eventually};

/// A slash would settle half a second after expiry, and an unchecked lease is held for six.
const BRISK: (&str, u64) = ("slash_delay", 500);
/// No honest lease runs out in a stall of the machine, and a test can still wait for an expiry.
const ROOMY: (&str, u64) = ("lease_allowance", 40_000);
/// No lease runs out in a test.
const ENDLESS: (&str, u64) = ("lease_allowance", 3_600_000);

/// Someone who operates `real` on the backend, and `toy` on the stand-in.
fn operator(network: &Network) -> User {
    let operator = network.newcomer();
    operator.run("coppice rollup register real --system example --depth 1");
    operator.run("coppice rollup register toy --depth 1 && seq 10 > batch.txt");
    operator
}

fn prove(operator: &User, rollup: &str) -> Value {
    let backend = backend_flag("flaw");
    operator.json(&format!("coppice batch submit --rollup {rollup} --wait batch.txt{backend}"))
}

/// A prover of the backend alone, with whatever flaw its owner writes to `flaw`.
struct Prover {
    terminal: Terminal,
    owner: User,
}

impl Prover {
    fn start(network: &Network, flaw: &str) -> Self {
        let owner = network.newcomer();
        owner.write("flaw", flaw);
        owner.run("coppice stake deposit 5000000");
        Self {
            terminal: owner.start(&format!("coppice prover run{}", backend_flag("flaw"))),
            owner,
        }
    }

    fn view(&self) -> Value {
        let output = self.owner.attempt("coppice prover status --json");
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["prover"].take()
    }

    fn wait_until_it_runs(&self, systems: &[&str]) {
        eventually("it has announced", || self.view()["systems"] == json!(systems));
    }

    fn wait_until_excused(&self) {
        eventually("its lease is excused", || self.terminal.log().contains("excused"));
    }
}

fn slashes(user: &User) -> Value {
    user.json(&format!("coppice audit{}", backend_flag("flaw")))["slashes"].take()
}

/// What each job of a backend's batch leaves in escrow for its proof's space.
const DEPOSIT: u64 = 40_000;

#[test]
fn each_prover_does_its_own_system_and_anybody_verifies_offline() {
    let network = Network::with_backend(3, &[]);
    let (operator, real, (_toy, toy_owner)) =
        (operator(&network), Prover::start(&network, ""), network.prover());
    let proved = prove(&operator, "real");
    prove(&operator, "toy");
    assert!(!real.owner.run("coppice ledger list default").contains("toy/"));
    assert!(!toy_owner.run("coppice ledger list default").contains("real/"));
    drop(network);

    let verify = proved["verify"].as_str().unwrap();
    assert_eq!((&proved["checked"], &operator.json(verify)["valid"]), (&json!(true), &json!(true)));
    operator.write("flaw", "impostor");
    assert!(operator.fails(verify, BAD_INPUT, "bad_backend").contains("its identity is"));
    operator.run("rm flaw && seq 11 > batch.txt");
    operator.fails(verify, FAILED, "bad_proof");
}

#[test]
fn a_start_that_the_backend_refuses_costs_neither_the_fee_nor_the_name() {
    let network = Network::with_backend(1, &[]);
    let operator = network.newcomer();
    let register = "coppice rollup register real --system example --start";
    let refused = operator.attempt(&format!("{register} {}", "ff".repeat(32)));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("all ones"), "{refused:?}");
    assert!(!operator.run("coppice ledger list default").to_lowercase().contains("regist"));
    operator.run(&format!("{register} {}", "01".repeat(32)));
    assert!(operator.run("coppice ledger list default").to_lowercase().contains("regist"));
}

#[test]
fn a_majority_s_declaration_sets_the_fees_whatever_the_other_backend_declares() {
    let network = Network::with_backend(3, &[]);
    network.founder.write("flaw-0", "declares-short-proofs");
    network.founder.write("flaw-1", "declares-long-proofs");
    network.founder.write("flaw-2", "declares-long-proofs");
    let (operator, _prover) = (operator(&network), Prover::start(&network, ""));
    assert_eq!(operator.json("coppice rollup show real")["declaration"]["proof_bytes"], 1 << 20);
    let admission = prove(&operator, "real")["admission"].take();
    assert_eq!((&admission["fee"], &admission["handling_fee"]), (&json!(900), &json!(60_000)));
}

/// The backend makes no proof, so only the inputs' digest can bring the claim about.
#[test]
fn a_backend_s_large_leaf_is_checked_by_its_digest_and_kept_on_disk() {
    let network = Network::with_backend(3, &[ROOMY]);
    let (operator, prover) = (operator(&network), Prover::start(&network, "never-finishes"));
    operator.write("large.txt", format!("poison\n{}\n", "x".repeat(1_500_000)));
    operator.run("coppice rollup register large --system example --depth 0");
    operator.run("coppice batch submit --rollup large large.txt");
    eventually("it is claimed", || prover.view()["assignments"][0]["expires_at"].is_number());
    prover.owner.run("grep -q poison ${COPPICE_HOME:-~/.coppice}/inputs/*/*/*");
}

#[test]
fn a_backend_gives_each_leaf_its_own_work_and_proves_a_smaller_tree() {
    let network = Network::with_backend(1, &[]);
    let (operator, _prover) = (operator(&network), Prover::start(&network, ""));
    // The example takes 200 ms for a job, and 1 ms more for each 4 KiB of a leaf's input.
    operator.write("batch.txt", format!("short\n{}\n", "x".repeat(100 << 12)));
    assert_eq!(
        prove(&operator, "real")["admission"]["fee"],
        (200 + 300 + 200) * 3 / 2 + 3 * DEPOSIT
    );
    let single = prove(&operator, "real --depth 0");
    assert_eq!(single["admission"]["fee"], 300 * 3 / 2 + DEPOSIT);
    operator.run(single["verify"].as_str().unwrap());
    let declared = "coppice batch submit --rollup real --work-per-leaf 1s,2s batch.txt";
    operator.fails(declared, BAD_INPUT, "bad_leaf_work");
}

#[test]
fn a_batch_whose_work_turns_out_too_dear_is_refused_and_not_stored() {
    let network = Network::with_backend(1, &[("registration_fee", 9_999_070 - 3 * DEPOSIT)]);
    let operator = network.newcomer();
    operator.run("coppice rollup register real --system example --depth 1 && seq 10 > batch.txt");
    // What is left pays for the least work that a batch can be, and this flaw declares more.
    network.founder.write("flaw-0", "fickle");
    let refusal = operator.attempt("coppice batch submit --json batch.txt");
    let refusal = String::from_utf8_lossy(&[refusal.stdout, refusal.stderr].concat()).into_owned();
    let least = format!("needs {}", 929 + 3 * DEPOSIT);
    assert!(refusal.contains("insufficient_funds") && !refusal.contains(&least), "{refusal}");
    assert_eq!(network.founder.run("ls data-0/blobs"), "");
}

#[test]
fn a_coordinator_without_the_right_checker_says_so_and_still_serves_final_proofs() {
    let mut network = Network::with_backend(3, &[]);
    let (operator, _prover) = (operator(&network), Prover::start(&network, ""));
    network.founder.write("flaw-2", "impostor");
    let ways = [("not the pinned", backend_flag("flaw-2")), ("no program", String::new())];
    for (batch, (complaint, backend)) in ways.into_iter().enumerate() {
        network.nodes.pop();
        network.nodes.push(network.founder.start(&format!("coppice node {}{backend}", flags(2))));
        eventually("status tells", || operator.run("coppice status").contains(complaint));
        prove(&operator, "real");
        operator.run(&format!("coppice batch proof real/{batch} --rpc-url {}", network.urls[2]));
        assert!(!network.nodes[2].log().contains("could not assemble"));
    }
    assert!(network.nodes[2].log().contains("no program is set"), "its log says so too");
    assert_eq!(slashes(&operator), 0);
}

#[test]
fn while_a_majority_cannot_check_nobody_is_slashed_and_other_systems_go_on() {
    let network = Network::with_backend(3, &[BRISK, ROOMY]);
    let (operator, prover, _toy) =
        (operator(&network), Prover::start(&network, ""), network.prover());
    prove(&operator, "real");

    network.founder.write("flaw-0", "crashes-checking");
    network.founder.write("flaw-1", "hangs-checking");
    operator.run("coppice batch submit --rollup real batch.txt");
    eventually("status tells", || {
        operator.run("coppice status").matches("abstains on").count() == 2
    });
    prove(&operator, "toy");
    prover.wait_until_excused();
    assert_eq!(prover.view()["assignments"], json!([]), "it is not made to work for nothing");

    network.founder.run("rm flaw-0 flaw-1");
    operator.run("coppice batch watch real/1");
    assert_eq!(slashes(&operator), 0);
}

#[test]
fn poison_that_kills_every_checker_sidelines_its_sender_and_stalls_nobody() {
    let network = Network::with_backend(3, &[BRISK, ROOMY]);
    for (node, flaw) in ["dies-of-poison", "dies-of-poison", "hangs-on-poison"].iter().enumerate() {
        network.founder.write(&format!("flaw-{node}"), flaw);
    }
    let (operator, poisoner) = (operator(&network), Prover::start(&network, "poisoner"));
    operator.run("coppice batch submit --rollup real batch.txt");
    eventually("a checker dies", || network.nodes[0].log().contains("abstaining"));

    let _honest = Prover::start(&network, "");
    operator.run("coppice batch watch real/0");
    prove(&operator, "real");
    poisoner.wait_until_excused();
    assert_eq!(poisoner.view()["tally"]["won"], 0);
    assert_eq!(slashes(&operator), 0);
}

#[test]
fn bytes_that_a_checker_rejects_are_a_forgery_that_an_auditor_can_check() {
    let network = Network::with_backend(3, &[]);
    let (operator, forger) = (operator(&network), Prover::start(&network, "poisoner"));
    operator.run("coppice batch submit --rollup real batch.txt");
    eventually("it is slashed", || forger.terminal.log().contains("forged"));

    let unchecked =
        |backend: &str| operator.json(&format!("coppice audit{backend}"))["unchecked"].take();
    assert_eq!(unchecked(&backend_flag("flaw")), json!([]));
    assert_eq!(unchecked(" --full")[0], "real/0/0.0/0");
}

#[test]
fn a_prover_whose_backend_is_broken_stops_claiming_and_resumes() {
    let network = Network::with_backend(3, &[("lease_allowance", 300_000)]);
    let (operator, prover) = (operator(&network), Prover::start(&network, "garbles"));
    operator.run("coppice batch submit --rollup real batch.txt");
    eventually("it fails its test", || prover.terminal.log().contains("failed a test"));
    prover.wait_until_it_runs(&[]);
    assert_eq!(prover.view()["assignments"], json!([]));
    prover.owner.write("flaw", "");
    operator.run("coppice batch watch real/0");

    prover.owner.write("flaw", "crashes-proving");
    operator.run("coppice batch submit --rollup real batch.txt");
    prover.wait_until_it_runs(&[]);
    prover.owner.write("flaw", "");
    operator.run("coppice batch watch real/1");
    assert_eq!((prover.view()["tally"]["won"].take(), slashes(&operator)), (json!(6), json!(0)));
}

#[test]
fn a_job_that_runs_out_of_memory_everywhere_is_reported_and_abandoned_and_costs_no_stake() {
    let network = Network::with_backend(3, &[BRISK, ENDLESS]);
    let operator = operator(&network);
    operator.run("coppice rollup register bad --system example --depth 0 && echo poison > bad.txt");
    let provers = [(); 2].map(|()| Prover::start(&network, "out-of-memory"));
    provers.iter().for_each(|prover| prover.wait_until_it_runs(&["example"]));

    let events = operator.start("coppice batch watch bad --cursor 0");
    let submission = operator.start("coppice batch submit --rollup bad --wait bad.txt");
    let told = "FAILING: provers cannot prove job 0.0 (out of memory)";
    events.read_until(told);
    eventually("the submitter is told", || submission.log().contains(told));
    assert!(operator.run("coppice batch status bad/0").contains(told));

    // The job that failed was the first that either backend had.
    prove(&operator, "real");

    operator.run("coppice batch abandon bad/0");
    events.read_until("ABANDONED");
    assert_eq!(prove(&operator, "bad")["admission"]["batch"]["sequence"], 0);
    for prover in &provers {
        eventually("no bond waits", || prover.view()["waiting_bonds"] == json!([]));
    }
    assert_eq!(slashes(&operator), 0);
}

#[test]
fn a_backend_that_passes_its_test_and_fails_every_real_job_stops_claiming() {
    let network = Network::with_backend(3, &[]);
    let (operator, prover) = (operator(&network), Prover::start(&network, "fails-merging"));
    operator.run("coppice rollup register other --system example --depth 1");
    operator.run("coppice batch submit --rollup real batch.txt");
    operator.run("coppice batch submit --rollup other batch.txt");
    eventually("it rests", || prover.terminal.log().contains("no offers are taken"));
    prover.wait_until_it_runs(&[]);

    prover.owner.write("flaw", "");
    operator.run("coppice batch watch real/0 && coppice batch watch other/0");
}

/// The report counts however long this machine stalls. That it leaves before the expiry is tested
/// in paused time, by `a_job_that_never_finishes_is_given_back_before_its_lease_expires`.
#[test]
fn a_job_that_a_backend_never_finishes_is_given_back() {
    let network =
        Network::with_backend(3, &[("lease_allowance", 25_000), ("slash_delay", 300_000)]);
    let (operator, prover) = (operator(&network), Prover::start(&network, "never-finishes"));
    operator.run("coppice rollup register bad --system example --depth 0 && echo poison > bad.txt");
    operator.run("coppice batch submit --rollup bad bad.txt");
    eventually("its bond waits", || prover.view()["waiting_bonds"][0].is_object());
    eventually("it says why", || {
        prover.terminal.log().contains("giving the job back: out of time")
    });
}

#[test]
fn a_daemon_that_stops_after_a_late_give_back_does_not_say_that_all_is_settled() {
    let network =
        Network::with_backend(1, &[("lease_allowance", 15_000), ("slash_delay", 300_000)]);
    let (operator, mut prover) = (operator(&network), Prover::start(&network, "never-finishes"));
    operator.run("coppice rollup register bad --system example --depth 0 && echo poison > bad.txt");
    operator.run("coppice batch submit --rollup bad bad.txt");
    eventually("a lease", || !prover.view()["assignments"][0]["expires_at"].is_null());
    assert_eq!(prover.terminal.stop(Signal::SIGTERM), Some(0));
    let last = prover.terminal.read_until("Stopped").pop().unwrap();
    assert!(last.contains("so far"), "{last}");
}

#[test]
fn a_job_that_fails_again_and_again_costs_a_prover_one_self_test_at_most() {
    let network = Network::with_backend(1, &[ENDLESS]);
    let (operator, prover) = (operator(&network), Prover::start(&network, ""));
    prove(&operator, "real");
    operator.run("coppice rollup register bad --system example --depth 0 && echo poison > bad.txt");
    let count = |text| prover.terminal.log().matches(text).count();
    let flaws = ["rejects-poison", "garbles-poison", "out-of-memory", "crashes-on-poison"];
    for (epoch, flaw) in flaws.into_iter().enumerate() {
        let (tests, failures) = (count("is fit for work"), count("a try at a job failed"));
        prover.owner.write("flaw", flaw);
        operator.run("coppice batch submit --rollup bad bad.txt");
        eventually("it has failed four times", || count("a try at a job failed") >= failures + 4);
        prove(&operator, "real");
        operator.run(&format!("coppice batch abandon bad/0@{epoch}"));
        // The daemon has one slot, so after this batch it holds no job of the abandoned one.
        prove(&operator, "real");
        assert!(count("is fit for work") <= tests + 1, "{flaw}");
    }
}

#[test]
fn a_backend_that_is_still_starting_ends_with_its_node_or_daemon() {
    let mut network = Network::with_backend(1, &[]);
    let stop = |user: &User, command: &str| {
        let stuck = "--backend 'example=sh -c \"echo $$ >> stuck; exec sleep 600\"'";
        user.write("stuck", "");
        let mut host = user.start(&format!("{command} {stuck}"));
        eventually("its backend has started", || user.read("stuck").contains('\n'));
        assert_eq!(host.stop(Signal::SIGTERM), Some(0));
        for id in user.read("stuck").lines() {
            eventually("its backend has ended", || !is_running(Pid::from_raw(id.parse().unwrap())));
        }
    };
    stop(&network.newcomer(), "coppice prover run --stake 5000000");
    network.nodes.clear();
    stop(&network.founder, &format!("coppice node {}", flags(0)));
}

#[test]
fn a_backend_that_reads_nothing_ends_with_all_its_processes_when_its_host_is_killed() {
    let network = Network::with_backend(1, &[]);
    let user = network.newcomer();
    user.write("backend", "sleep 600 & echo $$ $! > ids; wait");
    user.write("ids", "");
    let mut host = user.start("coppice prover run --stake 5000000 --backend 'example=sh backend'");
    eventually("its backend has started", || user.read("ids").contains('\n'));
    host.read_until("Proving for");
    eventually("it is at work", || host.log().contains("announced"));
    assert_eq!(host.stop(Signal::SIGKILL), None);
    for id in user.read("ids").split_whitespace() {
        eventually("its backend has ended", || !is_running(Pid::from_raw(id.parse().unwrap())));
    }
}
