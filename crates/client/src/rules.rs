//! Reading and amending the network's rules and proof systems.

use std::time::Duration;

use coppice_market::{Amendment, AmendmentConsent, NewSystem, RefusalCode, Rulebook, Rules};
use coppice_proof::SystemName;
use coppice_protocol::{ApiError, Catalog};
use tokio::time::sleep;

use crate::transport::{Stub, decode, no_answer};
use crate::{Client, Error, Signer};

/// How often a consent is dated again because its date was refused.
const MOST_REDATINGS: usize = 3;
/// The wait before that. A consent replaces the signer's last only if the lease clock has moved.
const REDATING_PAUSE: Duration = Duration::from_millis(500);

impl Client {
    /// The rules in force and every amendment.
    pub async fn rulebook(&self) -> Result<Rulebook, Error> {
        self.read(rulebook).await
    }

    /// The same from a coordinator that has the amendments of a majority.
    pub async fn agreed_rulebook(&self) -> Result<Rulebook, Error> {
        let ask = |stub, _| async move { rulebook(stub).await.map(ByAmendments) };
        self.agreed(0, ask).await.map(|ByAmendments(rulebook)| rulebook)
    }

    /// The rules in force. Those in the genesis file are only the first.
    pub async fn rules(&self) -> Result<Rules, Error> {
        let (genesis, rulebook) = futures::try_join!(self.genesis(), self.rulebook())?;
        Ok(genesis.first_rules().amended_by(&rulebook.amendments))
    }

    /// The same on a majority's word.
    pub async fn agreed_rules(&self) -> Result<Rules, Error> {
        let (genesis, rulebook) = (self.genesis().await?, self.agreed_rulebook().await?);
        Ok(genesis.first_rules().amended_by(&rulebook.amendments))
    }

    /// A catalog with each of the `wanted` proof systems that the network has. It asks a majority only
    /// if the genesis file lacks one.
    pub async fn catalog(&self, wanted: &[SystemName]) -> Result<Catalog, Error> {
        let mut catalog = self.genesis().await?.catalog();
        if !wanted.iter().all(|&name| catalog.has(name)) {
            let added = NewSystem::added_by(&self.agreed_rulebook().await?.amendments);
            added.into_iter().for_each(|system| catalog.add(system));
        }
        Ok(catalog)
    }
}

async fn rulebook(mut stub: Stub) -> Result<Rulebook, ApiError> {
    decode(stub.get_rules(()).await.map_err(no_answer)?.into_inner())
}

/// Equal to another if their amendments are.
struct ByAmendments(Rulebook);

impl PartialEq for ByAmendments {
    fn eq(&self, other: &Self) -> bool {
        self.0.amendments == other.0.amendments
    }
}

impl Signer {
    /// Consents, as a coordinator, to an amendment from [`Rulebook::propose`]. Its notice period begins
    /// when a majority has consented to the same one.
    pub async fn amend(&self, amendment: Amendment) -> Result<(), Error> {
        let mut redatings = MOST_REDATINGS;
        loop {
            let signed_at = self.client().trusting_one().market().await?.lease_time;
            let consent = AmendmentConsent { amendment: amendment.clone(), signed_at };
            let stale = match self.settle(consent.into(), None).await {
                Err(error) if error.is(RefusalCode::StaleConsent) => error,
                answer => return answer.map(drop),
            };
            redatings = redatings.checked_sub(1).ok_or(stale)?;
            // The date may also have been false.
            self.client().move_on();
            sleep(REDATING_PAUSE).await;
        }
    }
}
