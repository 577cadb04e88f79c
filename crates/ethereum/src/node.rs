//! The one layer that talks to an Ethereum node.
//!
//! Every request waits out a busy provider here, and every failure is sorted here. Codes and statuses
//! decide where clients agree on them. Where only words can, their case and punctuation do not count.

use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::hex;
use alloy_provider::RootProvider;
use alloy_provider::transport::layers::{RateLimitRetryPolicy, RetryBackoffLayer, RetryPolicy};
use alloy_provider::transport::{RpcError, Transport, TransportError, TransportFut};
use alloy_rpc_client::ClientBuilder;
use tokio::time::{Instant, sleep};
use tower::layer::layer_fn;
use tower::service_fn;

use crate::abi;
use crate::error::Error;
use crate::url::NodeUrl;

/// How long a node may fail without a break, unless the user says otherwise.
pub(crate) const PATIENCE: Duration = Duration::from_mins(1);
/// The longest that one try of a request may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a request is repeated while the provider is busy, which takes about a quarter of a minute.
const RETRIES: u32 = 13;
/// The pause before a repeat doubles from the first to the last.
const BACKOFF: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// The longest pause that a provider may ask for.
const LONGEST_HINT: Duration = Duration::from_secs(10);
/// How often a request is repeated at once after an error that may be a stray one.
const STRAY_REPEATS: u32 = 4;
/// A request that has failed for so long is too hard for the node, and is not repeated at once.
const STRAY_SPAN: Duration = Duration::from_secs(3);
/// JSON-RPC's internal error, and the server error that clients give when they have no better code.
const VAGUE: [i64; 2] = [-32_603, -32_000];
/// The code of a revert, by Ethereum's specification of its API.
const REVERTED: i64 = 3;
/// Nethermind's and Parity's code of a failed execution, whose details are in `data`.
const EXECUTION_FAILED: i64 = -32_015;

/// Its `Debug` hides the provider's, which shows the whole URL.
#[derive(Clone)]
pub(crate) struct Node {
    patient: RootProvider,
    /// It repeats nothing. A transaction that has had to wait may no longer be wanted.
    pub(crate) once: RootProvider,
}

/// Repeats a request that the provider has turned away whatever it asked.
#[derive(Clone, Copy, Debug)]
struct WhileBusy;

impl Node {
    pub(crate) fn new(url: &NodeUrl) -> Result<Self, Error> {
        // It fails only if the process has its provider already.
        _ = Arc::unwrap_or_clone(coppice_protocol::tls::provider()).install_default();
        let mut client = reqwest::Client::builder().timeout(REQUEST_TIMEOUT).no_proxy();
        client = client.redirect(reqwest::redirect::Policy::none());
        if url.0.scheme() == "http" {
            // A machine may have no certificate authorities.
            client = client.tls_certs_only([]);
        }
        let client =
            client.build().map_err(|it| Error::Unreachable(it.without_url().to_string()))?;
        // The provider's budget is not known, so the policy alone sets each pause.
        let retries = RetryBackoffLayer::new_with_policy(RETRIES, 0, u64::MAX, WhileBusy);
        let secret = layer_fn(|inner| without_secret(url.clone(), inner));
        let once = ClientBuilder::default().layer(secret);
        let patient =
            ClientBuilder::default().layer(retries).layer(layer_fn(past_strays)).layer(secret);
        Ok(Self {
            patient: RootProvider::new(patient.http_with_client(client.clone(), url.0.clone())),
            once: RootProvider::new(once.http_with_client(client, url.0.clone())),
        })
    }
}

/// A node's own words go into logs, and may repeat its `url`. Alloy takes any object with a code and a message
/// for an error: in its proper place, as the whole answer, or as the result.
fn without_secret(url: NodeUrl, inner: impl Transport + Clone) -> impl Transport + Clone {
    service_fn(move |request| -> TransportFut<'static> {
        let (url, mut inner) = (url.clone(), inner.clone());
        Box::pin(async move {
            let mut error = match inner.call(request).await {
                Ok(answer) => {
                    let error = answer.payloads().find_map(|it| match it.as_success() {
                        Some(result) => serde_json::from_str(result.get()).ok(),
                        None => it.as_error().cloned(),
                    });
                    let Some(error) = error else { return Ok(answer) };
                    error
                }
                Err(RpcError::ErrorResp(error)) => error,
                Err(other) => return Err(other),
            };
            error.message = url.redact(&error.message).into();
            Err(RpcError::ErrorResp(error))
        })
    })
}

/// Some providers fail a share of all requests, so a read that takes many would seldom end.
fn past_strays(inner: impl Transport + Clone) -> impl Transport + Clone {
    service_fn(move |request| -> TransportFut<'static> {
        let mut inner = inner.clone();
        Box::pin(async move {
            let began = Instant::now();
            for _ in 0..STRAY_REPEATS {
                match inner.call(Clone::clone(&request)).await {
                    Err(error) if may_be_stray(&error) && began.elapsed() < STRAY_SPAN => {}
                    answer => return answer,
                }
            }
            inner.call(request).await
        })
    })
}

/// Whether it is a node's answer that blames neither the request nor the load.
fn may_be_stray(error: &TransportError) -> bool {
    let is_vague = error.as_error_resp().is_some_and(|it| VAGUE.contains(&it.code));
    is_vague && !blames_request(error) && !WhileBusy.should_retry(error)
}

/// Infura has one code for too many requests and for too many logs, so words decide.
fn blames_request(error: &TransportError) -> bool {
    let words = ["results", "range", "notfound"];
    revert_data(error).is_some()
        || error.as_error_resp().is_some_and(|it| has_any(&it.message, &words))
}

/// Repeats an `attempt` at several reads, until the node has failed it for longer than `patience`.
/// Each attempt chooses its block anew, since a reorg or pruning may have taken the last.
pub(crate) async fn persist<T, F>(
    patience: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (mut since, mut failures) = (None, 0);
    loop {
        match attempt().await {
            Err(error) if error.is_transient() => {
                if since.get_or_insert_with(Instant::now).elapsed() >= patience {
                    return Err(error);
                }
                failures += 1;
                sleep(backoff(failures)).await;
            }
            result => return result,
        }
    }
}

/// How long to wait after so many `failures`, if the last `error` is a busy provider's and tries are left.
pub(crate) fn pause_if_busy(error: &TransportError, failures: u32) -> Option<Duration> {
    let pause = WhileBusy.backoff_hint_with_retry_count(error, failures);
    pause.filter(|_| failures <= RETRIES && WhileBusy.should_retry(error))
}

/// Whether a node's `reason` for refusing a transaction is that it offers too little.
pub(crate) fn is_underpriced(reason: &str) -> bool {
    let words = [
        "underpriced",
        "feetoolow",
        "replacementnotallowed",
        "couldnotreplace",
        "belowminimum",
        "minimumgasprice",
    ];
    has_any(reason, &words)
}

/// The `words` are in lower case, and have only letters.
fn has_any(text: &str, words: &[&str]) -> bool {
    let letters = text.chars().filter(char::is_ascii_alphabetic);
    let letters = String::from_iter(letters.map(|it| it.to_ascii_lowercase()));
    words.iter().any(|word| letters.contains(word))
}

/// The pause after so many `failures`. It is partly random, so that requests do not come back together.
fn backoff(failures: u32) -> Duration {
    let pause = BACKOFF[0].saturating_mul(2_u32.saturating_pow(failures - 1)).min(BACKOFF[1]);
    pause.mul_f64(rand::random_range(0.5..1.0))
}

/// What a call has reverted with, if that is the `error`.
fn revert_data(error: &TransportError) -> Option<Vec<u8>> {
    let answer = error.as_error_resp()?;
    let details = answer.data.as_ref().map_or("", |it| it.get());
    let mut words = details.split(|it: char| !it.is_ascii_alphanumeric());
    let data = words.find_map(|word| hex::decode(word.strip_prefix("0x")?).ok());
    let is_revert = answer.code == REVERTED
        || answer.code == EXECUTION_FAILED && data.is_some()
        || [&*answer.message, details].iter().any(|it| has_any(it, &["revert"]));
    is_revert.then(|| data.unwrap_or_default())
}

impl RetryPolicy for WhileBusy {
    fn should_retry(&self, error: &TransportError) -> bool {
        match error {
            RpcError::Transport(kind) if let Some(answer) = kind.as_http_error() => {
                answer.status == 429 || answer.status >= 500
            }
            // A connection that broke may only have been stale. One that fails to open is reported at once.
            RpcError::Transport(kind) => {
                let failure = kind.as_custom().and_then(|it| it.downcast_ref::<reqwest::Error>());
                failure.is_some_and(|it| !it.is_connect() && !it.is_timeout())
            }
            _ if blames_request(error) => false,
            // Alloy hides the status of an answer that has a JSON-RPC error in it.
            RpcError::ErrorResp(it) if has_any(&it.message, &["ratelimit", "toomanyrequests"]) => {
                true
            }
            _ => RateLimitRetryPolicy::default().should_retry(error),
        }
    }

    fn backoff_hint(&self, error: &TransportError) -> Option<Duration> {
        RateLimitRetryPolicy::default().backoff_hint(error).map(|it| it.min(LONGEST_HINT))
    }

    fn backoff_hint_with_retry_count(
        &self,
        error: &TransportError,
        failures: u32,
    ) -> Option<Duration> {
        self.backoff_hint(error).max(Some(backoff(failures)))
    }
}

impl From<TransportError> for Error {
    fn from(error: TransportError) -> Self {
        // When the retries run out, the last failure comes wrapped.
        let causes = std::iter::successors(error.source(), |&it| it.source());
        match causes.filter_map(|it| it.downcast_ref::<TransportError>()).last().map(sort) {
            Some(Self::Node(reason)) => Self::Unreachable(format!("it stays busy: {reason}")),
            Some(other) => other,
            None => sort(&error),
        }
    }
}

fn sort(error: &TransportError) -> Error {
    match error {
        _ if let Some(data) = revert_data(error) => Error::Reverted(abi::explain(&data)),
        RpcError::ErrorResp(answer) => Error::Node(format!("{:.200}", answer.message)),
        // The body of such an answer may repeat the URL's path.
        RpcError::Transport(kind) if let Some(answer) = kind.as_http_error() => {
            Error::Node(format!("HTTP status {}", answer.status))
        }
        RpcError::Transport(_) => {
            let causes = std::iter::successors(error.source(), |&it| it.source());
            Error::Unreachable(causes.last().unwrap_or(error).to_string())
        }
        _ => Error::Node("its answer is not Ethereum's JSON-RPC".into()),
    }
}

impl std::ops::Deref for Node {
    type Target = RootProvider;

    fn deref(&self) -> &RootProvider {
        &self.patient
    }
}

impl std::fmt::Debug for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Node")
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;
    use serde_json::json;

    use super::*;

    fn failure(code: i64, message: &str, data: Option<&str>) -> TransportError {
        let answer = json!({ "code": code, "message": message, "data": data });
        RpcError::ErrorResp(serde_json::from_str(&answer.to_string()).unwrap())
    }

    #[test]
    fn a_revert_is_known_in_every_clients_words() {
        let data = hex::encode_prefixed(&keccak256("NothingDue()")[..4]);
        for error in [
            failure(3, "execution reverted", Some(&data)),
            failure(3, "VM exception", Some(&data)),
            failure(-32_000, "Execution Reverted", Some(&data)),
            failure(-32_015, "VM execution error.", Some(&format!("Reverted {data}"))),
            failure(-32_015, "VM execution error.", Some(&data)),
        ] {
            assert!(!WhileBusy.should_retry(&error));
            assert_eq!(
                Error::from(error),
                Error::Reverted("it has been paid already (NothingDue)".into())
            );
        }
        let pruned = failure(-32_000, "missing trie node", Some("0xabcd"));
        assert!(Error::from(pruned).is_transient());
    }

    #[test]
    fn a_rate_limit_is_waited_out_and_a_limit_on_logs_is_not() {
        assert!(WhileBusy.should_retry(&failure(429, "slow down", None)));
        assert!(WhileBusy.should_retry(&failure(-32_029, "Too Many Requests", None)));
        assert!(WhileBusy.should_retry(&failure(
            -32_005,
            "project ID request rate exceeded",
            None
        )));
        let too_many = failure(-32_005, "query returned more than 10000 results", None);
        assert!(!WhileBusy.should_retry(&too_many));
    }
}
