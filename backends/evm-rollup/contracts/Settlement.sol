// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// The reasons are sentences, which any tool shows without this contract's ABI.
// solhint-disable gas-custom-errors

/// Settles one rollup's batches by their wrapped proofs. It trusts no coordinator and no prover.
///
/// It builds the root job's claim from its own program, state and published data, in the format of
/// backends/zkvm/README.md, and requires a proof of that claim. Each batch starts from the settled
/// state, and has a higher number than the last, so those that a rewind has orphaned are just left
/// out. A settled state is never undone. IT IS NOT AUDITED.
contract Settlement {
    /// OpenVM's commitments, as a claim has them.
    struct Keys {
        bytes32 vm;
        bytes32 leaf;
        bytes32 merge;
    }

    /// The fields of the root's claim that this contract does not supply itself.
    struct Batch {
        uint64 sequence;
        uint64 epoch;
        /// The commitment of each leaf's published data, from the left.
        bytes32[] leaves;
        bytes32 stateAfter;
        bytes32[2] children;
        address prover;
    }

    uint256 private constant BABY_BEAR = 0x78000001;
    /// The order of BN254's scalars.
    uint256 private constant ORDER =
        0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001;
    uint256 private constant ACCUMULATOR_BYTES = 12 * 32;
    uint256 private constant PROOF_BYTES = ACCUMULATOR_BYTES + 43 * 32;

    /// From `coppice-wrap`. One that was made with test parameters exists only on a local chain.
    address public immutable verifier;
    /// The only caller of `settle`. Anybody can prove blocks of their own, so it says which are the chain.
    address public immutable sequencer;
    bytes32 public immutable vmKey;
    bytes32 public immutable leafKey;
    bytes32 public immutable mergeKey;
    string public name;
    string public system;
    bytes public settings;

    /// The least number that the next batch may have.
    uint64 public next;
    bytes32 public state;
    /// Whether a leaf's data has been in a call of `publish`, by its commitment.
    mapping(bytes32 => bool) public isPublished;

    event Published(bytes32 indexed leaf);
    event Settled(uint64 indexed sequence, bytes32 claim, bytes32[] leaves, bytes32 state);

    constructor(
        address verifier_,
        Keys memory keys,
        string memory name_,
        string memory system_,
        bytes memory settings_,
        uint64 next_,
        bytes32 state_
    ) {
        // A call of an account with no code succeeds.
        require(verifier_.code.length > 0, "the verifier has no code");
        (verifier, sequencer, next, state) = (verifier_, msg.sender, next_, state_);
        (vmKey, leafKey, mergeKey) = (keys.vm, keys.leaf, keys.merge);
        (name, system, settings) = (name_, system_, settings_);
    }

    /// `next` and `state` in one read.
    function progress() external view returns (uint64, bytes32) {
        return (next, state);
    }

    /// Puts one leaf's data on the chain. A whole batch's would not fit a transaction.
    function publish(bytes calldata data) external {
        // A reader of the chain finds only a transaction's own input.
        // solhint-disable-next-line avoid-tx-origin
        require(msg.sender == tx.origin && msg.sender.code.length == 0, "a contract cannot publish");
        bytes32 leaf = keccak256(abi.encodePacked(uint8(0), data));
        isPublished[leaf] = true;
        emit Published(leaf);
    }

    /// `proof` is the KZG accumulator, and then the Halo2 proof.
    function settle(Batch calldata batch, bytes calldata proof) external {
        require(msg.sender == sequencer, "only the sequencer settles");
        require(batch.sequence >= next, "this or a later batch is settled");
        (bytes32 transactions, uint8 level) = _fold(batch.leaves);
        bytes32 claim = _claimId(batch, transactions, level);
        _verify(level == 0 ? leafKey : mergeKey, abi.encode(claim, batch.stateAfter), proof);
        (next, state) = (batch.sequence + 1, batch.stateAfter);
        emit Settled(batch.sequence, claim, batch.leaves, batch.stateAfter);
    }

    /// Merges the row level by level. An odd job moves up unchanged.
    function _fold(bytes32[] memory row) private view returns (bytes32 root, uint8 level) {
        require(row.length > 0, "a batch has leaves");
        for (uint256 i = 0; i < row.length; ++i) {
            require(isPublished[row[i]], "a leaf's data is not published");
        }
        for (uint256 width = row.length; width > 1; width = (width + 1) / 2) {
            for (uint256 i = 0; i < width; i += 2) {
                row[i / 2] = i + 1 == width
                    ? row[i]
                    : keccak256(abi.encodePacked(uint8(1), row[i], row[i + 1]));
            }
            ++level;
        }
        root = row[0];
    }

    /// The root's level is also the batch's depth, and its index is 0.
    function _claimId(Batch calldata batch, bytes32 transactions, uint8 level)
        private
        view
        returns (bytes32)
    {
        bytes memory profile =
            bytes.concat(_item(bytes(system)), _item(abi.encodePacked(level)), _item(settings));
        bytes memory id = bytes.concat(
            _item(bytes(name)),
            _item(abi.encodePacked(batch.sequence)),
            _item(abi.encodePacked(batch.epoch))
        );
        bytes memory task = abi.encodePacked(
            uint8(2),
            vmKey,
            leafKey,
            mergeKey,
            keccak256(bytes.concat(profile, id)),
            level,
            uint16(0)
        );
        return keccak256(
            abi.encodePacked(
                task, transactions, state, batch.stateAfter, batch.children, batch.prover
            )
        );
    }

    function _item(bytes memory content) private pure returns (bytes memory) {
        return abi.encodePacked(uint32(content.length), content);
    }

    /// Requires that `program` ran on the VM and published `output`. The verifier reads the
    /// accumulator, both keys, a word for each byte of the output, and the rest of the proof.
    function _verify(bytes32 program, bytes memory output, bytes calldata proof) private view {
        // The verifier would ignore further bytes, and reduce a greater scalar.
        require(proof.length == PROOF_BYTES, "the proof is malformed");
        for (uint256 i = 0; i < PROOF_BYTES; i += 32) {
            require(uint256(bytes32(proof[i:i + 32])) < ORDER, "the proof is malformed");
        }
        uint256[] memory words = new uint256[](output.length);
        for (uint256 i = 0; i < output.length; ++i) {
            words[i] = uint8(output[i]);
        }
        bytes memory inputs = abi.encodePacked(_scalar(program), _scalar(vmKey), words);
        (bool isValid,) = verifier.staticcall(
            bytes.concat(proof[:ACCUMULATOR_BYTES], inputs, proof[ACCUMULATOR_BYTES:])
        );
        require(isValid, "the proof is not of this batch");
    }

    /// A key is eight little-endian digits in base `BABY_BEAR`, with the least first.
    function _scalar(bytes32 key) private pure returns (uint256 scalar) {
        for (uint256 end = 32; end > 0; end -= 4) {
            uint256 digit;
            for (uint256 i = 1; i <= 4; ++i) {
                digit = (digit << 8) | uint8(key[end - i]);
            }
            require(digit < BABY_BEAR, "a key is malformed");
            scalar = scalar * BABY_BEAR + digit;
        }
    }
}
