// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";

/// A token that anybody may mint, and that can be told to misbehave as real ones do.
contract HostileToken is ERC20("Test", "TEST") {
    uint256 private fee;
    uint256 private senderFee;
    uint256 private greatestTransfer = type(uint256).max;
    address private blocked;
    address private hookTarget;
    bytes private hookData;

    error Blocked();
    error TooLarge();

    function mint(address account, uint256 amount) external {
        _mint(account, amount);
    }

    function charge(uint256 fee_) external {
        fee = fee_;
    }

    function chargeSender(uint256 fee_) external {
        senderFee = fee_;
    }

    function limitTransfers(uint256 greatest) external {
        greatestTransfer = greatest;
    }

    function blocklist(address account) external {
        blocked = account;
    }

    /// The next transfer makes this call, as ERC-777's hooks can, and fails if that does.
    function hook(address target, bytes calldata data) external {
        (hookTarget, hookData) = (target, data);
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(to != blocked, Blocked());
        require(amount <= greatestTransfer, TooLarge());
        super._update(from, to, amount);
        if (senderFee > 0) super._update(from, address(0), senderFee);
        if (fee > 0) super._update(to, address(0), fee);
        address target = hookTarget;
        if (target != address(0)) {
            delete hookTarget;
            Address.functionCall(target, hookData);
        }
    }
}
