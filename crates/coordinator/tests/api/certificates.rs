//! What the members sign for a contract, and what the SDK makes of their signatures.

use std::collections::BTreeSet;

use anyhow::Result;
use coppice_client::Client;
use coppice_market::{BatchTerms, Change, RefusalCode, Rewind};
use coppice_proof::{Digest, Sequence, StandInSettings, Work};
use coppice_protocol::proto::coordinator_client::CoordinatorClient;
use coppice_protocol::{
    Certificate, ErrorCode, FinalBatch, FinalityQuery, FinalityUpdate, Key, Signature, Wire, proto,
};
use coppice_testbed::{Cluster, Proxies};

use crate::scene::*;

#[track_caller]
fn assert_signed_by_a_majority(certificate: &Certificate, cluster: &Cluster, nodes: &[usize]) {
    let members = BTreeSet::from_iter(nodes.iter().map(|&node| cluster.key(node).address()));
    assert_eq!(certificate.members, members);
    assert_eq!(certificate.signatures.len(), nodes.len() / 2 + 1);
    for (signer, signature) in &certificate.signatures {
        assert!(members.contains(signer));
        assert_eq!(certificate.batch.signer(signature), Ok(*signer));
    }
}

async fn with_a_final_batch() -> Result<Scene> {
    let mut scene = Scene::start().await?;
    scene.operator.submit(&transactions("first")).await?;
    scene.win_jobs(3).await?;
    scene.operator.wait_final(Sequence(0)).await?;
    Ok(scene)
}

/// One node's last message about the first batch.
async fn last_update(scene: &Scene, node: usize, with_signature: bool) -> Result<FinalityUpdate> {
    let mut stub = CoordinatorClient::connect(scene.cluster.cleartext_urls().remove(node)).await?;
    let query = FinalityQuery { batch: batch(0).into(), with_proof: false, with_signature };
    let query: proto::FinalityQuery = query.to_wire();
    let (mut updates, mut last) = (stub.watch_finality(query).await?.into_inner(), None);
    while let Some(update) = updates.message().await? {
        last = Some(update);
    }
    Ok(FinalityUpdate::from_wire(last.expect("a stream has a last message"))?)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_batch_is_signed_with_its_own_settings_and_only_on_request() -> Result<()> {
    let mut scene = with_a_final_batch().await?;
    let changed = StandInSettings::new(Work(900), Work(400)).profile(kestrel().profile.depth);
    let terms = BatchTerms { settings: changed.settings.clone(), ..kestrel().terms() };
    scene.operator.set_terms(Sequence(1), terms).await?;
    let (client, data) = (scene.client.clone(), transactions("second"));
    let second = scene.operator.submit(&data).await?;
    let (certificate, won) = tokio::join!(client.certificate(batch(1)), scene.win_jobs(3));
    let (certificate, ()) = (certificate?, won?);

    let expected = FinalBatch {
        network: scene.cluster.genesis().id(),
        rollup: kestrel().name,
        sequence: Sequence(1),
        system: changed.system,
        settings: changed.settings,
        data: Digest::of(data.bytes()),
        state_before: second.start,
        state_after: second.end,
    };
    assert_eq!(certificate.batch, expected);
    assert_signed_by_a_majority(&certificate, &scene.cluster, &[0, 1, 2]);
    assert_eq!(client.certificate(batch(0)).await?.batch.settings, kestrel().profile.settings);
    assert_eq!(last_update(&scene, 0, false).await?.signature, None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_orphan_keeps_its_certificate_and_an_abandoned_batch_gets_none() -> Result<()> {
    let mut scene = with_a_final_batch().await?;
    let before = scene.client.certificate(batch(0)).await?.batch;
    let rewind = Some(Rewind { after: None, state: START });
    scene.operator.submit_from(rewind, &transactions("instead")).await?;
    scene.win_jobs(3).await?;
    assert_eq!(scene.client.certificate(batch(1)).await?.batch.state_before, START);
    assert_eq!(scene.client.certificate(batch(0)).await?.batch, before);

    scene.operator.submit(&transactions("given up")).await?;
    scene.operator.abandon(Sequence(2)).await?;
    scene.refuses(ErrorCode::Abandoned, scene.client.certificate(batch(2))).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_signed_while_its_proof_system_is_suspended() -> Result<()> {
    let scene = with_a_final_batch().await?;
    scene.client.certificate(batch(0)).await?;
    scene.cluster.agree_to(vec![Change::SuspendSystem(kestrel().profile.system)]).await;
    scene.refuses(RefusalCode::SystemSuspended, scene.client.certificate(batch(0))).await;
    scene.client.wait_final(batch(0)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn new_members_sign_an_old_batch_again() -> Result<()> {
    let mut scene = with_a_final_batch().await?;
    let old = scene.client.certificate(batch(0)).await?;
    let newcomer = scene.cluster.recruit();
    scene.cluster.restart(newcomer);
    scene.cluster.change_to(&[1, 2, newcomer]).await;
    scene.cluster.whole(newcomer).await;
    scene.cluster.kill(1);

    let new = scene.cluster.client().certificate(batch(0)).await?;
    assert_eq!(new.batch, old.batch);
    assert_signed_by_a_majority(&new, &scene.cluster, &[1, 2, newcomer]);
    assert!(new.signatures.contains_key(&scene.cluster.key(newcomer).address()));
    Ok(())
}

/// Each of three coordinators sends a fixed update, and that of the client's home is false.
#[tokio::test(flavor = "multi_thread")]
async fn a_liar_neither_spoils_a_certificate_nor_prevents_it() -> Result<()> {
    let scene = with_a_final_batch().await?;
    let (cluster, proxies) = Proxies::before(Cluster::builder(NODES)).await;
    let template = last_update(&scene, 0, true).await?;
    let (record, part) = (template.record.unwrap(), template.signature.clone().unwrap());
    let truth = FinalBatch::of(cluster.genesis().id(), &record, &part.profile).unwrap();
    let members = Vec::from_iter((0..NODES).map(|node| cluster.key(node).address()));
    let update = |signature, members: &[_]| {
        let mut update = template.clone();
        let part = update.signature.as_mut().unwrap();
        (part.signature, part.members, update.history) = (signature, members.into(), None);
        update
    };
    let honest = [1, 2].map(|node| update(truth.sign(cluster.key(node)), &members));
    let (liar, other) = (cluster.key(0), FinalBatch { state_after: START, ..truth.clone() });
    let lies = [
        honest[0].clone(),
        honest[1].clone(),
        update(truth.sign(&Key::random()), &members),
        update(other.sign(liar), &members),
        update(Signature([0; 65]), &members),
        update(truth.sign(liar), &members[..1]),
        FinalityUpdate { signature: None, ..honest[0].clone() },
    ];
    for lie in lies {
        let updates = [lie, honest[0].clone(), honest[1].clone()];
        proxies.follow(move |call| {
            let update = updates[call.node].clone();
            async move {
                match call.method() {
                    "WatchFinality" => call.answer::<proto::FinalityUpdate>(update),
                    _ => call.forward().await,
                }
            }
        });
        let certificate =
            Client::builder(proxies.urls()).seed(0).build()?.certificate(batch(0)).await?;
        assert_eq!(certificate.batch, truth);
        assert_signed_by_a_majority(&certificate, &cluster, &[0, 1, 2]);
    }
    Ok(())
}
