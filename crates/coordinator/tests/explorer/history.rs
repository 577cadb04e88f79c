//! Pages that depend on more than their own records: far rewinds, and eras.

use coppice_market::Rewind;
use coppice_proof::{Digest, State, Transactions, Work};
use coppice_testbed::Cluster;

use crate::browser::Browser;
use crate::{first_coordinator, prove, register, submit_next, unhurried};

#[tokio::test(flavor = "multi_thread")]
async fn a_far_rewind_orphans_a_batch_and_a_page_past_the_last_counts_each_once() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let explorer = first_coordinator(&cluster).explorer();
    let mut operator = register(&cluster.signer().await, "kestrel", 0, Work(1)).await;
    browser.go(&format!("{explorer}#/rollup/kestrel?before=10")).await;
    for count in 1..=3 {
        prove(&cluster, submit_next(&mut operator).await).await;
        browser.sees("tbody tr:first-child", &format!("#{}Final", count - 1)).await;
        browser.counts("tbody tr", count).await;
    }

    for count in 1..=60 {
        let batch = submit_next(&mut operator).await;
        if count % 10 == 0 {
            prove(&cluster, batch).await;
        }
    }
    let rewind = Rewind { after: None, state: State(Digest::ZERO) };
    operator.submit_from(Some(rewind), &Transactions::new(["anew"]).unwrap()).await.unwrap();
    browser.go(&format!("{explorer}#/batch/kestrel/1")).await;
    browser.sees(".badge", "Orphaned").await;
    browser.go(&format!("{explorer}#/rollup/kestrel?before=2")).await;
    browser.sees("tbody tr", "Orphaned").await;
    browser.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_lacks_the_era_last_seen_is_not_believed_until_a_rollback_is_accepted() {
    let Some(mut browser) = Browser::open().await else { return };
    let cluster = Cluster::start(1).await;
    let present = cluster.client().membership().await.unwrap().present().digest();
    let (network, lost) = (cluster.genesis().id(), Digest::ZERO);
    let has_noted = format!("localStorage.era == '{network}/{present}'");
    browser.go(&first_coordinator(&cluster).explorer()).await;
    browser.until(&has_noted).await;

    browser.evaluate(&format!("localStorage.era = '{network}/{lost}'")).await;
    browser.sees("#notice", "restored from a backup").await;
    browser.follows("#notice button", "Accept the rollback").await;
    browser.sees("#pulse", "Live").await;

    // The note of another network that once had this port.
    browser.evaluate(&format!("localStorage.era = '{lost}/{lost}'")).await;
    browser.until(&has_noted).await;
    browser.go("about:blank").await;
    browser.forgive_failed_requests().await;
    browser.close().await;
}
