// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {Bridge} from "../src/Bridge.sol";
import {Committee} from "../src/Committee.sol";
import {Account, Checkpoint, Encoding, Quorum} from "../src/Encoding.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";

contract CheckpointsTest is Fixture {
    uint256 private constant CURVE_ORDER =
        0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141;

    function test_exactly_the_majorities_can_post(uint8 size, uint16 signers) public {
        uint256 count = 1 + size % 9;
        bridge = deploy(CAP, members(0, count));
        Checkpoint memory checkpoint = next(0);
        Quorum memory quorum = quorumOf(Encoding.hash(checkpoint), 0, count, signers);
        if (2 * quorum.signatures.length <= count) vm.expectRevert(Committee.NoMajority.selector);
        bridge.post(checkpoint, quorum);
    }

    function test_a_repeated_signature_is_refused() public {
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        quorum.signatures[1] = quorum.signatures[0];
        refused(Committee.WrongSigner.selector, checkpoint, quorum);
    }

    function test_a_signature_s_second_form_is_refused() public {
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        bytes memory first = quorum.signatures[0];
        (bytes32 r, uint256 s) = abi.decode(first, (bytes32, uint256));
        quorum.signatures[0] = abi.encodePacked(r, CURVE_ORDER - s, 55 - uint8(first[64]));
        vm.expectPartialRevert(ECDSA.ECDSAInvalidSignatureS.selector);
        bridge.post(checkpoint, quorum);
    }

    function test_a_stranger_s_signature_is_refused() public {
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        quorum.signatures[2] = sign(5, Encoding.hash(checkpoint));
        refused(Committee.WrongSigner.selector, checkpoint, quorum);
    }

    function test_a_minority_cannot_leave_the_others_off_the_list() public {
        Checkpoint memory checkpoint = next(0);
        Quorum memory two = quorumOf(Encoding.hash(checkpoint), 0, 3, 0x3);
        refused(Committee.WrongCommittee.selector, checkpoint, two);
    }

    function test_a_member_that_is_listed_twice_has_one_vote() public {
        address[] memory list = members(0, 3);
        list[1] = list[0];
        Checkpoint memory checkpoint = next(0);
        checkpoint.nextCommittee = Committee.hash(list);
        post(checkpoint);

        checkpoint = next(0);
        Quorum memory quorum = Quorum(list, new bytes[](2));
        quorum.signatures[0] = quorum.signatures[1] = sign(0, Encoding.hash(checkpoint));
        refused(Committee.WrongSigner.selector, checkpoint, quorum);
    }

    function test_signatures_cover_every_field() public {
        deposit(ALICE, 1);
        skip(10);
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        Checkpoint[6] memory changed = [next(0), next(0), next(0), next(0), next(0), next(0)];
        --changed[0].time;
        (changed[1].inboxCount, changed[1].inboxHash) = (0, 0);
        changed[2].entryCount = 1;
        changed[3].changes = publish(0, "leaves");
        changed[4].accountsRoot = "other";
        changed[5].nextCommittee = "other";
        for (uint256 i = 0; i < changed.length; ++i) {
            refused(Committee.WrongSigner.selector, changed[i], quorum);
        }
        bridge.post(checkpoint, quorum);
    }

    function test_signatures_for_another_chain_are_refused() public {
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        vm.chainId(block.chainid + 1);
        refused(Committee.WrongSigner.selector, checkpoint, quorum);
    }

    function test_signatures_for_another_bridge_are_refused() public {
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        bridge = deploy(CAP, members(0, 5));
        refused(Committee.WrongSigner.selector, checkpoint, quorum);
    }

    function test_a_checkpoint_is_posted_once_and_none_is_skipped() public {
        Checkpoint memory first = post(next(0));
        refused(Bridge.NotNext.selector, first);
        Checkpoint memory misnumbered = next(0);
        ++misnumbered.number;
        refused(Bridge.NotNext.selector, misnumbered);
    }

    /// The third member signs both, and each of the others only one.
    function test_of_two_signed_histories_only_one_is_paid() public {
        deposit(ALICE, 100);
        Account memory alice = Account(ALICE, 100, 0);
        Account memory thief = Account(THIEF, 100, 0);
        Checkpoint memory posted = next(Encoding.hash(alice));
        Checkpoint memory sibling = next(Encoding.hash(thief));
        bridge.post(posted, quorumOf(Encoding.hash(posted), 0, 5, 0x07));
        refused(Bridge.NotNext.selector, sibling, quorumOf(Encoding.hash(sibling), 0, 5, 0x1c));

        latest = sibling;
        refused(Bridge.NotNext.selector, next(Encoding.hash(thief)));
        skip(DISPUTE);
        vm.expectRevert(Bridge.UnknownCheckpoint.selector);
        bridge.claim(sibling, thief, new bytes32[](0));
        bridge.claim(posted, alice, new bytes32[](0));
        assertHolds(ALICE, 100);
    }

    function test_a_checkpoint_s_time_is_neither_before_its_parent_s_nor_in_the_future() public {
        skip(100);
        post(next(0));
        Checkpoint memory checkpoint = next(0);
        --checkpoint.time;
        refused(Bridge.InvalidTime.selector, checkpoint);
        checkpoint.time += 2;
        refused(Bridge.InvalidTime.selector, checkpoint);
        --checkpoint.time;
        post(checkpoint);
    }

    function test_a_false_or_orphaned_deposit_cannot_be_posted() public {
        noteMessage(THIEF, 100);
        Checkpoint memory checkpoint = next(0);
        refused(Bridge.InboxMismatch.selector, checkpoint);
        // What the inbox's mapping has for a number that it has not reached.
        checkpoint.inboxHash = 0;
        refused(Bridge.InboxMismatch.selector, checkpoint);
        bridge.deposit(ALICE, 100);
        refused(Bridge.InboxMismatch.selector, next(0));
    }

    function test_a_deposit_that_was_read_stays_read() public {
        deposit(ALICE, 100);
        post(next(0));
        Checkpoint memory checkpoint = next(0);
        (checkpoint.inboxCount, checkpoint.inboxHash) = (0, 0);
        refused(Bridge.InboxMismatch.selector, checkpoint);
    }

    function test_all_five_coordinators_are_replaced_while_claims_go_on() public {
        deposit(ALICE, 100);
        Account memory bob = Account(BOB, 0, 0);
        bytes32 batch = "batch";
        Quorum memory first = certificateOf(batch);
        for (uint64 step = 1; step <= 5; ++step) {
            Account memory alice = Account(ALICE, 10 * step, 100 - 10 * step);
            Checkpoint memory rotation = next(rootOf(alice, bob));
            rotation.nextCommittee = committeeOf(era + 1);
            // The newcomers cannot appoint themselves.
            Quorum memory early = quorumOf(Encoding.hash(rotation), era + 1, 5, 0x1f);
            refused(Committee.WrongCommittee.selector, rotation, early);
            post(rotation);

            refused(Committee.WrongCommittee.selector, next(0));
            ++era;
            bridge.requireCertified(batch, certificateOf(batch));
            skip(DISPUTE);
            bridge.claim(rotation, alice, beside(bob));
            assertHolds(ALICE, 10 * step);
        }

        // All five founders together are now strangers, under either list.
        Checkpoint memory checkpoint = next(0);
        Quorum memory founders = quorumOf(Encoding.hash(checkpoint), 0, 5, 0x1f);
        refused(Committee.WrongCommittee.selector, checkpoint, founders);
        founders.members = members(era, 5);
        refused(Committee.WrongSigner.selector, checkpoint, founders);
        vm.expectRevert(Committee.WrongCommittee.selector);
        bridge.requireCertified(batch, first);
        post(checkpoint);
    }

    function test_another_network_with_the_same_bridge_and_founders_cannot_post() public {
        latest.previous = "rehearsal";
        refused(Bridge.NotNext.selector, next(0));
    }

    function test_a_checkpoint_is_posted_only_after_all_its_leaves() public {
        bytes32 first = keccak256(abi.encodePacked(bytes32(0), "first part"));
        Checkpoint memory checkpoint = next(0);
        checkpoint.changes = keccak256(abi.encodePacked(first, "second part"));
        vm.expectRevert(Bridge.NotPublished.selector);
        bridge.publish(first, "second part");
        publish(0, "first part");
        publish(first, "other leaves");
        refused(Bridge.NotPublished.selector, checkpoint);
        publish(first, "second part");
        post(checkpoint);
    }

    function test_a_checkpoint_s_signatures_are_no_certificate_nor_the_reverse() public {
        (Checkpoint memory checkpoint, Quorum memory quorum) = signedNext();
        bytes32 hash = Encoding.hash(checkpoint);
        refused(Committee.WrongSigner.selector, checkpoint, certificateOf(hash));
        vm.expectRevert(Committee.WrongSigner.selector);
        bridge.requireCertified(hash, quorum);
    }

    function publish(bytes32 previous, bytes memory leaves) private returns (bytes32 link) {
        bridge.publish(previous, leaves);
        return keccak256(abi.encodePacked(previous, leaves));
    }

    function signedNext() private view returns (Checkpoint memory checkpoint, Quorum memory) {
        checkpoint = next(0);
        return (checkpoint, majority(Encoding.hash(checkpoint)));
    }

    function refused(bytes4 reason, Checkpoint memory checkpoint) private {
        refused(reason, checkpoint, majority(Encoding.hash(checkpoint)));
    }

    function refused(bytes4 reason, Checkpoint memory checkpoint, Quorum memory quorum) private {
        vm.expectRevert(reason);
        bridge.post(checkpoint, quorum);
    }
}
