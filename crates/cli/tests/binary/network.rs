//! A network set up by hand, with the commands that `coppice genesis --help` gives.

use coppice_lab::live::cluster::PortBlock;

use crate::user::{Terminal, User};

pub(crate) struct Network {
    pub(crate) nodes: Vec<Terminal>,
    pub(crate) urls: Vec<String>,
    /// Holds every coordinator's key and data.
    pub(crate) founder: User,
    /// The flag that gives a node its backend, from the name of its flaw file.
    backend: fn(&str) -> String,
    _ports: PortBlock,
}

impl Network {
    /// A network with a faucet, in which stake unbonds in two seconds.
    pub(crate) fn start(size: u16) -> Self {
        Self::with_rules(size, &[("unbonding_delay", 2_000)])
    }

    pub(crate) fn with_rules(size: u16, rules: &[(&str, u64)]) -> Self {
        Self::found(size, rules, |_| String::new())
    }

    /// It lists the example backend. Node 2's has whatever flaw the founder writes to `flaw-2`.
    pub(crate) fn with_backend(size: u16, rules: &[(&str, u64)]) -> Self {
        Self::found(size, rules, backend_flag)
    }

    /// It lists the mock zkVM.
    pub(crate) fn with_vm(size: u16, rules: &[(&str, u64)]) -> Self {
        Self::found(size, rules, |_| VM_FLAG.into())
    }

    fn found(size: u16, rules: &[(&str, u64)], backend: fn(&str) -> String) -> Self {
        let (mut founder, ports) =
            (User::new(), PortBlock::reserve(2 * usize::from(size)).unwrap());
        let mut line = "coppice genesis new --name test --faucet 10000000".to_owned();
        let mut urls = Vec::new();
        for number in 0..size {
            founder.run(&format!("coppice wallet new node-{number}"));
            let address = founder.run(&format!("coppice wallet address node-{number}"));
            let (rpc, peer) = (ports.first() + number, ports.first() + size + number);
            line += &format!(" --coordinator {address},127.0.0.1:{rpc},127.0.0.1:{peer}");
            urls.push(format!("https://127.0.0.1:{rpc}"));
        }
        line += &backend("flaw");
        founder.run(&line);
        // No test in real time can wait minutes for a slash. A file has this key only if it is not the default.
        let genesis = founder.read("genesis.toml").replace("[rules]\n", "[rules]\nmake_good = 0\n");
        founder.write("genesis.toml", edit(&genesis, rules));
        founder.export("COPPICE_RPC_URL", &urls.join(","));

        let mut network = Self { nodes: Vec::new(), urls, founder, backend, _ports: ports };
        for number in 0..size.into() {
            network.founder.run(&format!("coppice genesis found {}", flags(number)));
            network.nodes.push(network.start_node(number));
        }
        network.founder.run("coppice status --wait");
        network
    }

    pub(crate) fn start_node(&self, number: usize) -> Terminal {
        let backend = (self.backend)(&format!("flaw-{number}"));
        self.founder.start(&format!("coppice node {}{}", flags(number), backend))
    }

    /// Someone who knows where the network is, and no more.
    pub(crate) fn stranger(&self) -> User {
        let mut user = User::new();
        user.export("COPPICE_RPC_URL", &self.urls.join(","));
        user
    }

    /// Someone with a wallet that the faucet has filled.
    pub(crate) fn newcomer(&self) -> User {
        let user = self.stranger();
        user.run("coppice wallet new && coppice wallet faucet");
        user
    }

    /// A stranger's prover, which works for as long as both are kept.
    pub(crate) fn prover(&self) -> (Terminal, User) {
        let owner = self.newcomer();
        (owner.start("coppice prover run --stake 5000000 --slots 4"), owner)
    }
}

pub(crate) fn flags(number: usize) -> String {
    format!("--genesis genesis.toml --data-dir data-{number} --account node-{number}")
}

pub(crate) const VM_FLAG: &str = " --backend 'example-vm=coppice backend example --vm'";

pub(crate) fn backend_flag(flaw_file: &str) -> String {
    format!(" --backend 'example=coppice backend example --flaw-file {flaw_file}'")
}

fn edit(genesis: &str, rules: &[(&str, u64)]) -> String {
    let edit_line = |line: &str| match rules.iter().find(|(rule, _)| line.starts_with(rule)) {
        Some((rule, value)) => format!("{rule} = {value}\n"),
        None => format!("{line}\n"),
    };
    genesis.lines().map(edit_line).collect()
}
