// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase, avoid-low-level-calls

import {Bridge} from "../src/Bridge.sol";
import {Committee} from "../src/Committee.sol";
import {Checkpoint} from "../src/Encoding.sol";
import {Rollup} from "../src/Rollup.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";

contract RollupTest is Fixture {
    struct FinalBatch {
        string rollup;
        uint64 sequence;
        string system;
        bytes settings;
        bytes32 data;
        bytes32 stateBefore;
        bytes32 stateAfter;
    }

    uint256 private constant MOST_GAS = 75_000;

    Rollup private rollup;

    function setUp() public override {
        super.setUp();
        rollup = deployRollup("program", 0, "start");
    }

    function test_batches_settle_one_by_one_or_together_with_two_coordinators_down() public {
        settle(batch(0, "start", "a"));
        rollup.settle(pair(batch(1, "a", "b"), batch(2, "b", "c")));
        assertSettled(3, "c");
    }

    function test_a_minority_settles_nothing() public {
        Rollup.Batch[] memory batches = one(batch(0, "start", "a"));
        bytes[] memory three = batches[0].certificate.signatures;
        batches[0].certificate.signatures = new bytes[](2);
        batches[0].certificate.signatures[0] = three[0];
        batches[0].certificate.signatures[1] = three[1];
        refused(Committee.NoMajority.selector, batches);
    }

    function test_a_batch_is_neither_skipped_nor_repeated_nor_moved() public {
        (FinalBatch memory first, FinalBatch memory second) =
            (batch(0, "start", "a"), batch(1, "a", "b"));
        refused(Committee.WrongSigner.selector, one(second));
        refused(Committee.WrongSigner.selector, pair(second, first));
        refused(Rollup.AlreadySettled.selector, pair(first, first));
        settle(first);
        refused(Rollup.AlreadySettled.selector, one(first));
        refused(Rollup.AlreadySettled.selector, pair(first, second));
        assertSettled(1, "a");
    }

    function test_a_batch_does_not_settle_again_when_its_state_returns() public {
        rollup.settle(pair(batch(0, "start", "a"), batch(1, "a", "start")));
        refused(Rollup.AlreadySettled.selector, one(batch(0, "start", "a")));
    }

    function test_a_certificate_covers_every_field_that_the_settler_supplies() public {
        FinalBatch memory first = batch(0, "start", "a");
        Rollup.Batch[][3] memory changed = [one(first), one(first), one(first)];
        changed[0][0].sequence = 1;
        changed[1][0].data = "other";
        changed[2][0].stateAfter = "other";
        for (uint256 i = 0; i < changed.length; ++i) {
            refused(Committee.WrongSigner.selector, changed[i]);
        }
    }

    function test_a_batch_of_another_rollup_system_or_settings_is_refused() public {
        FinalBatch[3] memory other =
            [batch(0, "start", "a"), batch(0, "start", "a"), batch(0, "start", "a")];
        other[0].rollup = "heron";
        other[1].system = "stand-in";
        other[2].settings = "another program";
        for (uint256 i = 0; i < other.length; ++i) {
            refused(Committee.WrongSigner.selector, one(other[i]));
        }
    }

    function test_the_same_members_certificate_for_another_network_is_refused() public {
        signingNetwork = "rehearsal";
        refused(Committee.WrongSigner.selector, one(batch(0, "start", "a")));
    }

    function test_new_settings_go_on_in_a_new_contract() public {
        settle(batch(0, "start", "a"));
        rollup = deployRollup("another program", rollup.next(), rollup.state());
        FinalBatch memory changed = batch(0, "a", "b");
        changed.settings = "another program";
        refused(Rollup.AlreadySettled.selector, one(changed));
        changed.sequence = 1;
        settle(changed);
        assertSettled(2, "b");
    }

    function test_only_the_settler_settles() public {
        Rollup.Batch[] memory batches = one(batch(0, "start", "a"));
        vm.prank(THIEF);
        refused(Rollup.NotSettler.selector, batches);
    }

    function test_a_rollup_needs_a_settler_and_a_certifier() public {
        bytes4 invalid = Rollup.InvalidParameters.selector;
        bytes memory arguments = abi.encode(bridge, address(0), "kestrel", "vm", "", 0, 0);
        vm.assertEq(refusalOf("Rollup.sol:Rollup", arguments), invalid);
        arguments = abi.encode(ALICE, this, "kestrel", "vm", "", 0, 0);
        vm.assertEq(refusalOf("Rollup.sol:Rollup", arguments), invalid);
    }

    function test_a_settlement_has_a_batch() public {
        refused(Rollup.NoBatch.selector, new Rollup.Batch[](0));
    }

    function test_the_orphans_of_a_rewind_are_left_out_for_good() public {
        rollup.settle(pair(batch(0, "start", "a"), batch(4_000, "a", "c")));
        refused(Rollup.AlreadySettled.selector, one(batch(1, "a", "b")));
        assertSettled(4_001, "c");
    }

    function test_a_settled_state_is_never_undone_and_the_rollup_can_return_to_it() public {
        rollup.settle(pair(batch(0, "start", "a"), batch(1, "a", "b")));
        refused(Committee.WrongSigner.selector, one(batch(2, "a", "c")));
        settle(batch(3, "b", "d"));
        assertSettled(4, "d");
    }

    /// Batch `n` ends in the state `n + 1`, and starts from any earlier one.
    function test_only_a_child_of_the_settled_state_settles(
        uint8[8] memory starts,
        uint8[16] memory tries
    ) public {
        rollup = deployRollup("program", 0, 0);
        uint256 state = 0;
        for (uint256 i = 0; i < tries.length; ++i) {
            uint64 number = tries[i] % 8;
            uint256 start = starts[number] % (number + 1);
            Rollup.Batch[] memory batches =
                one(batch(number, bytes32(start), bytes32(uint256(number + 1))));
            (bool settled,) = address(rollup).call(abi.encodeCall(rollup.settle, (batches)));
            assert(settled == (start == state));
            if (settled) state = number + 1;
            assertSettled(state, bytes32(state));
        }
    }

    function test_after_a_rotation_the_new_committee_s_certificate_settles_older_batches() public {
        Rollup.Batch[] memory old = one(batch(0, "start", "a"));
        Checkpoint memory rotation = next(0);
        rotation.nextCommittee = committeeOf(1);
        post(rotation);
        refused(Committee.WrongCommittee.selector, old);
        ++era;
        settle(batch(0, "start", "a"));
        assertSettled(1, "a");
    }

    function test_a_freeze_of_the_bridge_stops_the_rollup() public {
        guardianFreezes();
        refused(Bridge.IsFrozen.selector, one(batch(0, "start", "a")));
    }

    /// An isolated call is a transaction of its own, which pays for its calldata and for cold storage.
    /// forge-config: default.isolate = true
    function test_settling_costs_under_75_000_gas() public {
        bytes32 start = keccak256("start");
        rollup = deployRollup("program", 1, start);
        settle(batch(1, start, keccak256("end")));
        uint256 used = vm.lastCallGas().gasTotalUsed;
        vm.assertLt(21_000 + 3 * 3_000 + 2 * 5_000, used);
        vm.assertLt(used, MOST_GAS);
    }

    function deployRollup(bytes memory settings, uint64 first, bytes32 state)
        private
        returns (Rollup)
    {
        bytes memory arguments = abi.encode(bridge, this, "kestrel", "vm", settings, first, state);
        return Rollup(vm.deployCode("Rollup.sol:Rollup", arguments));
    }

    function settle(FinalBatch memory it) private {
        rollup.settle(one(it));
    }

    function refused(bytes4 reason, Rollup.Batch[] memory batches) private {
        vm.expectRevert(reason);
        rollup.settle(batches);
    }

    function assertSettled(uint256 count, bytes32 state) private view {
        vm.assertEq(rollup.next(), count);
        vm.assertEq(rollup.state(), state);
    }

    function one(FinalBatch memory it) private view returns (Rollup.Batch[] memory batches) {
        batches = new Rollup.Batch[](1);
        batches[0] = certified(it);
    }

    function pair(FinalBatch memory first, FinalBatch memory second)
        private
        view
        returns (Rollup.Batch[] memory batches)
    {
        batches = new Rollup.Batch[](2);
        (batches[0], batches[1]) = (certified(first), certified(second));
    }

    /// forge's own implementation of EIP-712 hashes it.
    function certified(FinalBatch memory it) private view returns (Rollup.Batch memory) {
        bytes32 hash = vm.eip712HashStruct(
            "FinalBatch(string rollup,uint64 sequence,string system,bytes settings,bytes32 data,"
            "bytes32 stateBefore,bytes32 stateAfter)",
            abi.encode(it)
        );
        return Rollup.Batch(it.sequence, it.data, it.stateAfter, certificateOf(hash));
    }

    function batch(uint64 sequence, bytes32 stateBefore, bytes32 stateAfter)
        private
        pure
        returns (FinalBatch memory)
    {
        bytes32 data = keccak256(abi.encode(sequence));
        return FinalBatch("kestrel", sequence, "vm", "program", data, stateBefore, stateAfter);
    }
}
