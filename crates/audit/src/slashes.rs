//! Fetches the evidence for many slashes, and rules on each.

use std::collections::BTreeMap;

use coppice_client::Error;
use coppice_market::{Evidence, LeaseId, Membership, Slash};
use coppice_proof::Systems;
use coppice_protocol::{ErrorCode, SlashReport};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::books::{Books, Burn};
use crate::{Grounds, RuleHistory, Source, check_slash};

/// As many as one page of a coordinator's list has.
const SLASHES_PER_PAGE: usize = 50;
/// A coordinator serves a stranger so many long reads at once.
const PAGES_AT_ONCE: usize = 4;

pub(crate) enum Ruling {
    Deserved,
    Unconfirmed,
    Unchecked,
    Unfounded(String),
}

pub(crate) struct Judge<'a, S> {
    pub(crate) source: &'a S,
    pub(crate) books: &'a Books,
    pub(crate) history: &'a RuleHistory,
    pub(crate) systems: &'a Systems,
    pub(crate) membership: &'a Membership,
}

impl<S: Source> Judge<'_, S> {
    pub(crate) async fn rule_on_all(&self) -> Result<BTreeMap<LeaseId, Ruling>, Error> {
        let mut leases = Vec::from_iter(self.books.unproved_slashes.iter().copied());
        leases.sort_by_cached_key(|&lease| self.serial(lease));
        let pages = Vec::from_iter(leases.chunks(SLASHES_PER_PAGE).map(<[_]>::to_vec));
        let rulings = stream::iter(pages).map(|page| self.rule_on_page(page));
        Ok(BTreeMap::from_iter(rulings.buffer_unordered(PAGES_AT_ONCE).try_concat().await?))
    }

    fn serial(&self, lease: LeaseId) -> u64 {
        *self.books.burn(lease).1.end()
    }

    /// The list has all the evidence for an expiry. A forgery takes a read of its own.
    async fn rule_on_page(&self, leases: Vec<LeaseId>) -> Result<Vec<(LeaseId, Ruling)>, Error> {
        let before = leases.last().map_or(0, |&last| self.serial(last) + 1);
        let listed = &self.source.slashes_before(before).await?;
        let rule = |lease| async move {
            let is_whole =
                |it: &&Slash| it.lease == lease && matches!(it.evidence, Evidence::Expiry { .. });
            let report = match listed.iter().find(is_whole) {
                Some(slash) => {
                    Ok(SlashReport { slash: slash.clone(), proof: None, verdicts: None })
                }
                None => self.source.slash(lease).await,
            };
            let ruling = match report {
                Err(error) if error.is(ErrorCode::NotFound) => {
                    Ruling::Unfounded("there is no evidence".into())
                }
                report => self.rule_on(lease, report?).await?,
            };
            Ok((lease, ruling))
        };
        try_join_all(leases.into_iter().map(rule)).await
    }

    async fn rule_on(&self, lease: LeaseId, report: SlashReport) -> Result<Ruling, Error> {
        let (burn, entries) = self.books.burn(lease);
        if (report.slash.lease, Burn::of(&report.slash)) != (lease, burn) {
            return Ok(Ruling::Unfounded("its evidence is for another slash".into()));
        }
        let Judge { history, systems, membership, .. } = *self;
        let check = |was_late| {
            check_slash(&report, history, entries.clone(), was_late, systems, membership)
        };
        // Only a slash that needs its batch to have been late costs a read.
        let mut grounds = check(false);
        if grounds.is_err() && check(true).is_ok() {
            grounds = check(self.source.batch(lease.job.batch).await?.late);
        }
        Ok(match grounds {
            Err(flaw) => Ruling::Unfounded(format!("{flaw:#}")),
            // A majority vets a delivery only if its signer may act for the account.
            Ok(Grounds::Forgery { .. }) => Ruling::Deserved,
            Ok(Grounds::Verdicts { .. }) => Ruling::Unchecked,
            Ok(Grounds::Expiry { signer, .. }) => {
                match signer == burn.prover
                    || self.source.hot_keys(burn.prover).await?.contains(&signer)
                {
                    true => Ruling::Deserved,
                    false => Ruling::Unconfirmed,
                }
            }
        })
    }
}
