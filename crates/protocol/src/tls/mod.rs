//! TLS with no certificate authority.
//!
//! Everyone already knows a coordinator by the address of its secp256k1 key, which TLS cannot use.
//! So the coordinator derives a P-256 key, and puts in its self-signed [`Certificate`] a *voucher*:
//! the secp256k1 key's signature over that P-256 key. The handshake proves that the other end holds
//! the P-256 key, and [`holder`] recovers from the voucher whose it is. A voucher copied into
//! another certificate recovers to a stranger's address.
//!
//! A coordinator vouches for its workers' certificates in the same way, under another purpose.

mod certificate;
mod port;
mod verifier;

use std::sync::Arc;

use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, ring};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, ServerConfig, version::TLS13};

pub use self::certificate::{Certificate, holder, plain_pem, worker};
pub use self::port::{Port, PortCheck};
pub use self::verifier::Verifier;

/// The server name that asks a coordinator for its own certificate, and not an authority's.
pub const SERVER_NAME: &str = "coordinator.coppice.invalid";
/// Why a [`Verifier`] refuses a certificate that no coordinator's key vouches for.
pub const FOREIGN_CERTIFICATE: &str = "the certificate is not a coordinator's own";

const HTTP2: &[u8] = b"h2";

/// The cryptography behind every connection.
#[expect(deprecated, reason = "ring has no post-quantum exchange, but builds with gcc alone")]
pub fn provider() -> Arc<CryptoProvider> {
    // Rustls would choose P-384 wherever it is listed, which makes a handshake far costlier.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

/// How to dial a server that must satisfy `verifier`, showing it `own` if there is one.
pub fn client(verifier: Arc<dyn ServerCertVerifier>, own: Option<&Certificate>) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").dangerous();
    let builder = builder.with_custom_certificate_verifier(verifier);
    let mut config = match own {
        Some(own) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own.key()))),
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![HTTP2.into()];
    config.resumption = rustls::client::Resumption::disabled();
    config
}

/// How to answer clients that must satisfy `verifier`. Connections last for hours, so no session is
/// kept for resuming, and strangers have no cache to fill.
pub fn server(
    verifier: Arc<dyn ClientCertVerifier>,
    certificates: Arc<dyn ResolvesServerCert>,
) -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").with_client_cert_verifier(verifier);
    let mut config = builder.with_cert_resolver(certificates);
    config.alpn_protocols = vec![HTTP2.into()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}
