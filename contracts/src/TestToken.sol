// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// A token for local chains. Anybody may mint it, so it is worth nothing.
contract TestToken is ERC20("Coppice test token", "TEST") {
    function mint(address account, uint256 amount) external {
        _mint(account, amount);
    }
}
