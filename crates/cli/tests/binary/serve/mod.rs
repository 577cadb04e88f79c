//! A rollup that knows only HTTP, behind `coppice rollup serve`.

mod batches;
mod faults;
mod guards;

use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::Value;

use crate::network::Network;
use crate::user::{Terminal, User, eventually};

const BYTES: &str = "Content-Type: application/octet-stream\r\n";

/// The operator of the rollup `demo`.
fn operator(network: &Network) -> User {
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1 --window 1h --backlog-limit 100");
    operator
}

pub(crate) fn serve(operator: &User, flags: &str) -> Terminal {
    let service = operator.start(&format!("coppice rollup serve demo --dir served{flags}"));
    service.read_until("Serving demo");
    service
}

fn balance(operator: &User) -> u64 {
    operator.json("coppice wallet balance")["balance"].as_u64().unwrap()
}

/// What a caller learns from `endpoint.json`.
pub(crate) struct Endpoint {
    place: String,
    token: String,
}

/// An answer whose head has been read.
struct Answer {
    status: u16,
    body: BufReader<TcpStream>,
}

impl Endpoint {
    pub(crate) fn of(operator: &User) -> io::Result<Self> {
        let file: Value =
            serde_json::from_slice(&std::fs::read(operator.path("served/endpoint.json"))?)?;
        let place = file["url"].as_str().unwrap().trim_start_matches("http://").into();
        Ok(Self { place, token: file["token"].as_str().unwrap().into() })
    }

    fn credentials(&self) -> String {
        format!("Host: {}\r\nAuthorization: Bearer {}\r\n", self.place, self.token)
    }

    /// In HTTP/1.0 an answer has no chunks.
    fn send_raw(&self, call: &str, headers: &str, body: &[u8]) -> io::Result<TcpStream> {
        let mut socket = TcpStream::connect(&self.place)?;
        socket.set_read_timeout(Some(Duration::from_mins(5)))?;
        socket
            .write_all(&[format!("{call} HTTP/1.0\r\n{headers}\r\n").as_bytes(), body].concat())?;
        Ok(socket)
    }

    pub(crate) fn send(&self, call: &str, body: &[u8]) -> io::Result<TcpStream> {
        let headers = format!("{}{BYTES}Content-Length: {}\r\n", self.credentials(), body.len());
        self.send_raw(call, &headers, body)
    }
}

impl Answer {
    fn read(socket: TcpStream) -> io::Result<Self> {
        let (mut body, mut head) = (BufReader::new(socket), String::new());
        while !head.ends_with("\r\n\r\n") {
            if body.read_line(&mut head)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(Self { status: head[9..12].parse().unwrap(), body })
    }

    fn line(&mut self) -> io::Result<Value> {
        let mut line = String::new();
        self.body.read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }

    fn refusal(mut self) -> (u16, String) {
        let line = self.line().unwrap();
        (self.status, line["error"]["code"].as_str().unwrap_or_else(|| panic!("{line}")).into())
    }
}

fn try_call(operator: &User, call: &str, body: &[u8]) -> io::Result<Answer> {
    Answer::read(Endpoint::of(operator)?.send(call, body)?)
}

/// Repeats a request as the documents say, until it has an answer that lasts.
#[track_caller]
pub(crate) fn insist(operator: &User, call: &str, body: &[u8]) -> Value {
    let mut answer = Value::Null;
    eventually(&format!("{call} is answered"), || {
        answer = try_call(operator, call, body).and_then(|mut it| it.line()).unwrap_or_default();
        !answer.is_null() && answer["error"]["retryable"] != true
    });
    answer
}

#[track_caller]
fn succeed(operator: &User, call: &str, body: &[u8]) -> Value {
    let answer = insist(operator, call, body);
    assert!(answer["error"].is_null(), "{call}: {answer}");
    answer
}

#[track_caller]
fn assert_refused(operator: &User, call: &str, body: &[u8], (status, code): (u16, &str)) {
    assert_eq!(try_call(operator, call, body).unwrap().refusal(), (status, code.into()), "{call}");
}
