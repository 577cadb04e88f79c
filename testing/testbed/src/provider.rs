//! An Ethereum provider with every ordinary fault, in front of a real anvil.
//!
//! It never invents a state. It refuses, lags, forgets and words things as real providers and clients do.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use coppice_ethereum::{Chain, LocalChain, NodeUrl};
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rand::Rng;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// What a provider does wrong. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Habits {
    /// It serves so many requests a second, and answers the rest with HTTP 429.
    pub rate: Option<u32>,
    /// It fails every so many requests with an internal error.
    pub fails_every: Option<usize>,
    /// It refuses to search more blocks than this for logs.
    pub widest_range: Option<u64>,
    /// Its index of logs is so many blocks behind the latest, and it does not say so.
    pub log_lag: u64,
    /// It has pruned the logs of the blocks before this one.
    pub first_log: u64,
    /// It answers a search of pruned logs with an error, and not with the rest.
    pub admits_pruning: bool,
    /// It has the states of only so many blocks.
    pub states: Option<u64>,
    /// It finalizes no block after this one.
    pub last_finalized: Option<u64>,
    /// It has no index of transactions, so every receipt is null.
    pub hides_receipts: bool,
    /// What it does with a transaction.
    pub sends: Sends,
    /// It words a revert as Nethermind long did.
    pub has_other_words: bool,
    /// It adds so much gas to each estimate, as a chain does on which new state is dearer.
    pub extra_gas: u64,
}

/// What becomes of a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sends {
    /// It reaches the pool.
    #[default]
    Taken,
    /// It gets an error that is not about its price.
    Refused,
    /// It is called underpriced, though the pool is empty.
    CalledCheap,
    /// It is acknowledged, and reaches no pool.
    Lost,
    /// It reaches the pool, and gets an error.
    TakenAndDenied,
}

/// It serves on loopback until it is dropped.
pub struct BadProvider {
    front: Arc<Front>,
    url: NodeUrl,
    _server: JoinSet<()>,
}

struct Front {
    anvil: String,
    client: reqwest::Client,
    habits: Mutex<Habits>,
    asked: Mutex<BTreeMap<String, usize>>,
    /// How many requests it may serve at once, and when that was so.
    budget: Mutex<(f64, Instant)>,
}

impl Habits {
    /// A mixture under which every command can still end well.
    pub fn random(random: &mut impl Rng) -> Self {
        let mut maybe = || random.random_bool(0.5);
        Self {
            rate: maybe().then_some(100),
            fails_every: maybe().then_some(61),
            widest_range: maybe().then_some(10),
            log_lag: if maybe() { 10 } else { 0 },
            states: maybe().then_some(128),
            hides_receipts: maybe(),
            sends: if maybe() { Sends::TakenAndDenied } else { Sends::Taken },
            has_other_words: maybe(),
            ..Self::default()
        }
    }
}

impl BadProvider {
    /// Starts with these `habits`.
    pub async fn before(anvil: &LocalChain, habits: Habits) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("loopback has a free port");
        let place = listener.local_addr().expect("it is bound");
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build();
        let front = Arc::new(Front {
            anvil: anvil.url().clone().into(),
            client: client.expect("the anvil's connection has set up TLS"),
            habits: Mutex::new(habits),
            asked: Mutex::default(),
            budget: Mutex::new((0.0, Instant::now())),
        });
        let mut server = JoinSet::new();
        server.spawn(front.clone().serve(listener));
        Self {
            front,
            url: format!("http://{place}").parse().expect("it is a URL"),
            _server: server,
        }
    }

    /// Where it answers.
    pub fn url(&self) -> &NodeUrl {
        &self.url
    }

    /// A connection to it.
    pub fn chain(&self) -> Chain {
        Chain::new(&self.url, Chain::LOCAL_ID).expect("it asks nothing")
    }

    /// Takes on other `habits`.
    pub fn behave(&self, habits: Habits) {
        *self.front.habits.lock() = habits;
    }

    /// How many requests it has had whose method begins like this.
    pub fn asked(&self, method: &str) -> usize {
        self.front.asked(method)
    }
}

impl Front {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = listener.accept().await {
            _ = stream.set_nodelay(true);
            let front = self.clone();
            let service = service_fn(move |request| {
                let front = front.clone();
                async move {
                    let (status, body) = front.reply(request).await.unwrap_or((502, Value::Null));
                    let response = Response::builder().status(status);
                    let response = response.body(Full::<Bytes>::from(body.to_string()));
                    Ok::<_, Infallible>(response.expect("the status is valid"))
                }
            });
            connections
                .spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    }

    fn asked(&self, method: &str) -> usize {
        self.asked.lock().iter().filter(|it| it.0.starts_with(method)).map(|it| it.1).sum()
    }

    async fn reply(&self, request: Request<Incoming>) -> Result<(u16, Value)> {
        let request: Value = serde_json::from_slice(&request.collect().await?.to_bytes())?;
        let (method, habits) =
            (request["method"].as_str().context("no method")?, *self.habits.lock());
        *self.asked.lock().entry(method.into()).or_default() += 1;
        if habits.rate.is_some_and(|rate| !self.admits(rate.into())) {
            return Ok((429, Value::Null));
        }
        let mut answer = match habits.fails_every {
            Some(every) if self.asked("").is_multiple_of(every) => {
                failure(-32_603, "internal error")
            }
            _ => self.answer(method, request["params"].clone(), habits).await?,
        };
        if habits.has_other_words && answer["error"]["message"].to_string().contains("revert") {
            let data = format!("Reverted {}", answer["error"]["data"].as_str().unwrap_or("0x"));
            answer["error"] =
                json!({ "code": -32_015, "message": "VM execution error.", "data": data });
        }
        (answer["jsonrpc"], answer["id"]) = (json!("2.0"), request["id"].clone());
        Ok((200, answer))
    }

    fn admits(&self, rate: f64) -> bool {
        let mut budget = self.budget.lock();
        let left = (budget.0 + budget.1.elapsed().as_secs_f64() * rate).min(rate);
        *budget = (if left < 1.0 { left } else { left - 1.0 }, Instant::now());
        left >= 1.0
    }

    async fn answer(&self, method: &str, mut given: Value, habits: Habits) -> Result<Value> {
        let hash = Some(&given[1]).filter(|it| it.as_str().is_some_and(|it| it.len() == 66));
        if let (Some(states), Some(hash)) = (habits.states, hash) {
            let block = self.forward("eth_getBlockByHash", json!([hash, false])).await?;
            if number(&block["result"]["number"]) + states <= self.height("latest").await? {
                return Ok(failure(-32_000, "missing trie node"));
            }
        }
        match method {
            "eth_getLogs" => return self.logs(given, habits).await,
            "eth_getTransactionReceipt" if habits.hides_receipts => {
                return Ok(json!({ "result": null }));
            }
            "eth_sendRawTransaction" => return self.send(given, habits.sends).await,
            "eth_getBlockByNumber" if given[0] == "finalized" => {
                if let Some(last) = habits.last_finalized {
                    given[0] = json!(format!("{:#x}", last.min(self.height("finalized").await?)));
                }
            }
            _ => {}
        }
        let mut answer = self.forward(method, given).await?;
        if let Some(gas) = answer.get_mut("result").filter(|_| method == "eth_estimateGas") {
            *gas = json!(format!("{:#x}", number(gas) + habits.extra_gas));
        }
        Ok(answer)
    }

    async fn logs(&self, given: Value, habits: Habits) -> Result<Value> {
        let (from, to) = (number(&given[0]["fromBlock"]), number(&given[0]["toBlock"]));
        if habits.widest_range.is_some_and(|widest| to - from >= widest) {
            return Ok(failure(-32_005, "the block range is too wide"));
        }
        if habits.admits_pruning && from < habits.first_log {
            return Ok(failure(4444, "pruned history unavailable"));
        }
        let kept = habits.first_log..=self.height("latest").await?.saturating_sub(habits.log_lag);
        let mut answer = self.forward("eth_getLogs", given).await?;
        if let Some(logs) = answer.get_mut("result").and_then(Value::as_array_mut) {
            logs.retain(|it| kept.contains(&number(&it["blockNumber"])));
        }
        Ok(answer)
    }

    async fn send(&self, given: Value, sends: Sends) -> Result<Value> {
        let take = self.forward("eth_sendRawTransaction", given);
        match sends {
            Sends::Taken => take.await,
            Sends::Refused => Ok(failure(-32_603, "service unavailable")),
            Sends::CalledCheap => Ok(failure(-32_000, "transaction underpriced")),
            Sends::Lost => Ok(json!({ "result": format!("{:#066x}", 1) })),
            Sends::TakenAndDenied => take.await.map(|_| failure(-32_603, "internal error")),
        }
    }

    async fn height(&self, tag: &str) -> Result<u64> {
        let block = self.forward("eth_getBlockByNumber", json!([tag, false])).await?;
        Ok(number(&block["result"]["number"]))
    }

    async fn forward(&self, method: &str, given: Value) -> Result<Value> {
        let given = if given.is_null() { json!([]) } else { given };
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": given });
        let request = self.client.post(&self.anvil).body(request.to_string());
        let answer = request.header("content-type", "application/json").send().await?;
        Ok(serde_json::from_slice(&answer.bytes().await?)?)
    }
}

fn failure(code: i64, message: &str) -> Value {
    json!({ "error": { "code": code, "message": message } })
}

fn number(hexadecimal: &Value) -> u64 {
    let digits = hexadecimal.as_str().and_then(|it| it.strip_prefix("0x"));
    digits.and_then(|it| u64::from_str_radix(it, 16).ok()).unwrap_or_default()
}
