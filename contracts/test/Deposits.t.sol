// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Bridge} from "../src/Bridge.sol";
import {Committee} from "../src/Committee.sol";
import {Account, Checkpoint, Encoding, Message} from "../src/Encoding.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";

contract DepositsTest is Fixture {
    function test_deposits_form_one_hash_chain() public {
        deposit(ALICE, 70);
        skip(12);
        deposit(BOB, 10);
        Message memory last = deposit(BOB, 20);

        vm.assertEq(bridge.inboxCount(), 3);
        vm.assertEq(bridge.inboxHash(3), Encoding.hash(last));
        vm.assertEq(bridge.deposited(), 100);
        assertHolds(address(bridge), 100);
    }

    function test_a_deposit_of_nothing_is_refused() public {
        vm.expectRevert(Bridge.InvalidDeposit.selector);
        bridge.deposit(ALICE, 0);
    }

    function test_a_deposit_that_could_never_be_paid_out_is_refused() public {
        vm.expectRevert(Bridge.InvalidDeposit.selector);
        bridge.deposit(address(0), 1);
        vm.expectRevert(Bridge.InvalidDeposit.selector);
        bridge.deposit(address(bridge), 1);
    }

    function test_the_cap_may_be_reached_and_a_claim_makes_room() public {
        deposit(ALICE, CAP);
        vm.expectRevert(Bridge.CapExceeded.selector);
        bridge.deposit(ALICE, 1);

        withdraw(Account(ALICE, 5, CAP - 5));
        deposit(BOB, 5);
        vm.expectRevert(Bridge.CapExceeded.selector);
        bridge.deposit(BOB, 1);
    }

    function test_only_the_guardian_moves_the_cap_and_only_up() public {
        deposit(THIEF, CAP);
        vm.expectRevert(Bridge.NotGuardian.selector);
        bridge.raiseCap(CAP + 5);
        vm.prank(GUARDIAN);
        vm.expectRevert(Bridge.InvalidParameters.selector);
        bridge.raiseCap(CAP);
        vm.prank(GUARDIAN);
        bridge.raiseCap(CAP + 5);
        deposit(ALICE, 5);
        vm.expectRevert(Bridge.CapExceeded.selector);
        bridge.deposit(ALICE, 1);
    }

    function test_all_deposits_together_fit_the_ledger_s_64_bits() public {
        bridge = deploy(type(uint64).max, members(0, 5));
        deposit(ALICE, type(uint64).max);
        withdraw(Account(ALICE, type(uint64).max, 0));
        vm.expectRevert(abi.encodeWithSignature("Panic(uint256)", 0x11));
        bridge.deposit(ALICE, 1);
    }

    function test_a_token_that_takes_a_fee_is_refused() public {
        token.charge(1);
        vm.expectRevert(Bridge.InexactTransfer.selector);
        bridge.deposit(ALICE, 10);
    }

    function test_a_token_that_charges_the_sender_is_refused() public {
        token.chargeSender(1);
        vm.expectRevert(Bridge.InexactTransfer.selector);
        bridge.deposit(ALICE, 10);
    }

    function test_a_token_s_hook_cannot_enter_the_bridge_again() public {
        token.hook(address(bridge), abi.encodeCall(bridge.deposit, (THIEF, 10)));
        vm.expectRevert(ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
        bridge.deposit(ALICE, 10);
    }

    function test_parameters_that_cannot_work_are_refused() public {
        address[] memory five = members(0, 5);
        bytes4 invalid = Bridge.InvalidParameters.selector;
        refused(invalid, abi.encode(NETWORK, ALICE, UNIT, CAP, five, GUARDIAN, DISPUTE, TIMEOUT));
        refused(invalid, abi.encode(NETWORK, token, 0, CAP, five, GUARDIAN, DISPUTE, TIMEOUT));
        refused(
            invalid, abi.encode(NETWORK, token, 1 << 128, CAP, five, GUARDIAN, DISPUTE, TIMEOUT)
        );
        refused(invalid, abi.encode(NETWORK, token, UNIT, 0, five, GUARDIAN, DISPUTE, TIMEOUT));
        refused(invalid, abi.encode(NETWORK, token, UNIT, CAP, five, address(0), DISPUTE, TIMEOUT));
        refused(invalid, abi.encode(NETWORK, token, UNIT, CAP, five, GUARDIAN, 0, TIMEOUT));
        refused(
            invalid, abi.encode(NETWORK, token, UNIT, CAP, five, GUARDIAN, DISPUTE, 2 * DISPUTE - 1)
        );

        invalid = Committee.InvalidMembers.selector;
        refused(
            invalid,
            abi.encode(NETWORK, token, UNIT, CAP, members(0, 0), GUARDIAN, DISPUTE, TIMEOUT)
        );
        five[1] = five[0];
        refused(invalid, abi.encode(NETWORK, token, UNIT, CAP, five, GUARDIAN, DISPUTE, TIMEOUT));
    }

    function test_parameters_may_be_at_their_limits() public {
        bytes memory arguments =
            abi.encode(NETWORK, token, type(uint128).max, 1, members(0, 1), GUARDIAN, 1, 2);
        vm.deployCode("Bridge.sol:Bridge", arguments);
    }

    function test_the_timeout_starts_at_deployment() public {
        skip(TIMEOUT);
        vm.expectRevert(Bridge.NotTimedOut.selector);
        bridge.freeze();
        skip(1);
        bridge.freeze();
    }

    function withdraw(Account memory account) private {
        Checkpoint memory checkpoint = post(next(Encoding.hash(account)));
        skip(DISPUTE);
        bridge.claim(checkpoint, account, new bytes32[](0));
    }

    function refused(bytes4 expected, bytes memory arguments) private {
        vm.assertEq(refusalOf("Bridge.sol:Bridge", arguments), expected);
    }
}
