//! A chain of one test's own.

use std::io::{BufRead, BufReader};
use std::ops::{Deref, RangeInclusive};
use std::process::{Child, Command, Stdio};
use std::thread;

use alloy_primitives::B256;
use coppice_evm_batcher::{Leaf, Node, gather};
use serde_json::Value;

use crate::zkvm;

pub(crate) struct Anvil {
    process: Child,
    pub(crate) url: String,
    pub(crate) node: Node,
}

impl Anvil {
    pub(crate) fn start() -> Self {
        Self::with(&[])
    }

    pub(crate) fn with(arguments: &[&str]) -> Self {
        let mut process =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../contracts/tools/anvil"))
                .args(["--port", "0", "--threads", "2"])
                .args(arguments)
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
        let mut lines =
            BufReader::new(process.stdout.take().unwrap()).lines().map_while(Result::ok);
        let url =
            lines.find_map(|line| Some(format!("http://{}", line.strip_prefix("Listening on ")?)));
        thread::spawn(move || lines.count());
        let url = url.expect("anvil has not started");
        Self { process, node: Node::new(&url), url }
    }

    pub(crate) fn tell(&self, method: &str, params: Value) -> Value {
        self.call(method, params).unwrap()
    }

    pub(crate) fn hash(&self, number: u64) -> B256 {
        self.header(number).unwrap().unwrap().hash()
    }

    /// The leaf of these blocks, which has led to anvil's own header when run as a guest runs it.
    pub(crate) fn leaf(&self, numbers: RangeInclusive<u64>) -> Leaf {
        let blocks = Vec::from_iter(numbers.clone().map(|number| self.block(number).unwrap()));
        let leaf = gather(&self.node, &blocks).unwrap();
        let header = self.header(*numbers.end()).unwrap().unwrap();
        assert_eq!(leaf.before, self.hash(numbers.start() - 1));
        assert_eq!(leaf.header.state_root, header.state_root);
        assert_eq!(zkvm::run(leaf.before, &leaf.blocks, &leaf.witness), Ok(header.hash()));
        leaf
    }
}

impl Deref for Anvil {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl Drop for Anvil {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
