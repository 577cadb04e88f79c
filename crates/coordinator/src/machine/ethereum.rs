//! A coordinator's own Ethereum node, through which it reads its network's bridge.

use async_trait::async_trait;
use coppice_ethereum::{Error, Observer};
use coppice_market::{ContractState, Inflow};

/// Each call reads one block, and may take any time. An error says what is wrong, and is public.
#[async_trait]
pub trait Ethereum: Send + Sync {
    /// The contract at the newest block, unless it has no code there.
    async fn latest(&self) -> Result<Option<ContractState>, String>;

    /// The same at the finalized block, with as many inflows after the `credited` as fit a sighting.
    /// Unless it is to read `afresh`, it may recall a block that it has read before.
    async fn finalized(
        &self,
        credited: u64,
        afresh: bool,
    ) -> Result<Option<(ContractState, Vec<Inflow>)>, String>;
}

#[async_trait]
impl Ethereum for Observer {
    async fn latest(&self) -> Result<Option<ContractState>, String> {
        Observer::latest(self).await.map_err(describe)
    }

    async fn finalized(
        &self,
        credited: u64,
        afresh: bool,
    ) -> Result<Option<(ContractState, Vec<Inflow>)>, String> {
        Observer::finalized(self, credited, afresh).await.map_err(describe)
    }
}

/// A provider's message may repeat the key in its URL, or name the operator's account or hosts. So nothing
/// that the node has worded is passed on.
fn describe(error: Error) -> String {
    let what = match error {
        Error::WrongChain { .. } | Error::NoContract(_) => return error.to_string(),
        Error::Unreachable(_) => "does not answer",
        _ => "refuses a request, or lacks a block, a state or logs",
    };
    format!("its Ethereum node {what}. `coppice audit` or `bridge watch` with its URL shows why")
}

#[cfg(test)]
mod tests {
    use coppice_market::BridgeContract;
    use coppice_proof::Address;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_node_s_own_words_are_not_passed_on() {
        const ANSWER: &str =
            r#"{"jsonrpc":"2.0","id":0,"error":{"code":-32602,"message":"bad key sesame"}}"#;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/sesame", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(async move {
            loop {
                let (mut stream, mut request) = (listener.accept().await.unwrap().0, Vec::new());
                while !request.ends_with(b"}") && stream.read_buf(&mut request).await.unwrap() > 0 {
                }
                let answer = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{ANSWER}");
                stream.write_all(answer.as_bytes()).await.unwrap();
            }
        });
        let (address, token) = (Address([1; 20]), Address([2; 20]));
        let contract = BridgeContract { chain_id: 1, address, token, unit: 1 };
        let node: &dyn Ethereum = &Observer::new(&url, contract).unwrap();
        for said in [node.latest().await.unwrap_err(), node.finalized(0, true).await.unwrap_err()] {
            assert!(said.contains("refuses") && !said.contains("sesame"), "{said}");
        }
    }
}
