//! Random contracts that call each other and run out of gas anywhere. anvil has another version of
//! revm, and its root depends on all that its EVM reads, so this compares the two versions' reads.

use alloy_primitives::{Address, Bytes, U256, keccak256};
use coppice_evm_batcher::{Traffic, Wallet};
use revm::bytecode::opcode::*;
use serde_json::json;

use crate::anvil::Anvil;

const CONTRACTS: u64 = 12;

struct Random(u64);

impl Random {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 += 1;
        (U256::from_be_bytes(keccak256(self.0.to_be_bytes()).0) % U256::from(limit)).to()
    }

    fn push(&mut self, limit: u64) -> [u8; 3] {
        let [high, low] = (self.below(limit) as u16).to_be_bytes();
        [PUSH2, high, low]
    }

    /// Pushes one of the contracts, or an address that depends on the call's input.
    fn address(&mut self) -> Vec<u8> {
        match self.below(2) {
            0 => [&[PUSH20], &contract(self.below(CONTRACTS))[..]].concat(),
            _ => self.key(),
        }
    }

    fn key(&mut self) -> Vec<u8> {
        [&self.push(4)[..], &[PUSH0, CALLDATALOAD, ADD]].concat()
    }

    fn statement(&mut self) -> Vec<u8> {
        let no_data = [PUSH0; 4].to_vec();
        let call = |it: &mut Self, opcode| {
            [it.address(), it.push(60_000).into(), vec![opcode, POP]].concat()
        };
        let parts = match self.below(12) {
            0 | 1 => [self.push(2).into(), self.key(), vec![SSTORE]],
            2 => [self.key(), vec![SLOAD], vec![POP]],
            3 => [self.address(), vec![BALANCE], vec![POP]],
            4 => [self.address(), vec![EXTCODEHASH], vec![POP]],
            5 => [vec![PUSH0; 3], self.address(), vec![EXTCODECOPY]],
            6 => [no_data, self.push(2).into(), call(self, CALL)],
            7 => [no_data, self.push(2).into(), call(self, CALLCODE)],
            8 => [no_data, vec![], call(self, DELEGATECALL)],
            9 => [no_data, vec![], call(self, STATICCALL)],
            10 => [vec![PUSH0; 2], self.push(2).into(), vec![CREATE, POP]],
            _ => [self.key(), vec![PUSH0; 3], vec![CREATE2, POP]],
        };
        parts.concat()
    }

    /// Code that deploys a contract.
    fn deployment(&mut self) -> Bytes {
        let mut code = Vec::from_iter((0..5).flat_map(|_| self.statement()));
        match self.below(5) {
            0 => code.extend([PUSH0, PUSH0, REVERT]),
            1 => code.extend([self.address(), vec![SELFDESTRUCT]].concat()),
            _ => code.push(STOP),
        }
        let size = u8::try_from(code.len()).unwrap();
        [&[PUSH1, size, DUP1, PUSH1, 9, PUSH0, CODECOPY, PUSH0, RETURN], &code[..]].concat().into()
    }
}

fn contract(index: u64) -> Address {
    Wallet::of_anvil().address.create(index)
}

#[test]
fn random_contracts_give_anvils_roots() {
    for seed in 0..3 {
        let (anvil, mut wallet, mut random) =
            (Anvil::start(), Wallet::of_anvil(), Random(seed << 32));
        let deployments = (0..CONTRACTS).map(|index| {
            let create = alloy_primitives::TxKind::Create;
            let transaction =
                wallet.next(create, U256::from(index % 3), random.deployment(), 300_000);
            wallet.sign(transaction)
        });
        Traffic::mine(&anvil, &Vec::from_iter(deployments)).unwrap();
        for block in 0..8 {
            if block == 4 {
                anvil.tell("evm_mine", json!([]));
                anvil.tell("anvil_reorg", json!([1, []]));
            }
            let calls = (0..25).map(|_| {
                let (to, wei) = (contract(random.below(CONTRACTS)), U256::from(random.below(2)));
                let input = U256::from(random.below(200)).to_be_bytes::<32>();
                let most_gas = [3_000, 30_000, 300_000][random.below(3) as usize];
                let transaction =
                    wallet.next(to.into(), wei, input.into(), 21_400 + random.below(most_gas));
                wallet.sign(transaction)
            });
            Traffic::mine(&anvil, &Vec::from_iter(calls)).unwrap();
        }
        anvil.leaf(2..=anvil.height().unwrap());
    }
}
