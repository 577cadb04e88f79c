// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase, avoid-low-level-calls

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Bridge} from "../src/Bridge.sol";
import {Account, Checkpoint, Encoding, Message, Quorum} from "../src/Encoding.sol";
import {Fixture} from "./support/Fixture.sol";
import {HostileToken} from "./support/HostileToken.sol";
import {vm} from "./support/Vm.sol";

/// Claims, freezes, the escape and refunds. Each test starts at the posting of `first`, in which
/// Alice and Bob have withdrawn 15 of her 100, hold 80, and have burnt 5.
contract PaymentsTest is Fixture {
    Account private alice = Account(ALICE, 10, 50);
    Account private bob = Account(BOB, 5, 30);
    Checkpoint private first;
    Checkpoint private genesis;

    function setUp() public override {
        super.setUp();
        genesis = latest;
        deposit(ALICE, 100);
        skip(1 hours);
        first = post(next(rootOf(alice, bob)));
    }

    function test_a_claim_waits_for_the_dispute_period_and_pays_once() public {
        skip(DISPUTE - 1);
        claimRefused(Bridge.NotMature.selector, first, alice, bob);
        skip(1);
        bridge.claim(first, alice, beside(bob));
        assertHolds(ALICE, 10);
        claimRefused(Bridge.NothingDue.selector, first, alice, bob);
    }

    function test_a_later_checkpoint_pays_the_difference_and_an_older_one_nothing() public {
        Account memory later = Account(ALICE, 25, 35);
        Checkpoint memory second = post(next(rootOf(later, bob)));
        skip(DISPUTE);
        bridge.claim(first, alice, beside(bob));
        bridge.claim(second, later, beside(bob));
        assertHolds(ALICE, 25);
        claimRefused(Bridge.NothingDue.selector, first, alice, bob);
    }

    function test_a_claim_must_state_its_leaf_and_its_checkpoint_exactly() public {
        skip(DISPUTE);
        claimRefused(Bridge.InvalidProof.selector, first, Account(THIEF, 10, 50), bob);
        claimRefused(Bridge.InvalidProof.selector, first, Account(ALICE, 60, 0), bob);
        Account memory thief = Account(THIEF, 100, 0);
        Checkpoint memory altered = first;
        altered.accountsRoot = rootOf(thief, bob);
        claimRefused(Bridge.UnknownCheckpoint.selector, altered, thief, bob);
        claimRefused(Bridge.InvalidProof.selector, genesis, thief, bob);
    }

    function test_an_account_that_the_token_blocks_holds_up_nobody_and_loses_nothing() public {
        skip(DISPUTE);
        token.blocklist(ALICE);
        vm.expectRevert(HostileToken.Blocked.selector);
        bridge.claim(first, alice, beside(bob));
        bridge.claim(first, bob, beside(alice));
        token.blocklist(THIEF);
        bridge.claim(first, alice, beside(bob));
        assertHolds(ALICE, 10);
    }

    function test_a_token_s_hook_cannot_have_a_payment_made_again() public {
        skip(DISPUTE);
        Message memory unread = deposit(BOB, 7);
        guardianFreezes();
        bytes[3] memory calls = [
            abi.encodeCall(bridge.claim, (first, alice, beside(bob))),
            abi.encodeCall(bridge.escape, (first, alice, beside(bob))),
            abi.encodeCall(bridge.refund, (first, unread))
        ];
        for (uint256 i = 0; i < calls.length; ++i) {
            token.hook(address(bridge), calls[i]);
            (, bytes memory reason) = address(bridge).call(calls[i]);
            vm.assertEq(
                bytes32(reason), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector
            );
        }
    }

    function test_when_all_coordinators_vanish_everybody_escapes_and_only_burnt_money_stays()
        public
    {
        skip(DISPUTE);
        bridge.claim(first, alice, beside(bob));
        Message memory unread = deposit(BOB, 7);
        escapeRefused(Bridge.NotFrozen.selector, first, alice, bob);
        refundRefused(Bridge.NotFrozen.selector, first, unread);

        skip(TIMEOUT - DISPUTE);
        vm.expectRevert(Bridge.NotTimedOut.selector);
        bridge.freeze();
        skip(1);
        bridge.freeze();

        escapeRefused(Bridge.InvalidProof.selector, first, Account(ALICE, 10, 51), bob);
        bridge.escape(first, alice, beside(bob));
        bridge.claim(first, bob, beside(alice));
        bridge.escape(first, bob, beside(alice));
        bridge.refund(first, unread);
        assertHolds(ALICE, 60);
        assertHolds(BOB, 35 + 7);
        assertHolds(address(bridge), 5);

        escapeRefused(Bridge.NothingDue.selector, first, alice, bob);
        claimRefused(Bridge.NothingDue.selector, first, alice, bob);
        refundRefused(Bridge.NothingDue.selector, first, unread);
    }

    function test_a_withheld_checkpoint_does_not_put_off_the_escape() public {
        Checkpoint memory withheld = next(rootOf(alice, bob));
        skip(TIMEOUT);
        post(withheld);
        skip(1);
        bridge.freeze();
    }

    function test_fresh_checkpoints_that_ignore_a_message_do_not_put_off_the_escape() public {
        Message memory ignored = deposit(BOB, 7);
        skip(TIMEOUT);
        Checkpoint memory censoring = next(rootOf(alice, bob));
        (censoring.inboxCount, censoring.inboxHash) = (first.inboxCount, first.inboxHash);
        post(censoring);
        vm.expectRevert(Bridge.NotTimedOut.selector);
        bridge.freezeIgnored(ignored);

        skip(1);
        vm.expectRevert(Bridge.NotTimedOut.selector);
        bridge.freeze();
        bridge.freezeIgnored(ignored);
        bridge.escape(first, bob, beside(alice));
        assertHolds(BOB, 35);
        bridge.refund(first, ignored);
        assertHolds(BOB, 35 + 7);
    }

    function test_a_message_that_was_read_or_is_backdated_freezes_nothing() public {
        skip(TIMEOUT);
        vm.expectRevert(Bridge.NotTimedOut.selector);
        bridge.freezeIgnored(inbox[0]);
        Message memory backdated = deposit(BOB, 7);
        backdated.time = 0;
        vm.expectRevert(Bridge.UnknownMessage.selector);
        bridge.freezeIgnored(backdated);
    }

    function test_three_stolen_keys_get_nothing_if_the_guardian_freezes_in_time() public {
        skip(DISPUTE);
        Message memory readOnlyByThieves = deposit(BOB, 7);
        Account memory thief = Account(THIEF, 107, 0);
        Checkpoint memory forged = post(next(rootOf(thief, bob)));
        skip(DISPUTE - 1);
        guardianFreezes();

        skip(TIMEOUT);
        claimRefused(Bridge.NotMature.selector, forged, thief, bob);
        escapeRefused(Bridge.NotMature.selector, forged, thief, bob);
        bridge.escape(first, alice, beside(bob));
        bridge.escape(first, bob, beside(alice));
        bridge.refund(first, readOnlyByThieves);
        assertHolds(address(bridge), 5);
    }

    /// What the documents warn of.
    function test_three_stolen_keys_take_everything_if_the_guardian_is_late() public {
        Account memory thief = Account(THIEF, 100, 0);
        Checkpoint memory forged = post(next(rootOf(thief, bob)));
        skip(DISPUTE);
        guardianFreezes();
        bridge.claim(forged, thief, beside(bob));
        assertHolds(address(bridge), 0);
    }

    function test_no_older_checkpoint_serves_for_an_escape_or_a_refund() public {
        Message memory credited = deposit(BOB, 7);
        Account memory spent = Account(ALICE, 10, 0);
        Checkpoint memory second = post(next(rootOf(spent, Account(BOB, 5, 87))));
        skip(DISPUTE);
        guardianFreezes();
        escapeRefused(Bridge.NotLastMature.selector, first, alice, bob);
        refundRefused(Bridge.NotLastMature.selector, first, credited);
        refundRefused(Bridge.NotLastMature.selector, genesis, credited);
        refundRefused(Bridge.NothingDue.selector, second, credited);
    }

    function test_a_freeze_before_any_mature_checkpoint_refunds_every_deposit() public {
        guardianFreezes();
        skip(DISPUTE);
        Message memory altered = inbox[0];
        altered.account = THIEF;
        refundRefused(Bridge.UnknownMessage.selector, genesis, altered);
        bridge.refund(genesis, inbox[0]);
        assertHolds(ALICE, 100);
    }

    function test_a_freeze_is_for_good_and_its_time_never_moves() public {
        Message memory ignored = deposit(BOB, 7);
        Checkpoint memory second = next(0);
        Quorum memory quorum = majority(Encoding.hash(second));
        Quorum memory certificate = certificateOf("batch");
        guardianFreezes();
        skip(2 * TIMEOUT);

        bytes[7] memory calls = [
            abi.encodeCall(bridge.deposit, (ALICE, 1)),
            abi.encodeCall(bridge.raiseCap, (CAP + 1)),
            abi.encodeCall(bridge.publish, (0, "leaves")),
            abi.encodeCall(bridge.post, (second, quorum)),
            abi.encodeCall(bridge.requireCertified, ("batch", certificate)),
            abi.encodeCall(bridge.freeze, ()),
            abi.encodeCall(bridge.freezeIgnored, (ignored))
        ];
        for (uint256 i = 0; i < calls.length; ++i) {
            (, bytes memory reason) = address(bridge).call(calls[i]);
            vm.assertEq(bytes32(reason), Bridge.IsFrozen.selector);
        }
    }

    function claimRefused(
        bytes4 reason,
        Checkpoint memory by,
        Account memory own,
        Account memory other
    ) private {
        vm.expectRevert(reason);
        bridge.claim(by, own, beside(other));
    }

    function escapeRefused(
        bytes4 reason,
        Checkpoint memory by,
        Account memory own,
        Account memory other
    ) private {
        vm.expectRevert(reason);
        bridge.escape(by, own, beside(other));
    }

    function refundRefused(bytes4 reason, Checkpoint memory by, Message memory message) private {
        vm.expectRevert(reason);
        bridge.refund(by, message);
    }
}
