//! A rollup moves from the stand-in to a backend, while a batch is open. A node needs that backend's true name.

use coppice_client::{Client, Error, Operator, Signer};
use coppice_lab::conformance::Example;
use coppice_market::{BatchTerms, Instruction, Registration, Span};
use coppice_proof::{Digest, ProofSystem, Sequence, StandInSettings, State, Transactions, Work};
use coppice_protocol::Key;

use crate::network::{Network, backend_flag, flags};
use crate::user::{BAD_INPUT, Terminal, User};

/// No lease runs out in a test.
const ENDLESS: (&str, u64) = ("lease_allowance", 3_600_000);

fn prover(network: &Network) -> (Terminal, User) {
    let owner = network.newcomer();
    let run = format!("coppice prover run --stake 5000000 --slots 2{}", backend_flag("flaw"));
    (owner.start(&run), owner)
}

#[test]
fn a_rollup_changes_its_proof_system_and_the_proofs_of_both_verify_offline() {
    let (network, backend) = (Network::with_backend(1, &[ENDLESS]), backend_flag("flaw"));
    let operator = network.newcomer();
    operator.run("coppice rollup register own --window 1h --depth 0 && seq 3 > batch.txt");
    operator.run("coppice batch submit batch.txt");
    operator.run("coppice rollup set-terms own --backlog-limit 1 --from 9");
    let change = "coppice rollup set-terms own --system example --window 2h";
    operator.fails(change, BAD_INPUT, "change_pending");
    operator.run(&format!("{change} --cancel-later"));
    let ledger = operator.run("coppice ledger list default");
    assert_eq!(operator.json(change)["versions"][1]["terms"]["window"], 7_200_000);
    let paid = operator.run("coppice ledger list default");
    assert_eq!(paid.lines().count(), ledger.lines().count() + 1);
    assert!(
        paid.starts_with(ledger.trim_end()) && paid.trim_end().ends_with("order fee"),
        "{paid}"
    );

    let provers = (network.prover(), prover(&network));
    let [second, first] = ["", "--sequence 0"].map(|flag| {
        operator.json(&format!("coppice batch submit --wait batch.txt {flag}{backend}"))
    });
    assert_eq!(second["admission"]["start"], first["admission"]["end"]);
    assert!(second["verify"].as_str().unwrap().contains("--system example"));
    operator.run("coppice audit");
    drop((provers, network));
    for proved in [first, second] {
        let verdict = operator.json(proved["verify"].as_str().unwrap());
        assert_eq!(verdict["end"], proved["admission"]["end"]);
    }
}

#[test]
fn whoever_registered_a_rollup_accepts_another_proof_system_only_by_a_pin() {
    let network = Network::with_backend(1, &[ENDLESS]);
    let _provers = (network.prover(), prover(&network));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let signer = Signer::new(Client::new(&network.urls).unwrap(), Key::random());
        signer.order(Instruction::Faucet).await.unwrap();
        let (name, start, depth) =
            ("own".parse().unwrap(), State(Digest::ZERO), "0".parse().unwrap());
        let (profile, window) =
            (StandInSettings::new(Work(10), Work(10)).profile(depth), Span::seconds(3_600));
        let registration =
            Registration { name, profile, start, window, backlog_limit: 9, thrifty: false };
        let moved = BatchTerms {
            system: Example::new(None).name(),
            settings: Default::default(),
            ..registration.terms()
        };
        let mut batcher = Operator::register(signer.clone(), registration).await.unwrap();
        signer.set_terms(name, Sequence(1), moved.clone()).await.unwrap();
        let batch = Transactions::new(["one", "two"]).unwrap();
        let admissions =
            [batcher.submit(&batch).await.unwrap(), batcher.submit(&batch).await.unwrap()];

        let systems = signer.client().genesis().await.unwrap().systems().with(Example::new(None));
        let verify = async |operator: &Operator, number: usize| {
            let (sequence, start) = (Sequence(number as u64), admissions[number].start);
            operator.wait_final(sequence).await?;
            let proof =
                operator.verified_proof_with(systems.clone(), sequence, start, &batch).await?;
            assert_eq!(proof.end, admissions[number].end);
            Ok(proof.profile.system.to_string())
        };
        assert!(matches!(verify(&batcher, 1).await, Err(Error::ProfileChanged { .. })));
        batcher.pin_profile(Sequence(1), moved.profile(depth));
        for operator in [batcher, Operator::open(signer.clone(), name).await.unwrap()] {
            assert_eq!(verify(&operator, 0).await.unwrap(), "stand-in");
            assert_eq!(verify(&operator, 1).await.unwrap(), "example");
        }
    });
}

#[test]
fn a_node_stops_if_the_name_of_its_backend_is_misspelt() {
    let mut network = Network::with_backend(1, &[]);
    network.nodes.clear();
    let node = format!("coppice node {} --backend 'exampel=coppice backend example'", flags(0));
    let ended = network.founder.attempt(&node);
    assert!(!ended.status.success());
    assert!(
        String::from_utf8_lossy(&ended.stderr).contains("is a backend for example"),
        "{ended:?}"
    );
}
