//! `bridge` in `contracts/vectors.json` is what a market makes of one short life. The contracts' tests
//! take the same file through the real contract.
//!
//! Deployed contracts fix these bytes for good. To add to them, run this with `COPPICE_WRITE_VECTORS=1`.

use coppice_market::*;
use coppice_proof::Address;
use serde_json::{Value, json};

use super::{Bridged, CONTRACT, NETWORK, bridged_genesis};
use crate::world::*;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../contracts/vectors.json");
/// Those of the secret keys 1 to 4, with which the contracts' tests sign.
const MEMBERS: [&str; 4] = [
    "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf",
    "0x2B5AD5c4795c026514f8317c7a215E218DcCD6cF",
    "0x6813Eb9362372EEF6200f3b1dbC3f819671cBA69",
    "0x1efF47bc3a10a45D4B230B5d10E37751FE6AA718",
];
/// The first contract of anvil's first account.
const ADDRESS: &str = "0x5FbDB2315678afecb367f032d93F642f64180aa3";

/// Posts the pending sheet, and gives all that this and its payments take.
fn settle(scene: &mut Bridged) -> Value {
    let PendingSheet { sheet, committee, .. } = scene.bridge().pending_sheet().unwrap();
    let members = committee.clone();
    scene.settle();
    let contract = scene.chain.head();
    let holdings = &contract.sheets[sheet.number as usize].0;
    let account = |Holding { owner, cashed_out, held }| {
        let proof = holdings.proof(owner).unwrap().1;
        json!({ "owner": owner, "withdrawn": cashed_out, "held": held, "proof": proof })
    };
    let hex = |it: SheetPart| {
        it.packed.iter().fold("0x".to_owned(), |text, byte| text + &format!("{byte:02x}"))
    };
    json!({
        "number": sheet.number,
        "previous": sheet.previous,
        "time": sheet.time,
        "inboxCount": sheet.inflow_count,
        "inboxHash": sheet.inflow_hash,
        "entryCount": sheet.entry_count,
        "accountsRoot": sheet.holdings_root,
        "changes": sheet.changes,
        "nextCommittee": sheet.next_committee,
        "hash": sheet.hash(),
        "digest": scene.bridge().contract().digest_to_sign(&sheet),
        "members": members,
        "parts": Vec::from_iter(contract.parts_of(sheet).into_iter().map(hex)),
        "accounts": Vec::from_iter(holdings.iter().map(account)),
    })
}

fn vectors() -> Value {
    let members = MEMBERS.map(|it| it.parse::<Address>().unwrap());
    let contract = BridgeContract { address: ADDRESS.parse().unwrap(), ..CONTRACT };
    let mut genesis = Genesis {
        coordinators: members[..3].iter().copied().map(member).collect(),
        bridge: Some(BridgeFounding { network: NETWORK, contract }),
        ..bridged_genesis()
    };
    genesis.rules.order_fee = Amount(1_000);
    let mut scene = Bridged::starting_from(&genesis);
    let mut sheets = Vec::new();

    scene.chain.mine(12).deposit(BEN, Amount(0x0001_0203_0405_0607)).unwrap();
    scene.cut();
    sheets.push(settle(&mut scene));

    scene.chain.mine(12).deposit(ADA, FUNDS).unwrap();
    scene.catch_up();
    scene.cash_out(ADA, STRANGER, STAKE).unwrap();
    scene.world.order(BEN, Instruction::Transfer { to: OPERATOR, amount: STAKE }).unwrap();
    scene.agree_on(&members[1..]);
    scene.catch_up();
    scene.end_stage().unwrap();
    scene.wait(1);
    sheets.push(settle(&mut scene));
    scene.end_stage().unwrap();

    scene.cash_out(OPERATOR, OPERATOR, STAKE).unwrap();
    scene.cut();
    sheets.push(settle(&mut scene));
    scene.chain.mine(12).deposit(OPERATOR, Amount(5)).unwrap();

    let message = |it: &Inflow| json!({ "account": it.account, "amount": it.amount, "time": it.time, "hash": it.hash() });
    json!({
        "network": NETWORK,
        "chainId": contract.chain_id,
        "address": contract.address,
        "deployedAt": scene.chain.blocks[0].now,
        "messages": Vec::from_iter(scene.chain.head().inbox.iter().map(message)),
        "checkpoints": sheets,
    })
}

#[test]
fn the_contracts_vectors_are_what_a_market_makes() {
    let mut file: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    if std::env::var_os("COPPICE_WRITE_VECTORS").is_some() {
        file["bridge"] = vectors();
        std::fs::write(PATH, format!("{file:#}\n")).unwrap();
    }
    assert_eq!(file["bridge"], vectors());
}
