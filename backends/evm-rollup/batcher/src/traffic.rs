//! Fills anvil's blocks with signed transactions: ether, an ERC-20, reverts and cleared storage.

use alloy_primitives::{Address, B256, Bytes, TxKind, U64, U256, hex, keccak256};
use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{Node, Wallet};

const TOKEN: &str = include_str!("../../contracts/Token.hex");
const SENDERS: u64 = 16;
/// In wei: 10 ether, which pays for 200,000 transactions at anvil's first base fee.
const ALLOWANCE: u128 = 10_000_000_000_000_000_000;
const DEPLOY_GAS: u64 = 1_000_000;
const CALL_GAS: u64 = 100_000;
/// One sender takes this many [steps](Traffic::step) in a row, so its nonces keep them in order.
const STEPS: u64 = 8;

/// A source of transactions for one anvil, whose blocks it mines. The first deploys the token.
#[derive(Debug)]
pub struct Traffic {
    node: Node,
    senders: Vec<Wallet>,
    token: Option<Address>,
    steps_taken: u64,
}

/// What one block held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mined {
    /// The block.
    pub number: u64,
    /// How many of its transactions reverted.
    pub reverted: usize,
}

#[derive(Deserialize)]
struct Receipt {
    status: U64,
}

impl Traffic {
    /// Mines one block, which funds new senders from anvil's first account.
    pub fn start(node: Node) -> Result<Self> {
        let mut funder = Wallet::of_anvil();
        funder.nonce =
            node.number("eth_getTransactionCount", json!([funder.address, "pending"]))?;
        let secrets = (funder.nonce..funder.nonce + SENDERS).map(|it| keccak256(it.to_be_bytes()));
        let senders = Vec::from_iter(secrets.map(Wallet::new));
        let funding = senders.iter().map(|sender| {
            let payment =
                funder.next(sender.address.into(), U256::from(ALLOWANCE), Bytes::new(), CALL_GAS);
            funder.sign(payment)
        });
        Self::mine(&node, &Vec::from_iter(funding))?;
        Ok(Self { node, senders, token: None, steps_taken: 0 })
    }

    /// Mines a block of `count` transactions. About 600 fit anvil's default gas limit.
    pub fn block(&mut self, count: usize) -> Result<Mined> {
        let transactions = Vec::from_iter((0..count).map(|_| self.transaction()));
        Self::mine(&self.node, &transactions)
    }

    /// Has anvil mine one block with these signed transactions.
    pub fn mine(node: &Node, transactions: &[Bytes]) -> Result<Mined> {
        let was_automining: bool = node.call("anvil_getAutomine", json!([]))?;
        node.call::<Value>("evm_setAutomine", json!([false]))?;
        for transaction in transactions {
            node.call::<B256>("eth_sendRawTransaction", json!([transaction]))?;
        }
        node.call::<Value>("evm_mine", json!([]))?;
        let number = node.height()?;
        let receipts: Vec<Receipt> =
            node.call("eth_getBlockReceipts", json!([U64::from(number)]))?;
        if was_automining {
            node.call::<Value>("evm_setAutomine", json!([true]))?;
        }
        let (sent, held) = (transactions.len(), receipts.len());
        ensure!(held >= sent, "block {number} took only {held} of {sent} transactions");
        Ok(Mined { number, reverted: receipts.iter().filter(|it| it.status.is_zero()).count() })
    }

    fn transaction(&mut self) -> Bytes {
        let sender = (self.steps_taken / STEPS % SENDERS) as usize;
        let (to, wei, input, gas) = match self.token {
            Some(token) => {
                let (to, wei, input) = self.step(token);
                self.steps_taken += 1;
                (TxKind::Call(to), wei, input, CALL_GAS)
            }
            None => {
                self.token = Some(self.senders[sender].address.create(self.senders[sender].nonce));
                let code = hex::decode(TOKEN.trim()).expect("the compiler wrote hex");
                (TxKind::Create, 0, code.into(), DEPLOY_GAS)
            }
        };
        let transaction = self.senders[sender].next(to, U256::from(wei), input, gas);
        self.senders[sender].sign(transaction)
    }

    /// The next call's target, wei and input.
    fn step(&self, token: Address) -> (Address, u64, Bytes) {
        let round = self.steps_taken / STEPS;
        let peer = self.senders[((round + 1) % SENDERS) as usize].address;
        let stranger = token.create(round);
        let (peer_word, stranger_word) = (peer.into_word(), stranger.into_word());
        let amount = |amount: u64| B256::from(U256::from(amount));
        let call = |function: &str, arguments: &[B256]| {
            let arguments = arguments.iter().flat_map(|word| word.0);
            (token, 0, keccak256(function)[..4].iter().copied().chain(arguments).collect())
        };
        match self.steps_taken % STEPS {
            0 => (stranger, 1 + round, Bytes::new()),
            1 => call("mint(uint256)", &[amount(100)]),
            2 => call("transfer(address,uint256)", &[stranger_word, amount(60)]),
            // Reverts: only 40 are left.
            3 => call("transfer(address,uint256)", &[stranger_word, amount(60)]),
            // Clears the sender's balance.
            4 => call("transfer(address,uint256)", &[token.into_word(), amount(40)]),
            5 => call("approve(address,uint256)", &[peer_word, amount(5)]),
            // Clears the allowance.
            6 => call("approve(address,uint256)", &[peer_word, amount(0)]),
            _ => (peer, 1_000, Bytes::new()),
        }
    }
}
