// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Account, Checkpoint, Encoding, Message} from "../../src/Encoding.sol";
import {Fixture} from "./Fixture.sol";
import {vm} from "./Vm.sol";

/// A model of an honest market, its users and a watchful guardian, and of thieves who get a
/// majority's keys. The fuzzer calls its actions in any order.
///
/// The model predicts whether each call to the bridge succeeds, and what it pays, without reading
/// the bridge. Calls that must fail are made too.
contract World is Fixture {
    uint256 private constant OWNERS = 5;
    /// The market can cut this many checkpoints that are not posted yet.
    uint256 private constant MOST_UNPOSTED = 3;

    struct Books {
        uint64[OWNERS] withdrawn;
        uint64[OWNERS] held;
        uint64 burnt;
    }

    /// An honest checkpoint.
    struct Cut {
        Checkpoint checkpoint;
        Books books;
        uint256 signingEra;
        uint256 postedAt;
    }

    Books private books;
    uint64 private readCount;
    /// By number. The first `posted + 1` are on the chain.
    Cut[] private cuts;
    uint256 private posted;
    uint256 private deployedAt;
    uint256 private frozenAt;
    /// The thieves' checkpoint, and when it was posted.
    Checkpoint private forged;
    uint256 private forgedAt;

    uint256[OWNERS] private paid;
    uint256[OWNERS] private refunded;
    mapping(uint256 number => bool) private isRefunded;
    uint256 private donated;

    error BridgeAndModelDisagree();

    constructor() {
        setUp();
        deployedAt = block.timestamp;
        cuts.push().checkpoint = latest;
    }

    // Users.

    function userDeposits(uint256 who, uint64 amount) external {
        amount %= CAP / 4;
        bool fits = token.balanceOf(address(bridge)) / UNIT + amount <= CAP;
        bytes memory data = abi.encodeCall(bridge.deposit, (owner(who), amount));
        if (expect(frozenAt == 0 && amount > 0 && fits, data)) noteMessage(owner(who), amount);
    }

    function userDonates(uint8 amount) external {
        donated += amount;
        token.transfer(address(bridge), amount * UNIT);
    }

    function userClaims(uint256 near, uint256 who) external {
        pay(false, nearLastMature(near), who % OWNERS);
    }

    function userEscapes(uint256 near, uint256 who) external {
        pay(true, nearLastMature(near), who % OWNERS);
    }

    function userAsksForRefund(uint256 near, uint256 which) external {
        if (inbox.length > 0) refund(nearLastMature(near), inbox[which % inbox.length]);
    }

    function userFreezes(uint256 which) external {
        uint256 since = posted == 0 ? deployedAt : cuts[posted].checkpoint.time;
        if (forgedAt != 0) since = forged.time;
        bytes memory data = abi.encodeCall(bridge.freeze, ());
        if (which % 2 == 1 && inbox.length > 0) {
            Message memory message = inbox[which / 2 % inbox.length];
            uint64 read = forgedAt != 0 ? forged.inboxCount : cuts[posted].checkpoint.inboxCount;
            since = message.number > read ? message.time : block.timestamp;
            data = abi.encodeCall(bridge.freezeIgnored, (message));
        }
        if (expect(frozenAt == 0 && block.timestamp > since + TIMEOUT, data)) {
            frozenAt = block.timestamp;
        }
    }

    // The market.

    function marketReads(uint8 count) external {
        for (; count > 0 && readCount < inbox.length; --count) {
            Message memory message = inbox[readCount];
            ++readCount;
            uint256 who = indexOf(message.account);
            books.held[who] += message.amount;
        }
    }

    /// A reward or a transfer, a slash or a fee, and a withdrawal.
    function marketMovesMoney(uint256 from, uint256 to, uint64[3] calldata amounts) external {
        from %= OWNERS;
        uint64 moved = take(from, amounts[0]);
        books.held[to % OWNERS] += moved;
        books.burnt += take(from, amounts[1] % 1_000);
        books.withdrawn[from] += take(from, amounts[2]);
    }

    function marketCuts(bool rotates) external {
        if (cuts.length > posted + MOST_UNPOSTED) return;
        (bytes32 root,) = accountsTree(books, 0);
        uint256 signingEra = era;
        if (rotates && era + 5 < keys.length) ++era;
        latest = next(root);
        (latest.inboxCount, latest.inboxHash) = (readCount, hashAfter(readCount));
        cuts.push(Cut(latest, books, signingEra, 0));
    }

    function anybodyPosts(uint256 choice) external {
        // Usually the next one, and otherwise any.
        uint256 number = choice % 4 == 0 ? choice / 4 % cuts.length : posted + 1;
        if (number >= cuts.length) return;
        Checkpoint memory checkpoint = cuts[number].checkpoint;
        bytes memory data = abi.encodeCall(
            bridge.post,
            (checkpoint, quorumOf(Encoding.hash(checkpoint), cuts[number].signingEra, 5, 0x15))
        );
        if (expect(frozenAt == 0 && forgedAt == 0 && number == posted + 1, data)) {
            cuts[++posted].postedAt = block.timestamp;
        }
    }

    // Thieves, the guardian and time. Whatever ends the bridge is rare, so that runs get far.

    function thievesPost(uint256 chance) external {
        if (!isOneIn(24, chance) || frozenAt != 0 || forgedAt != 0) return;
        Checkpoint memory checkpoint = next(Encoding.hash(loot()));
        checkpoint.number = uint64(posted + 1);
        checkpoint.previous = Encoding.hash(cuts[posted].checkpoint);
        uint256 stolenEra = posted + 1 < cuts.length ? cuts[posted + 1].signingEra : era;
        bridge.post(checkpoint, quorumOf(Encoding.hash(checkpoint), stolenEra, 5, 0x07));
        (forged, forgedAt) = (checkpoint, block.timestamp);
    }

    function thievesTryToBePaid() public {
        expect(false, abi.encodeCall(bridge.claim, (forged, loot(), new bytes32[](0))));
        expect(false, abi.encodeCall(bridge.escape, (forged, loot(), new bytes32[](0))));
    }

    function guardianFreezesForNoReason(uint256 chance) external {
        if (isOneIn(32, chance)) ensureFrozen();
    }

    function timePasses(uint256 choice) external {
        uint256[4] memory steps = [uint256(1), 1 hours, DISPUTE - 1, DISPUTE];
        uint256 until = block.timestamp + (isOneIn(16, choice) ? TIMEOUT : steps[choice % 4]);
        // The guardian acts in the last second in which it can.
        if (forgedAt != 0 && frozenAt == 0 && until >= forgedAt + DISPUTE) {
            vm.warp(forgedAt + DISPUTE - 1);
            ensureFrozen();
        }
        vm.warp(until);
    }

    // What must hold.

    /// For each checkpoint that is or may yet be the last mature one, the bridge holds exactly what
    /// an escape by it would pay, and what it says was burnt.
    function checkSolvent() external view {
        uint256 last = lastMature();
        for (uint256 number = last; number <= (frozenAt == 0 ? cuts.length - 1 : last); ++number) {
            Cut storage cut = cuts[number];
            uint256 owed = 0;
            for (uint256 who = 0; who < OWNERS; ++who) {
                owed += cut.books.withdrawn[who] + cut.books.held[who] - paid[who];
            }
            for (uint256 i = cut.checkpoint.inboxCount; i < inbox.length; ++i) {
                if (!isRefunded[i + 1]) owed += inbox[i].amount;
            }
            assertHolds(address(bridge), owed + cut.books.burnt + donated);
        }
        for (uint256 who = 0; who < OWNERS; ++who) {
            assertHolds(owner(who), paid[who] + refunded[who]);
        }
    }

    function checkFullEscape() external {
        ensureFrozen();
        skip(TIMEOUT);
        thievesTryToBePaid();
        uint256 last = lastMature();
        for (uint256 who = 0; who < OWNERS; ++who) {
            pay(true, last, who);
        }
        for (uint256 i = 0; i < inbox.length; ++i) {
            refund(last, inbox[i]);
        }
        assertHolds(address(bridge), cuts[last].books.burnt + donated);
    }

    function pay(bool isEscape, uint256 number, uint256 who) private {
        Cut storage cut = cuts[number];
        Account memory account = Account(owner(who), cut.books.withdrawn[who], cut.books.held[who]);
        (, bytes32[] memory proof) = accountsTree(cut.books, who);
        uint256 total = account.withdrawn + (isEscape ? account.held : 0);
        bool isAllowed = isEscape ? frozenAt != 0 && number == lastMature() : number <= lastMature();
        bytes4 selector = isEscape ? bridge.escape.selector : bridge.claim.selector;
        bytes memory data = abi.encodeWithSelector(selector, cut.checkpoint, account, proof);
        if (expect(isAllowed && total > paid[who], data)) paid[who] = total;
    }

    function refund(uint256 number, Message memory message) private {
        Checkpoint memory checkpoint = cuts[number].checkpoint;
        bool isDue = frozenAt != 0 && number == lastMature() && message.amount > 0
            && message.number > checkpoint.inboxCount && !isRefunded[message.number];
        if (expect(isDue, abi.encodeCall(bridge.refund, (checkpoint, message)))) {
            isRefunded[message.number] = true;
            refunded[indexOf(message.account)] += message.amount;
        }
    }

    function expect(bool shouldSucceed, bytes memory data) private returns (bool succeeded) {
        // solhint-disable-next-line avoid-low-level-calls
        (succeeded,) = address(bridge).call(data);
        require(succeeded == shouldSucceed, BridgeAndModelDisagree());
    }

    function ensureFrozen() private {
        if (frozenAt != 0) return;
        guardianFreezes();
        frozenAt = block.timestamp;
    }

    function lastMature() private view returns (uint256 number) {
        uint256 end = frozenAt == 0 ? block.timestamp : frozenAt;
        for (number = posted; number > 0 && cuts[number].postedAt + DISPUTE > end;) {
            --number;
        }
    }

    /// The last mature checkpoint half of the time, and otherwise one of its neighbours.
    function nearLastMature(uint256 choice) private view returns (uint256 number) {
        number = lastMature();
        if (choice % 4 == 0 && number > 0) --number;
        if (choice % 4 == 1 && number + 1 < cuts.length) ++number;
    }

    function accountsTree(Books memory of_, uint256 who)
        private
        pure
        returns (bytes32, bytes32[] memory)
    {
        bytes32[] memory leaves = new bytes32[](OWNERS);
        for (uint256 i = 0; i < OWNERS; ++i) {
            leaves[i] = Encoding.hash(Account(owner(i), of_.withdrawn[i], of_.held[i]));
        }
        return tree(leaves, who);
    }

    function take(uint256 who, uint64 amount) private returns (uint64 taken) {
        taken = amount % (books.held[who] + 1);
        books.held[who] -= taken;
    }

    function loot() private pure returns (Account memory) {
        return Account(THIEF, 1, 1);
    }

    /// It hashes first, because the fuzzer prefers small and round numbers.
    function isOneIn(uint256 odds, uint256 chance) private view returns (bool) {
        return uint256(keccak256(abi.encode(chance, block.timestamp))) % odds == 0;
    }

    function owner(uint256 who) private pure returns (address) {
        return address(uint160(0x1000 + who % OWNERS));
    }

    function indexOf(address account) private pure returns (uint256) {
        return uint160(account) - 0x1000;
    }
}
