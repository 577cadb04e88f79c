//! A coordinator's settings: flags over variables over the config file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use coppice_coordinator::{Config, TlsFiles, own_config_file};
use coppice_proof::Address;
use coppice_protocol::tcp::bind_address;
use coppice_protocol::{GenesisFile, Key, RpcUrl};

use super::{BackendOptions, KeystoreOptions};
use crate::failure::{Failure, Outcome};
use crate::files;

#[derive(clap::Args)]
pub(crate) struct NodeOptions {
    /// The config file, or its folder, from `coppice coordinator init`. Flags and variables
    /// override it
    #[arg(long, env = "COPPICE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The network's genesis file
    #[arg(long, env = "COPPICE_GENESIS", value_name = "FILE")]
    #[arg(required_unless_present = "config")]
    genesis: Option<PathBuf>,
    /// Where the log, blobs and history are kept
    #[arg(long, env = "COPPICE_DATA_DIR", value_name = "DIR")]
    #[arg(required_unless_present = "config")]
    data_dir: Option<PathBuf>,
    /// The trust anchor's file, outside the data directory [default: DIR.anchor.toml]
    #[arg(long, env = "COPPICE_ANCHOR", value_name = "FILE")]
    anchor: Option<PathBuf>,
    /// Where clients connect [default: as the genesis file says]
    #[arg(long, env = "COPPICE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where the other coordinators connect [default: as the genesis file says]
    #[arg(long, env = "COPPICE_PEER_LISTEN", value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// How long a final batch's data and inner proofs are kept [default: 30s]
    #[arg(long, env = "COPPICE_RETENTION", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// Whether to keep the latest vote and log position in memory, so that a restart needs only a
    /// majority. If it is off, every start counts as a reboot [default: true]
    #[arg(long, env = "COPPICE_WATERMARK", value_name = "BOOL")]
    watermark: Option<bool>,
    /// A directory on tmpfs for the watermark, which outlasts the process [default: /dev/shm]
    #[arg(long, env = "COPPICE_WATERMARK_DIR", value_name = "DIR")]
    watermark_dir: Option<PathBuf>,
    /// A coordinator to dial at this place, and not where the membership says; may be repeated
    #[arg(long, value_name = "ADDRESS,HOST:PORT", value_parser = parse_peer)]
    peer: Vec<(Address, String)>,
    /// An authority's certificate chain, in PEM, to serve besides the coordinator's own
    #[arg(long, env = "COPPICE_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, env = "COPPICE_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    backends: BackendOptions,
}

impl NodeOptions {
    pub(crate) fn load(self) -> Outcome<(Config, Key)> {
        self.load_with(None)
    }

    /// The config file or its folder, as the operator has named it.
    pub(crate) fn file(&self) -> Option<PathBuf> {
        own_config_file(self.config.clone())
    }

    /// The text of the config file, if there is one.
    pub(crate) fn text(&self) -> Outcome<Option<String>> {
        self.file().map(|path| files::read_text(&config_file(&path))).transpose()
    }

    /// Asks for no password if the `key` is known.
    pub(crate) fn load_with(self, key: Option<Key>) -> Outcome<(Config, Key)> {
        let file = self.file().map(|path| Config::load(&config_file(&path))).transpose()?;
        let keystore = self.keystore.path_or(file.as_ref().map(|file| file.key.as_path()))?;
        let key = key.map_or_else(|| self.keystore.unlock_at(&keystore), Ok)?;
        let base = match file {
            Some(file) => file,
            None => self.config_from_genesis(&key)?,
        };
        let tls = self.tls_certificate.zip(self.tls_key);
        let config = Config {
            tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }).or(base.tls),
            key: keystore,
            genesis: self.genesis.unwrap_or(base.genesis),
            data_dir: self.data_dir.unwrap_or(base.data_dir),
            anchor: self.anchor.or(base.anchor),
            listen: self.listen.unwrap_or(base.listen),
            peer_listen: self.peer_listen.unwrap_or(base.peer_listen),
            retention: self.retention.unwrap_or(base.retention),
            watermark: self.watermark.unwrap_or(base.watermark),
            watermark_dir: self.watermark_dir.unwrap_or(base.watermark_dir),
            peers: base.peers.into_iter().chain(self.peer).collect(),
            backends: base.backends.into_iter().chain(self.backends.programs()).collect(),
            ..base
        };
        Ok((config, key))
    }

    /// Listens where the genesis file tells others to find the owner of `key`.
    fn config_from_genesis(&self, key: &Key) -> Outcome<Config> {
        let path = self.genesis.clone().expect("clap asks for a genesis file or a config file");
        let (genesis, address) = (GenesisFile::load(&path)?, key.address());
        let member = genesis.coordinators.iter().find(|member| member.address == address);
        let listed = member.map(|it| (bind_address(&RpcUrl::of(it).place), bind_address(&it.peer)));
        let (listen, peer_listen) =
            listed.or(self.listen.zip(self.peer_listen)).ok_or_else(|| {
                let advice =
                    "check the key and that file, or give a newcomer --listen and --peer-listen";
                Failure::bad_input(
                    "not_coordinator",
                    format!("{address} is not a founder in {}; {advice}", path.display()),
                )
            })?;
        Ok(Config::new(PathBuf::new(), PathBuf::new(), path, listen, peer_listen))
    }
}

fn config_file(path: &Path) -> PathBuf {
    if path.is_dir() { path.join("node.toml") } else { path.into() }
}

fn parse_peer(text: &str) -> Result<(Address, String), String> {
    let (address, place) = text.split_once(',').ok_or("give two parts, with a comma between")?;
    Ok((address.parse().map_err(|error| format!("{error}"))?, place.into()))
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command};

    use super::*;

    /// The previous release is passed these flags, and exits at one that it does not know.
    #[test]
    fn a_later_setting_is_a_key_of_the_config_file_and_no_flag() {
        let known = "config genesis data-dir anchor listen peer-listen retention watermark \
            watermark-dir peer tls-certificate tls-key account keystore password-file home backend";
        let command = NodeOptions::augment_args(Command::new("node"));
        let flags = Vec::from_iter(command.get_arguments().filter_map(|it| it.get_long()));
        assert_eq!(flags.join(" "), known);
    }
}
