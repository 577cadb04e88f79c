// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase

import {Bridge} from "../src/Bridge.sol";
import {Account, Checkpoint} from "../src/Encoding.sol";
import {Fixture} from "./support/Fixture.sol";
import {HostileToken} from "./support/HostileToken.sol";
import {vm} from "./support/Vm.sol";

/// Losses that the bridge cannot prevent, and of which README.md warns.
contract LimitsTest is Fixture {
    Account private alice = Account(ALICE, 0, 60);
    Account private bob = Account(BOB, 0, 40);

    /// The second has not published what it changed. Alice's leaf is the same in both, and her proof is not.
    function test_a_checkpoint_whose_leaves_nobody_has_makes_saved_proofs_useless() public {
        (Checkpoint memory saved, Checkpoint memory unseen) = coordinatorsVanishAfterPosting();
        skip(TIMEOUT + 1);
        bridge.freeze();
        vm.expectRevert(Bridge.NotLastMature.selector);
        bridge.escape(saved, alice, beside(bob));
        vm.expectRevert(Bridge.InvalidProof.selector);
        bridge.escape(unseen, alice, beside(bob));
    }

    function test_saved_proofs_serve_if_the_guardian_voids_that_checkpoint() public {
        (Checkpoint memory saved,) = coordinatorsVanishAfterPosting();
        skip(DISPUTE - 1);
        guardianFreezes();
        bridge.escape(saved, alice, beside(bob));
        assertHolds(ALICE, 60);
    }

    function test_anybody_can_freeze_when_ethereum_finalizes_nothing_for_the_timeout() public {
        uint64 finalized = uint64(block.timestamp);
        skip(TIMEOUT + 1);
        Checkpoint memory checkpoint = next(0);
        checkpoint.time = finalized;
        post(checkpoint);
        bridge.freeze();
    }

    function test_a_mature_false_checkpoint_also_takes_later_deposits_beyond_the_cap() public {
        deposit(ALICE, CAP);
        (Account memory once, Account memory twice) =
            (Account(THIEF, CAP, 0), Account(THIEF, 2 * CAP, 0));
        Checkpoint memory forged = post(next(rootOf(once, twice)));
        skip(DISPUTE);
        bridge.claim(forged, once, beside(twice));
        deposit(BOB, CAP);
        guardianFreezes();
        bridge.claim(forged, twice, beside(once));
        assertHolds(THIEF, 2 * CAP);
    }

    function test_a_token_that_limits_transfers_locks_a_greater_payment() public {
        token.limitTransfers(50 * UNIT);
        deposit(ALICE, 50);
        deposit(ALICE, 50);
        Checkpoint memory last = post(next(rootOf(alice, bob)));
        skip(DISPUTE);
        guardianFreezes();
        bridge.escape(last, bob, beside(alice));
        vm.expectRevert(HostileToken.TooLarge.selector);
        bridge.escape(last, alice, beside(bob));
    }

    function coordinatorsVanishAfterPosting()
        private
        returns (Checkpoint memory saved, Checkpoint memory unseen)
    {
        deposit(ALICE, 100);
        saved = post(next(rootOf(alice, bob)));
        skip(1 hours);
        unseen = post(next(rootOf(alice, Account(BOB, 0, 39))));
    }
}
