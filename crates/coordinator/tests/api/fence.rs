//! A client believes no network in which half of the addresses in its URLs were never members.
//!
//! To a client, founders that were restored from before a change are the same as founders before it.

use std::time::Duration;

use anyhow::Result;
use coppice_client::{Client, Error, Signer};
use coppice_market::Instruction;
use coppice_protocol::{Key, LedgerQuery};
use coppice_testbed::{Cluster, PATIENCE};
use futures::StreamExt;

fn client(cluster: &Cluster, nodes: &[usize], patience: Duration) -> Client {
    let urls = nodes.iter().map(|node| cluster.urls().remove(*node));
    Client::builder(urls).network(cluster.genesis().id()).patience(patience).build().unwrap()
}

/// A plain read, a stream, a prover's stream and an order.
async fn outcomes(client: Client) -> [Result<(), Error>; 4] {
    let signer = Signer::new(client.clone(), Key::random());
    let (mut ledger, mut work) = (client.follow_ledger(LedgerQuery::default()), signer.work());
    let (read, entry, notice, order) = tokio::join!(
        client.batches_at_risk(None),
        ledger.next(),
        work.next(),
        signer.order(Instruction::Faucet)
    );
    [read.map(drop), entry.unwrap().map(drop), notice.map(drop), order]
}

#[tokio::test]
async fn founders_that_never_had_half_of_the_addresses_are_refused_and_an_old_list_goes_on_working()
-> Result<()> {
    let mut cluster = Cluster::start(3).await;
    cluster.signer().await;
    let newcomers = [cluster.recruit(), cluster.recruit()];
    for nodes in [&[0, 3, 4][..], &[0, 1, 3, 4]] {
        let is_named = |error: &Error| {
            let [a, b] = newcomers.map(|node| cluster.key(node).address());
            error.to_string().contains(&format!("your URLs: {}, {}.", a.min(b), a.max(b)))
        };
        // A loaded machine may get no answer at all in one second.
        for patience in (0..7).map(|doublings| Duration::from_secs(1 << doublings)) {
            let errors = outcomes(client(&cluster, nodes, patience)).await.map(Result::unwrap_err);
            assert!(errors.iter().all(|it| matches!(it, Error::Unreachable { .. })), "{errors:?}");
            if errors.iter().all(is_named) {
                break;
            }
            assert!(patience < PATIENCE / 2, "{errors:?}");
        }
    }
    assert_eq!(cluster.client().ledger(LedgerQuery::default()).await?.entries.len(), 1);
    assert_eq!(outcomes(client(&cluster, &[0, 1, 3], PATIENCE)).await, [const { Ok(()) }; 4]);

    cluster.agree(cluster.propose(&[0, 3, 4]).await).await;
    newcomers.iter().for_each(|node| cluster.restart(*node));
    cluster.changed().await;
    for nodes in [[0, 3, 4], [0, 1, 2]] {
        assert_eq!(outcomes(client(&cluster, &nodes, PATIENCE)).await, [const { Ok(()) }; 4]);
    }
    Ok(())
}
