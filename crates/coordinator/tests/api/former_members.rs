//! A network has grown from one member to three. Its founder, once a majority, lies about that.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use async_trait::async_trait;
use coppice_client::{Builder, Client, Connection, Dial, Error, Tcp};
use coppice_market::Stage::{Joint, Learning};
use coppice_market::{Agreement, Consent, Era, Membership};
use coppice_proof::Address;
use coppice_protocol::log::endorse;
use coppice_protocol::{RpcUrl, SignedRequest, proto};
use coppice_testbed::{Cluster, PATIENCE, Proxies, eventually};

const PAYEE: Address = Address([7; 20]);

struct Stage {
    cluster: Cluster,
    /// The founder's.
    proxies: Proxies,
}

impl Stage {
    async fn set() -> Stage {
        let (mut cluster, proxies) = Proxies::before(Cluster::builder(1).released()).await;
        cluster.grow_to_three().await;
        Stage { cluster, proxies }
    }

    fn founders(&self) -> Membership {
        Membership::founded_by(self.cluster.genesis().coordinators.clone())
    }

    /// From now on the founder shows `chain`, and a false nonce.
    async fn lie(&self, chain: Membership) -> Result<()> {
        let mut account = self.cluster.client().account(PAYEE).await?;
        account.next_nonce = 9;
        self.proxies.follow(move |call| {
            let chain = chain.clone();
            async move {
                match call.method() {
                    "GetMembership" => call.answer::<proto::Membership>(chain),
                    "GetAccount" => call.answer::<proto::Account>(account),
                    _ => call.forward().await,
                }
            }
        });
        Ok(())
    }

    /// A client with the founder's URL so many times, and those of so many others.
    fn client(&self, founder: usize, others: usize) -> Builder {
        let founder = vec![self.proxies.urls()[0].clone(); founder];
        let given = [&founder, &self.cluster.urls()[1..=others]].concat();
        Client::builder(given).network(self.cluster.genesis().id()).seed(0)
    }
}

async fn nonce(client: Builder) -> Result<u64, Error> {
    let client = client.build()?;
    let all_answer =
        async || client.node_statuses().await.iter().all(|it| it.1.is_ok()).then_some(());
    eventually("a connection to each", all_answer).await;
    client.agreed_nonce(PAYEE).await
}

#[tokio::test]
async fn those_who_were_once_a_majority_cannot_speak_for_the_network() -> Result<()> {
    let stage = Stage::set().await;
    stage.lie(stage.founders()).await?;
    assert_eq!(nonce(stage.client(1, 2)).await?, 0);
    assert_eq!(nonce(stage.client(3, 1)).await?, 0, "nor with most of the URLs");
    Ok(())
}

#[tokio::test]
async fn nor_by_signing_for_successors_of_their_own() -> Result<()> {
    let stage = Stage::set().await;
    let (mut chain, key) = (stage.founders(), stage.cluster.key(0));
    let network = stage.cluster.genesis().id();
    for _ in 0..3 {
        let proposal = chain.propose(chain.present().members.clone());
        let (signed_at, lease_time) = Default::default();
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        let consent = SignedRequest::new(key, network, key.address(), consent);
        let sign = |stage| endorse(key, network, proposal.digest(), stage);
        let endorsements = [Learning, Joint].map(sign).into();
        let agreement = Agreement { proposal, consents: vec![consent.encode()] };
        chain.eras.push(Era { agreement, endorsements, ..chain.eras[0].clone() });
    }
    stage.lie(chain).await?;
    let answer = nonce(stage.client(3, 1).patience(Duration::from_secs(4))).await;
    assert!(matches!(answer, Ok(0) | Err(Error::Unreachable { .. })), "{answer:?}");
    Ok(())
}

/// Every connection takes three seconds, but for those to this place.
struct SlowBut(String);

#[async_trait]
impl Dial for SlowBut {
    async fn dial(&self, place: &str) -> io::Result<Box<dyn Connection>> {
        if place != self.0 {
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        Tcp.dial(place).await
    }
}

#[tokio::test]
async fn nor_by_being_quicker_than_the_present_members() -> Result<()> {
    let stage = Stage::set().await;
    stage.lie(stage.founders()).await?;
    let founder: RpcUrl = stage.proxies.urls()[0].parse()?;
    let client = stage.client(1, 2).dialer(Arc::new(SlowBut(founder.place))).build()?;
    assert_eq!(client.agreed_nonce(PAYEE).await?, 0);
    Ok(())
}

#[tokio::test]
async fn nor_to_a_new_process_if_an_earlier_one_has_seen_the_change() -> Result<()> {
    let (stage, folder) = (Stage::set().await, tempfile::tempdir()?);
    let client = || stage.client(1, 0).anchors(folder.path().into());
    assert_eq!(nonce(client()).await?, 0);
    stage.lie(stage.founders()).await?;
    assert_eq!(nonce(client()).await?, 0);
    Ok(())
}

#[tokio::test]
async fn nor_by_passing_for_a_present_member_at_the_url_that_they_had() -> Result<()> {
    let (mut cluster, proxies) = Proxies::before(Cluster::builder(1)).await;
    let heir = cluster.recruit();
    cluster.restart(heir);
    cluster.change_to(&[heir]).await;
    let mut stage = Stage { cluster, proxies };
    let cluster = &mut stage.cluster;
    let chain = cluster.client().agreed_membership().await?;
    let status = cluster.status(1).await.unwrap();
    let mut account = cluster.client().account(PAYEE).await?;
    account.next_nonce = 9;
    let (network, genesis) = (cluster.genesis().id(), cluster.genesis().clone());
    stage.proxies.follow(move |call| {
        let (status, chain, genesis) = (status.clone(), chain.clone(), genesis.clone());
        async move {
            match call.method() {
                "GetNetwork" => call.answer::<proto::Network>(genesis),
                "GetNodeStatus" => call.answer::<proto::NodeStatus>(status),
                "GetMembership" => call.answer::<proto::Membership>(chain),
                _ => call.answer::<proto::Account>(account),
            }
        }
    });
    let client = Client::builder(stage.proxies.urls()).network(network).seed(0).build()?;
    assert_eq!(client.agreed_nonce(PAYEE).await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_damaged_note_of_a_change_is_written_again() -> Result<()> {
    let (stage, folder) = (Stage::set().await, tempfile::tempdir()?);
    let client = || stage.client(1, 0).anchors(folder.path().into());
    assert_eq!(nonce(client()).await?, 0);
    for file in fs::read_dir(folder.path().join(stage.cluster.genesis().id().to_string()))? {
        fs::write(file?.path(), "damaged")?;
    }
    assert_eq!(nonce(client()).await?, 0);
    stage.lie(stage.founders()).await?;
    assert_eq!(nonce(client()).await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_client_finds_the_members_in_its_notes_though_all_that_it_was_given_are_gone()
-> Result<()> {
    let (stage, folder) = (Stage::set().await, tempfile::tempdir()?);
    assert_eq!(nonce(stage.client(1, 0).anchors(folder.path().into())).await?, 0);
    let gone = Client::builder(["http://127.0.0.1:1"]).network(stage.cluster.genesis().id());
    let client = gone.anchors(folder.path().into()).patience(PATIENCE).build()?;
    assert_eq!(client.agreed_nonce(PAYEE).await?, 0);
    Ok(())
}

/// Known issue: a limit, since to a client that can ask nobody else, and has never seen more, it looks like a network
/// that never grew. See `journal/bugs/former-majority.md`.
#[tokio::test]
#[should_panic(expected = "the founder alone was believed")]
async fn not_even_to_a_client_that_has_no_other_url() {
    let stage = Stage::set().await;
    stage.lie(stage.founders()).await.unwrap();
    assert_eq!(nonce(stage.client(1, 0)).await.unwrap(), 0, "the founder alone was believed");
}
