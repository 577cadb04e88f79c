//! Blocks that anvil has mined lead to anvil's own headers. `Anvil::leaf` asserts that.

use alloy_consensus::{TxEip2930, TxEip7702, TxLegacy};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use alloy_sol_types::SolCall;
use coppice_evm::{Block, CHAIN_ID};
use coppice_evm_batcher::{Traffic, Wallet, gather};
use serde_json::json;

use crate::anvil::Anvil;
use crate::probe::*;

/// A chain whose block 1 deploys the probe.
pub(crate) fn with_probe() -> (Anvil, Probe) {
    let (anvil, (probe, deployment)) = (Anvil::start(), Probe::new());
    Traffic::mine(&anvil, &[deployment]).unwrap();
    (anvil, probe)
}

#[test]
fn generated_traffic_in_leaves_of_any_length() {
    let anvil = Anvil::start();
    let mut traffic = Traffic::start(anvil.clone()).unwrap();
    let reverted = [17, 0, 5, 11, 32].map(|count| traffic.block(count).unwrap().reverted);
    assert_eq!(reverted.iter().sum::<usize>(), 64 / 8);

    let apart: usize = (2..=6).map(|number| anvil.leaf(number..=number).witness.len()).sum();
    let together = anvil.leaf(2..=6);
    assert!(together.witness.len() < apart);
    let last: Block = alloy_rlp::decode_exact(&together.blocks[4]).unwrap();
    assert!(!last.null_entries.is_empty(), "anvil now removes cleared slots: update the documents");
}

#[test]
fn contracts_see_the_block_and_its_ancestors() {
    let (anvil, mut probe) = with_probe();
    anvil.tell("anvil_mine", json!([260]));
    anvil.tell("anvil_setCoinbase", json!([Address::repeat_byte(7)]));
    anvil.tell("evm_increaseTime", json!([1000]));
    let mut calls = |back: &[u64]| {
        let calls = back.iter().map(|back| probe.call(contextCall::new((U256::from(*back),))));
        assert_eq!(Traffic::mine(&anvil, &Vec::from_iter(calls)).unwrap().reverted, 0);
    };
    calls(&[0, 1, 2, 257]);
    calls(&[1, 2, 3, 256]);
    anvil.leaf(262..=263);
    anvil.leaf(263..=263);
}

/// After `anvil_reorg` anvil keeps the slots that a reverted call has read, and before it does not.
#[test]
fn absent_accounts_and_slots_before_and_after_a_reorg() {
    let (anvil, mut probe) = with_probe();
    for round in 0..2 {
        let stranger = |number: u8| Address::repeat_byte(16 * (round + 1) + number);
        let transactions = [
            probe.fill(0, 6, 1),
            probe.fill(2, 10, 0),
            probe.call(readAndRevertCall { slot: U256::from(100 + round), account: stranger(0) }),
            probe.call(inspectCall { account: stranger(1) }),
            probe.call(inspectCall { account: probe.address }),
            probe.send(stranger(2), 0, []),
            probe.send(stranger(1), 5, []),
            probe.call(createAndDestroyCall { heir: stranger(3) }),
            probe.send(probe.address, 9, createAndDestroyCall { heir: stranger(4) }.abi_encode()),
            probe.send(alloy_primitives::TxKind::Create, 0, [0xfe]),
        ];
        let first = anvil.height().unwrap() + 1;
        let mined =
            transactions.chunks(4).map(|block| Traffic::mine(&anvil, block).unwrap().reverted);
        assert_eq!(mined.sum::<usize>(), 2);
        anvil.leaf(first..=first + 2);

        anvil.tell("evm_mine", json!([]));
        anvil.tell("anvil_reorg", json!([1, []]));
        anvil.leaf(first..=first + 3);
    }
}

#[test]
fn precompiles_with_good_and_bad_input() {
    let (anvil, mut probe) = with_probe();
    for recoveries in probe.recoveries().chunks(9) {
        assert_eq!(Traffic::mine(&anvil, recoveries).unwrap().reverted, 0);
    }
    let calls = Vec::from_iter((2..=0x11).chain([0x100]).map(|it| probe.relay(it, [0; 128])));
    let last = calls.chunks(9).map(|block| Traffic::mine(&anvil, block).unwrap().number).last();
    anvil.leaf(2..=last.unwrap());
}

#[test]
fn every_type_of_transaction_without_blobs() {
    let (anvil, mut probe) = with_probe();
    let (to, input) = (probe.address, Bytes::from(contextCall::new((U256::ONE,)).abi_encode()));
    let (gas_limit, gas_price) = (GAS, 5_000_000_000);
    let legacy = TxLegacy {
        gas_limit,
        gas_price,
        to: to.into(),
        input: input.clone(),
        ..Default::default()
    };
    let unused =
        AccessListItem { address: Address::repeat_byte(9), storage_keys: vec![B256::ZERO] };
    let listed = AccessListItem {
        address: to,
        storage_keys: vec![B256::with_last_byte(1), B256::repeat_byte(9)],
    };

    let authority = Wallet::new(keccak256("authority"));
    let authorization = Authorization { chain_id: U256::from(CHAIN_ID), address: to, nonce: 0 };
    let good = authority.sign_hash(authorization.signature_hash());
    let high = Signature::new(good.r(), ORDER - good.s(), !good.v());
    let no_point = Signature::new(U256::from(5), good.s(), false);

    let transactions = [
        probe.send(authority.address, 1, []),
        probe.wallet.sign(TxLegacy { nonce: 2, ..legacy.clone() }),
        probe.wallet.sign(TxLegacy { nonce: 3, chain_id: Some(CHAIN_ID), ..legacy }),
        probe.wallet.sign(TxEip2930 {
            chain_id: CHAIN_ID,
            nonce: 4,
            gas_limit,
            gas_price,
            to: to.into(),
            input: input.clone(),
            access_list: AccessList(vec![unused, listed]),
            ..Default::default()
        }),
        probe.wallet.sign(TxEip7702 {
            chain_id: CHAIN_ID,
            nonce: 5,
            gas_limit,
            max_fee_per_gas: gas_price,
            to: authority.address,
            input,
            authorization_list: [high, no_point, good]
                .map(|it| authorization.clone().into_signed(it))
                .into(),
            ..Default::default()
        }),
    ];
    assert_eq!(Traffic::mine(&anvil, &transactions).unwrap().reverted, 0);
    anvil.leaf(2..=2);

    probe.wallet.nonce = 6;
    Traffic::mine(&anvil, &[probe.call(inspectCall { account: authority.address })]).unwrap();
    anvil.leaf(3..=3);
}

#[test]
fn state_that_no_block_made_is_reported() {
    let (anvil, mut probe) = with_probe();
    anvil.tell("anvil_setBalance", json!([Address::repeat_byte(1), "0x1"]));
    Traffic::mine(&anvil, &[probe.fill(0, 1, 1)]).unwrap();
    let error =
        |number| format!("{:#}", gather(&anvil.node, &[anvil.block(number).unwrap()]).unwrap_err());
    assert!(error(1).contains("block 0"), "{}", error(1));
    assert!(error(2).contains("anvil_setBalance"), "{}", error(2));
}
