//! A backend of the first revision is sent no call that it does not know.

use super::*;

/// It greets as release 0.1.0 did, and exits at the first byte of any further call.
fn first_revision() -> Process {
    let greeting = wire::Greeting {
        protocol: wire::VERSION,
        name: "old".into(),
        identity: vec![0; 32].into(),
        ..wire::Greeting::default()
    };
    let hello = call::Kind::Hello(wire::Hello { protocol: wire::VERSION, proves: true });
    let (mut asked, mut answer) = (Vec::new(), Vec::new());
    wire::write(&mut asked, &wire::Call { id: 1, kind: Some(hello) }).unwrap();
    let reply = wire::Reply { id: 1, kind: Some(reply::Kind::Greeting(greeting)) };
    wire::write(&mut answer, &reply).unwrap();
    let escaped = String::from_iter(answer.iter().map(|byte| format!("\\{byte:03o}")));
    let read = |bytes| format!("head -c {bytes} > /dev/null");
    let script = format!("{}; printf '{escaped}'; {}; exit", read(asked.len()), read(1));
    let program = Program::new("sh", ["-c", &script]);
    Process::start(&program, Purpose::Prove, Deadlines::default(), &|| false).unwrap()
}

#[test]
fn the_host_answers_the_newer_calls_itself() {
    let process = first_revision();
    let ask = |call| process.call(call, &|| false);
    let done = Ok(reply::Kind::Done(wire::Empty {}));
    assert_eq!(ask(call::Kind::ExecuteLeaf(wire::ProveLeaf::default())), done);
    assert_eq!(ask(call::Kind::Sample(1)), done);
    let key = ask(call::Kind::ProgramKey("guest".into()));
    assert_eq!(key, Err(CheckError::takes_no_programs().into()));
    let planned = wire::Describe { plan: vec![Default::default()], ..Default::default() };
    assert_eq!(ask(call::Kind::Describe(planned)), Err(CheckError::takes_no_plans().into()));
}
