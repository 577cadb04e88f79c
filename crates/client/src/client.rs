//! The client, and how one is set up.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use coppice_market::LeaseTime;
use coppice_protocol::{ApiError, GenesisFile, NetworkId, NodeStatus, RpcUrl};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::{sync::OnceCell, time::Instant};

use crate::upload_line::UploadLine;
use crate::{
    Dial, Error, Roots, notes,
    transport::{Connector, Stub, Transport, decode, insist, no_answer, parse_url},
};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(60);

/// A handle on one network. Clones share their connections, which are made when first needed.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    known: Arc<Known>,
    /// See [`Client::trusting_one`].
    pub(crate) trusts_one: bool,
    /// The last lease time on which a majority agreed, and when that was.
    pub(crate) lease_clock: Arc<Mutex<Option<(LeaseTime, Instant)>>>,
    /// The same for the time by which deadlines are judged.
    pub(crate) market_time: Arc<Mutex<Option<(coppice_market::Timestamp, Instant)>>>,
    pub(crate) upload_line: Arc<UploadLine>,
    pub(crate) order_ids: Arc<Mutex<SmallRng>>,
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
    ///
    /// Give every member's URL, with its address. The client believes no network in which half or more of
    /// those addresses were never members, such as one that was restored from before they joined.
    pub fn builder(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Builder {
        Builder {
            urls: urls.into_iter().map(|url| url.as_ref().into()).collect(),
            network: None,
            connector: Connector::default(),
            patience: DEFAULT_PATIENCE,
            anchors: None,
            trusts_one: false,
            seed: None,
            order_id_seed: None,
        }
    }

    /// A clone whose reads take one coordinator's word, but for those named `agreed_`. They then cost one
    /// call on one connection, and need no other member in reach. That coordinator can falsify them.
    pub fn trusting_one(&self) -> Self {
        Self { trusts_one: true, ..self.clone() }
    }

    /// A client with the same settings, which has heard of no change of members and keeps no notes.
    pub(crate) fn on_first_use(&self) -> Self {
        Self { transport: Arc::new(self.transport.anew()), ..self.clone() }
    }

    /// Dials every coordinator at once, and keeps those connections. Without it a client dials each
    /// when it is first needed, and keeps one. An [`crate::Operator`] keeps its own.
    pub fn connect_to_all(&self) {
        let transport = self.transport.clone();
        transport.keep_connections();
        tokio::spawn(async move { transport.statuses().await });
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

    /// Does as [`Client::move_on`], and does not come back by itself. Use it when the present
    /// coordinator may be lying in a way that takes long to notice.
    pub fn move_home(&self) {
        self.transport.move_home_from(self.transport.preferred());
    }

    /// The network that requests are signed for.
    pub async fn network(&self) -> Result<NetworkId, Error> {
        let tell = |mut stub: Stub| async move {
            let status = stub.get_node_status(()).await.map_err(no_answer)?;
            Ok(decode::<NodeStatus, _>(status.into_inner())?.network)
        };
        // A liar could make up a network in which it is the only member.
        let ask = || async {
            let started = Instant::now();
            let told = self.transport.hedge(0, |_, stub, _| tell(stub)).await?;
            let ids = self.transport.seconded(told, tell).await;
            self.transport.hang_up();
            match ids[..] {
                [id] => Ok(id),
                _ => Err(Error::Unreachable {
                    waited: started.elapsed(),
                    last_failure: "they name different networks, so give the network's id".into(),
                }),
            }
        };
        self.known.id.get_or_try_init(ask).await.copied()
    }

    /// The network's genesis file, checked against its id.
    pub async fn genesis(&self) -> Result<Arc<GenesisFile>, Error> {
        let fetch = || async {
            let meant = self.network().await?;
            let mut others = self.transport.candidates() - 1;
            loop {
                let genesis: GenesisFile = insist!(self, get_network, ()).await?;
                let actual = genesis.id();
                if actual == meant {
                    return Ok(Arc::new(genesis));
                }
                others = others.checked_sub(1).ok_or(ApiError::wrong_network(meant, actual))?;
                self.move_on();
            }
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
    anchors: Option<PathBuf>,
    trusts_one: bool,
    seed: Option<u64>,
    order_id_seed: Option<u64>,
}

impl Builder {
    /// Signs for this network alone, and takes no other's genesis file. Without it, the client
    /// believes the first two of its URLs that agree, or the only one that answers promptly.
    pub fn network(self, network: NetworkId) -> Self {
        Self { network: Some(network), ..self }
    }

    /// Notes each change of members and the head of history in `folder`, and heeds what earlier processes
    /// have noted there. Without it, a new process believes a network that was restored from backups.
    pub fn anchors(self, folder: PathBuf) -> Self {
        Self { anchors: Some(folder), ..self }
    }

    /// The networks that have had a member at one of the URLs, by the notes in [`Builder::anchors`].
    /// The URLs may serve another network by now, so these suit only work that was begun there.
    pub fn noted_networks(&self) -> Vec<NetworkId> {
        let urls = Vec::from_iter(self.urls.iter().flat_map(|url| parse_url(url)));
        self.anchors.as_ref().map(|folder| notes::networks_at(folder, &urls)).unwrap_or_default()
    }

    /// Builds a client that is [trusting one](Client::trusting_one).
    pub fn trusting_one(self) -> Self {
        Self { trusts_one: true, ..self }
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

    /// Fixes the client's choices of coordinator and of delay. Its home is the one at `seed` modulo
    /// their number, so consecutive seeds spread a fleet exactly evenly.
    pub fn seed(self, seed: u64) -> Self {
        Self { seed: Some(seed), ..self }
    }

    /// Fixes the ids of its orders too, so that a simulation can be replayed. Use it for nothing
    /// else: equal orders from two clients with one such seed would count as one.
    pub fn order_id_seed(self, seed: u64) -> Self {
        Self { order_id_seed: Some(seed), ..self }
    }

    /// Checks the URLs. It connects to nothing, and needs no runtime.
    pub fn build(self) -> Result<Client, Error> {
        let urls = self.urls.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(Error::BadUrl(String::new(), coppice_protocol::InvalidUrl::Form));
        }
        let seed = self.seed.unwrap_or_else(rand::random);
        let order_ids = SmallRng::seed_from_u64(self.order_id_seed.unwrap_or_else(rand::random));
        let transport = Arc::new(Transport::new(urls, self.connector, self.patience, seed));
        let mut chains = transport.chains.lock();
        chains.keep_in(self.anchors);
        if let Some(network) = self.network {
            chains.recall_once(network);
        }
        let noted = chains.noted_urls();
        drop(chains);
        transport.enlist(&noted);
        Ok(Client {
            lease_clock: Arc::default(),
            market_time: Arc::default(),
            upload_line: Arc::default(),
            order_ids: Arc::new(Mutex::new(order_ids)),
            transport,
            trusts_one: self.trusts_one,
            known: Arc::new(Known {
                id: OnceCell::new_with(self.network),
                genesis: OnceCell::new(),
            }),
        })
    }
}
