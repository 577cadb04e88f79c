// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase

import {Quorum} from "../src/Encoding.sol";
import {Rollup} from "../src/Rollup.sol";
import {vm} from "./support/Vm.sol";

/// The certificates in vectors.json, which the coordinators' code has signed, settle as they are.
contract VectorsTest {
    string private json;
    string private name;

    function test_every_vector_settles() public {
        json = vm.readFile("vectors.json");
        string[] memory names = vm.parseJsonKeys(json, "$");
        vm.assertLt(1, names.length);
        for (uint256 i = 0; i < names.length; ++i) {
            name = names[i];
            if (keccak256(bytes(name)) != keccak256("bridge")) settle();
        }
    }

    function settle() private {
        Quorum memory quorum = Quorum(
            vm.parseJsonAddressArray(json, key("members")),
            vm.parseJsonBytesArray(json, key("signatures"))
        );
        bytes memory arguments = abi.encode(word("network"), quorum.members, this, 1);
        arguments = abi.encode(
            vm.deployCode("Roster.sol:Roster", arguments),
            this,
            vm.parseJsonString(json, key("rollup")),
            vm.parseJsonString(json, key("system")),
            vm.parseJsonBytes(json, key("settings")),
            0,
            word("stateBefore")
        );
        Rollup rollup = Rollup(vm.deployCode("Rollup.sol:Rollup", arguments));

        uint64 sequence = uint64(vm.parseJsonUint(json, key("sequence")));
        Rollup.Batch[] memory batches = new Rollup.Batch[](1);
        batches[0] = Rollup.Batch(sequence, word("data"), word("stateAfter"), quorum);
        rollup.settle(batches);
        vm.assertEq(rollup.state(), word("stateAfter"));
        vm.assertEq(rollup.next(), sequence + 1);
    }

    function word(string memory field) private view returns (bytes32) {
        return vm.parseJsonBytes32(json, key(field));
    }

    function key(string memory field) private view returns (string memory) {
        return string.concat(".", name, ".", field);
    }
}
