// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// What the bridge hashes. Amounts are in the ledger's units, and times are seconds since 1970.

/// An entry of the inbox: a deposit.
struct Message {
    /// The first is 1.
    uint64 number;
    /// The hash of the message before it, or zero.
    bytes32 previous;
    address account;
    uint64 amount;
    uint64 time;
}

/// The market's state at one point of its log.
struct Checkpoint {
    uint64 number;
    /// The hash of the checkpoint before it. That of checkpoint 0 is the network's id.
    bytes32 previous;
    /// The time of the latest finalized block that the market had read.
    uint64 time;
    /// How many messages the market has credited, and the hash of the last.
    uint64 inboxCount;
    bytes32 inboxHash;
    /// The length of the market's ledger. Only watchers read it.
    uint64 entryCount;
    /// The root of a Merkle tree with one `Account` for each owner. Pairs are sorted and then hashed.
    bytes32 accountsRoot;
    /// The last link of the parts in which the changed leaves were published, or zero for none.
    bytes32 changes;
    /// Who signs the next checkpoint, and certificates until then.
    bytes32 nextCommittee;
}

/// A leaf under `Checkpoint.accountsRoot`.
struct Account {
    address owner;
    /// All that it has ever taken out of the market. It never falls.
    uint64 withdrawn;
    /// All that it still has there: its balance, stake and escrow.
    uint64 held;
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
        "uint64 entryCount,bytes32 accountsRoot,bytes32 changes,bytes32 nextCommittee)"
    );
    bytes32 private constant ACCOUNT =
        keccak256("Account(address owner,uint64 withdrawn,uint64 held)");

    function hash(Message memory message) internal pure returns (bytes32) {
        return keccak256(abi.encode(MESSAGE, message));
    }

    function hash(Checkpoint memory checkpoint) internal pure returns (bytes32) {
        return keccak256(abi.encode(CHECKPOINT, checkpoint));
    }

    function hash(Account memory account) internal pure returns (bytes32) {
        return keccak256(abi.encode(ACCOUNT, account));
    }
}
