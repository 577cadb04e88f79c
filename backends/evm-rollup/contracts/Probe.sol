// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

/// For tests. It stores what it observes, so a wrong observation gives a wrong state root.
contract Probe {
    mapping(uint256 => uint256) public slots;
    bytes32 public observed;

    function context(uint256 blocksBack) external {
        bytes memory timing = abi.encode(block.number, block.timestamp, blockhash(block.number - blocksBack));
        bytes memory fees = abi.encode(block.basefee, block.blobbasefee, block.gaslimit, tx.gasprice);
        observe(abi.encode(timing, fees, block.coinbase, block.prevrandao, block.chainid));
    }

    /// Sets `count` slots, starting with `first`.
    function fill(uint256 first, uint256 count, uint256 value) external {
        for (uint256 i = first; i < first + count; i++) slots[i] = value;
    }

    function readAndRevert(uint256 slot, address account) external view {
        require(slots[slot] + account.balance == type(uint256).max);
    }

    function inspect(address account) external {
        observe(abi.encode(account.balance, account.codehash, account.code));
    }

    function relay(address target, bytes calldata input) external {
        (bool succeeded, bytes memory output) = target.call(input);
        observe(abi.encode(succeeded, output));
    }

    function createAndDestroy(address heir) external payable {
        new ShortLived{value: msg.value}().destroy(heir);
    }

    function observe(bytes memory observation) private {
        observed = keccak256(abi.encode(observed, observation));
    }
}

contract ShortLived {
    uint256 private stored = 1;

    constructor() payable {}

    function destroy(address heir) external {
        selfdestruct(payable(heir));
    }
}
