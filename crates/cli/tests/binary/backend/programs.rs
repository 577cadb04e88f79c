//! A rollup brings its own program to a running network, which knows only the mock zkVM.

use bytes::Bytes;
use coppice_lab::conformance::ExampleVm;
use coppice_proof::{Digest, GuestProgram, MAX_WITNESS_BYTES, State, Transactions};
use serde_json::{Value, json};

use crate::network::{Network, VM_FLAG};
use crate::user::{BAD_INPUT, FAILED, Terminal, User};

/// No lease runs out in a test.
const ENDLESS: (&str, u64) = ("lease_allowance", 3_600_000);
const ZERO: State = State(Digest::ZERO);
const PROGRAMS: [&str; 2] = ["transactions witness print", "witness transactions"];

/// Writes a batch, its plan and its witnesses, as a rollup's batcher does. Returns the end state.
fn prepare(operator: &User, program: &'static str, start: State, witnesses: &[Bytes]) -> State {
    let transactions = Transactions::new(["one", "two", "three"]).unwrap();
    let program = GuestProgram::new(program.into());
    let plan = ExampleVm::plan(&program, start, &transactions, witnesses).unwrap();
    let leaves = plan.leaves.iter().zip(witnesses).enumerate().map(|(index, (leaf, witness))| {
        let file = format!("witness-{index}");
        operator.write(&file, witness);
        json!({
            "transactions": leaf.transactions, "after": leaf.after,
            "budget": leaf.budget, "witness": file,
        })
    });
    operator.write("plan.json", json!({ "leaves": Vec::from_iter(leaves) }).to_string());
    operator.write("batch.txt", "one\ntwo\nthree\n");
    plan.leaves.last().unwrap().after.unwrap()
}

fn operator(network: &Network) -> User {
    let operator = network.newcomer();
    operator.write("first.guest", PROGRAMS[0]);
    operator.write("second.guest", PROGRAMS[1]);
    let register = "coppice rollup register own --window 1h --system example-vm";
    operator.run(&format!("{register} --program first.guest{VM_FLAG}"));
    operator
}

fn prover(network: &Network) -> (Terminal, User) {
    let owner = network.newcomer();
    owner.run(&format!("coppice prover init --slots 2{VM_FLAG}"));
    (owner.start("coppice prover run"), owner)
}

fn prove(operator: &User, flags: &str) -> Value {
    operator
        .json(&format!("coppice batch submit --plan plan.json --wait batch.txt {flags}{VM_FLAG}"))
}

#[test]
fn a_rollup_changes_its_program_and_the_proofs_of_both_verify_offline() {
    let network = Network::with_vm(3, &[ENDLESS]);
    let operator = operator(&network);
    let witnesses =
        [vec![1; 300_000].into(), Bytes::new(), "short".into(), "short".into(), "odd".into()];
    let middle = prepare(&operator, PROGRAMS[0], ZERO, &witnesses);
    operator.run("coppice batch submit --plan plan.json batch.txt");
    operator.run(&format!("coppice rollup set-program own second.guest{VM_FLAG}"));

    let (_daemon, owner) = prover(&network);
    let end = prepare(&operator, PROGRAMS[1], middle, &witnesses);
    let second = prove(&operator, "");
    prepare(&operator, PROGRAMS[0], ZERO, &witnesses);
    let first = prove(&operator, "--sequence 0");
    owner.run("grep -q print ${COPPICE_HOME:-~/.coppice}/inputs/*/*/programs/*");
    assert_eq!(operator.json("coppice rollup show own")["programs"][0]["from"], 1);
    assert_eq!(operator.json(&format!("coppice audit{VM_FLAG}"))["slashes"], 0);
    drop(network);

    operator.run("rm plan.json witness-*");
    let [first, second] = [&first, &second].map(|proved| proved["verify"].as_str().unwrap());
    assert_eq!(operator.json(first)["end"], json!(middle));
    assert_eq!(operator.json(second)["end"], json!(end));
    let unkeyed = first.split(" --settings").next().unwrap();
    operator.run(&format!("{unkeyed} --program first.guest"));
    operator.fails(&format!("{unkeyed} --program second.guest"), FAILED, "bad_proof");
}

#[test]
fn the_largest_witness_reaches_its_prover_though_a_batch_must_be_far_smaller() {
    let network = Network::with_vm(3, &[ENDLESS, ("max_batch_bytes", 10_000)]);
    let (operator, _prover) = (operator(&network), prover(&network));
    let largest = MAX_WITNESS_BYTES as usize;
    let end = prepare(&operator, PROGRAMS[0], ZERO, &[vec![7; largest].into()]);
    let proved = prove(&operator, "");
    assert_eq!((&proved["checked"], &proved["admission"]["end"]), (&json!(true), &json!(end)));

    operator.run("echo >> witness-0");
    operator.fails("coppice batch submit --plan plan.json batch.txt", BAD_INPUT, "too_large");
}

#[test]
fn a_bad_program_or_plan_is_named_before_anything_is_paid() {
    let network = Network::with_vm(1, &[]);
    let operator = operator(&network);
    let ledger = operator.run("coppice ledger list default");
    operator.run("echo jump > bad.guest && seq 3 > batch.txt");
    let change = format!("coppice rollup set-program own bad.guest{VM_FLAG}");
    assert!(operator.fails(&change, BAD_INPUT, "bad_program").contains("`jump`"));
    operator.write("plan.json", r#"{"leaves": [{"transactions": 2}]}"#);
    operator.fails("coppice batch submit --plan plan.json batch.txt", BAD_INPUT, "bad_plan");
    let unplanned = operator.attempt("coppice batch submit batch.txt");
    assert!(String::from_utf8_lossy(&unplanned.stderr).contains("needs a plan"), "{unplanned:?}");
    assert_eq!(operator.run("coppice ledger list default"), ledger);
}
