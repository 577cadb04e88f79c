//! When a client opens a connection that no call has asked for.

use std::io;

use async_trait::async_trait;
use coppice_proof::Digest;
use coppice_protocol::{Key, NetworkId};
use tokio::time::timeout;

use super::*;
use crate::{Client, Signer};

/// Notes whom the client dials, and never connects.
#[derive(Default)]
struct Dialled(Mutex<Vec<String>>);

#[async_trait]
impl Dial for Dialled {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        self.0.lock().push(address.into());
        pending().await
    }
}

fn client() -> (Client, Arc<Dialled>) {
    let dialled = Arc::<Dialled>::default();
    let urls = (0..5).map(|node| format!("http://node{node}.invalid:7400"));
    let builder = Client::builder(urls).network(NetworkId(Digest::ZERO)).dialer(dialled.clone());
    (builder.seed(0).build().unwrap(), dialled)
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_failed_over_asks_its_home_again_unless_answers_are_slow() {
    for (answer_millis, looks) in [(10, 1), (1_400, 0)] {
        let (client, dialled) = client();
        hedge(&client.transport, &[Fail, AnswerAfter(10)]).await;
        hedge(&client.transport, &[AnswerAfter(answer_millis)]).await;
        sleep(Duration::from_secs(30)).await;
        hedge(&client.transport, &[AnswerAfter(10)]).await;
        assert_eq!(*dialled.0.lock(), vec!["node0.invalid:7400"; looks]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prover_that_is_starting_waits_for_its_first_handshake() {
    let (client, dialled) = client();
    let mut work = Signer::new(client, Key::from_seed(b"prover")).work();
    for (seconds, dials) in [(4, 1), (1, 2)] {
        timeout(Duration::from_secs(seconds), work.next()).await.unwrap_err();
        assert_eq!(dialled.0.lock().len(), dials);
    }
}
