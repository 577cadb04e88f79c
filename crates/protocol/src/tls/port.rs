//! Which of a coordinator's two ports has answered.
//!
//! Both show the same certificate, and a card may name one for the other. In every release the peer
//! port asks for the caller's certificate, and the public port does not.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, SignatureScheme};

/// A port of a coordinator.
#[derive(Clone, Copy, Debug)]
pub enum Port {
    /// For clients.
    Public,
    /// For coordinators and workers.
    Peer,
}

/// Notes whether one handshake asks for the caller's certificate.
#[derive(Debug)]
pub struct PortCheck {
    certificates: Arc<dyn ResolvesClientCert>,
    was_asked: AtomicBool,
}

impl PortCheck {
    /// Watches the handshake of `config`, which must be used only once.
    pub fn on(config: &mut ClientConfig) -> Arc<PortCheck> {
        let certificates = config.client_auth_cert_resolver.clone();
        let check = Arc::new(PortCheck { certificates, was_asked: false.into() });
        config.client_auth_cert_resolver = check.clone();
        check
    }

    /// Fails unless the finished handshake was with the `meant` port.
    pub fn confirm(&self, meant: Port) -> io::Result<()> {
        match (meant, self.was_asked.load(Relaxed)) {
            (Port::Public, true) => Err(io::Error::other("that is the coordinator's peer port")),
            (Port::Peer, false) => Err(io::Error::other("that is the coordinator's public port")),
            _ => Ok(()),
        }
    }
}

impl ResolvesClientCert for PortCheck {
    fn resolve(&self, hints: &[&[u8]], schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.was_asked.store(true, Relaxed);
        self.certificates.resolve(hints, schemes)
    }

    fn has_certs(&self) -> bool {
        self.certificates.has_certs()
    }
}
