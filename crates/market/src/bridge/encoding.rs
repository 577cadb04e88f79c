//! What the contract hashes, as `contracts/src/Encoding.sol` has it. A deployed contract fixes these
//! bytes for good, and `contracts/vectors.json` has examples. Times are Ethereum's: seconds since 1970.

use std::collections::BTreeSet;

use coppice_proof::{Address, Digest, Keccak};
use serde::{Deserialize, Serialize};

use crate::Amount;

const DOMAIN_TYPE: &str =
    "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)";
const INFLOW_TYPE: &str =
    "Message(uint64 number,bytes32 previous,address account,uint64 amount,uint64 time)";
const SHEET_TYPE: &str = "Checkpoint(uint64 number,bytes32 previous,uint64 time,uint64 inboxCount,\
    bytes32 inboxHash,uint64 entryCount,bytes32 accountsRoot,bytes32 changes,bytes32 nextCommittee)";
const HOLDING_TYPE: &str = "Account(address owner,uint64 withdrawn,uint64 held)";
const COMMITTEE_TYPE: &str = "Committee(address[] members)";

/// The contract that holds a network's tokens, as the genesis file names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BridgeContract {
    /// The chain that it is on.
    pub chain_id: u64,
    /// Where it is.
    pub address: Address,
    /// The ERC-20 that it holds.
    pub token: Address,
    /// How many of the token's smallest units are one of the ledger's.
    pub unit: u64,
}

/// Tokens that the contract has taken for an account. It is the contract's `Message`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inflow {
    /// The first is 1.
    pub number: u64,
    /// The hash of the inflow before it, or zero.
    pub previous: Keccak,
    /// Who is credited.
    pub account: Address,
    /// How much.
    pub amount: Amount,
    /// The time of its block.
    pub time: u64,
}

/// What the contract owes one owner. It is the contract's `Account`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Who is paid.
    pub owner: Address,
    /// All that has ever been cashed out to it. It never falls.
    pub cashed_out: Amount,
    /// Its balance, its stake, and the escrow of the batches that it paid for.
    pub held: Amount,
}

/// Every holding at one point of the ledger. It is the contract's `Checkpoint`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceSheet {
    /// Sheet 0 is the contract's own, and empty.
    pub number: u64,
    /// The hash of the sheet before it. That of sheet 0 is the network's id.
    pub previous: Keccak,
    /// A time that Ethereum had finalized.
    pub time: u64,
    /// How many inflows had been credited. The holdings add up to these.
    pub inflow_count: u64,
    /// The hash of the last of them, or zero.
    pub inflow_hash: Keccak,
    /// The length of the ledger.
    pub entry_count: u64,
    /// The root of the Merkle tree over all holdings, or zero for none.
    pub holdings_root: Keccak,
    /// The link of the last [`SheetPart`], or zero if no holding has changed.
    pub changes: Keccak,
    /// The hash of those who sign the next sheet.
    pub next_committee: Keccak,
}

/// Some of the holdings that a sheet has changed, as the contract's `publish` takes them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SheetPart {
    /// The link of the sheet's part before this one, or zero.
    pub previous: Keccak,
    /// The holdings, in the order of their places in the tree.
    pub packed: Vec<u8>,
}

impl BridgeContract {
    /// What a member signs for a `sheet`. It binds the signature to this chain and this address.
    pub fn digest_to_sign(&self, sheet: &BalanceSheet) -> Keccak {
        let (name, version) = (Keccak::of("Coppice").word(), Keccak::of("1").word());
        let domain = hash_struct(
            DOMAIN_TYPE,
            &[name, version, number(self.chain_id), address(self.address)],
        );
        Keccak::of([&[0x19, 0x01][..], &domain.word(), &sheet.hash().word()].concat())
    }
}

impl Inflow {
    /// What the contract's inbox keeps of it.
    pub fn hash(&self) -> Keccak {
        let fields = [
            number(self.number),
            self.previous.word(),
            address(self.account),
            number(self.amount.0),
            number(self.time),
        ];
        hash_struct(INFLOW_TYPE, &fields)
    }
}

impl Holding {
    const PACKED_BYTES: usize = 20 + 8 + 8;

    pub(super) fn empty(owner: Address) -> Holding {
        Holding { owner, cashed_out: Amount::ZERO, held: Amount::ZERO }
    }

    /// Its node in the tree.
    pub fn hash(&self) -> Keccak {
        let fields = [address(self.owner), number(self.cashed_out.0), number(self.held.0)];
        hash_struct(HOLDING_TYPE, &fields)
    }
}

impl BalanceSheet {
    pub(super) const INTERVAL: u64 = 3_600;

    /// The sheet with which the contract of this `network` is deployed.
    pub fn first(network: Digest) -> BalanceSheet {
        BalanceSheet {
            number: 0,
            previous: Keccak(network),
            time: 0,
            inflow_count: 0,
            inflow_hash: Keccak::ZERO,
            entry_count: 0,
            holdings_root: Keccak::ZERO,
            changes: Keccak::ZERO,
            next_committee: Keccak::ZERO,
        }
    }

    /// What the next sheet calls it.
    pub fn hash(&self) -> Keccak {
        let fields = [
            number(self.number),
            self.previous.word(),
            number(self.time),
            number(self.inflow_count),
            self.inflow_hash.word(),
            number(self.entry_count),
            self.holdings_root.word(),
            self.changes.word(),
            self.next_committee.word(),
        ];
        hash_struct(SHEET_TYPE, &fields)
    }

    /// The part of its hash that the contract stores.
    pub fn short_hash(&self) -> [u8; 27] {
        *self.hash().word().first_chunk().expect("a hash has 32 bytes")
    }

    /// Whether that is its own short hash, or its parent's.
    pub fn vouches_for(&self, short_hash: [u8; 27]) -> bool {
        self.short_hash() == short_hash || self.previous.word().starts_with(&short_hash)
    }
}

impl SheetPart {
    pub(super) fn of<'a>(previous: Keccak, holdings: impl Iterator<Item = &'a Holding>) -> Self {
        let mut packed = Vec::new();
        for Holding { owner, cashed_out, held } in holdings {
            packed.extend(owner.0);
            packed.extend(cashed_out.0.to_be_bytes());
            packed.extend(held.0.to_be_bytes());
        }
        SheetPart { previous, packed }
    }

    /// What the contract, the next part or the sheet calls it.
    pub fn link(&self) -> Keccak {
        Keccak::of([&self.previous.word()[..], &self.packed].concat())
    }

    /// Nothing, unless its bytes are whole holdings. Anybody can publish any bytes.
    pub(super) fn holdings(&self) -> Option<Vec<Holding>> {
        let amount = |bytes: &[u8]| Some(Amount(u64::from_be_bytes(bytes.try_into().ok()?)));
        let unpack = |bytes: &[u8]| {
            let (owner, amounts) = bytes.split_first_chunk()?;
            let (cashed_out, held) = amounts.split_at_checked(8)?;
            let owner = Address(*owner);
            Some(Holding { owner, cashed_out: amount(cashed_out)?, held: amount(held)? })
        };
        self.packed.chunks(Holding::PACKED_BYTES).map(unpack).collect()
    }
}

/// What the contract stores of these `members`.
pub fn committee_hash(members: &BTreeSet<Address>) -> Keccak {
    let list = Vec::from_iter(members.iter().copied().map(address));
    hash_struct(COMMITTEE_TYPE, &[Keccak::of(list.as_flattened()).word()])
}

/// EIP-712's `hashStruct`.
fn hash_struct(kind: &str, fields: &[[u8; 32]]) -> Keccak {
    Keccak::of([&Keccak::of(kind).word()[..], fields.as_flattened()].concat())
}

fn number(value: u64) -> [u8; 32] {
    let mut word = [0; 32];
    word[24..].copy_from_slice(&value.to_be_bytes());
    word
}

fn address(value: Address) -> [u8; 32] {
    let mut word = [0; 32];
    word[12..].copy_from_slice(&value.0);
    word
}
