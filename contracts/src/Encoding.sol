// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// Every value that the contracts hash. ENCODING.md specifies each field, and vectors.json has
// examples. Amounts are in the ledger's units, and times are seconds since 1970.

/// An entry of the inbox: a deposit, or with an amount of zero, a request to exit.
struct Message {
    uint64 number;
    bytes32 previous;
    address account;
    uint64 amount;
    uint64 time;
}

/// The market's state at one point of its log.
struct Checkpoint {
    uint64 number;
    bytes32 previous;
    uint64 time;
    uint64 inboxCount;
    bytes32 inboxHash;
    uint64 entryCount;
    bytes32 ledgerHash;
    bytes32 accountsRoot;
    bytes32 rollupsRoot;
    bytes32 nextCommittee;
}

/// A leaf under `Checkpoint.accountsRoot`.
struct Account {
    address owner;
    uint64 withdrawn;
    uint64 held;
}

/// What one final batch states.
struct Statement {
    uint64 sequence;
    bytes32 transactions;
    bytes32 stateBefore;
    bytes32 stateAfter;
}

/// A rollup's chain of final batches. A certificate signs it, and it is a leaf under
/// `Checkpoint.rollupsRoot`.
struct Head {
    bytes32 rollup;
    uint64 count;
    bytes32 chain;
}

/// A committee's members, and the signatures of a majority of them. Both ascend by address.
struct Quorum {
    address[] members;
    bytes[] signatures;
}

/// Each hash is EIP-712's `hashStruct`. The type hash keeps the kinds apart, and no preimage has
/// the 64 bytes of a Merkle tree's inner node.
library Encoding {
    bytes32 private constant MESSAGE = keccak256(
        "Message(uint64 number,bytes32 previous,address account,uint64 amount,uint64 time)"
    );
    bytes32 private constant CHECKPOINT = keccak256(
        "Checkpoint(uint64 number,bytes32 previous,uint64 time,uint64 inboxCount,bytes32 inboxHash,"
        "uint64 entryCount,bytes32 ledgerHash,bytes32 accountsRoot,bytes32 rollupsRoot,"
        "bytes32 nextCommittee)"
    );
    bytes32 private constant ACCOUNT =
        keccak256("Account(address owner,uint64 withdrawn,uint64 held)");
    bytes32 private constant BATCH = keccak256(
        "Batch(bytes32 previous,uint64 sequence,bytes32 transactions,bytes32 stateBefore,"
        "bytes32 stateAfter)"
    );
    bytes32 private constant HEAD = keccak256("Head(bytes32 rollup,uint64 count,bytes32 chain)");

    function hash(Message memory message) internal pure returns (bytes32) {
        return keccak256(abi.encode(MESSAGE, message));
    }

    function hash(Checkpoint memory checkpoint) internal pure returns (bytes32) {
        return keccak256(abi.encode(CHECKPOINT, checkpoint));
    }

    function hash(Account memory account) internal pure returns (bytes32) {
        return keccak256(abi.encode(ACCOUNT, account));
    }

    function hash(Head memory head) internal pure returns (bytes32) {
        return keccak256(abi.encode(HEAD, head));
    }

    /// A rollup's `Head.chain` after one more batch.
    function extend(bytes32 chain, Statement memory statement) internal pure returns (bytes32) {
        return keccak256(abi.encode(BATCH, chain, statement));
    }
}
