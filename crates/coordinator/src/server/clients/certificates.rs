//! Which certificate a client is shown.

use std::error::Error;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coppice_protocol::durable::is_machine_fault;
use coppice_protocol::tls::{self, Certificate, SERVER_NAME};
use parking_lot::{Mutex, MutexGuard};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoClientAuth, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::{NodeError, TlsFiles};

/// An authority's certificate is read again this often at most, however many clients shake hands.
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// Shows the coordinator's `own` certificate to those who ask for it by name, and to everybody
/// if there is no `issued` one.
pub(in crate::server) fn acceptor(
    own: &Certificate,
    issued: Option<&TlsFiles>,
) -> Result<TlsAcceptor, NodeError> {
    let issued = issued.map(|files| {
        let unusable = |cause: Box<dyn Error>| match cause.downcast() {
            Ok(cause) if is_machine_fault(&cause) => {
                NodeError::Io { path: files.certificate.clone(), cause: *cause }
            }
            Ok(cause) => NodeError::Certificate(files.clone(), cause.to_string()),
            Err(cause) => NodeError::Certificate(files.clone(), cause.to_string()),
        };
        let key = load(files).map_err(unusable)?;
        let latest = Mutex::new(Loaded { key, read_at: Instant::now() });
        Ok::<_, NodeError>(Issued { files: files.clone(), latest })
    });
    let choice = Choice { own: own.key(), issued: issued.transpose()? };
    let mut config = tls::server(Arc::new(NoClientAuth), Arc::new(choice));
    config.alpn_protocols.push(b"http/1.1".into());
    Ok(Arc::new(config).into())
}

fn load(files: &TlsFiles) -> Result<Arc<CertifiedKey>, Box<dyn Error>> {
    let read = |path| fs::read(path).map(|file| tls::plain_pem(&file).into_bytes());
    let chain =
        CertificateDer::pem_slice_iter(&read(&files.certificate)?).collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(&read(&files.key)?)?;
    Ok(CertifiedKey::from_der(chain, key, &tls::provider())?.into())
}

/// An authority's certificate, which follows its files. So a renewal needs no restart and no signal.
#[derive(Debug)]
struct Issued {
    files: TlsFiles,
    latest: Mutex<Loaded>,
}

#[derive(Debug)]
struct Loaded {
    key: Arc<CertifiedKey>,
    read_at: Instant,
}

impl Issued {
    /// Files that do not match, as in the middle of a renewal, leave the last certificate in use.
    fn key(&self) -> Arc<CertifiedKey> {
        let mut latest = self.latest.lock();
        if latest.read_at.elapsed() >= RELOAD_INTERVAL {
            latest.read_at = Instant::now();
            match MutexGuard::unlocked(&mut latest, || load(&self.files)) {
                Ok(key) => latest.key = key,
                Err(error) => tracing::warn!(%error, "cannot read the TLS certificate again"),
            }
        }
        latest.key.clone()
    }
}

#[derive(Debug)]
struct Choice {
    own: Arc<CertifiedKey>,
    issued: Option<Issued>,
}

impl ResolvesServerCert for Choice {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let issued = self.issued.as_ref().filter(|_| hello.server_name() != Some(SERVER_NAME));
        Some(issued.map_or_else(|| self.own.clone(), Issued::key))
    }
}
