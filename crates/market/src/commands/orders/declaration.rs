//! The votes that an order needs if it gives a rollup a backend's profile.
//!
//! The declaration sets the rollup's fees and limits, so no one coordinator may choose it. To declare
//! nothing is a choice too, and also takes a majority.

use coppice_proof::{Declaration, Profile};

use crate::proof_costs::is_backend;
use crate::{DeclarationVote, Instruction, Market, Order, Refusal, Signed};

impl Market {
    /// The profile that an order gives to a rollup, if it gives one.
    pub fn profile_set_by(&self, instruction: &Instruction) -> Option<Profile> {
        match instruction {
            Instruction::Register(registration) => Some(registration.profile.clone()),
            Instruction::SetTerms(change) => {
                let registered = &self.rollups.find(change.rollup).ok()?.registration.profile;
                Some(change.terms.profile(registered.depth))
            }
            _ => None,
        }
    }

    /// The declaration that a majority of these `votes` gives the order. An order that sets no
    /// backend's profile needs no vote, and has no declaration.
    pub fn count_declarations(
        &self,
        order: &Signed<Order>,
        votes: &[DeclarationVote],
    ) -> Result<Option<Declaration>, Refusal> {
        let profile = self.profile_set_by(&order.request.instruction);
        let Some(profile) = profile.filter(is_backend) else {
            return Ok(None);
        };
        let votes = || votes.iter().filter(|it| it.order == order.digest && it.profile == profile);
        let shortfall = |declaration| {
            let agrees = |member| {
                votes().any(|it| (it.coordinator, it.declaration) == (member, declaration))
            };
            self.clock.quorum().shortfall(0, agrees)
        };
        let declaration =
            votes().filter_map(|it| it.declaration).find(|&it| shortfall(Some(it)).is_none());
        if let Some((live, needed)) = shortfall(declaration) {
            return Err(Refusal::TooFewVerdicts { live, needed });
        }
        let usual_bytes = declaration.map_or(0, |it| it.proof_bytes);
        let name = "the size of a proof, as its proof system declares it,";
        Refusal::check_range(name, usual_bytes, 0, self.rules.max_proof_bytes)?;
        Ok(declaration)
    }
}
