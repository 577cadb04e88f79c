//! The bytes that this node has vouched for and the log has not yet taken on, by account.
//!
//! One lease or one place in the backlog would otherwise let an account fill every disk, by
//! sending different bytes again and again.

use std::collections::BTreeMap;

use coppice_market::{Blob, LeaseTime, Market, Rules, Timestamp};
use coppice_proof::{Address, Digest};

use crate::request::Request;

/// What the smallest blob is charged, which bounds the number of holdings as well as their size.
const LEAST_CHARGE: u64 = 16 << 10;

pub(crate) struct Holdings {
    limit: u64,
    accounts: BTreeMap<Address, Account>,
}

#[derive(Default)]
struct Account {
    charged: u64,
    /// By the digest of the request, so that a proof's time of arrival belongs to one lease.
    holdings: BTreeMap<Digest, Holding>,
}

struct Holding {
    charge: u64,
    received_at: LeaseTime,
    expires_at: Timestamp,
}

impl Holdings {
    pub(crate) fn new(rules: &Rules) -> Holdings {
        let largest = rules.max_batch_bytes.max(rules.max_proof_bytes);
        let limit = (4 * largest).max(4 * u64::from(rules.max_slots) * LEAST_CHARGE);
        Holdings { limit, accounts: BTreeMap::new() }
    }

    /// Charges a request's `blob` to its account for a verdict's lifetime, and says when it first
    /// arrived. Gives nothing if the account is at its limit.
    pub(crate) fn hold(
        &mut self,
        request: &Request,
        blob: Blob,
        market: &Market,
    ) -> Option<LeaseTime> {
        let holding = Holding {
            charge: blob.size.max(LEAST_CHARGE),
            received_at: market.lease_time(),
            expires_at: market.now() + market.rules().verdict_lifetime,
        };
        self.accounts.entry(request.account()).or_default().add(
            request.digest(),
            holding,
            self.limit,
        )
    }

    /// The log has accepted the request, so the market answers for its bytes from now on.
    pub(crate) fn release(&mut self, account: Address, request: Digest) {
        if let Some(account) = self.accounts.get_mut(&account) {
            account.charged -= account.holdings.remove(&request).map_or(0, |held| held.charge);
        }
    }

    /// Lets go of what no live verdict vouches for.
    pub(crate) fn expire(&mut self, now: Timestamp) {
        self.accounts.retain(|_, account| {
            account.holdings.retain(|_, held| held.expires_at >= now);
            account.charged = account.holdings.values().map(|held| held.charge).sum();
            account.charged > 0
        });
    }
}

impl Account {
    fn add(&mut self, request: Digest, holding: Holding, limit: u64) -> Option<LeaseTime> {
        if let Some(earlier) = self.holdings.get_mut(&request) {
            earlier.expires_at = holding.expires_at;
            return Some(earlier.received_at);
        }
        self.charged = self.charged.checked_add(holding.charge).filter(|sum| *sum <= limit)?;
        Some(self.holdings.entry(request).or_insert(holding).received_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: [u8; 20] = [1; 20];

    fn hold(holdings: &mut Holdings, name: &str, time: u64) -> Option<LeaseTime> {
        let holding =
            Holding { charge: 40, received_at: LeaseTime(time), expires_at: Timestamp(time + 60) };
        let account = holdings.accounts.entry(OWNER.into()).or_default();
        account.add(Digest::of(name.as_bytes()), holding, holdings.limit)
    }

    #[test]
    fn an_account_at_its_limit_waits_for_a_commit_or_an_expiry() {
        let mut holdings = Holdings { limit: 100, accounts: BTreeMap::new() };
        assert_eq!(hold(&mut holdings, "first", 1), Some(LeaseTime(1)));
        assert_eq!(hold(&mut holdings, "second", 2), Some(LeaseTime(2)));
        assert_eq!(hold(&mut holdings, "third", 3), None);
        assert_eq!(hold(&mut holdings, "first", 4), Some(LeaseTime(1)), "a resend is free");

        holdings.release(OWNER.into(), Digest::of(b"second"));
        assert_eq!(hold(&mut holdings, "third", 5), Some(LeaseTime(5)));

        holdings.expire(Timestamp(64));
        assert_eq!(hold(&mut holdings, "fourth", 64), None, "the resend kept the first alive");
        holdings.expire(Timestamp(66));
        assert!(holdings.accounts.is_empty());
    }
}
