// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase

import {Committee} from "../src/Committee.sol";
import {Quorum} from "../src/Encoding.sol";
import {Roster} from "../src/Roster.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";

contract RosterTest is Fixture {
    uint32 private constant NOTICE = 1 days;
    bytes32 private constant BATCH = "batch";

    Roster private roster;

    function setUp() public override {
        super.setUp();
        bytes memory arguments = abi.encode(NETWORK, members(0, 5), this, NOTICE);
        roster = Roster(vm.deployCode("Roster.sol:Roster", arguments));
    }

    function test_new_members_count_only_after_the_notice_and_the_old_ones_until_then() public {
        Quorum memory old = certificateOf(BATCH);
        ++era;
        Quorum memory fresh = certificateOf(BATCH);
        roster.announce(members(era, 5));
        skip(NOTICE - 1);
        notDue();
        roster.requireCertified(BATCH, old);
        vm.expectRevert(Committee.WrongCommittee.selector);
        roster.requireCertified(BATCH, fresh);

        skip(1);
        vm.prank(ALICE);
        roster.enact();
        roster.requireCertified(BATCH, fresh);
        vm.expectRevert(Committee.WrongCommittee.selector);
        roster.requireCertified(BATCH, old);
    }

    function test_nothing_is_enacted_unannounced_or_twice() public {
        notDue();
        roster.announce(members(1, 5));
        skip(NOTICE);
        roster.enact();
        notDue();
        vm.assertEq(roster.committee(), committeeOf(1));
    }

    function test_a_second_announcement_has_its_own_notice() public {
        roster.announce(members(1, 5));
        skip(NOTICE);
        roster.announce(members(2, 5));
        skip(NOTICE - 1);
        notDue();
        skip(1);
        roster.enact();
        vm.assertEq(roster.committee(), committeeOf(2));
    }

    function test_only_the_governor_announces_and_only_a_valid_list() public {
        address[] memory list = members(1, 5);
        vm.prank(list[0]);
        vm.expectRevert(Roster.NotGovernor.selector);
        roster.announce(list);
        list[1] = list[0];
        vm.expectRevert(Committee.InvalidMembers.selector);
        roster.announce(list);
    }

    function test_a_roster_needs_a_governor_and_a_notice_period() public {
        bytes memory ungoverned = abi.encode(NETWORK, members(0, 5), address(0), NOTICE);
        vm.assertEq(refusalOf("Roster.sol:Roster", ungoverned), Roster.InvalidParameters.selector);
        bytes memory sudden = abi.encode(NETWORK, members(0, 5), this, 0);
        vm.assertEq(refusalOf("Roster.sol:Roster", sudden), Roster.InvalidParameters.selector);
    }

    function notDue() private {
        vm.expectRevert(Roster.NotDue.selector);
        roster.enact();
    }
}
