//! What the service turns away.

use std::os::unix::fs::PermissionsExt;

use nix::sys::signal::Signal;

use super::{Answer, BYTES, Endpoint, assert_refused, operator, serve, succeed};
use crate::network::Network;
use crate::user::{BAD_INPUT, FAILED, REFUSED};

#[test]
fn neither_a_web_page_nor_another_user_can_spend_the_operator_s_money() {
    let network = Network::start(1);
    let operator = operator(&network);
    serve(&operator, "").stop(Signal::SIGKILL);
    let old = Endpoint::of(&operator).unwrap().token;
    let _service = serve(&operator, "");
    let endpoint = Endpoint::of(&operator).unwrap();
    let right = format!("{}{BYTES}Content-Length: 2\r\n", endpoint.credentials());
    let Endpoint { place, token } = &endpoint;
    let put = |headers: &str| {
        Answer::read(endpoint.send_raw("PUT /v1/batches/0", headers, b"a\n").unwrap()).unwrap()
    };
    for (headers, status, code) in [
        (right.replace(token, &old), 401, "bad_token"),
        (right.replace("Authorization", "X-Other"), 401, "bad_token"),
        (format!("{right}Origin: http://{place}\r\n"), 403, "forbidden"),
        (format!("{right}Origin: null\r\n"), 403, "forbidden"),
        (right.replace(place, "rebound.invalid"), 403, "forbidden"),
        (right.replace(place, "127.0.0.1.rebound.invalid"), 403, "forbidden"),
        (right.replace("Host", "X-Other"), 403, "forbidden"),
        (right.replace("application/octet-stream", "text/plain"), 415, "bad_content_type"),
        (right.replace(BYTES, ""), 415, "bad_content_type"),
        (right.replace("application/", "text/plain; application/"), 415, "bad_content_type"),
        (format!("{right}Content-Encoding: gzip\r\n"), 415, "bad_content_type"),
    ] {
        assert_eq!(put(&headers).refusal(), (status, code.into()), "{headers}");
    }
    assert_eq!(succeed(&operator, "GET /v1/rollup", b"")["next_sequence"], 0);
    assert_eq!(put(&right.replace("127.0.0.1", "localhost")).status, 200);
    assert_eq!(put(&right.replace("octet-stream", "Octet-Stream ; charset=binary")).status, 200);

    let mode = |file| operator.path(file).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!([mode("served"), mode("served/endpoint.json")], [0o700, 0o600]);
    operator.fails("coppice rollup serve demo --dir served", FAILED, "in_use");
    assert_eq!(Endpoint::of(&operator).unwrap().token, *token);
    operator.fails(
        "mkdir -m 777 open; coppice rollup serve demo --dir open",
        BAD_INPUT,
        "wrong_place",
    );
    operator.fails("coppice rollup serve demo --listen 0.0.0.0:0", BAD_INPUT, "usage");
    network.newcomer().fails("coppice rollup serve demo", REFUSED, "not_your_rollup");
}

#[test]
fn bad_input_gets_an_error_in_json_and_an_excess_is_refused_unread() {
    let network = Network::with_rules(1, &[("max_batch_bytes", 2 << 20)]);
    let operator = operator(&network);
    let _service = serve(&operator, "");
    let long_label = format!("PUT /v1/batches/0?label={}", "x".repeat(81));
    for (call, body, refusal) in [
        ("PUT /v1/batches/0", &b"\n"[..], (400, "empty_batch")),
        ("PUT /v1/batches/0?format=hex", b"zz\n", (400, "bad_transactions")),
        ("PUT /v1/batches/-1", b"a\n", (400, "malformed")),
        ("PUT /v1/batches/0?plan=plan.json", b"a\n", (400, "malformed")),
        ("PUT /v1/batches/0?sequence=1", b"a\n", (400, "malformed")),
        (&long_label, b"a\n", (400, "malformed")),
        ("GET /v1/proofs", b"", (400, "malformed")),
        ("POST /v1/batches/0", b"a\n", (404, "not_found")),
        ("GET /", b"", (404, "not_found")),
        // The second is sent whole before its answer is read.
        ("PUT /v1/batches/0", &vec![b'a'; 3 << 20], (413, "too_large")),
        ("PUT /v1/batches/0", &vec![b'a'; 30 << 20], (413, "too_large")),
    ] {
        assert_refused(&operator, call, body, refusal);
    }
    let endpoint = Endpoint::of(&operator).unwrap();
    for kind in [BYTES, "Content-Type: multipart/form-data; boundary=x\r\n"] {
        let headers = format!("{}{kind}Content-Length: 5000000000\r\n", endpoint.credentials());
        let answer = Answer::read(endpoint.send_raw("PUT /v1/batches/0", &headers, b"").unwrap());
        assert_eq!(answer.unwrap().refusal(), (413, "too_large".into()));
    }
    let Endpoint { place, token } = endpoint;
    for encoded in [
        "-H 'Content-Type: application/octet-stream' -H 'Transfer-Encoding: gzip, chunked' -d a",
        "-F 'transactions=a;headers=\"Content-Encoding: gzip\"'",
    ] {
        let answer = operator.run(&format!(
            "curl -sS -X PUT -H 'Authorization: Bearer {token}' {encoded} http://{place}/v1/batches/0"
        ));
        assert!(answer.contains("send the batch uncompressed"), "{answer}");
    }
    assert_eq!(operator.run("ls served/batches"), "");
}
