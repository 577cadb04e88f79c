//! Which certificate a client is shown.

use std::error::Error;
use std::sync::Arc;

use coppice_protocol::tls::{self, Certificate, SERVER_NAME};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoClientAuth, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::{NodeError, TlsFiles};

/// Shows the coordinator's `own` certificate to those who ask for it by name, and to everybody
/// if there is no `issued` one.
pub(in crate::server) fn acceptor(
    own: &Certificate,
    issued: Option<&TlsFiles>,
) -> Result<TlsAcceptor, NodeError> {
    let issued = issued.map(|files| {
        load(files).map_err(|cause| NodeError::Certificate(files.clone(), cause.to_string()))
    });
    let choice = Choice { own: own.key(), issued: issued.transpose()? };
    let mut config = tls::server(Arc::new(NoClientAuth), Arc::new(choice));
    config.alpn_protocols.push(b"http/1.1".into());
    Ok(Arc::new(config).into())
}

fn load(files: &TlsFiles) -> Result<Arc<CertifiedKey>, Box<dyn Error>> {
    let chain = CertificateDer::pem_file_iter(&files.certificate)?.collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_file(&files.key)?;
    Ok(CertifiedKey::from_der(chain, key, &tls::provider())?.into())
}

#[derive(Debug)]
struct Choice {
    own: Arc<CertifiedKey>,
    issued: Option<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for Choice {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let issued = self.issued.as_ref().filter(|_| hello.server_name() != Some(SERVER_NAME));
        Some(issued.unwrap_or(&self.own).clone())
    }
}
