//! Who gets to keep a work stream.

use anyhow::Result;
use coppice_client::Signer;
use coppice_market::{Instruction, RefusalCode, Span};
use coppice_protocol::{Hello, Key, Notice};

use crate::scene::{Scene, transactions};
use crate::stream_calls::Line;

fn hello(serial: u64) -> Hello {
    Hello { serial, ..Hello::default() }
}

/// Whether `line` stays open until it has told of an offer.
async fn hears_an_offer(line: &mut Line) -> bool {
    let is_offer = |notice: &Notice| matches!(notice, Notice::Offered(_));
    line.until(|update| update.notices.iter().any(is_offer)).await.is_ok()
}

#[tokio::test]
async fn revoking_a_hot_key_ends_its_streams_and_no_others() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (owner, key) = (scene.prover.clone(), Key::random());
    owner.order(Instruction::Authorize(Some(key.address()))).await?;
    let thief = Signer::with_hot_key(scene.client.clone(), owner.account(), key);
    let mut stolen = Line::greet(&scene, thief.sign(Hello::default()).await?).await?;
    let mut own = Line::open(&scene).await?;

    owner.order(Instruction::Authorize(None)).await?;
    scene.operator.submit(&transactions("first")).await?;

    assert!(!hears_an_offer(&mut stolen).await);
    assert!(hears_an_offer(&mut own).await);
    scene.refuses(RefusalCode::NotAuthorized, thief.work().next()).await;
    Ok(())
}

#[tokio::test]
async fn replays_of_earlier_hellos_displace_only_each_other() -> Result<()> {
    let mut scene = Scene::start().await?;
    let mut own = Line::greet(&scene, scene.prover.sign(hello(100)).await?).await?;
    let mut replays = Vec::new();
    for serial in 0..20 {
        replays.push(Line::greet(&scene, scene.prover.sign(hello(serial)).await?).await?);
    }

    scene.operator.submit(&transactions("first")).await?;
    assert!(hears_an_offer(&mut own).await);
    assert!(!hears_an_offer(&mut replays[0]).await);
    Ok(())
}

#[tokio::test]
async fn a_hello_opens_a_stream_only_at_the_coordinator_that_it_names() -> Result<()> {
    let scene = Scene::start().await?;
    for (node, is_let_in) in [(0, true), (1, false)] {
        let coordinator = Some(scene.cluster.key(node).address());
        let hello = scene.prover.sign(Hello { coordinator, ..hello(1) }).await?;
        assert_eq!(Line::greet(&scene, hello).await.is_ok(), is_let_in);
    }
    Ok(())
}

#[tokio::test]
async fn a_hello_that_has_expired_opens_no_stream() -> Result<()> {
    let scene = Scene::start().await?;
    let now = scene.client.market().await?.lease_time;
    for (expiry, is_let_in) in [(now + Span::seconds(3_600), true), (now, false)] {
        let hello = scene.prover.sign_until(hello(1), expiry).await?;
        assert_eq!(Line::greet(&scene, hello).await.is_ok(), is_let_in);
    }
    Ok(())
}

#[tokio::test]
async fn a_prover_whose_clock_was_set_back_is_let_in() -> Result<()> {
    let mut scene = Scene::start().await?;
    let (earlier, mut replays) = (scene.prover.sign(hello(u64::MAX)).await?, Vec::new());
    for _ in 0..5 {
        replays.push(Line::greet(&scene, earlier.clone()).await?);
    }
    let mut own = Line::greet(&scene, scene.prover.sign(hello(1)).await?).await?;

    scene.operator.submit(&transactions("first")).await?;
    assert!(hears_an_offer(&mut own).await);
    Ok(())
}
