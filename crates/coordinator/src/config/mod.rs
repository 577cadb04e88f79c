//! One coordinator's settings. What all coordinators must share is in the genesis file instead.

mod history_store;
mod s3_folder;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use coppice_backend::Programs;
use coppice_ethereum::NodeUrl;
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use coppice_admission::Limits;

pub use self::history_store::HistoryStoreConfig;

/// A coordinator's config file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where the log, snapshots, blobs and history are kept.
    pub data_dir: PathBuf,
    /// The keystore of this coordinator's key.
    pub key: PathBuf,
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// The file of the trust anchor, which must be outside `data_dir`. By default it is beside
    /// that, with `.anchor.toml` added to its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor: Option<PathBuf>,
    /// Where clients connect.
    pub listen: SocketAddr,
    /// Where the other coordinators connect.
    pub peer_listen: SocketAddr,
    /// How long after finality a batch's data and inner proofs are kept.
    #[serde(default = "default_retention", with = "humantime_serde")]
    pub retention: Duration,
    /// How much log calls for a snapshot before the usual ten seconds are up.
    #[serde(default = "default_snapshot_after_bytes")]
    pub snapshot_after_bytes: u64,
    /// Whether to allocate what the open batches have yet to store, so that no other program takes it.
    /// Turn it off for a trial network whose nodes share one disk, to save space.
    #[serde(default = "default_ballast")]
    pub ballast: bool,
    /// Starts on the word of a bare majority, for when a coordinator is gone for good and no leader
    /// is left. Acknowledged writes are lost if a disk in that majority is old. It is not in the
    /// file, where it would be forgotten.
    #[serde(skip)]
    pub trust_disk: bool,
    /// Runs the whole log under this release's rules, whichever release wrote the genesis file. It is
    /// how a test has a network of an earlier release without that release's program.
    #[serde(skip)]
    pub has_no_predecessor: bool,
    /// Whether to keep a watermark: the latest vote and log position, in the machine's memory. With
    /// it, a restarted process knows that its disk is current, and need not hear from every member.
    /// Turn it off if the machine may be restored from a snapshot that includes its memory.
    #[serde(default = "default_watermark")]
    pub watermark: bool,
    /// A directory on tmpfs for the watermark, which must outlast the process.
    #[serde(default = "default_watermark_dir")]
    pub watermark_dir: PathBuf,
    /// A file that holds a signed number of milliseconds to add to the wall clock. It is read
    /// every time, so a drill can step one node's clock without being root.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_offset_file: Option<PathBuf>,
    /// The URL of this coordinator's own Ethereum node, which a network with a bridge requires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ethereum: Option<NodeUrl>,
    /// The `host:port` at which to dial a peer, where that is not what the membership says.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<Address, String>,
    /// The program for each backend that the network has. Without one, this coordinator
    /// abstains on that system's batches and proofs.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub backends: Programs,
    /// An authority's certificate, for clients that know this coordinator by its host's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsFiles>,
    /// Where old history moves. Without it, the data directory holds all of history for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_store: Option<HistoryStoreConfig>,
    /// The bounds on the port for clients.
    #[serde(default)]
    pub limits: Limits,
}

/// Two PEM files, which are read when the node starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate, followed by any intermediates.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

fn default_retention() -> Duration {
    Duration::from_secs(30)
}

fn default_snapshot_after_bytes() -> u64 {
    32 << 20
}

fn default_ballast() -> bool {
    true
}

fn default_watermark() -> bool {
    true
}

fn default_watermark_dir() -> PathBuf {
    "/dev/shm".into()
}

/// Frees the memory of the watermarks, in the default directory, whose data has been deleted.
pub fn sweep_watermarks() {
    coppice_consensus::sweep_watermarks(&default_watermark_dir());
}

/// Why a config file is of no use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum ConfigError {
    #[error("cannot read the config file {}: {error}; check the path", path.display())]
    Unreadable { path: PathBuf, error: io::Error },
    #[error("the config file {} is wrong; correct it and start again\n{error}", path.display())]
    Invalid { path: PathBuf, error: Box<toml::de::Error> },
}

impl Config {
    /// A config with every optional setting at its default.
    pub fn new(
        data_dir: PathBuf,
        key: PathBuf,
        genesis: PathBuf,
        listen: SocketAddr,
        peer_listen: SocketAddr,
    ) -> Config {
        Config {
            data_dir,
            key,
            genesis,
            anchor: None,
            listen,
            peer_listen,
            retention: default_retention(),
            snapshot_after_bytes: default_snapshot_after_bytes(),
            ballast: default_ballast(),
            trust_disk: false,
            has_no_predecessor: false,
            watermark: default_watermark(),
            watermark_dir: default_watermark_dir(),
            clock_offset_file: None,
            ethereum: None,
            peers: BTreeMap::new(),
            backends: Programs::new(),
            tls: None,
            history_store: None,
            limits: Limits::default(),
        }
    }

    /// Reads a config file. Relative paths in it are relative to the file.
    pub fn load(path: &Path) -> Result<Config, ConfigError> {
        let text = fs::read_to_string(path)
            .map_err(|error| ConfigError::Unreadable { path: path.into(), error })?;
        let config: Config = toml::from_str(&text)
            .map_err(|error| ConfigError::Invalid { path: path.into(), error: error.into() })?;
        Ok(config.relative_to(path.parent().unwrap_or(Path::new(""))))
    }

    /// The same, with each relative path starting at `folder`.
    pub(crate) fn relative_to(mut self, folder: &Path) -> Config {
        let required = [&mut self.data_dir, &mut self.key, &mut self.genesis];
        let tls = self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        let optional = [&mut self.anchor, &mut self.clock_offset_file].into_iter().flatten();
        let credentials = self.history_store.iter_mut().flat_map(|it| &mut it.credentials);
        for path in required.into_iter().chain(optional).chain(tls).chain(credentials) {
            *path = folder.join(&path);
        }
        self.watermark_dir = folder.join(&self.watermark_dir);
        self.backends.values_mut().for_each(|program| program.anchor(folder));
        self
    }

    /// The text of a new coordinator's file, in which every setting is explained. It expects the
    /// keystore at `key.json` and the genesis file at `genesis.toml`, beside it.
    pub fn template(listen: SocketAddr, peer_listen: SocketAddr) -> String {
        include_str!("node.toml")
            .replace("{listen}", &listen.to_string())
            .replace("{peer_listen}", &peer_listen.to_string())
    }

    /// The text of the config file. Panics if a path is not UTF-8.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a config's paths are UTF-8")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> (PathBuf, Result<Config, ConfigError>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        fs::write(&path, text).unwrap();
        (folder.path().into(), Config::load(&path))
    }

    fn example() -> Config {
        let address = "127.0.0.1:7400".parse().unwrap();
        let mut config =
            Config::new("data".into(), "/key".into(), "genesis".into(), address, address);
        config.peers.insert(Address::from([7; 20]), "proxy:1".into());
        config
    }

    #[test]
    fn relative_paths_start_at_the_file() {
        let (folder, loaded) = load(&example().to_toml());
        let (data_dir, genesis) = (folder.join("data"), folder.join("genesis"));
        assert_eq!(loaded.unwrap(), Config { data_dir, genesis, ..example() });
    }

    fn template() -> String {
        Config::template(example().listen, example().peer_listen)
    }

    #[test]
    fn the_template_shows_the_true_defaults() {
        let uncommented =
            template().replace("\n# ", "\n## ").replace("\n#\n", "\n").replace("\n#", "\n");
        let [given, spelt_out] =
            [template(), uncommented].map(|it| toml::from_str::<Config>(&it).unwrap());
        assert_eq!(
            Config {
                clock_offset_file: None,
                ethereum: None,
                tls: None,
                history_store: None,
                backends: Programs::new(),
                ..spelt_out
            },
            given
        );
    }

    #[test]
    fn the_template_explains_every_setting() {
        let complaint = toml::from_str::<Config>("unknown = 1").unwrap_err();
        for setting in complaint.message().split('`').skip(3).step_by(2) {
            let forms = [format!("{setting} = "), format!("[{setting}]")];
            assert!(
                forms.iter().any(|form| template().contains(form)),
                "node.toml lacks {setting}"
            );
        }
    }

    #[test]
    fn an_unknown_key_is_named() {
        let (_, loaded) = load(&format!("retension = \"1m\"\n{}", example().to_toml()));
        assert!(loaded.unwrap_err().to_string().contains("retension"));
    }

    #[test]
    fn a_config_of_the_first_release_is_read_with_every_setting() {
        assert_eq!(
            Config::load(&coppice_golden::path("node.toml")).unwrap().key,
            coppice_golden::path("key.json")
        );
        Config::load(&coppice_golden::path("node-in-full.toml")).unwrap();
    }
}
