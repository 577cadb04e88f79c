//! Judges a certificate by its voucher.

use std::fmt;
use std::sync::Arc;

use coppice_proof::Address;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};

use super::{holder, provider};

/// Accepts the other end of a connection, client or server, if its holder is welcome. Names and
/// dates count for nothing, so a wrong clock cannot cut a coordinator off.
pub struct Verifier {
    is_welcome: Box<dyn Fn(Address) -> bool + Send + Sync>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    /// Asks `is_welcome` at every handshake.
    pub fn new(is_welcome: impl Fn(Address) -> bool + Send + Sync + 'static) -> Arc<Verifier> {
        let algorithms = provider().signature_verification_algorithms;
        Arc::new(Verifier { is_welcome: Box::new(is_welcome), algorithms })
    }

    fn verify(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let complaint = match holder(certificate) {
            Some(holder) if (self.is_welcome)(holder) => return Ok(()),
            Some(holder) => format!("the certificate is that of {holder}, who was not expected"),
            None => "the certificate is not a coordinator's own".into(),
        };
        Err(Error::General(complaint))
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
