//! The client, and how one is set up.

use std::{fmt, sync::Arc, time::Duration};

use coppice_protocol::{ApiError, GenesisFile, NetworkId, NodeStatus, RpcUrl};
use tokio::sync::OnceCell;

use crate::timeouts::DEFAULT_CALL_TIMEOUT;
use crate::{
    Dial, Error, Roots,
    transport::{Connector, Transport, call, parse_url},
    workers::Workers,
};

/// A handle on one network. Clones share their connections, which are made when first needed.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    pub(crate) workers: Arc<Workers>,
    known: Arc<Known>,
}

/// What never changes about a network, and so is fetched at most once.
struct Known {
    id: OnceCell<NetworkId>,
    genesis: OnceCell<Arc<GenesisFile>>,
}

impl Client {
    /// A client of the coordinators at `urls`, with the defaults of [`Builder`].
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::builder(urls).build()
    }

    /// Starts to set up a client of the coordinators at `urls`, each a [`coppice_protocol::RpcUrl`].
    pub fn builder(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Builder {
        Builder {
            urls: urls.into_iter().map(|url| url.as_ref().into()).collect(),
            network: None,
            connector: Connector::default(),
            patience: DEFAULT_CALL_TIMEOUT,
            seed: None,
            sends_one_copy: false,
        }
    }

    /// The coordinator that this client is using at present, and whose explorer should answer.
    pub fn coordinator(&self) -> RpcUrl {
        self.transport.preferred_url()
    }

    /// Starts later calls at another coordinator, because the present one gave an answer that
    /// failed the caller's own check.
    pub fn move_on(&self) {
        self.transport.leave(self.transport.preferred());
    }

    /// The network that requests are signed for.
    pub async fn network(&self) -> Result<NetworkId, Error> {
        let ask = || async {
            let status: NodeStatus = call!(self, get_node_status, ()).await?;
            Ok(status.network)
        };
        self.known.id.get_or_try_init(ask).await.copied()
    }

    /// The network's genesis file, checked against its id.
    pub async fn genesis(&self) -> Result<Arc<GenesisFile>, Error> {
        let fetch = || async {
            let genesis: GenesisFile = call!(self, get_network, ()).await?;
            let actual = genesis.id();
            let meant = *self.known.id.get_or_init(|| async { actual }).await;
            if actual != meant {
                return Err(ApiError::wrong_network(meant, actual).into());
            }
            Ok(Arc::new(genesis))
        };
        self.known.genesis.get_or_try_init(fetch).await.cloned()
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("network", &self.known.id.get()).finish()
    }
}

/// The settings of a [`Client`].
#[must_use]
pub struct Builder {
    urls: Vec<String>,
    network: Option<NetworkId>,
    connector: Connector,
    patience: Duration,
    seed: Option<u64>,
    sends_one_copy: bool,
}

impl Builder {
    /// Signs for this network alone, and takes no other's genesis file. Without it, the client
    /// believes the first coordinator that it asks.
    pub fn network(self, network: NetworkId) -> Self {
        Self { network: Some(network), ..self }
    }

    /// Connects through `dialer` instead of plain TCP.
    pub fn dialer(self, dialer: Arc<dyn Dial>) -> Self {
        Self { connector: Connector { dialer, ..self.connector }, ..self }
    }

    /// Believes these authorities instead of the system's, about URLs that name no address.
    pub fn roots(self, roots: Roots) -> Self {
        Self { connector: Connector { roots: Some(roots), ..self.connector }, ..self }
    }

    /// How long a call keeps trying: a minute by default, and for ever with [`Duration::MAX`].
    pub fn patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Fixes the client's random choices. Its home is the coordinator at `seed` modulo their
    /// number, so consecutive seeds spread a fleet exactly evenly.
    pub fn seed(self, seed: u64) -> Self {
        Self { seed: Some(seed), ..self }
    }

    /// Moves all bytes through one coordinator, and uses no worker. Otherwise a long proof or a
    /// witness is sent to a majority, which takes three times the uplink in a network of five.
    pub fn one_copy(self, sends_one_copy: bool) -> Self {
        Self { sends_one_copy, ..self }
    }

    /// Checks the URLs. It connects to nothing, and needs no runtime.
    pub fn build(self) -> Result<Client, Error> {
        let urls = self.urls.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(Error::BadUrl(String::new(), coppice_protocol::InvalidUrl::Form));
        }
        let seed = self.seed.unwrap_or_else(rand::random);
        Ok(Client {
            transport: Arc::new(Transport::new(urls, self.connector, self.patience, seed)),
            workers: Arc::new(Workers::new(self.sends_one_copy)),
            known: Arc::new(Known {
                id: OnceCell::new_with(self.network),
                genesis: OnceCell::new(),
            }),
        })
    }
}
