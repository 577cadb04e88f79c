// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// solhint-disable func-name-mixedcase

import {Bridge} from "../src/Bridge.sol";
import {Account, Checkpoint, Encoding, Message, Quorum} from "../src/Encoding.sol";
import {HostileToken} from "./support/HostileToken.sol";
import {vm} from "./support/Vm.sol";

/// The bridge takes what a real market has made, as vectors.json has it, and pays out to the last unit.
contract BridgeVectorsTest {
    address private constant DEPLOYER = 0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266;
    uint256 private constant UNIT = 1e12;
    uint32 private constant DISPUTE = 1 days;

    string private json;
    HostileToken private token;
    Bridge private bridge;
    Message[] private inbox;
    mapping(address member => uint256) private keys;

    function setUp() public {
        json = vm.readFile("vectors.json");
        for (uint256 key = 1; key <= 4; ++key) {
            keys[vm.addr(key)] = key;
        }
        vm.chainId(number(".bridge", ".chainId"));
        vm.warp(number(".bridge", ".deployedAt"));
        token = HostileToken(vm.deployCode("HostileToken.sol:HostileToken", ""));
        token.mint(address(this), type(uint128).max);
        bytes memory arguments = abi.encode(
            word(".bridge", ".network"),
            token,
            UNIT,
            type(uint64).max,
            vm.parseJsonAddressArray(json, ".bridge.checkpoints[0].members"),
            this,
            DISPUTE,
            7 days
        );
        vm.startPrank(DEPLOYER);
        bridge = Bridge(vm.deployCode("Bridge.sol:Bridge", arguments));
        vm.stopPrank();
        vm.assertEq(uint160(address(bridge)), uint160(vm.parseJsonAddress(json, ".bridge.address")));
        token.approve(address(bridge), type(uint256).max);
    }

    function test_the_markets_checkpoints_are_posted_and_pay_out_everything() public {
        for (uint256 i = 0; has(item(".bridge", ".messages", i)); ++i) {
            deposit(item(".bridge", ".messages", i));
        }
        Checkpoint memory last;
        string memory path;
        for (uint256 i = 0; has(item(".bridge", ".checkpoints", i)); ++i) {
            path = item(".bridge", ".checkpoints", i);
            last = post(path);
            vm.warp(block.timestamp + DISPUTE);
            collect(last, path, false);
        }
        vm.assertEq(last.number, 3);

        bridge.freeze();
        collect(last, path, true);
        vm.assertEq(last.inboxCount + 1, inbox.length);
        bridge.refund(last, inbox[last.inboxCount]);
        vm.assertEq(token.balanceOf(address(bridge)), 0);
    }

    function deposit(string memory path) private {
        Message memory message = Message(
            uint64(inbox.length + 1),
            bridge.inboxHash(uint64(inbox.length)),
            vm.parseJsonAddress(json, string.concat(path, ".account")),
            number(path, ".amount"),
            number(path, ".time")
        );
        vm.warp(message.time);
        bridge.deposit(message.account, message.amount);
        vm.assertEq(bridge.inboxHash(message.number), word(path, ".hash"));
        inbox.push(message);
    }

    function post(string memory path) private returns (Checkpoint memory checkpoint) {
        checkpoint.number = number(path, ".number");
        checkpoint.previous = word(path, ".previous");
        checkpoint.time = number(path, ".time");
        checkpoint.inboxCount = number(path, ".inboxCount");
        checkpoint.inboxHash = word(path, ".inboxHash");
        checkpoint.entryCount = number(path, ".entryCount");
        checkpoint.accountsRoot = word(path, ".accountsRoot");
        checkpoint.changes = word(path, ".changes");
        checkpoint.nextCommittee = word(path, ".nextCommittee");
        vm.assertEq(Encoding.hash(checkpoint), word(path, ".hash"));

        bytes[] memory parts = vm.parseJsonBytesArray(json, string.concat(path, ".parts"));
        bytes32 link = 0;
        for (uint256 i = 0; i < parts.length; ++i) {
            bridge.publish(link, parts[i]);
            link = keccak256(abi.encodePacked(link, parts[i]));
        }
        address[] memory members = vm.parseJsonAddressArray(json, string.concat(path, ".members"));
        Quorum memory quorum = Quorum(members, new bytes[](members.length));
        for (uint256 i = 0; i < members.length; ++i) {
            (uint8 v, bytes32 r, bytes32 s) = vm.sign(keys[members[i]], word(path, ".digest"));
            quorum.signatures[i] = abi.encodePacked(r, s, v);
        }
        bridge.post(checkpoint, quorum);
    }

    /// Each account that is due something claims it, or escapes with it.
    function collect(Checkpoint memory checkpoint, string memory parent, bool escapes) private {
        for (uint256 i = 0; has(item(parent, ".accounts", i)); ++i) {
            string memory path = item(parent, ".accounts", i);
            Account memory account = Account(
                vm.parseJsonAddress(json, string.concat(path, ".owner")),
                number(path, ".withdrawn"),
                number(path, ".held")
            );
            bytes32[] memory proof = vm.parseJsonBytes32Array(json, string.concat(path, ".proof"));
            uint256 total = account.withdrawn + (escapes ? account.held : 0);
            // The contract checks the proof first.
            if (total == bridge.paid(account.owner)) vm.expectRevert(Bridge.NothingDue.selector);
            if (escapes) bridge.escape(checkpoint, account, proof);
            else bridge.claim(checkpoint, account, proof);
            vm.assertEq(token.balanceOf(account.owner), total * UNIT);
        }
    }

    function has(string memory path) private view returns (bool) {
        return vm.keyExistsJson(json, path);
    }

    function item(string memory path, string memory list, uint256 index)
        private
        pure
        returns (string memory)
    {
        return string.concat(path, list, "[", vm.toString(index), "]");
    }

    function number(string memory path, string memory field) private view returns (uint64) {
        return uint64(vm.parseJsonUint(json, string.concat(path, field)));
    }

    function word(string memory path, string memory field) private view returns (bytes32) {
        return vm.parseJsonBytes32(json, string.concat(path, field));
    }
}
