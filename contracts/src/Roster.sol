// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Certifier} from "./Certifier.sol";
import {Committee} from "./Committee.sol";

/// The members of a network that has no bridge, as a rollup's own governor reports them.
///
/// Members sign no hand-over for it, so those who have left can never appoint others. The governor
/// could name keys of its own, so each list is public for the notice period before it counts.
///
/// IT IS NOT AUDITED.
contract Roster is Certifier {
    /// May announce members, and do nothing else.
    address public immutable governor;
    /// Seconds from an announcement until it may be enacted.
    uint32 public immutable notice;

    /// The hash of the members that were last announced, until they are enacted.
    bytes32 public announced;
    /// When those may be enacted. Zero if none are announced.
    uint256 public dueAt;

    event Announced(bytes32 indexed committee, address[] members, uint256 dueAt);
    event Enacted(bytes32 indexed committee);

    error InvalidParameters();
    error NotGovernor();
    /// No members are announced, or their notice period has not ended.
    error NotDue();

    constructor(bytes32 network_, address[] memory members, address governor_, uint32 notice_)
        Certifier(network_, members)
    {
        require(governor_ != address(0) && notice_ > 0, InvalidParameters());
        (governor, notice) = (governor_, notice_);
    }

    /// Starts the notice period of these members. It replaces an announcement that is not enacted,
    /// so announcing the present members cancels one.
    function announce(address[] calldata members) external {
        require(msg.sender == governor, NotGovernor());
        Committee.requireValid(members);
        (announced, dueAt) = (Committee.hash(members), block.timestamp + notice);
        emit Announced(announced, members, dueAt);
    }

    /// Makes the announced members the present ones. Anybody may call it.
    function enact() external {
        require(dueAt != 0 && block.timestamp >= dueAt, NotDue());
        (committee, announced, dueAt) = (announced, 0, 0);
        emit Enacted(committee);
    }
}
