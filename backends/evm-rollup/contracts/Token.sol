// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// Play money for the traffic generator. Anybody may mint it.
contract Token is ERC20("Sapling", "SAP") {
    function mint(uint256 amount) external {
        _mint(msg.sender, amount);
    }
}
