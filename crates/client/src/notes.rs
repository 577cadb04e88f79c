//! The chains of eras that earlier processes have confirmed: a folder for each network, and in it an
//! anchor's file for each chain. Every release reads and writes the same format.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use coppice_market::Membership;
use coppice_proof::Digest;
use coppice_protocol::{Anchor, GenesisFile, NetworkId, RpcUrl, durable};

use crate::electorate::proposals;
use crate::transport::urls_of;

const IN_USE: &str = "toml";
/// A note that an accepted rollback has voided keeps its contents, under this extension.
const VOIDED: &str = "rolled-back";
/// How long a client stands still for a note. A daemon's leases must outlast a disk that has stalled.
const PATIENCE: Duration = Duration::from_secs(5);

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

/// The members in the latest note of `network`.
pub(crate) fn members(folder: &Path, network: NetworkId) -> Option<Vec<RpcUrl>> {
    let chain = read_by_name(folder, network).into_iter().max_by_key(|it| it.present().serial)?;
    Some(urls_of(chain.present()))
}

pub(crate) fn write(folder: &Path, genesis: &GenesisFile, chain: &Membership) -> io::Result<()> {
    let anchor = Anchor::of_founders(genesis).advanced_to(chain).expect("it has been checked");
    let folder = folder.join(genesis.id().to_string());
    let (path, (sender, outcome)) = (folder.join(name_of(chain)), mpsc::channel());
    thread::Builder::new().spawn(move || {
        let write = |()| durable::replace(&path, anchor.to_toml().as_bytes());
        _ = sender.send(durable::create_folder(&folder).and_then(write));
    })?;
    outcome.recv_timeout(PATIENCE).map_err(|_| io::Error::other("its disk does not answer"))?
}

/// Puts every note of `network` out of use.
pub(crate) fn void(folder: &Path, network: NetworkId) -> io::Result<()> {
    paths(folder, network, IN_USE)
        .try_for_each(|path| fs::rename(&path, path.with_extension(VOIDED)))
}
