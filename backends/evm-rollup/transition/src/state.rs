//! Accounts, storage and code behind a state root, read on demand and written back once a block.

use alloc::collections::{BTreeMap, BTreeSet, btree_map};
use alloc::vec::Vec;
use core::mem;

use alloy_consensus::constants::KECCAK_EMPTY;
use alloy_primitives::{Address, B256, U256, map::B256Map};
use alloy_trie::TrieAccount;
use revm::state::{AccountInfo, Bytecode, EvmState};

use crate::{Entry, Error, Hint, Preimages, trie::Trie};

/// The state behind one root. Its maps are ordered, because the order of removals decides which
/// nodes are needed, and a guest must need the same as the batcher did.
#[derive(Debug)]
pub struct State<P> {
    pub(crate) preimages: P,
    trie: Trie,
    accounts: BTreeMap<Address, Account>,
    changed: BTreeSet<Address>,
    code: B256Map<Bytecode>,
}

#[derive(Debug)]
struct Account {
    /// Its `storage_root` is as of the last block.
    fields: TrieAccount,
    storage: Trie,
    /// Each slot that was read or written.
    slots: BTreeMap<U256, U256>,
    changed: BTreeSet<U256>,
}

impl Account {
    fn new(fields: TrieAccount) -> Self {
        let storage = Trie::with_root(fields.storage_root);
        Self { fields, storage, slots: BTreeMap::new(), changed: BTreeSet::new() }
    }

    /// As EIP-161 defines it.
    fn is_empty(&self) -> bool {
        let TrieAccount { nonce, balance, code_hash, .. } = self.fields;
        nonce == 0 && balance.is_zero() && code_hash == KECCAK_EMPTY
    }
}

impl<P: Preimages> State<P> {
    /// Reads nothing yet.
    pub fn open(root: B256, preimages: P) -> Self {
        let (accounts, changed, code) = Default::default();
        Self { preimages, trie: Trie::with_root(root), accounts, changed, code }
    }

    /// Whether the tries have a leaf for `entry`, even a null one.
    pub fn has_leaf(&mut self, entry: Entry) -> Result<bool, Error> {
        if entry.slot.is_none() {
            return Ok(self.trie.get(entry, &mut self.preimages)?.is_some());
        }
        let (account, preimages) = self.account(entry.address)?;
        Ok(account.storage.get(entry, preimages)?.is_some())
    }

    /// An empty account is reported as absent, so that null entries cannot change an execution.
    pub(crate) fn info(&mut self, address: Address) -> Result<Option<AccountInfo>, Error> {
        let (account, _) = self.account(address)?;
        let TrieAccount { nonce, balance, code_hash, .. } = account.fields;
        let info = || AccountInfo { nonce, balance, code_hash, code: None, ..Default::default() };
        Ok((!account.is_empty()).then(info))
    }

    pub(crate) fn slot(&mut self, address: Address, slot: U256) -> Result<U256, Error> {
        let (account, preimages) = self.account(address)?;
        match account.slots.entry(slot) {
            btree_map::Entry::Occupied(known) => Ok(*known.get()),
            btree_map::Entry::Vacant(unknown) => {
                let leaf = account.storage.get(Entry::slot(address, slot), preimages)?;
                Ok(*unknown.insert(leaf.map_or(Ok(U256::ZERO), alloy_rlp::decode_exact)?))
            }
        }
    }

    pub(crate) fn code(&mut self, hash: B256) -> Result<Bytecode, Error> {
        if hash == KECCAK_EMPTY {
            return Ok(Bytecode::default());
        }
        if let Some(code) = self.code.get(&hash) {
            return Ok(code.clone());
        }
        let owner = self.accounts.iter().find(|(_, account)| account.fields.code_hash == hash);
        let (owner, _) = owner.expect("the EVM reads an account before its code");
        let code = Bytecode::new_raw_checked(self.preimages.get(hash, Hint::Code(*owner))?)
            .map_err(|_| alloy_rlp::Error::Custom("code with a reserved prefix"))?;
        self.code.insert(hash, code.clone());
        Ok(code)
    }

    /// Takes in one transaction's changes.
    pub(crate) fn commit(&mut self, changes: EvmState) -> Result<(), Error> {
        for (address, new) in changes.into_iter().filter(|(_, new)| new.is_touched()) {
            self.changed.insert(address);
            let is_deleted = new.is_selfdestructed() || new.is_empty();
            let (account, _) = self.account(address)?;
            if is_deleted || new.is_created() {
                *account = Account::new(TrieAccount::default());
            }
            if is_deleted {
                continue;
            }
            for (slot, value) in &new.storage {
                account.slots.insert(*slot, value.present_value);
                if value.is_changed() {
                    account.changed.insert(*slot);
                }
            }
            let AccountInfo { nonce, balance, code_hash, code, .. } = new.info;
            account.fields = TrieAccount { nonce, balance, code_hash, ..account.fields };
            if let Some(code) = code.filter(|_| code_hash != KECCAK_EMPTY) {
                self.code.entry(code_hash).or_insert(code);
            }
        }
        Ok(())
    }

    /// The empty accounts and zero slots among all that was read or written.
    pub(crate) fn null_entries(&self) -> Vec<Entry> {
        let mut entries = Vec::new();
        for (address, account) in &self.accounts {
            entries.extend(account.is_empty().then(|| Entry::account(*address)));
            let zeros = account.slots.iter().filter(|(_, value)| value.is_zero());
            entries.extend(zeros.map(|(slot, _)| Entry::slot(*address, *slot)));
        }
        entries
    }

    /// Writes a block's changes to the tries. What has become null is removed, unless it is `kept`.
    pub(crate) fn root(&mut self, kept: &[Entry]) -> Result<B256, Error> {
        kept.iter().try_for_each(|entry| self.mark_null(*entry))?;
        let kept = BTreeSet::from_iter(kept);
        let mut leaves = Vec::with_capacity(self.changed.len());
        for address in mem::take(&mut self.changed) {
            let (account, preimages) = self.account(address)?;
            if !account.changed.is_empty() {
                let slots = mem::take(&mut account.changed).into_iter().map(|slot| {
                    let (entry, value) = (Entry::slot(address, slot), account.slots[&slot]);
                    let has_leaf = !value.is_zero() || kept.contains(&entry);
                    (entry, has_leaf.then(|| alloy_rlp::encode(value)))
                });
                account.storage.update(slots.collect(), preimages)?;
                account.fields.storage_root = account.storage.root();
            }
            let entry = Entry::account(address);
            let has_leaf = !account.is_empty() || kept.contains(&entry);
            leaves.push((entry, has_leaf.then(|| alloy_rlp::encode(account.fields))));
        }
        self.trie.update(leaves, &mut self.preimages)?;
        Ok(self.trie.root())
    }

    /// Requires `entry` to be null, and has its leaf written with the block's changes.
    fn mark_null(&mut self, entry: Entry) -> Result<(), Error> {
        let Entry { address, slot } = entry;
        let is_empty = self.account(address)?.0.is_empty();
        let is_null = match slot.map(|it| U256::from_be_bytes(it.0)) {
            // An empty account has no storage, so that removing one never removes a value.
            Some(slot) => !is_empty && self.slot(address, slot)?.is_zero(),
            None => is_empty,
        };
        if !is_null {
            return Err(Error::NotNull(entry));
        }
        self.account(address)?.0.changed.extend(slot.map(|it| U256::from_be_bytes(it.0)));
        self.changed.insert(address);
        Ok(())
    }

    fn account(&mut self, address: Address) -> Result<(&mut Account, &mut P), Error> {
        let account = match self.accounts.entry(address) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(unknown) => {
                let leaf = self.trie.get(Entry::account(address), &mut self.preimages)?;
                let fields = leaf.map_or(Ok(TrieAccount::default()), alloy_rlp::decode_exact)?;
                unknown.insert(Account::new(fields))
            }
        };
        Ok((account, &mut self.preimages))
    }
}
