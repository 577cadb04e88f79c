//! Which network to talk to.

use std::env;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Once;
use std::time::{Duration, Instant};

use coppice_client::{Builder, Client, Roots};
use coppice_protocol::{NetworkId, RpcUrl};
use futures::FutureExt;
use tokio::time::sleep;

use super::keystore::usual_home;
use crate::failure::{Exit, Failure, Outcome};

/// A command that ends sooner asks for no members. No change that brings in new ones is so quick.
const BRIEF_COMMAND: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct NetworkOptions {
    /// The coordinators, each as https://ADDRESS@host:port, with commas between. Give all: no network
    /// is believed in which half of these addresses were never members. Leave the addresses out
    /// only behind proxies that end TLS
    /// [default: those of `coppice dev`]
    #[arg(long, env = "COPPICE_RPC_URL", value_name = "URLS", help_heading = "Network")]
    #[arg(value_delimiter = ',')]
    rpc_url: Vec<String>,
    /// Believe the certificate authorities in this PEM file, instead of the system's
    #[arg(long, env = "COPPICE_TLS_ROOTS", value_name = "FILE", help_heading = "Network")]
    #[arg(value_parser = read_roots)]
    tls_roots: Option<Roots>,
    /// Deal only with the network that has this id
    #[arg(long, env = "COPPICE_NETWORK", value_name = "ID", help_heading = "Network")]
    network: Option<NetworkId>,
    /// How long to keep trying when no coordinator answers
    #[arg(long, env = "COPPICE_TIMEOUT", value_name = "TIME", help_heading = "Network")]
    #[arg(default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Show amounts on one coordinator's word, and not a majority's. No other then has to be in reach,
    /// and that one can falsify them
    #[arg(long, help_heading = "Network")]
    trust_one: bool,
}

impl NetworkOptions {
    /// A client that goes on to other coordinators as the members change, if its command lasts.
    pub(crate) fn client(&self) -> Outcome<Client> {
        self.following_after(BRIEF_COMMAND)
    }

    /// The same for a command that is sure to last, which looks for the other members at once.
    pub(crate) fn lasting_client(&self) -> Outcome<Client> {
        self.following_after(Duration::ZERO)
    }

    fn following_after(&self, delay: Duration) -> Outcome<Client> {
        let client = self.client_that_stays()?;
        let following = client.clone().follow_membership();
        tokio::spawn(sleep(delay).then(|()| following));
        Ok(client)
    }

    /// Holds later clients to the network that most of the URLs name, unless the user has given its id. A
    /// client takes the word of two, who could make up a network whose bridge is their own.
    pub(crate) async fn agree_on_the_network(&mut self) -> Outcome {
        if self.network.is_some() {
            return Ok(());
        }
        let (client, started) = (self.client_that_stays()?, Instant::now());
        while started.elapsed() <= self.timeout {
            let statuses = client.node_statuses().await;
            let named = statuses.iter().filter_map(|(_, it)| Some(it.as_ref().ok()?.network));
            let votes = |id| named.clone().filter(|&it| it == id).count();
            self.network = named.clone().find(|&id| votes(id) > statuses.len() / 2);
            if self.network.is_some() {
                return Ok(());
            }
            sleep(POLL).await;
        }
        let advice = "no majority of the coordinators' URLs names one network; check them, or give \
                      the network's id with --network";
        Err(Failure::new(Exit::Unreachable, "unreachable", advice))
    }

    /// Takes from a config file what no flag or variable gave.
    pub(crate) fn fall_back_on(&mut self, urls: &[String], network: Option<NetworkId>) {
        if self.rpc_url.is_empty() {
            self.rpc_url = urls.to_vec();
        }
        self.network = self.network.or(network);
    }

    /// For a daemon, which keeps to one connection, and asks a majority before it acts on an answer.
    pub(crate) fn trust_one(&mut self) {
        self.trust_one = true;
    }

    pub(crate) fn urls(&self) -> Vec<String> {
        match self.rpc_url.as_slice() {
            [] => coppice_lab::dev::default_urls(),
            given => given.to_vec(),
        }
    }

    pub(crate) fn patience(&self) -> Duration {
        self.timeout
    }

    /// Where a process leaves what it wants the next one to know.
    pub(crate) fn notes_home(&self) -> PathBuf {
        env::var_os("COPPICE_HOME").map_or_else(usual_home, PathBuf::from)
    }

    /// Only for one question, or for a command that sees to changes of members by itself.
    pub(crate) fn client_that_stays(&self) -> Outcome<Client> {
        static CHECK: Once = Once::new();
        CHECK.call_once(|| self.warn_if_dev_is_absent());
        Ok(self.builder().build()?)
    }

    pub(crate) fn builder(&self) -> Builder {
        let mut builder = Client::builder(self.urls()).patience(self.timeout);
        builder = builder.anchors(self.notes_home().join("anchors"));
        if let Some(network) = self.network {
            builder = builder.network(network);
        }
        if self.trust_one {
            builder = builder.trusting_one();
        }
        if let Some(roots) = &self.tls_roots {
            builder = builder.roots(roots.clone());
        }
        builder
    }

    /// The command still waits, since `coppice dev` may be starting, but not in silence.
    fn warn_if_dev_is_absent(&self) {
        let urls = self.urls();
        let listens = |url: RpcUrl| TcpStream::connect(url.place).is_ok();
        if urls == coppice_lab::dev::default_urls()
            && !urls.iter().flat_map(|url| url.parse()).any(listens)
        {
            tracing::warn!(
                "no network is running here: start `coppice dev` in another terminal, or set \
                 COPPICE_RPC_URL. Waiting up to {}",
                humantime::format_duration(self.timeout)
            );
        }
    }
}

fn read_roots(path: &str) -> Result<Roots, String> {
    let pem = std::fs::read(path).map_err(|error| error.to_string())?;
    Roots::from_pem(&pem).ok_or_else(|| "it holds no certificate in PEM".into())
}
