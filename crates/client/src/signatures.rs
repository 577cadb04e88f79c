//! Collecting a majority's signatures of one statement, during a poll.
//!
//! A signature counts for the key that made it, whoever sends it, since a liar can pass on another
//! member's. So an answer is a vote only once a majority of the members that it names have signed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_proof::Address;
use coppice_protocol::{ApiError, Signature};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::transport::Index;

/// How long an answer waits for the other signatures before its coordinator is asked again.
const WAIT_FOR_SIGNATURES: Duration = Duration::from_secs(2);

/// The latest signature from each coordinator, with its statement and its recovered signer.
pub(crate) struct Signatures<T>(watch::Sender<BTreeMap<Index, (T, Address, Signature)>>);

/// A statement that a bare majority of its `members` have signed.
pub(crate) struct Signed<T> {
    pub statement: T,
    pub members: BTreeSet<Address>,
    pub signatures: BTreeMap<Address, Signature>,
}

/// Equal to another of the same statement and members, whichever majority has signed.
impl<T: PartialEq> PartialEq for Signed<T> {
    fn eq(&self, other: &Self) -> bool {
        (&self.statement, &self.members) == (&other.statement, &other.members)
    }
}

impl<T: PartialEq> Signatures<T> {
    pub(crate) fn new() -> Self {
        Self(watch::Sender::new(BTreeMap::new()))
    }

    pub(crate) fn note(&self, from: Index, statement: T, signer: Address, signature: Signature) {
        self.0.send_modify(|heard| _ = heard.insert(from, (statement, signer, signature)));
    }

    /// Waits a while for a majority of the `members` to have signed the `statement`.
    pub(crate) async fn majority(
        &self,
        statement: T,
        members: Vec<Address>,
    ) -> Result<Signed<T>, ApiError> {
        let (members, mut signatures) = (BTreeSet::from_iter(members), BTreeMap::new());
        let (majority, mut heard) = (members.len() / 2 + 1, self.0.subscribe());
        let enough = heard.wait_for(|heard| {
            let valid = heard.values().filter(|it| it.0 == statement && members.contains(&it.1));
            signatures = valid.map(|&(_, signer, signature)| (signer, signature)).collect();
            signatures.len() >= majority
        });
        if timeout(WAIT_FOR_SIGNATURES, enough).await.is_err() {
            return Err(ApiError::unavailable("too few members have signed"));
        }
        let signatures = signatures.into_iter().take(majority).collect();
        Ok(Signed { statement, members, signatures })
    }
}
