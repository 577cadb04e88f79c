//! Well-made attempts to act for another, to be paid twice, or to be paid for no work.

use anyhow::Result;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::{
    Amount, Assignment, Blob, Claim, Instruction, LeaseOutcome, Order, Receipt, RefusalCode::*,
};
use coppice_proof::{Address, Digest, ProofId, StandIn, Task};
use coppice_protocol::{ErrorCode, Key, NetworkId, Purpose, Signature, SignedRequest};
use coppice_testbed::FUNDS;
use futures::future::try_join_all;

use crate::scene::{Scene, kestrel, transactions};

/// Field 15, which no message has, with the value 1.
const UNKNOWN_FIELD: &[u8] = &[15 << 3, 1];

/// The order of secp256k1, less `s`.
fn negated(s: &[u8]) -> Vec<u8> {
    let halves = s.as_chunks().0;
    let (high, low) = (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]));
    let (low, borrow) = 0xbaae_dce6_af48_a03b_bfd2_5e8c_d036_4141_u128.overflowing_sub(low);
    [u128::MAX - 1 - high - u128::from(borrow), low].map(u128::to_be_bytes).concat()
}

/// `request` with more bytes in its payload, signed by `key`.
fn extended(request: &SignedRequest, key: &Key, more: &[u8]) -> SignedRequest {
    let (network, payload) = (request.network, Bytes::from([&request.payload, more].concat()));
    let signature = key.sign(Purpose::REQUEST, network, &payload);
    SignedRequest { network, payload, signer: key.address(), signature }
}

async fn funded(scene: &Scene) -> Result<(Key, Signer)> {
    let key = Key::random();
    let signer = Signer::new(scene.client.clone(), key.clone());
    signer.order(Instruction::Faucet).await?;
    Ok((key, signer))
}

fn payment(to: Address) -> Order {
    Order { nonce: 1, id: None, instruction: Instruction::Transfer { to, amount: Amount(5) } }
}

#[tokio::test]
async fn a_signature_has_one_form_one_purpose_and_one_network() -> Result<()> {
    let scene = Scene::start().await?;
    let (key, victim) = funded(&scene).await?;
    let genuine = victim.sign(payment(scene.owner.account())).await?;
    let SignedRequest { network, payload, signature: Signature(bytes), .. } = genuine.clone();
    let (r, s, v) = (&bytes[..32], &bytes[32..64], bytes[64]);
    let form = |r: &[u8], s: &[u8], v| Signature([r, s, &[v]].concat().try_into().unwrap());

    for signature in [
        form(r, &negated(s), 27 + 28 - v),
        form(r, s, 27 + 28 - v),
        form(r, s, v - 27),
        form(r, s, v + 4),
        form(&[0; 32], &[0; 32], v),
        form(&[0xff; 32], s, v),
        key.sign(Purpose("Coppice verdicts v1\n"), network, &payload),
        key.sign(Purpose("Coppice certificate v1\n"), network, &payload),
        key.sign(Purpose::REQUEST, NetworkId(Digest::ZERO), &payload),
    ] {
        for signer in [key.address(), Address::ZERO] {
            let forged = SignedRequest { signature, signer, ..genuine.clone() };
            scene.refuses(ErrorCode::BadSignature, scene.client.send(&forged)).await;
        }
    }
    assert_eq!(scene.client.send(&genuine).await?, Receipt::Applied);
    Ok(())
}

#[tokio::test]
async fn another_encoding_neither_repeats_an_order_nor_changes_whose_it_is() -> Result<()> {
    let scene = Scene::start().await?;
    let (key, thief) = funded(&scene).await?;
    let own = thief.sign(payment(scene.owner.account())).await?;

    // Protobuf lets a later field replace an earlier one. Field 1 is the account.
    let victim = [&[1 << 3 | 2, 20][..], scene.prover.account().as_bytes()].concat();
    scene.refuses(NotAuthorized, scene.client.send(&extended(&own, &key, &victim))).await;

    scene.client.send(&own).await?;
    scene.refuses(NonceConflict, scene.client.send(&extended(&own, &key, UNKNOWN_FIELD))).await;
    Ok(())
}

#[tokio::test]
async fn one_proof_in_many_guises_at_every_node_at_once_is_paid_once() -> Result<()> {
    let mut scene = Scene::start().await?;
    let hot = Key::random();
    scene.prover.order(Instruction::Authorize(Some(hot.address()))).await?;
    scene.operator.submit(&transactions("first")).await?;
    let offer = scene.offer().await?;
    let proof = scene.prove(&offer).await?;
    scene.prover.claim(&offer).await?;
    let before = scene.client.account(offer.prover()).await?.balance;

    let plain = scene.prover.sign(Claim::from(&offer).deliver(Blob::of(&proof))).await?;
    let guises = (0..12).map(async |copy| {
        let guise = extended(&plain, &hot, &UNKNOWN_FIELD.repeat(copy));
        scene.cluster.client_of(copy % 3).deliver(&guise, proof.clone()).await
    });
    let won = Receipt::Delivered(LeaseOutcome::Won { reward: offer.reward });
    assert_eq!(try_join_all(guises).await?, [won; 12]);
    assert_eq!(scene.client.account(offer.prover()).await?.balance, before + offer.reward);
    Ok(())
}

/// Delivers `proof`, and checks that it is slashed with the bytes kept as evidence.
async fn is_caught(scene: &Scene, offer: &Assignment, proof: Bytes) -> Result<()> {
    scene.prover.claim(offer).await?;
    let outcome = scene.prover.deliver(offer, proof.clone()).await?;
    assert!(matches!(outcome, LeaseOutcome::Forged { .. }), "{outcome}");
    assert_eq!(scene.client.slash(offer.lease).await?.proof, Some(proof));
    Ok(())
}

#[tokio::test]
async fn full_effort_on_anything_but_the_lease_s_own_task_is_a_forgery() -> Result<()> {
    let cheats: [fn(&mut Task); 4] = [
        |task| task.prover = Address::ZERO,
        |task| task.statement.after = task.statement.before,
        |task| task.children = Some([ProofId(Digest::ZERO); 2]),
        |task| task.children = task.children.map(|[left, right]| [right, left]),
    ];
    let mut scene = Scene::start().await?;
    let stand_in = StandIn::new(scene.cluster.genesis().stand_in);
    scene.operator.submit(&transactions("first")).await?;
    scene.win_jobs(2).await?;

    for cheat in cheats.map(Some).into_iter().chain([None]) {
        let offer = scene.offer().await?;
        scene.prover.announce(0, Vec::new()).await?;
        let mut task = offer.task.clone();
        let proof = cheat.map(|cheat| cheat(&mut task)).map(|()| stand_in.solve(&task, &|| false));
        is_caught(&scene, &offer, proof.transpose()?.unwrap_or_default()).await?;

        scene.prover = scene.cluster.signer().await;
        scene.prover.order(Instruction::Stake(FUNDS.scaled(1, 2))).await?;
        scene.prover.announce(1, vec![kestrel().profile.system]).await?;
        scene.work = scene.prover.work();
    }
    scene.win_jobs(1).await
}
