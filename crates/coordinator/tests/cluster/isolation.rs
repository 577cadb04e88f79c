//! A node without a majority sends its clients elsewhere, and never answers from memory.

use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{ApiError, ErrorCode, LedgerQuery, Wire, proto};
use coppice_testbed::{Cluster, eventually};

#[tokio::test]
async fn a_node_left_alone_fails_its_reads_and_ends_its_streams() {
    let mut cluster = Cluster::start(3).await;
    let survivor = cluster.leader().await;
    let mut node =
        CoordinatorClient::connect(cluster.cleartext_urls()[survivor].clone()).await.unwrap();
    let query: proto::LedgerQuery = LedgerQuery::default().to_wire();
    // A slow sync can take any node out of service for a moment.
    let follow = async || match node.follow_ledger(query.clone()).await.map_err(ApiError::from) {
        Err(error) if error.is(ErrorCode::Unavailable) => None,
        answer => Some(answer.unwrap()),
    };
    let mut ledger = eventually("a stream of the ledger", follow).await.into_inner();

    let others = [1, 2].map(|offset| (survivor + offset) % 3);
    others.iter().for_each(|other| cluster.kill(*other));
    let error = ApiError::from(node.get_market(()).await.unwrap_err());
    assert!(error.is(ErrorCode::Unavailable) && error.retryable, "{error:?}");
    let end = eventually("the stream to end", async || ledger.message().await.err()).await;
    assert!(ApiError::from(end).is(ErrorCode::Unavailable));
    assert!(!eventually("its status", async || cluster.status(survivor).await).await.ready);

    others.iter().for_each(|other| cluster.restart(*other));
    cluster.ready().await;
    cluster.client_of(survivor).market().await.unwrap();
}
