//! The data directory: `log/`, `blobs/`, `history/`, a note of whose they are, and a certificate.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use coppice_proof::Address;
use coppice_protocol::NetworkId;
use coppice_protocol::tls::Certificate;

use crate::{NodeError, storage};

/// Opens the log's part of the directory, which also locks out a second process.
pub(super) async fn open_log(
    data_dir: &Path,
    network: NetworkId,
    coordinator: Address,
) -> Result<coppice_consensus::Disk, NodeError> {
    let owner = format!("coordinator {coordinator} of network {network}");
    match claim(data_dir, &owner).map_err(NodeError::DataDirectory)? {
        found if found == owner => Ok(coppice_consensus::Disk::open(&data_dir.join("log")).await?),
        found => Err(NodeError::ForeignData(found)),
    }
}

pub(super) async fn open_storage(data_dir: &Path) -> Result<storage::Disk, NodeError> {
    let data_dir = data_dir.to_owned();
    let opening = tokio::task::spawn_blocking(move || storage::Disk::open(&data_dir));
    Ok(opening.await.map_err(|panic| NodeError::DataDirectory(panic.into()))??)
}

/// Leaves a copy of the coordinator's certificate, to be handed to users of stock gRPC clients.
pub(super) fn publish(data_dir: &Path, certificate: &Certificate) -> Result<(), NodeError> {
    fs::write(data_dir.join("certificate.pem"), certificate.pem()).map_err(NodeError::DataDirectory)
}

/// Says whose the directory is, and makes it `owner`'s if it is nobody's.
///
/// Under an edited genesis file, the old log would replay into a different market.
fn claim(data_dir: &Path, owner: &str) -> io::Result<String> {
    let note = data_dir.join("owner");
    match fs::read(&note) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        found => return Ok(String::from_utf8_lossy(&found?).trim().to_owned()),
    }
    fs::create_dir_all(data_dir)?;
    let draft = note.with_extension("new");
    let mut file = fs::File::create(&draft)?;
    writeln!(file, "{owner}")?;
    file.sync_all()?;
    fs::rename(draft, note)?;
    Ok(owner.to_owned())
}
