//! What the documents call safe to repeat is repeated: after kills, and after everything that follows it.
//!
//! The commands that use Ethereum are repeated in `money` and `settlement`.

use std::thread::sleep;
use std::time::Duration;

use coppice_protocol::{Key, keystore};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::network::Network;
use crate::serve::{Endpoint, insist, serve};
use crate::user::{ABANDONED, BAD_INPUT, REFUSED, Terminal, User};

const PAYEE: &str = "0x0707070707070707070707070707070707070707";
const ORDER_FEE: u64 = 1_000;
/// When a request's first runs are killed. Any moment will do, and these are spread over a run.
const KILLS_MS: [u64; 4] = [10, 25, 50, 100];

/// The rollup `demo` on a network, its operator, and all that this has asked for.
struct Story {
    operator: User,
    service: Option<Terminal>,
    /// Each request, with the answer that a repeat must get.
    asked: Vec<(String, Value)>,
    network: Network,
}

impl Story {
    fn begin() -> Self {
        let network = Network::with_rules(1, &[("unbonding_delay", 100)]);
        let mut operator = network.stranger();
        // A real wallet is slow to open, and every kill would come before the request.
        keystore::save_unprotected(&operator.path("key.json"), &Key::random()).unwrap();
        operator.export("COPPICE_KEYSTORE", "key.json");
        operator.export("COPPICE_PASSWORD", "");
        operator.run("coppice wallet faucet; for it in a b c d e; do echo $it > $it; done");
        let mut story = Self { operator, service: None, asked: Vec::new(), network };
        story.ask("coppice rollup register demo --depth 0 --leaf-work 1ms --window 1h");
        story
    }

    /// What a command or a call, which has its body after a `<`, says about a batch. A failure is its code.
    fn answer(&self, request: &str) -> Value {
        let answer = if request.starts_with("coppice") {
            let output = self.operator.attempt(&format!("{request} --json"));
            let text = if output.status.success() { output.stdout } else { output.stderr };
            let text = String::from_utf8(text).unwrap();
            let whole = serde_json::from_str(&text);
            whole.or_else(|_| serde_json::from_str(text.lines().last().unwrap())).unwrap()
        } else {
            let (call, body) = request.split_once(" < ").unwrap_or((request, ""));
            insist(&self.operator, call, body.as_bytes())
        };
        match &answer["error"]["code"] {
            Value::Null => {
                json!(["batch", "admitted_at", "next", "refund", "proof"].map(|it| &answer[it]))
            }
            code => code.clone(),
        }
    }

    fn start_and_kill(&mut self, request: &str, after: Duration) {
        if request.starts_with("coppice") {
            let _run = self.operator.start(request);
            sleep(after);
        } else {
            let service = self.service.take().unwrap_or_else(|| serve(&self.operator, ""));
            let (call, body) = request.split_once(" < ").unwrap_or((request, ""));
            let _call = Endpoint::of(&self.operator).unwrap().send(call, body.as_bytes());
            sleep(after / 4);
            drop(service);
            self.service = Some(serve(&self.operator, ""));
        }
    }

    /// Makes a request that succeeds in the end.
    #[track_caller]
    fn ask(&mut self, request: &str) {
        for after in KILLS_MS.map(Duration::from_millis) {
            self.start_and_kill(request, after);
        }
        let answer = self.answer(request);
        assert!(answer.is_array(), "{request}: {answer}");
        self.asked.push((request.into(), answer));
    }

    /// From now on a repeat of the `request` fails with this `code`.
    fn ends(&mut self, request: &str, code: &str) {
        self.asked.iter_mut().find(|it| it.0 == request).unwrap().1 = code.into();
    }

    /// The number and the epoch of the rollup's next batch.
    fn next(&self) -> [u64; 2] {
        let rollup = self.operator.json("coppice rollup show demo");
        ["next_sequence", "epoch"].map(|it| rollup[it].as_u64().unwrap())
    }

    /// The balance, and all else that a request can change.
    fn books(&self) -> (u64, Value) {
        let account = self.operator.json("coppice wallet balance");
        let versions = &self.operator.json("coppice rollup show demo")["versions"];
        let rest = json!([account["stake"], account["unbonding"], versions, self.next()]);
        (account["balance"].as_u64().unwrap(), rest)
    }

    /// Every request so far gets its answer again, and changes nothing. Terms are ordered even if they
    /// are in force, to void any change that is on its way, and that burns an order's fee.
    #[track_caller]
    fn repeat_all(&self) {
        let (balance, rest) = self.books();
        for (request, answer) in &self.asked {
            assert_eq!(self.answer(request), *answer, "{request}");
        }
        let orders =
            self.asked.iter().filter(|it| it.0.contains("set-terms") && it.1.is_array()).count()
                as u64;
        assert_eq!(self.books(), (balance - orders * ORDER_FEE, rest));
    }

    fn prove(&self, batch: &str) {
        let mut prover = self.network.prover();
        self.operator.run(&format!("coppice batch watch {batch}"));
        prover.0.stop(Signal::SIGTERM);
    }
}

#[test]
fn a_command_about_a_batch_is_the_same_request_after_abandons_a_rewind_and_new_terms() {
    let mut story = Story::begin();
    let submit = |flags: &str| format!("coppice batch submit --sequence {flags}");
    story.ask(&submit("0 a"));
    story.prove("demo/0");
    story.ask(&submit("1 b"));
    story.ask(&submit("2 c"));
    story.ask("coppice batch abandon demo/1");
    story.ends(&submit("1 b"), "abandoned");
    story.ends(&submit("2 c"), "abandoned");
    story.repeat_all();
    story.operator.fails(&submit("1 b"), ABANDONED, "abandoned");
    story.operator.fails(&submit("1 b --dry-run"), ABANDONED, "abandoned");
    story.operator.fails("coppice batch abandon demo/2", REFUSED, "abandoned");

    story.ask(&submit("1 d"));
    story.ends("coppice batch abandon demo/1", "epoch_needed");
    story.ask("coppice batch abandon demo/1@0");
    story.ask("coppice batch abandon demo/1 --epoch 0");
    story.repeat_all();
    story.operator.fails("coppice batch abandon demo/1", BAD_INPUT, "epoch_needed");
    for contradiction in ["demo/1@1 --epoch 0", "demo/1@0 --epoch 1", "demo/1@1 --epoch 2"] {
        let abandon = format!("coppice batch abandon {contradiction}");
        story.operator.fails(&abandon, REFUSED, "wrong_epoch");
    }

    story.ask("coppice batch abandon demo/1@1");
    story.ends(&submit("1 d"), "abandoned");
    story.repeat_all();
    story.ask(&submit("1 e"));
    story.ask(&submit("2 a --rewind-to 0"));
    story.ask("coppice rollup set-terms demo --window 2h --from 3");
    story.ask(&submit("3 b"));
    story.ask("coppice rollup set-terms demo --backlog-limit 7");
    story.repeat_all();
    let too_late = "coppice rollup set-terms demo --window 2h --from 2";
    story.operator.fails(too_late, REFUSED, "already_accepted");
    story.ask("coppice rollup set-terms demo --window 2h --backlog-limit 8 --from 9");
    story.ends("coppice rollup set-terms demo --backlog-limit 7", "change_pending");
    story.ask("coppice rollup set-terms demo --window 2h");
    story.repeat_all();

    // A number that only one batch has had needs no epoch, and the same batch can be paid for anew.
    story.ask("coppice batch abandon demo/3");
    story.ask(&submit("3 b --epoch 3"));
    story.ends("coppice batch abandon demo/3", "epoch_needed");
    let anew = story.asked.last().unwrap().1.clone();
    story.asked.iter_mut().find(|it| it.0 == submit("3 b")).unwrap().1 = anew;
    story.ask(&submit("4 c"));
    story.prove("demo/4");
    story.repeat_all();
    story.operator.fails(too_late, BAD_INPUT, "change_pending");
    assert_eq!(story.next(), [5, 3]);
}

#[test]
fn a_call_of_the_service_is_the_same_request_after_abandons_a_rewind_and_new_terms() {
    let mut story = Story::begin();
    story.ask("PUT /v1/batches/0 < a");
    story.prove("demo/0");
    story.ask("GET /v1/proofs?from=0");
    story.ask("GET /v1/rollup");
    story.ask("PUT /v1/batches/1 < b");
    story.ask("DELETE /v1/batches/1");
    story.ends("PUT /v1/batches/1 < b", "abandoned");
    story.repeat_all();

    story.ask("PUT /v1/batches/1?epoch=1 < c");
    story.ends("DELETE /v1/batches/1", "epoch_needed");
    story.ask("DELETE /v1/batches/1?epoch=0");
    story.repeat_all();

    story.ask("DELETE /v1/batches/1?epoch=1");
    story.ends("PUT /v1/batches/1?epoch=1 < c", "abandoned");
    story.ask("PUT /v1/batches/1?epoch=2 < d");
    story.ask("PUT /v1/batches/2?epoch=2&rewind_to=0 < e");
    story.ask("coppice rollup set-terms demo --window 2h");
    story.ask("PUT /v1/batches/3?epoch=2 < a");
    story.ask("DELETE /v1/batches/3");
    story.ends("PUT /v1/batches/3?epoch=2 < a", "abandoned");
    story.repeat_all();
    assert_eq!(story.next(), [3, 3]);
}

#[test]
fn an_order_under_a_nonce_applies_once_whatever_amount_a_repeat_works_out() {
    let mut story = Story::begin();
    let before = story.operator.json("coppice wallet balance");
    let first = before["next_nonce"].as_u64().unwrap();
    let transfer = format!("wallet transfer {PAYEE} 5");
    let orders =
        ["stake deposit", "stake unbond", "stake withdraw --wait", &transfer, "stake deposit 9"];
    for (nonce, order) in (first..).zip(orders) {
        story.ask(&format!("coppice {order} --nonce {nonce}"));
        story.repeat_all();
    }
    let after = story.operator.json("coppice wallet balance");
    assert_eq!((&after["stake"], &after["next_nonce"]), (&json!(9), &json!(first + 5)));
    let other = format!("coppice stake unbond --nonce {first}");
    story.operator.fails(&other, REFUSED, "nonce_conflict");

    // A first run without --nonce has a random id.
    story.operator.run("coppice stake deposit");
    story.ask(&format!("coppice stake deposit --nonce {}", first + 5));
    story.ask("coppice stake refill 3000000");
    story.repeat_all();
}
