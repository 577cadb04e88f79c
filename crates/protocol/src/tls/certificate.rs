//! The certificates that a coordinator makes, for itself and for its workers.

use std::sync::Arc;

use coppice_proof::{Address, Digest, MachineName};
use p256::ecdsa::signature::Signer;
use p256::pkcs8::{EncodePrivateKey, LineEnding};
use rcgen::{CertificateParams, DnType, PublicKeyData, SanType, SerialNumber};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::CertifiedKey;

use super::{SERVER_NAME, provider};
use crate::{Key, NetworkId, Purpose, Signature};

const VOUCHER: Purpose = Purpose("Coppice certificate v1\n");
/// A voucher only says whose a TLS key is. A client may check it before it knows the network.
const EVERY_NETWORK: NetworkId = NetworkId(Digest::ZERO);
/// The voucher is one of the certificate's names, a URI, which other TLS libraries pass over.
const SCHEME: &str = "coppice-voucher:";
/// A worker's voucher also covers its name. It has a purpose of its own, so that a worker can never
/// pass for its coordinator.
const WORKER_VOUCHER: Purpose = Purpose("Coppice worker certificate v1\n");
/// Followed by the voucher, a colon and the worker's name, both in hex.
const WORKER_SCHEME: &str = "coppice-worker:";

/// A self-signed certificate and its private key. One [`Key`] always gives the same bytes, so
/// there is nothing to store, and whoever trusts a copy can go on doing so after a lost disk.
#[derive(Clone)]
pub struct Certificate {
    key: Arc<CertifiedKey>,
    pem: String,
    secret_pem: String,
}

/// A PEM `file` without the byte order marks of some editors. A chain that was joined from several
/// files may have one for each.
pub fn plain_pem(file: &[u8]) -> String {
    String::from_utf8_lossy(file).replace('\u{feff}', "")
}

impl Certificate {
    /// The certificate that `key` vouches for.
    pub fn new(key: &Key) -> Certificate {
        let tls_key = TlsKey::derive(key);
        let voucher = key.sign(VOUCHER, EVERY_NETWORK, &tls_key.subject_public_key_info());
        tls_key.certify(key.address(), voucher)
    }

    /// The certificate of the worker called `name`, of the coordinator that has `key`. Its private
    /// key tells nothing of the coordinator's, or of another worker's.
    pub fn for_worker(key: &Key, name: MachineName) -> Certificate {
        let mut draws = blake3::Hasher::new_derive_key("Coppice worker TLS key v1");
        draws.update(name.as_str().as_bytes()).update(&[0]);
        let tls_key = TlsKey::draw(draws, key);
        let vouched = [&tls_key.subject_public_key_info(), name.as_str().as_bytes()].concat();
        let voucher = hex::encode(key.sign(WORKER_VOUCHER, EVERY_NETWORK, &vouched).0);
        tls_key.self_sign(
            name.to_string(),
            format!("{WORKER_SCHEME}{voucher}:{}", hex::encode(name.as_str())),
        )
    }

    /// The certificate and its private key, as PEM. This is a worker's credential.
    pub fn to_secret_pem(&self) -> String {
        format!("{}{}", self.pem, self.secret_pem)
    }

    /// The inverse of [`Certificate::to_secret_pem`].
    pub fn from_secret_pem(text: &str) -> Option<Certificate> {
        let text = plain_pem(text.as_bytes());
        let certificate = CertificateDer::from_pem_slice(text.as_bytes()).ok()?;
        let secret = PrivatePkcs8KeyDer::from_pem_slice(text.as_bytes()).ok()?;
        let key = CertifiedKey::from_der(vec![certificate], secret.into(), &provider()).ok()?;
        let (pem, secret_pem) = text.split_at(text.find("-----BEGIN PRIVATE KEY")?);
        Some(Certificate { key: Arc::new(key), pem: pem.into(), secret_pem: secret_pem.into() })
    }

    /// What rustls serves.
    pub fn key(&self) -> Arc<CertifiedKey> {
        self.key.clone()
    }

    /// The public part, for a stock client to trust as its root.
    pub fn pem(&self) -> &str {
        &self.pem
    }
}

/// The address whose key vouches for `certificate`. Any voucher names somebody, so callers must
/// compare, and it counts only once a handshake has been signed with the certificate's key.
pub fn holder(certificate: &CertificateDer<'_>) -> Option<Address> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let digits = certificate.valid_uri_names().find_map(|name| name.strip_prefix(SCHEME))?;
    let voucher = Signature(hex::decode(digits).ok()?.try_into().ok()?);
    voucher.recover(VOUCHER, EVERY_NETWORK, &certificate.subject_public_key_info()).ok()
}

/// The coordinator whose key vouches for a worker's `certificate`, and that worker's name. As with
/// [`holder`], callers must compare.
pub fn worker(certificate: &CertificateDer<'_>) -> Option<(Address, MachineName)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let uri = certificate.valid_uri_names().find_map(|name| name.strip_prefix(WORKER_SCHEME))?;
    let (digits, name) = uri.split_once(':')?;
    let voucher = Signature(hex::decode(digits).ok()?.try_into().ok()?);
    let name = String::from_utf8(hex::decode(name).ok()?).ok()?;
    let vouched = [&certificate.subject_public_key_info(), name.as_bytes()].concat();
    Some((voucher.recover(WORKER_VOUCHER, EVERY_NETWORK, &vouched).ok()?, name.parse().ok()?))
}

/// P-256, because the TLS library inside gRPC's own clients does not offer Ed25519.
struct TlsKey {
    secret: p256::ecdsa::SigningKey,
    public: p256::EncodedPoint,
}

impl TlsKey {
    fn derive(key: &Key) -> TlsKey {
        TlsKey::draw(blake3::Hasher::new_derive_key("Coppice TLS key v1"), key)
    }

    fn draw(mut draws: blake3::Hasher, key: &Key) -> TlsKey {
        let draw = || {
            let bytes = draws.update(key.secret()).finalize();
            p256::ecdsa::SigningKey::from_slice(bytes.as_bytes()).ok()
        };
        let secret = std::iter::repeat_with(draw).flatten().next().expect("the draws never end");
        TlsKey { public: secret.verifying_key().to_encoded_point(false), secret }
    }

    fn certify(&self, name: Address, voucher: Signature) -> Certificate {
        // Stock clients pin these bytes, so they must not follow how an address is displayed.
        self.self_sign(format!("{name:x}"), format!("{SCHEME}{}", hex::encode(voucher.0)))
    }

    fn self_sign(&self, name: String, voucher: String) -> Certificate {
        let names = [SERVER_NAME, "localhost", "127.0.0.1"].map(String::from);
        let mut fields = CertificateParams::new(names).expect("the names are ASCII");
        fields.subject_alt_names.push(SanType::URI(voucher.try_into().expect("hex is ASCII")));
        fields.distinguished_name.push(DnType::CommonName, name);
        fields.serial_number = Some(SerialNumber::from(1));
        let certificate = fields.self_signed(self).expect("the fields are sound");

        let secret = self.secret.to_pkcs8_der().expect("a valid key has an encoding");
        let secret_pem = secret.to_pem("PRIVATE KEY", LineEnding::LF);
        let secret_pem = secret_pem.expect("the label is valid").to_string();
        let secret = PrivatePkcs8KeyDer::from(secret.as_bytes().to_vec()).into();
        let key = CertifiedKey::from_der(vec![certificate.der().clone()], secret, &provider());
        Certificate {
            key: Arc::new(key.expect("ring reads P-256 keys")),
            pem: certificate.pem(),
            secret_pem,
        }
    }
}

impl PublicKeyData for TlsKey {
    fn der_bytes(&self) -> &[u8] {
        self.public.as_bytes()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

/// Signs by RFC 6979. Ring would draw a nonce, and make a different certificate every time.
impl rcgen::SigningKey for TlsKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: p256::ecdsa::DerSignature = self.secret.sign(message);
        Ok(signature.as_bytes().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_always_makes_the_same_certificate_which_names_it() {
        let key = Key::random();
        let certificate = Certificate::new(&key);
        assert_eq!(holder(&certificate.key.cert[0]), Some(key.address()));
        assert_eq!(certificate.pem(), Certificate::new(&key).pem());
    }

    #[test]
    fn a_credential_may_have_been_saved_by_an_editor() {
        let made = Certificate::for_worker(&Key::random(), "oak".parse().unwrap());
        let saved = format!("\u{feff}{}", made.to_secret_pem().replace('\n', "\r\n"));
        assert_eq!(Certificate::from_secret_pem(&saved).unwrap().key.cert, made.key.cert);
    }

    #[test]
    fn a_worker_cannot_pass_for_its_coordinator_or_for_another_worker() {
        let (key, name) = (Key::random(), "oak".parse().unwrap());
        let credential = Certificate::for_worker(&key, name).to_secret_pem();
        let certificate = &Certificate::from_secret_pem(&credential).unwrap().key.cert[0];
        assert_eq!(worker(certificate), Some((key.address(), name)));
        assert_eq!(holder(certificate), None);
        assert_eq!(worker(&Certificate::new(&key).key.cert[0]), None);

        let tls_key = TlsKey::derive(&Key::random());
        let vouched = [&tls_key.subject_public_key_info(), &b"oak"[..]].concat();
        let voucher = key.sign(WORKER_VOUCHER, EVERY_NETWORK, &vouched);
        let promoted = tls_key.certify(key.address(), voucher);
        assert_ne!(holder(&promoted.key.cert[0]), Some(key.address()));
        let uri = format!("{WORKER_SCHEME}{}:{}", hex::encode(voucher.0), hex::encode("elm"));
        let renamed = tls_key.self_sign("elm".into(), uri);
        assert_ne!(worker(&renamed.key.cert[0]).map(|it| it.0), Some(key.address()));
    }

    #[test]
    fn a_stolen_voucher_does_not_vouch_for_another_tls_key() {
        let (victim, thief) = (Key::random(), Key::random());
        let vouched = TlsKey::derive(&victim).subject_public_key_info();
        let voucher = victim.sign(VOUCHER, EVERY_NETWORK, &vouched);
        let forgery = TlsKey::derive(&thief).certify(victim.address(), voucher);
        assert_ne!(holder(&forgery.key.cert[0]), Some(victim.address()));
    }
}
