//! What earlier processes have confirmed. Each network has a folder, with an anchor's file for each chain
//! of eras, and an empty file for each set of heads of history. Every release keeps these formats.

use std::path::{Path, PathBuf};
use std::sync::{Once, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use coppice_market::Membership;
use coppice_proof::Digest;
use coppice_protocol::history_header::Heads;
use coppice_protocol::{Anchor, GenesisFile, NetworkId, RpcUrl, durable};
use tokio::sync::OwnedSemaphorePermit;

use crate::eras::{proposals, urls_of};

const IN_USE: &str = "toml";
/// A note that an accepted rollback has voided keeps its contents, under this extension.
const VOIDED: &str = "rolled-back";
/// A set of heads is in its file's name, so that it takes no sync and is never half written.
const HEADS: &str = "history";
/// How long one call waits for its note. A daemon's leases must outlast a disk that has stalled.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same for heads, which most polls note.
const PATIENCE_FOR_HEADS: Duration = Duration::from_secs(1);

fn paths(
    folder: &Path,
    network: NetworkId,
    extension: &'static str,
) -> impl Iterator<Item = PathBuf> + use<> {
    let files = fs::read_dir(folder.join(network.to_string())).into_iter().flatten();
    let paths = files.flatten().map(|file| file.path());
    paths.filter(move |path| path.extension().is_some_and(|it| it == extension))
}

/// Each chain has a name of its own, so a slow process cannot undo what another has learnt.
fn name_of(chain: &Membership) -> String {
    format!("{}-{}.{IN_USE}", chain.present().serial, Digest::of_value("eras", &proposals(chain)))
}

/// The noted chains whose signatures hold.
pub(crate) fn read(folder: &Path, genesis: &GenesisFile) -> Vec<Membership> {
    read_all(folder, genesis, IN_USE)
}

/// The same for those that an accepted rollback has voided.
pub(crate) fn read_voided(folder: &Path, genesis: &GenesisFile) -> Vec<Membership> {
    read_all(folder, genesis, VOIDED)
}

fn read_all(folder: &Path, genesis: &GenesisFile, extension: &'static str) -> Vec<Membership> {
    let read = |path: &Path| {
        Anchor::from_toml(&fs::read_to_string(path)?, genesis).map_err(io::Error::other)
    };
    let usable = |path: PathBuf| {
        read(&path)
            .inspect_err(|error| tracing::warn!("cannot use {}: {error}", path.display()))
            .ok()
    };
    paths(folder, genesis.id(), extension)
        .filter_map(usable)
        .map(|anchor| anchor.membership())
        .collect()
}

/// The same for a client that lacks the genesis file. The signatures were checked when a note was
/// written, and its name shows that its eras have not been damaged since.
pub(crate) fn read_by_name(folder: &Path, network: NetworkId) -> Vec<Membership> {
    let intact = |path: PathBuf| {
        let chain = Anchor::unchecked_chain(&fs::read_to_string(&path).ok()?)?;
        path.ends_with(name_of(&chain)).then_some(chain)
    };
    paths(folder, network, IN_USE).filter_map(intact).collect()
}

/// The noted networks that have had a member at one of `urls`.
pub(crate) fn networks_at(folder: &Path, urls: &[RpcUrl]) -> Vec<NetworkId> {
    let is_given = |member: RpcUrl| urls.iter().any(|url| url.reaches(&member));
    let has_url = |chain: &Membership| proposals(chain).into_iter().flat_map(urls_of).any(is_given);
    let folders = fs::read_dir(folder).into_iter().flatten().flatten();
    let networks = folders.filter_map(|it| it.file_name().to_str()?.parse().ok());
    networks.filter(|&network| read_by_name(folder, network).iter().any(has_url)).collect()
}

pub(crate) async fn write(
    folder: &Path,
    genesis: &GenesisFile,
    chain: &Membership,
) -> io::Result<()> {
    let anchor = Anchor::of_founders(genesis).advanced_to(chain).expect("it has been checked");
    let folder = folder.join(genesis.id().to_string());
    let path = folder.join(name_of(chain));
    within(PATIENCE, move || {
        durable::create_folder(&folder)?;
        durable::replace(&path, anchor.to_toml().as_bytes())
    })
    .await
}

/// The noted sets of heads.
pub(crate) fn read_heads(folder: &Path, network: NetworkId) -> impl Iterator<Item = Heads> {
    paths(folder, network, HEADS).filter_map(|path| path.file_stem()?.to_str()?.parse().ok())
}

/// Notes the latest heads, and only then removes those that they cover.
pub(crate) async fn advance(Advance { folder, latest, covered, permit }: Advance) {
    static WARNING: Once = Once::new();
    let shown = folder.display().to_string();
    let write = move || {
        let _permit = permit;
        let path = |heads: &Heads| folder.join(format!("{heads}.{HEADS}"));
        fs::create_dir_all(&folder)?;
        fs::File::create(path(&latest))?;
        // Another process may have removed one already.
        covered.iter().for_each(|heads| _ = fs::remove_file(path(heads)));
        Ok(())
    };
    if let Err(error) = within(PATIENCE_FOR_HEADS, write).await {
        WARNING.call_once(|| tracing::warn!("cannot note the head of history in {shown}: {error}"));
    }
}

async fn within(
    patience: Duration,
    write: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let (sender, outcome) = mpsc::channel();
    thread::Builder::new().spawn(move || _ = sender.send(write()))?;
    // The runtime's own thread only waits, so a stalled disk does not keep the runtime from ending.
    let outcome = tokio::task::spawn_blocking(move || outcome.recv_timeout(patience)).await?;
    outcome.map_err(|_| io::Error::other("its disk does not answer"))?
}

/// Puts every note of `network` out of use.
pub(crate) fn void(folder: &Path, network: NetworkId) -> io::Result<()> {
    paths(folder, network, HEADS).for_each(|path| _ = fs::remove_file(path));
    paths(folder, network, IN_USE)
        .try_for_each(|path| fs::rename(&path, path.with_extension(VOIDED)))
}

/// A change to the notes in a `folder`.
pub(crate) struct Advance {
    pub(crate) folder: PathBuf,
    pub(crate) latest: Heads,
    pub(crate) covered: Vec<Heads>,
    pub(crate) permit: OwnedSemaphorePermit,
}

#[cfg(test)]
mod tests {
    use coppice_protocol::{Key, Member};

    use super::*;

    /// A write to a pipe waits for its other end, as one to a stalled disk does.
    #[tokio::test]
    async fn a_note_on_a_stalled_disk_holds_up_no_other_task() {
        let (rpc_url, peer) = ("http://node:1".into(), "node:2".into());
        let member = Member { address: Key::from_seed(b"node").address(), rpc_url, peer };
        let genesis = GenesisFile::new("test", vec![member]);
        let chain = Anchor::of_founders(&genesis).membership();
        let folder = std::env::temp_dir().join(format!("coppice-notes-{}", rand::random::<u64>()));
        let pipe = folder.join(genesis.id().to_string()).join(name_of(&chain));
        fs::create_dir_all(pipe.parent().unwrap()).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());

        let is_waiting = futures::poll!(Box::pin(write(&folder, &genesis, &chain))).is_pending();
        assert!(is_waiting && !fs::read(pipe).unwrap().is_empty());
        fs::remove_dir_all(&folder).unwrap();
    }
}
