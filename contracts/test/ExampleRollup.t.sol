// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Bridge} from "../src/Bridge.sol";
import {Committee} from "../src/Committee.sol";
import {Checkpoint, Encoding, Head, Quorum, Statement} from "../src/Encoding.sol";
import {ExampleRollup} from "../src/ExampleRollup.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";

contract ExampleRollupTest is Fixture {
    bytes32 private constant ID = "kestrel";
    bytes32 private constant START = "start";

    ExampleRollup private rollup;
    /// The market's side: the final batches, and the head after each.
    Statement[] private finals;
    Head[] private heads;

    function setUp() public override {
        super.setUp();
        deployRollup(ID, address(0));
        finalize(START, "a");
        finalize("a", "b");
        finalize("b", "c");
    }

    function test_batches_settle_one_by_one_or_together_with_two_coordinators_down() public {
        rollup.settle(update(0x1), certificate(0));
        assertSettled(1, "a");
        rollup.settle(update(0x6), certificate(2));
        assertSettled(3, "c");
    }

    function test_a_batch_is_neither_skipped_nor_repeated_nor_moved() public {
        refused(Committee.WrongSigner.selector, update(0x2), 1);
        rollup.settle(update(0x1), certificate(0));
        refused(Committee.WrongSigner.selector, update(0x1), 0);
        ExampleRollup.Update memory swapped = update(0x6);
        (swapped.batches[0], swapped.batches[1]) = (swapped.batches[1], swapped.batches[0]);
        refused(Committee.WrongSigner.selector, swapped, 2);
    }

    function test_a_certificate_covers_every_batch_before_its_own() public {
        ExampleRollup.Update memory altered = update(0x7);
        altered.batches[0].transactions = "other";
        refused(Committee.WrongSigner.selector, altered, 2);
        altered = update(0x7);
        altered.batches[1].stateAfter = "other";
        refused(Committee.WrongSigner.selector, altered, 2);
    }

    function test_another_rollup_s_certificate_is_refused() public {
        deployRollup("tern", address(0));
        refused(Committee.WrongSigner.selector, update(0x1), 0);
    }

    function test_only_the_settler_settles() public {
        (ExampleRollup.Update memory first, Quorum memory quorum) = (update(0x1), certificate(0));
        vm.prank(THIEF);
        vm.expectRevert(ExampleRollup.NotSettler.selector);
        rollup.settle(first, quorum);
    }

    function test_a_rollup_needs_a_settler() public {
        bytes memory arguments = abi.encode(bridge, ID, START, address(0), address(0));
        vm.assertEq(
            refusalOf("ExampleRollup.sol:ExampleRollup", arguments),
            ExampleRollup.NotSettler.selector
        );
    }

    function test_an_update_has_a_batch_and_nothing_left_over() public {
        refused(ExampleRollup.InvalidUpdate.selector, update(0), 0);
        ExampleRollup.Update memory padded = update(0x1);
        padded.superseded = new Statement[](1);
        padded.superseded[0] = finals[1];
        refused(ExampleRollup.InvalidUpdate.selector, padded, 0);
        refused(ExampleRollup.InvalidUpdate.selector, withProofs(0x1), 0);
    }

    function test_a_batch_that_rewinds_supersedes_the_unsettled_batches_in_between() public {
        finalize("a", "d");
        rollup.settle(update(0x1), certificate(0));
        refused(Committee.WrongSigner.selector, update(0xe), 3);
        rollup.settle(update(0x8), certificate(3));
        assertSettled(4, "d");
    }

    function test_a_rewind_may_be_in_the_middle_of_one_update() public {
        finalize("a", "d");
        finalize("d", "e");
        rollup.settle(update(0x19), certificate(4));
        assertSettled(5, "e");
    }

    function test_a_settled_state_is_never_undone_and_the_rollup_can_return_to_it() public {
        rollup.settle(update(0x3), certificate(1));
        finalize("a", "d");
        refused(Committee.WrongSigner.selector, update(0x8), 3);
        refused(Committee.WrongSigner.selector, update(0xc), 3);

        finalize("b", "e");
        rollup.settle(update(0x10), certificate(4));
        assertSettled(5, "e");
    }

    /// Eight batches, each from any earlier state. Whichever the settler calls superseded, only
    /// the last batch's ancestors settle.
    function test_only_the_ancestors_of_the_last_batch_settle(uint8[8] memory starts, uint8 wrong)
        public
    {
        delete finals;
        delete heads;
        uint256[9] memory ancestors;
        for (uint256 i = 0; i < 8; ++i) {
            uint256 start = starts[i] % (i + 1);
            finalize(start == 0 ? START : bytes32(start), bytes32(i + 1));
            ancestors[i + 1] = ancestors[start] | 1 << i;
        }
        if (wrong | 0x80 != ancestors[8]) {
            refused(Committee.WrongSigner.selector, update(wrong | 0x80), 7);
        }
        rollup.settle(update(ancestors[8]), certificate(7));
        assertSettled(8, bytes32(uint256(8)));
    }

    function test_after_a_rotation_the_new_committee_s_certificate_settles_older_batches() public {
        (ExampleRollup.Update memory all, Quorum memory old) = (update(0x7), certificate(2));
        Checkpoint memory rotation = next(0);
        rotation.nextCommittee = committeeOf(5);
        post(rotation);
        vm.expectRevert(Committee.WrongCommittee.selector);
        rollup.settle(all, old);
        era = 5;
        rollup.settle(all, certificate(2));
    }

    function test_a_mature_checkpoint_settles_even_after_a_freeze() public {
        Checkpoint memory checkpoint = next(0);
        checkpoint.rollupsRoot = Encoding.hash(heads[1]);
        post(checkpoint);
        bytes32[] memory proof;
        (ExampleRollup.Update memory two, ExampleRollup.Update memory three) =
            (update(0x3), update(0x7));
        vm.expectRevert(Bridge.NotMature.selector);
        rollup.settleByCheckpoint(two, checkpoint, proof);

        skip(DISPUTE);
        guardianFreezes();
        refused(Bridge.IsFrozen.selector, three, 2);
        vm.expectRevert(Bridge.InvalidProof.selector);
        rollup.settleByCheckpoint(three, checkpoint, proof);
        vm.expectRevert(ExampleRollup.CertificateRequired.selector);
        rollup.settleByProof(three);
        rollup.settleByCheckpoint(two, checkpoint, proof);
        assertSettled(2, "b");
    }

    function test_with_a_verifier_each_settled_batch_needs_its_proof_and_the_certificate() public {
        deployRollup(ID, vm.deployCode("Verifiers.sol:EchoVerifier", ""));
        finalize("a", "d");
        refused(ExampleRollup.InvalidUpdate.selector, update(0x9), 3);
        ExampleRollup.Update memory proved = withProofs(0x9);
        refused(Committee.WrongSigner.selector, proved, 2);
        vm.expectRevert(ExampleRollup.CertificateRequired.selector);
        rollup.settleByProof(proved);

        Quorum memory quorum = certificate(3);
        proved.proofs[1] = proved.proofs[0];
        vm.expectRevert(abi.encodeWithSelector(ExampleRollup.InvalidProof.selector, 3));
        rollup.settle(proved, quorum);
        rollup.settle(withProofs(0x9), quorum);
        assertSettled(4, "d");
    }

    function test_a_rollup_with_a_verifier_outlives_a_freeze() public {
        deployRollup(ID, vm.deployCode("Verifiers.sol:EchoVerifier", ""));
        guardianFreezes();
        ExampleRollup.Update memory proved = withProofs(0x3);
        vm.prank(THIEF);
        vm.expectRevert(ExampleRollup.NotSettler.selector);
        rollup.settleByProof(proved);
        rollup.settleByProof(proved);
        assertSettled(2, "b");
    }

    function test_a_staged_part_settles_nothing_and_the_certificate_covers_it() public {
        ExampleRollup.Update memory wrong = update(0x3);
        wrong.batches[0].transactions = "other";
        rollup.stage(wrong);
        vm.assertEq(rollup.count(), 0);
        vm.assertEq(rollup.state(), START);
        refused(Committee.WrongSigner.selector, update(0x4), 2);

        rollup.unstage();
        rollup.stage(update(0x1));
        refused(Committee.WrongSigner.selector, update(0x1), 0);
        refused(ExampleRollup.InvalidUpdate.selector, update(0), 0);
        rollup.settle(update(0x2), certificate(1));
        rollup.settle(update(0x4), certificate(2));
        assertSettled(3, "c");
    }

    function test_staging_cannot_skip_a_batch_that_is_not_superseded() public {
        ExampleRollup.Update memory skipping;
        skipping.superseded = new Statement[](1);
        skipping.superseded[0] = finals[1];
        vm.expectRevert(ExampleRollup.InvalidUpdate.selector);
        rollup.stage(skipping);

        skipping.superseded[0] = finals[0];
        refused(ExampleRollup.InvalidUpdate.selector, skipping, 0);
        rollup.stage(skipping);
        refused(Committee.WrongSigner.selector, update(0x2), 1);
    }

    function test_only_the_settler_stages_and_a_staged_batch_needs_its_proof() public {
        deployRollup(ID, vm.deployCode("Verifiers.sol:EchoVerifier", ""));
        ExampleRollup.Update memory part = withProofs(0x1);
        vm.prank(THIEF);
        vm.expectRevert(ExampleRollup.NotSettler.selector);
        rollup.stage(part);
        vm.prank(THIEF);
        vm.expectRevert(ExampleRollup.NotSettler.selector);
        rollup.unstage();
        part.proofs[0] = "";
        vm.expectRevert(abi.encodeWithSelector(ExampleRollup.InvalidProof.selector, 0));
        rollup.stage(part);
    }

    function deployRollup(bytes32 id, address verifier) private {
        bytes memory arguments = abi.encode(bridge, id, START, address(this), verifier);
        rollup = ExampleRollup(vm.deployCode("ExampleRollup.sol:ExampleRollup", arguments));
    }

    function finalize(bytes32 stateBefore, bytes32 stateAfter) private {
        uint64 count = uint64(finals.length);
        finals.push(Statement(count, keccak256(abi.encode(count)), stateBefore, stateAfter));
        bytes32 chain = count == 0 ? ID : heads[count - 1].chain;
        heads.push(Head(ID, count + 1, Encoding.extend(chain, finals[count])));
    }

    function certificate(uint256 sequence) private view returns (Quorum memory) {
        return majority(Encoding.hash(heads[sequence]));
    }

    /// Settles the batches whose bit is set. If the market has rewound, it calls the other unsettled
    /// batches before them superseded.
    function update(uint256 chosen) private view returns (ExampleRollup.Update memory result) {
        bool hasRewound = finals.length > 3;
        uint256 settled = rollup.count();
        (uint256 batches, uint256 superseded) = (0, 0);
        for (uint256 i = 0; chosen >> i != 0; ++i) {
            if (chosen >> i & 1 == 1) ++batches;
            else if (hasRewound && i >= settled) ++superseded;
        }
        result.batches = new ExampleRollup.Batch[](batches);
        result.superseded = new Statement[](superseded);
        (batches, superseded) = (0, 0);
        for (uint256 i = 0; chosen >> i != 0; ++i) {
            Statement memory it = finals[i];
            if (chosen >> i & 1 == 1) {
                result.batches[batches++] = ExampleRollup.Batch(it.transactions, it.stateAfter);
            } else if (hasRewound && i >= settled) {
                result.superseded[superseded++] = it;
            }
        }
    }

    function withProofs(uint256 chosen) private view returns (ExampleRollup.Update memory result) {
        result = update(chosen);
        result.proofs = new bytes[](result.batches.length);
        uint256 place = 0;
        for (uint256 i = 0; chosen >> i != 0; ++i) {
            if (chosen >> i & 1 == 1) result.proofs[place++] = abi.encode(finals[i]);
        }
    }

    function refused(bytes4 reason, ExampleRollup.Update memory attempt, uint256 sequence) private {
        Quorum memory quorum = certificate(sequence);
        vm.expectRevert(reason);
        rollup.settle(attempt, quorum);
    }

    function assertSettled(uint64 count, bytes32 state) private view {
        vm.assertEq(rollup.count(), count);
        vm.assertEq(rollup.state(), state);
        vm.assertEq(rollup.chain(), heads[count - 1].chain);
    }
}
