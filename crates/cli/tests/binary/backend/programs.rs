//! A rollup brings its own program to a running network, which knows only the mock zkVM.

use bytes::Bytes;
use coppice_client::{Client, Error, Operator, Signer};
use coppice_lab::conformance::ExampleVm;
use coppice_proof::{
    Address, BatchId, Digest, GuestProgram, LeafInput, MAX_WITNESS_BYTES, Profile, ProofSystem,
    Sequence, Settings, State, Statement, Systems, Task, Transactions, Tree,
};
use coppice_protocol::Key;
use serde_json::{Value, json};

use crate::network::{Network, VM_FLAG};
use crate::user::{BAD_INPUT, FAILED, Terminal, User};

/// No lease runs out in a test.
pub(crate) const ENDLESS: (&str, u64) = ("lease_allowance", 3_600_000);
pub(crate) const ZERO: State = State(Digest::ZERO);
pub(crate) const PROGRAMS: [&str; 2] = ["transactions witness print", "witness transactions"];

/// Writes a batch, its plan and its witnesses, as a rollup's batcher does. Returns the end state.
pub(crate) fn prepare(
    operator: &User,
    program: &'static str,
    start: State,
    witnesses: &[Bytes],
) -> State {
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

pub(crate) fn operator(network: &Network) -> User {
    let operator = network.newcomer();
    operator.write("first.guest", PROGRAMS[0]);
    operator.write("second.guest", PROGRAMS[1]);
    let register = "coppice rollup register own --window 1h --system example-vm";
    operator.run(&format!("{register} --program first.guest{VM_FLAG}"));
    operator
}

pub(crate) fn prover(network: &Network) -> (Terminal, User) {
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
    operator.run(&format!("coppice rollup set-terms own --program second.guest{VM_FLAG}"));

    let (_daemon, owner) = prover(&network);
    let end = prepare(&operator, PROGRAMS[1], middle, &witnesses);
    let second = prove(&operator, "");
    prepare(&operator, PROGRAMS[0], ZERO, &witnesses);
    let first = prove(&operator, "--sequence 0");
    owner.run("grep -q print ${COPPICE_HOME:-~/.coppice}/inputs/*/*/programs/*");
    assert_eq!(operator.json("coppice rollup show own")["versions"][0]["from"], 1);
    let register = "coppice rollup register own --window 1h --system example-vm";
    operator.run(&format!("{register} --program first.guest{VM_FLAG}"));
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

/// The settings of a dishonest rollup: the first program's digest, and the second program's key.
fn mismatched_settings() -> Settings {
    let [named, keyed] = PROGRAMS.map(|text| GuestProgram::new(text.into()));
    Settings::with_program(named.blob(), ExampleVm::settings(&keyed).own()).unwrap()
}

/// Proves `program` under `settings`, as a modified prover can. Returns the command that verifies it.
fn prove_offline(user: &User, program: &'static str, settings: Settings) -> String {
    let after = prepare(user, program, ZERO, &[Bytes::new()]);
    let bytes = Transactions::new(["one", "two", "three"]).unwrap().bytes().clone();
    let profile = Profile { system: ExampleVm.name(), depth: "0".parse().unwrap(), settings };
    let job = "own/0".parse::<BatchId>().unwrap().job(profile.depth.tree().root());
    let statement = Statement { job, transactions: Digest::of(&bytes), before: ZERO, after };
    let task = Task { profile, statement, children: None, prover: Address([1; 20]) };
    let program = Some(GuestProgram::new(program.into()));
    let input = LeafInput { program, budget: u64::MAX, ..bytes.into() };
    user.write("own.proof", ExampleVm.prove_leaf(&task, &input, &|| false).unwrap());
    format!(
        "coppice batch verify own/0 --proof own.proof --transactions batch.txt --start {ZERO} \
         --identity {}{VM_FLAG} --depth 0 --system example-vm --settings {:?}",
        ExampleVm.identity(),
        task.profile.settings
    )
}

#[test]
fn a_proof_under_another_program_s_key_is_not_valid_for_the_registered_program() {
    let (auditor, settings) = (User::new(), mismatched_settings());
    auditor.write("first.guest", PROGRAMS[0]);
    auditor.write("second.guest", PROGRAMS[1]);
    let key = format!("0x{}", hex::encode(settings.own()));
    let printed = prove_offline(&auditor, PROGRAMS[1], settings);
    let unkeyed = printed.split(" --settings").next().unwrap();
    for verify in [
        format!("{printed} --program first.guest"),
        format!("{printed} --program second.guest"),
        format!("{unkeyed} --program first.guest --settings {key}"),
    ] {
        auditor.fails(&verify, FAILED, "wrong_program");
    }
    auditor.fails(&format!("{unkeyed} --program first.guest"), FAILED, "bad_proof");
    let verdict = auditor.json(&printed);
    assert_eq!((&verdict["program_key"], &verdict["program"]), (&json!(key), &Value::Null));
    assert!(auditor.run(&printed).contains("Program: not checked"));

    let program = GuestProgram::new(PROGRAMS[0].into());
    let honest = prove_offline(&auditor, PROGRAMS[0], ExampleVm::settings(&program));
    let verdict = auditor.json(&format!("{honest} --program first.guest"));
    assert_eq!(verdict["program"], json!(program.blob().digest));
}

#[test]
fn a_pinned_program_overrules_the_registered_one() {
    let network = Network::with_vm(1, &[ENDLESS]);
    let (operator, _prover) = (operator(&network), prover(&network));
    let end = prepare(&operator, PROGRAMS[0], ZERO, &["witness".into()]);
    prove(&operator, "");

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let signer = Signer::new(Client::new(&network.urls).unwrap(), Key::random());
        let mut auditor = Operator::open(signer, "own".parse().unwrap()).await.unwrap();
        let verify = async |auditor: &Operator| {
            let (systems, tree) =
                (Systems::default().with(ExampleVm), "1".parse::<Tree>().unwrap());
            let batch = Transactions::new(["one", "two", "three"]).unwrap();
            auditor.verified_proof_of_tree(systems, tree, Sequence(0), ZERO, &batch).await
        };
        let program = GuestProgram::new(PROGRAMS[0].into());
        let (own, other) = (ExampleVm::settings(&program), mismatched_settings());
        auditor.pin_program(Sequence(0), &program, own.own()).unwrap();
        auditor.pin_program(Sequence(1), &program, other.own()).unwrap();
        assert_eq!(verify(&auditor).await.unwrap().end, end);
        auditor.pin_program(Sequence(0), &program, other.own()).unwrap();
        assert!(matches!(verify(&auditor).await, Err(Error::BadProof { .. })));
    });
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
    let change = format!("coppice rollup set-terms own --program bad.guest{VM_FLAG}");
    assert!(operator.fails(&change, BAD_INPUT, "bad_program").contains("`jump`"));
    operator.write("plan.json", r#"{"leaves": [{"transactions": 2}]}"#);
    operator.fails("coppice batch submit --plan plan.json batch.txt", BAD_INPUT, "bad_plan");
    let unplanned = operator.attempt("coppice batch submit batch.txt");
    assert!(String::from_utf8_lossy(&unplanned.stderr).contains("needs a plan"), "{unplanned:?}");
    assert_eq!(operator.run("coppice ledger list default"), ledger);
}
