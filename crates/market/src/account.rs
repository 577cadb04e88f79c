//! Who may act for an account. Its money is in the ledger.

use coppice_pages::PagedMap;
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::ledger::Ledger;
use crate::{AccountView, Amount, LeaseTime, Pot, Refusal, Span, Timestamp};

/// What the market remembers of an account that has given an order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Account {
    next_nonce: u64,
    /// Each with the time at which it was authorized, oldest first.
    hot_keys: Vec<(Address, LeaseTime)>,
    /// Each unbonding restarts the delay for all of the account's unbonding stake.
    withdrawable_at: LeaseTime,
    /// The time that this was expected to be.
    withdrawable_date: Timestamp,
    revoked_keys: KeyFilter,
}

/// A Bloom filter, since an account may revoke any number of keys. It never denies a key that was added.
/// With four keys it passes one other key in 5,000.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct KeyFilter([u32; 4]);

impl KeyFilter {
    /// An address is a hash already, so each of its first bytes picks one bit.
    fn with(self, key: Address) -> KeyFilter {
        KeyFilter(std::array::from_fn(|word| self.0[word] | (1 << (key.0[word] % 32))))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Accounts {
    all: PagedMap<Address, Account>,
    /// The hot keys that may have signed for an open lease or an undecided delivery, and when each was replaced.
    former_keys: PagedMap<Address, Vec<(Address, LeaseTime)>>,
}

impl Accounts {
    fn get(&self, account: Address) -> Account {
        self.all.get(&account).cloned().unwrap_or_default()
    }

    /// Since when `signer` has been one of the account's hot keys, if it is one.
    fn authorized_at(&self, account: Address, signer: Address) -> Option<LeaseTime> {
        let mut keys = self.all.get(&account)?.hot_keys.iter();
        keys.find(|&&(key, _)| key == signer).map(|&(_, since)| since)
    }

    pub(crate) fn may_work(&self, account: Address, signer: Address) -> Result<(), Refusal> {
        if signer == account || self.authorized_at(account, signer).is_some() {
            Ok(())
        } else {
            Err(Refusal::NotAuthorized { account, signer })
        }
    }

    /// Whether `signer` has been able to work for `account` without a break since that `time`.
    pub(crate) fn may_work_since(
        &self,
        account: Address,
        signer: Address,
        time: LeaseTime,
    ) -> bool {
        signer == account || self.authorized_at(account, signer).is_some_and(|since| since <= time)
    }

    /// Whether `signer` may have worked for `account` at some moment since that `time`, at which
    /// a lease that is still open was offered.
    pub(crate) fn may_have_worked(
        &self,
        account: Address,
        signer: Address,
        time: LeaseTime,
    ) -> bool {
        let mut former = self.former_keys.get(&account).into_iter().flatten();
        self.may_work(account, signer).is_ok()
            || former.any(|&(key, until)| key == signer && until >= time)
    }

    /// Whether `signer` may be a key that `account` has revoked under release 0.3 or later. It grants no right.
    pub(crate) fn may_have_revoked(&self, account: Address, signer: Address) -> bool {
        self.all.get(&account).is_some_and(|it| it.revoked_keys.with(signer) == it.revoked_keys)
    }

    /// When `signer` last lost the right to work for `account`, if it lacks that right and is still remembered.
    pub(crate) fn revoked_at(&self, account: Address, signer: Address) -> Option<LeaseTime> {
        self.may_work(account, signer).err()?;
        let former = self.former_keys.get(&account)?;
        former.iter().rfind(|&&(key, _)| key == signer).map(|&(_, until)| until)
    }

    /// An account takes memory on every replica, so a key that never had money cannot open one.
    pub(crate) fn check_authorize(&self, account: Address, ledger: &Ledger) -> Result<(), Refusal> {
        if self.all.contains_key(&account) {
            Ok(())
        } else {
            ledger.check_balance(account, Amount(1))
        }
    }

    /// Names all the hot keys. They live on the proving machines, and cannot take money off those.
    /// A prover's former keys are kept if they were revoked at `remembered_since` or later.
    pub(crate) fn authorize(
        &mut self,
        account: Address,
        hot_keys: &[Address],
        remembered_since: Option<LeaseTime>,
        now: LeaseTime,
    ) {
        let state = self.all.entry(account).or_default();
        let mut former = self.former_keys.remove(&account).unwrap_or_default();
        for (key, _) in state.hot_keys.extract_if(.., |(key, _)| !hot_keys.contains(key)) {
            state.revoked_keys = state.revoked_keys.with(key);
            former.push((key, now));
        }
        for &key in hot_keys {
            if state.hot_keys.iter().all(|&(known, _)| known != key) {
                state.hot_keys.push((key, now));
            }
        }
        state.hot_keys.shrink_to_fit();
        former.retain(|&(_, until)| remembered_since.is_some_and(|since| until >= since));
        if !former.is_empty() {
            self.former_keys.insert(account, former);
        }
    }

    pub(crate) fn use_nonce(&mut self, account: Address) {
        self.all.entry(account).or_default().next_nonce += 1;
    }

    pub(crate) fn start_unbonding(&mut self, account: Address, delay: Span, clock: &Clock) {
        let state = self.all.entry(account).or_default();
        state.withdrawable_at = clock.lease_time() + delay;
        state.withdrawable_date = clock.now() + delay;
    }

    /// How long until its unbonding stake may be withdrawn. Zero once it may.
    pub(crate) fn unbonding_left(&self, account: Address, now: LeaseTime) -> Span {
        self.get(account).withdrawable_at - now
    }

    pub(crate) fn view(
        &self,
        address: Address,
        ledger: &Ledger,
        bonded: Amount,
        clock: &Clock,
    ) -> AccountView {
        let account = self.get(address);
        let mut keys = account.hot_keys.iter().map(|&(key, _)| key);
        AccountView {
            next_nonce: account.next_nonce,
            balance: ledger.amount(Pot::Balance(address)),
            stake: ledger.amount(Pot::Stake(address)),
            bonded,
            unbonding: ledger.amount(Pot::Unbonding(address)),
            withdrawable_at: clock.date(account.withdrawable_at, account.withdrawable_date),
            hot_key: keys.next(),
            other_hot_keys: Vec::from_iter(keys).into(),
        }
    }

    /// Whether every nonce that `earlier` has used is used here too.
    pub(crate) fn could_follow(&self, earlier: &Accounts) -> bool {
        earlier.all.iter().all(|(&it, then)| self.get(it).next_nonce >= then.next_nonce)
    }
}
