//! The consents that have applied. A repeat of one gets its first answer, even once its pledge has gone.

use coppice_pages::PagedMap;
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use crate::{Consent, Market, Preview, Receipt, Refusal, Signed};

/// How many of a coordinator's consents are remembered. A person gives each, but a liar's are free.
const MOST_REMEMBERED: usize = 256;

/// The digests of each coordinator's latest consents, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedConsents(PagedMap<Address, Vec<Digest>>);

impl AppliedConsents {
    /// The first answer, if this consent has had one.
    pub(crate) fn answer<T: Serialize>(&self, signed: &Signed<T>) -> Option<Preview<()>> {
        let own = self.0.get(&signed.signer).filter(|_| signed.signer == signed.account)?;
        own.contains(&digest_of(signed)).then_some(Preview::Answered(Receipt::Applied))
    }
}

/// It leaves the expiry out, which a resend may change.
fn digest_of<T: Serialize>(signed: &Signed<T>) -> Digest {
    Digest::of_value("consent", &signed.request)
}

impl Market {
    /// A rollback excuses every lease twice. As its generation begins, since a prover may have won its lease in
    /// the history that is given up. And with its change of members, which may have to wait for another: from then
    /// on a prover takes no answer until its owner has accepted the rollback.
    pub(crate) fn excuse_for_rollback(&mut self) {
        for batch in Vec::from_iter(self.rollups.batches().map(|batch| batch.id())) {
            self.excuse_leases(batch);
        }
        self.convene_for_all_objections();
    }

    pub(crate) fn consent_to_members(
        &mut self,
        signed: Signed<Consent>,
    ) -> Result<Receipt, Refusal> {
        let next_serial = self.membership.latest().serial + 1;
        let receipt = self.membership.consent(signed, &self.clock)?;
        if self.membership.latest().serial > next_serial {
            self.excuse_for_rollback();
        }
        Ok(receipt)
    }

    /// Has a consent of either kind `pledge`d, and remembers it, unless its `preview` has the answer.
    pub(crate) fn consent_once<T: Serialize>(
        &mut self,
        signed: Signed<T>,
        preview: impl FnOnce(&Market, &Signed<T>) -> Result<Preview<()>, Refusal>,
        pledge: impl FnOnce(&mut Market, Signed<T>) -> Result<Receipt, Refusal>,
    ) -> Result<Receipt, Refusal> {
        if let Preview::Answered(receipt) = preview(self, &signed)? {
            return Ok(receipt);
        }
        let (signer, digest) = (signed.signer, digest_of(&signed));
        let receipt = pledge(self, signed)?;
        let own = self.applied_consents.0.entry(signer).or_default();
        own.push(digest);
        own.drain(..own.len().saturating_sub(MOST_REMEMBERED));
        Ok(receipt)
    }
}
