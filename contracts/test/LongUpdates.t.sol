// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Checkpoint, Encoding, Head, Statement} from "../src/Encoding.sol";
import {ExampleRollup} from "../src/ExampleRollup.sol";
import {Fixture} from "./support/Fixture.sol";
import {ToyGroth16} from "./support/Verifiers.sol";
import {vm} from "./support/Vm.sol";

/// Updates that need more gas than one transaction may have.
contract LongUpdatesTest is Fixture {
    /// EIP-7825.
    uint256 private constant TRANSACTION_GAS = 1 << 24;
    bytes32 private constant ID = "kestrel";
    bytes32 private constant START = "start";

    ExampleRollup private rollup;
    ToyGroth16 private verifier;
    /// The market's side.
    Head private head = Head(ID, 0, ID);
    bytes32 private state = START;

    /// A batch every 30 s makes 120 between two checkpoints. Their proofs take 25M gas.
    function test_an_hour_of_batches_with_groth16_proofs_settles_by_checkpoint() public {
        verifier = ToyGroth16(vm.deployCode("Verifiers.sol:ToyGroth16", ""));
        deployRollup();
        send(abi.encodeCall(rollup.stage, (batches(60))));
        ExampleRollup.Update memory last = batches(60);
        Checkpoint memory checkpoint = next(0);
        checkpoint.rollupsRoot = Encoding.hash(head);
        post(checkpoint);
        skip(DISPUTE);
        send(abi.encodeCall(rollup.settleByCheckpoint, (last, checkpoint, new bytes32[](0))));
        vm.assertEq(rollup.count(), 120);
        vm.assertEq(rollup.state(), state);
    }

    /// In one transaction they take 22M gas.
    function test_a_rewind_over_four_thousand_batches_settles() public {
        deployRollup();
        for (uint256 part = 0; part < 4; ++part) {
            send(abi.encodeCall(rollup.stage, (superseded(1_000))));
        }
        state = START;
        ExampleRollup.Update memory last = batches(1);
        send(abi.encodeCall(rollup.settle, (last, majority(Encoding.hash(head)))));
        vm.assertEq(rollup.count(), 4_001);
        vm.assertEq(rollup.state(), state);
    }

    function deployRollup() private {
        bytes memory arguments = abi.encode(bridge, ID, START, address(this), verifier);
        rollup = ExampleRollup(vm.deployCode("ExampleRollup.sol:ExampleRollup", arguments));
    }

    function finalize() private returns (Statement memory statement) {
        bytes32 transactions = keccak256(abi.encode(head.count));
        statement = Statement(head.count++, transactions, state, ~transactions);
        head.chain = Encoding.extend(head.chain, statement);
        state = statement.stateAfter;
    }

    function batches(uint256 count) private returns (ExampleRollup.Update memory update) {
        update.batches = new ExampleRollup.Batch[](count);
        update.proofs = new bytes[](address(verifier) == address(0) ? 0 : count);
        for (uint256 i = 0; i < count; ++i) {
            Statement memory statement = finalize();
            update.batches[i] = ExampleRollup.Batch(statement.transactions, statement.stateAfter);
            if (update.proofs.length > 0) update.proofs[i] = verifier.prove(statement);
        }
    }

    function superseded(uint256 count) private returns (ExampleRollup.Update memory update) {
        update.superseded = new Statement[](count);
        for (uint256 i = 0; i < count; ++i) {
            update.superseded[i] = finalize();
        }
    }

    /// Requires that the call succeeds, and fits one transaction even if no byte of it is zero.
    /// The prices of a byte are those of EIP-7623.
    function send(bytes memory data) private {
        uint256 before = gasleft();
        (bool succeeded,) = address(rollup).call(data);
        uint256 gas = 21_000 + Math.max(before - gasleft() + 16 * data.length, 40 * data.length);
        require(succeeded && gas <= TRANSACTION_GAS);
    }
}
