//! A bridged network, founded with the commands of docs/guides/ethereum.md.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_client::{Client, Signer};
use coppice_ethereum::{BridgeReader, LocalChain, token_balance};
use coppice_lab::live::cluster::PortBlock;
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, Key, keystore};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::user::{Terminal, User};

const BLOCK_TIME: Duration = Duration::from_millis(200);
/// So an hour of the chain's takes four seconds.
const SECONDS_PER_BLOCK: u64 = 180;
/// Room for five founders, and five who replace them.
const MOST_NODES: u16 = 10;
/// No test in real time can wait days for its stake, and no prover on a starved machine may run out of time.
const BRISK_RULES: &str = "sed -i -E 's/^(unbonding_delay) = [0-9]+/\\1 = 1000/; \
    s/^(lease_allowance|offer_lifetime) = [0-9]+/\\1 = 600000/' genesis.toml";
pub(super) const ORDER_FEE: u64 = 50_000;

/// A chain with a token, and somebody who holds every coordinator's folder.
pub(super) struct Site {
    pub(super) founder: User,
    pub(super) chain: LocalChain,
    pub(super) token: Address,
    pub(super) runtime: Runtime,
    ports: PortBlock,
}

pub(super) struct Bridged {
    pub(super) nodes: BTreeMap<u16, Terminal>,
    pub(super) relay: Option<Terminal>,
    pub(super) bridge: BridgeReader,
    pub(super) genesis: GenesisFile,
    pub(super) site: Site,
}

pub(super) fn address(user: &User) -> Address {
    user.run("coppice wallet address").parse().unwrap()
}

pub(super) fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is no number"))
}

impl Site {
    /// Nothing on a machine without anvil.
    pub(super) fn new() -> Option<Self> {
        let (runtime, mut founder) = (Runtime::new().unwrap(), User::new());
        let chain = runtime.block_on(coppice_testbed::anvil_with(Some(BLOCK_TIME)))?;
        founder.export("COPPICE_ETHEREUM_URL", &chain.url().to_string());
        founder.run("coppice wallet new");
        let token = founder.json("coppice bridge test-token --new")["token"].take();
        let (token, ports) = (
            serde_json::from_value(token).unwrap(),
            PortBlock::reserve((2 * MOST_NODES).into()).unwrap(),
        );
        Some(Self { founder, chain, token, runtime, ports })
    }

    /// Makes a coordinator's folder and its card.
    pub(super) fn init(&self, node: u16, flags: &str) {
        let (port, peer_port) = (self.ports.first() + node, self.ports.first() + MOST_NODES + node);
        self.founder.run(&format!(
            "coppice coordinator init node-{node} --host 127.0.0.1 --port {port} --peer-port {peer_port} \
             --ethereum-url $COPPICE_ETHEREUM_URL {flags} > node-{node}.card
             sed -i 's/^#ballast = true/ballast = false/' node-{node}/node.toml"
        ));
    }

    /// The command that writes the genesis file of these `founders`.
    pub(super) fn genesis_new(&self, founders: u16) -> String {
        let cards = (0..founders).map(|node| format!(" --coordinator $(cat node-{node}.card)"));
        let (token, cards) = (self.token, cards.collect::<String>());
        format!(
            "coppice genesis new --name real --token {token} --deployer $(coppice wallet address){cards}"
        )
    }

    pub(super) fn deploy(&self, flags: &str) {
        self.founder.run(&format!(
            "coppice bridge deploy genesis.toml --guardian $(coppice wallet address) --cap 100000000000 \
             --dispute-period 1h {flags}"
        ));
    }

    pub(super) fn found(node: u16) -> String {
        format!("cp genesis.toml node-{node}/; coppice genesis found --config node-{node}")
    }

    /// One of this site's own ports, on which nothing listens unless it has ten nodes.
    pub(super) fn dead_url(&self) -> String {
        format!("http://127.0.0.1:{}", self.ports.first() + MOST_NODES - 1)
    }

    /// The public URLs of these nodes, as clients are given them.
    pub(super) fn urls(&self, nodes: impl Iterator<Item = u16>) -> String {
        let url = |node| {
            let card = self.founder.read(&format!("node-{node}.card"));
            let parts = Vec::from_iter(card.split(','));
            format!("https://{}@{}", parts[0], parts[1])
        };
        Vec::from_iter(nodes.map(url)).join(",")
    }
}

impl Bridged {
    /// With a relay, on a chain whose clock runs fast.
    pub(super) fn start(size: u16) -> Option<Self> {
        let mut network = Self::start_without_a_relay(size)?;
        network.start_relay();
        Some(network)
    }

    pub(super) fn start_without_a_relay(size: u16) -> Option<Self> {
        let mut site = Site::new()?;
        (0..size).for_each(|node| site.init(node, ""));
        site.founder.run(&format!("{} && {BRISK_RULES}", site.genesis_new(size)));
        site.deploy("");
        (0..size).for_each(|node| _ = site.founder.run(&Site::found(node)));
        let urls = site.urls(0..size);
        site.founder.export("COPPICE_RPC_URL", &urls);

        let genesis = GenesisFile::load(&site.founder.path("genesis.toml")).unwrap();
        let bridge = BridgeReader::new(site.chain.chain(), genesis.bridge.unwrap());
        let mut network = Self { nodes: BTreeMap::new(), relay: None, bridge, genesis, site };
        (0..size).for_each(|node| network.start_node(node, ""));
        network.site.founder.run("coppice status --wait");
        let pace = json!([SECONDS_PER_BLOCK]);
        network.wait(network.site.chain.request("anvil_setBlockTimestampInterval", pace)).unwrap();
        Some(network)
    }

    pub(super) fn start_node(&mut self, node: u16, flags: &str) {
        let line = format!("coppice node --config node-{node} {flags}");
        self.nodes.insert(node, self.site.founder.start(&line));
    }

    pub(super) fn start_relay(&mut self) {
        self.relay = Some(self.site.founder.start("coppice bridge relay"));
    }

    pub(super) fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        self.site.runtime.block_on(work)
    }

    pub(super) fn urls(&self) -> String {
        self.site.urls(self.nodes.keys().copied())
    }

    /// Somebody with a new wallet, ether and tokens, and no money in the network.
    pub(super) fn holder(&self) -> User {
        let mut user = User::new();
        user.export("COPPICE_ETHEREUM_URL", &self.site.chain.url().to_string());
        user.export("COPPICE_RPC_URL", &self.urls());
        user.run("coppice wallet new && coppice bridge test-token");
        user
    }

    /// The same, once a deposit of `amount` has been credited.
    pub(super) fn depositor(&self, amount: u64) -> User {
        let user = self.holder();
        assert_eq!(user.json(&format!("coppice wallet deposit {amount}"))["is_credited"], true);
        assert_eq!(user.json("coppice wallet balance")["balance"], amount);
        user
    }

    pub(super) fn client(&self) -> Client {
        let _inside = self.site.runtime.enter();
        Client::builder(self.urls().split(',')).patience(Duration::from_mins(3)).build().unwrap()
    }

    pub(super) fn key(user: &User) -> Key {
        keystore::load(&user.path(".coppice/keystores/default"), "sesame").unwrap()
    }

    pub(super) fn signer(&self, user: &User) -> Signer {
        Signer::new(self.client(), Self::key(user))
    }

    /// An owner's tokens, in the ledger's units.
    pub(super) fn tokens(&self, owner: Address) -> u64 {
        let (chain, unit) = (self.bridge.chain(), u128::from(self.bridge.contract().unit));
        let read =
            async { token_balance(chain, self.site.token, owner, chain.latest().await?).await };
        let smallest = self.wait(read).unwrap();
        assert_eq!(smallest % unit, 0);
        (smallest / unit).try_into().unwrap()
    }

    /// The tokens in the bridge.
    pub(super) fn reserve(&self) -> u64 {
        self.tokens(self.bridge.contract().address)
    }
}
