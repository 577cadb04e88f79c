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
    is_mandatory: bool,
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
            None => Err(super::FOREIGN_CERTIFICATE.into()),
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

    /// Accepts a client with any certificate whose key it holds, or with none. The server must then
    /// read the certificate with [`holder`] or [`worker`].
    pub fn for_anybody() -> Arc<dyn ClientCertVerifier> {
        let algorithms = provider().signature_verification_algorithms;
        Arc::new(Verifier { judge: Box::new(|_| Ok(())), algorithms, is_mandatory: false })
    }

    fn with(judge: Box<Judge>) -> Arc<Verifier> {
        let algorithms = provider().signature_verification_algorithms;
        Arc::new(Verifier { judge, algorithms, is_mandatory: true })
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
    fn client_auth_mandatory(&self) -> bool {
        self.is_mandatory
    }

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

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection, sign::SingleCertAndKey};

    use super::*;
    use crate::Key;
    use crate::tls::{self, Certificate, SERVER_NAME};

    /// One end of a connection: its own certificate, and its judge of the other end.
    type End<'a> = (&'a Certificate, &'a Arc<Verifier>);

    fn shake_hands(client: End, server: End) -> Result<(), Error> {
        let dialling = Arc::new(tls::client(client.1.clone(), Some(client.0)));
        let answering =
            tls::server(server.1.clone(), Arc::new(SingleCertAndKey::from(server.0.key())));
        let mut ends: [Connection; 2] = [
            ClientConnection::new(dialling, SERVER_NAME.try_into().unwrap())?.into(),
            ServerConnection::new(Arc::new(answering))?.into(),
        ];
        while ends.iter().any(|end| end.is_handshaking()) {
            let mut flight = Vec::new();
            ends[0].write_tls(&mut flight).unwrap();
            assert_eq!(ends[1].read_tls(&mut &flight[..]).unwrap(), flight.len());
            ends[1].process_new_packets()?;
            ends.reverse();
        }
        Ok(())
    }

    #[test]
    fn no_handshake_takes_a_worker_for_a_coordinator_or_for_a_worker_of_another() {
        let (key, name) = (Key::random(), "oak".parse().unwrap());
        let (coordinator, worker) = (&Certificate::new(&key), &Certificate::for_worker(&key, name));
        let foreign_worker = &Certificate::for_worker(&Key::random(), name);
        let coordinators = &Verifier::new(|_| true);
        let own_workers = &Verifier::for_workers(move |signer, _| signer == key.address());

        shake_hands((worker, coordinators), (coordinator, own_workers)).unwrap();
        shake_hands((worker, coordinators), (coordinator, coordinators)).unwrap_err();
        shake_hands((coordinator, coordinators), (worker, coordinators)).unwrap_err();
        shake_hands((coordinator, coordinators), (coordinator, own_workers)).unwrap_err();
        shake_hands((foreign_worker, coordinators), (coordinator, own_workers)).unwrap_err();
    }
}
