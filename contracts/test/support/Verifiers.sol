// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Statement} from "../../src/Encoding.sol";
import {IVerifier} from "../../src/IVerifier.sol";

/// Accepts the statement's own encoding as its proof, so that a test sees what a verifier is asked.
contract EchoVerifier is IVerifier {
    function verify(Statement calldata statement, bytes calldata proof)
        external
        pure
        returns (bool)
    {
        return keccak256(proof) == keccak256(abi.encode(statement));
    }
}

/// Costs what a Groth16 verifier with two public inputs does on BN254. Every point of its key is a
/// generator, so anybody can make a proof: it is only for measuring gas.
contract ToyGroth16 is IVerifier {
    address private constant ADD = address(6);
    address private constant MULTIPLY = address(7);
    address private constant PAIRING = address(8);
    uint256 private constant GROUP_ORDER =
        0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001;
    bytes private constant G2 = hex"198e9393920d483a7260bfb731fb5d25f1aa493335a9e71297e485b7aef312c2"
        hex"1800deef121f1e76426a00665e5c4479674322d4f75edadd46debd5cd992f6ed"
        hex"090689d0585ff075ec9e99ad690c3395bc4b313370b38ef355acdadcd122975b"
        hex"12c85ea5db8c6deb4aab71808dcb408fe3d1e7690c43d37b4ce6cc0166fa7daa";

    /// A proof is A (64 bytes), B (128) and C (64).
    function verify(Statement calldata statement, bytes calldata proof)
        external
        view
        returns (bool)
    {
        uint256 input = uint256(keccak256(abi.encode(statement)));
        bytes memory g1 = abi.encode(1, 2);
        bytes memory sum = g1;
        for (uint256 i = 0; i < 2; ++i) {
            bytes memory term = _run(MULTIPLY, abi.encode(1, 2, uint128(input >> (128 * i))));
            sum = _run(ADD, bytes.concat(sum, term));
        }
        bytes memory pairs = bytes.concat(proof[:192], g1, G2, sum, G2);
        return abi.decode(_run(PAIRING, bytes.concat(pairs, proof[192:], G2)), (bool));
    }

    /// The four pairings are of A, 1, 1 + both inputs and C, each with G2. They must add up to zero.
    function prove(Statement calldata statement) external view returns (bytes memory) {
        uint256 input = uint256(keccak256(abi.encode(statement)));
        uint256 c = input % GROUP_ORDER;
        uint256 a = GROUP_ORDER - addmod(2 + (input >> 128) + uint128(input), c, GROUP_ORDER);
        return
            bytes.concat(
                _run(MULTIPLY, abi.encode(1, 2, a)), G2, _run(MULTIPLY, abi.encode(1, 2, c))
            );
    }

    function _run(address precompile, bytes memory input) private view returns (bytes memory) {
        (bool succeeded, bytes memory output) = precompile.staticcall(input);
        require(succeeded);
        return output;
    }
}
