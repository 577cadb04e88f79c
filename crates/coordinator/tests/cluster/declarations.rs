//! Only the operator says how much work a batch is.

use coppice_proof::{Transactions, Work};
use coppice_testbed::{Cluster, PATIENCE};
use tokio::time::timeout;

use crate::world::{START, World};

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_quotes_submits_and_checks_a_user_s_declaration_as_any_other_transaction() {
    let cluster = Cluster::builder(1).start().await;
    let mut world = World::new(&cluster, 0).await;
    world.hire(&cluster, 1).await;
    let (operator, usual) = (&mut world.operator, Transactions::new(["a payment"]).unwrap());
    let declared = usual.with_leaf_work(&[Work(60_000)]).unwrap();
    let crafted = Transactions::new(declared.iter()).unwrap();

    let fee = operator.quote(&usual).await.unwrap().fee;
    assert!(operator.quote(&declared).await.unwrap().fee > fee);
    assert_eq!(operator.quote(&crafted).await.unwrap().fee, fee);
    let admission = operator.submit(&crafted).await.unwrap();
    assert_eq!(admission.fee, fee);

    let sequence = admission.batch.sequence;
    timeout(PATIENCE, operator.wait_final(sequence)).await.unwrap().unwrap();
    operator.verified_proof(sequence, START, &crafted).await.unwrap();
}
