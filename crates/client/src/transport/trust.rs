//! How a client knows that it has reached the coordinator that its URL means.

use std::io;
use std::sync::{Arc, LazyLock};

use coppice_proof::MachineName;
use coppice_protocol::tls::{self, Port, PortCheck, SERVER_NAME, Verifier};
use coppice_protocol::{RpcUrl, Security};
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;

static SYSTEM_ROOTS: LazyLock<Option<Roots>> =
    LazyLock::new(|| Roots::new(rustls_native_certs::load_native_certs().certs));

/// The authorities whose certificates a client believes.
#[derive(Clone, Debug)]
pub struct Roots(Arc<WebPkiServerVerifier>);

impl Roots {
    /// The certificates in a PEM file, if there are any.
    pub fn from_pem(pem: &[u8]) -> Option<Roots> {
        Roots::new(CertificateDer::pem_slice_iter(tls::plain_pem(pem).as_bytes()).flatten())
    }

    fn new(certificates: impl IntoIterator<Item = CertificateDer<'static>>) -> Option<Roots> {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(certificates);
        let verifier = WebPkiServerVerifier::builder_with_provider(store.into(), tls::provider());
        verifier.build().ok().map(Roots)
    }
}

/// Puts on a new `connection` to `url` whatever protection the URL asks for.
pub(super) async fn secure(
    connection: Box<dyn Connection>,
    url: &RpcUrl,
    worker: Option<MachineName>,
    roots: Option<&Roots>,
) -> io::Result<Box<dyn Connection>> {
    let (verifier, name): (Arc<dyn ServerCertVerifier>, _) = match url.security {
        Security::Cleartext => return Ok(connection),
        Security::Holder(meant) if worker.is_some() => {
            let is_meant = move |signer, name| (signer, Some(name)) == (meant, worker);
            (Verifier::for_workers(is_meant), SERVER_NAME)
        }
        Security::Holder(meant) => (Verifier::new(move |holder| holder == meant), SERVER_NAME),
        // No authority issues certificates for this machine, and nobody can be in between.
        Security::Authority if roots.is_none() && url.is_loopback() => {
            (Verifier::new(|_| true), SERVER_NAME)
        }
        Security::Authority => {
            let none = || io::Error::other("this system trusts no certificate authority");
            (roots.or_else(|| SYSTEM_ROOTS.as_ref()).ok_or_else(none)?.0.clone(), url.host())
        }
    };
    // A worker's one port, and a proxy, may ask anybody for a certificate.
    let is_coordinator = worker.is_none() && name == SERVER_NAME;
    let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
    let mut config = tls::client(verifier, None);
    let port = PortCheck::on(&mut config);
    let handshake = TlsConnector::from(Arc::new(config)).connect(name, connection);
    let stream = handshake.await.map_err(|error| explain(error, url))?;
    if is_coordinator {
        port.confirm(Port::Public)?;
    }
    Ok(Box::new(stream))
}

fn explain(error: io::Error, url: &RpcUrl) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(_) if error.to_string().contains(tls::FOREIGN_CERTIFICATE) => {
            io::Error::other(format!(
                "{}; if a proxy ends TLS there, one URL is not enough: give every member's URL with no \
             address, as in https://{}, and the proxy's authority in --tls-roots unless the system trusts it",
                tls::FOREIGN_CERTIFICATE,
                url.place
            ))
        }
        Some(rustls::Error::InvalidCertificate(_)) => io::Error::other(format!(
            "{error}; to trust the coordinator's own key instead, use https://ADDRESS@{}",
            url.place
        )),
        _ => error,
    }
}

/// A stream of bytes to a coordinator.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}
