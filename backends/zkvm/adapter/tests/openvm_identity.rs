//! The OpenVM backend has the identity that networks of 0.3.0 have pinned. This needs no build of OpenVM.

#![cfg(test)]

#[path = "../../../openvm/src/costs.rs"]
mod costs;

use coppice_proof::Digest;

const IDENTITY: &str = "0xf645b1c4772bdf9bc61f4fe23e542335f4925b57876bb9997015e9308c26c049";
// These two are in `keys.bin`, which only OpenVM can decode. The backend's own test does that.
const VM_KEY: &str = "0x6f63a80b6dbe37109f953c1b322431362c05ef6bf567380d52f0c12e131dc267";
const MERGE_KEY: &str = "0xc6d66544cd12d555942cfb0330a50859c9a63b22f7e5f4054d8a31010dd14625";

#[test]
fn the_keys_and_costs_are_those_of_0_3_0() {
    let [vm, merge] = [VM_KEY, MERGE_KEY].map(|key| key.parse::<Digest>().unwrap().0);
    let file = Digest::of(include_bytes!("../../../openvm/keys.bin"));
    assert_eq!(coppice_zkvm::identity((file, vm, merge), &costs::COSTS).to_string(), IDENTITY);
}
