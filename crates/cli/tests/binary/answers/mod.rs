//! An exit status is true whatever the network loses or delays, and though one coordinator lies.

mod amounts;
mod every_command;
mod gateway;
mod meanwhile;
mod particulars;

use std::sync::Arc;

use coppice_client::{Client, Signer};
use coppice_market::{Instruction, Signed, Span, Submission};
use coppice_protocol::{Action, ApiError, BatchPiece, Key, SignedRequest, keystore, proto};
use coppice_testbed::{Call, Cluster, Proxies, Reply};
use tokio::task::spawn_blocking;

use crate::user::{UNREACHABLE, User};

const NODES: usize = 3;
const PAYEE: &str = "0x0707070707070707070707070707070707070707";
/// For a run that is meant to get no answer.
const HASTE: &str = "--timeout 2s";

/// A cluster behind proxies.
struct Stage {
    cluster: Cluster,
    proxies: Proxies,
    /// It goes round the proxies.
    onlooker: Client,
}

impl Stage {
    async fn set(nodes: usize) -> Stage {
        // A sole member may then grow.
        let cluster = Cluster::builder(nodes).released();
        let cluster = cluster.genesis(|it| it.rules.unbonding_delay = Span(1));
        let (cluster, proxies) = Proxies::before(cluster).await;
        Stage { onlooker: cluster.client(), cluster, proxies }
    }

    /// Somebody who has `key` and some money, and knows only the first proxy's URL.
    async fn person(&self, key: Key) -> Person {
        let mut user = User::new();
        user.export("COPPICE_RPC_URL", &self.proxies.urls()[0]);
        // These tests run hundreds of commands, and a real wallet is slow to open.
        keystore::save_unprotected(&user.path("key.json"), &key).unwrap();
        user.export("COPPICE_KEYSTORE", "key.json");
        user.export("COPPICE_PASSWORD", "");
        user.write("batch.txt", "alice pays bob\n");
        let signer = Signer::new(self.onlooker.clone(), key);
        signer.order(Instruction::Faucet).await.unwrap();
        Person { user: Arc::new(user), signer }
    }
}

struct Person {
    user: Arc<User>,
    signer: Signer,
}

impl Person {
    async fn run(&self, line: &str) -> Run {
        let (user, command) = (Arc::clone(&self.user), line.to_owned());
        let output = spawn_blocking(move || user.attempt(&command)).await.unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        Run { status: output.status.code().unwrap(), text: format!("{line}\n{text}") }
    }

    /// Runs `command` again, as its `last` run advised, unless that succeeded.
    async fn follow_advice(&self, command: &str, last: &Run) {
        match last.status {
            0 => {}
            UNREACHABLE => self.run(&format!("{command} {}", last.advice())).await.succeeded(),
            _ => self.run(command).await.succeeded(),
        }
    }

    async fn nonce(&self) -> u64 {
        self.signer.client().account(self.signer.account()).await.unwrap().next_nonce
    }
}

#[derive(Debug)]
struct Run {
    status: i32,
    /// The command line, and then all that it printed.
    text: String,
}

impl Run {
    #[track_caller]
    fn succeeded(&self) {
        self.ended_with(0);
    }

    #[track_caller]
    fn ended_with(&self, status: i32) {
        assert_eq!(self.status, status, "{}", self.text);
    }

    /// The flags that its message gives.
    fn advice(&self) -> String {
        let words: Vec<_> = self.text.lines().skip(1).flat_map(str::split_whitespace).collect();
        let flags = ["--nonce", "--order-id", "--sequence", "--epoch"];
        let pairs = words.windows(2).filter(|pair| flags.contains(&pair[0]));
        pairs.map(|pair| format!("{} {} ", pair[0], pair[1].trim_end_matches('.'))).collect()
    }
}

/// The signed request that `call` carries, if it is a write.
fn request_in(call: &Call) -> Option<SignedRequest> {
    match call.method() {
        "Send" => Some(call.read::<proto::SignedRequest, _>()),
        "SubmitBatch" => match call.read::<proto::BatchPiece, _>() {
            BatchPiece::Request(request) => Some(request),
            BatchPiece::Chunk(_) => None,
        },
        _ => None,
    }
}

/// Whether `call` has a request that has not applied. A copy of an earlier one may come at any time.
async fn is_new(onlooker: &Client, call: &Call) -> bool {
    let Some(request) = request_in(call) else { return false };
    let Signed { account, request, .. } = request.open(request.network).unwrap();
    match request {
        Action::Order(order) => order.nonce >= onlooker.account(account).await.unwrap().next_nonce,
        Action::Submit(Submission { batch, .. }) => {
            batch.sequence >= onlooker.rollup(batch.rollup).await.unwrap().next_sequence
        }
        _ => true,
    }
}

fn lose(call: Call) -> Reply {
    call.fail(ApiError::unavailable("lost"))
}
