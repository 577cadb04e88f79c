//! The contracts' calls, events and errors, and their types as the market has them.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, hex, keccak256};
use alloy_sol_types::{Revert, SolError, sol};
use coppice_market::{Amount, BalanceSheet, Holding, Inflow};
use coppice_proof::{Address, Digest, Keccak};
use coppice_protocol::Signature;

sol! {
    struct Message { uint64 number; bytes32 previous; address account; uint64 amount; uint64 time; }
    struct Checkpoint {
        uint64 number; bytes32 previous; uint64 time; uint64 inboxCount; bytes32 inboxHash;
        uint64 entryCount; bytes32 accountsRoot; bytes32 changes; bytes32 nextCommittee;
    }
    struct Account { address owner; uint64 withdrawn; uint64 held; }
    struct Quorum { address[] members; bytes[] signatures; }
    struct Batch { uint64 sequence; bytes32 data; bytes32 stateAfter; Quorum certificate; }

    struct BridgeParameters {
        bytes32 network; address token; uint256 unit; uint64 cap; address[] founders;
        address guardian; uint32 disputePeriod; uint32 timeout;
    }

    interface Certifier {
        function network() returns (bytes32);
        function committee() returns (bytes32);
    }

    contract Bridge {
        event Queued(
            uint64 indexed number, bytes32 previous, address indexed account, uint64 amount, uint64 time
        );
        event Published(bytes32 indexed link, bytes32 previous, bytes leaves);
        event Posted(uint64 indexed number, Checkpoint checkpoint);

        function token() returns (address);
        function unit() returns (uint256);
        function guardian() returns (address);
        function disputePeriod() returns (uint32);
        function timeout() returns (uint32);
        function deployedIn() returns (uint64);
        function cap() returns (uint64);
        function inboxCount() returns (uint64);
        function deposited() returns (uint64);
        function checkpointCount() returns (uint64);
        function checkpointTime() returns (uint64);
        function consumedCount() returns (uint64);
        function frozenAt() returns (uint64);
        function inboxHash(uint64 number) returns (bytes32);
        function checkpoints(uint64 number) returns (bytes27 hash, uint64 postedAt);
        function paid(address owner) returns (uint128);
        function isRefunded(uint64 number) returns (bool);
        function isPublished(bytes32 link) returns (bool);
        function isMature(uint64 number) returns (bool);

        function deposit(address account, uint64 amount);
        function publish(bytes32 previous, bytes leaves);
        function post(Checkpoint checkpoint, Quorum quorum);
        function claim(Checkpoint checkpoint, Account account, bytes32[] proof);
        function freeze();
        function freezeIgnored(Message message);
        function escape(Checkpoint last, Account account, bytes32[] proof);
        function refund(Checkpoint last, Message message);
        function multicall(bytes[] calls) returns (bytes[]);
    }

    contract Roster {
        constructor(bytes32 network, address[] members, address governor, uint32 notice);
        function announced() returns (bytes32);
        function dueAt() returns (uint64);
        function announce(address[] members);
        function enact();
    }

    contract Rollup {
        constructor(
            address certifier, address settler, string name, string system, bytes settings,
            uint64 next, bytes32 state
        );
        event Settled(uint64 indexed sequence, bytes32 data, bytes32 state);

        function certifier() returns (address);
        function settler() returns (address);
        function nameHash() returns (bytes32);
        function systemHash() returns (bytes32);
        function settingsHash() returns (bytes32);
        function next() returns (uint64);
        function state() returns (bytes32);
        function settle(Batch[] batches);
    }

    interface Token {
        function decimals() returns (uint8);
        function balanceOf(address owner) returns (uint256);
        function allowance(address owner, address spender) returns (uint256);
        function approve(address spender, uint256 amount);
        function mint(address account, uint256 amount);
    }
}

/// What `contracts/tools/embed` has written.
pub(crate) mod bytecode {
    pub(crate) const BRIDGE: &str = include_str!("../bytecode/Bridge.hex");
    pub(crate) const ROLLUP: &str = include_str!("../bytecode/Rollup.hex");
    pub(crate) const ROSTER: &str = include_str!("../bytecode/Roster.hex");
    pub(crate) const TEST_TOKEN: &str = include_str!("../bytecode/TestToken.hex");

    pub(crate) fn decode(text: &str) -> Vec<u8> {
        alloy_primitives::hex::decode(text.trim()).expect("forge writes hexadecimal")
    }
}

/// The contracts' errors that a user can meet, and what each means.
const REFUSALS: [(&str, &str); 18] = [
    ("InvalidParameters", "a parameter is zero, or the timeout is under two dispute periods"),
    ("InvalidMembers", "the list of members is empty"),
    ("IsFrozen", "the bridge is frozen, and only pays out"),
    ("NotFrozen", "the bridge is not frozen"),
    ("InvalidDeposit", "a deposit needs an amount, and an account that can be paid"),
    ("CapExceeded", "the bridge would hold more than its cap, which its guardian can raise"),
    ("InexactTransfer", "the token takes a fee, or moves another amount than it is asked to"),
    ("NotNext", "the sheet does not follow the bridge's latest"),
    ("InvalidTime", "the sheet's time is before the last one's, or in the future"),
    ("InboxMismatch", "the sheet counts deposits that the bridge has not had"),
    ("NotMature", "the sheet is in its dispute period"),
    ("NothingDue", "it has been paid already"),
    ("NotTimedOut", "only the guardian may freeze the bridge before its timeout"),
    ("NotSettler", "the sender is not the rollup's settler"),
    ("NotGovernor", "the sender is not the roster's governor"),
    ("AlreadySettled", "the batch has settled already"),
    ("WrongCommittee", "it knows other members than those who have signed"),
    ("WrongSigner", "the signatures are of another network, state or settings"),
];

/// Why a call that reverted with `data` did so.
pub(crate) fn explain(data: &[u8]) -> String {
    let known = REFUSALS.iter().find(|(name, _)| data == &keccak256(format!("{name}()"))[..4]);
    match (known, Revert::abi_decode(data)) {
        (Some((name, meaning)), _) => format!("{meaning} ({name})"),
        (None, Ok(Revert { reason })) => format!("{reason:.200?}"),
        (None, Err(_)) => format!("error {:.10}", hex::encode_prefixed(data)),
    }
}

pub(crate) fn address(address: Address) -> alloy_primitives::Address {
    address.0.into()
}

pub(crate) fn addresses(members: &BTreeSet<Address>) -> Vec<alloy_primitives::Address> {
    members.iter().copied().map(address).collect()
}

pub(crate) fn our_address(address: alloy_primitives::Address) -> Address {
    Address(address.into_array())
}

/// Where the contract is that a `deployer` creates under this `nonce`.
pub(crate) fn address_under(deployer: Address, nonce: u64) -> Address {
    our_address(address(deployer).create(nonce))
}

pub(crate) fn word(hash: Keccak) -> B256 {
    hash.word().into()
}

pub(crate) fn our_hash(word: B256) -> Keccak {
    Keccak(Digest(word.0))
}

impl Quorum {
    pub(crate) fn of(members: &BTreeSet<Address>, signed: &BTreeMap<Address, Signature>) -> Self {
        let signatures = signed.values().map(|it| it.0.into()).collect();
        Self { members: addresses(members), signatures }
    }
}

impl From<Bridge::Queued> for Inflow {
    fn from(Bridge::Queued { number, previous, account, amount, time }: Bridge::Queued) -> Self {
        let (previous, account) = (our_hash(previous), our_address(account));
        Self { number, previous, account, amount: Amount(amount), time }
    }
}

impl From<Inflow> for Message {
    fn from(Inflow { number, previous, account, amount, time }: Inflow) -> Self {
        Self { number, previous: word(previous), account: address(account), amount: amount.0, time }
    }
}

impl From<Holding> for Account {
    fn from(Holding { owner, cashed_out, held }: Holding) -> Self {
        Self { owner: address(owner), withdrawn: cashed_out.0, held: held.0 }
    }
}

impl From<BalanceSheet> for Checkpoint {
    fn from(sheet: BalanceSheet) -> Self {
        Self {
            number: sheet.number,
            previous: word(sheet.previous),
            time: sheet.time,
            inboxCount: sheet.inflow_count,
            inboxHash: word(sheet.inflow_hash),
            entryCount: sheet.entry_count,
            accountsRoot: word(sheet.holdings_root),
            changes: word(sheet.changes),
            nextCommittee: word(sheet.next_committee),
        }
    }
}

impl From<Checkpoint> for BalanceSheet {
    fn from(checkpoint: Checkpoint) -> Self {
        Self {
            number: checkpoint.number,
            previous: our_hash(checkpoint.previous),
            time: checkpoint.time,
            inflow_count: checkpoint.inboxCount,
            inflow_hash: our_hash(checkpoint.inboxHash),
            entry_count: checkpoint.entryCount,
            holdings_root: our_hash(checkpoint.accountsRoot),
            changes: our_hash(checkpoint.changes),
            next_committee: our_hash(checkpoint.nextCommittee),
        }
    }
}
