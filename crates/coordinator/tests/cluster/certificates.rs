//! A client reaches the coordinator that its URL means, or nobody.

use std::fs;

use coppice_client::{Client, Roots};
use coppice_coordinator::TlsFiles;
use coppice_protocol::RpcUrl;
use coppice_protocol::tls::Certificate;
use coppice_testbed::{Cluster, eventually};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

/// What goes wrong when a client with these `roots` asks `url` about itself.
async fn trouble(url: &str, roots: Option<&str>) -> Option<String> {
    let mut client = Client::builder([url]).trusting_one();
    if let Some(pem) = roots {
        client = client.roots(Roots::from_pem(pem.as_bytes()).unwrap());
    }
    let client = client.build().unwrap();
    let ask = async || match client.node_statuses().await.pop()?.1 {
        Err(error) if error.message.contains("silent") => None,
        answer => Some(answer.err().map(|error| error.message)),
    };
    eventually("an answer", ask).await
}

fn authority() -> CertifiedIssuer<'static, KeyPair> {
    let mut fields = CertificateParams::default();
    fields.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(fields, KeyPair::generate().unwrap()).unwrap()
}

#[tokio::test]
async fn an_address_in_the_url_admits_only_its_holder() {
    let cluster = Cluster::start(3).await;
    let members = &cluster.genesis().coordinators;
    let place = RpcUrl::of(&members[0]).place;
    assert_eq!(trouble(&format!("https://{}@{place}", members[0].address), None).await, None);

    let complaint = trouble(&format!("https://{}@{place}", members[1].address), None).await;
    assert!(complaint.clone().unwrap().contains(&members[0].address.to_string()), "{complaint:?}");
}

#[tokio::test]
async fn the_published_certificate_serves_as_an_ordinary_root() {
    let mut cluster = Cluster::start(1).await;
    let published = fs::read_to_string(cluster.config(0).data_dir.join("certificate.pem")).unwrap();
    assert_eq!(published, Certificate::new(cluster.key(0)).pem());
    assert_eq!(trouble(&cluster.genesis().coordinators[0].rpc_url, Some(&published)).await, None);
}

#[tokio::test]
async fn an_authority_s_certificate_is_served_beside_the_coordinator_s_own() {
    let (trusted, key) = (authority(), KeyPair::generate().unwrap());
    let issued = CertificateParams::new(["localhost".into()]).unwrap().signed_by(&key, &trusted);
    let folder = tempfile::tempdir().unwrap();
    let files =
        TlsFiles { certificate: folder.path().join("chain"), key: folder.path().join("key") };
    fs::write(&files.certificate, issued.unwrap().pem()).unwrap();
    fs::write(&files.key, key.serialize_pem()).unwrap();
    let cluster = Cluster::builder(1).config(|config| config.tls = Some(files.clone()));
    let cluster = cluster.start().await;

    let by_number = &cluster.genesis().coordinators[0].rpc_url;
    let by_name = by_number.replace("127.0.0.1", "localhost");
    assert_eq!(trouble(&by_name, Some(&trusted.pem())).await, None);
    assert_eq!(trouble(&cluster.urls()[0], None).await, None);

    assert!(trouble(by_number, Some(&trusted.pem())).await.is_some(), "it is for another name");
    let complaint = trouble(&by_name, Some(&authority().pem())).await.unwrap();
    assert!(complaint.contains("https://ADDRESS@"), "{complaint}");

    let (next, key) = (authority(), KeyPair::generate().unwrap());
    let renewed = CertificateParams::new(["localhost".into()]).unwrap().signed_by(&key, &next);
    fs::write(&files.certificate, renewed.unwrap().pem()).unwrap();
    assert_eq!(trouble(&by_name, Some(&trusted.pem())).await, None, "the key is still the old one");
    fs::write(&files.key, key.serialize_pem()).unwrap();
    let is_renewed = async || trouble(&by_name, Some(&next.pem())).await.is_none().then_some(());
    eventually("the renewal is served with no restart", is_renewed).await;
}

#[tokio::test]
async fn certificates_and_keys_may_have_byte_order_marks() {
    let (trusted, key) = (authority(), KeyPair::generate().unwrap());
    let issued = CertificateParams::new(["localhost".into()]).unwrap().signed_by(&key, &trusted);
    let (folder, marked) = (tempfile::tempdir().unwrap(), |pem| format!("\u{feff}{pem}"));
    let files =
        TlsFiles { certificate: folder.path().join("chain"), key: folder.path().join("key") };
    fs::write(&files.certificate, marked(issued.unwrap().pem())).unwrap();
    fs::write(&files.key, marked(key.serialize_pem())).unwrap();
    let cluster = Cluster::builder(1).config(|config| config.tls = Some(files.clone()));
    let cluster = cluster.start().await;
    let url = cluster.genesis().coordinators[0].rpc_url.replace("127.0.0.1", "localhost");
    assert_eq!(trouble(&url, Some(&marked(trusted.pem()))).await, None);
}
