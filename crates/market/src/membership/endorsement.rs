//! The proof of how far a change has come, for those who lack the log.
//!
//! Consents show only that a change was agreed, and it may have been given up since. So the end of
//! each stage is signed for too, and the change does not go on until it is:
//!
//! - A majority of the old members endorse the end of *learning*. That *promotes* the newcomers.
//! - A majority of the proposed members endorse the end of the *joint* stage.

use bytes::Bytes;
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use crate::{Membership, Proposal, Quorum, Receipt, Refusal, Stage, Transition};

/// A member's signed word that a change is through one of its stages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// Who signed.
    pub coordinator: Address,
    /// The stage that is over.
    pub stage: Stage,
    /// Over that stage and the proposal's digest.
    pub signature: Bytes,
}

impl Proposal {
    /// What an [`Endorsement`] calls it. After a restore from backups, another may have its serial.
    pub fn digest(&self) -> Digest {
        Digest::of_value("proposal", self)
    }
}

impl Transition {
    /// Whether `member` has endorsed the end of `stage`.
    pub fn is_endorsed_by(&self, member: Address, stage: Stage) -> bool {
        self.endorsements.iter().any(|it| (it.coordinator, it.stage) == (member, stage))
    }
}

impl Membership {
    /// Whether there is proof that the change under way will not be given up. Only then may
    /// consensus give its newcomers their votes.
    pub fn is_promoted(&self) -> bool {
        let old = Quorum::of([self.present().addresses()]);
        let change = self.transition.as_ref();
        change.is_some_and(|it| old.is_met(|member| it.is_endorsed_by(member, Stage::Learning)))
    }

    pub(crate) fn endorse(
        &mut self,
        proposal: Digest,
        word: Endorsement,
    ) -> Result<Receipt, Refusal> {
        let (is_due, signers) = match word.stage {
            Stage::Learning => (self.stage() == Some(Stage::Joint), self.present().addresses()),
            Stage::Joint => (self.is_promoted(), self.latest().addresses()),
        };
        let change = self.transition.as_mut().filter(|_| is_due);
        let change = change.filter(|it| it.agreement.proposal.digest() == proposal);
        let change = change.ok_or(Refusal::StaleConsent)?;
        if !signers.contains(&word.coordinator) {
            return Err(Refusal::NotCoordinator(word.coordinator));
        }
        if !change.is_endorsed_by(word.coordinator, word.stage) {
            change.endorsements.push(word);
        }
        Ok(Receipt::Applied)
    }
}
