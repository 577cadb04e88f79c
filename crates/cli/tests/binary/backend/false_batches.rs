//! An operator submits batches that the mock zkVM cannot prove, to real coordinators and daemons.

use bytes::Bytes;
use coppice_lab::conformance::ExampleVm;
use coppice_proof::{Digest, GuestProgram, State, Transactions};
use serde_json::{Value, json};

use crate::network::{Network, VM_FLAG};
use crate::user::{Terminal, User, eventually};

/// No offer lapses and no lease runs out in a test.
const PATIENT: [(&str, u64); 2] = [("lease_allowance", 3_600_000), ("offer_lifetime", 600_000)];
const ZERO: State = State(Digest::ZERO);

fn prover(owner: User) -> (Terminal, User) {
    owner.run("coppice stake deposit 5000000");
    (owner.start(&format!("coppice prover run --slots 1{VM_FLAG}")), owner)
}

/// Registers `program` as `rollup`, and submits one leaf that is said to leave the state as it was.
fn submit(operator: &User, rollup: &str, program: &str, budget: u64) {
    operator.write("guest", program);
    operator
        .write("plan.json", json!({ "leaves": [{ "after": ZERO, "budget": budget }] }).to_string());
    operator.run(&format!(
        "coppice rollup register {rollup} --window 1h --system example-vm --program guest{VM_FLAG}"
    ));
    operator.run(&format!("coppice batch submit --rollup {rollup} --plan plan.json batch.txt"));
}

fn status(operator: &User, rollup: &str) -> Value {
    operator.json(&format!("coppice batch status {rollup}/0"))
}

/// Waits until so many `provers` have objected, and checks what the operator is then told.
fn assert_told(operator: &User, rollup: &str, provers: usize, reason: &str) {
    eventually("the batch is failing", || {
        let status = status(operator, rollup);
        status["objection"]["provers"] == provers && status["record"]["failing"].is_object()
    });
    let shown = operator.run(&format!("coppice batch status {rollup}/0"));
    assert!(shown.contains("FAILING") && shown.contains(reason), "{shown}");
    let _watch =
        operator.start(&format!("coppice batch watch {rollup} --cursor 0 > events-{rollup}"));
    eventually("the events give the reason", || {
        operator
            .attempt(&format!("grep 'may be unprovable.*{reason}' events-{rollup}"))
            .status
            .success()
    });
}

fn assert_unharmed(owner: &User) {
    let report = owner.json("coppice prover status");
    assert_eq!(report["performance"][0]["reliability"], 1_000, "{report}");
    let account = owner.json("coppice stake show");
    assert_eq!((&account["stake"], &account["bonded"]), (&json!(5_000_000), &json!(0)));
}

#[test]
fn each_false_batch_costs_each_prover_one_execution_and_its_operator_gets_the_reason() {
    let network = Network::with_vm(3, &PATIENT);
    let (operator, provers) = (network.newcomer(), [(); 2].map(|()| prover(network.newcomer())));
    operator.write("batch.txt", "one\n");
    let cases = [
        ("wrong", "transactions", 100, "ends in another state"),
        ("stingy", "print print", 1, "ran out of its budget"),
        ("endless", "repeat", 1_000_000, "ran out of its budget"),
        ("hungry", "allocate repeat", 1_000_000, "out of memory"),
    ];
    for (rollup, program, budget, reason) in cases {
        submit(&operator, rollup, program, budget);
        assert_told(&operator, rollup, provers.len(), reason);
    }
    for (terminal, owner) in &provers {
        assert_unharmed(owner);
        eventually("its log is written", || terminal.log().contains("out of memory"));
        assert_eq!(
            terminal.log().matches("objecting to a leaf").count(),
            cases.len(),
            "{}",
            terminal.log()
        );
    }

    operator.run("coppice batch abandon wrong/0");
    let (program, batch) =
        (GuestProgram::new("transactions".into()), Transactions::new(["one"]).unwrap());
    let after = ExampleVm::plan(&program, ZERO, &batch, &[Bytes::new()]).unwrap().leaves[0].after;
    operator.write("plan.json", json!({ "leaves": [{ "after": after, "budget": 1 }] }).to_string());
    operator.run(&format!(
        "coppice batch submit --rollup wrong --plan plan.json --wait batch.txt{VM_FLAG}"
    ));
}

#[test]
fn a_program_that_runs_only_for_the_operator_s_friend_harms_no_other_prover() {
    let network = Network::with_vm(3, &PATIENT);
    let (operator, friend, (_daemon, honest)) =
        (network.newcomer(), network.newcomer(), prover(network.newcomer()));
    operator.write("batch.txt", friend.run("coppice wallet address"));
    submit(&operator, "picky", "friend", 100);
    assert_told(&operator, "picky", 1, "fails for this prover");

    let _friend = prover(friend);
    operator.run("coppice batch watch picky/0");
    assert_eq!(status(&operator, "picky")["objection"], Value::Null);
    assert_unharmed(&honest);
}
