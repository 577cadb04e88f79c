// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {Bridge} from "./Bridge.sol";
import {Checkpoint, Encoding, Head, Quorum, Statement} from "./Encoding.sol";
import {IVerifier} from "./IVerifier.sol";

/// Settles one rollup's final batches, in order and once.
///
/// It extends its own copy of the rollup's hash chain, and asks the bridge whether the coordinators
/// have the same. So a batch that is skipped, repeated or altered fails.
///
/// After a deep reorganisation a batch may start from an earlier final state. The batches in between
/// are then *superseded*: they are in the hash chain, but their states are never settled. A settled
/// state is never undone, since a real rollup would have paid out on it.
///
/// An update that needs more gas than one transaction may have is *staged* in parts, and settled
/// with its last part.
///
/// WITHOUT A VERIFIER IT TRUSTS A COMMITTEE'S WORD, AND CHECKS NO PROOF. IT IS NOT AUDITED.
contract ExampleRollup {
    /// A batch to settle. Its sequence number and its state before follow from its place.
    struct Batch {
        bytes32 transactions;
        bytes32 stateAfter;
    }

    /// The rollup's next final batches. Each list is in the order of their sequence numbers.
    struct Update {
        /// Each starts in the state in which the one before it in this list ends.
        Batch[] batches;
        /// The other final batches. Usually none. Only a staged part may end with one of them.
        Statement[] superseded;
        /// With a verifier, one for each of `batches`. Otherwise none.
        bytes[] proofs;
    }

    Bridge public immutable bridge;
    /// The hash of the rollup's registration.
    bytes32 public immutable id;
    /// The only account that may settle. It decides when a batch is safe from reorganisation, and
    /// a certificate from stolen keys is of no use without it.
    address public immutable settler;
    /// Zero for none.
    IVerifier public immutable verifier;

    /// The sequence number of the next batch.
    uint64 public count;
    /// `count` with the staged parts, or zero if there are none. The two share a storage slot.
    uint64 public stagedCount;
    bytes32 public chain;
    /// The state after batch `count - 1`.
    bytes32 public state;
    bytes32 private stagedChain;
    bytes32 private stagedState;

    event Settled(uint64 count, bytes32 state);

    error NotSettler();
    /// A list has the wrong length, or a superseded batch has no place among the others.
    error InvalidUpdate();
    error InvalidProof(uint64 sequence);
    error CertificateRequired();

    modifier onlySettler() {
        require(msg.sender == settler, NotSettler());
        _;
    }

    constructor(Bridge bridge_, bytes32 id_, bytes32 start, address settler_, IVerifier verifier_) {
        require(settler_ != address(0), NotSettler());
        bridge = bridge_;
        id = id_;
        settler = settler_;
        verifier = verifier_;
        chain = id_;
        state = start;
    }

    /// Settles by the certificate of the last batch, which exists as soon as that batch is final.
    function settle(Update calldata update, Quorum calldata certificate) external {
        bridge.requireCertified(_apply(update), certificate);
    }

    /// Settles up to the rollup's head in a mature checkpoint. That is hours later than a
    /// certificate, but the guardian has had its dispute period.
    function settleByCheckpoint(
        Update calldata update,
        Checkpoint calldata checkpoint,
        bytes32[] calldata proof
    ) external {
        bridge.requireCheckpointed(_apply(update), checkpoint, proof);
    }

    /// Lets a rollup with a verifier outlive its network: a frozen bridge accepts no certificate.
    function settleByProof(Update calldata update) external {
        require(address(verifier) != address(0) && bridge.frozenAt() != 0, CertificateRequired());
        _apply(update);
    }

    /// Checks a part of an update, and settles nothing. The next update continues after it, so that
    /// update's certificate or checkpoint covers both.
    function stage(Update calldata part) external {
        (Head memory head, bytes32 current) = _extend(part);
        (stagedCount, stagedChain, stagedState) = (head.count, head.chain, current);
    }

    /// Discards the staged parts, so that a wrong one blocks nothing.
    function unstage() external onlySettler {
        stagedCount = 0;
    }

    /// Settles the staged parts and `update`, and returns the head that the coordinators must have
    /// for them to stand.
    function _apply(Update calldata update) private returns (Head memory head) {
        bytes32 current;
        (head, current) = _extend(update);
        // It must end with a settled batch, or the settler could skip one that is not superseded.
        uint256 passed = update.superseded.length;
        require(update.batches.length > 0, InvalidUpdate());
        require(
            passed == 0 || update.superseded[passed - 1].sequence + 1 < head.count, InvalidUpdate()
        );

        (count, stagedCount, chain, state) = (head.count, 0, head.chain, current);
        emit Settled(head.count, current);
    }

    /// The head and the state after the staged parts and `update`.
    function _extend(Update calldata update)
        private
        view
        onlySettler
        returns (Head memory head, bytes32 current)
    {
        Batch[] calldata batches = update.batches;
        Statement[] calldata superseded = update.superseded;
        bool hasVerifier = address(verifier) != address(0);
        require(update.proofs.length == (hasVerifier ? batches.length : 0), InvalidUpdate());

        if (stagedCount == 0) (head, current) = (Head(id, count, chain), state);
        else (head, current) = (Head(id, stagedCount, stagedChain), stagedState);
        uint256 passed = 0;
        for (uint256 i = 0;; ++i) {
            while (passed < superseded.length && superseded[passed].sequence == head.count) {
                _append(head, superseded[passed++]);
            }
            if (i == batches.length) break;
            Statement memory statement =
                Statement(head.count, batches[i].transactions, current, batches[i].stateAfter);
            if (hasVerifier) {
                // slither-disable-next-line calls-loop
                require(verifier.verify(statement, update.proofs[i]), InvalidProof(head.count));
            }
            _append(head, statement);
            current = statement.stateAfter;
        }
        require(passed == superseded.length, InvalidUpdate());
    }

    function _append(Head memory head, Statement memory statement) private pure {
        head.chain = Encoding.extend(head.chain, statement);
        ++head.count;
    }
}
