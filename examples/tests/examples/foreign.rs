//! Stock tools and libraries against ours. Each script in `tests/python` asserts for itself.

use anyhow::{Context, Result};
use coppice_client::Operator;
use coppice_market::{Instruction, LeaseOutcome, Registration, Span};
use coppice_proof::{Depth, Digest, StandInSettings, State, Transactions, Work};
use coppice_protocol::keystore::{self, KeystoreError};
use coppice_protocol::tls::SERVER_NAME;
use coppice_protocol::{Key, Notice};
use coppice_testbed::Cluster;
use tokio::process::Command;

use crate::program::{Program, Python, ROOT};

#[tokio::test]
async fn python_that_follows_the_documents_arrives_at_the_vectors() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let mut script = python.script("tests/python/vectors.py");
    Program::start(script.arg(format!("{ROOT}/docs/api/vectors.json")))?.finish().await
}

#[tokio::test]
async fn stock_clients_reflect_on_a_coordinator_and_watch_its_health() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let mut cluster = Cluster::start(3).await;
    let mut script = python.script("tests/python/stock.py");
    let certificate = cluster.config(0).data_dir.join("certificate.pem");
    script.arg(cluster.config(0).listen.to_string()).arg(certificate);
    let mut client = Program::start(&mut script)?;

    assert_eq!(client.line().await?, format!("network {}", cluster.genesis().id()));
    assert_eq!(client.line().await?, "SERVING");
    cluster.kill(1);
    cluster.kill(2);
    assert_eq!(client.line().await?, "NOT_SERVING");
    assert_eq!(client.line().await?, "checked: NOT_SERVING");
    cluster.restart(1);
    cluster.restart(2);
    assert_eq!(client.line().await?, "SERVING");
    client.finish().await
}

#[tokio::test]
async fn python_checks_a_real_slash_and_turns_away_an_impostor() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let patient = |genesis: &mut coppice_protocol::GenesisFile| {
        genesis.rules.offer_lifetime = Span::seconds(3_600);
        genesis.rules.lease_allowance = Span::seconds(3_600);
    };
    let cluster = Cluster::builder(3).genesis(patient).start().await;
    let profile = StandInSettings::new(Work(1_000), Work(500)).profile(Depth::try_from(0)?);
    let forger = cluster.signer().await;
    forger.order(Instruction::Stake(cluster.genesis().rules.minimum_stake)).await?;
    forger.announce(1, vec![profile.system]).await?;
    let (name, start, window) = ("kestrel".parse()?, State(Digest::ZERO), Span::seconds(3_600));
    let terms = Registration { name, profile, start, window, backlog_limit: 1, thrifty: false };
    let mut operator = Operator::register(cluster.signer().await, terms).await?;
    operator.submit(&Transactions::new(["alice pays bob"])?).await?;

    let Notice::Welcome(welcome) = forger.work().next().await? else { panic!("it comes first") };
    let offer = welcome.prover.and_then(|mut it| it.assignments.pop()).context("an offer")?;
    forger.claim(&offer).await?;
    let outcome = forger.deliver(&offer, "trust me".into()).await?;
    assert!(matches!(outcome, LeaseOutcome::Forged { .. }));

    let mut script = python.script("tests/python/slash.py");
    Program::start(script.env("COPPICE_RPC_URL", cluster.urls().join(",")))?.finish().await
}

#[tokio::test]
async fn keystores_pass_both_ways_between_coppice_and_ethereum_s_tools() -> Result<()> {
    const PASSWORD: &str = "sésame, ouvre-toi";
    let Some(python) = Python::find().await? else { return Ok(()) };
    let (folder, key) = (tempfile::tempdir()?, Key::random());
    keystore::save(&folder.path().join("coppice"), &key, PASSWORD)?;
    let mut script = python.script("tests/python/keystores.py");
    let mut tool = Program::start(script.arg(folder.path()).arg(PASSWORD))?;
    assert_eq!(tool.line().await?, key.address().to_string());
    tool.finish().await?;

    for style in ["scrypt", "pbkdf2", "geth-light", "old-eth-account", "ethers"] {
        let path = folder.path().join(style);
        assert_eq!(keystore::load(&path, PASSWORD)?.secret(), key.secret(), "{style}");
        assert_eq!(keystore::address(&path)?, Some(key.address()), "{style}");
    }
    let refusal = keystore::load(&folder.path().join("geth-light"), "barley");
    assert!(matches!(refusal, Err(KeystoreError::WrongPassword(_))));
    Ok(())
}

#[tokio::test]
async fn curl_follows_events_in_cleartext_and_in_tls() -> Result<()> {
    if Command::new("curl").arg("--version").output().await.is_err() {
        assert!(std::env::var_os("CI").is_none(), "continuous integration must install curl");
        return Ok(());
    }
    let mut cluster = Cluster::start(1).await;
    let _funded = (cluster.signer().await, cluster.signer().await);
    let (place, home) = (cluster.config(0).listen, cluster.config(0).data_dir.clone());
    let secure = format!("--cacert certificate.pem --connect-to ::{place} https://{SERVER_NAME}");
    for way in [format!("{place}"), format!("--http1.1 {secure}"), secure] {
        let line = format!("-sSN --noproxy * -H Last-Event-ID:0 {way}/v1/ledger/events");
        let mut curl = Command::new("curl");
        let mut curl = Program::start(curl.current_dir(&home).args(line.split(' ')))?;
        assert_eq!(curl.line().await?, "id: 1");
        assert!(curl.line().await?.starts_with(r#"data: {"serial":"1","#));
        assert_eq!([curl.line().await?, curl.line().await?], ["", ":"]);
    }
    Ok(())
}
