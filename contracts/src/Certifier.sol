// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Committee} from "./Committee.sol";
import {Quorum} from "./Encoding.sol";

/// Knows one Coppice network's members, and so can check its certificates. How it learns of new
/// members is up to the contract that inherits it: the `Roster` or the `Bridge`.
abstract contract Certifier {
    /// The network's id: the hash of its genesis file.
    bytes32 public immutable network;
    /// The EIP-712 domain of certificates. It names no chain, since a batch is final on all of them.
    bytes32 private immutable domain;

    /// The hash of the present members.
    bytes32 public committee;

    constructor(bytes32 network_, address[] memory members) {
        Committee.requireValid(members);
        bytes32 kind = keccak256("EIP712Domain(string name,string version,bytes32 salt)");
        domain = keccak256(abi.encode(kind, keccak256("Coppice"), keccak256("1"), network_));
        network = network_;
        committee = Committee.hash(members);
    }

    /// Reverts unless a majority of the present members has signed the `FinalBatch` with this hash.
    function requireCertified(bytes32 batch, Quorum calldata quorum) public view virtual {
        Committee.requireMajority(
            committee, MessageHashUtils.toTypedDataHash(domain, batch), quorum
        );
    }
}
