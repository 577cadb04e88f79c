//! A copy of a refused request arrives after the reason for the refusal has gone.

use std::sync::Arc;

use anyhow::Result;
use coppice_client::{Client, Error, Operator, Signer};
use coppice_market::{Amount, BatchTerms, Instruction, RefusalCode};
use coppice_proof::{Sequence, StandInSettings, Work};
use coppice_protocol::{BatchPiece, ErrorCode, Key, proto};
use coppice_testbed::{Cluster, Proxies};
use parking_lot::Mutex;

use crate::scene::{NODES, NOW, batch, kestrel, transactions};

#[tokio::test]
async fn an_unprovable_batch_stays_refused_after_a_change_of_terms() -> Result<()> {
    let (cluster, proxies) = Proxies::before(Cluster::builder(NODES)).await;
    let owner = Signer::new(Client::builder(proxies.urls()).build()?, Key::random());
    let funding = Instruction::Transfer { to: owner.account(), amount: Amount(1_000_000) };
    cluster.signer().await.order(funding).await?;
    Operator::register(owner.clone(), kestrel()).await?;
    let copy = Arc::new(Mutex::new(None));
    let seen = Arc::clone(&copy);
    proxies.follow(move |call| {
        if call.method() == "SubmitBatch" {
            *seen.lock() = Some(call.read::<proto::BatchPiece, BatchPiece>());
        }
        call.forward()
    });

    // It declares three leaves, where the rollup's trees have two.
    let data = transactions("uneven").with_leaf_work(&[Work(1_000); 3])?;
    let refusal = owner.submit(batch(0), &data, NOW).await.unwrap_err();
    assert!(matches!(&refusal, Error::Api(it) if it.code == ErrorCode::Unprovable), "{refusal}");
    let Some(BatchPiece::Request(copy)) = copy.lock().take() else { panic!("nothing was sent") };

    let profile = StandInSettings::new(Work(7), Work(7)).profile(kestrel().profile.depth);
    let terms = BatchTerms { settings: profile.settings, ..kestrel().terms() };
    owner.set_terms(kestrel().name, Sequence(0), terms).await?;
    let answer = owner.client().submit(&copy, data.bytes().clone()).await.unwrap_err();
    assert!(answer.is(RefusalCode::Expired), "it was judged under the new terms: {answer}");
    owner.submit(batch(0), &transactions("even"), NOW).await?;
    Ok(())
}
