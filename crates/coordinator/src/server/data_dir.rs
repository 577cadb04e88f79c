//! The data directory: `log/`, `blobs/`, `history/`, a note of whose they are and in which layout,
//! a certificate, and the `ballast`.

use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use coppice_consensus::{Headroom, WatermarkPlace};
use coppice_proof::Address;
use coppice_protocol::tls::Certificate;
use coppice_protocol::{NetworkId, durable};
use coppice_worker::disk::{claim_directory, with_checksum};

use crate::layout::LAYOUT;
use crate::machine::Disk;
use crate::machine::disk::Ballast;
use crate::upgrade::{PREVIOUS, RELEASED_LAYOUTS};
use crate::{Config, Node, NodeError};

/// That of release 0.4.0.
const FIRST_STAMPED_LAYOUT: u32 = 34;

/// Opens the log's part of the directory, which also locks out a second process.
pub(super) async fn open_log(
    config: &Config,
    network: NetworkId,
    coordinator: Address,
    headroom: Arc<dyn Headroom>,
) -> Result<coppice_consensus::Disk, NodeError> {
    let owner = owner(coordinator, network);
    let (data_dir, directory) = (&config.data_dir, config.watermark_dir.clone());
    let place = WatermarkPlace { directory, owner: owner.clone(), is_enabled: config.watermark };
    let claim_as = |layout| claim_directory(data_dir, &format!("{owner}\n{layout}"));
    let layouts = RELEASED_LAYOUTS.map(|number| format!("layout {number}"));
    // The later claims only mend a damaged note of an earlier release.
    let note = layouts.iter().try_fold(String::new(), |_, layout| claim_as(layout));
    let note = note.map_err(NodeError::DataDirectory)?;
    let mut lines = note.lines();
    match (lines.next().unwrap_or_default(), lines.next().unwrap_or("an unnumbered layout")) {
        (_, found) if !layouts.iter().any(|layout| layout == found) => {
            Err(NodeError::ForeignLayout(found.into()))
        }
        (found, _) if found != owner => {
            Err(NodeError::ForeignData { owner: found.into(), genesis: config.genesis.clone() })
        }
        _ => {
            Ok(coppice_consensus::Disk::open_with_watermark(&data_dir.join("log"), place, headroom)
                .await?)
        }
    }
}

fn owner(coordinator: Address, network: NetworkId) -> String {
    format!("coordinator {coordinator} of network {network}")
}

/// Whether the directory is of a release that keeps a stamp beside every log.
pub(super) fn has_had_a_stamp(data_dir: &Path) -> bool {
    let note = fs::read_to_string(data_dir.join("owner")).unwrap_or_default();
    let layout = note.lines().nth(1).and_then(|it| it.strip_prefix("layout ")?.parse::<u32>().ok());
    layout.is_some_and(|it| it >= FIRST_STAMPED_LAYOUT)
}

/// Notes that the directory of a running `node` has this release's layout, which shuts earlier ones out.
pub(super) fn take_over(data_dir: &Path, node: &Node) -> io::Result<()> {
    let (path, own) = (data_dir.join("owner"), note(node, LAYOUT));
    if fs::read(&path)? == own { Ok(()) } else { durable::replace(&path, &own) }
}

/// Lets the previous release in. A note of an earlier layout stays, so that its release can still go back.
pub(super) fn give_back(data_dir: &Path, node: &Node) -> io::Result<()> {
    let path = data_dir.join("owner");
    let is_own = fs::read(&path)? == note(node, LAYOUT);
    if is_own { durable::replace(&path, &note(node, PREVIOUS.layout)) } else { Ok(()) }
}

fn note(node: &Node, layout: u32) -> Vec<u8> {
    let owner = owner(node.address(), node.genesis().id());
    with_checksum(&format!("{owner}\nlayout {layout}")).into_bytes()
}

pub(super) async fn open_storage(
    data_dir: &Path,
    ballast: Arc<Ballast>,
) -> Result<Disk, NodeError> {
    let data_dir = data_dir.to_owned();
    let opening = tokio::task::spawn_blocking(move || Disk::open_lazily(&data_dir, ballast));
    Ok(opening.await.map_err(|panic| NodeError::DataDirectory(panic.into()))??)
}

/// Leaves a copy of the coordinator's certificate, to be handed to users of stock gRPC clients.
pub(super) fn publish(data_dir: &Path, certificate: &Certificate) -> Result<(), NodeError> {
    let (path, pem) = (data_dir.join("certificate.pem"), certificate.pem());
    // In place, since a full disk might not give the space back. Nor does a node need the copy.
    let file = fs::File::options().write(true).create(true).truncate(false).open(path);
    let write = |mut file: fs::File| {
        file.write_all(pem.as_bytes())?;
        file.set_len(pem.len() as u64)
    };
    match file.and_then(write) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
        outcome => outcome.map_err(NodeError::DataDirectory),
    }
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
        let open =
            || open_log(&config, NetworkId(Digest::ZERO), Address::from([1; 20]), Arc::new(()));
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

    /// Opens `folder` as the coordinator with this `number`.
    async fn open_as(folder: &Path, number: u8) -> Result<(), NodeError> {
        let unused = "127.0.0.1:0".parse().unwrap();
        let config = Config::new(folder.into(), "".into(), "".into(), unused, unused);
        open_log(&config, NetworkId(Digest::ZERO), Address::from([number; 20]), Arc::new(()))
            .await
            .map(drop)
    }

    #[tokio::test]
    async fn a_damaged_note_is_written_again_by_its_owner_and_by_nobody_else() {
        let folder = tempfile::tempdir().unwrap();
        open_as(folder.path(), 1).await.unwrap();
        let note = folder.path().join("owner");
        let sound = fs::read(&note).unwrap();
        for place in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[place] ^= 1 << (place % 8);
            fs::write(&note, &damaged).unwrap();
            assert!(open_as(folder.path(), 2).await.is_err());
            assert_eq!(fs::read(&note).unwrap(), damaged);
            open_as(folder.path(), 1).await.unwrap();
            assert_eq!(fs::read(&note).unwrap(), sound);
        }
        let line = sound.iter().position(|&byte| byte == b'\n').unwrap();
        for end in [0, 1, line - 1, line + 3, line + "\nlayout ".len(), sound.len() - 20] {
            fs::write(&note, &sound[..end]).unwrap();
            open_as(folder.path(), 1).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_directory_of_each_earlier_release_opens_and_keeps_its_note() {
        let owner = owner(Address::from([1; 20]), NetworkId(Digest::ZERO));
        for layout in [26, 29, 30] {
            let folder = tempfile::tempdir().unwrap();
            claim_directory(folder.path(), &format!("{owner}\nlayout {layout}")).unwrap();
            let theirs = fs::read(folder.path().join("owner")).unwrap();
            open_as(folder.path(), 1).await.unwrap();
            assert_eq!(fs::read(folder.path().join("owner")).unwrap(), theirs);
        }
    }

    #[tokio::test]
    async fn a_sound_note_of_another_layout_is_not_taken_for_a_damaged_one() {
        let owner = format!(
            "coordinator {} of network {}",
            Address::from([1; 20]),
            NetworkId(Digest::ZERO)
        );
        for layout in [28, LAYOUT + 1, LAYOUT * 10] {
            let folder = tempfile::tempdir().unwrap();
            claim_directory(folder.path(), &format!("{owner}\nlayout {layout}")).unwrap();
            let theirs = fs::read(folder.path().join("owner")).unwrap();

            let refusal = open_as(folder.path(), 1).await.unwrap_err().to_string();
            assert!(refusal.contains(&format!("has layout {layout}, and")), "{refusal}");
            assert_eq!(fs::read(folder.path().join("owner")).unwrap(), theirs);
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
        }
    }
}
