//! The network on which a daemon last worked with a set of URLs. Leases may be left there.

use std::fs;
use std::path::{Path, PathBuf};

use coppice_proof::Digest;
use coppice_protocol::{NetworkId, durable};

/// The folder in a daemon's home that has a file for each set of URLs, with the network's id in it.
pub(super) const NOTES: &str = "last-networks";

pub(super) struct LastNetwork {
    path: PathBuf,
}

impl LastNetwork {
    pub(super) fn at(home: &Path, mut urls: Vec<String>) -> Self {
        urls.sort();
        Self { path: home.join(NOTES).join(Digest::of_value("urls", &urls).to_string()) }
    }

    pub(super) fn read(&self) -> Option<NetworkId> {
        fs::read_to_string(&self.path).ok()?.parse().ok()
    }

    /// Writes on a thread of its own, so that a stalled disk holds up no lease.
    pub(super) fn note(self, network: NetworkId) {
        std::thread::spawn(move || {
            let folder = self.path.parent().expect("it is in the folder of notes");
            let write = |()| durable::replace(&self.path, network.to_string().as_bytes());
            if self.read() != Some(network)
                && let Err(error) = durable::create_folder(folder).and_then(write)
            {
                tracing::warn!("cannot write {}: {error}", self.path.display());
            }
        });
    }
}
