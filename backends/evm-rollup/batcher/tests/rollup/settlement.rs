//! The contract and its commands, on anvil. `recorded/` has real wrapped proofs of two batches, with three
//! leaves and with one, and their verifier: `COPPICE_ZKVM_RECORD=FOLDER demo 3 4 4` makes them.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, slice};

use alloy_primitives::{Address, B256, Bytes, U64, U256, hex, uint};
use alloy_sol_types::{SolCall, SolEvent};
use coppice_evm_batcher::Settlement::{self, settleCall};
use coppice_evm_batcher::{ProvedBatch, Wallet, WrappedProof};
use coppice_protocol::{Key, keystore};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::anvil::Anvil;

const RECORDED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recorded");
const ORDER: U256 = uint!(0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001_U256);
const INVALID: &str = "the proof is not of this batch";
const MALFORMED: &str = "the proof is malformed";

/// An anvil, and a folder with the sequencer's wallet and the recorded files.
struct Ethereum {
    anvil: Anvil,
    folder: TempDir,
    sequencer: Address,
}

impl Ethereum {
    fn start(chain_id: &str) -> Self {
        let anvil = Anvil::with(&["--slots-in-an-epoch", "0", "--chain-id", chain_id]);
        let (folder, key) = (tempfile::tempdir().unwrap(), Key::from_seed(b"sequencer"));
        for file in fs::read_dir(RECORDED).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        keystore::save(&folder.path().join("keystore"), &key, "play-money").unwrap();
        let sequencer = Address::from(key.address().0);
        anvil.tell("anvil_setBalance", json!([sequencer, U256::from(10_u128.pow(20))]));
        anvil.tell("anvil_impersonateAccount", json!([sequencer]));
        anvil.tell("anvil_mine", json!([1]));
        Self { anvil, folder, sequencer }
    }

    /// The output of `coppice-evm`, or its complaint.
    fn run(&self, arguments: &str) -> Result<String, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_coppice-evm"));
        command.args(arguments.split(' ')).current_dir(&self.folder);
        command.env("COPPICE_KEYSTORE", "keystore").env("COPPICE_PASSWORD", "play-money");
        let output = command.env("COPPICE_ETHEREUM_URL", &self.anvil.url).output().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn deploy(&self, first: &ProvedBatch) -> Address {
        fs::write(self.path("first.batch"), serde_json::to_vec(first).unwrap()).unwrap();
        self.run("deploy --verifier Verifier.hex first.batch").unwrap().parse().unwrap()
    }

    fn call(&self, from: Address, to: Address, call: &impl SolCall) -> Result<Bytes, String> {
        let call = json!({ "from": from, "to": to, "input": Bytes::from(call.abi_encode()) });
        self.anvil.call("eth_call", json!([call, "latest"])).map_err(|it| format!("{it:#}"))
    }

    /// Returns the receipt.
    fn send(&self, to: Address, call: &impl SolCall) -> Value {
        let input = Bytes::from(call.abi_encode());
        let call = json!({ "from": self.sequencer, "to": to, "input": input });
        let receipt = self.anvil.tell("eth_sendTransactionSync", json!([call]));
        assert_eq!(receipt["status"], "0x1");
        receipt
    }

    fn publish(&self, contract: Address, leaves: &[Bytes]) {
        for data in leaves.iter().cloned() {
            self.send(contract, &Settlement::publishCall { data });
        }
    }

    fn nonce(&self) -> u64 {
        self.anvil.number("eth_getTransactionCount", json!([self.sequencer, "latest"])).unwrap()
    }

    #[track_caller]
    fn assert_refuses(&self, contract: Address, call: &settleCall, reason: &str) {
        assert_fails(self.call(self.sequencer, contract, call), reason);
    }
}

#[track_caller]
fn assert_fails(result: Result<impl std::fmt::Debug, String>, reason: &str) {
    let complaint = result.unwrap_err();
    assert!(complaint.contains(reason), "{complaint}");
}

fn recorded(sequence: u64) -> (ProvedBatch, settleCall) {
    let file = |ending| Path::new(RECORDED).join(format!("evm-{sequence}.{ending}"));
    let batch = ProvedBatch::read(&file("batch")).unwrap();
    let proof = WrappedProof::read(&file("wrapped")).unwrap().proof;
    let call = settleCall { batch: batch.for_contract().unwrap(), proof };
    (batch, call)
}

fn flipped(bytes: &[u8], place: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[place] ^= 1;
    bytes.into()
}

/// The contract must compute the id of the claim in each of these files, whose proofs may be a stand-in's.
pub(crate) fn assert_claim_ids_agree(files: [PathBuf; 3]) {
    let ethereum = Ethereum::start("31337");
    // It deploys the code STOP, which accepts every call.
    fs::write(ethereum.path("Verifier.hex"), "60016000f3").unwrap();
    for batch in files.map(|file| ProvedBatch::read(&file).unwrap()) {
        let (contract, claim) = (ethereum.deploy(&batch), batch.claim().unwrap());
        ethereum.publish(contract, &batch.leaves);
        let call = settleCall { batch: batch.for_contract().unwrap(), ..recorded(0).1 };
        let log = &ethereum.send(contract, &call)["logs"][0];
        let data = hex::decode(log["data"].as_str().unwrap()).unwrap();
        assert_eq!(Settlement::Settled::abi_decode_data(&data).unwrap().0, claim.id(), "{batch}");
    }
}

#[test]
fn the_commands_settle_batches_once_and_in_order() {
    let (ethereum, [(first, _), (second, _)]) = (Ethereum::start("31337"), [0, 1].map(recorded));
    let contract = ethereum.deploy(&first);
    let settle = |files: &str| ethereum.run(&format!("settle --contract {contract} {files}"));
    let end = |batch: &ProvedBatch| Ok(B256::from(batch.claim().unwrap().after).to_string());

    assert_fails(settle("evm-1.batch"), "evm/1 does not start at the settled state");
    assert_fails(settle("evm-0.batch evm-0.batch"), "does not start where evm/0 ends");
    assert_fails(settle("evm-2.batch"), "cannot read evm-2.batch");
    assert_eq!(ethereum.nonce(), 2);

    // An earlier run was stopped after one leaf.
    ethereum.publish(contract, &first.leaves[..1]);
    assert_eq!(settle("evm-0.batch"), end(&first));
    assert_eq!(settle("evm-1.batch evm-0.wrapped"), end(&second));
    assert_eq!(settle("evm-0.batch evm-1.batch"), end(&second));
    assert_eq!(ethereum.nonce(), 2 + (3 + 1) + (1 + 1));
}

#[test]
fn settle_fails_for_a_batch_that_the_contract_has_passed_over() {
    let (ethereum, [(first, _), (second, call)]) = (Ethereum::start("31337"), [0, 1].map(recorded));
    // It deploys the code STOP, which accepts every call.
    fs::write(ethereum.path("Verifier.hex"), "60016000f3").unwrap();
    // Another batch takes the place of evm/1, under its number or a later one, and more follow.
    for numbers in [[1, 2], [2, 3]] {
        let contract = ethereum.deploy(&first);
        let settle = |files: &str| ethereum.run(&format!("settle --contract {contract} {files}"));
        settle("evm-0.batch").unwrap();
        ethereum.publish(contract, &second.leaves);
        for sequence in numbers {
            let mut other = call.clone();
            (other.batch.sequence, other.batch.stateAfter) = (sequence, B256::repeat_byte(7));
            ethereum.send(contract, &other);
        }
        assert_eq!(settle("evm-0.batch"), Ok(B256::repeat_byte(7).to_string()));
        assert_fails(settle("evm-1.batch"), "has not settled evm/1");
        assert_fails(settle("evm-0.batch evm-1.batch"), "has not settled evm/1");
    }
    let later = ethereum.deploy(&second);
    let settle = ethereum.run(&format!("settle --contract {later} evm-0.batch evm-1.batch"));
    assert_fails(settle, "has not settled evm/0");
}

#[test]
fn the_contract_takes_published_batches_from_its_sequencer_once_and_in_order() {
    let ethereum = Ethereum::start("31337");
    let [(first, settle_first), (second, settle_second)] = [0, 1].map(recorded);
    let contract = ethereum.deploy(&first);
    ethereum.publish(contract, &[&first.leaves[..2], &second.leaves].concat());
    ethereum.assert_refuses(contract, &settle_first, "a leaf's data is not published");
    ethereum.publish(contract, &first.leaves[2..]);
    ethereum.assert_refuses(contract, &settle_second, INVALID);
    let stranger = Wallet::of_anvil().address;
    assert_fails(ethereum.call(stranger, contract, &settle_first), "only the sequencer settles");
    let publish = Settlement::publishCall { data: Bytes::new() };
    assert_fails(ethereum.call(contract, contract, &publish), "a contract cannot publish");

    for call in [&settle_first, &settle_second] {
        let receipt = ethereum.send(contract, call);
        let gas: u64 = serde_json::from_value::<U64>(receipt["gasUsed"].clone()).unwrap().to();
        println!("{gas} gas");
        assert!(gas < 500_000);
        let state = ethereum.call(stranger, contract, &Settlement::stateCall {}).unwrap();
        assert_eq!(state[..], call.batch.stateAfter);
        ethereum.assert_refuses(contract, call, "this or a later batch is settled");
        ethereum.assert_refuses(contract, &settle_first, "this or a later batch is settled");
    }
}

#[test]
fn no_altered_argument_is_settled() {
    let ethereum = Ethereum::start("31337");
    for (batch, honest) in [0, 1].map(recorded) {
        let contract = ethereum.deploy(&batch);
        ethereum.publish(contract, &batch.leaves);
        ethereum.call(ethereum.sequencer, contract, &honest).unwrap();
        let refuse = |reason, alter: &dyn Fn(&mut settleCall)| {
            let mut call = honest.clone();
            alter(&mut call);
            ethereum.assert_refuses(contract, &call, reason);
        };
        refuse(INVALID, &|it| it.batch.sequence += 1);
        refuse(INVALID, &|it| it.batch.epoch += 1);
        refuse(INVALID, &|it| it.batch.stateAfter[31] ^= 1);
        refuse(INVALID, &|it| it.batch.children[0][0] ^= 1);
        refuse(INVALID, &|it| it.batch.children[1][0] ^= 1);
        refuse(INVALID, &|it| it.batch.prover[0] ^= 1);
        refuse(INVALID, &|it| it.batch.leaves.push(it.batch.leaves[0]));
        refuse("a batch has leaves", &|it| it.batch.leaves.clear());
        if batch.leaves.len() > 1 {
            refuse(INVALID, &|it| it.batch.leaves.swap(0, 1));
            refuse(INVALID, &|it| _ = it.batch.leaves.pop());
        }
        for (index, data) in batch.leaves.iter().enumerate() {
            let mut other = batch.clone();
            other.leaves[index] = flipped(data, data.len() / 2);
            ethereum.publish(contract, slice::from_ref(&other.leaves[index]));
            refuse(INVALID, &|it| it.batch = other.for_contract().unwrap());
        }

        refuse(INVALID, &|it| it.proof = recorded(1 - batch.sequence).1.proof);
        refuse(MALFORMED, &|it| it.proof = it.proof.slice(32..));
        refuse(MALFORMED, &|it| it.proof = [&it.proof[..], &[0]].concat().into());
        for end in (32..=honest.proof.len()).step_by(32) {
            refuse(INVALID, &|it| it.proof = flipped(&it.proof, end - 1));
            let mut same_scalar = honest.proof.to_vec();
            let word = &mut same_scalar[end - 32..end];
            word.copy_from_slice(&(U256::from_be_slice(word) + ORDER).to_be_bytes::<32>());
            refuse(MALFORMED, &|it| it.proof = same_scalar.clone().into());
        }
    }
}

#[test]
fn a_contract_of_another_program_rollup_or_state_refuses_the_proof() {
    // Where a claim has the VM's key, the leaf's, the merge's and the state before.
    let places = [0, 32, 64, 163];
    let ethereum = Ethereum::start("31337");
    for (batch, honest) in [0, 1].map(recorded) {
        let claims = places
            .map(|place| ProvedBatch { claim: flipped(&batch.claim, place), ..batch.clone() });
        let terms = [
            ProvedBatch { rollup: "heron".into(), ..batch.clone() },
            ProvedBatch { system: "other".into(), ..batch.clone() },
            ProvedBatch { settings: flipped(&batch.settings, 20), ..batch.clone() },
        ];
        for other in claims.iter().chain(&terms) {
            let contract = ethereum.deploy(other);
            ethereum.publish(contract, &batch.leaves);
            ethereum.assert_refuses(contract, &honest, INVALID);
        }
    }
}

#[test]
fn test_parameters_are_refused_on_any_other_chain() {
    let ethereum = Ethereum::start("11155111");
    let deploy = ethereum.run("deploy --verifier Verifier.hex evm-0.batch");
    assert_fails(deploy, "test parameters are only for a local chain");
    let settle = ethereum.run(&format!("settle --contract {} evm-0.batch", Address::ZERO));
    assert_fails(settle, "wrapped with test parameters, which are only for a local chain");
    assert_eq!(ethereum.nonce(), 0);
}
