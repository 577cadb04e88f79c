//! The data directory: `log/`, `blobs/`, `history/`, a note of whose they are and in which layout,
//! and a certificate.

use std::fs;
use std::path::Path;

use coppice_consensus::WatermarkPlace;
use coppice_proof::Address;
use coppice_protocol::NetworkId;
use coppice_protocol::tls::Certificate;
use coppice_worker::disk::claim_directory;

use crate::layout::LAYOUT;
use crate::machine::Disk;
use crate::{Config, NodeError};

/// Opens the log's part of the directory, which also locks out a second process.
pub(super) async fn open_log(
    config: &Config,
    network: NetworkId,
    coordinator: Address,
) -> Result<coppice_consensus::Disk, NodeError> {
    let owner = format!("coordinator {coordinator} of network {network}");
    let (data_dir, directory) = (&config.data_dir, config.watermark_dir.clone());
    let place = WatermarkPlace { directory, owner: owner.clone(), is_enabled: config.watermark };
    let layout = format!("layout {LAYOUT}");
    // Under an edited genesis file, the old log would replay into a different market.
    let note = claim_directory(data_dir, &format!("{owner}\n{layout}"))
        .map_err(NodeError::DataDirectory)?;
    match note.split_once('\n').unwrap_or((&note, "an unnumbered layout")) {
        (_, found) if found != layout => Err(NodeError::ForeignLayout(found.into())),
        (found, _) if found != owner => Err(NodeError::ForeignData(found.into())),
        _ => Ok(coppice_consensus::Disk::open_with_watermark(&data_dir.join("log"), place).await?),
    }
}

pub(super) async fn open_storage(data_dir: &Path) -> Result<Disk, NodeError> {
    let data_dir = data_dir.to_owned();
    let opening = tokio::task::spawn_blocking(move || Disk::open_lazily(&data_dir));
    Ok(opening.await.map_err(|panic| NodeError::DataDirectory(panic.into()))??)
}

/// Leaves a copy of the coordinator's certificate, to be handed to users of stock gRPC clients.
pub(super) fn publish(data_dir: &Path, certificate: &Certificate) -> Result<(), NodeError> {
    fs::write(data_dir.join("certificate.pem"), certificate.pem()).map_err(NodeError::DataDirectory)
}

#[cfg(test)]
mod tests {
    use coppice_proof::Digest;

    use super::*;

    #[tokio::test]
    async fn a_directory_of_another_layout_is_refused_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let unused = "127.0.0.1:0".parse().unwrap();
        let config = Config::new(folder.path().into(), "".into(), "".into(), unused, unused);
        let open = || open_log(&config, NetworkId(Digest::ZERO), Address::from([1; 20]));
        drop(open().await.unwrap());
        let note = folder.path().join("owner");
        let ours = fs::read_to_string(&note).unwrap();
        let owner = ours.lines().next().unwrap();

        for (line, name) in [("layout 0", "has layout 0, and"), ("", "has an unnumbered layout")] {
            let theirs = format!("{owner}\n{line}");
            fs::write(&note, &theirs).unwrap();
            assert!(open().await.err().unwrap().to_string().contains(name));
            assert_eq!(fs::read_to_string(&note).unwrap(), theirs);
        }
    }
}
