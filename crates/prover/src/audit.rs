//! Checking the count of losses, which a gateway could hide or make up, against a majority's.

use coppice_client::Signer;
use coppice_market::Amount;
use tokio::time::Instant;

use crate::prudence::Prudence;
use crate::retry::until_answered;

/// What a machine has been slashed in all, and what it has not earned back, by two accounts.
pub(crate) struct Audit {
    believed: (Amount, Amount),
    agreed: (Amount, Amount),
}

impl Audit {
    pub(crate) async fn make(signer: Signer, believed: (Amount, Amount)) -> Self {
        let agreed = until_answered(|| signer.client().agreed_losses(signer.machine())).await;
        Self { believed, agreed: agreed.unwrap_or(believed) }
    }

    /// Corrects the count, and says whether it was wrong.
    pub(crate) fn finds_fault(self, prudence: &mut Prudence) -> bool {
        // News that came meanwhile may be later than the majority's word.
        if prudence.losses() == Some(self.believed) {
            prudence.correct(self.agreed, Instant::now());
        }
        self.believed != self.agreed
    }
}
