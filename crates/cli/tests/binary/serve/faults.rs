//! Callers, services and coordinators die, and each batch is still paid for once.

use std::process::Command;
use std::thread;

use coppice_client::{Client, Signer};
use coppice_proof::{Blob, Plan, Transactions};
use coppice_protocol::keystore;
use nix::sys::signal::Signal;
use serde_json::json;

use super::{Endpoint, assert_refused, balance, operator, serve, succeed, try_call};
use crate::network::Network;
use crate::user::eventually;

const BATCHES: u64 = 6;

#[test]
fn a_repeat_after_a_hang_up_or_a_killed_service_or_coordinator_pays_once() {
    let mut network = Network::start(3);
    let (operator, _prover) = (operator(&network), network.prover());
    let (funds, mut service) = (balance(&operator), serve(&operator, ""));
    let batch = |number: u64| format!("payment {number}\n").repeat(20_000).into_bytes();
    let next = || operator.json("coppice rollup show demo")["next_sequence"].as_u64().unwrap();

    for number in 0..BATCHES {
        let (call, node) = (format!("PUT /v1/batches/{number}"), number as usize % 3);
        network.nodes[node].stop(Signal::SIGKILL);
        let _unread = Endpoint::of(&operator).unwrap().send(&call, &batch(number)).unwrap();
        // The service dies with the batch just received, just about to be signed, or accepted.
        match number / 2 {
            0 => {}
            1 => eventually("the batch is on disk", || {
                operator.attempt(&format!("ls served/batches/{number}-*")).status.success()
            }),
            _ => eventually("the batch is accepted", || next() > number),
        }
        service.stop(Signal::SIGKILL);
        service = serve(&operator, "");
        drop(Endpoint::of(&operator).unwrap().send(&call, &batch(number)));
        assert_eq!(succeed(&operator, &call, &batch(number))["batch"]["sequence"], number);
        assert_refused(&operator, &call, b"other\n", (409, "batch_conflict"));
        network.nodes[node] = network.start_node(node);
        network.founder.run("coppice status --wait");
    }

    // One stream outlives the whole network.
    let mut proofs = try_call(&operator, "GET /v1/proofs?from=0", b"").unwrap();
    let mut lines = Vec::from_iter((0..BATCHES).map(|_| proofs.line().unwrap()));
    network.nodes.clear();
    let call = format!("PUT /v1/batches/{BATCHES}");
    thread::scope(|scope| {
        scope.spawn(|| succeed(&operator, &call, &batch(BATCHES)));
        network.nodes = (0..3).map(|node| network.start_node(node)).collect();
    });
    lines.push(proofs.line().unwrap());
    let numbers = lines.iter().map(|line| line["sequence"].as_u64());
    assert!(numbers.eq((0..=BATCHES).map(Some)), "{lines:?}");
    assert_eq!(next(), BATCHES + 1);
    let cost: u64 = lines.iter().map(|line| line["cost"].as_u64().unwrap()).sum();
    assert_eq!(balance(&operator), funds - cost);
}

#[test]
fn the_python_example_outlives_its_service_and_pays_nothing_when_it_is_run_again() {
    if Command::new("python3").arg("--version").output().is_err() {
        return assert!(std::env::var_os("CI").is_none(), "CI must install Python");
    }
    let network = Network::start(1);
    let operator = operator(&network);
    let mut service = serve(&operator, "");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/python/rollup.py");
    // `-S` leaves it the standard library alone.
    let line = format!("python3 -S '{script}' served/endpoint.json < lines.txt");
    operator.run("seq 2500 > lines.txt");
    let mut example = operator.start(&line);
    eventually("it has submitted", || {
        operator.attempt("coppice batch status demo/0").status.success()
    });
    service.stop(Signal::SIGKILL);
    let (_service, _prover) = (serve(&operator, ""), network.prover());

    let printed = example.read_until("lines from 2001 are proved");
    assert_eq!((printed.len(), example.end()), (3, Some(0)));
    let (state, paid) = (&operator.json("coppice rollup show demo")["state"], balance(&operator));
    assert!(printed[2].ends_with(state.as_str().unwrap()));
    assert_eq!((operator.run(&line), balance(&operator)), (printed.join("\n"), paid));
}

#[test]
fn a_batch_whose_witnesses_were_lost_with_their_service_is_named() {
    let network = Network::start(1);
    let operator = operator(&network);
    let key = keystore::load(&operator.path(".coppice/keystores/default"), "sesame").unwrap();
    let batch = Transactions::new(["one", "two"]).unwrap();
    let batch = batch.with_plan(Plan::even(2, [Some(Blob::of(b"lost")), None])).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let signer = Signer::new(Client::new(&network.urls).unwrap(), key);
        let now = signer.client().seal_time().await.unwrap();
        signer.submit("demo/0".parse().unwrap(), &batch, now).await.unwrap();
    });

    let _service = serve(&operator, "");
    succeed(&operator, "PUT /v1/batches/1", b"next\n");
    assert_eq!(succeed(&operator, "GET /v1/rollup", b"")["lacking_witnesses"], json!([0]));
    let end = try_call(&operator, "GET /v1/proofs?from=1", b"").unwrap().line().unwrap();
    assert_eq!(end["error"]["code"], "witnesses_missing");
    assert!(end["error"]["message"].as_str().unwrap().starts_with("demo/0 "), "{end}");
}
