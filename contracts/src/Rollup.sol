// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Certifier} from "./Certifier.sol";
import {Quorum} from "./Encoding.sol";

/// Settles one rollup's final batches under one proof system and its settings.
///
/// Each batch starts from the settled state, and has a higher number than the last. So none settles
/// twice, and those that a rewind has orphaned are just left out. A settled state is never undone.
///
/// IT TRUSTS A MAJORITY'S WORD, AND CHECKS NO PROOF. IT IS NOT AUDITED.
contract Rollup {
    /// The fields of a `FinalBatch` that this contract does not supply itself.
    struct Batch {
        uint64 sequence;
        /// The BLAKE3 digest of the batch's data.
        bytes32 data;
        bytes32 stateAfter;
        Quorum certificate;
    }

    bytes32 private constant FINAL_BATCH = keccak256(
        "FinalBatch(string rollup,uint64 sequence,string system,bytes settings,bytes32 data,"
        "bytes32 stateBefore,bytes32 stateAfter)"
    );

    Certifier public immutable certifier;
    /// The only caller of `settle`. An orphan has a certificate too, so it decides when a batch is
    /// safe from a rewind.
    address public immutable settler;
    bytes32 public immutable nameHash;
    bytes32 public immutable systemHash;
    /// The settings name the program. The operator can change them in Coppice, but not here.
    bytes32 public immutable settingsHash;

    /// The least number that the next batch may have.
    uint64 public next;
    bytes32 public state;

    event Settled(uint64 indexed sequence, bytes32 data, bytes32 state);

    error InvalidParameters();
    error NotSettler();
    error NoBatch();
    /// The batch's number is not above that of the last settled one.
    error AlreadySettled();

    /// A rollup that changes its terms deploys another, from the `next` and `state` of the last.
    constructor(
        Certifier certifier_,
        address settler_,
        string memory name,
        string memory system,
        bytes memory settings,
        uint64 next_,
        bytes32 state_
    ) {
        require(address(certifier_).code.length > 0 && settler_ != address(0), InvalidParameters());
        (certifier, settler, next, state) = (certifier_, settler_, next_, state_);
        nameHash = keccak256(bytes(name));
        systemHash = keccak256(bytes(system));
        settingsHash = keccak256(settings);
    }

    /// Settles all these batches, or none. The certificate of another state, rollup, network or
    /// settings recovers to strangers, and so fails with `WrongSigner`.
    function settle(Batch[] calldata batches) external {
        require(msg.sender == settler, NotSettler());
        require(batches.length > 0, NoBatch());
        (uint64 least, bytes32 current) = (next, state);
        for (uint256 i = 0; i < batches.length; ++i) {
            Batch calldata batch = batches[i];
            require(batch.sequence >= least, AlreadySettled());
            certifier.requireCertified(_hash(batch, current), batch.certificate);
            (least, current) = (batch.sequence + 1, batch.stateAfter);
            emit Settled(batch.sequence, batch.data, current);
        }
        (next, state) = (least, current);
    }

    /// EIP-712's `hashStruct` of the `FinalBatch`.
    function _hash(Batch calldata batch, bytes32 stateBefore) private view returns (bytes32) {
        return keccak256(
            abi.encode(
                FINAL_BATCH,
                nameHash,
                batch.sequence,
                systemHash,
                settingsHash,
                batch.data,
                stateBefore,
                batch.stateAfter
            )
        );
    }
}
