//! Judges a certificate by its voucher.

use std::fmt;
use std::sync::Arc;

use coppice_proof::{Address, MachineName};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};

use super::{holder, provider, worker};

/// Accepts the other end of a connection, client or server, if its holder is welcome. Names and
/// dates count for nothing, so a wrong clock cannot cut a coordinator off.
pub struct Verifier {
    judge: Box<Judge>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// Says what is wrong with a certificate, if anything.
type Judge = dyn Fn(&CertificateDer<'_>) -> Result<(), String> + Send + Sync;

impl Verifier {
    /// Accepts only coordinators. It asks `is_welcome` at every handshake.
    pub fn new(is_welcome: impl Fn(Address) -> bool + Send + Sync + 'static) -> Arc<Verifier> {
        Verifier::with(Box::new(move |certificate| match holder(certificate) {
            Some(holder) if is_welcome(holder) => Ok(()),
            Some(holder) => {
                Err(format!("the certificate is that of {holder}, who was not expected"))
            }
            None => Err("the certificate is not a coordinator's own".into()),
        }))
    }

    /// Accepts only workers. It asks `is_welcome` about the coordinator and the worker's name.
    pub fn for_workers(
        is_welcome: impl Fn(Address, MachineName) -> bool + Send + Sync + 'static,
    ) -> Arc<Verifier> {
        Verifier::with(Box::new(move |certificate| match worker(certificate) {
            Some((coordinator, name)) if is_welcome(coordinator, name) => Ok(()),
            Some((coordinator, name)) => Err(format!(
                "the certificate is that of worker {name} of {coordinator}, who was not expected"
            )),
            None => Err("the certificate is not a worker's".into()),
        }))
    }

    /// Accepts only the worker called `name` of this `coordinator`. A revoked worker's name is in
    /// no directory, so a client that dials by the directory never accepts its certificate.
    pub fn worker_of(coordinator: Address, name: MachineName) -> Arc<Verifier> {
        Verifier::for_workers(move |found, called| (found, called) == (coordinator, name))
    }

    /// Accepts whoever this or the `other` accepts. A refusal gives this one's reason.
    pub fn or(self: Arc<Self>, other: Arc<Verifier>) -> Arc<Verifier> {
        Verifier::with(Box::new(move |certificate| {
            (self.judge)(certificate).or_else(|reason| (other.judge)(certificate).or(Err(reason)))
        }))
    }

    fn with(judge: Box<Judge>) -> Arc<Verifier> {
        Arc::new(Verifier { judge, algorithms: provider().signature_verification_algorithms })
    }

    fn verify(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        (self.judge)(certificate).map_err(Error::General)
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Verifier")
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! check_handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify(certificate).map(|()| ServerCertVerified::assertion())
    }

    check_handshake_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(certificate).map(|()| ClientCertVerified::assertion())
    }

    check_handshake_signatures!();
}
