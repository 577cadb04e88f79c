//! Old history moves to a real S3 server.

use std::{env, fs};

use coppice_coordinator::{Config, HistoryStoreConfig};
use coppice_protocol::{HistoryStoreStatus, LedgerQuery};
use coppice_testbed::{Cluster, S3Server, eventually};

use crate::repair::{FORGERY, forge_and_leave};
use crate::world::World;

/// Far less than a config file allows, so that one batch fills several volumes.
const LOCAL_BYTES: u64 = 200_000;

async fn until(cluster: &Cluster, node: usize, is_so: impl Fn(&HistoryStoreStatus) -> bool) {
    let probe = async || cluster.status(node).await?.history_store.filter(&is_so);
    eventually("a change in the history store", probe).await;
}

#[tokio::test]
async fn history_outlives_an_outage_of_the_store_and_every_disk() {
    let Some(server) = S3Server::start(&env::temp_dir()).await else {
        return eprintln!("left out, since SeaweedFS is not installed");
    };
    // The third node has no store.
    let mut stores = vec![server.config(LOCAL_BYTES); 2];
    let configure = |config: &mut Config| {
        (config.snapshot_after_bytes, config.history_store) = (8 << 10, stores.pop());
    };
    let mut cluster = Cluster::builder(3).config(configure).start().await;
    let mut world = World::new(&cluster, 5).await;
    world.submit().await;
    let lease = forge_and_leave(&cluster).await;
    world.hire(&cluster, 4).await;
    for _ in 0..3 {
        world.prove().await;
    }
    let first_page = cluster.client_of(2).ledger(LedgerQuery::default()).await.unwrap();
    assert!(first_page.entries.len() > 50);
    until(&cluster, 0, |store| store.stored_bytes > LOCAL_BYTES / 2).await;

    server.set_frozen(true);
    world.prove().await;
    until(&cluster, 0, |store| store.trouble.is_some()).await;
    world.prove().await;
    server.set_frozen(false);
    world.dismiss().await;

    // The node without a store goes first, so that all that it copies of the oldest comes from stores.
    for node in [2, 0] {
        cluster.wipe(node);
        cluster.restart(node);
        cluster.whole(node).await;
        world.check_final_proofs(&cluster.client_of(node), usize::MAX).await;
        let page = cluster.client_of(node).ledger(LedgerQuery::default()).await.unwrap();
        assert!(page.entries.starts_with(&first_page.entries));
        assert_eq!(cluster.client_of(node).slash(lease).await.unwrap().proof, Some(FORGERY));
    }
    until(&cluster, 0, |store| store.trouble.is_none() && store.failed_checks == 0).await;
}

#[test]
fn wrong_settings_are_named_and_no_secret_is_shown() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("credentials.toml");
    let parse = |url: &str, endpoint: &str, local_bytes: u64| {
        toml::from_str::<HistoryStoreConfig>(&format!(
            "url = {url:?}\nendpoint = {endpoint:?}\nlocal_bytes = {local_bytes}\ncredentials = {path:?}"
        ))
    };
    let complaint = |url, endpoint| parse(url, endpoint, 1 << 30).unwrap().client().unwrap_err();
    let (url, endpoint) = ("s3://bucket", "https://127.0.0.1:1");

    assert!(parse(url, endpoint, 1_000).unwrap_err().to_string().contains("at least"));
    assert!(complaint(url, endpoint).contains("cannot read"));
    fs::write(&path, "access_key_id = \"me\"\nsecret_access_key = hush").unwrap();
    assert!(
        complaint(url, endpoint).contains("must set") && !complaint(url, endpoint).contains("hush")
    );
    fs::write(&path, "access_key_id = \"me\"\nsecret_access_key = \"hush\"").unwrap();
    assert!(complaint("bucket", endpoint).contains("s3://BUCKET"));
    assert!(complaint(url, "127.0.0.1:1").contains("https://HOST"));
    assert!(complaint("s3://my bucket", endpoint).contains("s3://BUCKET"));
    assert!(complaint(url, "https://127.0.0.1:1 ").contains("https://HOST"));
    let sound = parse(url, endpoint, 1 << 30).unwrap();
    sound.client().unwrap();
    let spaced = HistoryStoreConfig { region: Some("us east".into()), ..sound.clone() };
    assert!(spaced.client().unwrap_err().contains("region"));
    // Making a client sends nothing. Without a key there is no client, which could ask elsewhere for one.
    if env::var_os("AWS_ACCESS_KEY_ID").is_none() {
        let keyless = HistoryStoreConfig { credentials: None, ..sound };
        assert!(keyless.client().unwrap_err().contains("neither"));
    }
    fs::write(&path, "access_key_id = \"me\\n\"\nsecret_access_key = \"hush\"").unwrap();
    assert!(complaint(url, endpoint).contains("unusual character"));
}
