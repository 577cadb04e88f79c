// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Statement} from "./Encoding.sol";

/// The place for a real verifier of one rollup's program. This repository has none: README.md says
/// what one must check.
interface IVerifier {
    /// Whether `proof` shows that the transactions take the state before to the state after.
    /// It may also revert to refuse.
    function verify(Statement calldata statement, bytes calldata proof) external view returns (bool);
}
