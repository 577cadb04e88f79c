//! Workers' connections over TCP, with a certificate at each end.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use coppice_admission::{Hold, ReadAhead, Role, Visitor};
use coppice_proof::{Address, Digest};
use coppice_protocol::tls::{self, Certificate, Verifier};
use rustls::pki_types::CertificateDer;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Source;
use crate::link::{Dial, PeerName, redirect};

/// The server name by which a worker asks its coordinator's peer port for a link.
pub const LINK_NAME: &str = "link.coordinator.coppice.invalid";
/// The server name by which a worker asks to push and get.
pub const PEER_NAME: &str = "peer.worker.coppice.invalid";
/// The server name by which a coordinator tells its worker where it has moved to.
pub(super) const REDIRECT_NAME: &str = "summons.worker.coppice.invalid";

/// Dials as the owner of a certificate.
#[derive(Clone)]
pub struct Dialler {
    /// A worker's certificate, or a coordinator's for its built-in worker.
    pub certificate: Certificate,
    /// See [`super::Config::routes`].
    pub routes: BTreeMap<String, String>,
}

type Stream = TlsStream<ReadAhead<TcpStream>>;

impl Dialler {
    /// Tells a `worker` of this coordinator's to look for it at these `places`.
    pub async fn redirect(&self, worker: &Source, places: &[String]) -> io::Result<()> {
        redirect(self.connect(worker, REDIRECT_NAME), places).await
    }

    pub(super) async fn connect(&self, peer: &Source, name: &'static str) -> io::Result<Stream> {
        let meant = (peer.coordinator, peer.worker);
        let verifier = match peer.worker {
            None => Verifier::new(move |holder| holder == meant.0),
            Some(_) => Verifier::for_workers(move |signer, name| (signer, Some(name)) == meant),
        };
        let tls = TlsConnector::from(Arc::new(tls::client(verifier, Some(&self.certificate))));
        let place = self.routes.get(&peer.address).unwrap_or(&peer.address);
        let socket = coppice_protocol::tcp::connect(place).await?;
        tls.connect(name.try_into().expect("a well-formed name"), ReadAhead::new(socket)).await
    }
}

impl Dial for Dialler {
    type Stream = Stream;

    const HAS_SLOW_START: bool = true;

    async fn dial(&self, peer: &Source) -> io::Result<Stream> {
        self.connect(peer, PEER_NAME).await
    }
}

/// The worker that has shown these `certificates`. Anybody can make one, so callers must compare.
pub fn peer_name(certificates: Option<&[CertificateDer<'_>]>) -> Option<PeerName> {
    let certificate = certificates?.first()?;
    let worker = tls::worker(certificate).map(|(coordinator, name)| (coordinator, Some(name)));
    worker.or_else(|| Some((tls::holder(certificate)?, None)))
}

/// Gives a worker's connection a regular's seat, and keeps it from counting as idle. Each worker has
/// seats of its own, so that it displaces none of its coordinator's connections.
pub fn seat(visitor: &Arc<Visitor>, name: PeerName) -> Hold {
    let digest = Digest::of(format!("{name:?}").as_bytes());
    let account = Address(*digest.0.first_chunk().expect("a digest is longer than an address"));
    visitor.promote(account, Role::Worker, Default::default);
    visitor.hold(1)
}
