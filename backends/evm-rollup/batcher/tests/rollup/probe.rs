//! `contracts/Probe.sol`, and a wallet that calls it.

use alloy_primitives::{Address, B256, Bytes, TxKind, U256, hex, keccak256, uint};
use alloy_sol_types::{SolCall, sol};
use coppice_evm_batcher::Wallet;

pub(crate) const ORDER: U256 =
    uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);
const GENERATOR_X: U256 =
    uint!(0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798_U256);
pub(crate) const GAS: u64 = 3_000_000;

sol! {
    function context(uint256 blocksBack);
    function fill(uint256 first, uint256 count, uint256 value);
    function readAndRevert(uint256 slot, address account);
    function inspect(address account);
    function relay(address target, bytes input);
    function createAndDestroy(address heir);
}

pub(crate) struct Probe {
    pub(crate) wallet: Wallet,
    pub(crate) address: Address,
}

impl Probe {
    /// With the transaction that deploys it, which must be the first of anvil's first account.
    pub(crate) fn new() -> (Self, Bytes) {
        let wallet = Wallet::of_anvil();
        let mut probe = Self { address: wallet.address.create(0), wallet };
        let code = hex::decode(include_str!("../../../contracts/Probe.hex").trim()).unwrap();
        let deployment = probe.send(TxKind::Create, 0, code);
        (probe, deployment)
    }

    pub(crate) fn send(
        &mut self,
        to: impl Into<TxKind>,
        wei: u64,
        input: impl Into<Bytes>,
    ) -> Bytes {
        let transaction = self.wallet.next(to.into(), U256::from(wei), input.into(), GAS);
        self.wallet.sign(transaction)
    }

    pub(crate) fn call(&mut self, call: impl SolCall) -> Bytes {
        self.send(self.address, 0, call.abi_encode())
    }

    pub(crate) fn fill(&mut self, first: u64, count: u64, value: u64) -> Bytes {
        self.call(fillCall::new([first, count, value].map(U256::from).into()))
    }

    pub(crate) fn relay(&mut self, precompile: u16, input: impl Into<Bytes>) -> Bytes {
        let target = Address::left_padding_from(&precompile.to_be_bytes());
        self.call(relayCall { target, input: input.into() })
    }

    /// Calls of `ECRECOVER` with good signatures, and with each kind of bad one.
    pub(crate) fn recoveries(&mut self) -> Vec<Bytes> {
        let hash = keccak256("signed");
        let good = self.wallet.sign_hash(hash);
        let [zero, one, two] = [0, 1, 2].map(U256::from);
        let (hash, r, s, v) =
            (U256::from_be_bytes(hash.0), good.r(), good.s(), 27 + u8::from(good.v()));
        let mut cases = vec![
            (hash, v, r, s),
            // The same signature with a high `s`, which the precompile accepts.
            (hash, 55 - v, r, ORDER - s),
            (hash, 55 - v, r, s),
            (hash, 29, r, s),
            (hash, v, zero, s),
            (hash, v, r, zero),
            (hash, v, ORDER, s),
            (hash, v, r, ORDER),
            (hash, v, U256::MAX, s),
            (zero, v, r, s),
            (ORDER, v, r, s),
            (U256::MAX, v, r, s),
            // The key is (s R - hash G) / r. With R = G or -G it is infinity, or adds equal points.
            (one, 27, GENERATOR_X, one),
            (one, 28, GENERATOR_X, one),
            (ORDER - one, 27, GENERATOR_X, one),
            (ORDER - one, 28, GENERATOR_X, one),
            (two, 27, GENERATOR_X, one),
            (hash, 27, GENERATOR_X, hash),
            (hash, 28, GENERATOR_X, hash),
        ];
        // About half of all numbers are the `x` of no point, as 5 is.
        cases.extend((1..=8).map(|r| (hash, 27 + r % 2, U256::from(r), s)));
        cases.push((hash, v, ORDER - one, ORDER - one));
        let inputs =
            cases.into_iter().map(|(hash, v, r, s)| [hash, U256::from(v), r, s].map(B256::from));
        inputs.map(|words| self.relay(1, words.concat())).collect()
    }
}
