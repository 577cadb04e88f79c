//! Why a coordinator could not start, or had to stop.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use coppice_consensus::Fatal;
use coppice_market::VERSION;
use coppice_proof::Address;
use coppice_protocol::{Generation, GenesisFileError};
use tokio::sync::mpsc::Receiver;

use crate::chores::Divergence;
use crate::config::TlsFiles;
use crate::layout::LAYOUT;
use crate::machine::disk::DiskFailure;
use crate::storage::Stopped;
use crate::upgrade::PREVIOUS;

/// The end of a node. Each message says what to do.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum NodeError {
    #[error(transparent)]
    Genesis(#[from] GenesisFileError),
    #[error("{0} is not a founder of this network; check the key, or start it as a newcomer")]
    NotCoordinator(Address),
    #[error("{0} has been removed from the network; its data directory may be deleted")]
    Removed(Address),
    #[error("it has had no leader for an hour, so it goes through the boot gate again")]
    Expired,
    #[error("cannot dial {peer} at \"{place}\"; write its address as host:port")]
    BadPeerAddress { peer: Address, place: String },
    #[error("cannot use the history store: {0}; correct [history_store] in the config file")]
    HistoryStore(String),
    #[error(
        "this network has a bridge; set `ethereum` in the config file to your Ethereum node's URL"
    )]
    NoEthereum,
    #[error(transparent)]
    Ethereum(#[from] coppice_ethereum::Error),
    #[error("cannot listen on {address}: {cause}; free the port, or choose another")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot use the data directory: {0}; check its path, owner and free space")]
    DataDirectory(io::Error),
    #[error(
        "the data directory belongs to {owner}; give this coordinator a directory of its own. If it \
         has run on this one, the genesis file {} has changed; copy it from another coordinator",
        genesis.display()
    )]
    ForeignData { owner: String, genesis: PathBuf },
    #[error(
        "the data directory has {0}, and this program reads only layout {LAYOUT}; nothing was \
         changed. Run the version that wrote it, as the other coordinators do"
    )]
    ForeignLayout(String),
    #[error(
        "there is no trust anchor at {}. On a new machine, fetch one with `coppice coordinator \
         anchor`, or copy a present member's file. Only if the network has never run, use \
         `coppice genesis found`", .0.display()
    )]
    NoAnchor(PathBuf),
    #[error(
        "cannot use the trust anchor {}: {reason}. Set `anchor` to a writable place outside the \
         data directory; if the file is damaged, delete it and run `coppice coordinator anchor`",
        path.display()
    )]
    UnusableAnchor { path: PathBuf, reason: String },
    #[error(
        "the trust anchor {} has changes of members that the new one lacks, and was kept; ask a \
         present member, and never found a node twice", .0.display()
    )]
    AnchorConflict(PathBuf),
    #[error(
        "cannot use {}: {reason}. If the file is damaged, copy another member's. Or delete it, and \
         fetch the present trust anchor with `coppice coordinator anchor`", path.display()
    )]
    UnusableProof { path: PathBuf, reason: String },
    #[error("cannot use {}: {cause}; check the machine and its disk, and start again", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("cannot start threads: {0}; raise the limits on processes and files")]
    Threads(io::Error),
    #[error("cannot serve {certificate} with the key {key}: {1}; give two PEM files that match",
        certificate = .0.certificate.display(), key = .0.key.display())]
    Certificate(TlsFiles, String),
    #[error(
        "this coordinator's market differs from the majority's: {0}. Keep its data directory for \
         diagnosis, check its version and memory, and start it again on an empty one"
    )]
    Diverged(Divergence),
    #[error(
        "this coordinator's memory is damaged: {0}. Test the machine's memory, and start it again"
    )]
    Damaged(coppice_pages::Damage),
    #[error(
        "the coordinators have moved to version {} of the rules, and this program knows only \
         version {VERSION}; install the next release, and start the node with it", VERSION + 1
    )]
    Superseded,
    #[error("the members have rolled the network back; start the node again in their generation")]
    RolledBack(Box<Generation>),
    #[error("this node has entries to apply under the rules of release {}; run that first", PREVIOUS.name)]
    Premature,
    #[error(
        "this node needs {} until the network has been upgraded, and it is missing; nothing was \
         changed. Install all the programs with `cargo xtask install`", .0.display()
    )]
    NoPreviousRelease(PathBuf),
    #[error(
        "cannot migrate the state of release {}: {}. Nothing was changed; report this, and install a \
         mended release", PREVIOUS.name, .0
    )]
    Migration(String),
    #[error(transparent)]
    Consensus(#[from] Fatal),
    #[error(transparent)]
    Storage(#[from] DiskFailure),
}

impl NodeError {
    /// Why the log has stopped. It can notice that storage has, before that has said why.
    pub(crate) async fn behind(fatal: Fatal, storage: &mut Receiver<DiskFailure>) -> NodeError {
        match &fatal {
            Fatal::StateMachine(why) if *why == Stopped.to_string() => {
                storage.recv().await.map_or(fatal.into(), NodeError::from)
            }
            _ => fatal.into(),
        }
    }

    /// Whether the config, the key or the genesis file is at fault, rather than the machine.
    pub fn is_bad_input(&self) -> bool {
        if let NodeError::Storage(failure) = self {
            return failure.is_unknown_format();
        }
        matches!(
            self,
            NodeError::Genesis(_)
                | NodeError::NotCoordinator(_)
                | NodeError::BadPeerAddress { .. }
                | NodeError::NoEthereum
                | NodeError::Certificate(..)
                | NodeError::NoAnchor(_)
                | NodeError::UnusableAnchor { .. }
                | NodeError::AnchorConflict(_)
                | NodeError::UnusableProof { .. }
                | NodeError::ForeignData { .. }
                | NodeError::ForeignLayout(_)
                | NodeError::Consensus(Fatal::AlreadyFounded | Fatal::UnknownFormat(_))
                | NodeError::NoPreviousRelease(_)
        )
    }
}
