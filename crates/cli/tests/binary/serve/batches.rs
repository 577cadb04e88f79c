//! Batches go in, and checked proofs come out.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::json;

use super::{
    Answer, Endpoint, assert_refused, balance, insist, operator, serve, succeed, try_call,
};
use crate::backend::programs;
use crate::network::{Network, VM_FLAG};
use crate::user::BAD_INPUT;

#[test]
fn a_number_holds_one_batch_and_its_proof_comes_back_in_order() {
    let network = Network::start(1);
    let operator = operator(&network);
    let _service = serve(&operator, "");
    let mut proofs = try_call(&operator, "GET /v1/proofs?from=0", b"").unwrap();
    let first = succeed(&operator, "PUT /v1/batches/0?label=blocks+1-9", b"a\nb\n");
    succeed(&operator, "PUT /v1/batches/1", b"doomed\n");

    let paid = balance(&operator);
    assert_eq!(succeed(&operator, "PUT /v1/batches/0?label=blocks+1-9", b"a\nb\n"), first);
    assert_refused(&operator, "PUT /v1/batches/0", b"other\n", (409, "batch_conflict"));
    assert_refused(&operator, "PUT /v1/batches/3", b"early\n", (409, "sequence_gap"));
    assert_refused(&operator, "PUT /v1/batches/2?max_fee=1", b"dear\n", (409, "fee_too_high"));
    assert_eq!(balance(&operator), paid);

    let receipt = succeed(&operator, "DELETE /v1/batches/1", b"");
    assert_refused(&operator, "PUT /v1/batches/1", b"doomed\n", (410, "abandoned"));
    let second = "PUT /v1/batches/1?epoch=1&format=hex&leaves=3&work_per_leaf=1ms,2ms,3ms";
    succeed(&operator, second, b"0x00ff\n");
    assert_eq!(succeed(&operator, "DELETE /v1/batches/1?epoch=0", b""), receipt);
    assert_refused(&operator, "DELETE /v1/batches/1", b"", (400, "epoch_needed"));
    assert_refused(&operator, "PUT /v1/batches/2", b"stale\n", (409, "wrong_epoch"));
    let standing = succeed(&operator, "GET /v1/rollup", b"");
    assert_eq!((&standing["next_sequence"], &standing["epoch"]), (&json!(2), &json!(1)));

    let _prover = network.prover();
    let [zero, one] = [(); 2].map(|()| proofs.line().unwrap());
    assert_eq!((&zero["label"], &zero["admission"]), (&json!("blocks 1-9"), &first));
    assert_eq!((&one["sequence"], &one["admission"]["start"]), (&json!(1), &first["end"]));
    succeed(&operator, "PUT /v1/batches/2?epoch=1&rewind_to=0", b"after the reorganisation\n");
    assert_eq!(proofs.line().unwrap()["admission"]["start"], first["end"]);
    operator.run("coppice batch proof demo/0 --out zero.proof");
    let proof = hex::encode(fs::read(operator.path("zero.proof")).unwrap());
    assert_eq!(zero["proof"], format!("0x{proof}"));
}

/// One that overtakes another may be told of a gap, and is then repeated.
#[test]
fn batches_that_are_put_together_are_accepted_in_order_and_paid_once() {
    let network = Network::start(3);
    let operator = operator(&network);
    let _service = serve(&operator, "");
    let (endpoint, before) = (Endpoint::of(&operator).unwrap(), balance(&operator));
    let calls = Vec::from_iter((0..12).map(|it| (format!("PUT /v1/batches/{it}"), [b'a' + it])));
    let sockets = Vec::from_iter(calls.iter().map(|(call, body)| endpoint.send(call, body)));
    let answers = sockets.into_iter().map(|it| Answer::read(it?)?.line());
    let (mut paid, mut end) = (0, None);
    for (first, (call, body)) in Vec::from_iter(answers).into_iter().zip(&calls) {
        let (first, repeat) = (first.unwrap(), succeed(&operator, call, body));
        assert!(first == repeat || first["error"]["code"] == "sequence_gap", "{first}");
        assert!(end.replace(repeat["end"].clone()).is_none_or(|end| end == repeat["start"]));
        paid += repeat["fee"].as_u64().unwrap() + repeat["handling_fee"].as_u64().unwrap();
    }
    assert_eq!(before - balance(&operator), paid);
}

#[test]
fn a_gap_is_no_final_answer_for_a_batch_that_an_earlier_process_may_have_signed() {
    let network = Network::start(1);
    let operator = operator(&network);
    let mut service = serve(&operator, "");
    let refusal = || {
        let error =
            &try_call(&operator, "PUT /v1/batches/1", b"a").unwrap().line().unwrap()["error"];
        (error["code"].clone(), error["may_apply"] == true)
    };
    assert_eq!(refusal(), (json!("sequence_gap"), false));
    service.stop(Signal::SIGKILL);
    let _service = serve(&operator, "");
    assert_eq!(refusal(), (json!("sequence_gap"), true));
}

#[test]
fn no_proof_is_given_that_was_not_checked_against_the_caller_s_bytes() {
    let network = Network::start(1);
    let (operator, _prover) = (operator(&network), network.prover());
    let mut service = serve(&operator, "");
    operator.run("echo elsewhere | coppice batch submit -");
    let code = || insist(&operator, "GET /v1/proofs?from=0", b"")["error"]["code"].clone();
    assert_refused(&operator, "PUT /v1/batches/0", b"other\n", (409, "batch_conflict"));
    assert_eq!(code(), "pruned");

    succeed(&operator, "PUT /v1/batches/0", b"elsewhere\n");
    assert!(code().is_null());
    assert_eq!(service.stop(Signal::SIGTERM), Some(0));
    assert!(Endpoint::of(&operator).is_err());
    operator.run("sed -i s/elsewhere/elsewhera/ served/batches/*");
    let _service = serve(&operator, "");
    assert_eq!(code(), "pruned");
    succeed(&operator, "PUT /v1/batches/0", b"elsewhere\n");
    assert!(code().is_null());
}

#[test]
fn a_program_s_batch_comes_as_a_form_with_its_plan_and_witnesses() {
    let network = Network::with_vm(1, &[programs::ENDLESS]);
    let operator = programs::operator(&network);
    let witnesses = [vec![1; 3_000_000].into(), "".into(), "short".into()];
    let end = programs::prepare(&operator, programs::PROGRAMS[0], programs::ZERO, &witnesses);
    operator.fails("coppice rollup serve own --dir served", BAD_INPUT, "bad_backend");
    let service = operator.start(&format!("coppice rollup serve own --dir served{VM_FLAG}"));
    service.read_until("Serving own");

    let Endpoint { place, token } = Endpoint::of(&operator).unwrap();
    let put = |witnesses: &[usize]| {
        let parts = witnesses.iter().map(|leaf| format!(" -F witness-{leaf}=@witness-{leaf}"));
        operator.run(&format!(
            "curl -sS -X PUT -H 'Authorization: Bearer {token}' -F transactions=@batch.txt \
             -F plan=@plan.json{} http://{place}/v1/batches/0",
            String::from_iter(parts)
        ))
    };
    // That file is in the service's working directory, and must not be read.
    assert!(put(&[0, 1]).contains(r#""code":"bad_plan""#));
    let accepted = put(&[0, 1, 2]);
    operator.write("plan.json", format!("\u{feff}{}", operator.run("cat plan.json")));
    assert_eq!(accepted, put(&[2, 1, 0]));
    let _prover = programs::prover(&network);
    assert_eq!(succeed(&operator, "GET /v1/proofs?from=0", b"")["admission"]["end"], json!(end));
}
